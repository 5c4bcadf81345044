#!/usr/bin/env python3
"""Times what drafts cost on one machine: `relay up` with each drafter, all on the same cores.

    cargo build --release
    scripts/measure-local-drafts.py --model HuggingFaceTB/SmolLM2-360M-Instruct --draft none --draft lookup

The swarms answer each prompt of draft-prompts.json in turn, at temperature 0.8, and the order changes with each round. The pace is that
from the first token to the last. CPU time is that of all a swarm's processes in the same interval. The script needs Linux.
"""

import argparse
import contextlib
import json
import os
import statistics
import subprocess
import sys
import time
import urllib.request
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))


@dataclass
class Answer:
    text: str
    seconds: float
    cpu_s: float
    tokens: float
    rows: float


class Swarm:
    def __init__(self, args: argparse.Namespace, draft: str, stack: contextlib.ExitStack) -> None:
        flags = ["--model", args.model, "--peers", str(args.peers), "--draft", draft, "--http", "127.0.0.1:0"]
        command = [args.relay, "--json", "--quiet", "up", *flags]
        process = stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE))
        stack.callback(process.terminate)
        self.draft, self.pids = draft, [process.pid]
        self.answers: list[Answer] = []
        for event in map(json.loads, process.stdout or []):
            if event["event"] == "started":
                self.pids.append(event["pid"])
            if event["event"] == "ready":
                self.url = event["http"]
                return
        sys.exit("relay up has ended")

    def cpu_s(self) -> float:
        fields = [Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in self.pids]
        return sum(int(it[11]) + int(it[12]) for it in fields) / os.sysconf("SC_CLK_TCK")

    def counts(self) -> tuple[float, float]:
        """The tokens so far, and the rows. Only sessions with a drafter count trips."""
        with HTTP.open(f"{self.url}/metrics") as page:
            metrics = dict(line.rsplit(" ", 1) for line in page.read().decode().splitlines())
        names = ["tokens", "trip_tokens", "trip_rows"]
        tokens, trip_tokens, trip_rows = (float(metrics[f"relay_gateway_{name}_total"]) for name in names)
        return tokens, tokens + trip_rows - trip_tokens

    def answer(self, prompt: str, seed: int, most_tokens: int) -> Answer:
        messages = [{"role": "user", "content": prompt}]
        body = {"messages": messages, "seed": seed, "temperature": 0.8, "max_tokens": most_tokens, "stream": True}
        headers = {"Content-Type": "application/json"}
        request = urllib.request.Request(f"{self.url}/v1/chat/completions", json.dumps(body).encode(), headers)
        before, text, start = self.counts(), "", (0.0, 0.0)
        with HTTP.open(request) as stream:
            for line in stream:
                if line.startswith(b"data: {"):
                    if not text:
                        start = time.monotonic(), self.cpu_s()
                    text += json.loads(line[6:])["choices"][0]["delta"].get("content") or ""
        seconds, cpu_s, after = time.monotonic() - start[0], self.cpu_s() - start[1], self.counts()
        return Answer(text, seconds, cpu_s, after[0] - before[0], after[1] - before[1])


def compare(firsts: list[Answer], own: list[Answer]) -> str:
    gains = [first.seconds / it.seconds for first, it in zip(firsts, own, strict=True)]
    tokens = sum(it.tokens for it in own)
    return (
        f"{statistics.median(gains):.2f} times as fast at the median ({min(gains):.2f} to {max(gains):.2f}); a token took "
        f"{1000 * sum(it.seconds for it in own) / tokens:.1f} ms, {1000 * sum(it.cpu_s for it in own) / tokens:.1f} ms of CPU "
        f"and {sum(it.rows for it in own) / tokens:.3f} rows"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--relay", default=ROOT / "target/release/relay", help="the binary to time")
    parser.add_argument("--model", required=True, help="the swarm's")
    parser.add_argument("--peers", type=int, default=12, help="as for relay up")
    parser.add_argument("--draft", action="append", required=True, help="as for relay; may repeat")
    parser.add_argument("--prompts", choices=["held_out", "tuning"], default="held_out")
    parser.add_argument("--tokens", type=int, default=100, help="the most in an answer")
    parser.add_argument("--rounds", type=int, default=3, help="each with another seed")
    args = parser.parse_args()
    prompts = json.loads((ROOT / "scripts/draft-prompts.json").read_text())[args.prompts]
    with contextlib.ExitStack() as stack:
        swarms = [Swarm(args, draft, stack) for draft in args.draft]
        for seed in range(args.rounds):
            for prompt in prompts:
                for swarm in swarms[seed % len(swarms) :] + swarms[: seed % len(swarms)]:
                    swarm.answers.append(swarm.answer(prompt["text"], seed, args.tokens))
                if len({swarm.answers[-1].text for swarm in swarms}) > 1:
                    sys.exit(f"a drafter has changed the answer to: {prompt['text']}")
    firsts, count = swarms[0].answers, len(prompts)
    for swarm in swarms:
        for nth, prompt in enumerate(prompts):
            print(f"{swarm.draft}, {prompt['kind']}: {compare(firsts[nth::count], swarm.answers[nth::count])}")
        print(f"{swarm.draft}, all: {compare(firsts, swarm.answers)}")


if __name__ == "__main__":
    main()
