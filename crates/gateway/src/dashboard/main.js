// Polls the gateway's picture of the swarm, and keeps the page true to it.

import { call, hasKey, useKey } from "./api.js";
import { drawTiles } from "./charts.js";
import { offerChat } from "./chat.js";
import { $, bytes, compact, holds, html, keep, load, nameOf, number, set, shortName, span, write } from "./draw.js";
import { recover } from "./history.js";
import { drawMap, holes } from "./map.js";
import { session } from "./session.js";
import "./users.js";

const POLL_MS = 500;
/** How long a peer that has gone stays on the map. */
const MOURNING_MS = 8000;

let picture = null;
/** Whether a question waits for the gateway's first answer. */
let isAsked = false;
/** Each peer's last entry, and when that was seen. */
const seen = new Map();
/** The swarm takes a moment to notice what this page has done. */
const killed = new Set();

async function poll() {
  try {
    // Only the gateway can search the peers that it does not list.
    const sought = picture?.unlisted && encodeURIComponent($("#filter").value.trim());
    const next = await (await call(sought ? `swarm/find=${sought}` : "swarm")).json();
    if (!picture) offerChat(next, { redraw: draw, name, kill: next.has_buttons && kill }, isAsked);
    picture = next;
    $("#login").hidden = true;
    document.body.classList.remove("offline");
    draw();
    if (isAsked) $("#ask").requestSubmit();
  } catch (error) {
    $("#login").hidden = error.code !== "invalid_api_key";
    document.body.classList.add("offline");
    const locked = hasKey() ? "Locked: wrong key" : "Locked";
    showHealth(
      error.code === "invalid_api_key" ? locked : typeof error.code === "string" ? error.message : "No answer from the gateway",
      "bad",
    );
  }
  isAsked = false;
  // A hidden tab must not keep the gateway surveying.
  setTimeout(() => requestAnimationFrame(poll), POLL_MS);
}

function draw() {
  if (!picture) return;
  const { model, activity, has_buttons, must_verify, unlisted, is_partial } = picture;
  const peers = picture.peers.filter(({ peer }) => !killed.has(peer));
  const serving = peers.filter((peer) => peer.state === "serving");
  const holders = Array.from({ length: model.blocks }, (_, block) =>
    serving.filter((peer) => holds(peer, block)).concat(unlisted?.blocks[block] ?? []),
  );
  const [unheld, sole] = [1, must_verify ? 2 : 1].map((needed) => holes(holders, needed).map(span).join(", "));

  write($("#model"), model.name);
  const lack = unheld ? `No holder for ${unheld}` : sole && `Verifying needs one more holder of ${sole}`;
  // An old picture must not replace the warning that it is old.
  if (!document.body.classList.contains("offline")) showHealth(lack || `All ${model.blocks} blocks are held`, lack && "bad");
  write($("#missing"), picture.missing ?? "");
  write($("#route"), session.chain.map(([peer, ...blocks]) => `${name(peer)} ${span(blocks)}`).join(" → "));
  // A request with no chain has no stream yet, in which the gateway could say so.
  const isHeldUp = session.state === "running" && session.chain.length === 0 && lack;
  const cause = unheld ? `nobody holds ${unheld}` : `verifying needs one more holder of ${sole}`;
  write($("#hindrance"), isHeldUp ? `Waiting: ${cause}` : "");
  write($("#excerpt"), unlisted ? `${number(unlisted.peers)} more are not shown: search to find one` : "");
  drawTiles({ peers, activity, unlisted, is_partial }, holders);
  drawMap(model.blocks, withAbsent(peers), holders, { ...session, label: name });
  drawPeers(peers, has_buttons);
  drawInvitation(picture.join);
  $("#members").hidden = !picture.has_members;
}

function drawInvitation({ address, is_local, needs_key }) {
  // Other users can read a command's arguments, but not its variables.
  const joining = (command) => (needs_key ? `RELAY_JOIN=INVITATION ${command}` : `${command} --join ${address}`);
  $("#private").hidden = !needs_key;
  write($("#serve"), joining("relay serve --name NAME"));
  write($("#chat"), joining("relay chat"));
  write($("#api"), new URL("v1", location.href));
  $("#local").hidden = !is_local;
}

const name = (peer) => nameOf(seen.get(peer)?.peer ?? { peer });
const kill = (peer) => press("DELETE", `swarm/peers/${peer}`, peer);

function showHealth(text, className) {
  write(Object.assign($("#health"), { className }), text);
}

/** Adds those who have just gone, and those of the session's chain whom the survey does not show yet. */
function withAbsent(peers) {
  const now = performance.now();
  peers.forEach((peer) => seen.set(peer.peer, { peer, at: now }));
  const hops = new Set(session.chain.map(([name]) => name));
  seen.forEach(({ at }, name) => now - at > MOURNING_MS && !hops.has(name) && seen.delete(name));
  const all = [...seen.values()].map(({ peer, at }) => (at === now ? peer : { ...peer, state: "gone" }));
  for (const [name, ...blocks] of session.chain) {
    if (!all.some(({ peer }) => peer === name)) all.push({ peer: name, blocks, state: "serving" });
  }
  return all.sort((a, b) => a.blocks[0] - b.blocks[0]);
}

/** The session's peers come first, since those are the ones worth killing. */
function drawPeers(peers, hasButtons) {
  const wanted = $("#filter").value.trim().toLowerCase();
  const isWanted = (peer) =>
    /^\d{1,4}$/.test(wanted) ? holds(peer, Number(wanted)) : (peer.peer + nameOf(peer)).toLowerCase().includes(wanted);
  const isHop = ({ peer }) => session.chain.some(([name]) => name === peer);
  const create = ({ peer }) => {
    // The next row slides under the second click of a double one.
    const button = html("button", { onclick: ({ detail }) => detail < 2 && kill(peer) }, "Kill");
    const [names, gauge] = [[html("span"), html("small")], [html("span", { className: "gauge" }), html("span")]];
    const cells = [names, [], [], [html("span"), html("small")], gauge, [], [], [], hasButtons ? [button] : []];
    return html("tr", { title: peer }, ...cells.map((content) => html("td", {}, ...content)));
  };
  const listed = peers.filter(isWanted).sort((a, b) => isHop(b) - isHop(a));
  keep($("#peers"), listed, create, (row, peer) => {
    const [names, blocks, state, speed, cache, sessions, computed, shared] = row.cells;
    set(row, { class: isHop(peer) ? "hop" : "" }).style.setProperty("--load", `${load([peer])}%`);
    write(names.firstChild, nameOf(peer));
    // Anyone can take any name, so the id stays beside it.
    write(names.lastChild, peer.about?.name ? shortName(peer.peer) : "");
    write(speed.firstChild, `${Number(peer.block_ms.toPrecision(2))} ms`);
    write(speed.lastChild, peer.about?.device ?? "");
    write(computed, peer.about ? compact(peer.about.block_positions) : "–");
    write(shared, peer.about ? bytes(peer.about.given_bytes) : "–");
    write(blocks, span(peer.blocks));
    write(state, peer.state);
    write(cache.lastChild, `${load([peer])}%`);
    // An advert tells only of larger changes, but the gateway knows its own sessions.
    write(sessions, Math.max(peer.hops, peer.our_sessions));
  });
  $("#add").hidden = !hasButtons;
}

async function press(method, path, victim) {
  try {
    await call(path, { method });
    if (victim) killed.add(victim);
    write($("#trouble"), "");
    draw();
  } catch (error) {
    write($("#trouble"), error.message);
  }
}

$("#add").onclick = () => press("POST", "swarm/peers");
$("#filter").oninput = draw;
$("#map").onclick = ({ target }) => {
  $("#filter").value = shortName(target.closest("[data-peer]")?.dataset.peer ?? "");
  draw();
};
// A link cannot send the key.
$("nav").onclick = async (event) => {
  if (!hasKey() || !event.target.href) return;
  event.preventDefault();
  const text = await call(event.target.href).then((answer) => answer.text(), (error) => error.message);
  open(URL.createObjectURL(new Blob([text], { type: "text/plain;charset=utf-8" })));
};
$("#login").onsubmit = (event) => {
  event.preventDefault();
  useKey(event.target.key.value.trim());
};
// Until the gateway has answered, there is nobody to ask.
$("#ask").onsubmit = (event) => {
  event.preventDefault();
  isAsked = $("#login").hidden;
  $("#login").key.focus();
};
onresize = draw;
recover().finally(poll);
