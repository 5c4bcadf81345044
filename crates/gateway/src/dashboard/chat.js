// The conversations, which are kept in this browser and nowhere else.

import { stream } from "./api.js";
import { $, html, write } from "./draw.js";
import * as elsewhere from "./elsewhere.js";
import * as history from "./history.js";
import { Run, session } from "./session.js";
import { AnswerTurn, NOTES, editedIn, isLeftOut, questionTurn } from "./turn.js";
import * as typed from "./typed.js";

/** Random weights run so fast that it takes this many tokens to leave time for killing a peer by hand. */
const TOKENS_OF_NOISE = 16000;

/** What a tab remembers in place of an id, once its user has asked for a new conversation. */
const NEW = "new";

const form = $("#ask");
let model, page;
let chat = newChat();
/** Stops the answer that is coming. */
let running = null;
/** An edited question that is saved nowhere until its answer has begun. */
let rewording = "";
/** The conversations that this page has deleted, oldest first. */
const deleted = [];

form.prompt.value = typed.ofThisTab() ?? form.prompt.value;
typed.adopt((texts) => {
  if (form.prompt.value === form.prompt.defaultValue) form.prompt.value = "";
  rescue(...texts);
  keepTyped();
});
// A tab that crashes or is discarded gets no `pagehide`.
for (const event of ["input", "click"]) addEventListener(event, () => keepTyped());
addEventListener("beforeunload", (event) => keepTyped() || event.preventDefault());
addEventListener("pagehide", () => {
  if (running && hasWords(chat.messages.at(-1))) {
    save();
    rewording = "";
  }
  keepTyped();
});
form.prompt.onkeydown = (event) => {
  // A phone's keyboard has no other way to start a new line.
  if (event.key !== "Enter" || event.shiftKey || event.isComposing || matchMedia("(hover: none)").matches) return;
  event.preventDefault();
  if (!running) form.requestSubmit();
};

/** Makes the prompt box work. `Run` says what `page` is. A question that `isAsked` already belongs to no earlier conversation. */
export function offerChat(picture, callbacks, isAsked) {
  [model, page] = [picture.model, callbacks];
  document.body.classList.toggle("chats", model.chats);
  $("#sabotage").hidden = !page.kill;
  if (model.chats) {
    write($("#try h2"), "Chat");
    const last = sessionStorage.getItem("chat");
    if (!isAsked && last !== NEW) chat = find(last) ?? history.saved()[0] ?? chat;
    if (chat.messages.length > 0 && form.prompt.value === form.prompt.defaultValue) form.prompt.value = "";
  } else {
    const cache = Math.max(0, ...picture.peers.map((peer) => peer.cache_positions)) || Infinity;
    // The user may be about to type in either box, and a value that came now would run into hers.
    form.tokens.placeholder = Math.min(TOKENS_OF_NOISE, Math.ceil(Math.min(model.context, cache) / 2));
    form.temperature.placeholder = 0.8;
  }
  open(chat);

  $("#clear").onclick = openNew;
  $("#chats").onchange = ({ target }) => open(find(target.value) ?? newChat());
  $("#forget").onclick = () => {
    history.forget(chat.id);
    deleted.push({ ...chat, id: "" });
    openNew();
  };
  $("#undo").onclick = () => {
    open(deleted.pop());
    save().then(showControls);
  };
  $("#run").onclick = (event) => {
    // The button has changed its meaning by the second click of a double one.
    if (running || event.detail > 1) event.preventDefault();
    if (event.detail < 2) running?.abort();
  };
  form.onsubmit = (event) => {
    event.preventDefault();
    if (isBusy() || !form.prompt.value.trim()) return;
    const content = form.prompt.value;
    if (model.chats) form.prompt.value = "";
    // The conversation may need the room.
    keepTyped();
    // Random weights hold no conversation, so each of their runs stands alone.
    ask(content, model.chats ? chat.messages.length : 0);
  };
  history.watch((theirs) => {
    const hasOwnWork = running || $("#talk textarea") || $("#unsaved").textContent;
    const isNext = theirs?.follows && theirs.follows === chat.id;
    const endsOurs = !running && chat.messages.at(-1)?.note === NOTES.unfinished && theirs?.messages.length === chat.messages.length;
    if (isNext && (!hasOwnWork || endsOurs)) open(theirs);
    else showControls();
  });
  elsewhere.watch(showControls);
}

/** It has an `id` once it is saved. */
function newChat() {
  return { id: "", messages: [] };
}

const find = (wanted) => history.saved().find(({ id }) => id === wanted);
/** Whether the conversation's last turn is still coming, in this tab or in another. */
const isBusy = () => Boolean(running) || elsewhere.isAnswering(chat.id);
const hasWords = ({ role, content, reasoning_content }) => role === "assistant" && Boolean(content || reasoning_content);

const joined = (...texts) => [...new Set(texts.filter(Boolean))].join("\n\n");

/** Adds typed `texts` that would otherwise be lost to the prompt box. */
function rescue(...texts) {
  if (texts.some(Boolean)) form.prompt.value = joined(form.prompt.value, ...texts);
}

/** False if some of it would be lost with the tab. */
function keepTyped() {
  const prompt = form.prompt.value === form.prompt.defaultValue ? "" : form.prompt.value;
  return typed.keep(joined(prompt, ...editedIn($("#talk")), rewording));
}

function open(next) {
  rescue(...editedIn($("#talk")));
  chat = next;
  if (chat.id) sessionStorage.setItem("chat", chat.id);
  for (const part of ["#talk", "#story", "#progress", "#unsaved"]) $(part).replaceChildren();
  Object.assign(session, { state: "idle", chain: [] });
  page.redraw();
  chat.messages.forEach((_, index) => show(index).finish?.(() => regenerate(index)));
  showControls();
}

function openNew() {
  open(newChat());
  sessionStorage.setItem("chat", NEW);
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

/**
 * Asks `content` in place of the messages from `index` on. If that cuts anything off, the conversation as it was stays saved beside the
 * new one. It goes only if it has lost no more than its last turn, and once the new answer is whole.
 */
async function ask(content, index) {
  if (isBusy()) return;
  running = new AbortController();
  const [before, cut] = [chat, chat.messages.slice(index)];
  const isBranch = model.chats && (cut.length > 2 || cut.some(hasWords));
  chat = { id: isBranch ? "" : before.id, messages: [...before.messages.slice(0, index), { role: "user", content }] };
  rewording = isBranch && content !== cut[0].content ? content : "";
  for (const turn of [...$("#talk").children].slice(index)) {
    rescue(...editedIn(turn).filter((text) => text !== content));
    turn.remove();
  }
  show(index);
  const isSent = (_, at, all) => at === index || !isLeftOut(all[at | 1]);
  const messages = chat.messages.filter(isSent).map(({ note, repairs, unverified, ...message }) => message);
  chat.messages.push({ role: "assistant", content: "", reasoning_content: "", note: NOTES.unfinished });
  const turn = show(index + 1);
  if (!isBranch) save();
  elsewhere.announce(chat.id);
  showControls();

  // A placeholder that is a word gives NaN, which JSON writes as null: the gateway's default.
  const numberIn = (box) => Number(box.value || box.placeholder);
  const settings = { max_tokens: numberIn(form.tokens), temperature: numberIn(form.temperature) };
  const [path, prompt] = model.chats ? ["v1/chat/completions", { messages }] : ["v1/completions", { prompt: content }];
  const run = new Run(model, page, turn, form.sabotage.checked);
  await run.follow(() => stream(path, { ...settings, ...prompt }, running.signal), running.signal);
  if (isBranch && run.isWhole && cut.length === 2) chat.id = before.id;
  const isFruitless = isBranch && !run.isWhole && !hasWords(turn.message);
  if (!isFruitless) await save();
  elsewhere.announce("");
  await turn.finish(() => regenerate(index + 1));
  running = null;
  if (isFruitless) {
    const [story, warning] = [[...$("#story").children], $("#unsaved").textContent];
    open(before);
    $("#story").append(...story);
    write($("#unsaved"), warning);
    rescue(rewording);
  }
  rewording = "";
  showControls();
}

function showControls() {
  const others = model.chats ? history.saved() : [];
  const title = ({ messages }) => messages[0]?.content.slice(0, 60) ?? "New chat";
  // Those that begin alike are numbered, the oldest first.
  const [numbers, counts] = [new Map(), new Map()];
  for (const other of others.toReversed()) {
    counts.set(title(other), (counts.get(title(other)) ?? 0) + 1);
    numbers.set(other.id, counts.get(title(other)));
  }
  const titled = (it) => html("option", { value: it.id }, (numbers.get(it.id) > 1 ? `(${numbers.get(it.id)}) ` : "") + title(it));
  $("#chats").replaceChildren(...[chat, ...others.filter(({ id }) => id !== chat.id)].map(titled));
  $("#chats").hidden = others.length === 0;
  $("#clear").hidden = $("#forget").hidden = !model.chats || chat.messages.length === 0;
  $("#undo").hidden = deleted.length === 0;
  for (const control of ["#chats", "#clear", "#forget", "#undo"]) $(control).disabled = Boolean(running);
  $("#talk").classList.toggle("busy", isBusy());
  const isElsewhere = isBusy() && !running;
  $("#run").disabled = isElsewhere;
  $("#talk").classList.toggle("elsewhere", isElsewhere);
  $("#elsewhere").hidden = !isElsewhere;
  write($("#run"), running ? "Stop" : model.chats ? "Send" : "Run");
  keepTyped();
}

async function save() {
  if (!model.chats) return;
  const saving = history.save(chat);
  if (chat.id) sessionStorage.setItem("chat", chat.id);
  write($("#unsaved"), await saving);
}
