#!/usr/bin/env python3
"""Draws journal/scale.svg from journal/scale.jsonl: the last lines of three runs, each with its number of `peers`."""

import json
import math
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
PANEL_WIDTH, PANEL_HEIGHT, COLUMNS = 250, 190, 3
LEFT, RIGHT, TOP, BOTTOM = 46, 226, 34, 160
MEDIAN, BUSIEST = "#1f6fb2", "#c2571a"


def upkeep(role, figure, scale=1):
    return lambda run: [run["upkeep"][role][figure][rank] / scale for rank in ("p50", "max")]


def percentiles(score):
    return lambda run: [run[f"{score}_{rank}"] for rank in ("p50", "p99")]


PANELS = [
    ("a peer's control traffic, kB/s", upkeep("peer", "control_bytes_per_s", 1000)),
    ("a peer's connections", upkeep("peer", "connections")),
    ("a peer's adverts", upkeep("peer", "adverts")),
    ("a client's control traffic, kB/s", upkeep("client", "control_bytes_per_s", 1000)),
    ("a client's connections", upkeep("client", "connections")),
    ("a client's adverts", upkeep("client", "adverts")),
    ("ms to pick a chain (p50, p99)", percentiles("pick_chain")),
    ("ms a token (p50, p99)", percentiles("pace")),
    ("a bootstrap node's connections", upkeep("bootstrap", "connections")),
]


def text(x, y, words, anchor="start", colour="#555"):
    return f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}" fill="{colour}">{words}</text>'


def panel(title, figures, runs):
    """The runs are a factor of ten apart, and so evenly spaced."""
    xs = [LEFT + (RIGHT - LEFT) * nth / (len(runs) - 1) for nth in range(len(runs))]
    lines = list(zip(*map(figures, runs)))
    highest = max(map(max, lines))
    step = 10 ** math.floor(math.log10(highest))
    top = math.ceil(highest / step) * step

    def y(value):
        return BOTTOM - (BOTTOM - TOP) * value / top

    yield text(LEFT, TOP - 14, title, colour="#111")
    for tick in (0, top / 2, top):
        yield f'<path d="M{LEFT} {y(tick):.0f}H{RIGHT}" stroke="#e4e4e4"/>'
        yield text(LEFT - 6, y(tick) + 4, f"{tick:,g}", "end")
    for x, run in zip(xs, runs):
        yield text(x, BOTTOM + 16, f"{run['peers']:,}", "middle")
    for values, colour in zip(lines, (MEDIAN, BUSIEST)):
        points = " ".join(f"{x:.0f},{y(value):.0f}" for x, value in zip(xs, values))
        yield f'<polyline points="{points}" fill="none" stroke="{colour}" stroke-width="2"/>'


def main():
    runs = [json.loads(line) for line in (ROOT / "journal/scale.jsonl").read_text().splitlines()]
    width, height = COLUMNS * PANEL_WIDTH, len(PANELS) // COLUMNS * PANEL_HEIGHT + 24
    parts = [
        f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {width} {height}" font-family="sans-serif" font-size="12">',
        f'<rect width="{width}" height="{height}" fill="#fff"/>',
    ]
    for nth, (title, figures) in enumerate(PANELS):
        row, column = divmod(nth, COLUMNS)
        parts.append(f'<g transform="translate({column * PANEL_WIDTH} {row * PANEL_HEIGHT})">')
        parts += [*panel(title, figures, runs), "</g>"]
    parts += [
        text(LEFT, height - 8, "median node", colour=MEDIAN),
        text(LEFT + 90, height - 8, "busiest node", colour=BUSIEST),
        text(width / 2, height - 8, "peers in the swarm", "middle"),
        "</svg>\n",
    ]
    (ROOT / "journal/scale.svg").write_text("\n".join(parts))


main()
