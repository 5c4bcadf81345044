"""Peers that compute wrongly, beside sessions that are all verified."""

import asyncio
from asyncio import sleep
from collections.abc import Callable

from lies import Weights
from node import Node

from .cast import Setting
from .small import HALVES, THIRDS
from .story import Act, Story, short_request


class Liars(Story):
    """All callers verify. Five peers hold each block, so two may lie and a third chain still be found."""

    setting = Setting("seeded:12", blocks=12, pins=THIRDS * 3 + HALVES * 2, step_ms=10, full_load=8)
    must_meet = ("liar that was named", "witness")

    def start_load(self) -> None:
        self.weights = Weights(self.w.relay, self.w.model, f"{self.w.folder}/weights")
        self.start_callers(0, verifying=6)

    def acts(self) -> list[Act]:
        return [self.lasting_lies, self.passing_lies, self.liar_and_crash, self.ordinary_session_is_lied_to]

    async def corrupt(self, name: str) -> Callable[[], None]:
        """Makes one weight wrong by about 1%, unlike any other liar's. Returns what puts it right again."""
        peer = self.node(name)
        self.w.lies.append({"peer": peer.facts["peer"], "at": self.w.now()})
        self.w.faults.append([self.w.now(), "lie", [name], None])
        block, factor = self.dice.randrange(*peer.blocks), self.dice.uniform(1.005, 1.02)
        cure: Callable[[], None] = await asyncio.to_thread(self.weights.corrupt, peer.process.pid, block, factor)
        return cure

    async def lasting_lies(self) -> None:
        for count in (1, 2):
            cures = [await self.corrupt(peer) for peer in self.busiest(count)]
            await sleep(15)
            for cure in cures:
                cure()
            await sleep(5)

    async def passing_lies(self) -> None:
        """Each is over in about one step, so the liar may well pass its exam."""
        for _ in range(5):
            cure = await self.corrupt(*self.busiest(1))
            await sleep(0.1)
            cure()
            await sleep(8)

    async def liar_and_crash(self) -> None:
        liar, victim = self.busiest(2)
        cure = await self.corrupt(liar)
        await self.harm("kill", [victim])
        await sleep(15)
        cure()
        await self.restore(victim)
        await sleep(5)

    async def ordinary_session_is_lied_to(self) -> None:
        """It cannot be exact, so it is not among the record's sessions: once the liar's hop is replayed, it must end in an error."""
        request = short_request(self.dice, tokens=(200, 200))
        flags = ["--ids=" + ",".join(map(str, request.pop("prompt"))), *(f"--{k.replace('_', '-')}={v}" for k, v in request.items())]
        client = await Node(self.w, "callers", "command", "callers", ["generate", *flags, *self.joins(self.entrances())]).start()
        await self.wait_until(lambda: "token" in client.said, 30)
        (liar,) = self.named(client.said["route"]["chain"][-1][0])
        await self.corrupt(liar)
        await sleep(2)
        await self.harm("kill", [liar])
        await asyncio.wait([client.reader], timeout=60)
        endings = [client.said[kind].get("code", kind) for kind in ("done", "error") if kind in client.said]
        self.w.expect("25", "a lie that was replayed did not end an ordinary session", endings, ["failed"])
