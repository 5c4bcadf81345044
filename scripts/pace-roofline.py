#!/usr/bin/env python3
"""Prints the least pace that all of a scenario's sessions can have without drafts, and where their replicas then lie.

  pip install scipy && scripts/pace-roofline.py scenarios/lanternfish.toml

It is a linear program. A peer with some hops and some *followers*, which are witnesses and warm standbys, has a *stay*: what it adds to each
trip that passes it. The program shares each region's peers out among such loads, so that every session has all its replicas, the stays of a
region's mean chain add up to no more than the pace, and no KV cache, processor or uplink is overfull. Followers lie on no trip, but their rows
lengthen the batches of the hops beside them.

The model is fluid. Peers are shared out in fractions, spans fit end to end, each chain is a ring within one region, steps reach a peer at
random times, nothing fails, and only rows are sent. So its figures are limits to hold a design against, and no forecasts.
"""

import argparse
import math
import statistics
import tomllib
from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

from scipy.optimize import linprog
from scipy.sparse import coo_array

# How many numbers of hops a peer may choose from, and how many of followers beside each. Twice as many change no pace by 1 ms.
HOP_LOADS, FOLLOWER_LOADS = 60, 6
# A processor that is quite full has batches without end.
FULLEST = 0.999
# A swarm that cannot carry its sessions at this pace lacks KV cache, and can at none.
SLOWEST_MS = 16_000.0


@dataclass(frozen=True)
class Design:
    """What a session keeps beside its chain."""

    followers: int = 0
    # Every block's inputs also go to a cold standby, from the hop or the follower before it.
    copies: bool = False
    # Followers are in their chain's region.
    followers_stay: bool = False
    # Chains are in their clients' regions. A ring has no need of that.
    chains_stay: bool = False


DESIGNS = {
    "unverified": Design(),
    "unverified, cold standbys": Design(copies=True),
    "verified": Design(followers=1),
    "verified, cold standbys": Design(followers=1, copies=True),
    "verified, warm standbys": Design(followers=2),
}


@dataclass(frozen=True)
class Kind:
    """The peers of one class and one span, in one region."""

    name: str
    region: str
    count: float
    span: int
    step_ms: float
    position_ms: float
    cache_positions: int
    row_ms: float
    flight_ms: float


@dataclass(frozen=True)
class Load:
    """What one peer might do. Its hops, followers and copies are counted in whole chains."""

    kind: Kind
    hops: float
    followers: float
    copies: float
    # What it adds to its sessions' trips, in all, beyond its blocks' part of the pace.
    excess_ms: float


class World:
    def __init__(self, scenario: dict[str, Any]) -> None:
        self.blocks: int = scenario["model"]["blocks"]
        self.regions: list[str] = scenario["network"]["regions"]
        self.sessions: int = scenario["load"]["open_sessions"]
        self.kinds = list(kinds_in(scenario))
        clients = scenario["clients"]
        shares = [sum(it["share"] * it["regions"][at] / sum(it["regions"]) for it in clients) for at in range(len(self.regions))]
        self.asked = {region: share / sum(shares) for region, share in zip(self.regions, shares, strict=True)}

        load, normal = scenario["load"], statistics.NormalDist()
        lengths = load["prompt_tokens"]
        draws = (lengths["median"] * math.exp(lengths["sigma"] * normal.inv_cdf((nth + 0.5) / 1000)) for nth in range(1000))
        prompt = statistics.mean(min(max(it, 1), lengths["max"]) for it in draws) + load.get("prefixes", {}).get("tokens", 0)
        outputs = range(load["output_tokens"][0], load["output_tokens"][1] + 1)
        # A long session is open for longer, so it weighs more among the open ones. On average those are half done.
        self.positions: float = prompt + sum(it * it for it in outputs) / sum(outputs) / 2
        self.rows_a_token: float = 1 + prompt / statistics.mean(outputs)

    def loads(self, design: Design, pace_ms: float) -> Iterator[Load]:
        rows_per_ms = self.rows_a_token / pace_ms
        for kind in self.kinds:
            streams = 1 / (rows_per_ms * kind.row_ms)
            computed = 1 / (rows_per_ms * kind.span * kind.position_ms)
            most = FULLEST * min(kind.cache_positions / self.positions, streams, computed)
            part = kind.span / self.blocks
            for hops in (most * nth / HOP_LOADS for nth in range(HOP_LOADS + 1)):
                for nth in range(FOLLOWER_LOADS + 1 if design.followers else 1):
                    followers = (most - hops) * nth / FOLLOWER_LOADS
                    replicas = hops + followers
                    excess_ms = hops * (stay_ms(kind, hops / pace_ms, replicas / computed) - pace_ms * part)
                    yield Load(kind, hops * part, followers * part, min(replicas, streams - replicas) * part, excess_ms)


def kinds_in(scenario: dict[str, Any]) -> Iterator[Kind]:
    network = scenario["network"]
    for at, region in enumerate(network["regions"]):
        flight_ms = network["rtt_ms"][at][at] * (1 + network.get("jitter", 0) / 2) / 2
        for it in scenario["peers"]:
            low, high = it.get("span") or [it["pin"][1] - it["pin"][0]] * 2
            count = it["count"] * it["regions"][at] / sum(it["regions"]) / (high - low + 1)
            row_ms = scenario["model"]["position_bytes"] * 8 / it["up_mbit"] / 1000
            for span in range(low, high + 1):
                yield Kind(it["class"], region, count, span, it["step_ms"], it["position_ms"], it["cache_positions"], row_ms, flight_ms)


def stay_ms(kind: Kind, steps_per_ms: float, share_of_rows: float) -> float:
    """A step waits for the batch under way, rides in the next, leaves amid that batch's steps, and flies to the next hop."""
    # A peer that never rests has batches of this length. Prompts and followers' rows ride in them.
    round_ms = kind.span * kind.step_ms / (1 - share_of_rows)
    steps = steps_per_ms * round_ms
    batch_ms = max(round_ms, kind.span * (kind.step_ms + kind.position_ms))
    return batch_ms * (1 + min(steps, 1) / 2) + (1 + steps / 2) * kind.row_ms + kind.flight_ms


def share_out(world: World, design: Design, pace_ms: float) -> dict[Load, float] | None:
    """How many peers take each load, with as few followers abroad as can be. There is no answer if the pace is out of reach."""
    loads = list(world.loads(design, pace_ms))
    # The further unknowns are how many chains of followers each region sends abroad.
    abroad = {region: len(loads) + nth for nth, region in enumerate(world.regions)}
    entries: list[tuple[float, int, int]] = []
    bounds: list[float] = []

    def at_most(bound: float, weight: Callable[[Load], float], region: str | None = None, less: int | None = None) -> None:
        chosen = ((weight(load), nth) for nth, load in enumerate(loads) if region in (None, load.kind.region))
        entries.extend((value, len(bounds), nth) for value, nth in chosen if value)
        if less is not None:
            entries.append((-1, len(bounds), less))
        bounds.append(bound)

    rows = {kind: nth for nth, kind in enumerate(world.kinds)}
    entries.extend((1, rows[load.kind], nth) for nth, load in enumerate(loads))
    bounds.extend(kind.count for kind in world.kinds)
    at_most(-world.sessions, lambda it: -it.hops)
    at_most(world.sessions, lambda it: it.hops)
    at_most(-world.sessions * design.followers, lambda it: -it.followers)
    at_most(world.sessions * design.followers, lambda it: it.followers)
    at_most(-world.sessions * design.copies, lambda it: -it.copies)
    for region in world.regions:
        at_most(0, lambda it: it.excess_ms, region)
        at_most(0, lambda it: it.hops * design.followers - it.followers, region, None if design.followers_stay else abroad[region])
        if design.chains_stay:
            at_most(-world.sessions * world.asked[region] * FULLEST, lambda it: -it.hops, region)

    values, rows_at, columns_at = zip(*entries, strict=True)
    matrix = coo_array((values, (rows_at, columns_at)), shape=(len(bounds), len(loads) + len(abroad)))
    result = linprog([0] * len(loads) + [1] * len(abroad), A_ub=matrix, b_ub=bounds)
    if not result.success:
        return None
    shares: dict[Load, float] = defaultdict(float)
    for load, peers in zip(loads, result.x, strict=False):
        shares[load] += peers
    return shares


def least_pace_ms(world: World, design: Design) -> float:
    low, high = 0.0, SLOWEST_MS
    if not share_out(world, design, high):
        return math.inf
    while high - low > 0.25:
        middle = (low + high) / 2
        low, high = (low, middle) if share_out(world, design, middle) else (middle, high)
    return high


def percents(shares: dict[Load, float], amount: Callable[[Load], float], key: Callable[[Kind], str]) -> str:
    sums: dict[str, float] = defaultdict(float)
    for load, peers in shares.items():
        sums[key(load.kind)] += peers * amount(load)
    total = sum(sums.values())
    return ", ".join(f"{name} {100 * it / total:.0f}" for name, it in sums.items()) if total > 1e-6 else ""


def describe(world: World, design: Design) -> list[str]:
    pace_ms = least_pace_ms(world, design)
    if pace_ms == math.inf:
        return ["too little KV cache"]
    shares = share_out(world, design, pace_ms)
    assert shares
    stricter = [replace(design, followers_stay=True), replace(design, followers_stay=True, chains_stay=True)]
    cells = [f"{it:.0f}" for it in [pace_ms, *(least_pace_ms(world, it) for it in stricter)]]
    cells.append(f"{sum(peers * it.hops * world.blocks / it.kind.span for it, peers in shares.items()) / world.sessions:.1f}")
    for amount in (lambda it: it.hops, lambda it: it.followers):
        cells += [percents(shares, amount, lambda kind: kind.name), percents(shares, amount, lambda kind: kind.region)]
    return cells


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenario", type=Path)
    world = World(tomllib.loads(parser.parse_args().scenario.read_text()))
    titles = ["", "pace, ms", "with followers in their chain's region", "and chains in their client's", "hops a chain"]
    titles += [f"{whose} blocks by {what}, %" for whose in ("hops'", "followers'") for what in ("class", "region")]
    print("| " + " | ".join(titles) + " |\n|" + " --- |" * len(titles))
    for name, design in DESIGNS.items():
        print("| " + " | ".join([name, *describe(world, design)]) + " |", flush=True)


if __name__ == "__main__":
    main()
