"""Long prompts over HTTP: no caller waits in silence, and none is told to retry in vain."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

import openai
import pytest
from harness import MODEL, proof, reference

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


def test_a_burst_of_slow_prompts_is_queued_as_far_as_30_s_allow_and_the_rest_are_served_when_they_ask_again(swarm):
    # 2 s a prompt, so all of them take longer than a first token may.
    swarm.serve("0..8", SLOW)
    gateway = swarm.gateway()
    prompts = [[first, *PROMPT[:255]] for first in range(16)]
    complete = lambda prompt: gateway.openai.completions.create(model=MODEL, prompt=prompt, max_tokens=2, temperature=0)

    def ask(prompt):
        asked = time.monotonic()
        try:
            answer = complete(prompt)
        except openai.InternalServerError as error:
            # A busy machine can only make that later.
            assert error.code == "busy" and time.monotonic() - asked > 14, "it must first try for as long as any request does"
            answer = None
        assert time.monotonic() - asked < 30
        return answer

    with ThreadPoolExecutor(len(prompts)) as pool:
        answers = list(pool.map(ask, prompts))
    # A queue of 10 s, which is as long as any prompt joins, holds six at once.
    assert sum(answer is not None for answer in answers) > 6
    answers = [answer or complete(prompt) for answer, prompt in zip(answers, prompts)]
    assert [proof(answer.choices[0]) for answer in answers] == [reference(prompt, 2) for prompt in prompts]
