"""Callers who come back. KV cache is reused across turns, edits and regenerations, but never across API keys."""

import asyncio
import os
import pathlib
import subprocess
from asyncio import sleep
from collections.abc import Sequence
from random import Random
from typing import Any

from judge.needs import Json
from node import Node
from world import route_of

from .cast import API_KEYS, Setting
from .small import HALVES, THIRDS, SmallStory
from .story import RETRY_S, Act

SCHEMA = {
    "type": "object",
    "properties": {"name": {"type": "string", "maxLength": 24}, "glows": {"type": "boolean"}},
    "required": ["name", "glows"],
    "additionalProperties": False,
}
CONSTRAINTS: list[Json] = [
    {},
    {},
    {"presence_penalty": 1.5, "frequency_penalty": 0.5},
    {"repetition_penalty": 1.3, "min_p": 0.05},
    {"logit_bias": {"101": 4, "243": -100}, "top_k": 20},
    {"response_format": {"type": "json_schema", "json_schema": {"name": "fish", "schema": SCHEMA}}},
]
# Around the powers of two at which a cache is likely to be paged.
LENGTHS = [1, 2, 15, 16, 17, 31, 32, 33, 63, 64, 65, 127, 128, 129]
QUESTIONS = ["What is a lanternfish?", "Why is the sea salty?", "Name a squid.", "Tell me more.", "¿Qué es un pez? 🐟"]


class Talkers(SmallStory):
    """A subclass says how a conversation opens, what a turn asks, and how the caller goes on from an answer."""

    must_meet = (*SmallStory.must_meet, "repair under a penalty", "repair under a schema", "repair of reused KV cache")
    callers_of_each_key: int
    think_s: Sequence[float]

    def opening(self, dice: Random) -> list[Any]:
        raise NotImplementedError

    def turn(self, past: list[Any], dice: Random) -> Json:
        raise NotImplementedError

    def go_on(self, past: list[Any], s: Json, dice: Random) -> list[Any]:
        raise NotImplementedError

    def start_load(self) -> None:
        seats = [(gateway, key) for gateway in self.gateways for key in API_KEYS]
        for number, seat in enumerate(seats * self.callers_of_each_key):
            self.spawn(self.talk(Random(f"{self.w.seed} talker {number}"), *seat))

    async def talk(self, dice: Random, gateway: str, key: str) -> None:
        past: list[Any] = []
        while await self.goes_on(dice.choice(self.think_s)):
            past = past or self.opening(dice)
            request = self.turn(past, dice) | dice.choice(CONSTRAINTS)
            request |= {"seed": dice.randrange(2**32), "temperature": dice.choice([0, 0.8, 1.3])}
            hang_up, verify = dice.choice([None] * 7 + [3]), dice.random() < 0.05
            s = await self.ask_gateway(request, gateway, key, verify, hang_up)
            if s["tokens"]:
                past = self.go_on(past, s, dice)
            else:
                await self.goes_on(RETRY_S)


class Conversations(Talkers):
    """Prompts are token ids, so that an edit can fall on any position. The caches soon fill with finished turns."""

    setting = Setting(
        "seeded:12",
        blocks=12,
        pins=THIRDS * 2 + HALVES * 2,
        gateways=2,
        step_ms=5,
        position_ms=0.1,
        cache_positions=30_000,
        full_load=8,
    )
    callers_of_each_key = 4
    think_s = (0, 0, 0.2, 1, 4)

    def acts(self) -> list[Act]:
        return [self.eavesdroppers_guess, *super().acts()]

    def opening(self, dice: Random) -> list[int]:
        """All keys use the same few system prompts, and a new one comes into use every 20 s."""
        system = Random(f"{dice.randrange(2)} {self.w.now() // 20}")
        return [system.randrange(256) for _ in range(system.choice([64, 200]))] + self.words(dice)

    def words(self, dice: Random) -> list[int]:
        return [dice.randrange(256) for _ in range(dice.choice(LENGTHS))]

    def turn(self, past: list[int], dice: Random) -> Json:
        return {"prompt": past, "max_tokens": dice.choice([1, 20, 40, 64])}

    def go_on(self, past: list[int], s: Json, dice: Random) -> list[int]:
        whole: list[int] = past + s["tokens"]
        # Where the last prompt ended, where the answer did, at the edge of a page, or anywhere.
        places = [len(past) - 1, len(past), len(whole) - 1, len(whole) // 64 * 64 - dice.randrange(2)]
        place = min(max(1, dice.choice([*places, dice.randrange(len(whole))])), len(whole) - 1)
        moves = [
            whole + self.words(dice),
            whole + self.words(dice),
            whole,
            past,
            whole[:place],
            whole[:place] + self.words(dice),
            whole[:place] + [whole[place] ^ 1] + whole[place + 1 :],
            whole[dice.choice(LENGTHS) :],
        ]
        return dice.choice(moves) if len(whole) < 700 else []

    async def eavesdroppers_guess(self) -> None:
        """Others send the very prompt that one caller has just sent, and then some do so at the same moment."""
        first, second = self.gateways
        owner, *others = API_KEYS
        tight = self.begin("tight")
        request: Json = {"prompt": [self.dice.randrange(256) for _ in range(2500)], "max_tokens": 4, "seed": 1, "temperature": 0}
        await self.ask_gateway(request, first, owner)
        await self.ask_gateway(request | {"prompt": request["prompt"] + [1, 2]}, first, owner)
        await self.ask_gateway(request, first, others[0])
        await self.ask_gateway(request, second, owner)
        await self.ask_generate(request, self.entrances())
        for key in API_KEYS:
            self.spawn(self.ask_gateway(request | {"prompt": request["prompt"][:1000][::-1]}, second, key))
        await sleep(5)
        tight[1] = self.w.now()


class Checkpoint(Talkers):
    """SmolLM2, which only the founder has on disk: a peer that comes back must check or fetch its weights."""

    setting = Setting(
        os.environ.get("SMOLLM2", "SmolLM2"),
        blocks=30,
        pins=[(0, 10), (10, 20), (20, 30), (0, 15), (15, 30), (0, 30)],
        step_ms=3,
        cache_positions=8192,
        full_load=2,
    )
    callers_of_each_key = 1
    think_s = (0, 0.5, 2)

    def acts(self) -> list[Act]:
        return [self.terminal_chat, self.disks_rot, *super().acts()]

    def opening(self, dice: Random) -> list[Json]:
        return [{"role": "user", "content": dice.choice(QUESTIONS)}]

    def turn(self, past: list[Json], dice: Random) -> Json:
        return {"messages": past, "max_tokens": dice.randint(20, 48)}

    def go_on(self, past: list[Json], s: Json, dice: Random) -> list[Json]:
        whole = past + [{"role": "assistant", "content": s["text"]}]
        moves = [whole + self.opening(dice)] * 3 + [past, past[:-1] + self.opening(dice)]
        return dice.choice(moves) if len(whole) < 7 else []

    async def disks_rot(self) -> None:
        """Each comes back with a bit flipped in every 100 KB of its weights."""
        for peer in self.busiest(2):
            await self.harm("kill", [peer])
            large = [path for path in pathlib.Path(self.disk(peer)).rglob("*") if path.is_file() and path.stat().st_size > 1e6]
            self.w.expect("54", "a volunteer did not keep its weights in --data", bool(large), True)
            for path in large:
                await asyncio.to_thread(flip_bits, path)
            await self.restore(peer)
            await self.settle()
            await sleep(3)

    async def terminal_chat(self) -> None:
        """`relay chat` from a pipe. Between turns, a peer of the last chain comes back without its KV cache."""
        flags = ["--temperature=0", "--max-tokens=24", "--no-history", "--quiet", *self.joins(self.entrances())]
        chat = Node(self.w, "callers", "generate", self.w.machine("callers"), ["chat", *flags])
        chat.stdin = subprocess.PIPE
        await chat.start()
        assert chat.process.stdin
        messages: list[Json] = []
        for question in QUESTIONS[:4]:
            messages = messages + [{"role": "user", "content": question}]
            s = self.w.follow(chat, {"messages": messages, "max_tokens": 24, "temperature": 0}, "chat", doors=[self.founder])
            chat.process.stdin.write(f"{question}\n".encode())
            while not s["outcome"] and chat.alive:
                await sleep(0.05)
            if s["outcome"] != "done":
                break
            messages = messages + [{"role": "assistant", "content": s["text"]}]
            for peer in self.named(self.dice.choice(route_of(s))[0]):
                await self.harm("kill", [peer])
                await self.restore(peer)
            await self.settle()
        chat.process.stdin.close()


def flip_bits(path: pathlib.Path) -> None:
    content = bytearray(path.read_bytes())
    content[50_000::100_000] = bytes(byte ^ 4 for byte in content[50_000::100_000])
    path.write_bytes(content)
