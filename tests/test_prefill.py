"""Long prompts over HTTP: no caller waits in silence, and none is told to retry in vain."""

import json

import openai
import pytest
from harness import MODEL, reference

# Eight blocks at 1 ms a position: 600 tokens take about 5 s on any machine.
SLOW = "--step-ms 1 --position-ms 1"
PROMPT = [token % 256 for token in range(600)]


def test_a_stream_reports_the_progress_of_its_prefill(swarm):
    swarm.serve("0..8", SLOW)
    response = swarm.gateway().post(prompt=PROMPT, max_tokens=3, temperature=0, stream=True)
    lines = [line.decode().strip() for line in response]
    notices = [json.loads(line[1:]) for line in lines if line.startswith(":")]
    assert any(notice["event"] == "progress" and notice["total"] == len(PROMPT) for notice in notices)
    chunks = [json.loads(line[5:]) for line in lines if line.startswith("data: {")]
    assert [id for chunk in chunks for id in chunk["choices"][0]["token_ids"]] == reference(PROMPT, 3)["tokens"]


def test_a_request_that_can_never_fit_gets_a_400_that_says_what_would(swarm):
    swarm.serve("0..8", "--cache-positions 256")
    with pytest.raises(openai.BadRequestError, match="within 256 tokens") as error:
        swarm.gateway().openai.completions.create(model=MODEL, prompt=PROMPT, max_tokens=3)
    assert error.value.code == "context_length_exceeded"
    assert "retry-after" not in error.value.response.headers
