"""The families whose tiny checkpoints have three blocks, each on a chain of three peers, with all that a session can have."""

import json
import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import Swarm, proof, reference
from test_families import FIXTURES

NAMES = ["gemma4", "gemma4-moe", "muse-glimmer", "minimax-m3", "minimax-m3-text"]
SPANS = ["0..1", "1..2", "2..3"]
# Longer than any window and any indexer's limit. Every token has come before, so there is always a draft to look up.
PROMPT = [2 + (i * i + i // 7) % 46 for i in range(230)]
ANSWER_TOKENS = 60
SAMPLING = {"temperature": 0.3, "seed": 5, "logit_bias": {"1": -100}}


@pytest.fixture(scope="module")
def stories(tmp_path_factory):
    """The swarms mostly wait, so they run side by side."""
    folder = tmp_path_factory.mktemp("models")
    with ThreadPoolExecutor(len(NAMES)) as threads:
        yield {name: threads.submit(converse, folder / name) for name in NAMES}


@pytest.mark.parametrize("name", NAMES)
def test_a_verified_session_with_drafts_outlives_a_kill_and_is_followed_up(stories, name):
    stories[name].result()


def converse(folder):
    shutil.copytree(FIXTURES / folder.name / "folder", folder)
    # Its letters are no bytes, so the gateway could not write them out.
    vocabulary = {f"<0x{byte:02X}>": id for id, byte in enumerate(range(65, 65 + 48))}
    tokenizer = {"model": {"type": "BPE", "vocab": vocabulary, "merges": [], "byte_fallback": True}}
    (folder / "tokenizer.json").write_text(json.dumps(tokenizer))
    with Swarm(folder) as swarm:
        # Verifying needs two holders of each block, so the session uses both.
        holders = {span: [swarm.serve(span, "--step-ms 20") for _ in range(2)] for span in SPANS}
        gateway = swarm.gateway("--verify")
        options = {"model": folder.name, "max_tokens": ANSWER_TOKENS, **SAMPLING}
        stream = iter(gateway.openai.completions.create(prompt=PROMPT, stream=True, **options))
        choices = next(stream).choices
        holders["1..2"][0].kill()
        swarm.serve("1..2")
        choices += [choice for chunk in stream for choice in chunk.choices]
        expected = reference(PROMPT, ANSWER_TOKENS, folder, **SAMPLING)
        assert proof(choices[-1])["digest"] == expected["digest"]
        assert gateway.metric("gateway_repairs_total") > 0, "it must have met the fault"
        assert gateway.metric("gateway_trip_rows_total") > gateway.metric("gateway_trips_total"), "it must have had drafts"

        follow_up = [*PROMPT, *expected["tokens"], 2, 3, 4]
        answer = gateway.openai.completions.create(prompt=follow_up, **options)
        assert proof(answer.choices[0]) == reference(follow_up, ANSWER_TOKENS, folder, **SAMPLING)
        assert answer.usage.prompt_tokens_details.cached_tokens > len(PROMPT)
