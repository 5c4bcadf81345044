"""Worlds that are short of KV cache or of compute."""

import asyncio
from asyncio import sleep

from .common import world


@world
async def chats(w):
    """A full swarm of growing conversations with follow-ups. No fault in the first 80 s; then one at a time."""
    await w.bootstrap()
    await w.tiles(4, 4, cache=12000, position=0.15)
    gateways = await w.gateways(4)
    w.callers(gateways, 110, tokens=(40, 120), prompt=(60, 200), turns=6, think=(1, 5), ramp=20, retry=4)
    await sleep(80)
    for how in ("restart", "pause", "term-restart", "cut"):
        await w.harm(how, w.busiest(), 8)
        await sleep(10)
    await w.finish(55)


@world
async def overload(w):
    """Three times more callers than fit, and then the busiest peers are lost, a quarter of the swarm at a time."""
    await w.bootstrap()
    await w.tiles(4, 4, cache=9000, position=0.05), await w.tiles(3, 2, cache=9000, position=0.05)
    gateways = await w.gateways(4)
    w.callers(gateways, 330, tokens=(150, 400), prompt=(20, 200), ramp=15, retry=4)
    w.callers(["desk0"], 6, tokens=(150, 400), retry=4)
    await sleep(35)
    await w.harm("restart", w.busiest(5, keep=2), 40)
    await sleep(20)
    await w.harm("pause", w.busiest(5, keep=2), 30)
    await w.finish(80)


@world
async def comeback(w):
    """A block loses all holders while newcomers keep asking. They come back together, or a small one first, in several ways."""
    await w.bootstrap()
    await w.tiles(4, 2, cache=60000, position=0.02)
    gateways = await w.gateways(3)
    w.callers(gateways[:2], 50, tokens=(300, 500), tag="old")
    w.callers(["desk0"], 4, tokens=(300, 500), tag="old")
    w.callers(gateways[1:], 50, tokens=(20, 60), retry=0.5, tag="short")
    await sleep(15)
    for how in ("wipe", "pause", "power"):
        await w.harm(how, w.holders(5), 14)
        await sleep(14)
    gone = w.holders(5)
    await w.harm("kill", gone, 14)
    await w.peer("tiny", (4, 8), cache=6000, position=0.02)
    await sleep(25)
    await asyncio.gather(*map(w.revive, gone))
    await sleep(15)
    await w.finish(65)


@world
async def small(w):
    """A few large quick holders carry nearly all, beside small slow ones. The large ones fail."""
    await w.bootstrap()
    large = await w.tiles(6, 2, cache=65536, step=4, position=0.02)
    await w.tiles(2, 3, cache=24000, step=10, position=0.3)
    gateways = await w.gateways(3)
    w.callers(gateways, 70, tokens=(300, 600), prompt=(50, 400), ramp=10)
    w.callers(["desk0"], 4, tokens=(300, 600), prompt=(50, 400))
    await sleep(30)
    await w.harm("restart", large, 40)
    await sleep(25)
    await w.harm("pause", w.holders(0)[:2], 35)
    await w.finish(75)


@world
async def stragglers(w):
    """The busiest peers run for only a tenth of the time, in slices of 0.5 to 3 s. Quick holders have ample room."""
    await w.bootstrap()
    await w.tiles(4, 3, cache=200000, position=0.005)
    gateways = await w.gateways(2)
    w.callers(gateways, 70, tokens=(200, 400))
    w.callers(["desk0"], 5, tokens=(200, 400))
    await sleep(12)
    for period in (0.5, 1.2, 3):
        await w.harm("slow", w.busiest(2), 40, period=period)
        await sleep(5)
    await w.finish(60)


@world
async def slow(w):
    """Slow peers: a token takes 2 to 4 s. Single faults, and holes that end."""
    await w.bootstrap()
    await w.tiles(4, 2, step=170, position=2)
    gateways = await w.gateways(2)
    w.callers(gateways, 14, tokens=(8, 20))
    w.callers(["desk0"], 3, tokens=(8, 20))
    await sleep(18)
    for how in ("restart", "pause", "cut"):
        await w.harm(how, w.busiest(), 12)
        await sleep(6)
    for how in ("wipe", "cut", "restart"):
        await w.harm(how, w.holders(w.random.choice([0, 5, 9])), 10)
        await sleep(16)
    await w.finish(55)


@world
async def queue(w):
    """Long queues: prompts of some seconds each come faster than the peers can prefill them, beside running sessions. One holder restarts."""
    await w.bootstrap()
    await w.tiles(4, 2, cache=200000, position=0.5)
    gateways = await w.gateways(2)
    w.callers(gateways, 8, tokens=(300, 500), tag="old")
    await sleep(8)
    w.callers(gateways, 50, tokens=(5, 20), prompt=(500, 1500), tag="long", until=110)
    w.callers(["desk0"], 6, tokens=(5, 20), prompt=(500, 1500), tag="long", until=110)
    w.callers(gateways, 6, tokens=(5, 20), tag="short", until=110)
    await sleep(70)
    await w.harm("restart", w.busiest(), 15)
    await sleep(20)
    await w.finish(85)


@world
async def growth(w):
    """No fault at all. Long answers that might end at any token outgrow the KV caches."""
    never_ends = w.use_model_with_end_token()
    await w.bootstrap()
    await w.tiles(6, 1, cache=8000, step=1)
    gateways = await w.gateways(2)
    w.callers(gateways, 10, tokens=(2500, 4000), plain=True, tag="long", **never_ends)
    await sleep(5)
    w.callers(gateways, 6, tokens=(100, 300), tag="short", **never_ends)
    await sleep(70)
    await w.finish(130)


@world
async def outgrow(w):
    """As `growth`, but on three holders of each block with unequal spans, so that sessions can hold room that others wait for."""
    never_ends = w.use_model_with_end_token()
    await w.bootstrap()
    (
        await w.tiles(6, 1, cache=7000, step=1),
        await w.tiles(4, 1, cache=5000, step=1),
        await w.tiles(3, 1, cache=6000, step=1),
    )
    gateways = await w.gateways(3)
    w.callers(gateways, 20, tokens=(2000, 4500), plain=True, tag="long", **never_ends)
    await sleep(5)
    w.callers(gateways, 6, tokens=(100, 300), tag="short", **never_ends)
    await sleep(50)
    await w.finish(150)


@world
async def heavy(w):
    """Costs like a large model's: replaying one session through one hop takes 3 to 8 s. Few sessions, three holders, one loss at a time."""
    await w.bootstrap()
    await w.tiles(4, 3, step=25, position=2)
    gateways = await w.gateways(2)
    w.callers(gateways, 5, tokens=(250, 350), prompt=(400, 800), ramp=25)
    w.callers(["desk0"], 1, tokens=(250, 350), prompt=(400, 800))
    await sleep(50)
    for how in ("restart", "pause", "term-restart"):
        await w.harm(how, w.busiest(), 15)
        await sleep(10)
    await w.harm("restart", w.holders(5), 3)
    await sleep(30)
    await w.finish(30)


@world
async def unborn(w):
    """Requests keep coming to a full swarm in which now one and now another block has no holder, with short spells of coverage between."""
    r = w.random
    await w.bootstrap()
    await w.tiles(4, r.choice([1, 2]), cache=5000, position=0.05)
    gateways = await w.gateways(2)

    async def newcomers():
        while w.now() < 100:
            ask = w.ask((100, 200), (20, 600))
            w.spawn(w.call(r.choice(gateways), ask) if r.random() < 0.7 else w.generate("desk0", ask))
            await sleep(0.4)

    w.spawn(newcomers())
    await sleep(10)
    while w.now() < 120:
        await w.harm(
            r.choice(["pause", "pause", "term-restart", "cut"]), w.holders(r.choice([0, 4, 8])), r.uniform(5, 16)
        )
        await sleep(r.choice([0, 0.5, 2, 4]))
    await w.finish(70)


@world
async def crawl(w):
    """No fault at all. A token takes 1 to 3 s through idle peers, as with a large model on CPUs, and newcomers keep bringing prompts."""
    await w.bootstrap()
    span, copies, step, position, prompt = [
        (2, 1, 240, 1, (100, 600)),
        (1, 1, 90, 17, (20, 200)),
        (2, 2, 240, 1, (100, 600)),
        (4, 1, 240, 2, (50, 300)),
    ][w.seed % 4]
    await w.tiles(span, copies, step=step, position=position)
    gateways = await w.gateways(2)
    w.callers(gateways, 4, tokens=40, prompt=10, tag="old")
    await sleep(20)
    w.callers(gateways, 30, tokens=(2, 6), prompt=prompt, tag="new", ramp=60)
    await sleep(110)
    await w.finish(60)
