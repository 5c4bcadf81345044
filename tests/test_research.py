"""Hidden states, embeddings and scores, through our Python client and the `openai` package."""

import json
from pathlib import Path

import numpy as np
import pytest
from harness import MODEL, as_float32, reference
from relay_chain import Client, RelayError

TEXT = "Lanternfish rise at night."
CHAT = [{"role": "user", "content": TEXT}]


def test_any_blocks_hidden_states_are_the_single_machine_runs(gateway):
    client = Client(gateway.url)
    expected = np.float32(reference(TEXT.encode(), 0, hidden_states=list(range(8)))["hidden_states"])
    assert expected.shape == (8, len(TEXT), client.model["width"])
    assert np.array_equal(client.hidden_states(TEXT), expected)
    assert np.array_equal(client.hidden_states(TEXT, [5, -1]), expected[[5, 7]])
    assert np.array_equal(client.hidden_states(np.array(list(TEXT.encode())), 2), expected[2])

    [raw] = reference(TEXT.encode(), 0, hidden_states=[7], final_norm=False)["hidden_states"]
    assert client.hidden_states(TEXT, -1, final_norm=False).tolist() == as_float32(raw) != expected[7].tolist()


def test_hidden_states_are_those_of_transformers(gateway):
    # Recorded by scripts/check-transformers.py.
    theirs = json.loads(Path(__file__).with_name("hidden_states.json").read_text())
    assert np.abs(Client(gateway.url).hidden_states(theirs["tokens"]) - theirs["hidden_states"]).max() < 1e-4


def test_hidden_states_need_only_the_blocks_before_them_and_little_room(swarm):
    swarm.serve("0..4")
    client = Client(swarm.gateway("--max-sessions 1").url)
    expected = reference(TEXT.encode(), 0, hidden_states=[0, 1, 2, 3])["hidden_states"]
    assert client.hidden_states(TEXT, range(4)).tolist() == as_float32(expected)


def test_an_embedding_is_the_last_hidden_states_pooled_and_scaled(gateway):
    client, texts = Client(gateway.url), [f"{TEXT} {number}" for number in range(40)]
    answer = gateway.openai.embeddings.create(model=MODEL, input=texts)
    assert answer.usage.prompt_tokens == sum(map(len, texts))
    assert [entry.embedding for entry in answer.data] == client.embed(texts).tolist()
    assert answer.data[-1].embedding == as_float32(reference(texts[-1].encode(), 0, embedding="mean")["embedding"])

    states = client.hidden_states(TEXT, -1)
    for pooling, pooled in [("mean", states.mean(axis=0)), ("last", states[-1])]:
        assert np.allclose(client.embed([TEXT], pooling=pooling)[0], pooled / np.linalg.norm(pooled), atol=1e-6)


def test_a_conversation_is_scored_end_tokens_and_all(talker):
    client = Client(f"{talker.url}/v1")
    expected = reference(CHAT, 0, talker.folder, echo=True, logprobs=True)
    assert client.detokenize(client.tokenize(CHAT)) == f"<|start|>user: {TEXT}<|end|>assistant: "
    assert client.score(CHAT).tolist() == as_float32(expected["logprobs"][1:])
    assert client.generate(CHAT, 9, temperature=0) == reference(CHAT, 9, talker.folder)["text"]


def test_a_refusal_keeps_its_code(gateway):
    with pytest.raises(RelayError, match="exceed the model's context") as refusal:
        Client(gateway.url).hidden_states("x" * 40_000, 0)
    assert refusal.value.code == "context_length_exceeded"
