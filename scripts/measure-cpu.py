#!/usr/bin/env python3
"""Times one stream, eight streams and a prefill on one peer and a gateway, and then on llama-server with the same cores.

    cargo build --release
    taskset -c 0-3 scripts/measure-cpu.py --model model.gguf --llama-server PATH

Build llama-server for this CPU: a packaged one may use none of its vector instructions.
Both get the same requests to /v1/completions, whose prompts are random tokens. A stream has a prompt of 4, and its rate includes
the time to its first token. The prefill has 512. Neither side's time counts loading the model, or a first request that warms it.
"""

import argparse
import contextlib
import os
import random
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor

import checking

STREAMS, SHORT_PROMPT, LONG_PROMPT = 8, 4, 512


def measure(url: str, args: argparse.Namespace, **more: object) -> str:
    draw = random.Random(args.seed)

    def rate(streams: int, prompt_tokens: int, max_tokens: int, counted: str) -> float:
        def ask(prompt: list[int]) -> int:
            answer, _ = checking.post(f"{url}/v1/completions", prompt=prompt, max_tokens=max_tokens, temperature=0, **more)
            return int(answer["usage"][counted])

        prompts = [draw.choices(range(300, 4000), k=prompt_tokens) for _ in range(streams)]
        began = time.perf_counter()
        with ThreadPoolExecutor(streams) as pool:
            return sum(pool.map(ask, prompts)) / (time.perf_counter() - began)

    rate(1, SHORT_PROMPT, 4, "completion_tokens")
    one, many = (rate(streams, SHORT_PROMPT, args.tokens, "completion_tokens") for streams in (1, STREAMS))
    prefill = rate(1, LONG_PROMPT, 1, "prompt_tokens")
    return f"one stream {one:.1f}, {STREAMS} streams {many:.1f}, prefill {prefill:.1f} tokens a second"


def main() -> None:
    parser = checking.parser(__doc__, has_fixture=False)
    parser.add_argument("--model", required=True, help="a GGUF file, if llama-server is to read it")
    parser.add_argument("--llama-server", help="without it, only relay is timed")
    parser.add_argument("--tokens", type=int, default=32, help="the most in a stream")
    parser.add_argument("--seed", type=int, default=0, help="of the prompts")
    args = parser.parse_args()
    with contextlib.ExitStack() as stack:
        data = stack.enter_context(tempfile.TemporaryDirectory())
        # Random weights repeat themselves, so drafts would hit far more often than on any real text.
        flags = ["--model", args.model, "--peers", 1, "--http", "127.0.0.1:0", "--draft", "none"]
        os.environ |= {"XDG_CACHE_HOME": data, "XDG_STATE_HOME": data}
        ready = stack.enter_context(checking.started(args.relay, "up", *flags, until="ready"))
        print(f"relay: {measure(ready['http'], args)}", flush=True)
    if args.llama_server:
        with contextlib.ExitStack() as stack:
            threads, context = len(os.sched_getaffinity(0)), STREAMS * 2 * LONG_PROMPT
            url = checking.start_llama_server(stack, args.llama_server, threads, context, STREAMS, args.model)
            # It refuses to return a stray byte, which is what these tokens of scripts/random-checkpoint.py are.
            stray_bytes = [[token, False] for token in range(128, 256)]
            print(f"llama-server: {measure(url, args, logit_bias=stray_bytes)}")


if __name__ == "__main__":
    main()
