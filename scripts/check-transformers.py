#!/usr/bin/env python3
"""Checks the seeded model against Hugging Face transformers, which shares no code with it.

    pip install torch transformers
    cargo build --release
    scripts/check-transformers.py [--write]

transformers loads the folder that `relay export` writes. Its greedy tokens must be those of
`relay reference`, and its logits those of the fixture, which `cargo test` holds our own logits to.
Its hidden states are a second fixture, which tests/test_research.py holds a swarm's to.
With forward hooks they are a third, for tests/test_steering.py.
torch is too heavy for the ordinary tests, hence the fixtures. `--write` records them anew.
"""

import json
import subprocess
import tempfile

import torch
from transformers import AutoModelForCausalLM

import checking
from checking import ROOT

FIXTURE = ROOT / "crates/model/tests/fixtures/transformers.jsonl"
STATES_FIXTURE = ROOT / "tests/hidden_states.json"
STEERED_FIXTURE = ROOT / "tests/steered_states.json"
VECTORS = [[(i * step % 17 - 8) / 8 for i in range(32)] for step in (3, 5, 7, 11)]
INTERVENTIONS = [
    {"block": 1, "add": VECTORS[0], "from": 1},
    {"block": 3, "replace": VECTORS[1:3], "positions": [2, 0]},
    {"block": 7, "add": VECTORS[3]},
]
MODEL = "seeded:96"
TOKENS = [(i * i + 7 * i) % 251 for i in range(1000)]
# The start, both sides of a vector's and of a cache page's edge, and a long context.
POSITIONS = [0, 1, 15, 16, 63, 64, 999]
TOLERANCE = 2e-4


def logits(model, tokens):
    with torch.no_grad():
        return model(torch.tensor([tokens])).logits[0]


def check_greedy_tokens(model, relay):
    prompt = TOKENS[:20]
    request = json.dumps({"prompt": prompt, "seed": 0, "temperature": 0, "max_tokens": 200})
    answer = subprocess.check_output([relay, "reference", "--model", MODEL], input=request + "\n", text=True)
    ours = json.loads(answer)["tokens"]
    theirs = logits(model, prompt + ours[:-1])[len(prompt) - 1 :].argmax(dim=1).tolist()
    assert ours == theirs, f"greedy tokens differ:\n{ours}\n{theirs}"
    print(f"{len(ours)} greedy tokens agree")


def write_fixture(rows):
    lines = [{"model": MODEL, "tokens": TOKENS}]
    lines += [{"position": p, "logits": [round(x, 5) for x in rows[p].tolist()]} for p in POSITIONS]
    FIXTURE.write_text("".join(json.dumps(line, separators=(",", ":")) + "\n" for line in lines))


def check_fixture(rows):
    _, *lines = map(json.loads, FIXTURE.read_text().splitlines())
    error = max((rows[line["position"]] - torch.tensor(line["logits"])).abs().max() for line in lines)
    assert error < TOLERANCE, f"logits are up to {error} from the fixture"
    print(f"logits are within {error:.1e} of the fixture")


def load(relay, name):
    with tempfile.TemporaryDirectory() as folder:
        subprocess.check_call([relay, "export", "--model", name, folder])
        model, loading = AutoModelForCausalLM.from_pretrained(folder, output_loading_info=True)
    assert not any(loading.values()), f"the folder did not load cleanly: {loading}"
    return model


def check_states_fixture(model, write, path=STATES_FIXTURE, **steering):
    checking.hook(model, steering.get("interventions", []))
    tokens = TOKENS[:4]
    with torch.no_grad():
        states = torch.cat(model(torch.tensor([tokens]), output_hidden_states=True).hidden_states[1:])
    if write:
        fixture = {"tokens": tokens, **steering, "hidden_states": states.double().round(decimals=5).tolist()}
        path.write_text(json.dumps(fixture, separators=(",", ":")) + "\n")
    error = (states - torch.tensor(json.loads(path.read_text())["hidden_states"])).abs().max()
    assert error < TOLERANCE, f"hidden states are up to {error} from the fixture"
    print(f"hidden states are within {error:.1e} of the fixture")


def main():
    args = checking.parser(__doc__).parse_args()

    check_states_fixture(load(args.relay, "seeded:8"), args.write)
    check_states_fixture(load(args.relay, "seeded:8"), args.write, STEERED_FIXTURE, interventions=INTERVENTIONS)
    model = load(args.relay, MODEL)
    check_greedy_tokens(model, args.relay)
    rows = logits(model, TOKENS)
    if args.write:
        write_fixture(rows)
    check_fixture(rows)


if __name__ == "__main__":
    main()
