// The prompt box, and the story of its session.

import { stream } from "./api.js";
import { $, count, html, shortName, span, time, write } from "./draw.js";

/** The session that the map draws. Its state is idle, running, stalled or ended. */
export const session = { state: "idle", chain: [], replacements: new Set() };

const STALLS = {
  repairing: () => "Stalled: mending the chain",
  no_holder: (blocks) => `Stalled: nobody holds ${span(blocks)}`,
  capacity: (blocks) => `Stalled: no room in ${span(blocks)}`,
};

/** Makes the prompt box work. `redraw` is called whenever the session's chain or state changes. */
export function offerPrompt(model, redraw) {
  const form = $("#ask");
  // Random weights run so fast that it takes many tokens to leave time for killing a peer.
  form.tokens.value = model.chats ? 256 : 2000;
  $("#answer").classList.toggle("ids", !model.chats);
  let running = null;
  form.onsubmit = async (event) => {
    event.preventDefault();
    if (running) return running.abort();
    running = new AbortController();
    write($("#run"), "Stop");
    await new Run(model, redraw).follow(form, running.signal);
    running = null;
    write($("#run"), "Run");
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
  /** Text that waits for the next frame: tokens can come much faster than frames. */
  unwritten = "";

  constructor(model, redraw) {
    Object.assign(this, { model, redraw });
  }

  async follow({ prompt, tokens, temperature }, signal) {
    for (const part of ["#answer", "#story", "#progress"]) $(part).replaceChildren();
    this.change({ state: "running", chain: [], replacements: new Set() });
    const settings = { max_tokens: tokens.valueAsNumber, temperature: temperature.valueAsNumber };
    const [path, request] = this.model.chats
      ? ["v1/chat/completions", { messages: [{ role: "user", content: prompt.value }] }]
      : ["v1/completions", { prompt: prompt.value }];
    try {
      for await (const message of stream(path, { ...settings, ...request }, signal)) {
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

  onNotice({ event, chain, reason, blocks }) {
    if (event === "route") this.onRoute(chain);
    if (event === "resumed") this.change({ state: "running" });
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
      const moves = fresh.map(([name, ...blocks]) => `${shortName(name)} took over ${span(blocks)}`);
      this.tell(`Repaired: ${moves.join(", ") || "replayed into the same peers"}`, "repair");
      this.flush();
      $("#answer").append(html("mark", { title: "The chain was repaired here" }, "↻"));
    }
    this.change({ chain });
  }

  onChunk({ choices: [choice], seed, digest }) {
    this.firstToken ??= performance.now();
    this.tokens += choice.token_ids.length;
    if (!this.unwritten) requestAnimationFrame(() => this.flush());
    this.unwritten += this.model.chats
      ? choice.delta.content
      : choice.token_ids.map((id) => `${id} `).join("");
    if (choice.finish_reason) this.tell(`Done: seed ${seed}, digest ${digest}`, "good");
  }

  flush() {
    if (!this.unwritten) return;
    append($("#answer"), this.unwritten);
    this.unwritten = "";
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
    this.redraw();
  }
}

/** Both boxes follow their ends unless the reader has scrolled away: as one grows, the other may shrink. */
function append(parent, child) {
  const isAtEnd = (box) => box.scrollHeight - box.scrollTop - box.clientHeight < 24;
  const following = [$("#answer"), $("#story")].filter(isAtEnd);
  parent.append(child);
  following.forEach((box) => (box.scrollTop = box.scrollHeight));
}
