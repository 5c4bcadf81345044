// One function for each part of the page, from top to bottom.

const { run, scenario, scores, series } = DATA;
const LEFT = 58; // Room for an axis's numbers. Charts over time share it, so that they line up.

function headline() {
  const broken = DATA.promises.filter((promise) => promise.broken).length;
  byId("verdict").textContent = broken ? `${broken} of the 6 promises broken` : "All six promises kept";
  byId("setting").textContent = [
    plural(sum(scenario.peers.map((kind) => kind.count)), "peer"),
    plural(scenario.load.open_sessions, "open session"),
    run.model,
    `${seconds(run.end_ms)} ${run.mode === "simulated" ? "in simulation" : "as real processes"}`,
    `seed ${run.seed}`,
  ].join(" · ");
  if (!scores.scores_count) {
    const late = duration(scores.late_p99_ms);
    element(byId("setting"), "span", ` · timers ran ${late} late, so the scores do not count`, "warning");
  }
  for (const { name, broken } of DATA.promises) {
    element(
      byId("promises"),
      "li",
      broken ? `✕ ${name}: ${count(broken)}` : `✓ ${name}`,
      broken ? "warning" : "",
    );
  }
  for (const violation of DATA.violations) {
    const [problem, ...circumstances] = violation.split(" | ");
    const details = element(byId("violations"), "details");
    element(details, "summary", problem);
    for (const circumstance of circumstances) element(details, "p", circumstance);
  }
}

function tiles() {
  const times = figure(scores.pace_p99) / scores.idle_chain_ms;
  const idle = `idle chain ${duration(scores.idle_chain_ms)}`;
  for (const [name, value, note] of [
    ["Pace p99", duration(scores.pace_p99), isFinite(times) ? `${times.toFixed(2)} × the idle chain` : idle],
    ["Pace p50", duration(scores.pace_p50), idle],
    ["Pause p99", duration(scores.pause_p99), `longest ${duration(scores.pause_max)}`],
    ["First token p99", duration(scores.first_token_p99), `p50 ${duration(scores.first_token_p50)}`],
    ["Tokens a second", count(scores.tokens_per_s), `longest hole ${duration(scores.hole_max)}`],
    ["Near misses", count(scores.near_misses), `longest ${duration(scores.near_miss_max)}`],
    ["Excused waits", count(scores.excused_waits), "unfounded_waits" in scores ? `${count(scores.unfounded_waits)} unfounded` : ""],
    ["Scored sessions", count(scores.sessions), `${count(100 * scores.refused_share)}% refused`],
  ]) {
    const tile = element(byId("tiles"), "div");
    element(tile, "dt", name);
    const unknown = value === "∞" && !DATA.pace.length;
    element(element(tile, "dd", unknown ? "–" : value), "small", unknown ? "" : note);
  }
}

// A chart from time 0 to the end, with the scored window shaded.
function overTime(id, height, [top, bottom]) {
  const chart = new Chart(id, height);
  const x = scale([0, run.end_ms], [LEFT, chart.width]);
  const scored = [scenario.warmup_s, scenario.warmup_s + scenario.measure_s];
  chart.box(
    scored.map((s) => x(1000 * s)),
    [top, bottom],
    { class: "scored" },
  );
  const events = (scenario.events ?? []).toSorted((one, other) => one.at_s - other.at_s);
  return Object.assign(chart, {
    x,
    events,
    points: (values, y) => values.map((value, step) => [x((step + 0.5) * series.step_ms), y(value)]),
    markEvents: () => events.forEach((event) => chart.upright(x(1000 * event.at_s), [top, bottom], "marker")),
    describeSteps: (describe) =>
      tip(chart.box([LEFT, chart.width], [top, bottom], { fill: "transparent" }), (place) => {
        const step = Math.min(Math.floor(x.invert(place.x) / series.step_ms), series.tokens.length - 1);
        return `${seconds(step * series.step_ms)}\n${describe(Math.max(step, 0), place)}`;
      }),
    timeAxis: () =>
      ticks(run.end_ms, chart.width / 80).forEach((ms) => chart.text(x(ms), bottom + 14, seconds(ms))),
  });
}

function eventName(event) {
  const [group, value] =
    Object.entries(event.who ?? {}).find(([key, value]) => value !== null && key !== "spare") ?? [];
  const whom =
    { holders_of: `holders of ${value}`, region: value, class: value }[group] ?? `${value} ${group}`;
  return `${event.do} ${group ? whom : (event.sessions ?? event.count)}`;
}

function throughput() {
  const rates = series.tokens.map((tokens) => (1000 * tokens) / series.step_ms);
  const chart = overTime("throughput", 230, [0, 222]);
  const y = chart.verticalAxis(largest(rates, 1), LEFT, [34, 222]);
  chart.area(chart.points(rates, y), y(0), color("blue"));
  chart.markEvents();
  chart.stagger(
    chart.events.map((event) =>
      chart.text(chart.x(1000 * event.at_s) + 5, 9, eventName(event), "start", "strong"),
    ),
  );
  chart.describeSteps((step) => `${count(rates[step])} tokens a second`);
}

function faults() {
  const fills = {
    down: "red",
    frozen: "blue",
    slow: "amber",
    "cut off": "violet",
    lying: "ink",
    moved: "teal",
  };
  const lanes = Object.keys(fills).filter((lane) => DATA.marks.some((mark) => mark.lane === lane));
  const bottom = 16 * lanes.length;
  const chart = overTime("faults", bottom + 24, [0, bottom]);
  lanes.forEach((lane, row) => {
    chart.text(LEFT - 8, 16 * row + 8, lane, "end");
    const marks = DATA.marks.filter((mark) => mark.lane === lane);
    for (const { ms, until_ms, text } of marks) {
      const [left, lasts] = [chart.x(Math.max(ms, 0)), until_ms > ms];
      const look = {
        fill: color(fills[lane]),
        opacity: lasts ? Math.max(0.6 / Math.sqrt(marks.length), 0.12) : 0.8,
      };
      const shape = chart.box(
        [left, Math.max(chart.x(until_ms), left + 2)],
        [16 * row + 3, 16 * row + 13],
        look,
      );
      tip(shape, `${seconds(ms)}${lasts ? ` to ${seconds(until_ms)}` : ""}\n${text}`);
    }
  });
  chart.timeAxis();
}

function sessions() {
  const refused = series.refused.map((refusals) => (1000 * refusals) / series.step_ms);
  const lines = [
    ["open", series.open, color("teal")],
    ["stalled", series.stalled, color("red")],
    ["refused a second", refused, color("amber")],
  ].filter(([, values]) => values.some(Boolean));
  const chart = overTime("sessions", 134, [0, 110]);
  const y = chart.verticalAxis(
    largest(
      lines.flatMap(([, values]) => values),
      1,
    ),
    LEFT,
    [8, 110],
  );
  for (const [, values, stroke] of lines) chart.area(chart.points(values, y), y(0), stroke);
  legend(
    "sessions-key",
    lines.map(([name, , stroke]) => [name, stroke]),
  );
  chart.markEvents();
  chart.timeAxis();
  chart.describeSteps((step) => lines.map(([name, values]) => `${count(values[step])} ${name}`).join("\n"));
}

function holders() {
  const blocks = series.holders.length;
  const counts = series.holders.flat().filter(Boolean);
  const [most, least] = [
    largest(counts, 1),
    counts.reduce((one, other) => Math.min(one, other), largest(counts, 1)),
  ];
  const shade = (holders) => {
    const depth = most > least ? Math.log(holders / least) / Math.log(most / least) : 0.5;
    return holders ? `oklch(${0.93 - 0.55 * depth} ${0.06 + 0.06 * depth} ${150 + 110 * depth})` : "#e5382c";
  };
  // One pixel a cell, stretched: tens of thousands of shapes would make the page crawl.
  const canvas = Object.assign(document.createElement("canvas"), {
    width: series.tokens.length,
    height: blocks,
  });
  const pen = canvas.getContext("2d");
  series.holders.forEach((row, block) =>
    row.forEach((holders, step) =>
      Object.assign(pen, { fillStyle: shade(holders) }).fillRect(step, block, 1, 1),
    ),
  );
  const bottom = Math.min(288, 8 * blocks);
  const chart = overTime("holders", bottom + 24, [0, bottom]);
  const stretched = { preserveAspectRatio: "none", style: "image-rendering: pixelated" };
  chart.add("image", {
    href: canvas.toDataURL(),
    x: LEFT,
    width: chart.width - LEFT,
    height: bottom,
    ...stretched,
  });
  const y = scale([0, blocks], [0, bottom]);
  for (let block = 0; block < blocks; block += Math.max(2, Math.ceil(blocks / 8))) {
    chart.text(LEFT - 8, y(block + 0.5), block, "end");
  }
  const samples = new Set([least, Math.round(Math.sqrt(least * most)), most]);
  legend("holders-key", [["none", shade(0)], ...[...samples].map((holders) => [holders, shade(holders)])]);
  chart.markEvents();
  chart.timeAxis();
  chart.describeSteps((step, place) => {
    const block = Math.min(Math.floor(y.invert(place.y)), blocks - 1);
    return `block ${block}: ${plural(series.holders[block][step], "holder")}`;
  });
}

function distribution(name, extraMarkers = []) {
  const [bins, top, bottom] = [44, 46, 170];
  const values = DATA[name].filter((value) => value !== "inf").map((value) => Math.max(value, 1));
  const chart = new Chart(name, bottom + 26);
  const infinite = DATA[name].length - values.length;
  if (infinite) element(byId(name), "p", `and ${plural(infinite, "session")} without end`, "warning");
  if (!values.length) return;

  const p99 = figure(scores[`${name}_p99`]);
  const markers = [["p50", figure(scores[`${name}_p50`])], ["p99", p99], ...extraMarkers]
    .filter(([, value]) => isFinite(value) && value >= 1)
    .sort((one, other) => one[1] - other[1]);
  const logs = [...values, ...markers.map(([, value]) => value)].map(Math.log10);
  const range = [
    -largest(
      logs.map((log) => -log),
      -Infinity,
    ) - 0.06,
    largest(logs) + 0.06,
  ];
  const [x, bin] = [scale(range, [0, chart.width]), scale(range, [0, bins])];
  const heights = Array(bins).fill(0);
  for (const value of values) heights[Math.floor(bin(Math.log10(value)))]++;
  const y = scale([0, largest(heights)], [bottom, top]);
  heights.forEach((sessions, index) => {
    if (!sessions) return;
    const [from, to] = [bin.invert(index), bin.invert(index + 1)];
    const look = { fill: color(10 ** to > p99 ? "red" : "blue"), rx: 1 };
    const bar = chart.box([x(from), x(to) - 1], [Math.min(y(sessions), bottom - 3), bottom], look);
    tip(bar, `${duration(10 ** from)} to ${duration(10 ** to)}\n${plural(sessions, "session")}`);
  });

  let free = 16;
  for (let power = 0; power < range[1]; power++) {
    for (const ms of [1, 2, 3, 5, 7].map((digit) => digit * 10 ** power)) {
      const at = x(Math.log10(ms));
      if (at < free || at > chart.width - 16) continue;
      chart.upright(at, [bottom, bottom + 5], "grid");
      chart.text(at, bottom + 15, ms < 1000 ? duration(ms) : seconds(ms));
      free = at + 52;
    }
  }
  const labels = markers.map(([label, value]) => {
    const at = x(Math.log10(value));
    chart.upright(at, [top - 6, bottom], "marker");
    return chart.text(
      Math.min(Math.max(at, 36), chart.width - 36),
      14,
      `${label} ${duration(value)}`,
      "middle",
      "strong",
    );
  });
  chart.stagger(labels);
}

function parts() {
  const fills = { compute: "blue", queue: "amber", link: "violet", distance: "teal", repair: "red" };
  const total = (parts) => sum(Object.values(parts));
  const story = ({ id, region, pace, tokens, routes }) =>
    `${id} in ${region}: pace ${duration(pace)}, ${plural(tokens, "token")}, ${plural(routes, "route")}`;
  const rows = [
    { name: "All sessions", parts: scores.token_ms, height: 30, bold: true },
    { name: "Slowest 1%", parts: scores.slowest_token_ms, height: 30, bold: true },
    ...DATA.slowest.map((it) => ({
      name: `${it.id} · ${it.region}`,
      parts: it.parts,
      height: 13,
      story: story(it),
    })),
  ].filter((row) => row.parts);
  if (!rows.length) return element(byId("parts"), "p", "This history does not say.");

  legend(
    "parts-key",
    Object.entries(fills).map(([name, fill]) => [name, color(fill)]),
  );
  const pitch = (row) => row.height + (row.bold ? 12 : 5);
  const chart = new Chart("parts", sum(rows.map(pitch)) + 8);
  const x = scale([0, largest(rows.map((row) => total(row.parts)))], [128, chart.width - 64]);
  let top = 8;
  for (const row of rows) {
    const [middle, weight] = [top + row.height / 2 + 1, row.bold ? "strong" : ""];
    chart.text(x(0) - 10, middle, row.name, "end", weight);
    let from = 0;
    for (const [name, fill] of Object.entries(fills)) {
      const [ms, left, right] = [row.parts[name], x(from), x((from += row.parts[name]))];
      const piece = chart.box([left, right], [top, top + row.height], {
        fill: color(fill),
        opacity: row.bold ? 1 : 0.75,
      });
      tip(piece, `${row.story ?? row.name}\n${name}: ${duration(ms)} a token`);
      if (row.bold && right - left > 30)
        chart.text((left + right) / 2, middle, count(ms), "middle", "inside");
    }
    chart.text(x(from) + 8, middle, duration(from), "start", weight);
    top += pitch(row);
  }
}

function load() {
  const { regions } = scenario.network;
  const fills = ["blue", "teal", "amber", "violet", "red", "green", "grey"];
  const fill = (region) => color(fills[regions.indexOf(region) % fills.length]);
  const classes = scenario.peers
    .map((kind) => DATA.peers.filter((peer) => peer.class === kind.class))
    .filter((peers) => peers.length);
  const order = (one, other) =>
    regions.indexOf(one.region) - regions.indexOf(other.region) || other.chains - one.chains;
  const chart = new Chart("load", 236);
  const y = chart.verticalAxis(
    largest(
      DATA.peers.map((peer) => peer.chains),
      1,
    ),
    LEFT,
    [10, 196],
  );
  const gap = 18;
  const width = (chart.width - LEFT - gap * (classes.length - 1)) / DATA.peers.length;
  let left = LEFT;
  for (const peers of classes) {
    const middle = left + (width * peers.length) / 2;
    chart.text(middle, 212, `${peers[0].class} × ${peers.length}`, "middle", "strong");
    chart.text(middle, 228, `mean ${count(sum(peers.map((peer) => peer.chains)) / peers.length)}`);
    for (const { peer, region, blocks, chains } of peers.sort(order)) {
      const look = { fill: fill(region), "shape-rendering": "crispEdges" };
      const bar = chart.box([left, left + width - (width > 5 ? 1.5 : 0)], [y(chains) - 1, y(0)], look);
      tip(bar, `${peer} in ${region}, blocks ${blocks.join("..")}\n${plural(chains, "chain")}`);
      left += width;
    }
    left += gap;
  }
  legend(
    "load-key",
    regions.map((region) => [region, fill(region)]),
  );
}

function costs() {
  byId("costs").textContent = [
    [scores.hops_mean, (hops) => `${hops.toFixed(1)} hops a chain`],
    [scores.harmed_sessions, (sessions) => `${plural(sessions, "scored session")} lost a peer`],
    [scores.peer_moves, (moves) => `${plural(moves, "move")} by peers`],
    [scores.messages_per_token, (messages) => `${count(messages)} messages a token`],
    [scores.bytes_per_token, (bytes) => `${count(bytes / 1000)} kB a token`],
    [scores.cpu_ms_per_token, (ms) => `${count(ms)} ms of CPU a token`],
    [scores.peak_memory_mb, (mb) => `${count(mb)} MB at the peak`],
    [run.strategy || null, (strategy) => `strategy: ${strategy}`],
  ]
    .filter(([value]) => value != null && value !== "inf")
    .map(([value, phrase]) => phrase(value))
    .join(" · ");
}

headline();
tiles();
throughput();
faults();
sessions();
holders();
if (DATA.pace.length) {
  distribution("pace", [["idle", scores.idle_chain_ms]]);
  distribution("pause");
  distribution("first_token");
  parts();
} else {
  for (const id of ["pace", "parts"]) byId(id).closest("section").remove();
  element(byId("setting"), "span", " · no session was both scored and admitted");
}
load();
costs();
