"""What all stories share. Sleeps are how long a fault lasts; each act begins only once the load is full."""

import asyncio
from asyncio import sleep
from collections import Counter
from collections.abc import Awaitable, Callable, Sequence
from random import Random

from judge.needs import Json, is_verified
from world import World, route_of

from .cast import API_KEYS, Cast

RAMP_S, RETRY_S, STATUS_EVERY_S = 12, 3, 5
Act = Callable[[], Awaitable[None]]


def short_request(dice: Random, tokens: tuple[int, int] = (20, 60)) -> Json:
    return {
        "prompt": [dice.randrange(256) for _ in range(dice.choice([1, 8, 30, 120]))],
        "max_tokens": dice.randint(*tokens),
        "seed": dice.randrange(2**32),
        "temperature": dice.choice([0, 0.8, 1.3]),
        "top_k": dice.choice([0, 0, 20]),
        "top_p": dice.choice([1, 1, 0.9]),
    }


class Story(Cast):
    """A subclass gives the `setting`, `start_load`, the `acts`, and what the record `must_meet` to count as whole."""

    must_meet: Sequence[str] = ()
    # The length of its callers' answers.
    tokens = (20, 60)

    def __init__(self, w: World) -> None:
        super().__init__(w)
        self.dice, self.all_verify = Random(w.seed), False
        self.callers: list[asyncio.Task[object]] = []
        # Once it is cancelled, nobody asks again.
        self.closing: asyncio.Future[None] = asyncio.Future()
        w.story.update(tight=[], short=[], acts=[], is_told=False, must_meet=self.must_meet)
        w.story.update(full_load=self.setting.full_load)

    def start_load(self) -> None:
        """By default the first act finds an idle swarm."""

    def acts(self) -> list[Act]:
        raise NotImplementedError

    async def tell(self) -> None:
        for name in self.names:
            await self.start(name, self.entrances())
            await self.listening(name)
        await self.wait_until(lambda: all(map(self.serves, self.peers)), 30)
        self.start_load()
        self.spawn(self.ask_status())
        for act in self.acts():
            await self.wait_until(lambda: len(self.streaming()) >= self.setting.full_load, 40)
            figures = {"open": len(self.streaming()), "peers": sum(map(self.serves, self.peers))}
            self.w.story["acts"].append({"name": act.__name__, "at": self.w.now(), **figures})
            await act()
            await self.wait_until(lambda: all(map(self.serves, self.peers)), 10)
        await self.come_to_rest()

    def begin(self, kind: str) -> list[float | None]:
        """A spell in which room or compute may be `tight`, or the KV caches are surely `short`. It has no end until it is given one."""
        self.w.story[kind].append(spell := [self.w.now(), None])
        return spell

    def spawn(self, work: Awaitable[object]) -> None:
        self.callers.append(self.w.spawn(work))

    async def goes_on(self, after_s: float) -> bool:
        await asyncio.wait([self.closing], timeout=after_s)
        return not self.closing.done()

    async def ask_status(self) -> None:
        while await self.goes_on(STATUS_EVERY_S):
            await self.status()

    def start_callers(self, callers: int, verifying: int = 0) -> None:
        """So many for each door: `relay generate`, and every gateway."""
        self.all_verify, doors = not callers, [None, *self.gateways]
        for number, gateway in enumerate(doors * callers):
            self.spawn(self.call(Random(f"{self.w.seed} {number}"), gateway))
        for number, gateway in enumerate(doors * verifying):
            self.spawn(self.call(Random(f"{self.w.seed} verifying {number}"), gateway, verify=True))

    async def call(self, dice: Random, gateway: str | None, verify: bool = False) -> None:
        pause = dice.uniform(0, RAMP_S)
        while await self.goes_on(pause):
            if gateway:
                hang_up = dice.choice([None] * 19 + [5])
                s = await self.ask_gateway(short_request(dice, self.tokens), gateway, verify=verify, hang_up=hang_up)
            else:
                s = await self.generate(dice, [*self.entrances(), dice.choice(self.peers)], verify)
            pause = 0 if s["tokens"] else dice.uniform(0.5, 1.5) * RETRY_S

    def generate(self, dice: Random, doors: list[str], verify: bool = False) -> Awaitable[Json]:
        patience = dice.choice([600] * 19 + [6])
        return self.ask_generate(short_request(dice, self.tokens), doors, verify, patience)

    async def ask_generate(self, request: Json, doors: list[str], verify: bool = False, patience: int = 600) -> Json:
        s: Json = await self.w.generate("callers", {**request, "verify": verify}, flags=["--stall-timeout", f"{patience}s", "--quiet"], doors=doors)
        return s

    async def ask_gateway(self, request: Json, gateway: str, key: str = API_KEYS[0], verify: bool = False, hang_up: int | None = None) -> Json:
        s: Json = await self.w.call(gateway, {**request, "verify": verify}, key=key, hang_up=hang_up)
        return s

    async def ask_in_background(self, request: Json, gateway: str | None = None) -> Json:
        """Returns the session while it is still running."""
        self.spawn(self.ask_gateway(request, gateway) if gateway else self.ask_generate(request, self.entrances()))
        await sleep(0)
        s: Json = next(s for s in self.w.sessions if s["ask"].get("prompt") is request["prompt"])
        return s

    def streaming(self) -> list[Json]:
        """Verified sessions come on top of a full load, unless there are no others."""
        return [s for s in self.w.sessions if s["ended"] is None and s["tokens"] and is_verified(s) == self.all_verify]

    def busiest(self, count: int) -> list[str]:
        hops = Counter(hop[0] for s in self.streaming() for hop in route_of(s))
        return sorted(filter(self.is_up, self.peers), key=lambda name: -hops[self.node(name).facts["peer"]])[:count]

    async def come_to_rest(self) -> None:
        self.closing.cancel()
        await self.wait_until(lambda: all(caller.done() for caller in self.callers), 120)
        await sleep(2)
        held = {name: await self.metric(name, "relay_gateway_open_sessions") for name in self.gateways}
        held |= {name: await self.metric(name, "relay_peer_hops") for name in filter(self.is_up, self.peers)}
        self.w.expect("37", "sessions that have ended are still held", {name: count for name, count in held.items() if count}, {})
        serving, listed = [self.node(name) for name in filter(self.is_up, self.pinned)], await self.status()
        self.w.expect("48", "`status` lacks serving peers", [n.name for n in serving if listed.get(n.facts["peer"]) != n.blocks], [])
