"""A world whose peers are not told how thin their uplinks are."""

from asyncio import sleep

from world import World

from .common import world
from .drafts import FEW


@world
async def untold(w: World) -> None:
    """Six peers have no --bandwidth, and uplinks that take a second or two for each prompt. After 30 s they fail one at a time."""
    await w.bootstrap()
    peers = await w.tiles(6, 3, is_thin=True)
    gateways = await w.gateways()
    for peer in peers:
        w.network.narrow(peer.host, 0.5)
    for more in ({}, FEW):
        w.callers(gateways, 4, tokens=(40, 80), prompt=(400, 900), **more)
    await sleep(30)
    for how in w.random.sample(["restart", "pause", "cut"], 3):
        await w.harm(how, w.busiest(), 12)
        await sleep(6)
    await w.finish(40)
