"""Worlds in which a stranger speaks the protocol, from a machine of its own. Honest callers keep all their promises beside it."""

import asyncio
import json
import pathlib
import subprocess
import sys
from asyncio import sleep

from .common import world

INTRUDER = pathlib.Path(__file__).parent.parent / "intruder"
# SECURITY.md gives unread data 128, 256 and 32 MiB. The rest is for the connections themselves, and the allocator.
GROWTH_MB = 640


@world
async def intruder(w):
    """A stranger garbles messages, leaves data unread, hoards room and cries starvation, while peers fail. There is ample room."""
    await start(w)
    await withstand(w, "garble", w.live() + w.live("boot"))
    victims = w.busiest(1) + w.live("boot")[:1]
    before = [node.megabytes() for node in victims]
    await withstand(w, "leave_unread", victims, harm=None)
    growth = max(node.facts["peak_mb"] - megabytes for node, megabytes in zip(victims, before))
    w.expect("72", f"unread data took over {GROWTH_MB} MB of a node", growth if growth > GROWTH_MB else None, None)
    await withstand(w, "hoard", w.live())
    await withstand(w, "cry_starvation", w.live())
    await w.finish(40)


@world
async def impostor(w):
    """A stranger slanders the peers, poses as a quick holder, and invents hundreds more, while peers fail. There is ample room."""
    await start(w)
    for attack in ("slander", "boast", "invent"):
        await withstand(w, attack, w.live() + w.live("boot"))
    await w.finish(60)


async def start(w):
    await w.bootstrap(2)
    await w.tiles(4, 3, cache=200000, position=0.005)
    gateways = await w.gateways(2)
    w.callers(gateways, 24, tokens=(60, 180))
    w.callers(["desk0"], 3, tokens=(60, 180))
    await sleep(10)


async def withstand(w, attack, nodes, harm="restart", seconds=30):
    """Halfway through the attack the busiest peer fails, so that sessions need repairs."""
    host = w.machine("stranger")
    arguments = [attack, seconds, w.seed, w.ips[host], *(w.ips[node.host] for node in nodes)]
    command = [*w.network.prefix(host), sys.executable, "-B", INTRUDER, *map(str, arguments)]
    w.faults.append([w.now(), attack, [host], seconds])
    process = await asyncio.create_subprocess_exec(*command, stdout=subprocess.PIPE)
    await sleep(seconds / 2)
    if harm:
        await w.harm(harm, w.busiest(), 8)
    tally = json.loads((await process.communicate())[0])
    assert tally.get("sent"), f"`{attack}` reached nobody"
    w.intruders.append({"attack": attack, **tally})
    await sleep(5)
