#!/usr/bin/env python3
"""Prints the gate's recorded scores as the table in journal/gate.md: the median of the seeds, and their range."""

import json
import sys
from collections import defaultdict

# A column's score, what its values are divided by, and how many decimals it shows.
COLUMNS = [
    ("violations", 1, 0),
    ("false_routes", 1, 0),
    ("refused_share", 1, 3),
    ("pace_p50", 1, 0),
    ("pace_p99", 1, 0),
    ("pause_p99", 1000, 1),
    ("first_token_p99", 1000, 1),
    ("heal_max", 1000, 1),
    ("follow_up_p99", 1000, 1),
]


def cell(runs, score, divisor, decimals):
    values = sorted(float(scores[score]) / divisor for scores in runs if score in scores)
    if not values:
        return ""
    least, median, most = (f"{values[at]:,.{decimals}f}" for at in (0, (len(values) - 1) // 2, -1))
    return median if least == most else f"{median} ({least} to {most})"


def main():
    groups = defaultdict(list)
    with open(sys.argv[1] if len(sys.argv) > 1 else "journal/scores.jsonl") as lines:
        for job in map(json.loads, lines):
            groups[job["scenario"], "real" if job["real_transport"] else "ideal"].append(job["scores"])
    columns = [column for column in COLUMNS if any(column[0] in runs[0] for runs in groups.values())]
    titles = [f"`{score}`" + (", s" if divisor > 1 else "") for score, divisor, _ in columns]
    rows = [["scenario", "transport", *titles], ["---"] * (2 + len(columns))]
    rows += [[*group, *(cell(runs, *column) for column in columns)] for group, runs in sorted(groups.items())]
    for row in rows:
        print(f"| {' | '.join(row)} |")


if __name__ == "__main__":
    main()
