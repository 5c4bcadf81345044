"""Promises that need no load. All nodes run on the audit's own loopback."""

import asyncio
import contextlib
import json
import pathlib
import signal
import socket
from asyncio import sleep
from random import Random
from typing import Any

from judge.needs import Json
from network import OWN
from node import Node
from reference import reference

from .cast import Setting
from .story import Story

MODEL = "seeded:24"
BLOCKS = 24
PROMPT = "a secret of the deep"
REQUEST = {"prompt": PROMPT, "max_tokens": 8, "seed": 5, "temperature": 0.8}
GENERATE = ["generate", PROMPT, "--max-tokens=8", "--seed=5", "--temperature=0.8"]
PATIENCE_S = 60


class Probes(Story):
    """Promises that need no load, tried one by one on a small private swarm on loopback."""

    setting = Setting(MODEL, blocks=BLOCKS, pins=[], full_load=0)
    must_meet = ("probe",)

    async def tell(self) -> None:
        self.ours, self.theirs = (f"{self.w.folder}/{whose}.key" for whose in ("ours", "theirs"))
        await self.run("key", self.ours)
        await self.run("key", self.theirs)
        self.holder = ["serve", f"--swarm-key={self.ours}", f"--span={BLOCKS}", "--step-ms=1", "--cache-positions=4096"]
        self.address = (await self.launch(*self.holder, f"--model={MODEL}", until="serving"))[0].said["listening"]["address"]
        self.member = [f"--swarm-key={self.ours}", f"--join={self.address}"]
        await self.start_gateway("--max-sessions=1")
        for probe in (self.private_swarm, self.command_line, self.api, self.access, self.second_holder, self.lost_witness):
            await probe()
        logs = "".join(pathlib.Path(node.log).read_text() for node in self.w.nodes if node.args[0] in ("serve", "gateway"))
        self.expect("42", "sessions are logged, and prompts are not", [bool(logs), PROMPT in logs], [True, False])

    async def private_swarm(self) -> None:
        self.expect("68", "a member is served", await self.answer(*self.member), await self.reference())
        for whose, key in (("no key", []), ("another key", [f"--swarm-key={self.theirs}"])):
            for command in (GENERATE, ["status"], ["serve", "--span=1"]):
                ending = await self.ending(*command, f"--join={self.address}", *key)
                self.expect("68", f"{command[0]} with {whose} is kept out", ending, [1, "unreachable"])
        before = pathlib.Path(self.ours).read_bytes()
        failed = (await self.run("key", self.ours))[0] != 0
        self.expect("49", "a key is not overwritten", [failed, pathlib.Path(self.ours).read_bytes() == before], [True, True])

    async def command_line(self) -> None:
        self.expect("58", "a node listens on loopback", "127.0.0.1" in self.address, True)
        variables = {"RELAY_JOIN": self.address, "RELAY_SWARM_KEY": self.ours}
        self.expect("45", "variables stand for flags", await self.answer(variables=variables), await self.reference())
        self.expect("46", "bad input exits with 2", await self.ending("generate", "--ids=999999", *self.member), [2, "bad_input"])
        self.expect("23", "one holder cannot verify", await self.ending(*GENERATE, "--verify", *self.member), [4, "no_holder"])
        too_long = ["generate", PROMPT, "--max-tokens=5000"]
        self.expect("6", "what no cache can hold is bad input", await self.ending(*too_long, *self.member), [2, "bad_input"])
        large = ["generate", "x" * 2500, "--max-tokens=1000", *self.member]
        first, _ = await self.launch(*large, until="token")
        self.expect("46", "no room exits with 3", await self.ending(*large), [3, "busy"])
        await first.reader

    async def api(self) -> None:
        self.expect("31", "an unstreamed answer is exact", await self.complete(), await self.reference())
        self.expect("31", "so is one with logprobs", await self.complete({"logprobs": 3}), await self.reference())
        messages = [{"role": "user", "content": PROMPT}]
        chat = await self.complete({"prompt": None, "messages": messages}, path="/v1/chat/completions")
        self.expect("31", "so is a chat", chat, await self.reference(prompt=messages))
        obeyed = {"presence_penalty": -2, "repetition_penalty": 1.5, "logit_bias": {"1": 5}, "min_p": 0.2}
        for field, value in obeyed.items():
            answer = await self.reference(**{field: value})
            got = [await self.complete({field: value}), answer != await self.reference()]
            self.expect("29", f"{field} is obeyed, and changes the answer", got, [answer, True])
        self.expect("6", "what no cache can hold is a 400", await self.complete({"max_tokens": 5000}), [400, "context_length_exceeded"])
        for field, value in {"n": 129, "best_of": 2, "typical_p": 0.5, "min_tokens": 3, "suffix": "."}.items():
            self.expect("30", f"{field} is refused", await self.complete({field: value}), [400, "bad_input"])
        self.expect("35", "another model is a 404", await self.complete({"model": "other"}), [404, "model_not_found"])
        self.expect("23", "one holder cannot verify for the API", await self.complete({"verify": True}), [503, "no_holder"])
        body = json.dumps({**REQUEST, "max_tokens": 2000, "stream": True})
        reader, writer = await asyncio.open_connection(*self.w.current["gateway"].http)
        writer.write(f"POST /v1/completions HTTP/1.1\r\nHost: localhost\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode())
        await reader.readline()
        self.expect("39", "--max-sessions is kept", await self.complete(), [503, "busy"])
        writer.close()

    async def access(self) -> None:
        for header, value in (("Origin", "http://other.example"), ("Host", "other.example")):
            self.expect("40", f"another {header} is refused", await self.complete(headers={header: value}), [403, "other_site"])
        await self.start_gateway("--api-key=right")
        for headers in ({}, {"Authorization": "Bearer wrong"}):
            self.expect("40", "the API key is needed", await self.complete(headers=headers), [401, "invalid_api_key"])

    async def second_holder(self) -> None:
        where = ("127.0.0.1", 4001)
        second = [*self.holder, f"--data={self.w.folder}/second", "--listen={}:{}".format(*where)]
        peer, _ = await self.launch(*second, f"--join={self.address}", until="serving")
        with contextlib.suppress(OSError), socket.create_connection(where) as stranger:
            await asyncio.to_thread(stranger.sendall, Random(0).randbytes(2 << 20))
        verified = ["--verify", f"--swarm-key={self.ours}", f"--join={peer.address}"]
        self.expect("67", "two holders verify, after one was sent noise", await self.answer(*verified), await self.reference())
        peer.end("term", signal.SIGTERM)
        await asyncio.wait([peer.reader], timeout=PATIENCE_S)
        self.expect("18", "SIGTERM exits with 0", peer.facts["exit"], 0)
        await self.launch(*second, until="serving")
        self.expect("54", "--data needs no --join the next time", await self.answer(*verified), await self.reference())

    async def lost_witness(self) -> None:
        """Each chain is one peer, and they keep the same pace, so neither has much in hand when the other dies."""
        holder = ["serve", f"--blocks=0..{BLOCKS}", "--step-ms=10", f"--model={MODEL}"]
        join = f"--join={(await self.launch(*holder, until='serving'))[0].address}"
        second, _ = await self.launch(*holder, join, until="serving")
        client, said = await self.launch(*GENERATE[:2], "--max-tokens=60", *GENERATE[3:], "--verify", join)
        await self.wait_until(lambda: sum(event["event"] == "token" for event in said) >= 5, PATIENCE_S)
        second.end("kill", signal.SIGKILL)
        killed = self.w.now()
        await sleep(12)
        reasons = [event["reason"] for event in said if event["event"] == "stalled"]
        self.expect("23", "a verified session with one holder waits under capacity", reasons[-1:], ["capacity"])
        alone_until = self.w.now()
        await self.launch(*holder, join, until="serving")
        back = self.w.now()
        await asyncio.wait([client.reader], timeout=PATIENCE_S)
        tokens = [event for event in said if event["event"] == "token"]
        self.expect("23", "it gets no token meanwhile", [e for e in tokens if killed + 2 < e["at"] < alone_until], [])
        self.expect("23", "it resumes within 10 s", any(alone_until < e["at"] < back + 10 for e in tokens), True)
        self.expect("21", "it is exact", [[e["id"] for e in tokens], said[-1].get("digest")], await self.reference(max_tokens=60))

    def expect(self, promise: str, claim: str, got: object, expected: object) -> None:
        self.w.expect(promise, f"untrue: {claim}", got, expected)

    async def launch(self, *args: str, until: str | None = None, variables: dict[str, str] | None = None) -> tuple[Node, list[Json]]:
        """The list goes on taking the node's events."""
        node: Any = Node(self.w, "probe", "command", OWN, [*args, "--quiet", "--log=relay=debug"])
        said: list[Json] = []
        node.variables, node.on_event = variables or {}, lambda event, at: said.append({**event, "at": at})
        await node.start()
        await self.wait_until(lambda: until is None or until in node.said, PATIENCE_S, 0.01)
        return node, said

    async def start_gateway(self, flag: str) -> None:
        node, _ = await self.launch("gateway", *self.member, "--http=127.0.0.1:0", flag, until="ready")
        self.w.current["gateway"] = node
        self.w.current["gateway"].http = ("127.0.0.1", int(node.said["ready"]["http"].rpartition(":")[2]))

    async def run(self, *args: str, variables: dict[str, str] | None = None) -> tuple[int | None, list[Json]]:
        node, said = await self.launch(*args, variables=variables)
        await asyncio.wait([node.reader], timeout=PATIENCE_S)
        node.end("kill", signal.SIGKILL)
        return node.facts["exit"], said

    async def ending(self, *args: str) -> list[object]:
        code, said = await self.run(*args)
        return [code, *(event["code"] for event in said if event["event"] == "error")]

    async def reference(self, **fields: object) -> list[object]:
        (answer,) = await asyncio.to_thread(reference, self.w.relay, MODEL, [REQUEST | fields])
        return [answer["tokens"], answer["digest"]]

    async def answer(self, *flags: str, variables: dict[str, str] | None = None) -> list[object]:
        _, said = await self.run(*GENERATE, *flags, variables=variables)
        return [[e["id"] for e in said if e["event"] == "token"], *(e.get("digest", e) for e in said[-1:])]

    async def complete(self, fields: Json | None = None, path: str = "/v1/completions", headers: Json | None = None) -> list[object]:
        body = {name: value for name, value in (REQUEST | (fields or {})).items() if value is not None}
        status, answer = await self.w.request("gateway", path, body, headers=headers, timeout=PATIENCE_S)
        return [answer["choices"][0]["token_ids"], answer["choices"][0]["digest"]] if status == 200 else [status, answer["error"]["code"]]
