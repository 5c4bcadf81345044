// The conversation, and the story of its latest session.

import { stream } from "./api.js";
import { $, count, html, span, time, write } from "./draw.js";

/** The session that the map draws. Its state is idle, running, stalled or ended. */
export const session = { state: "idle", chain: [], replacements: new Set() };

/** Random weights run so fast that it takes this many tokens to leave time for killing a peer by hand. */
const TOKENS_OF_NOISE = 16000;
/** When the page is to kill a peer itself: early enough for a short answer, late enough to see the chain first. */
const KILL_AT_TOKEN = 24;

const STALLS = {
  repairing: () => "Stalled: repairing the chain",
  no_holder: (blocks) => `Stalled: nobody holds ${span(blocks)}`,
  capacity: (blocks) => `Stalled: no room in ${span(blocks)}`,
};

/**
 * Makes the prompt box work. Of `page`, `redraw` is called whenever the session's chain or state changes, `name`
 * says what a peer is called, and `kill`, if the gateway allows that, kills one.
 */
export function offerPrompt({ model, peers }, page) {
  const form = $("#ask");
  const room = Math.min(model.context, Math.max(0, ...peers.map((peer) => peer.cache_positions)) || Infinity);
  form.tokens.value = Math.min(model.chats ? 512 : TOKENS_OF_NOISE, Math.ceil(room / 2));
  $("#sabotage").hidden = !page.kill;
  $("#talk").classList.toggle("ids", !model.chats);
  const messages = [];
  let running = null;

  const clear = () => {
    messages.length = 0;
    for (const part of ["#talk", "#story", "#progress"]) $(part).replaceChildren();
    $("#clear").hidden = true;
  };
  $("#clear").onclick = clear;

  form.onsubmit = async (event) => {
    event.preventDefault();
    if (running) return running.abort();
    running = new AbortController();
    // Random weights hold no conversation, so each of their runs stands alone.
    if (!model.chats) clear();
    const question = { role: "user", content: form.prompt.value };
    const [path, prompt] = model.chats
      ? ["v1/chat/completions", { messages: [...messages, question] }]
      : ["v1/completions", { prompt: question.content }];
    const settings = { max_tokens: form.tokens.valueAsNumber, temperature: form.temperature.valueAsNumber };
    if (model.chats) {
      $("#talk").append(html("p", { className: "question" }, question.content));
      Object.assign(form.prompt, { value: "", required: false });
    }
    write($("#run"), "Stop");
    $("#clear").hidden = true;

    const run = new Run(model, page, form.sabotage.checked);
    await run.follow(stream(path, { ...settings, ...prompt }, running.signal), running.signal);
    if (run.text) messages.push(question, { role: "assistant", content: run.text });
    else form.prompt.value ||= question.content;
    running = null;
    form.prompt.required = true;
    write($("#run"), "Run");
    $("#clear").hidden = !model.chats;
  };
  form.prompt.onkeydown = (event) => {
    if (event.key !== "Enter" || event.shiftKey) return;
    event.preventDefault();
    form.requestSubmit();
  };
}

class Run {
  started = performance.now();
  tokens = 0;
  text = "";
  /** Text that waits for the next frame: tokens can come much faster than frames. */
  unwritten = "";
  unwrittenThoughts = "";
  thoughts = html("p", { className: "thoughts" });
  answer = html("p", { className: "answer" });

  constructor(model, page, sabotages) {
    Object.assign(this, { model, page, sabotages });
  }

  async follow(messages, signal) {
    for (const part of ["#story", "#progress"]) $(part).replaceChildren();
    $("#talk").append(this.answer);
    $("#talk").scrollTop = $("#talk").scrollHeight;
    this.change({ state: "running", chain: [], replacements: new Set() });
    try {
      for await (const message of messages) {
        if (message.event) this.onNotice(message);
        else this.onChunk(message);
      }
    } catch (error) {
      if (signal.aborted) this.tell("Stopped");
      else this.tell(`Failed: ${error.message}`, "bad");
    }
    this.flush();
    this.change({ state: "ended" });
  }

  onNotice({ event, chain, reason, blocks, done, total }) {
    if (event === "route") this.onRoute(chain);
    if (event === "progress") write($("#progress"), `prefill: ${done} of ${count(total, "token")}`);
    if (event === "resumed" || event === "progress") this.change({ state: "running" });
    if (event === "stalled") {
      this.tell(STALLS[reason](blocks), "bad");
      this.change({ state: "stalled" });
    }
  }

  onRoute(chain) {
    if (this.tokens === 0) this.tell(`Routed through ${count(chain.length, "peer")}`);
    else {
      const fresh = chain.filter((hop) => !session.chain.some((old) => String(old) === String(hop)));
      fresh.forEach(([name]) => session.replacements.add(name));
      const moves = fresh.map(([name, ...blocks]) => `${this.page.name(name)} took over ${span(blocks)}`);
      this.tell(`Repaired: ${moves.join(", ") || "replayed into the same peers"}`, "repair");
      this.flush();
      this.answer.append(html("mark", { title: "The chain was repaired here" }, "↻"));
    }
    this.change({ chain });
  }

  onChunk({ choices: [choice], seed, digest }) {
    this.firstToken ??= performance.now();
    this.tokens += choice.token_ids.length;
    if (!this.unwritten && !this.unwrittenThoughts) requestAnimationFrame(() => this.flush());
    const text = this.model.chats ? (choice.delta.content ?? "") : choice.token_ids.map((id) => `${id} `).join("");
    this.unwrittenThoughts += choice.delta?.reasoning_content ?? "";
    this.unwritten += text;
    this.text += text;
    if (this.sabotages && this.tokens >= KILL_AT_TOKEN) this.sabotage();
    if (choice.finish_reason === "length" && this.model.chats) this.tell("Cut short: allow more tokens");
    if (choice.finish_reason) this.tell(`Done: seed ${seed}, digest ${digest}`, "good");
  }

  sabotage() {
    this.sabotages = false;
    const [victim, ...blocks] = session.chain[Math.floor(session.chain.length / 2)];
    this.tell(`Killed ${this.page.name(victim)}, which ran ${span(blocks)}`, "bad");
    this.page.kill(victim);
  }

  flush() {
    if (!this.unwritten && !this.unwrittenThoughts) return;
    if (this.unwrittenThoughts) {
      if (!this.thoughts.isConnected) this.answer.before(this.thoughts);
      append(this.thoughts, this.unwrittenThoughts);
    }
    if (this.unwritten) append(this.answer, this.unwritten);
    this.unwritten = this.unwrittenThoughts = "";
    const pace =
      this.tokens > 1 ? `, ${time((performance.now() - this.firstToken) / (this.tokens - 1))} each` : "";
    write($("#progress"), count(this.tokens, "token") + pace);
  }

  tell(text, className = "") {
    const when = html("time", {}, `${((performance.now() - this.started) / 1000).toFixed(1)} s`);
    append($("#story"), html("li", { className }, when, text));
  }

  change(changes) {
    Object.assign(session, changes);
    this.page.redraw();
  }
}

/** Both boxes follow their ends unless the reader has scrolled away: as one grows, the other may shrink. */
function append(parent, child) {
  const isAtEnd = (box) => box.scrollHeight - box.scrollTop - box.clientHeight < 24;
  const following = [$("#talk"), $("#story")].filter(isAtEnd);
  parent.append(child);
  following.forEach((box) => (box.scrollTop = box.scrollHeight));
}
