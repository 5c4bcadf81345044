"""A world for the peer that begins to lie only once the routes have left it."""

import asyncio
import signal
from asyncio import sleep

from lies import Weights
from world import World, route_of

from .common import world
from .hostile import lie


@world
async def departed(w: World) -> None:
    """Sessions are not verified. Six times their busiest peer freezes, and wakes as a liar while they are repaired without it."""
    weights = Weights(w.relay, w.model, f"{w.folder}/weights")
    await w.bootstrap()
    await w.tiles(4, 2, position=0.2)
    await w.tiles(2, 1, position=0.2)
    gateways = await w.gateways(2)
    for _ in range(6):
        first = len(w.sessions)
        calls = [w.spawn(w.call(gateways[i % 2], w.ask(110, (20, 400), plain=True), "its peer has left")) for i in range(12)]
        await sleep(w.random.uniform(4, 6))
        (peer,) = w.busiest()
        w.faults.append([w.now(), "pause", [peer.name], None])
        peer.freeze()
        while any(hop[0] == peer.facts["peer"] for s in w.sessions[first:] if s["ended"] is None for hop in route_of(s)):
            await sleep(0.01)
        await lie(w, weights, peer, 3)
        # It computes the rows that have waited for it. Its clients hear that it leaves, and so do not take it back.
        peer.end("term", signal.SIGTERM)
        peer.thaw()
        await asyncio.wait([*calls, peer.reader], timeout=30)
        await w.revive(peer)
        await sleep(2)
    await w.finish(20)
