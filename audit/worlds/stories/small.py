"""Swarms of 3 to 20 peers, where one fault takes much of the swarm, and where peers are slow or sessions long."""

import asyncio
import time
from asyncio import sleep
from collections.abc import Sequence
from random import Random

import strangers
from judge.needs import Json
from world import route_of

from .cast import API_KEYS, Setting
from .story import Act, Story, short_request

HARMS = ("kill", "pause", "cut", "mute", "term")
THIRDS = [(0, 4), (4, 8), (8, 12)]
HALVES = [(0, 6), (6, 12)]


class SmallStory(Story):
    must_meet: Sequence[str] = ("repair", "hole", "leaver", "old disk", "empty disk", "session that outlived every node", "status")

    def acts(self) -> list[Act]:
        return [self.each_harm_in_turn, self.storm, self.swarm_restarts, self.power_cut]

    async def settle(self) -> None:
        """A peer that could reach nobody is started again, as its owner would."""
        deadline = self.w.now() + 30
        while not all(map(self.serves, self.peers)) and self.w.now() < deadline:
            for node in map(self.node, self.peers):
                if not node.alive and not node.address and (node.facts["error"] or [""])[0] == "unreachable":
                    await self.restore(node.name)
            await sleep(0.25)

    async def each_harm_in_turn(self) -> None:
        """Each lasts longer than the 10 s, so that only a repair keeps the promise."""
        for number, how in enumerate(HARMS):
            (peer,) = self.busiest(1)
            await self.harm(how, [peer])
            await sleep(12)
            await self.restore(peer, wipe=number > 0)
            await self.settle()
            await sleep(3)
        # These are back before anyone can have forgotten them.
        for wipe in (False, True):
            (peer,) = self.busiest(1)
            await self.harm("kill", [peer])
            await self.restore(peer, wipe)
            await self.settle()
            await sleep(4)

    async def storm(self) -> None:
        """Faults overlap, and may leave holes. Nobody is told to leave, as there may be nobody to hand over to."""
        harmed: list[str] = []
        for _ in range(14):
            if len(harmed) == 2:
                await self.restore(harmed.pop(self.dice.randrange(2)), wipe=self.dice.random() < 0.5)
            if victims := self.busiest(2):
                harmed.append(self.dice.choice(victims))
                await self.harm(self.dice.choice(HARMS[:-1]), harmed[-1:])
            await sleep(self.dice.uniform(0.3, 6))
        await self.restore_all(harmed)
        await self.settle()
        await sleep(10)

    async def swarm_restarts(self) -> None:
        """Only the clients stay. The nodes come back on their old disks without `--join`, the founder last."""
        names = self.bootstraps + self.peers
        await self.harm("kill", names)
        await sleep(15)
        for name in reversed(names):
            await self.start(name, doors=[])
            await sleep(0.2)
        await self.settle()
        await sleep(15)

    async def power_cut(self) -> None:
        """The gateways go too, and every second peer loses its disk."""
        await self.harm("kill", self.names)
        await sleep(3)
        await self.start(self.founder, doors=[])
        await self.listening(self.founder)
        await self.restore_all(self.names[1:])
        await self.settle()
        await sleep(15)


class Trio(SmallStory):
    """No bootstrap node: the founder serves, and fails, like the others."""

    setting = Setting("seeded:12", blocks=12, pins=[(0, 12)] * 3, bootstraps=0, step_ms=10, full_load=8)

    def start_load(self) -> None:
        self.start_callers(6, verifying=1)


class Friends(SmallStory):
    """Twenty peers that choose their own blocks."""

    setting = Setting("seeded:24", blocks=24, pins=[], free_spans=(4, 6, 8, 12) * 5, step_ms=10, full_load=24)

    def start_load(self) -> None:
        self.start_callers(16, verifying=2)

    def acts(self) -> list[Act]:
        return [self.strangers_attack, *super().acts()]

    async def strangers_attack(self) -> None:
        targets = [self.w.ips[name] for name in (self.founder, *self.busiest(4))]
        dice, key = Random(self.dice.random()), {"Authorization": f"Bearer {API_KEYS[0]}"}

        def lay() -> list[tuple[str, int]]:
            with strangers.siege(targets, self.w.ips[self.gateways[0]], dice, key) as answers:
                time.sleep(20)
            return list(answers)

        wrong = [answer for answer in await asyncio.to_thread(lay) if not 400 <= answer[1] < 500]
        self.w.expect("35", "a malformed request is not called the caller's error", wrong, [])


class Slow(SmallStory):
    """A token takes 1.8 to 3.6 s, which is longer than a failure detector might wait."""

    setting = Setting("seeded:12", blocks=12, pins=THIRDS * 2 + HALVES, step_ms=150, position_ms=1, slowness=(1, 2), full_load=4)
    tokens = (8, 20)

    def start_load(self) -> None:
        # Peers this slow can always be short of compute, so `capacity` and `busy` are not doubted here.
        self.begin("tight")
        self.start_callers(4)


class LongPrompts(Story):
    """6,000 positions take 36 s on each of three hops. Short sessions beside them keep all their promises."""

    setting = Setting("seeded:12", blocks=12, pins=THIRDS * 3, step_ms=5, position_ms=1.5, full_load=0)
    must_meet = ("prefill of over 30 s", "repair", "replay that was told")

    def acts(self) -> list[Act]:
        return [self.idle_swarm, self.prefill_is_harmed, self.long_session_is_harmed, self.standbys_die_too]

    async def ask(self, length: int, gateway: str | None = None, tokens: int = 8) -> Json:
        request = short_request(self.dice) | {"max_tokens": tokens}
        request["prompt"] = [self.dice.randrange(256) for _ in range(length)]
        return await self.ask_in_background(request, gateway)

    async def harm_hop(self, s: Json, place: int, how: str) -> None:
        if route := route_of(s):
            await self.harm(how, list(filter(self.is_up, self.named(route[place][0]))))

    async def finish(self, *sessions: Json) -> None:
        await self.wait_until(lambda: all(s["ended"] for s in sessions), 130)
        await self.restore_all(self.peers)
        self.w.expect("7", "a long prompt was not seen through", [s["id"] for s in sessions if s["outcome"] != "done"], [])

    async def idle_swarm(self) -> None:
        await self.finish(await self.ask(6000), await self.ask(6000, self.gateways[0]))
        self.begin("tight")
        self.start_callers(2)

    async def prefill_is_harmed(self) -> None:
        """One fault comes before the 30 s in which a session may still be refused, and one after."""
        s = await self.ask(6000, self.gateways[0])
        await sleep(15)
        await self.harm_hop(s, 1, "kill")
        await sleep(20)
        await self.harm_hop(s, 0, "pause")
        await self.finish(s)

    async def long_session_is_harmed(self) -> None:
        s = await self.ask(3000, tokens=200)
        await self.wait_until(lambda: len(s["tokens"]) >= 20 or s["ended"], 90)
        await self.harm_hop(s, -1, "cut")
        await self.finish(s)

    async def standbys_die_too(self) -> None:
        """All holders of the middle blocks restart, so that only a replay of 12 s can help."""
        s = await self.ask(2000, tokens=100)
        await self.wait_until(lambda: len(s["tokens"]) >= 5 or s["ended"], 90)
        holders = self.holding(5, self.peers)
        await self.harm("kill", holders)
        await self.restore_all(holders)
        await self.finish(s)


class LongAnswers(Story):
    """Nothing fails, but the KV caches cannot hold all that is asked. The swarm must refuse some, and starve none."""

    setting = Setting("seeded:12", blocks=12, pins=THIRDS, step_ms=0.5, cache_positions=4096, full_load=0)
    must_meet = ("refusal",)

    def start_load(self) -> None:
        self.begin("tight")

    def acts(self) -> list[Act]:
        return [self.answers_grow, self.newcomers_keep_coming]

    async def ask(self, tokens: int, gateway: str | None) -> Json:
        return await self.ask_in_background(short_request(self.dice, tokens=(tokens, tokens)), gateway)

    async def answers_grow(self) -> None:
        sessions = []
        for gateway in (None, None, self.gateways[0]):
            sessions.append(await self.ask(3000, gateway))
            await sleep(1)
        await self.wait_until(lambda: all(s["ended"] for s in sessions), 100)

    async def newcomers_keep_coming(self) -> None:
        for number in range(40):
            await self.ask(900, self.gateways[0] if number % 2 else None)
            await sleep(0.25)
