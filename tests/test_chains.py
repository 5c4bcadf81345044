"""Gemma 4, Muse Glimmer and MiniMax-M3, each on a chain of three peers, with all that a session can have."""

import json
import shutil

import pytest
from harness import Swarm, proof, reference, until
from test_families import FIXTURES

SPANS = ["0..1", "1..2", "2..3"]
STEP = "--step-ms 20"
# Longer than any window and any indexer's limit. Every token has come before, so there is always a draft to look up.
PROMPT = [2 + (i * i + i // 7) % 46 for i in range(230)]
ANSWER_TOKENS = 60
SAMPLING = {"temperature": 0.3, "seed": 5, "logit_bias": {"1": -100}}


@pytest.mark.parametrize("name", ["gemma4", "gemma4-moe", "muse-glimmer", "minimax-m3", "minimax-m3-text"])
def test_a_verified_session_with_drafts_outlives_a_kill_and_is_followed_up(tmp_path, name):
    folder = tmp_path / name
    shutil.copytree(FIXTURES / folder.name / "folder", folder)
    # Its letters are no bytes, so the gateway could not write them out.
    vocabulary = {f"<0x{byte:02X}>": id for id, byte in enumerate(range(65, 65 + 48))}
    tokenizer = {"model": {"type": "BPE", "vocab": vocabulary, "merges": [], "byte_fallback": True}}
    (folder / "tokenizer.json").write_text(json.dumps(tokenizer))
    with Swarm(folder) as swarm:
        # Verifying needs two holders of each block, so the session uses both.
        holders = {span: [swarm.serve(span, STEP) for _ in range(2)] for span in SPANS}
        gateway = swarm.gateway("--verify")
        # A client that is short of CPU sends no drafts. Each try is held to all else, and one must have had some.
        until(lambda: converse(swarm, gateway, holders["1..2"]))


def converse(swarm, gateway, victims):
    """Says whether the session that met the kill had drafts."""
    options = {"model": swarm.model.name, "max_tokens": ANSWER_TOKENS, **SAMPLING}
    counts = lambda: (gateway.metric("gateway_repairs_total"), gateway.metric("gateway_trip_rows_total") - gateway.metric("gateway_trips_total"))
    repairs_before, drafts_before = counts()
    stream = iter(gateway.openai.completions.create(prompt=PROMPT, stream=True, **options))
    choices = next(stream).choices
    victims.pop(0).kill()
    victims.append(swarm.serve("1..2", STEP))
    choices += [choice for chunk in stream for choice in chunk.choices]
    expected = reference(PROMPT, ANSWER_TOKENS, swarm.model, **SAMPLING)
    assert choices[-1].digest == expected["digest"]
    repairs, drafts = counts()
    assert repairs > repairs_before, "it must have met the fault"

    follow_up = [*PROMPT, *expected["tokens"], 2, 3, 4]
    answer = gateway.openai.completions.create(prompt=follow_up, **options)
    assert proof(answer.choices[0]) == reference(follow_up, ANSWER_TOKENS, swarm.model, **SAMPLING)
    assert answer.usage.prompt_tokens_details.cached_tokens > len(PROMPT)
    return drafts > drafts_before
