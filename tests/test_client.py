"""Each argument of our Python client, and each field of the endpoints behind it, is obeyed or refused by name."""

import json

import numpy as np
import pytest
from harness import request
from relay_chain import Client, RelayError

TEXT = "Lanternfish rise at night."
CHAT = [{"role": "user", "content": TEXT}]
# The talker then writes only this letter, one to a token.
LETTERS = {"temperature": 0, "logit_bias": {ord("a"): 100}}


@pytest.fixture
def client(talker):
    return Client(talker.url)


@pytest.mark.parametrize("name", ["max_tokens", "max_new_tokens", "max_completion_tokens", "max_output_tokens", "max_tokens_to_sample", "n_predict", "num_predict"])
def test_a_limit_under_any_name_replaces_the_default(client, name):
    assert client.generate(TEXT, **LETTERS, **{name: 70}) == "a" * 70
    assert client.generate(TEXT, **LETTERS) == "a" * 64


@pytest.mark.parametrize("limit", [{"max_tokens": None}, {"n_predict": -1}, {"max_new_tokens": -1}])
def test_no_limit_is_no_limit(client, limit):
    # The penalty on "a" grows until "b" wins.
    options = {"temperature": 0, "logit_bias": {ord("a"): 100, ord("b"): 50}, "frequency_penalty": 0.4, "stop": "b"}
    expected = client.generate(TEXT, 1000, **options)
    assert len(expected) > 64 and client.generate(TEXT, **options, **limit) == expected


def test_every_choice_is_returned(client):
    options = {"temperature": 1, "ignore_eos": True}
    assert client.generate(TEXT, 8, n=3, seed=5, **options) == [client.generate(TEXT, 8, n=1, seed=5 + i, **options) for i in range(3)]


@pytest.mark.parametrize("method, prompt, name, value", [
    ("generate", TEXT, "active_adapter", "x"),
    ("generate", TEXT, "temprature", 0),
    ("generate", TEXT, "logprobs", 0),
    ("generate", TEXT, "stream", True),
    ("generate", TEXT, "reasoning_effort", "high"),
    ("generate", TEXT, "add_generation_prompt", True),
    ("generate", [1, 2], "add_special_tokens", True),
    ("score", TEXT, "temperature", 0.5),
    ("score", TEXT, "logit_bias", {1: 5}),
    ("score", TEXT, "n", 2),
    ("score", TEXT, "continuation", "a"),
    ("embed", [TEXT], "block", 2),
    ("embed", [TEXT], "precision", "int8"),
    ("embed", [TEXT], "encoding_format", "base64"),
    ("hidden_states", TEXT, "block", 0),
    ("hidden_states", TEXT, "positions", [1]),
    ("tokenize", TEXT, "padding", True),
    ("tokenize", TEXT, "return_token_strs", True),
    ("tokenize", CHAT, "enable_thinking", False),
    ("tokenize", [1, 2], "max_length", 1),
])
def test_an_option_that_is_not_obeyed_is_refused_by_name(client, method, prompt, name, value):
    with pytest.raises(RelayError, match=f"`{name}`") as refusal:
        getattr(client, method)(prompt, **{name: value})
    assert refusal.value.code == "bad_input"


@pytest.mark.parametrize("method", ["tokenize", "detokenize", "generate", "score", "hidden_states"])
@pytest.mark.parametrize("prompt", [["19", "20"], [1, "2"], [1.5, 2.5], [True, False], b"19", {0: 1, 1: 2}, np.array([[1], [2]])], ids=repr)
def test_only_whole_numbers_are_token_ids(client, method, prompt):
    with pytest.raises(TypeError, match="`prompt`|`tokens`"):
        getattr(client, method)(prompt)


def test_what_has_no_order_is_no_list(client):
    for prompts in [{"a", "b"}, CHAT[0]]:
        with pytest.raises(TypeError, match="`prompts`"):
            client.embed(prompts)
    for blocks in [{5, -1}, True, [False, True]]:
        with pytest.raises(TypeError, match="`blocks`"):
            client.hidden_states(TEXT, blocks)


def test_options_that_ask_for_nothing_pass_everywhere(client):
    options = {"temperature": 0, "seed": 1, "user": "ada", "verify": False, "model": client.model["id"], "colour": None}
    noted = [{**CHAT[0], "sent_at": 1}]
    for method, prompt in [(client.tokenize, noted), (client.score, TEXT), (client.embed, [TEXT]), (client.hidden_states, np.arange(3))]:
        assert np.array_equal(method(prompt, **options), method(prompt))
    assert client.generate(noted, 4, **options) == client.generate(CHAT, 4, temperature=0)


@pytest.mark.parametrize("path, name, value", [
    ("v1/hidden_states", "blocks", [5, 2]),
    ("v1/hidden_states", "blocks", [8]),
    ("v1/embeddings", "blocks", [5]),
    ("v1/hidden_states", "block_index", 5),
    ("v1/hidden_states", "normalize", True),
    ("v1/hidden_states", "system", "Be brief."),
    ("v1/embeddings", "block", 5),
    ("v1/embeddings", "final_norm", False),
    ("v1/embeddings", "max_length", 2),
    ("v1/completions", "lora_path", "x"),
    ("v1/completions", "inputs_embeds", [[1.0]]),
    ("v1/completions", "output_hidden_states", True),
    ("tokenize", "max_length", 2),
])
def test_the_endpoints_refuse_them_too(talker, path, name, value):
    body = {"input" if path == "v1/embeddings" else "prompt": TEXT, name: value}
    response = request(f"{talker.url}/{path}", "POST", body)
    assert response.status == 400 and json.load(response)["error"]["param"] == name


def test_control_tokens_are_skipped_where_that_is_asked(talker, client):
    for skips, text in [(True, "a"), (False, "<|start|>a<|end|>")]:
        body = {"tokens": client.tokenize("a<|end|>"), "skip_special_tokens": skips}
        assert json.load(request(f"{talker.url}/detokenize", "POST", body))["prompt"] == text


def test_an_option_may_be_one_of_numpy_s_numbers(client):
    assert client.generate(TEXT, **LETTERS | {"temperature": np.float32(0)}, max_tokens=np.int64(3)) == "aaa"
    with pytest.raises(TypeError, match="set"):
        client.generate(TEXT, stop={"a"})
