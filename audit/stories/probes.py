"""Promises that need no load, tried one by one on a small private swarm on loopback."""

import contextlib
import http.client
import json
import os
import random
import socket
import subprocess
import threading
import time

from network import home_at

from .record import now
from .story import Story, wait_until
from .swarm import World

MODEL = "seeded:24"
BLOCKS = 24
PROMPT = "a secret of the deep"
REQUEST = {"prompt": PROMPT, "max_tokens": 8, "seed": 5, "temperature": 0.8}
GENERATE = ["generate", PROMPT, "--max-tokens=8", "--seed=5", "--temperature=0.8"]
PATIENCE_S = 60


class Quiet(Story):
    """The probes start their own nodes, so this world's swarm is never started."""

    world = World(MODEL, blocks=BLOCKS, pins=[], full_load=0)
    must_meet = ["probe"]

    def tell(self):
        Probes(self.swarm.relay, self.swarm.out / "probes", self.record).try_all()
        self.record.add("rest", status={}, serving={}, still_open={})


class Probes:
    def __init__(self, relay, folder, record):
        self.relay, self.folder, self.record = os.path.abspath(relay), folder, record
        self.processes = []
        folder.mkdir()

    def try_all(self):
        self.run("key", "ours.key")
        self.run("key", "theirs.key")
        self.holder = ["serve", "--swarm-key=ours.key", f"--span={BLOCKS}", "--step-ms=1", "--cache-positions=4096"]
        self.address = self.start(*self.holder, f"--model={MODEL}", until="serving")["listening"]["address"]
        self.member = ["--swarm-key=ours.key", f"--join={self.address}"]
        self.gateway = self.start("gateway", *self.member, "--http=127.0.0.1:0", "--max-sessions=1", until="ready")
        self.private_swarm()
        self.command_line()
        self.api()
        self.access()
        self.second_holder()
        self.lost_witness()
        logs = "".join(path.read_text() for path in self.folder.glob("*.log"))
        self.expect("sessions are logged, and prompts are not", [bool(logs), PROMPT in logs], [True, False])
        for process in self.processes:
            process.kill()

    def private_swarm(self):
        join = f"--join={self.address}"
        self.expect("a member is served", self.generate(*self.member), self.reference())
        for whose, key in (("no key", []), ("another key", ["--swarm-key=theirs.key"])):
            for command in (GENERATE, ["status"], ["serve", "--span=1"]):
                ending = self.ending(*command, join, *key)
                self.expect(f"{command[0]} with {whose} is kept out", ending, [1, "unreachable"])
        key = (self.folder / "ours.key").read_bytes()
        failed = self.run("key", "ours.key")[0] != 0
        self.expect("a key is not overwritten", [failed, (self.folder / "ours.key").read_bytes() == key], [True, True])

    def command_line(self):
        self.expect("a node listens on loopback", "127.0.0.1" in self.address, True)
        variables = {"RELAY_JOIN": self.address, "RELAY_SWARM_KEY": "ours.key"}
        self.expect("variables stand for flags", self.generate(**variables), self.reference())
        self.expect("bad input exits with 2", self.ending("generate", "--ids=999999", *self.member), [2, "bad_input"])
        self.expect("one holder cannot verify", self.ending(*GENERATE, "--verify", *self.member), [4, "no_holder"])
        too_long = ["generate", PROMPT, "--max-tokens=5000"]
        self.expect("what no cache can hold is bad input", self.ending(*too_long, *self.member), [2, "bad_input"])
        large = ["generate", "x" * 2500, "--max-tokens=1000", *self.member]
        with self.launch(large, subprocess.DEVNULL) as first:
            next(line for line in first.stdout if json.loads(line)["event"] == "token")
            self.expect("no room exits with 3", self.ending(*large), [3, "busy"])
            first.communicate()

    def api(self):
        self.expect("an unstreamed answer is exact", self.complete(), self.reference())
        self.expect("so is one with logprobs", self.complete(logprobs=3), self.reference())
        messages = [{"role": "user", "content": PROMPT}]
        chat = self.complete("/v1/chat/completions", prompt=None, messages=messages)
        self.expect("so is a chat", chat, self.reference(prompt=messages))
        obeyed = {"presence_penalty": -2, "repetition_penalty": 1.5, "logit_bias": {"1": 5}, "min_p": 0.2}
        for field, value in obeyed.items():
            answer = self.reference(**{field: value})
            got = [self.complete(**{field: value}), answer != self.reference()]
            self.expect(f"{field} is obeyed, and changes the answer", got, [answer, True])
        self.expect("what no cache can hold is a 400", self.complete(max_tokens=5000), [400, "context_length_exceeded"])
        refused = {"n": 129, "best_of": 2, "typical_p": 0.5, "min_tokens": 3, "suffix": "."}
        for field, value in refused.items():
            self.expect(f"{field} is refused", self.complete(**{field: value}), [400, "bad_input"])
        self.expect("another model is a 404", self.complete(model="other"), [404, "model_not_found"])
        self.expect("one holder cannot verify for the API", self.complete(verify=True), [503, "no_holder"])
        with self.post(self.gateway, "/v1/completions", {**REQUEST, "max_tokens": 2000, "stream": True}):
            self.expect("--max-sessions is kept", self.complete(), [503, "busy"])

    def access(self):
        for header, value in (("Origin", "http://other.example"), ("Host", "other.example")):
            self.expect(f"another {header} is refused", self.complete(headers={header: value}), [403, "other_site"])
        self.gateway = self.start("gateway", *self.member, "--http=127.0.0.1:0", "--api-key=right", until="ready")
        for headers in ({}, {"Authorization": "Bearer wrong"}):
            self.expect("the API key is needed", self.complete(headers=headers), [401, "invalid_api_key"])

    def second_holder(self):
        with socket.create_server(("127.0.0.1", 0)) as free:
            where = free.getsockname()
        second = [*self.holder, "--data=second", "--listen={}:{}".format(*where)]
        address = self.start(*second, f"--join={self.address}", until="serving")["listening"]["address"]
        with contextlib.suppress(OSError), socket.create_connection(where) as stranger:
            stranger.sendall(random.Random(0).randbytes(2 << 20))
        verified = ["--verify", "--swarm-key=ours.key", f"--join={address}"]
        self.expect("two holders verify, after one was sent noise", self.generate(*verified), self.reference())
        self.processes[-1].terminate()
        self.expect("SIGTERM exits with 0", self.processes[-1].wait(PATIENCE_S), 0)
        self.start(*second, until="serving")
        self.expect("--data needs no --join the next time", self.generate(*verified), self.reference())

    def lost_witness(self):
        """Each chain is one peer, and they keep the same pace, so neither has much in hand when the other dies."""
        holder = ["serve", f"--blocks=0..{BLOCKS}", "--step-ms=10", f"--model={MODEL}"]
        join = "--join=" + self.start(*holder, until="serving")["listening"]["address"]
        self.start(*holder, join, until="serving")
        client = self.launch([*GENERATE[:2], "--max-tokens=60", *GENERATE[3:], "--verify", join], subprocess.DEVNULL)
        said = []

        def listen():
            for line in client.stdout:
                said.append({**json.loads(line), "t": now()})

        reader = threading.Thread(target=listen, daemon=True)
        reader.start()
        wait_until(lambda: sum(event["event"] == "token" for event in said) >= 5, PATIENCE_S)
        self.processes[-1].kill()
        killed = now()
        time.sleep(12)
        reasons = [event["reason"] for event in said if event["event"] == "stalled"]
        self.expect("a verified session with one holder waits under capacity", reasons[-1:], ["capacity"])
        alone_until = now()
        self.start(*holder, join, until="serving")
        back = now()
        reader.join(PATIENCE_S)
        tokens = [event for event in said if event["event"] == "token"]
        self.expect("it gets no token meanwhile", [e for e in tokens if killed + 2 < e["t"] < alone_until], [])
        self.expect("it resumes within 10 s", any(alone_until < e["t"] < back + 10 for e in tokens), True)
        self.expect("it is exact", [[e["id"] for e in tokens], said[-1].get("digest")], self.reference(max_tokens=60))

    def expect(self, promise, got, expected):
        self.record.add("probe", promise=promise, got=got, expected=expected)

    def launch(self, arguments, stderr, **variables):
        command = [self.relay, *arguments, "--json", "--quiet", "--threads=1", "--log=relay=debug"]
        environment = {**os.environ, **home_at(self.folder.resolve()), **variables}
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": stderr}
        return subprocess.Popen(command, cwd=self.folder, env=environment, text=True, **pipes)

    def start(self, *arguments, until):
        with open(self.folder / f"{len(self.processes)}.log", "w") as log:
            self.processes.append(self.launch(arguments, log))
        said = {}
        while until not in said:
            event = json.loads(self.processes[-1].stdout.readline())
            said[event["event"]] = event
        return said

    def run(self, *arguments, stdin="", **variables):
        process = self.launch(arguments, subprocess.DEVNULL, **variables)
        try:
            lines = process.communicate(stdin, PATIENCE_S)[0].splitlines()
        except subprocess.TimeoutExpired:
            process.kill()
            return "still running", []
        return process.returncode, [json.loads(line) for line in lines]

    def ending(self, *arguments):
        code, said = self.run(*arguments)
        return [code, *(event["code"] for event in said if event["event"] == "error")]

    def reference(self, **fields):
        (answer,) = self.run("reference", f"--model={MODEL}", stdin=json.dumps(REQUEST | fields) + "\n")[1]
        return [answer["tokens"], answer["digest"]]

    def generate(self, *flags, **variables):
        said = self.run(*GENERATE, *flags, **variables)[1]
        return [[e["id"] for e in said if e["event"] == "token"], *(e.get("digest", e) for e in said[-1:])]

    def post(self, gateway, path, body, headers=None):
        connection = http.client.HTTPConnection(gateway["ready"]["http"].removeprefix("http://"), timeout=PATIENCE_S)
        connection.request("POST", path, json.dumps(body), {"Connection": "close", **(headers or {})})
        return connection.getresponse()

    def complete(self, path="/v1/completions", headers=None, **fields):
        body = {name: value for name, value in (REQUEST | fields).items() if value is not None}
        with self.post(self.gateway, path, body, headers) as response:
            answer = json.load(response)
        if response.status != 200:
            return [response.status, answer["error"]["code"]]
        return [answer["choices"][0]["token_ids"], answer["choices"][0]["digest"]]
