// Elements, scales, axes and number formats. Nothing here knows what a swarm is.

const byId = (id) => document.getElementById(id);
const color = (name) => `var(--${name})`;
const sum = (values) => values.reduce((total, value) => total + value, 0);
const largest = (values, least = 0) => values.reduce((most, value) => Math.max(most, value), least);
const figure = (value) => (value === "inf" ? Infinity : value);

const count = (value) => value.toLocaleString("en", { maximumFractionDigits: value < 10 ? 1 : 0 });
const plural = (value, noun) => `${count(value)} ${noun}${value === 1 ? "" : "s"}`;
const seconds = (ms) => `${(ms / 1000).toLocaleString("en", { maximumFractionDigits: 1 })} s`;
const duration = (ms) => (figure(ms) === Infinity ? "∞" : ms < 2000 ? `${count(ms)} ms` : seconds(ms));

function element(parent, tag, text = "", className = "") {
  return parent.appendChild(Object.assign(document.createElement(tag), { textContent: text, className }));
}

function legend(id, entries) {
  for (const [name, fill] of entries) {
    const key = element(byId(id), "span", "", "key");
    element(key, "i").style.background = fill;
    key.append(name);
  }
}

// `describe` is text, or makes text from the pointer's place in the chart.
function tip(shape, describe) {
  const box = byId("tip");
  shape.onpointerleave = () => (box.hidden = true);
  shape.onpointermove = ({ clientX, clientY }) => {
    const place = new DOMPoint(clientX, clientY).matrixTransform(shape.getScreenCTM().inverse());
    box.textContent = typeof describe === "string" ? describe : describe(place);
    box.hidden = false;
    box.style.left = `${Math.min(clientX + 14, innerWidth - box.offsetWidth - 24)}px`;
    box.style.top = `${clientY + 14}px`;
  };
}

function scale([from, to], [start, end]) {
  const place = (value) => start + ((value - from) / (to - from)) * (end - start);
  place.invert = (at) => from + ((at - start) / (end - start)) * (to - from);
  return place;
}

// Round numbers from 0 to `most`, about `wanted` of them.
function ticks(most, wanted) {
  const unit = 10 ** Math.floor(Math.log10(most / wanted));
  const step = unit * [1, 2, 5, 10].find((times) => most / (unit * times) <= wanted);
  return Array.from({ length: Math.floor(most / step) + 1 }, (_, index) => index * step);
}

// An SVG as wide as its parent, whose units are pixels.
class Chart {
  constructor(id, height) {
    this.width = byId(id).clientWidth;
    this.height = height;
    this.svg = byId(id).appendChild(document.createElementNS("http://www.w3.org/2000/svg", "svg"));
    this.svg.setAttribute("viewBox", `0 0 ${this.width} ${height}`);
  }

  add(tag, attributes) {
    const shape = this.svg.appendChild(document.createElementNS(this.svg.namespaceURI, tag));
    for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, value);
    return shape;
  }

  box([left, right], [top, bottom], attributes) {
    return this.add("rect", { x: left, y: top, width: right - left, height: bottom - top, ...attributes });
  }

  text(x, y, text, anchor = "middle", className = "") {
    const label = this.add("text", { x, y, "text-anchor": anchor, class: className });
    label.textContent = text;
    return label;
  }

  upright(x, [top, bottom], className) {
    this.add("line", { x1: x, x2: x, y1: top, y2: bottom, class: className });
  }

  // Draws a grid from 0 to `most` between `left` and the right edge, and returns its scale.
  verticalAxis(most, left, [top, bottom]) {
    const y = scale([0, most], [bottom, top]);
    for (const value of ticks(most, (bottom - top) / 30)) {
      this.add("line", { x1: left, x2: this.width, y1: y(value), y2: y(value), class: "grid" });
      this.text(left - 8, y(value), count(value), "end");
    }
    return y;
  }

  area(points, floor, stroke) {
    const [line, first, last] = [points.join(" "), points[0][0], points.at(-1)[0]];
    this.add("polygon", {
      points: `${first},${floor} ${line} ${last},${floor}`,
      fill: stroke,
      opacity: 0.14,
    });
    this.add("polyline", {
      points: line,
      fill: "none",
      stroke,
      "stroke-width": 1.6,
      "stroke-linejoin": "round",
    });
  }

  // Lowers labels, given from left to right, until none covers another.
  stagger(labels) {
    const rowEnds = [];
    for (const label of labels) {
      const { x, width } = label.getBBox();
      const row = [...rowEnds, -Infinity].findIndex((end) => end + 6 < x);
      rowEnds[row] = x + width;
      label.setAttribute("dy", 14 * row);
    }
  }
}
