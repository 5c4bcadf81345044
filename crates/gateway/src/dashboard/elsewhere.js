// The conversations in which other tabs are getting an answer. Such a one is saved as cut off, in case its tab is closed.

/** A tab that crashes says nothing, so the others keep asking, and give it up after so many questions. */
const ASK_EVERY_MS = 1000;
const MOST_UNANSWERED = 8;

const channel = new BroadcastChannel("answering");
/** The id of the conversation that this tab is answering. */
let own = "";
/** For each of the others' ids, the questions since it was last heard of. */
const theirs = new Map();
let changed = () => {};

channel.onmessage = ({ data: { asks, begun, ended } }) => {
  if (asks && own) channel.postMessage({ begun: own });
  const isNews = begun ? !theirs.has(begun) : theirs.delete(ended);
  if (begun) theirs.set(begun, 0);
  if (isNews) changed();
};
channel.postMessage({ asks: true });
setInterval(() => {
  if (theirs.size > 0) channel.postMessage({ asks: true });
  for (const [id, unanswered] of theirs) {
    if (unanswered < MOST_UNANSWERED) theirs.set(id, unanswered + 1);
    else if (theirs.delete(id)) changed();
  }
}, ASK_EVERY_MS);
addEventListener("pagehide", () => announce(""));

export const isAnswering = (id) => theirs.has(id);

export function watch(listener) {
  changed = listener;
}

/** Tells the other tabs which conversation this one is answering, if any. */
export function announce(id) {
  if (own) channel.postMessage({ ended: own });
  own = id;
  if (own) channel.postMessage({ begun: own });
}
