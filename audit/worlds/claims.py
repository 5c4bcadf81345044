"""Answers that are no sessions of the record, and are held to the reference when their world ends."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import Any

from judge.needs import Json
from reference import reference
from world import World

from .common import overlapping


class Claims:
    def __init__(self, w: World) -> None:
        self.w = w
        self.all: list[tuple[str, str, Any, Json, Callable[[Json], Any]]] = []

    async def post(self, gateway: str, path: str, body: Json) -> Any:
        """None if it failed, which breaks a promise."""
        status, answer = await self.w.request(gateway, path, body)
        self.w.expect("28", f"{path} fails although every block is held", status == 200 or answer, True)
        return answer if status == 200 else None

    def add(self, promise: str, what: str, got: Any, request: Json, part_of: Callable[[Json], Any]) -> None:
        """What a caller `got` must be that `part_of` the reference's answer to the `request`."""
        self.all.append((promise, what, got, request, part_of))

    async def settle(self) -> None:
        answers = await asyncio.to_thread(reference, self.w.relay, self.w.model, [claim[3] for claim in self.all])
        for (promise, what, got, request, part_of), answer in zip(self.all, answers, strict=True):
            self.w.expect(promise, f"{what} is not the reference's", got, part_of(answer))
            self.w.probes[-1]["ask"] = request
        if not self.all:
            self.w.errors.append("no answer came that could be held to the reference")


async def ask_through_faults(w: World, askers: int, ask: Callable[[], Awaitable[None]]) -> None:
    """A minute of overlapping faults that leave every block held."""

    async def keep_asking() -> None:
        while w.loading:
            await ask()
            await asyncio.sleep(0.2)

    tasks = [w.spawn(keep_asking()) for _ in range(askers)]
    await asyncio.sleep(6)
    await overlapping(w, 60, 3, keep=1)
    w.loading = False
    _, hanging = await asyncio.wait(tasks, timeout=65)
    w.expect("B3", "requests hang in a whole swarm", len(hanging), 0)
    await w.finish(40)


def proof(answer: Json) -> list[Any]:
    return [answer.get("token_ids", answer.get("tokens")), answer["digest"]]
