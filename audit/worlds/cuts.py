"""Worlds whose network is cut, and heals."""

import asyncio
from asyncio import sleep

from .common import world


@world
async def flap(w):
    """Cuts that come and go at several rhythms: of busy peers, of a lone holder, and of a gateway. There is ample room."""
    await w.bootstrap(2)
    await w.tiles(4, 3, cache=200000, position=0.005)
    gateways = await w.gateways(2)
    w.callers(gateways, 80, tokens=(80, 240), retry=1)
    w.callers(["desk0"], 5, tokens=(80, 240))
    await sleep(10)
    for victims, rhythm in (
        (lambda: w.busiest(2), (3, 2)),
        (lambda: w.holders(5), (4, 1.5)),
        (lambda: [w.current["gw0"]], (5, 1)),
        (lambda: w.holders(9), (1, 1)),
    ):
        await w.harm("flap", victims(), 22, rhythm=rhythm)
        await sleep(14)
    await w.finish(45)


@world
async def heal(w):
    """Long cuts that heal: a gateway alone, a region with a part of the blocks, and a block's holders one way. There is ample room."""
    await w.bootstrap(2)
    await w.tiles(4, 4, cache=200000, position=0.005)
    gateways = await w.gateways(3)
    w.callers(gateways, 180, tokens=(80, 240), retry=1)
    w.callers(["desk0"], 5, tokens=(80, 240))
    await sleep(12)
    await w.harm("cut", [w.current["gw0"]], 35)
    await sleep(18)
    await w.harm("cut", [w.current["gw1"], w.current["boot1"], *w.holders(0)[:2], *w.holders(5)[:2]], 35)
    await sleep(18)
    await w.harm(w.random.choice(["mute", "deaf"]), w.holders(9), 20)
    await sleep(18)
    await w.finish(45)


@world
async def pairs(w):
    """Cuts between some nodes only: neighbours in the chain from each other, and a gateway from some peers."""
    await w.bootstrap()
    await w.tiles(4, 2, cache=200000, position=0.005)
    gateways = await w.gateways(2)
    w.callers(gateways, 60, tokens=(80, 240))
    w.callers(["desk0"], 5, tokens=(80, 240))
    hosts = lambda nodes: [n.host for n in nodes]
    await sleep(10)
    for a, b, how in (
        (w.holders(0), w.holders(5), "cut"),
        (w.holders(9), w.holders(0), "mute"),
        ([w.current["gw0"]], w.busiest(3), "cut"),
        (w.holders(5), w.holders(0) + w.holders(9) + w.live("boot"), "cut"),
    ):
        await w.harm(how, a, 25, others=hosts(b))
        await sleep(10)
    await w.finish(45)


@world
async def lonely(w):
    """The bootstrap node is gone for good. One gateway is cut off, and one sleeps, for longer than DHT entries last. Then every peer restarts."""
    await w.bootstrap()
    await w.tiles(4, 2)
    gateways = await w.gateways(3)
    w.callers(gateways, 30, tokens=(100, 200))
    await sleep(4)
    w.callers(["desk0"], 3, tokens=250, ramp=0, until=w.now() + 5)
    w.callers(["desk1"], 3, tokens=1500, ramp=0, until=w.now() + 5)
    await sleep(5)
    await w.harm("kill", w.live("boot"), 1)
    desk = next(n for n in w.nodes if n.host == "desk0")
    await asyncio.gather(w.harm("cut", [w.current["gw0"], desk], 140), w.harm("pause", [w.current["gw1"]], 140))
    await sleep(15)
    await w.harm("restart", w.live(), 5)
    await sleep(12)
    await w.finish(25)


@world
async def split(w):
    """The swarm is cut in two halves, neither with all blocks, for longer than DHT entries last. The bootstrap node dies meanwhile."""
    await w.bootstrap()
    await w.tiles(6, 3)
    gateways = await w.gateways(2)
    w.callers(gateways, 30, tokens=(100, 200))
    w.callers(["desk0"], 3, tokens=(100, 200), until=w.now() + 9)
    await sleep(10)
    w.spawn(w.harm("kill", w.live("boot")))
    await w.harm("cut", [w.current["gw0"], *w.holders(0)], 150)
    await sleep(20)
    await w.finish(30)


@world
async def blink(w):
    """Slow peers with long contexts are cut off or paused together for a few seconds, and keep their KV caches. Nothing needs replaying."""
    await w.bootstrap()
    await w.tiles(6, 1, step=60, position=0.5, cache=100000), await w.tiles(12, 1, step=60, position=0.5, cache=100000)
    gateways = await w.gateways(2)
    w.callers(gateways, 24, tokens=300, prompt=(200, 400), ramp=20)
    await sleep(50)
    for how, seconds in (("cut", 7), ("pause", 7), ("cut", 4), ("cut", 12)):
        await w.harm(how, w.holders(0), seconds)
        await sleep(26)
    await w.finish(0)
