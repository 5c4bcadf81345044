// What the parts of the page draw with. Text from the swarm only ever becomes text nodes.

export const $ = (selector, within = document) => within.querySelector(selector);

export function html(tag, properties = {}, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

export function svg(tag, attributes = {}, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  element.append(...children);
  return set(element, attributes);
}

export function set(element, attributes) {
  for (const [name, value] of Object.entries(attributes)) {
    if (element.getAttribute(name) !== String(value)) element.setAttribute(name, value);
  }
  return element;
}

export function write(element, text) {
  if (element.textContent !== String(text)) element.textContent = text;
}

/** Keeps one child of `parent` for each of `peers`, so that a redraw never lands between a press and its click. */
export function keep(parent, peers, create, update) {
  const old = new Map([...parent.children].map((child) => [child.dataset.peer, child]));
  const children = peers.map((peer) => old.get(peer.peer) ?? set(create(peer), { "data-peer": peer.peer }));
  const staying = new Set(children);
  old.forEach((child) => staying.has(child) || child.remove());
  let next = parent.firstElementChild;
  children.forEach((child, index) => {
    if (child === next) next = next.nextElementSibling;
    else parent.insertBefore(child, next);
    update(child, peers[index]);
  });
}

/** All peer ids begin alike. */
export const shortName = (name) => name.slice(-6);
/** What its owner calls a peer, or else the end of its id. */
export const nameOf = ({ peer, about }) => about?.name ?? shortName(peer);
export const compact = new Intl.NumberFormat("en", { notation: "compact" }).format;
export const bytes = (value) =>
  value >= 1e9 ? `${(value / 1e9).toFixed(1)} GB` : `${number(value / 1e6)} MB`;
export const span = ([start, end]) => `${start}..${end}`;
export const number = new Intl.NumberFormat("en", { maximumFractionDigits: 0 }).format;
export const count = (value, noun) => `${number(value)} ${noun}${value === 1 ? "" : "s"}`;
export const time = (ms) =>
  ms >= 1000 ? `${(ms / 1000).toFixed(1)} s` : `${ms.toFixed(ms < 10 ? 1 : 0)} ms`;
export const holds = ({ blocks: [start, end] }, block) => start <= block && block < end;

/** An entry with `holders` stands for so many unlisted peers. */
export const headcount = (peers) => peers.reduce((total, peer) => total + (peer.holders ?? 1), 0);

/** The share of these peers' KV cache that a new session cannot have, in percent. */
export function load(peers) {
  const sum = (field) => peers.reduce((total, peer) => total + peer[field], 0);
  return Math.round(100 * Math.max(0, 1 - sum("free_positions") / sum("cache_positions"))) || 0;
}

/** Makes a change. Both boxes follow their ends unless the reader has scrolled away: as one grows, the other may shrink. */
export function following(change) {
  const isAtEnd = (box) => box.scrollHeight - box.scrollTop - box.clientHeight < 24;
  const boxes = [$("#talk"), $("#story")].filter(isAtEnd);
  change();
  boxes.forEach((box) => (box.scrollTop = box.scrollHeight));
}
