#!/usr/bin/env python3
"""Holds a GPU to the CPU's tokens and digests, through a gateway, and times it.

    scripts/check-gpu.py 8b failover sanitizer
    scripts/check-gpu.py 70b speed

    failover   kills the GPU and CPU peers of one answer in turn, and then continues that answer beside others
    sanitizer  runs a peer under NVIDIA's compute-sanitizer
    speed      times one stream, 32 streams and a long prompt on one peer, and says where the time went

The model is scripts/random-checkpoint.py's, and is written to --folder: the 70B takes 42.5 GB. This needs only Python.
"""

import concurrent.futures
import contextlib
import importlib
import json
import os
import random
import re
import signal
import statistics
import subprocess
import tempfile
import threading
import time
import urllib.request
from pathlib import Path

import checking

checkpoints = importlib.import_module("random-checkpoint")
SHAPES = checkpoints.SHAPES


class Node:
    """One of our commands, which has said its first event of the kind `until`."""

    def __init__(self, swarm, args, until, wrapper=()):
        self.log = tempfile.NamedTemporaryFile("r", dir=swarm.folder)
        command = [*wrapper, swarm.relay, "--json", "--log", "relay_gpu=debug,relay=warn", *map(str, args)]
        with open(self.log.name, "a") as log:
            self.process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log, text=True)
        swarm.callback(self.kill)
        self.events = {}
        while until not in self.events:
            line = self.process.stdout.readline()
            assert line, self.log.read()
            if line.startswith("{"):
                event = json.loads(line)
                self.events[event["event"]] = event
        threading.Thread(target=self.process.stdout.read, daemon=True).start()

    def kill(self):
        self.process.kill()
        self.process.wait()

    def calls(self, kind):
        """The fields of each `span` or `head` that its GPU has computed since it was last asked."""
        lines = re.findall(rf" {kind} (.*)", re.sub(r"\x1b\[\d+m", "", Path(self.log.name).read_text()))
        seen, self.events[kind] = self.events.get(kind, 0), len(lines)
        calls = [{name: int(value) for name, value in re.findall(r"(\w+)=(\d+)", line)} for line in lines[seen:]]
        return [call for call in calls if call]


class Swarm(contextlib.ExitStack):
    def __init__(self, args, model):
        super().__init__()
        self.relay, self.folder, self.model, self.join = args.relay, args.folder, model, []
        self.blocks, self.vocabulary = SHAPES[args.shape][0], SHAPES[args.shape][-1]
        self.device, self.answers = args.device, []

    def serve(self, *flags, until="serving", wrapper=()):
        peer = Node(self, ["serve", "--model", self.model, "--priority", "normal", *self.join, *flags], until, wrapper)
        self.join = self.join or ["--join", peer.events["listening"]["address"]]
        return peer

    def start_gateway(self):
        flags = ["--model", self.model, "--device", self.device, "--http", "127.0.0.1:0", "--model-alias", "*"]
        self.gateway = Node(self, ["gateway", *self.join, *flags], "ready")

    def prompt(self, length):
        return random.choices(range(self.vocabulary), k=length)

    def stream(self, prompt, max_tokens, is_checked=True):
        """Yields each token with its time, and each route."""
        question = {"prompt": prompt, "max_tokens": max_tokens, "seed": len(prompt), "temperature": 0.8}
        body = json.dumps({**question, "model": "any", "stream": True}).encode()
        url = self.gateway.events["ready"]["http"] + "/v1/completions"
        tokens, digest = [], None
        with urllib.request.urlopen(urllib.request.Request(url, body, {"Content-Type": "application/json"}), timeout=300) as reply:
            for line in reply:
                if line.startswith(b": {") and (event := json.loads(line[2:]))["event"] == "route":
                    yield "route", [hop[0] for hop in event["chain"]]
                elif line.startswith(b"data: {"):
                    [choice] = json.loads(line[6:])["choices"]
                    digest = choice.get("digest", digest)
                    tokens += choice["token_ids"]
                    yield from (("token", time.monotonic()) for _ in choice["token_ids"])
        assert len(tokens) == max_tokens
        if is_checked:
            self.answers.append((question, tokens, digest))

    def times(self, prompt, max_tokens, is_checked=True):
        """When each token came, in seconds since the request."""
        start = time.monotonic()
        return [at - start for kind, at in self.stream(prompt, max_tokens, is_checked) if kind == "token"]

    def at_once(self, requests):
        with concurrent.futures.ThreadPoolExecutor(len(requests)) as pool:
            return list(pool.map(lambda request: self.times(*request), requests))

    def compare_with_cpu(self):
        lines = "".join(json.dumps({**question, "claimed": tokens}) + "\n" for question, tokens, _ in self.answers)
        command = [self.relay, "reference", "--quiet", "--device", "cpu", "--model", self.model]
        replies = subprocess.run(command, input=lines, stdout=subprocess.PIPE, text=True, check=True).stdout.splitlines()
        for (question, tokens, digest), known in zip(self.answers, map(json.loads, replies), strict=True):
            assert (tokens, digest) == (known["tokens"], known["digest"]), f"{digest} is not the CPU's {known['digest']}"
            print(f"{len(tokens)} tokens after {len(question['prompt'])}: digest {digest}, as on the CPU")


def failover(swarm):
    swarm.serve("--span", 0, until="listening")
    spans = [f"0..{swarm.blocks // 2}", f"{swarm.blocks // 2}..{swarm.blocks}"]
    # With the delay, the answer cannot be over before its peers are killed.
    serve = lambda hop, device: swarm.serve("--blocks", spans[hop], "--device", device, "--step-ms", 20 / swarm.blocks)
    chain = [serve(0, swarm.device), serve(1, swarm.device)]
    swarm.start_gateway()
    turns, prompt, tokens = [(0, "cpu"), (1, "cpu"), (0, swarm.device), (1, swarm.device)], swarm.prompt(50), 0
    for kind, route in swarm.stream(prompt, 120):
        if kind == "route":
            tokens = 0 if route == [peer.events["listening"]["peer"] for peer in chain] else -1000
        elif (tokens := tokens + 1) == 10 and turns:
            hop, device = turns.pop(0)
            chain[hop].kill()
            chain[hop] = serve(hop, device)
            print(f"killed the holder of {spans[hop]}; the next is on {chain[hop].events['offer']['device']}")
    assert not turns and tokens > 0, "the answer did not pass every peer"

    chain[0].calls("span")
    swarm.times(prompt + swarm.answers[0][1][:-1] + swarm.prompt(3), 4)
    rows = sum(call["rows"] for call in chain[0].calls("span"))
    assert rows < 64, f"a follow-up computed {rows} rows, so it reused no KV cache"
    swarm.at_once([(prompt + swarm.answers[0][1][:20] + swarm.prompt(length), 6) for length in (1, 9, 70)])


def sanitizer(swarm):
    report = swarm.folder / "sanitizer.log"
    peer = swarm.serve("--device", swarm.device, "--span", swarm.blocks, wrapper=["compute-sanitizer", "--log-file", report])
    swarm.start_gateway()
    swarm.at_once([(swarm.prompt(length), 4) for length in (3, 70, 130)])
    relay = peer.process.pid
    while children := "".join(path.read_text() for path in Path(f"/proc/{relay}/task").glob("*/children")).split():
        if b"\0sandbox\0" in Path(f"/proc/{children[-1]}/cmdline").read_bytes():
            break
        relay = int(children[-1])
    os.kill(relay, signal.SIGINT)
    peer.process.wait(60)
    print(report.read_text().strip())
    assert "ERROR SUMMARY: 0 errors" in report.read_text()


def speed(swarm):
    start = time.monotonic()
    peer = swarm.serve("--device", swarm.device, "--span", swarm.blocks)
    print(f"a peer serves after {time.monotonic() - start:.1f} s", *re.findall("compiling.*|offering.*", peer.log.read()), sep="\n    ")
    swarm.start_gateway()
    swarm.times(swarm.prompt(8), 8)
    # A CPU would take many minutes over a 70B's longer answers.
    is_checked = swarm.blocks < 80

    def account():
        for name, node, kind in [("blocks", peer, "span"), ("the peer's head", peer, "head"), ("the gateway's head", swarm.gateway, "head")]:
            if calls := node.calls(kind):
                rows, microseconds = ([call[field] for call in calls] for field in ("rows", "microseconds"))
                print(f"    {name}: {sum(microseconds) / 1e3:.0f} ms in {len(calls)} calls;",
                      f"the median has {statistics.median_low(rows)} rows, and takes {statistics.median(microseconds) / 1e3:.2f} ms")

    account()
    times = swarm.times(swarm.prompt(96), 65, is_checked)
    print(f"one stream, from 96 to 160 positions: {(times[-1] - times[0]) / 64 * 1e3:.1f} ms a token, {times[-1] * 1e3:.0f} ms in all")
    account()
    streams = swarm.at_once([(swarm.prompt(32), 192, is_checked and index < 2) for index in range(32)])
    first, last = max(times[0] for times in streams), min(times[-1] for times in streams)
    between, end = sum(first < at <= last for times in streams for at in times), max(times[-1] for times in streams)
    print(f"32 streams, from 32 to 224 positions: {between / (last - first):.0f} tokens/s while all run,",
          f"{32 * 192 / end:.0f} with their prompts, {end * 1e3:.0f} ms in all")
    account()
    print(f"a prompt of 2,000 tokens: the first token after {swarm.times(swarm.prompt(2000), 1, is_checked)[0]:.2f} s")
    account()


def write_model(shape, folder):
    path, checkpoint = folder / f"random-{shape}.gguf", checkpoints.Checkpoint(shape)
    if not path.exists() or path.stat().st_size != checkpoint.length:
        with open(path, "wb") as file:
            file.writelines(checkpoint.read(0, checkpoint.length))
    return path


def main():
    checks = {check.__name__: check for check in (failover, sanitizer, speed)}
    parser = checking.parser(__doc__, has_fixture=False)
    parser.add_argument("shape", choices=SHAPES)
    parser.add_argument("checks", choices=checks, nargs="+")
    parser.add_argument("--folder", type=Path, default=checking.ROOT / "target", help="where the model is written")
    parser.add_argument("--device", default="cuda", help="the GPU, as `relay serve` takes it")
    args = parser.parse_args()
    model = write_model(args.shape, args.folder)
    for name in args.checks:
        print(f"== {name}")
        with Swarm(args, model) as swarm:
            checks[name](swarm)
        swarm.compare_with_cpu()


if __name__ == "__main__":
    main()
