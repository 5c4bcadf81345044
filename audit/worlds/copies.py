"""Worlds in which a lost peer's histories cannot cross the uplinks that are left in 10 s, so that they must have moved before."""

import asyncio
from asyncio import sleep
from itertools import pairwise

from judge.limits import RESUME_S
from judge.needs import Json
from world import World, route_of

from .common import world

# A row of the seeded model has 128 bytes, so this carries under 250 rows a second.
THIN = ("--bandwidth", "0.25")


@world
async def taps(w: World) -> None:
    """A wide peer with 24,000 positions of conversations is killed, frozen and cut off. Only halves are left, behind two thin uplinks."""
    await w.bootstrap()
    await w.peer("wide0", (0, 12), step=10)
    await halves(w, 2, cache=65536)
    await lose_the_wide_peer(w, "80", conversations=12, opening=2000)


@world
async def cold(w: World) -> None:
    """The same with two wide peers that are full. The halves have KV cache for the conversations of one, and so cannot compute all copies."""
    await w.bootstrap()
    await asyncio.gather(*(w.peer(f"wide{i}", (0, 12), step=10, cache=36000) for i in range(2)))
    await halves(w, 4, cache=9000)
    await lose_the_wide_peer(w, "81", conversations=32, opening=1300)


async def halves(w: World, count: int, cache: int) -> None:
    fronts = [w.peer(f"front{i}", (0, 6), step=20, cache=cache, flags=THIN, is_thin=True) for i in range(count)]
    await asyncio.gather(*fronts, *(w.peer(f"back{i}", (6, 12), step=20, cache=cache) for i in range(count)))


async def lose_the_wide_peer(w: World, promise: str, conversations: int, opening: int) -> None:
    gateways = await w.gateways(2)
    for how in w.random.sample(["restart", "pause", "cut"], 3):
        loss = w.now() + 32
        talks = [w.spawn(talk(w, gateways[i % 2], opening, until=loss + 8)) for i in range(conversations)]
        await sleep(loss - w.now())
        (wide,) = w.busiest()
        herd = [s for s in w.sessions if s["ended"] is None and any(hop[0] == wide.facts["peer"] for hop in route_of(s))]
        if not wide.name.startswith("wide") or len(herd) < conversations / 4:
            w.errors.append(f"`{how}` hit {wide.name}, which had only {len(herd)} sessions")
        await w.harm(how, [wide], 14)
        await asyncio.wait(talks, timeout=20)
        for what, part in (("in an answer", slice(1, None)), ("for the next answer", slice(1))):
            waits = [wait for s in w.sessions if s["tag"] == "follow-up" for wait in waits_of(w, s)[part]]
            # Those that were between two turns have asked again within 3 s.
            if spans := [(hi - max(lo, loss), hi) for lo, hi in waits if lo < loss + 3 and loss < hi]:
                took, end = max(spans)
                w.expect_within(promise, f"the longest wait {what} with copies, at `{how}`", end - took, end, RESUME_S)
        await sleep(4)
    await w.finish(20)


def waits_of(w: World, s: Json) -> list[tuple[float, float]]:
    return list(pairwise([s["asked"], *s["times"], s["ended"] or w.now()]))


async def talk(w: World, gateway: str, opening: int, until: float) -> None:
    """A long first prompt, and then short turns."""
    await sleep(w.random.uniform(0, 12))
    history: list[int] = []
    while w.now() < until:
        ask = w.ask((30, 60), (5, 30) if history else opening)
        ask["prompt"] = history + ask["prompt"]
        s = await w.call(gateway, ask, "follow-up" if history else "opening")
        history = ask["prompt"] + s["tokens"] if s["outcome"] == "done" else history
        await sleep(w.random.uniform(0.5, 2.5))
