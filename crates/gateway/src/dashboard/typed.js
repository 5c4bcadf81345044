// Text that was typed and is in no conversation yet. It outlasts a reload, and passes from a closed tab to the next that opens.

const PREFIX = "typed ";
/** Each page has an entry of its own, and holds the lock of that name for as long as it lives. */
const own = PREFIX + String(Math.random()).slice(2);

// Browsers offer locks only on localhost and over HTTPS. Elsewhere a new tab gets a copy of the open ones' text too.
navigator.locks?.request(own, () => new Promise(() => {}));

/** What this tab had before its page was loaded again. */
export function ofThisTab() {
  const text = sessionStorage.getItem("draft");
  localStorage.removeItem(sessionStorage.getItem("entry"));
  sessionStorage.setItem("entry", own);
  keep(text);
  return text;
}

/** Passes the texts of closed tabs to `take`, which must `keep` them. */
export async function adopt(take) {
  const keys = Object.keys(localStorage).filter((key) => key.startsWith(PREFIX) && key !== own);
  const held = (await navigator.locks?.query())?.held ?? [];
  const orphans = keys.filter((key) => held.every(({ name }) => name !== key));
  const texts = orphans.map((key) => localStorage.getItem(key)).filter(Boolean);
  orphans.forEach((key) => localStorage.removeItem(key));
  if (texts.length > 0) take(texts);
}

/** False if the browser has no room to keep `text` beyond this tab. */
export function keep(text) {
  try {
    for (const [storage, key] of [[sessionStorage, "draft"], [localStorage, own]]) {
      if (text) storage.setItem(key, text);
      else storage.removeItem(key);
    }
    return true;
  } catch {
    return false;
  }
}
