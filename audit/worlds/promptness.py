"""Worlds for the promises that are stricter than the 10 s."""

import asyncio
import platform
import re
from asyncio import sleep

from world import route_of

from .common import world
from .intruders import withstand

# "At once" names no figure. This is the time to miss a silent peer and a token's more, and under half of a cold replay in `standby`.
AT_ONCE_S = 3


@world
async def standby(w):
    """Four friends hold half of the model each. A replay takes over 7 s, so only a warm standby lets an answer go on at once."""
    await w.bootstrap()
    await w.tiles(6, 2, position=1)
    (gateway,) = await w.gateways()
    for how in ("restart", "power", "pause"):
        call = w.spawn(w.call(gateway, w.ask(260, 1200, plain=True), "it has had time for standbys"))
        await sleep(1)
        s = w.sessions[-1]
        while len(s["tokens"]) < 210 and not call.done():
            await sleep(0.1)
        used = w.random.choice(route_of(s))[0]
        await w.harm(how, [peer for peer in w.live() if peer.facts["peer"] == used], 10)
        await asyncio.wait([call], timeout=30)
        lo, hi = max(zip(s["times"], s["times"][1:]), key=lambda wait: wait[1] - wait[0])
        w.expect_within("13", f"the pause of an answer that has standbys, at `{how}`", lo, hi, AT_ONCE_S)
        await sleep(3)
    await w.finish(20)


@world
async def reconnect(w):
    """A machine that pings a peer hears nothing for 2 to 7.5 s, seven times. Each time its connection must soon carry the peer's answers again."""
    await w.bootstrap()
    (peer,) = await w.tiles(12, 1, step=2)
    w.callers(await w.gateways(), 4)
    release = tuple(int(number) for number in re.findall(r"\d+", platform.release())[:2])
    pinging = w.spawn(withstand(w, "outwait", [peer], harm=None, seconds=100))
    await sleep(3)
    for _ in range(7):
        # A longer cut ends the connection, and how soon the next comes is then up to the pinger.
        await w.cut(["stranger"], w.random.uniform(2, 7.5), way="deaf")
        await sleep(6)
    ends = [at - w.zero for at in (await pinging).get("silences ended", [])]
    for cut in w.cuts:
        end = min((at for at in ends if at > cut["sure1"]), default=w.now())
        w.expect_within("19", "a connection's silence after a cut", cut["t1"], end, 1 if release >= (6, 15) else 4)
    await w.finish(20)
