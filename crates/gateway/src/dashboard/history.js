// The conversations that are kept in this browser's storage. Only their user removes any.
//
// An entry is never written twice. Each save makes a new one and then removes the one that it follows, so two tabs that go on
// from the same conversation end with one each, however their saves cross.

import * as backup from "./backup.js";

const PREFIX = "chat ";
/** Before the key of a removed entry, until the backup knows of that. A tab can be closed before then. */
const GONE = "gone ";
/** The gateway takes no longer request. */
const MOST_LETTERS = 2 << 20;

/** A gateway's further swarms have pages of the same origin. What was said in one must not be sent on to another. */
const SWARM = location.pathname.match(/\/swarms\/(\d+)\/?$/)?.[1] ?? "1";

/** Makes good what a crash of the browser has undone. */
export async function recover() {
  const entries = await backup.read().catch(() => []);
  for (const [key, text] of entries) if (text === null) [key, GONE + key].forEach((it) => localStorage.removeItem(it));
  for (const [key, text] of entries) if (text !== null && !(key in localStorage || GONE + key in localStorage)) put(key, text);
}

/** Tells the backup that the entry `oldKey` is gone, and of the new `entries`. */
async function backUp(oldKey, ...entries) {
  put(GONE + oldKey, "");
  await backup.write([[oldKey, null], ...entries]);
  localStorage.removeItem(GONE + oldKey);
}

/** Those with this page's swarm, the latest first. */
export function saved() {
  const keys = Object.keys(localStorage).filter((key) => key.startsWith(PREFIX));
  const all = keys.flatMap((key) => parse(localStorage.getItem(key)) ?? []);
  return all.filter(({ swarm = "1" }) => swarm === SWARM).sort((a, b) => b.saved - a.saved);
}

export function forget(id) {
  localStorage.removeItem(PREFIX + id);
  backUp(PREFIX + id).catch(() => {});
}

/** Calls `changed` whenever another tab changes the conversations, with the one that it has saved, if any. */
export function watch(changed) {
  addEventListener("storage", ({ key, newValue }) => (key === null || key.startsWith(PREFIX)) && changed(parse(newValue)));
}

/**
 * Saves `chat` in place of the entry that has its `id`, and at once gives it a new one. Resolves when that is on the disk, to what the
 * user must be told, if anything.
 */
export async function save(chat) {
  const isTooLong = (at) => chat.messages[at & ~1].content.length > MOST_LETTERS;
  const messages = chat.messages.filter((_, at) => !isTooLong(at));
  if (messages.length > 0) {
    const id = String(Math.random()).slice(2);
    const [oldKey, key] = [PREFIX + chat.id, PREFIX + id];
    const text = JSON.stringify({ id, follows: chat.id, swarm: SWARM, messages, saved: Date.now() });
    if (!replace(oldKey, key, text)) {
      return "The latest turns are not saved: this browser has no room for them. Copy them, or delete a conversation in another tab.";
    }
    chat.id = id;
    try {
      await backUp(oldKey, [key, text]);
    } catch {
      return "The latest turns may not be saved: this browser cannot write to its disk. Copy them.";
    }
  }
  return messages.length < chat.messages.length ? "A message that is too long to send is not saved." : "";
}

/** False if there is no room, and then all is as it was. */
function replace(oldKey, key, text) {
  const old = localStorage.getItem(oldKey);
  const hasRoomForBoth = put(key, text);
  localStorage.removeItem(oldKey);
  if (hasRoomForBoth || put(key, text)) return true;
  if (old) put(oldKey, old);
  return false;
}

function put(key, text) {
  try {
    localStorage.setItem(key, text);
    return true;
  } catch {
    return false;
  }
}

/** Another program that once had this port may have left entries too. */
function parse(text) {
  try {
    const chat = JSON.parse(text);
    return Array.isArray(chat.messages) ? chat : null;
  } catch {
    return null;
  }
}
