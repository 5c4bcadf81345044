#!/usr/bin/env python3
"""Draws journal/load.svg from journal/load.csv: pace and refusals against open sessions."""

import csv
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
WIDTH, LEFT, RIGHT = 720, 56, 620
MOST_SESSIONS = 4000
IDLE_CHAIN_MS = 293


def x(sessions):
    return LEFT + (RIGHT - LEFT) * sessions / MOST_SESSIONS


def text(at_x, at_y, words, anchor="start", colour="#555"):
    return f'<text x="{at_x:.0f}" y="{at_y:.0f}" text-anchor="{anchor}" fill="{colour}">{words}</text>'


def panel(title, top, bottom, ticks, lines):
    """`lines` are (label, colour, points), and the last of the `ticks` is the top of the scale."""

    def y(value):
        return bottom - (bottom - top) * value / ticks[-1]

    yield text(LEFT, top - 12, title, colour="#111")
    for tick in ticks:
        yield f'<path d="M{LEFT} {y(tick):.0f}H{RIGHT}" stroke="#e4e4e4"/>'
        yield text(LEFT - 8, y(tick) + 4, tick, "end")
    for label, colour, points in lines:
        path = " ".join(f"{x(sessions):.0f},{y(value):.0f}" for sessions, value in points)
        yield f'<polyline points="{path}" fill="none" stroke="{colour}" stroke-width="2"/>'
        yield text(RIGHT + 8, y(points[-1][1]) + 4, label, colour=colour)


def main():
    with open(ROOT / "journal/load.csv") as file:
        rows = list(csv.DictReader(file))

    def column(name):
        return [(int(row["open_sessions"]), float(row[name])) for row in rows]

    pace = [
        ("idle chain", "#999", [(0, IDLE_CHAIN_MS), (MOST_SESSIONS, IDLE_CHAIN_MS)]),
        ("pace_p50", "#1f6fb2", column("pace_p50")),
        ("pace_p99", "#c2571a", column("pace_p99")),
    ]
    parts = [
        f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} 430" font-family="sans-serif" font-size="13">',
        f'<rect width="{WIDTH}" height="430" fill="#fff"/>',
        *panel("ms a token", 32, 240, [0, 200, 400, 600, 800], pace),
        *panel("% of requests refused", 290, 380, [0, 50, 100], [("refused", "#555", column("refused_percent"))]),
        *(text(x(sessions), 400, f"{sessions:,}", "middle") for sessions in range(0, MOST_SESSIONS + 1, 1000)),
        text(x(MOST_SESSIONS / 2), 422, "open sessions on 700 peers", "middle"),
        "</svg>\n",
    ]
    (ROOT / "journal/load.svg").write_text("\n".join(parts))


main()
