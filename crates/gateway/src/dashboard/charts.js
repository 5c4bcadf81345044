// The tiles: the swarm's size, and the last two minutes of this gateway's sessions.

import { $, count, headcount, load, number, svg, time, write } from "./draw.js";

export function drawTiles({ peers, activity, unlisted, is_partial }, holders) {
  const { seconds, sessions, stalled, repairs, tokens_a_trip } = activity;
  const last = seconds.at(-1);
  const paced = seconds.findLast((second) => second.tokens > 0);
  const serving = peers.filter((peer) => peer.state === "serving").concat(unlisted ?? []);
  const counts = holders.map(headcount);
  const [fewest, most] = [Math.min(...counts), Math.max(...counts)];

  tile(
    "#swarm",
    number(peers.length + (unlisted?.peers ?? 0)) + (is_partial ? "+" : ""),
    `${fewest < most ? `${fewest} to ` : ""}${count(most, "holder")} a block`,
  );
  tile("#sessions", number(sessions), `the swarm is ${load(serving)}% full`);
  const peak = `peak ${number(Math.max(...seconds.map((second) => second.tokens)))}`;
  tile("#rate", number(last.tokens), tokens_a_trip ? `${peak}, ${tokens_a_trip.toFixed(1)} a trip` : peak);
  tile(
    "#pace",
    paced ? time(paced.pace_p50_ms) : "–",
    paced ? `p99 ${time(paced.pace_p99_ms)}` : "no tokens of late",
  );
  tile("#stalls", number(stalled), `${count(repairs, "repair")} so far`);
  $("#stalls b").classList.toggle("bad", stalled > 0);

  chart("#rate svg", seconds, ["tokens"]);
  chart("#pace svg", seconds, ["pace_p99_ms", "pace_p50_ms"]);
  chart("#stalls svg", seconds, ["stalled"]);
}

function tile(id, figure, detail) {
  write($(`${id} b`), figure);
  write($(`${id} small`), detail);
}

/** A line for each of `fields`, on one scale. It begins with the first sign of activity, or half a minute ago. */
function chart(selector, all, fields) {
  const first = all.findIndex((second) => second.tokens + second.stalled > 0);
  const seconds = all.slice(Math.max(0, Math.min(first - 1, all.length - 30)));
  const { width, height } = $(selector).getBoundingClientRect();
  const top = Math.max(1, ...seconds.flatMap((second) => fields.map((field) => second[field] ?? 0)));
  const point = (value, index) =>
    `${(index * width) / (seconds.length - 1)},${height * (1 - (value ?? 0) / top)}`;
  const paths = fields.flatMap((field) => {
    const line = seconds.map((second, index) => point(second[field], index)).join("L");
    return [
      svg("path", { class: `${field} area`, d: `M0,${height}L${line}V${height}Z` }),
      svg("path", { class: field, d: `M${line}` }),
    ];
  });
  $(selector).replaceChildren(...paths);
}
