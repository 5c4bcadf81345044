"""Steering and patching on a running swarm."""

import json
from pathlib import Path

import numpy as np
import pytest
from harness import MODEL, as_float32, reference
from relay_chain import Add, Client, RelayError, Replace

PROMPT = list(b"Lanternfish rise at night. " * 3)
VECTORS = np.random.default_rng(1).normal(size=(4, 32)).astype(np.float32)
CHANGES = [
    {"block": 3, "add": VECTORS[0].tolist(), "from": 2},
    {"block": 5, "replace": VECTORS[1:3].tolist(), "positions": [len(PROMPT) - 1, 4]},
    {"block": 7, "add": VECTORS[3].tolist()},
]


def test_hidden_states_are_those_of_the_same_hooks_in_transformers(gateway):
    # Recorded by scripts/check-transformers.py.
    theirs = json.loads(Path(__file__).with_name("steered_states.json").read_text())
    ours = Client(gateway.url).hidden_states(theirs["tokens"], interventions=theirs["interventions"])
    assert np.abs(ours - theirs["hidden_states"]).max() < 1e-4


def test_every_method_takes_arrays_and_gives_the_single_machine_runs_result(gateway):
    client = Client(gateway.url)
    changes = [Add(3, VECTORS[0], start=2), Replace(5, VECTORS[1:3], np.array([-1, 4])), Add(-1, VECTORS[3])]
    expected = reference(PROMPT, 0, interventions=CHANGES, echo=True, logprobs=True, hidden_states=list(range(8)))
    states = client.hidden_states(PROMPT, interventions=changes)
    assert states.tolist() == as_float32(expected["hidden_states"]) and np.array_equal(states[5, 4], VECTORS[2])
    assert client.score(PROMPT).tolist() != client.score(PROMPT, interventions=changes).tolist() == as_float32(expected["logprobs"][1:])
    expected = reference(PROMPT, 8, interventions=CHANGES[:1], embedding="mean")
    assert client.embed([PROMPT], interventions=changes[:1]).tolist() == as_float32([expected["embedding"]])
    assert client.generate(PROMPT, 8, temperature=0, interventions=changes[:1]) == bytes(expected["tokens"]).decode(errors="replace")


def test_only_the_same_changes_share_a_prefix(gateway):
    prompt, seen = [9, *PROMPT], []
    for changes in [[], CHANGES, CHANGES[:2], CHANGES, []]:
        answer = json.load(gateway.post(prompt=prompt, max_tokens=5, temperature=0, interventions=changes))
        assert answer["digest"] == reference(prompt, 5, interventions=changes)["digest"]
        assert (answer["usage"]["prompt_tokens_details"]["cached_tokens"] > 0) == (changes in seen)
        seen.append(changes)


@pytest.mark.parametrize("change, reason", [
    (Add(0, [1.0]), "give 32"),
    (Add(0, np.full(32, np.nan)), "not finite"),
    (Replace(0, VECTORS, [1]), "4 vectors need as many"),
    (Add(0, VECTORS[0], [len(PROMPT) + 4]), "never reached"),
    ({"block": 0, "add": [0] * 32, "scale": 2}, "unknown field `scale`"),
])
def test_a_change_that_cannot_be_made_is_refused(gateway, change, reason):
    with pytest.raises(RelayError, match=f"`interventions`.*{reason}"):
        Client(gateway.url).generate(PROMPT, 5, interventions=[change])


@pytest.mark.parametrize("flags", ["", f"--verify --draft {MODEL}"])
def test_steered_choices_stay_exact_while_a_peer_is_killed(swarm, flags):
    peers = [swarm.serve(blocks, "--step-ms 1") for blocks in ["0..4", "4..8", "0..6", "6..8", "0..8"]]
    asked = {"max_tokens": 100, "temperature": 0.8, "interventions": CHANGES}
    digests, routes, tokens = {}, [], 0
    with swarm.gateway(flags).post(prompt=PROMPT, stream=True, n=2, seed=1, **asked) as response:
        for event in (json.loads(line.partition(b": ")[2]) for line in response if b"{" in line):
            routes += [event["chain"]] if event.get("event") == "route" else []
            for choice in event.get("choices", []):
                digests[choice["index"]], tokens = choice.get("digest"), tokens + 1
                if tokens == 10:
                    next(peer for peer in peers if peer.peer == routes[-1][0][0]).kill()
                    routes = []
    assert routes, "no session met the fault"
    assert digests == {index: reference(PROMPT, seed=1 + index, **asked)["digest"] for index in range(2)}
