#!/usr/bin/env python3
"""Holds the gateway to clients and libraries that are too heavy for the ordinary tests.

    pip install anthropic langchain-openai litellm llm 'lm-eval[api]' torch transformers gguf accelerate
    cargo build --release
    scripts/check-clients.py [examples] [states] [steering] [speed]

examples  runs all of examples/ on a swarm with SmolLM2-135M-Instruct, and checks what they print
states    that swarm's hidden states and scores against those of transformers
steering  the same with vectors added and replaced, against forward hooks in transformers
speed     prefill, scoring, and each way to sample, on eight peers with an emulated compute delay
"""

import contextlib
import json
import os
import re
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.error
import urllib.request
from pathlib import Path

import numpy as np

import checking
from checking import ROOT, SMOLLM2
from relay_chain import Client

# What each example must print, as a regular expression.
EXAMPLES = {
    "curl.sh": "is Paris",
    "llm.sh": r'is Paris.*is Rome.*"is_capital": ?true',
    "chat.py": "is Paris.*is Rome",
    "tools.py": r'temperature_in\({"city": ?"Paris"}\).*14 degrees',
    "structured.py": r"Person\(name='Alice', age=31\)",
    "anthropic_sdk.py": "is Paris",
    "langchain_app.py": "Found: The capital of France.*= 5",
    "litellm_app.py": r"openai: [^\n]*Paris.*anthropic: [^\n]*Paris",
    "hidden_states.py": r"block 25.*' Paris' had a probability of 0\.[5-9]",
    "multiple_choice.py": "4 of 4 are right",
    "probe.py": "100% right",
    "steering.py": r"at 0\.5:[^\n]*(ocean|sea|beach).*patched: ' Rome",
    # Four rows of results, each with at least half of the answers right.
    "evaluate/run.sh": r"(\|capitals_\w+\|[^\n]*\|↑ *\| *(1|0\.[5-9])[^\n]*.*){4}",
}
TEXT = "Lanternfish rise from the deep each night to feed, and sink again at dawn. In 1969, 600 million people watched."
# Of a position's length, and of a log probability. transformers multiplies unrounded activations, and we round ours.
STATE_TOLERANCE, SCORE_TOLERANCE = 0.05, 0.1


def from_gguf(kind, **options):
    import transformers

    return getattr(transformers, kind).from_pretrained(SMOLLM2.parent, gguf_file=SMOLLM2.name, **options)


def examples(relay):
    with checking.gateway(relay, SMOLLM2) as url, tempfile.TemporaryDirectory() as scratch:
        from_gguf("AutoTokenizer").save_pretrained(scratch)
        path = os.pathsep.join([str(Path(sys.executable).parent), os.environ["PATH"]])
        settings = {"GATEWAY": url, "TOKENIZER": scratch, "HF_HOME": scratch, "HF_HUB_OFFLINE": "1"}
        environment = {**os.environ, **settings, "PATH": path, "PYTHONPATH": str(ROOT / "python")}
        for name, expected in EXAMPLES.items():
            command = [sys.executable] * name.endswith(".py") + [ROOT / "examples" / name]
            run = subprocess.run(command, env=environment, capture_output=True, text=True)
            assert run.returncode == 0 and re.search(expected, run.stdout, re.DOTALL), run.stdout + run.stderr
            print(f"{name} works")


def states(relay, changes=()):
    import torch

    with checking.gateway(relay, SMOLLM2) as url:
        client = Client(url)
        tokens = client.tokenize(TEXT)
        ours, scores = client.hidden_states(TEXT, interventions=changes), client.score(TEXT, interventions=changes)
    with torch.no_grad():
        model = from_gguf("AutoModelForCausalLM", dtype=torch.float32)
        checking.hook(model, changes)
        output = model(torch.tensor([tokens]), output_hidden_states=True)
    theirs = torch.cat(output.hidden_states[1:]).numpy()
    errors = np.linalg.norm(ours - theirs, axis=2) / np.linalg.norm(theirs, axis=2)
    score_error = np.abs(scores - output.logits[0].log_softmax(1).numpy()[range(len(scores)), tokens[1:]]).max()
    print(f"hidden states {ours.shape}: off by {np.median(errors):.2%} of their length, at most {errors.max():.2%}")
    print(f"log probabilities: off by at most {score_error:.3f}")
    assert errors.max() < STATE_TOLERANCE and score_error < SCORE_TOLERANCE


def steering(relay):
    vectors = np.random.default_rng(1).normal(0, 2, (4, 576)).tolist()
    states(relay, [
        {"block": 7, "add": vectors[0]},
        {"block": 14, "replace": vectors[1:3], "positions": [9, 3]},
        {"block": 20, "add": vectors[3], "from": 5},
    ])


def speed(relay):
    long_list = {"type": "array", "items": {"type": "boolean"}, "minItems": 100}
    requests = {
        "prefill 100 tokens": {"max_tokens": 1},
        "score them": {"max_tokens": 1, "echo": True, "logprobs": 1},
        "generate 40 more": {"max_tokens": 40},
        "the same with penalties": {"max_tokens": 40, "frequency_penalty": 0.5},
        "the same under a schema": {"max_tokens": 40, "response_format": {"type": "json_schema", "schema": long_list}},
    }
    with contextlib.ExitStack() as stack:
        start = lambda *args, until: stack.enter_context(checking.started(relay, *args, until=until))
        join = ["--join", start("serve", "--model", "seeded:96", "--span", 0, until="listening")["address"]]
        for first in range(0, 96, 12):
            delays = ["--step-ms", 2, "--position-ms", 0.04]
            start("serve", *join, "--blocks", f"{first}..{first + 12}", *delays, until="serving")
        url = start("gateway", *join, "--http", "127.0.0.1:0", until="ready")["http"]

        def seconds(fields):
            # A fresh prompt each time, so that no KV cache is reused.
            body = json.dumps({"prompt": list(os.urandom(100)), **fields}).encode()
            began = time.monotonic()
            urllib.request.urlopen(f"{url}/v1/completions", body).read()
            return time.monotonic() - began

        for name, fields in requests.items():
            try:
                print(f"{name}: {statistics.median(seconds(fields) for _ in range(3)):.2f} s")
            except urllib.error.HTTPError as refusal:
                print(f"{name}: refused with {refusal.code}")


def main():
    checks = {"examples": examples, "states": states, "steering": steering, "speed": speed}
    parser = checking.parser(__doc__, has_fixture=False)
    parser.add_argument("checks", nargs="*", default=list(checks), help="some of: " + ", ".join(checks))
    args = parser.parse_args()
    checking.fetch_smollm2()
    for name in args.checks:
        checks[name](args.relay)


if __name__ == "__main__":
    main()
