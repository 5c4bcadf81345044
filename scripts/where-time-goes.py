#!/usr/bin/env python3
"""Prints where a run's time went: its phases, its slowest sessions, and how busy its peers were.

  relay lab run scenarios/lanternfish.toml --simulate --out run && scripts/where-time-goes.py run

It covers the scored sessions that had two tokens or more. Only a simulated run says how busy its peers were.
"""

import argparse
import json
import math
import statistics
import tomllib
from collections import defaultdict
from collections.abc import Callable, Iterable
from itertools import pairwise
from pathlib import Path
from typing import Any

Line = dict[str, Any]

PERCENTILES = [50, 90, 99, 100]
# A longer wait for one token is a pause, and no part of the steady pace.
PAUSE_MS = 1000


def percentiles(values: Iterable[float]) -> list[float]:
    """By nearest rank, as the scores are."""
    ranked = sorted(values)
    return [ranked[math.ceil(len(ranked) * percent / 100) - 1] for percent in PERCENTILES]


def print_table(titles: list[str], rows: dict[str, list[float]]) -> None:
    print("| " + " | ".join(titles) + " |\n|" + " --- |" * len(titles))
    for name, figures in rows.items():
        print(f"| {name} | " + " | ".join(f"{it:.0f}" if max(figures) >= 30 else f"{it:.1f}" for it in figures) + " |")
    print()


def gaps(session: Line) -> list[int]:
    return [later[2] - earlier[2] for earlier, later in pairwise(session["tokens"])]


def first_token_ms(session: Line) -> float:
    return float(session["tokens"][0][2] - session["asked_ms"])


def length(session: Line) -> int:
    return len(session["tokens"]) if session["end"] == "done" else int(session["max_tokens"])


def pace(session: Line) -> float:
    """One that the run's end cut short goes on at its own rate."""
    return (first_token_ms(session) + statistics.mean(gaps(session)) * (length(session) - 1)) / length(session)


def trips(session: Line) -> int:
    return max(1, int(session.get("trips", [len(session["tokens"])])[0]))


def spent(part: str) -> Callable[[Line], float]:
    return lambda session: float(session.get("spent", {}).get(f"{part}_ms", 0)) / trips(session)


def rest_of_trip(session: Line) -> float:
    whole = (first_token_ms(session) + sum(gaps(session))) / trips(session)
    return whole - sum(spent(part)(session) for part in ["compute", "queue", "link", "repair"])


def phases(sessions: list[Line]) -> dict[str, list[float]]:
    return {
        "to a route": percentiles(it["routes"][0]["ms"] - it["asked_ms"] for it in sessions),
        "to the first token": percentiles(map(first_token_ms, sessions)),
        "the longest pause": percentiles(max(gaps(it)) for it in sessions),
        "pace": percentiles(map(pace, sessions)),
    }


def causes(sessions: list[Line], regions: dict[str, str]) -> dict[str, list[float]]:
    """Means over the quickest 90% of the sessions, the slowest 10%, and the slowest 1%."""
    ranked = sorted(sessions, key=pace)
    groups = [ranked[: math.ceil(0.9 * len(ranked))], *(ranked[-math.ceil(len(ranked) / n) :] for n in [10, 100])]
    measures: dict[str, Callable[[Line], float]] = {
        "pace": pace,
        "of it, the first token": lambda it: first_token_ms(it) / length(it),
        "of it, pauses": lambda it: sum(gap for gap in gaps(it) if gap > PAUSE_MS) / len(it["tokens"]),
        "tokens a trip": lambda it: len(it["tokens"]) / trips(it),
        "a trip's compute": spent("compute"),
        "its queues": spent("queue"),
        "its uplinks": spent("link"),
        "its repairs": spent("repair"),
        "its distance, and the rest": rest_of_trip,
        "hops": lambda it: len(it["routes"][-1]["chain"]),
        "routes": lambda it: len(it["routes"]),
        "chains over regions, %": lambda it: 100 * (len({regions[hop[0]] for hop in it["routes"][-1]["chain"]}) > 1),
    }
    return {name: [statistics.mean(map(measure, group)) for group in groups] for name, measure in measures.items()}


def busy(upkeep: list[Line], classes: dict[str, str]) -> dict[str, list[float]]:
    shares = defaultdict(list)
    for line in upkeep:
        if line["role"] == "peer":
            for what in ["computing", "sending"]:
                shares[f"{classes[line['node']]}, {what}"].append(100 * line[what])
    return {name: percentiles(values) for name, values in sorted(shares.items())}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("run", type=Path, help="the folder that `relay lab run --out` wrote")
    run = parser.parse_args().run
    lines: dict[str, list[Line]] = defaultdict(list)
    try:
        scenario = tomllib.loads((run / "scenario.toml").read_text())
        with (run / "history.jsonl").open() as history:
            for line in map(json.loads, history):
                lines[line["type"]].append(line)
    except (OSError, ValueError) as error:
        parser.error(f"{run} is no run's folder: {error}")
    since_warmup = lambda session: session["asked_ms"] / 1000 - scenario["warmup_s"]
    sessions = [it for it in lines["session"] if 0 <= since_warmup(it) < scenario["measure_s"] and len(it["tokens"]) > 1]
    if not sessions:
        parser.error(f"no scored session of {run} had two tokens")
    ranks = ["half", "90%", "99%", "last"]
    print_table([f"{len(sessions)} sessions, ms", *ranks], phases(sessions))
    print_table(["means, ms", "quickest 90%", "slowest 10%", "slowest 1%"], causes(sessions, {it["peer"]: it["region"] for it in lines["peer"]}))
    if lines["upkeep"]:
        print_table(["peers' time, %", *ranks], busy(lines["upkeep"], {it["peer"]: it["class"] for it in lines["peer"]}))


if __name__ == "__main__":
    main()
