// The conversations, which are kept in this browser and nowhere else.

import { stream } from "./api.js";
import { $, html, write } from "./draw.js";
import { Run } from "./session.js";
import { AnswerTurn, questionTurn } from "./turn.js";

/** Random weights run so fast that it takes this many tokens to leave time for killing a peer by hand. */
const TOKENS_OF_NOISE = 16000;
/** Older conversations are forgotten, and sooner if the browser runs out of room. */
const MOST_CHATS = 50;
const PREFIX = "chat ";

const form = $("#ask");
let model, page;
let chat = newChat();
/** Stops the answer that is coming. */
let running = null;

/** Makes the prompt box work. `Run` says what `page` is. */
export function offerChat(picture, callbacks) {
  [model, page] = [picture.model, callbacks];
  document.body.classList.toggle("chats", model.chats);
  $("#sabotage").hidden = !page.kill;
  if (model.chats) {
    write($("#try h2"), "Chat");
    chat = saved().find(({ id }) => id === sessionStorage.getItem("chat")) ?? saved()[0] ?? chat;
    if (chat.messages.length > 0) form.prompt.value = "";
  } else {
    const cache = Math.max(0, ...picture.peers.map((peer) => peer.cache_positions)) || Infinity;
    form.tokens.value = Math.min(TOKENS_OF_NOISE, Math.ceil(Math.min(model.context, cache) / 2));
    form.temperature.value = 0.8;
  }
  open(chat);

  $("#clear").onclick = () => open(newChat());
  $("#chats").onchange = ({ target }) => open(saved().find(({ id }) => id === target.value) ?? newChat());
  $("#forget").onclick = () => {
    localStorage.removeItem(PREFIX + chat.id);
    open(newChat());
  };
  // Without this, Stop would do nothing while the box is empty.
  $("#run").onclick = (event) => running && (event.preventDefault(), running.abort());
  form.onsubmit = (event) => {
    event.preventDefault();
    if (running || !form.prompt.value.trim()) return;
    // Random weights hold no conversation, so each of their runs stands alone.
    ask(form.prompt.value, model.chats ? chat.messages.length : 0);
    if (model.chats) form.prompt.value = "";
  };
  form.prompt.onkeydown = (event) => {
    // A phone's keyboard has no other way to start a new line.
    if (event.key !== "Enter" || event.shiftKey || event.isComposing || matchMedia("(hover: none)").matches) return;
    event.preventDefault();
    if (!running) form.requestSubmit();
  };
  addEventListener("pagehide", () => running && save());
}

function newChat() {
  return { id: String(Math.random()).slice(2), messages: [] };
}

function open(next) {
  chat = next;
  sessionStorage.setItem("chat", chat.id);
  for (const part of ["#talk", "#story", "#progress"]) $(part).replaceChildren();
  chat.messages.forEach((_, index) => show(index).finish?.(() => regenerate(index)));
  showControls();
}

/** Adds the message with this index to the page. */
function show(index) {
  const [message, talk] = [chat.messages[index], $("#talk")];
  const isMine = message.role === "user";
  const turn = isMine ? { element: questionTurn(message, (text) => ask(text, index)) } : new AnswerTurn(message, model.chats);
  talk.append(turn.element);
  talk.scrollTop = talk.scrollHeight;
  return turn;
}

const regenerate = (index) => ask(chat.messages[index - 1].content, index - 1);

/** Asks `content` in place of the messages from `index` on. */
async function ask(content, index) {
  if (running) return;
  running = new AbortController();
  chat.messages.splice(index, Infinity, { role: "user", content });
  [...$("#talk").children].slice(index).forEach((turn) => turn.remove());
  show(index);
  // A question that got no answer is left out.
  const isAnswered = (_, at, all) => at === index || all[at | 1].content;
  const messages = chat.messages.filter(isAnswered).map(({ note, repairs, ...message }) => message);
  chat.messages.push({ role: "assistant", content: "", reasoning_content: "" });
  const turn = show(index + 1);
  save();
  showControls();

  // An empty box gives NaN, which JSON writes as null: the gateway's default.
  const settings = { max_tokens: form.tokens.valueAsNumber, temperature: form.temperature.valueAsNumber };
  const [path, prompt] = model.chats ? ["v1/chat/completions", { messages }] : ["v1/completions", { prompt: content }];
  const run = new Run(model, page, turn, form.sabotage.checked);
  await run.follow(stream(path, { ...settings, ...prompt }, running.signal), running.signal);
  save();
  await turn.finish(() => regenerate(index + 1));
  running = null;
  showControls();
}

function showControls() {
  const others = model.chats ? saved() : [];
  const titled = ({ id, messages }) => html("option", { value: id }, messages[0]?.content.slice(0, 60) ?? "New chat");
  $("#chats").replaceChildren(...[chat, ...others.filter(({ id }) => id !== chat.id)].map(titled));
  $("#chats").hidden = others.length === 0;
  $("#clear").hidden = $("#forget").hidden = !model.chats || chat.messages.length === 0;
  for (const control of ["#chats", "#clear", "#forget"]) $(control).disabled = Boolean(running);
  $("#talk").classList.toggle("busy", Boolean(running));
  write($("#run"), running ? "Stop" : model.chats ? "Send" : "Run");
}

/** The latest first. Each has an entry of its own, so that two tabs do not overwrite each other's. */
function saved() {
  const keys = Object.keys(localStorage).filter((key) => key.startsWith(PREFIX));
  return keys.map((key) => JSON.parse(localStorage.getItem(key))).sort((a, b) => b.saved - a.saved);
}

function save() {
  if (!model.chats) return;
  const others = saved().filter(({ id }) => id !== chat.id);
  const forget = ({ id }) => localStorage.removeItem(PREFIX + id);
  others.splice(MOST_CHATS - 1).forEach(forget);
  for (;;) {
    try {
      return localStorage.setItem(PREFIX + chat.id, JSON.stringify({ ...chat, saved: Date.now() }));
    } catch {
      if (others.length === 0) return;
      forget(others.pop());
    }
  }
}
