"""Worlds whose peers and callers are behind home routers. Only the bootstrap nodes can be dialed, so they are the relays."""

from asyncio import sleep

from judge.limits import RELAY_LOSS_S

from .common import overlapping, world

# From outside only the `circuit` event of the next relay shows that a peer has noticed. Taking it is a few round trips, of no length here.
NEW_RELAY_S = 1


@world
async def routers(w):
    """Two holders of each block, behind routers of both kinds. Relays fail, routers get new addresses, and then peers fail."""
    await start(w, copies=2, is_punchable=lambda: w.random.random() < 0.5)
    for how in ("restart", "cut", "pause"):
        await harm_busiest_relay(w, how)
        await sleep(5)
    await w.harm("renumber", w.busiest(), 12)
    await w.harm("renumber", [next(n for n in reversed(w.nodes) if n.host == "desk0")], 15)
    await overlapping(w, 45, 6, keep=1)
    await w.finish(40)


@world
async def circuits(w):
    """One holder of each block, and no hole can be punched. Each relay that fails takes a holder's only way in with it."""
    await start(w, copies=1, is_punchable=lambda: False)
    for how in ("restart", "cut", "pause", "term-restart", "mute"):
        await harm_busiest_relay(w, how)
        await sleep(5)
    await w.harm("renumber", w.holders(5), 20)
    for how in ("cut", "power"):
        await w.harm(how, w.holders(w.random.randrange(w.n)), 12)
        await sleep(15)
    await w.finish(30)


async def start(w, copies, is_punchable):
    await w.bootstrap(3)
    for name in [f"p{i}" for i in range(3 * copies)] + ["gw0", "desk0"]:
        w.network.add_home(name, is_punchable())
    peers = await w.tiles(4, copies, cache=200000, position=0.005)
    gateways = await w.gateways(2)
    await sleep(3)
    assert all("circuit" in peer.said for peer in peers), "a peer behind a router has no relay"
    w.callers(gateways, 24, tokens=(60, 180))
    w.callers(["desk0"], 3, tokens=(60, 180))
    await sleep(10)


async def harm_busiest_relay(w, how):
    def guests(relay):
        return [peer for peer in w.live() if peer.said.get("circuit", {}).get("host") == relay.facts["peer"]]

    relay = max(w.live("boot"), key=lambda node: len(guests(node)))

    async def time_change(peer):
        start = w.now()
        while peer in guests(relay) and w.now() < start + 12:
            await sleep(0.05)
        w.expect_within("59", f"taking another relay, at `{how}`", start, w.now(), RELAY_LOSS_S + NEW_RELAY_S)

    for peer in guests(relay):
        peer.facts.setdefault("lost_relay", []).append(w.now())
        # A relay that is told to leave goes on answering for a while.
        if how != "term-restart":
            w.spawn(time_change(peer))
    await w.harm(how, [relay], 12)
