"""The newest families, each on a chain of three peers, with all that a session can have.

A client that is short of CPU sends no drafts. So `crates/protocol/tests/strangers/families.rs` tells the same story in virtual time,
where it is sure to.
"""

import json
import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import Swarm, proof, reference
from test_families import FIXTURES

SPANS = ["0..1", "1..2", "2..3"]
STEP = "--step-ms 20"
# Longer than any window and any indexer's limit. Every token has come before, so there is always a draft to look up.
PROMPT = [2 + (i * i + i // 7) % 46 for i in range(230)]
ANSWER_TOKENS = 60
SAMPLING = {"temperature": 0.3, "seed": 5, "logit_bias": {"1": -100}}
NAMES = ["gemma4", "gemma4-moe", "muse-glimmer", "minimax-m3", "minimax-m3-text",
         "qwen4", "qwen4-moe", "deepseek-v4", "deepseek-v4-fp4", "glm-5.2"]


@pytest.fixture(scope="module")
def stories(request, tmp_path_factory):
    """The swarms mostly wait, so a few run side by side."""
    folder = tmp_path_factory.mktemp("chains")
    names = [item.callspec.params["name"] for item in request.session.items if item.module is request.module]
    with ThreadPoolExecutor(3) as threads:
        yield {name: threads.submit(kill_and_follow_up, folder / name) for name in names}


@pytest.mark.parametrize("name", NAMES)
def test_a_verified_session_outlives_a_kill_and_is_followed_up(stories, name):
    stories[name].result()


def kill_and_follow_up(folder):
    shutil.copytree(FIXTURES / folder.name / "folder", folder)
    # Its letters are no bytes, so the gateway could not write them out.
    vocabulary = {f"<0x{byte:02X}>": id for id, byte in enumerate(range(65, 65 + 48))}
    tokenizer = {"model": {"type": "BPE", "vocab": vocabulary, "merges": [], "byte_fallback": True}}
    (folder / "tokenizer.json").write_text(json.dumps(tokenizer))
    with Swarm(folder) as swarm:
        # Verifying needs two holders of each block, so the session uses both.
        holders = {span: [swarm.serve(span, STEP) for _ in range(2)] for span in SPANS}
        gateway = swarm.gateway("--verify")
        options = {"model": folder.name, "max_tokens": ANSWER_TOKENS, **SAMPLING}
        stream = iter(gateway.openai.completions.create(prompt=PROMPT, stream=True, **options))
        choices = next(stream).choices
        holders["1..2"][0].kill()
        swarm.serve("1..2", STEP)
        choices += [choice for chunk in stream for choice in chunk.choices]
        expected = reference(PROMPT, ANSWER_TOKENS, folder, **SAMPLING)
        assert choices[-1].digest == expected["digest"]
        assert gateway.metric("gateway_repairs_total") > 0, "it must have met the fault"

        follow_up = [*PROMPT, *expected["tokens"], 2, 3, 4]
        answer = gateway.openai.completions.create(prompt=follow_up, **options)
        assert proof(answer.choices[0]) == reference(follow_up, ANSWER_TOKENS, folder, **SAMPLING)
        assert answer.usage.prompt_tokens_details.cached_tokens > len(PROMPT)
