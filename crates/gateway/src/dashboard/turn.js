// The turns of a conversation, as they are shown.

import { call } from "./api.js";
import { count, following, html, write } from "./draw.js";

/** The rest between two formattings of an answer that is still growing. */
const FORMAT_REST_MS = 60;

/** The notes of an answer that has not failed. Until it ends it has the first, in case its page is closed. */
export const NOTES = { unfinished: "Cut off before its end", stopped: "Stopped", limited: "Cut short" };

/** Whether a turn failed with no word of an answer. Its question may be why, so the model is not sent that again. */
export const isLeftOut = ({ content, note }) => !content && Boolean(note) && !Object.values(NOTES).includes(note);

/** What has been changed in the editors that are open within `element`. */
export const editedIn = (element) =>
  [...element.querySelectorAll("textarea")].filter((box) => box.value !== box.defaultValue).map((box) => box.value);

const button = (text, onclick) => html("button", { type: "button", onclick }, text);

/** `resend` is given the question once it has been edited. */
export function questionTurn({ content }, resend) {
  const turn = html("div", { className: "turn mine" });
  const show = () =>
    turn.replaceChildren(html("p", { className: "question" }, content), html("footer", {}, button("Edit", edit)));
  const edit = () => {
    const box = html("textarea", { defaultValue: content, rows: 3, ariaLabel: "Your question" });
    const save = button("Save", () => box.value.trim() && resend(box.value));
    turn.replaceChildren(box, html("footer", {}, button("Cancel", show), save));
    box.focus();
  };
  show();
  return turn;
}

/** Shows `message`, and keeps it up to date as it grows. */
export class AnswerTurn {
  thoughts = html("p");
  fold = html("details", { className: "thoughts", hidden: true }, html("summary", {}, "Thoughts"), this.thoughts);
  answer = html("div", { className: "answer" });
  footer = html("footer");
  element = html("div", { className: "turn" }, this.fold, this.answer, this.footer);
  /** The text that is shown. */
  shown = "";
  isDrawing = false;

  constructor(message, isMarkdown) {
    Object.assign(this, { message, isMarkdown });
    this.draw();
  }

  add(content, thoughts) {
    this.message.content += content;
    this.message.reasoning_content += thoughts;
    this.draw();
  }

  /** Resolves once all of it is shown. */
  async finish(regenerate) {
    await this.drawing;
    const { content, note, repairs, unverified } = this.message;
    const doubt = unverified && `Blocks ${unverified} were not verified`;
    const omission = isLeftOut(this.message) && "The model is not sent this question again";
    const notes = [repairs && `${count(repairs, "repair")} of its chain`, doubt, note, omission].filter(Boolean).join(" · ");
    const buttons = this.isMarkdown ? [copyButton(() => content), button("Regenerate", regenerate)] : [];
    following(() => this.footer.replaceChildren(...buttons, html("span", { className: doubt || (note && note !== NOTES.stopped) ? "bad" : "" }, notes)));
  }

  draw() {
    if (!this.isDrawing) this.drawing = this.catchUp();
  }

  async catchUp() {
    this.isDrawing = true;
    const { message } = this;
    while (this.shown !== message.content || this.thoughts.textContent !== message.reasoning_content) {
      const text = message.content;
      const nodes = text === this.shown ? null : await this.format(text);
      following(() => {
        write(this.thoughts, message.reasoning_content);
        this.fold.hidden = !message.reasoning_content;
        if (nodes) this.answer.replaceChildren(nodes);
      });
      this.shown = text;
      await new Promise((resolve) => setTimeout(resolve, FORMAT_REST_MS));
    }
    this.isDrawing = false;
  }

  /** The gateway has made the HTML harmless. Without its answer the text is shown as it is. */
  async format(text) {
    const plain = () => html("p", { className: "plain" }, text);
    if (!this.isMarkdown) return plain();
    try {
      const answer = await call("markdown", { method: "POST", body: JSON.stringify({ text }) });
      const { content } = html("template", { innerHTML: (await answer.json()).html });
      for (const link of content.querySelectorAll("a")) Object.assign(link, { target: "_blank", rel: "noreferrer" });
      for (const code of content.querySelectorAll("pre > code")) code.before(copyButton(() => code.textContent));
      return content;
    } catch {
      return plain();
    }
  }
}

/** Browsers offer a clipboard only on localhost and over HTTPS. */
function copyButton(text) {
  const copy = ({ target }) => navigator.clipboard.writeText(text()).then(() => write(target, "Copied"));
  return Object.assign(button("Copy", copy), { hidden: !navigator.clipboard });
}
