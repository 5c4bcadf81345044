#!/usr/bin/env python3
"""Times a real model's answers with drafts and without, on three peers and a client that are all 80 ms apart.

    cargo build --release
    hf download HuggingFaceTB/SmolLM2-1.7B-Instruct --exclude 'onnx/*' --local-dir large
    hf download HuggingFaceTB/SmolLM2-135M-Instruct --exclude 'onnx/*' --local-dir small
    scripts/measure-drafts.py --model large --draft none --draft small --draft lookup

Each node is a process with a network namespace of its own, and an equal share of the cores if there are enough. The script needs
/dev/net/tun and iproute2, and reaches no other network. Each prompt of draft-prompts.json is answered at temperature 0.8
with each drafter, and compared with the first, whose digest it must have. The pace is that from the first token to the last.
With `--round-trip-ms 0`, all nodes are on one machine, and share its cores. With `--verify` there are six peers, two for each block.
"""

import argparse
import contextlib
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parent.parent
sys.path.insert(0, str(ROOT / "tests"))
from internet import Internet

HOPS = 3


@dataclass
class Answer:
    digest: str
    first_token_s: float
    pace_ms: float
    tokens_a_trip: float
    rows_a_token: float


class Swarm:
    def __init__(self, args: argparse.Namespace, stack: contextlib.ExitStack) -> None:
        self.args, self.internet = args, Internet(args.round_trip_ms / 2)
        home = stack.enter_context(tempfile.TemporaryDirectory())
        stack.callback(self.internet.close)
        self.environment = {name: value for name, value in os.environ.items() if not name.startswith("RELAY_")}
        self.environment |= {"XDG_CACHE_HOME": home, "XDG_STATE_HOME": home, "RELAY_MODEL": args.model}
        self.client = self.internet.server()
        self.peers = HOPS * (2 if args.verify else 1)
        for index in range(self.peers):
            machine = self.internet.server() if args.round_trip_ms else self.client
            hop = index % HOPS
            blocks = f"{args.blocks * hop // HOPS}..{args.blocks * (hop + 1) // HOPS}"
            arguments = ["serve", "--blocks", blocks, "--listen", f"{machine.public_ip}:{7000 + index}"]
            for event in self.run(index, machine, arguments):
                if event["event"] == "listening":
                    self.environment.setdefault("RELAY_JOIN", event["address"])
                if event["event"] == "serving":
                    break

    def run(self, node: int, machine: Any, arguments: list[str]) -> Iterator[dict[str, Any]]:
        """Starts a command, and gives its events."""
        cores = sorted(os.sched_getaffinity(0))
        share = len(cores) // (self.peers + 1) if self.args.round_trip_ms else 0
        own = ",".join(map(str, cores[node * share :][:share] or cores))
        command = [*machine.prefix, "taskset", "-c", own, self.args.relay, "--json", "--quiet", *arguments]
        process = subprocess.Popen(command, env=self.environment, stdout=subprocess.PIPE)
        self.internet.processes.append(process)
        for event in map(json.loads, process.stdout or []):
            if event["event"] == "error":
                sys.exit(f"relay {arguments[0]}: {event}")
            yield event

    def answer(self, prompt: str, seed: int, draft: str) -> Answer:
        verify = "--verify" if self.args.verify else "--no-verify"
        flags = f"--chat {verify} --temperature 0.8 --seed {seed} --max-tokens {self.args.tokens}".split()
        self.environment["RELAY_DRAFT"] = draft
        events = [(time.monotonic(), it) for it in self.run(self.peers, self.client, ["generate", *flags, prompt])]
        routed = next(at for at, event in events if event["event"] == "route")
        times, (_, done) = [at for at, event in events if event["event"] == "token"], events[-1]
        count = len(times)
        pace_ms = 1000 * (times[-1] - times[0]) / (count - 1)
        trips, rows = done.get("trips", count), done.get("rows", count)
        return Answer(done["digest"], times[0] - routed, pace_ms, count / trips, rows / count)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--relay", default=ROOT / "target/release/relay", help="the binary to time")
    parser.add_argument("--model", required=True, help="the swarm's")
    parser.add_argument("--blocks", type=int, default=24, help="how many it has")
    parser.add_argument("--draft", action="append", required=True, help="as for relay; may repeat")
    parser.add_argument("--prompts", choices=["held_out", "tuning"], default="held_out")
    parser.add_argument("--tokens", type=int, default=100, help="the most in an answer")
    parser.add_argument("--round-trip-ms", type=float, default=80)
    parser.add_argument("--verify", action="store_true", help="have a second holder confirm each token")
    parser.add_argument("--seed", type=int, default=0, help="the first prompt's; each later one has the next")
    parser.add_argument("--every", type=int, default=1, metavar="N", help="take only the prompts whose seeds N divides")
    args = parser.parse_args()
    prompts = json.loads((ROOT / "scripts/draft-prompts.json").read_text())[args.prompts]
    answers: dict[str, list[Answer]] = {draft: [] for draft in args.draft}
    firsts = answers[args.draft[0]]
    with contextlib.ExitStack() as stack:
        swarm = Swarm(args, stack)
        for seed, prompt in enumerate(prompts, args.seed):
            if seed % args.every:
                continue
            for draft, own in answers.items():
                own.append(it := swarm.answer(prompt["text"], seed, draft))
                if it.digest != firsts[-1].digest:
                    sys.exit(f"{draft} has changed the answer to: {prompt['text']}")
                print(
                    f"{prompt['kind']}, {Path(draft).name}: {it.pace_ms:.1f} ms a token, {it.tokens_a_trip:.2f} a trip, "
                    f"{it.rows_a_token:.2f} rows each, first after {it.first_token_s:.2f} s, {it.digest}",
                    flush=True,
                )
    for draft, own in answers.items():
        gains = [first.pace_ms / it.pace_ms for first, it in zip(firsts, own, strict=True)]
        pace_ms, gain = statistics.median(it.pace_ms for it in own), statistics.median(gains)
        print(f"{Path(draft).name}: median {pace_ms:.1f} ms, {gain:.2f} times as fast ({min(gains):.2f} to {max(gains):.2f})")


if __name__ == "__main__":
    main()
