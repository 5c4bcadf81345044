"""Worlds in which a stranger speaks the protocol, from a machine of its own. Honest callers keep all their promises beside it."""

import asyncio
import json
import pathlib
import subprocess
import sys
from asyncio import sleep

from judge.limits import REFUSALS
from network import ROUTER

from .common import world

INTRUDER = pathlib.Path(__file__).parent.parent / "intruder"
# The table of defences gives unread data 128, 256 and 32 MiB. The rest is for the connections themselves, and the allocator.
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
    tallies = {attack: await withstand(w, attack, w.live() + w.live("boot")) for attack in ("slander", "boast", "invent")}
    assert tallies["boast"].get("heard message 0"), "no node pinged the stranger, so its adverts were not understood"
    await w.finish(60)


@world
async def thief(w):
    """A stranger learns the ids of replicas by posing as a holder, and another key tries to take them. Then it aims the nodes at a bystander."""
    # Among quicker peers the poser would not be worth its unknown distance.
    await start(w, step=40, tokens=(20, 60))
    tally = await withstand(w, "hijack", w.live() + w.live("boot"))
    assert tally.get("thefts"), f"no client named a replica to the stranger: {tally}"
    w.expect("70", "another key read a session's rows", tally.get("stolen rows", 0), 0)
    w.expect("70", "a replica obeyed another key's spec", tally.get("stolen statuses", 0), 0)
    w.expect("70", "no replica and token outlived another key's `Close` and revocation", tally["read afterwards"] > 0, True)
    w.expect("71", "another key started from a session's KV cache", tally.get("stolen caches", 0), 0)
    calls = []
    async with await asyncio.start_server(lambda _, writer: calls.append(writer.close()), ROUTER, 4002):
        tally = await withstand(w, "aim", w.live() + w.live("boot"), harm=None, seconds=6)
    assert tally.get("calls answered"), "no node took a request to call back"
    w.expect("69", "a relay opened a circuit to a node that is not its guest", tally["circuits"], 0)
    w.expect("69", "a node was made to call a bystander", len(calls), 0)
    await w.finish(40)


@world
async def glutton(w):
    """A stranger takes all the connections that it can, floods the peers with tests of arithmetic, and sends filler, while peers fail."""
    w.open_files = 1024
    await start(w)
    tally = await withstand(w, "crowd_out", w.holders(5))
    assert tally.get("turned away"), "no peer was full"
    for attack in ("interrogate", "fill"):
        await withstand(w, attack, w.live())
    # A flood that does harm shows as well under the promises of the honest callers, who have ample room.
    w.expect("74", "an honest caller was refused", [s["id"] for s in w.sessions if s["outcome"] in REFUSALS], [])
    await w.finish(40)


async def start(w, step=8, tokens=(60, 180)):
    await w.bootstrap(2)
    await w.tiles(4, 3, cache=200000, step=step, position=0.005)
    gateways = await w.gateways(2)
    w.callers(gateways, 24, tokens=tokens)
    w.callers(["desk0"], 3, tokens=tokens)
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
    return tally
