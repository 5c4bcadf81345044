"""The list of worlds, and the storm of faults that several of them use."""

import asyncio
from asyncio import sleep
from collections.abc import Awaitable, Callable

from world import World

Tale = Callable[[World], Awaitable[None]]
WORLDS = {}
HARMS = ["restart", "pause", "cut", "mute", "deaf", "term-restart", "wipe", "move", "power", "flap"]


def world(story: Tale) -> Tale:
    WORLDS[story.__name__] = story
    return story


async def overlapping(w, seconds, every, harms=HARMS, keep=0, others=0.0):
    """A fault about each `every` seconds, on busy and random peers; a share of them on gateways and bootstrap nodes."""
    r, end, faults = w.random, w.now() + seconds, []
    while w.now() < end:
        how = r.choice(harms)
        if r.random() < others:
            kind = r.choice(["gateway", "boot"])
            victims = r.sample(w.live(kind), min(1, len(w.live(kind))))
            how = "restart" if kind == "boot" and how in ("wipe", "move") else how
        else:
            victims = (
                w.busiest(r.randint(1, 2), keep)
                if r.random() < 0.6
                else w.spare(r.sample(w.live(), len(w.live())), r.randint(1, 3), keep)
            )
        faults.append(w.spawn(w.harm(how, victims, r.uniform(1, 14))))
        await sleep(r.uniform(0.2, 2 * every))
    await asyncio.wait(faults, timeout=25)
