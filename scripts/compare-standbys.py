#!/usr/bin/env python3
"""Runs one pinned world both simulated and as processes, and compares how many standbys were warm when a route broke.

Exits 1 if the two modes differ, and 2 if the comparison could not be made. Run it on two idle cores or more: a node that
is short of CPU does without standbys.
"""

import json
import os
import re
import subprocess
import sys
import tempfile
from collections import Counter
from pathlib import Path

from checking import parser

WORLD = Path(__file__).with_suffix(".toml")
# Tells the state of the standbys at each break.
LOG = "relay_protocol::client::pipeline::reconcile=debug"
LOST = re.compile(r"Span \{ start: (\d+), end: (\d+) \}")
STANDBY = re.compile(r"(\d+)\.\.(\d+) on \w+: Standby, \w+, (\d+) received and (\d+) computed of (\d+)")
# From the worst to the best: no standby, one that lacks rows, one that has yet to compute them, one that is ready.
STATES = ("none", "filling", "cold", "warm")
# A standby that is fewer rows behind is current. The world's sessions have over 2,000.
BEHIND = 64
# The world has 12 sessions and two losses.
LEAST_BREAKS = 6
# Sound runs differed by up to 0.27, and those with a fault by 1. See journal/bugs/lab-starves-its-own-standbys.md.
LARGEST_DIFFERENCE = 0.3


def state_at(line: str) -> str:
    """The state of the best standby of the lost block that was covered worst."""
    ranks = {block: 0 for start, end in LOST.findall(line) for block in range(int(start), int(end))}
    for standby in STANDBY.findall(line):
        start, end, received, computed, rows = map(int, standby)
        rank = 1 + sum(count > 0 and rows - count < BEHIND for count in (received, computed))
        for block in ranks.keys() & range(start, end):
            ranks[block] = max(ranks[block], rank)
    return STATES[min(ranks.values())]


def warm_share(relay: str, mode: str, *flags: str) -> float:
    """Runs the world, and prints what it found."""
    with tempfile.TemporaryDirectory() as out:
        command = [relay, "lab", "run", str(WORLD), "--settle-s=3", "--out", out, *flags]
        environment = {**os.environ, "NO_COLOR": "1", "RELAY_LOG": LOG}
        run = subprocess.run(command, env=environment, capture_output=True, text=True, check=False)
    breaks = [line for line in run.stderr.splitlines() if "the route is broken" in line and LOST.search(line)]
    if run.returncode or len(breaks) < LEAST_BREAKS:
        print(run.stderr, file=sys.stderr)
        print(f"{mode}: the run exited with {run.returncode}, and logged {len(breaks)} breaks", file=sys.stderr)
        sys.exit(2)
    states = Counter(map(state_at, breaks))
    counts = ", ".join(f"{states[state]} {state}" for state in reversed(STATES))
    late_ms = json.loads(run.stdout).get("late_p99_ms", 0)
    print(f"{mode}: {len(breaks)} breaks: {counts}; timers {late_ms:.1f} ms late")
    return states["warm"] / len(breaks)


def main() -> int:
    relay = str(parser(__doc__, has_fixture=False).parse_args().relay)
    simulated, real = warm_share(relay, "simulated", "--simulate"), warm_share(relay, "processes")
    print(f"warm: {simulated:.0%} simulated, {real:.0%} as processes")
    if max(simulated, real) <= LARGEST_DIFFERENCE:
        print("too few were warm in either mode to show a difference", file=sys.stderr)
        return 2
    return int(abs(simulated - real) > LARGEST_DIFFERENCE)


if __name__ == "__main__":
    sys.exit(main())
