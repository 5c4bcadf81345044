// The conversations that are kept in this browser's storage. Only their user removes any.
//
// An entry is never written twice. Each save makes a new one and then removes the one that it follows, so two tabs that go on
// from the same conversation end with one each, however their saves cross.

const PREFIX = "chat ";
/** The gateway takes no longer request. */
const MOST_LETTERS = 2 << 20;

/** The latest first. */
export function saved() {
  const keys = Object.keys(localStorage).filter((key) => key.startsWith(PREFIX));
  return keys.flatMap((key) => parse(localStorage.getItem(key)) ?? []).sort((a, b) => b.saved - a.saved);
}

export function forget(id) {
  localStorage.removeItem(PREFIX + id);
}

/** Calls `changed` whenever another tab changes the storage, with the conversation that it has saved, if any. */
export function watch(changed) {
  addEventListener("storage", ({ key, newValue }) => changed(key?.startsWith(PREFIX) ? parse(newValue) : null));
}

/** Saves `chat` in place of the entry that has its `id`, and gives it a new one. Returns what the user must be told, if anything. */
export function save(chat) {
  const isTooLong = (at) => chat.messages[at & ~1].content.length > MOST_LETTERS;
  const messages = chat.messages.filter((_, at) => !isTooLong(at));
  if (messages.length > 0) {
    const id = String(Math.random()).slice(2);
    if (!replace(chat.id, id, JSON.stringify({ id, follows: chat.id, messages, saved: Date.now() }))) {
      return "The latest turns are not saved: this browser has no room for them. Copy them, or delete a conversation in another tab.";
    }
    chat.id = id;
  }
  return messages.length < chat.messages.length ? "A message that is too long to send is not saved." : "";
}

/** False if there is no room, and then all is as it was. */
function replace(oldId, id, text) {
  const old = localStorage.getItem(PREFIX + oldId);
  const hasRoomForBoth = put(id, text);
  forget(oldId);
  if (hasRoomForBoth || put(id, text)) return true;
  if (old) put(oldId, old);
  return false;
}

function put(id, text) {
  try {
    localStorage.setItem(PREFIX + id, text);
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
