"""Worlds of crashes, pauses and restarts, in swarms that have room."""

import asyncio
import os
from asyncio import sleep

from .common import HARMS, overlapping, world


@world
async def calm(w):
    """A light load and one restart. Its record is also what the forgeries spoil."""
    await w.bootstrap()
    await w.tiles(4, 3)
    gateways = await w.gateways()
    await sleep(4)
    w.callers(gateways, 16, tokens=(30, 50))
    w.callers(gateways, 3, tokens=(30, 50), verify=True)
    w.callers(["desk0"], 3, tokens=(30, 50))
    await sleep(25)
    await w.harm("restart", w.busiest(), 2)
    await sleep(22)
    await w.finish(30)


@world
async def single(w):
    """30 peers and 200 sessions. Each kind of fault in turn hits the two busiest peers, and then gateways and bootstrap nodes."""
    await w.bootstrap(3)
    await w.tiles(3, 3), await w.tiles(4, 4), await w.tiles(2, 1)
    gateways = await w.gateways(3)
    w.callers(gateways, 190, turns=3)
    w.callers(["desk0", "desk1"], 10)
    await sleep(10)
    for how in HARMS:
        await w.harm(how, w.busiest(2), 12)
    await asyncio.gather(
        w.harm("restart", w.live("boot"), 16),
        w.harm("pause", [w.current["gw0"]], 12),
        w.harm("restart", w.busiest(3), 4),
        w.harm("term-restart", [w.current["gw1"]], 1),
        w.harm("restart", [w.current["gw2"]], 5),
    )
    await sleep(12)
    await w.finish(45)


@world
async def storm(w):
    """24 peers and 200 sessions under overlapping faults of every kind, on every kind of node. Holes are allowed."""
    await w.bootstrap(3)
    await w.tiles(3, 3), await w.tiles(4, 4)
    gateways = await w.gateways(4)
    w.callers(gateways, 180, turns=3)
    w.callers(gateways, 10, verify=True)
    w.callers(["desk0", "desk1"], 10)
    await sleep(8)
    await overlapping(w, 120, 1.3, others=0.15)
    await sleep(12)
    await w.finish(45)


@world
async def dht(w):
    """No gossip: 12 peers under faults that leave every block held, and then a hole that a new peer fills."""
    w.flags = ["--no-gossip"]
    await w.bootstrap(3)
    await w.tiles(4, 4)
    gateways = await w.gateways(2)
    w.callers(gateways, 60, tokens=(100, 300))
    w.callers(["desk0"], 5, tokens=(100, 300))
    await sleep(8)
    await overlapping(w, 50, 3, keep=1)
    for i in range(2):
        await sleep(10)
        await w.harm("kill", w.holders(5), 12)
        await w.peer(f"new{i}", (4, 8))
        await sleep(15)
    await w.finish(45)


@world
async def churn(w):
    """24 peers that choose their own blocks. They come and go, and twice a block loses all of its holders."""
    w.model, w.n = "seeded:24", 24
    await w.bootstrap(3)
    join = lambda: w.peer(f"free{len(w.nodes)}-{w.random.randrange(1000)}", span=w.random.randint(3, 6), step=4)
    await asyncio.gather(*(join() for _ in range(24)))
    gateways = await w.gateways(2)
    await sleep(10)
    w.callers(gateways, 100)
    w.callers(["desk0"], 6)
    for i in range(36):
        await sleep(w.random.uniform(1, 5))
        victims = w.holders(w.random.randrange(24)) if i in (8, 22) else w.random.sample(w.live(), 1)
        how = w.random.choice(["kill", "term", "pause", "cut"]) if len(victims) == 1 else "kill"
        w.spawn(w.harm(how, victims, 15))
        if how in ("kill", "term") and i not in (8, 22):
            w.spawn(join())
    await sleep(20)
    await w.finish(45)


@world
async def twice(w):
    """Two losses in a row: the peer that has just taken over goes too, 1 to 6 s later. Each leaves every block held."""
    await w.bootstrap()
    await w.tiles(4, 4, position=0.05)
    gateways = await w.gateways(2)
    w.callers(gateways, 70, tokens=(200, 500), prompt=(100, 400))
    w.callers(["desk0"], 5, tokens=(200, 500), prompt=(100, 400))
    await sleep(18)
    for first, second in (
        ("pause", "pause"),
        ("power", "power"),
        ("restart", "cut"),
        ("cut", "restart"),
        ("term-restart", "pause"),
        ("mute", "deaf"),
    ):
        victim = w.busiest()
        faults = [w.spawn(w.harm(first, victim, 16))]
        await sleep(w.random.uniform(1, 6))
        await w.harm(second, [n for n in w.busiest(99, keep=0) if n.blocks == victim[0].blocks][:1], 12)
        await asyncio.wait(faults)
        await sleep(6)
    await w.finish(65)


@world
async def seventy(w):
    """The main job at a tenth of its size: 96 blocks, 70 free peers of its three classes, and 200 sessions. The largest busy holders vanish.
    It takes about four cores."""
    w.model, w.n, r = "seeded:96", 96, w.random
    await w.bootstrap(3)
    classes = [((10, 14), 131072, 0.7, 0.03)] * 10 + [((7, 9), 65536, 1, 0.05)] * 42 + [((4, 6), 32768, 2, 0.1)] * 18
    starts = []
    for i, (span, cache, step, position) in enumerate(r.sample(classes, 70)):
        starts.append(w.spawn(w.peer(f"p{i}", span=r.randint(*span), cache=cache, step=step, position=position)))
        await sleep(0.1)
    await asyncio.wait(starts)
    gateways = await w.gateways(8)
    await sleep(12)
    w.callers(gateways, 200, tokens=(250, 500), prompt=(200, 700), ramp=35, retry=5, plain=True)
    await sleep(50)
    for _ in range(3):
        w.spawn(w.harm("cut", w.spare([n for n in w.busiest(25) if n.facts["cache"] > 100000] + w.busiest(3), 3), 200))
        await sleep(28)
    await w.finish(30)


@world
async def drawn(w):
    """The seed draws all: spans, speeds, caches, load and faults. Then the faults end, and every session must finish."""
    r = w.random
    more = w.use_model_with_end_token() if r.random() < 0.3 else {}
    w.flags = ["--no-gossip"] * (r.random() < 0.15)
    await w.bootstrap(r.randint(1, 3))
    step, position = r.choice([(4, 0.01), (8, 0.05), (20, 0.02), (20, 0.3), (60, 0.1), (120, 0.5)])
    cache, spans = r.choice([2500, 6000, 20000, 100000]), []
    for _ in range(r.choice([1, 2, 2, 3, 4])):
        edges = [0, *sorted(r.sample(range(1, 12), r.randint(0, 4))), 12]
        spans += zip(edges, edges[1:])
    await asyncio.gather(
        *(
            w.peer(
                f"p{i}",
                span,
                cache=int(cache * r.choice([0.5, 1, 1, 2])),
                step=step * (f := r.choice([0.5, 1, 1, 2])),
                position=position * f,
            )
            for i, span in enumerate(spans)
        )
    )
    gateways = await w.gateways(r.randint(1, 3))
    tokens, prompt = (8, int(25000 / 12 / (step + 4))), (1, r.choice([20, 200, 600]))
    w.callers(gateways, r.choice([5, 20, 60]), tokens, prompt, turns=r.choice([1, 1, 4]), **more)
    w.callers(gateways, r.choice([0, 0, 3, 15]), tokens, prompt, verify=True, **more)
    w.callers(["desk0"], 0 if more else 3, tokens, prompt)
    await sleep(10)
    await overlapping(
        w,
        70,
        r.choice([1.5, 4, 10]),
        r.sample(HARMS + ["slow"], r.randint(2, 8)),
        keep=r.choice([0, 0, 1]),
        others=r.choice([0, 0.2]),
    )
    await sleep(10)
    await w.finish(95)


@world
async def verified(w):
    """Verified sessions beside ordinary ones, on three holders of each block, and then on two, one, and two again."""
    await w.bootstrap()
    await w.tiles(4, 3)
    gateways = await w.gateways(2)
    w.callers(gateways, 40, tokens=(80, 240), verify=True)
    w.callers(["desk0"], 5, tokens=(80, 240), verify=True)
    w.callers(gateways, 15)
    await sleep(10)
    await overlapping(w, 50, 3, keep=2)
    await w.harm("kill", w.holders(5)[:1], 8)
    for how in ("restart", "pause", "wipe"):
        await w.harm(how, w.holders(5)[:1], 12)
        await sleep(14)
    await w.finish(50)


@world
async def ragged(w):
    """Verified sessions on spans that overlap unevenly. Faults leave every block two holders, and so only one way to make two chains."""
    await w.bootstrap()
    spans = [(0, 8), (4, 12), (0, 4), (8, 12), (0, 2), (2, 10), (10, 12)]
    await asyncio.gather(*(w.peer(f"p{i}", span, step=w.random.choice([3, 8, 12])) for i, span in enumerate(spans)))
    gateways = await w.gateways(2)
    w.callers(gateways, 24, tokens=(100, 300), verify=True)
    w.callers(["desk0"], 4, tokens=(100, 300), verify=True)
    await sleep(10)
    for how in w.random.sample(HARMS[:-1], 7):
        await w.harm(how, w.spare(w.random.sample(w.live(), len(w.live())), 3, keep=2), 14)
        await sleep(4)
    await w.finish(50)


@world
async def handover(w):
    """The swarm is replaced peer by peer, bootstrap node included, while one gateway is cut off; only the last peer lasts. Then holders return
    at once on their old disks, at once with other blocks, and both holders of a block are told to leave together."""
    await w.bootstrap()
    old = await w.tiles(4, 2)
    gateways = await w.gateways(2)
    w.callers(gateways, 40, tokens=(200, 400))
    w.callers(["desk0"], 4, tokens=(200, 400))
    await sleep(8)
    cut = w.spawn(w.harm("cut", [w.current["gw0"]], 30))
    await w.tiles(4, 2)
    await w.harm("term", old[:-1], 8)
    w.boots = [f"{w.ips[n.host]}:4001" for n in w.live()[-2:]]
    await w.harm("kill", w.live("boot"), 0)
    await cut
    await sleep(15)
    for _ in range(3):
        await w.harm("restart", w.holders(1), 0)
        await sleep(8)
    first, second = w.holders(1), w.holders(5)
    await w.harm("kill", first + second, 0.2)
    await asyncio.gather(*(w.revive(n, blocks=(4, 8)) for n in first), *(w.revive(n, blocks=(0, 4)) for n in second))
    await sleep(15)
    await w.harm("term-restart", w.holders(5), 5)
    await sleep(15)
    await w.finish(55)


@world
async def homes(w):
    """Three friends, one holder for each block, and no bootstrap node: restarts, new addresses, and a power cut for all."""
    await w.peer("p0", (0, 4), found=True), await w.peer("p1", (4, 8)), await w.peer("p2", (8, 12))
    gateways = await w.gateways(1)
    w.callers(gateways, 16, tokens=(150, 400))
    w.callers(["desk0"], 3, tokens=(150, 400))
    await sleep(8)
    for how, name in (("restart", "p0"), ("move", "p1"), ("wipe", "p2"), ("power", "p1")):
        await w.harm(how, [w.current[name]], 7)
        await sleep(13)
    await w.harm("power", w.live(), 15)
    await sleep(15)
    await w.harm("renumber", [w.current["p2"]], 30)
    await w.finish(55)


@world
async def real(w):
    """SmolLM2 on six peers that fetch their weights from the founder, under single faults. It needs SMOLLM2."""
    w.model, w.n, w.vocabulary = os.environ["SMOLLM2"], 30, 40000
    await w.bootstrap()
    await w.tiles(10, 2, step=4, position=0, cache=8000)
    gateways = await w.gateways(1)
    w.callers(gateways, 6, tokens=(30, 80), prompt=(10, 80), turns=3)
    w.callers(["desk0"], 1, tokens=(30, 80))
    await sleep(10)
    for how in ("restart", "pause", "wipe", "cut", "term-restart", "move"):
        await w.harm(how, w.busiest(), 6)
        await sleep(5)
    await w.harm("wipe", w.holders(15), 6)
    await sleep(12)
    await w.finish(40)


@world
async def patience(w):
    """Clients with a --stall-timeout of 20 s meet three holes of 12 s, which they must outlast, and then one that does not end."""
    await w.bootstrap()
    await w.tiles(6, 1)
    (gateway,) = await w.gateways(1, "--stall-timeout", "20s")
    for i in range(9):
        ask = w.ask(2000)
        w.spawn(
            w.call(gateway, ask, stream=i > 1) if i < 6 else w.generate("desk0", ask, flags=["--stall-timeout", "20s"])
        )
    for how in ("pause", "cut", "restart"):
        await sleep(5)
        await w.harm(how, w.holders(7), 12 if how != "restart" else 8)
    await sleep(5)
    await w.harm("kill", w.holders(7), 35)
