"""The largest story."""

from asyncio import sleep
from random import Random

from judge.needs import is_verified

from .cast import Setting
from .story import Act, Story

# Two ways to tile the model, so that a lost span is often replaced by parts of others.
PINS = [(0, 6), (6, 12), (12, 18), (18, 24), (0, 8), (8, 16), (16, 24)]
# Room for about a third of the sessions.
SMALL_CACHE = 10_000


class Crowd(Story):
    """A hundred peers under hundreds of sessions."""

    setting = Setting(
        "seeded:24",
        blocks=24,
        pins=[PINS[n % len(PINS)] for n in range(92)],
        free_spans=(6,) * 12,
        bootstraps=3,
        gateways=2,
        step_ms=20,
        full_load=300,
    )
    must_meet = ("hole", "lone holder", "stall for capacity", "witness", "leaver", "old disk", "empty disk", "status")

    def start_load(self) -> None:
        self.start_callers(120, verifying=8)

    def acts(self) -> list[Act]:
        return [self.peers_fail, self.bootstraps_fail, self.gateways_fail, self.block_is_lost, self.hole_is_filled, self.one_holder_is_left]

    async def peers_fail(self) -> None:
        for how in ("kill", "pause", "cut", "mute", "term"):
            await self.harm(how, self.busiest(4))
            await sleep(2)
        # These are back before anyone can have forgotten them.
        bounced = self.busiest(6)
        await self.harm("kill", bounced)
        await self.restore_all(bounced)
        await sleep(9)
        await self.restore_all(self.peers)

    async def bootstraps_fail(self) -> None:
        founder, second, third = self.bootstraps
        await self.harm("kill", self.bootstraps)
        victims = self.busiest(6)
        await self.harm("kill", victims)
        await sleep(6)
        # Each is at once some newcomers' only way in, and must not tell them that the swarm is empty.
        for name, doors, wipe in ((founder, [], False), (second, [founder], True), (third, [founder], False)):
            await self.start(name, doors, wipe)
            await self.listening(name)
            for _ in range(3):
                self.spawn(self.generate(Random(self.dice.random()), [name]))
        await self.restore_all(victims)
        await sleep(3)

    async def gateways_fail(self) -> None:
        first, second = self.gateways
        await self.harm("kill", [first])
        await self.harm("cut", [second])
        await self.restore(first)
        await sleep(8)
        await self.restore(second)
        await self.harm("pause", [first])
        await sleep(4)
        await self.restore(first)
        await sleep(7)

    async def block_is_lost(self) -> None:
        """Nobody can move in. One holder comes back with room for all, then one with too little."""
        tight = self.begin("tight")
        holders = self.holding(9, self.pinned)
        await self.harm("kill", self.free)
        for number, peer in enumerate(holders):
            await self.harm(("kill", "pause", "cut")[number % 3], [peer])
        await sleep(12)
        roomy, small = holders[0], holders[3]
        await self.restore(roomy, wipe=True)
        await sleep(13)
        short = self.begin("short")
        await self.harm("kill", [roomy])
        await self.start(small, self.entrances(), cache=SMALL_CACHE)
        await sleep(18)
        await self.restore_all(self.peers)
        tight[1] = short[1] = self.w.now()
        await sleep(5)

    async def hole_is_filled(self) -> None:
        """Every holder of a block dies, and the free peers are left to notice."""
        tight = self.begin("tight")
        await self.harm("kill", self.holding(20, self.peers))
        await sleep(14)
        await self.restore_all(self.peers)
        tight[1] = self.w.now()
        # In a verified session that met a hole, one chain may be far ahead. The next act needs none such.
        verified = list(filter(is_verified, self.w.sessions))
        await self.wait_until(lambda: all(s["ended"] for s in verified), 60)

    async def one_holder_is_left(self) -> None:
        """Enough for ordinary sessions, and too few for verified ones. Nobody can move in."""
        tight = self.begin("tight")
        await self.harm("kill", self.free + self.holding(3, self.pinned)[1:])
        await sleep(15)
        self.closing.cancel()
        await self.restore_all(self.peers)
        tight[1] = self.w.now()
