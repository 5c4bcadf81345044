"""A world in which every client drafts, and many drafts are under way at each fault."""

import os
from asyncio import sleep

from world import World

from .common import overlapping, world

# An answer of few tokens repeats itself, so that lookup finds something, and another model often guesses right.
FEW = {"logit_bias": {str(token): 100 for token in range(7, 10)}}


@world
async def drafts(w: World) -> None:
    """Three gateways draft by lookup, by a small model and by the swarm's own, 60 ms from the peers, under overlapping faults."""
    w.network.impair(30, 0)
    await w.bootstrap(2)
    await w.tiles(4, 3, cache=200000, position=0.005)
    await w.tiles(6, 1, cache=200000, position=0.005)
    gateways = [(await w.gateways(1, "--draft", drafter))[0] for drafter in ("lookup", "seeded:2", w.model)]
    os.environ["RELAY_DRAFT"] = "seeded:2"
    w.callers(gateways, 12, tokens=(40, 200), turns=3, **FEW)
    w.callers(gateways, 6, tokens=(40, 200), turns=3)
    w.callers(gateways, 3, tokens=(40, 200), verify=True, **FEW)
    w.callers(["desk0"], 2, tokens=(40, 200))
    await sleep(12)
    await overlapping(w, 70, 3, keep=2)
    await w.harm("restart", w.holders(1), 4)
    await sleep(12)
    await w.finish(70)
    for counts in (probe["trips"] for probe in w.probes if probe["kind"] == "metrics"):
        w.expect("92", "a gateway's drafts saved no trip", counts["trips"] < counts["trip_tokens"], True)
