// The map. Blocks run from left to right. On top is each block's number of holders, and below that each peer
// is a bar in a lane. A session is a line through its peers' bars.

import { $, count, headcount, keep, load, nameOf, set, span, svg, write } from "./draw.js";

const LEFT = 52;
const HOLDERS = { top: 6, height: 40 };
const LANES_TOP = 78;
const TALLEST_LANE = 96;
/** Below this height a bar has no room for its name. */
const NAMED_LANE = 34;
const LETTER_WIDTH = 6.7;

/** Each peer's lane and blocks. A peer keeps its lane, so that the eye can follow it. */
let places = new Map();

export function drawMap(blocks, peers, holders, session) {
  const { width, height } = $("#map").getBoundingClientRect();
  const lanes = place(peers);
  const lane = Math.min(TALLEST_LANE, (height - LANES_TOP) / lanes);
  const frame = {
    blocks,
    height,
    lane,
    isCrowded: lane < NAMED_LANE,
    x: (block) => LEFT + (block * (width - LEFT)) / blocks,
    y: (name) => LANES_TOP + places.get(name).lane * lane,
  };
  set($("#map"), { class: `${session.state} ${frame.isCrowded ? "crowded" : ""}` });
  drawAxis(frame);
  drawHolders(frame, holders);
  drawBars(frame, peers);
  drawHoles(frame, holes(holders));
  drawChain(frame, session);
}

/** The runs of blocks that have no holder. */
export function holes(holders, needed = 1) {
  const runs = [];
  holders.forEach((peers, block) => {
    if (headcount(peers) >= needed) return;
    if (runs.at(-1)?.[1] === block) runs.at(-1)[1] += 1;
    else runs.push([block, block + 1]);
  });
  return runs;
}

/** Gives each peer a lane, and says how many there are. Once churn has left them sparse, all are packed anew. */
function place(peers) {
  const pack = (known) => {
    const lanes = [];
    const packed = new Map();
    const put = ({ peer, blocks }, lane) => {
      (lanes[lane] ??= []).push(blocks);
      packed.set(peer, { lane, blocks });
    };
    const stays = ({ peer, blocks }) => known.has(peer) && span(known.get(peer).blocks) === span(blocks);
    peers.filter(stays).forEach((peer) => put(peer, known.get(peer.peer).lane));
    for (const peer of peers.filter((peer) => !stays(peer))) {
      const [start, end] = peer.blocks;
      const free = lanes.findIndex((taken = []) => taken.every(([from, to]) => to <= start || end <= from));
      put(peer, free < 0 ? lanes.length : free);
    }
    return [packed, lanes.length];
  };
  const [kept, tight] = [pack(places), pack(new Map())];
  const [chosen, lanes] = kept[1] > 1.2 * tight[1] ? tight : kept;
  places = chosen;
  return lanes;
}

function drawAxis({ blocks, height, x }) {
  let step = 1;
  while (step < blocks && x(step) - x(0) < 48) step *= 2;
  const y = LANES_TOP - 18;
  const marks = [svg("text", { y }, "block"), svg("text", { y: LANES_TOP + 8 }, "peers")];
  for (let block = 0; block <= blocks; block += step) {
    marks.push(svg("text", { x: x(block), y, "text-anchor": "middle" }, block));
    marks.push(svg("line", { x1: x(block), x2: x(block), y1: y + 10, y2: height }));
  }
  $("#axis").replaceChildren(...marks);
}

function drawHolders({ x }, holders) {
  const most = Math.max(1, ...holders.map((peers) => headcount(peers)));
  const width = 0.8 * (x(1) - x(0));
  const columns = holders.map((peers, block) => {
    const height = headcount(peers) && Math.max(2, (HOLDERS.height * headcount(peers)) / most);
    const shape = { x: x(block + 0.1), y: HOLDERS.top + HOLDERS.height - height, width, height, rx: 1.5 };
    const tip = `block ${block}: ${count(headcount(peers), "holder")}, ${load(peers)}% full`;
    const column = svg("rect", shape, svg("title", {}, tip));
    column.style.setProperty("--load", `${load(peers)}%`);
    return column;
  });
  const labels = [
    svg("text", { x: LEFT - 8, y: HOLDERS.top + 4, "text-anchor": "end" }, most),
    svg("text", { y: HOLDERS.top + HOLDERS.height - 6 }, "holders"),
  ];
  $("#holders").replaceChildren(...labels, ...columns);
}

function drawBars({ x, y, lane, isCrowded }, peers) {
  const gap = Math.min(8, lane / 4);
  const create = () => svg("g", {}, svg("rect"), svg("text"), svg("title"));
  keep($("#bars"), peers, create, (bar, peer) => {
    const [rect, label, tip] = bar.children;
    const [left, right] = peer.blocks.map(x);
    const [top, percent, name] = [y(peer.peer), load([peer]), nameOf(peer)];
    const width = Math.max(1, right - left - gap);
    set(bar, { class: `${peer.state} ${percent > 50 ? "bright" : ""}` });
    bar.style.setProperty("--load", `${percent}%`);
    set(rect, { x: left + gap / 2, y: top + gap / 2, width, height: lane - gap, rx: gap });
    set(label, { x: left + 12, y: top + Math.min(19, lane / 3) });
    const fits = Math.floor((width - 14) / LETTER_WIDTH);
    const shown = name.length > fits ? `${name.slice(0, fits - 1)}…` : name;
    write(label, isCrowded || width < 56 ? "" : shown);
    write(tip, `${name}: blocks ${span(peer.blocks)}, ${peer.state}, ${percent}% full`);
  });
}

function drawHoles({ x, height, blocks }, holes) {
  const marks = holes.map((hole) => {
    const [left, right] = hole.map(x);
    const anchor = hole[1] < blocks / 10 ? "start" : hole[0] > 0.9 * blocks ? "end" : "middle";
    const at = { start: left + 4, middle: (left + right) / 2, end: right - 4 }[anchor];
    return svg(
      "g",
      {},
      svg("rect", { x: left, y: 0, width: right - left, height, rx: 4 }),
      svg(
        "text",
        { x: at, y: HOLDERS.top + HOLDERS.height / 2, "text-anchor": anchor },
        `no holder: ${span(hole)}`,
      ),
    );
  });
  $("#holes").replaceChildren(...marks);
}

function drawChain({ x, y, lane, isCrowded }, { chain, replacements, label }) {
  // A peer that has moved to other blocks has no bar under its old hop.
  const hasBar = ([name, start, end]) => places.get(name).blocks[0] <= start && end <= places.get(name).blocks[1];
  const hops = chain.filter(hasBar).map(([name, start, end]) => {
    const bend = Math.min(26, (x(end) - x(start)) / 3);
    return {
      name,
      left: x(start) + bend,
      right: x(end) - bend,
      y: y(name) + lane * (isCrowded ? 0.5 : 0.66),
    };
  });
  const steps = hops.map((hop, index) => {
    const before = hops[index - 1];
    const middle = before && (before.right + hop.left) / 2;
    const arrive = before ? `C${middle},${before.y} ${middle},${hop.y} ` : "M";
    return `${arrive}${hop.left},${hop.y}H${hop.right}`;
  });
  for (const path of ["#glow", "#chain", "#flow"]) set($(path), { d: steps.join("") });

  const stops = hops.map(({ name, left, right, y }) => {
    const middle = (left + right) / 2;
    const stop = svg("g", { "data-peer": name }, svg("circle", { cx: middle, cy: y, r: 4.5 }));
    if (replacements.has(name)) set(stop, { class: "repaired" });
    if (isCrowded && right - left > 12) {
      stop.append(svg("text", { x: middle, y: y - 13, "text-anchor": "middle" }, label(name).slice(0, 8)));
    }
    return stop;
  });
  $("#hops").replaceChildren(...stops);
}
