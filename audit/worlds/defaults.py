"""Ordinary faults among honest peers, at a public swarm's defaults, on one, two, three and unequal holders of each block."""

from asyncio import sleep

from world import World

from .common import HARMS, overlapping, world


@world
async def one_holder(w: World) -> None:
    """With no flags, on one holder of each block. Each fault makes a hole."""
    await w.bootstrap()
    await w.tiles(6, 1)
    await suffer(w, keep=0)


@world
async def two_holders(w: World) -> None:
    """The same on two holders, so that each fault takes a block's witness away."""
    await w.bootstrap()
    await w.tiles(6, 2)
    await suffer(w, keep=1)


@world
async def three_holders(w: World) -> None:
    """The same on three holders, so that only faults that overlap do."""
    await w.bootstrap()
    await w.tiles(6, 3)
    await suffer(w, keep=1)


@world
async def unequal(w: World) -> None:
    """The same on a large quick holder of all blocks, usual holders of halves, and slow ones of thirds with room for a few callers."""
    await w.bootstrap()
    await w.tiles(12, 1, step=4)
    await w.tiles(6, 1, cache=20000)
    await w.tiles(4, 1, cache=1000, step=20, position=0.1)
    await suffer(w, keep=1)


async def suffer(w: World, keep: int) -> None:
    """Eight kinds of fault in turn hit the busiest peer. Then faults overlap. All leave each block `keep` holders."""
    w.verify_by_default()
    gateways = await w.gateways(2)
    w.callers(gateways, 10, turns=3)
    w.callers(["desk0"], 2)
    await sleep(8)
    for how in w.random.sample(HARMS, 8):
        await w.harm(how, w.busiest(keep=keep), 12)
        await sleep(2)
    await overlapping(w, 15, 3, keep=keep)
    await w.finish(35)
