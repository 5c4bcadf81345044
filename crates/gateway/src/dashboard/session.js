// One session, and its story: the chain, stalls and repairs.

import { $, count, following, html, span, time, write } from "./draw.js";
import { NOTES } from "./turn.js";

/** The session that the map draws. Its state is idle, running, stalled or ended. */
export const session = { state: "idle", chain: [], replacements: new Set() };

/** When the page is to kill a peer itself: early enough for a short answer, late enough to see the chain first. */
const KILL_AT_TOKEN = 24;

/** The rest before a question that found no holder is asked again. */
const RETRY_MS = 1000;

/** The gateway's own words for these are meant for programmers. */
const FAILURES = {
  context_length_exceeded: "this is more text than the swarm can take at once. Shorten it, or start a new chat",
  invalid_api_key: "the gateway does not take this key. Enter another at the top of the page",
};

const STALLS = {
  repairing: () => "Stalled: repairing the chain",
  no_holder: (blocks) => `Stalled: nobody holds ${span(blocks)}`,
  capacity: (blocks, lacks) =>
    lacks === "holder" ? `Stalled: verifying needs one more holder of ${span(blocks)}` : `Stalled: no room in ${span(blocks)}`,
};

const newIn = (chain, before) => chain.filter((hop) => !before.some((old) => String(old) === String(hop)));

/**
 * Writes an answer into `turn`. Of `page`, `redraw` is called whenever the session's chain or state changes, `name` says
 * what a peer is called, and `kill`, if the gateway allows that, kills one.
 */
export class Run {
  started = performance.now();
  tokens = 0;
  /** Whether the answer came to its end. */
  isWhole = false;
  witnesses = [];
  /** Set from a route until it is known whether its witnesses have changed too: to the hops that have. */
  moves = null;

  constructor(model, page, turn, sabotages) {
    Object.assign(this, { model, page, turn, sabotages });
  }

  /** `ask` sends the request, and gives its stream. */
  async follow(ask, signal) {
    for (const part of ["#story", "#progress"]) $(part).replaceChildren();
    this.change({ state: "running", chain: [], replacements: new Set() });
    // A browser that leaves the page breaks its requests off before `pagehide`, with the error of a broken network.
    let isLeaving = false;
    const leave = () => (isLeaving = true);
    addEventListener("beforeunload", leave);
    try {
      await this.read(ask);
    } catch (error) {
      // That is how browsers report any trouble of the network.
      const broken = isLeaving ? NOTES.unfinished : "Failed: the connection to the gateway broke";
      const failure = error instanceof TypeError ? broken : `Failed: ${FAILURES[error.code] ?? error.message}`;
      this.turn.message.note = signal.aborted ? NOTES.stopped : failure;
      this.tell(this.turn.message.note, signal.aborted ? "" : "bad");
    }
    removeEventListener("beforeunload", leave);
    this.showPace();
    this.change({ state: "ended" });
  }

  /** The gateway refuses a question that has found no holder in half a minute. Here it waits until the user stops it. */
  async read(ask) {
    for (let told = ""; ; await new Promise((resolve) => setTimeout(resolve, RETRY_MS))) {
      try {
        for await (const message of ask()) {
          if (message.event !== "witness") this.onWitnesses([]);
          if (message.event) this.onNotice(message);
          else this.onChunk(message);
        }
        return;
      } catch (error) {
        if (error.code !== "no_holder" || this.tokens > 0) throw error;
        if (told !== error.message) this.tell(`Still waiting: ${(told = error.message)}`, "bad");
        this.change({ state: "running", chain: [] });
      }
    }
  }

  onNotice({ event, chain, peer, reason, blocks, lacks, done, total, left_s }) {
    if (event === "route") this.onRoute(chain);
    if (event === "witness") this.onWitnesses(chain);
    if (event === "unverified") this.onUnverified(blocks);
    if (event === "liar") this.tell(`Dropped ${this.page.name(peer)}: its arithmetic is wrong`, "bad");
    if (event === "progress") this.showWait(`prefill: ${done} of ${count(total, "token")}`, done, total);
    if (event === "replaying") {
      this.showWait(`replaying: ${done} of ${count(total, "position")}, about ${left_s} s left`, done, total);
    }
    if (event === "resumed" || event === "progress") this.change({ state: "running" });
    if (event === "stalled") {
      this.tell(STALLS[reason](blocks, lacks), "bad");
      this.change({ state: "stalled" });
    }
  }

  onUnverified(blocks) {
    this.turn.message.unverified = blocks.map(span).join(", ");
    this.tell(`Unverified: no second peer confirms ${this.turn.message.unverified}`, "bad");
  }

  onRoute(chain) {
    this.moves = newIn(chain, session.chain);
    if (this.tokens === 0) this.tell(`Routed through ${count(chain.length, "peer")}`);
    else this.moves.forEach(([name]) => session.replacements.add(name));
    this.change({ chain });
  }

  /** They follow each route that has any. The same route comes again whenever they change. */
  onWitnesses(witnesses) {
    if (!this.moves) return;
    const [hops, fresh, lost] = [this.moves, newIn(witnesses, this.witnesses), newIn(this.witnesses, witnesses)];
    Object.assign(this, { witnesses, moves: null });
    if (this.tokens === 0) return;
    const said = (verb) => ([name, ...blocks]) => `${this.page.name(name)} ${verb} ${span(blocks)}`;
    const moves = [...hops.map(said("took over")), ...fresh.map(said("now confirms"))];
    if (moves.length === 0 && lost.length > 0) return this.tell(lost.map(said("no longer confirms")).join(", "), "bad");
    this.tell(`Repaired: ${moves.join(", ") || "replayed into the same peers"}`, "repair");
    this.turn.message.repairs = (this.turn.message.repairs ?? 0) + 1;
  }

  onChunk({ choices: [choice], seed, digest }) {
    this.firstToken ??= performance.now();
    this.tokens += choice.token_ids.length;
    const text = this.model.chats ? (choice.delta.content ?? "") : choice.token_ids.map((id) => `${id} `).join("");
    this.turn.add(text, choice.delta?.reasoning_content ?? "");
    // Tokens can come much faster than frames.
    this.frame ??= requestAnimationFrame(() => this.showPace());
    if (this.sabotages && this.tokens >= KILL_AT_TOKEN) this.sabotage();
    if (choice.finish_reason) this.turn.message.note = choice.finish_reason === "length" && this.model.chats ? NOTES.limited : "";
    this.isWhole ||= choice.finish_reason === "stop";
    // The last tokens may have yet to be drawn.
    if (choice.finish_reason) this.turn.drawing.then(() => this.tell(`Done: seed ${seed}, digest ${digest}`, "good"));
  }

  sabotage() {
    this.sabotages = false;
    const [victim, ...blocks] = session.chain[Math.floor(session.chain.length / 2)];
    this.tell(`Killed ${this.page.name(victim)}, which ran ${span(blocks)}`, "bad");
    this.page.kill(victim);
  }

  showPace() {
    cancelAnimationFrame(this.frame);
    this.frame = null;
    const pace =
      this.tokens > 1 ? `, ${time((performance.now() - this.firstToken) / (this.tokens - 1))} each` : "";
    write($("#progress"), count(this.tokens, "token") + pace);
    $("#wait").hidden = true;
  }

  showWait(text, value, max) {
    cancelAnimationFrame(this.frame);
    this.frame = null;
    write($("#progress"), text);
    Object.assign($("#wait"), { max, value, hidden: false });
  }

  tell(text, className = "") {
    const when = html("time", {}, `${((performance.now() - this.started) / 1000).toFixed(1)} s`);
    following(() => $("#story").append(html("li", { className }, when, text)));
  }

  change(changes) {
    Object.assign(session, changes);
    this.page.redraw();
  }
}
