#!/usr/bin/env python3
"""Times short follow-ups to a conversation of 7,000 tokens with SmolLM2-135M, in turn with llama-server on the same cores.

    cargo build --release
    taskset -c 0-3 scripts/measure-follow-up.py --llama-server PATH

Two peers hold half of the model each. At the end one is killed and replaced, and the next turn must be exact.
"""

import contextlib
import json
import os
import random
import statistics
import subprocess
import tempfile
import time
import urllib.request

import checking
from checking import SMOLLM2, post

HISTORY_TOKENS, NEW_TOKENS, TURNS = 7000, 24, 15


def main():
    parser = checking.parser(__doc__, has_fixture=False)
    parser.add_argument("--llama-server", required=True)
    args, threads = parser.parse_args(), len(os.sched_getaffinity(0))
    checking.fetch_smollm2()
    with contextlib.ExitStack() as stack:
        def start(*arguments, until):
            """The process, and its events up to the first of the kind `until`."""
            command = [args.relay, "--json", "--quiet", *map(str, arguments), "--model", SMOLLM2]
            process, events = subprocess.Popen(command, stdout=subprocess.PIPE), {}
            stack.callback(process.kill)
            while until not in events:
                event = json.loads(process.stdout.readline())
                events[event["event"]] = event
            return process, events

        def serve(blocks, *more):
            disk = stack.enter_context(tempfile.TemporaryDirectory())
            return start("serve", "--blocks", blocks, "--threads", threads, "--data", disk, *more, until="serving")

        join = ["--join", serve("0..15")[1]["listening"]["address"]]
        second, _ = serve("15..30", *join)
        gateway = start("gateway", "--http", "127.0.0.1:0", *join, until="ready")[1]["ready"]["http"]
        llama = checking.start_llama_server(stack, args.llama_server, threads, 8192, 1)
        model = json.load(urllib.request.urlopen(f"{gateway}/v1/models"))["data"][0]["id"]

        def ours(prompt, count):
            answer, seconds = post(f"{gateway}/v1/completions", model=model, prompt=prompt, max_tokens=count, temperature=0)
            return answer["choices"][0], seconds

        draw = random.Random(1)
        prompt, turns = draw.choices(range(1000, 40000), k=HISTORY_TOKENS), []
        for _ in range(1 + TURNS):
            answer, seconds = ours(prompt, 1)
            turns.append((seconds, post(f"{llama}/completion", prompt=prompt, n_predict=1, temperature=0)[1]))
            prompt += answer["token_ids"] + draw.choices(range(1000, 40000), k=NEW_TOKENS)
            time.sleep(0.5)
        for name, (first, *rest) in zip(["relay", "llama-server"], zip(*turns)):
            print(f"{name}: the first turn {first:.1f} s, a follow-up {statistics.median(rest):.3f} s "
                  f"({min(rest):.3f} to {max(rest):.3f})")

        second.kill()
        serve("15..30", *join)
        answer, seconds = ours(prompt, 8)
        question = json.dumps({"prompt": prompt, "max_tokens": 8, "temperature": 0})
        command = [args.relay, "--json", "--quiet", "reference", "--model", SMOLLM2, "--threads", str(threads)]
        assert answer["digest"] == json.loads(subprocess.check_output(command, input=question, text=True))["digest"]
        print(f"after a kill: {seconds:.1f} s, and the digest is the reference's")


if __name__ == "__main__":
    main()
