"""Callers who come back. KV cache is reused across turns, edits and regenerations, but never across API keys."""

import json
import random
import subprocess
from time import sleep

from .clients import RETRY_S
from .record import events, now
from .small import HALVES, THIRDS, SmallStory
from .swarm import API_KEYS, World

SCHEMA = {
    "type": "object",
    "properties": {"name": {"type": "string", "maxLength": 24}, "glows": {"type": "boolean"}},
    "required": ["name", "glows"],
    "additionalProperties": False,
}
CONSTRAINTS = [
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

    must_meet = SmallStory.must_meet + ["repair under a penalty", "repair under a schema", "repair of reused KV cache"]

    def start_load(self):
        seats = [(gateway, key) for gateway in self.swarm.gateways for key in API_KEYS]
        for number, seat in enumerate(seats * self.callers_of_each_key):
            self.load.spawn(self.talk, random.Random(f"{self.load.seed} talker {number}"), *seat)

    def talk(self, dice, gateway, key):
        past = []
        while not self.load.closing.wait(dice.choice(self.think_s)):
            past = past or self.opening(dice)
            request = self.turn(past, dice) | dice.choice(CONSTRAINTS)
            request |= {"seed": dice.randrange(2**32), "temperature": dice.choice([0, 0.8, 1.3])}
            hang_up_after, verify = dice.choice([None] * 7 + [3]), dice.random() < 0.05
            session = self.load.ask_gateway(request, gateway, key, verify, hang_up_after)
            if events(session, "token"):
                past = self.go_on(past, session, dice)
            else:
                self.load.closing.wait(RETRY_S)


class Conversations(Talkers):
    """Prompts are token ids, so that an edit can fall on any position. The caches soon fill with finished turns."""

    world = World(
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
    think_s = [0, 0, 0.2, 1, 4]

    def acts(self):
        return [self.eavesdroppers_guess, *super().acts()]

    def opening(self, dice):
        """All keys use the same few system prompts, and a new one comes into use every 20 s."""
        system = random.Random(f"{dice.randrange(2)} {now() // 20}")
        return [system.randrange(256) for _ in range(system.choice([64, 200]))] + self.words(dice)

    def words(self, dice):
        return [dice.randrange(256) for _ in range(dice.choice(LENGTHS))]

    def turn(self, past, dice):
        return {"prompt": past, "max_tokens": dice.choice([1, 20, 40, 64])}

    def go_on(self, past, session, dice):
        whole = past + [token["id"] for token in events(session, "token")]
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

    def eavesdroppers_guess(self):
        """Others send the very prompt that one caller has just sent, and then some do so at the same moment."""
        first, second = self.swarm.gateways
        owner, *others = API_KEYS
        tight = self.record.add("tight")
        request = {"prompt": [self.dice.randrange(256) for _ in range(2500)], "max_tokens": 4, "seed": 1}
        request["temperature"] = 0
        self.load.ask_gateway(request, first, owner)
        self.load.ask_gateway(request | {"prompt": request["prompt"] + [1, 2]}, first, owner)
        self.load.ask_gateway(request, first, others[0])
        self.load.ask_gateway(request, second, owner)
        self.load.ask_generate(request, self.swarm.entrances())
        for key in API_KEYS:
            self.load.spawn(self.load.ask_gateway, request | {"prompt": request["prompt"][:1000][::-1]}, second, key)
        sleep(5)
        tight["until"] = now()


class Checkpoint(Talkers):
    """SmolLM2, which only the founder has on disk: a peer that comes back must check or fetch its weights."""

    world = World(
        "SmolLM2",
        blocks=30,
        pins=[(0, 10), (10, 20), (20, 30), (0, 15), (15, 30), (0, 30)],
        step_ms=3,
        cache_positions=8192,
        full_load=2,
    )
    callers_of_each_key = 1
    think_s = [0, 0.5, 2]

    def acts(self):
        return [self.terminal_chat, self.disks_rot, *super().acts()]

    def opening(self, dice):
        return [{"role": "user", "content": dice.choice(QUESTIONS)}]

    def turn(self, past, dice):
        return {"messages": past, "max_tokens": dice.randint(20, 48)}

    def go_on(self, past, session, dice):
        whole = past + [{"role": "assistant", "content": session["text"]}]
        moves = [whole + self.opening(dice)] * 3 + [past, past[:-1] + self.opening(dice)]
        return dice.choice(moves) if len(whole) < 7 else []

    def disks_rot(self):
        """Each comes back with a bit flipped in every 100 KB of its weights."""
        for peer in self.busiest(2):
            peer.kill()
            large = [path for path in peer.disk.rglob("*") if path.is_file() and path.stat().st_size > 1e6]
            self.expect("a volunteer keeps its weights in --data", bool(large), True)
            for path in large:
                content = bytearray(path.read_bytes())
                content[50_000::100_000] = bytes(byte ^ 4 for byte in content[50_000::100_000])
                path.write_bytes(content)
            peer.restore()
            self.settle()
            sleep(3)

    def terminal_chat(self):
        """`relay chat` from a pipe. Between turns, a peer of the last chain comes back without its KV cache."""
        flags = ["--temperature=0", "--max-tokens=24", "--no-history", "--quiet"]
        command = self.swarm.command(self.swarm.callers, "chat", *flags, join=self.swarm.entrances())
        messages = []
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as chat:
            for question in QUESTIONS[:4]:
                messages = messages + [{"role": "user", "content": question}]
                request = {"messages": messages, "max_tokens": 24, "temperature": 0}
                session = self.load.begin("chat", request, join=[self.swarm.founder.name], verify=False)
                print(question, file=chat.stdin, flush=True)
                while not events(session, "done", "error") and (line := chat.stdout.readline()):
                    session["events"].append(json.loads(line) | {"t": now()})
                session["ended"] = now()
                if not events(session, "done"):
                    break
                answer = "".join(token["text"] for token in events(session, "token"))
                messages = messages + [{"role": "assistant", "content": answer}]
                used = self.dice.choice(events(session, "route")[-1]["chain"])[0]
                for peer in self.swarm.peers:
                    if peer.peer == used:
                        peer.kill()
                        peer.restore()
                self.settle()
            chat.stdin.close()
