"""Texts that are as long as the model's context, or longer."""

import json

import pytest
from harness import Swarm, request, run
from talker import END, START, write_talker
from tokenizers import Tokenizer, processors

CONTEXT = 64


@pytest.fixture(scope="module")
def model(tmp_path_factory):
    """Its tokenizer ends each text with a token, as those of embedding models do."""
    folder = write_talker(tmp_path_factory.mktemp("full") / "model")
    tokenizer = Tokenizer.from_file(str(folder / "tokenizer.json"))
    tokenizer.post_processor = processors.TemplateProcessing(single="<|start|> $A <|end|>", special_tokens=[("<|start|>", START), ("<|end|>", END)])
    tokenizer.save(str(folder / "tokenizer.json"))
    (folder / "config.json").write_text(json.dumps(json.loads((folder / "config.json").read_text()) | {"max_position_embeddings": CONTEXT}))
    return folder


@pytest.fixture(scope="module")
def gateway(model):
    with Swarm(model) as swarm:
        swarm.serve("0..4")
        swarm.serve("4..8")
        yield swarm.gateway()


@pytest.mark.parametrize("add_special_tokens", [True, False])
def test_a_text_that_is_cut_to_fit_has_the_tokens_that_its_tokenizer_would_keep(model, gateway, add_special_tokens):
    text, tokenizer = "a fish swims past " * 9, Tokenizer.from_file(str(model / "tokenizer.json"))
    cut = json.load(request(f"{gateway.url}/api/embed", "POST", {"input": text, "pooling": "last", "add_special_tokens": add_special_tokens}))
    tokenizer.enable_truncation(CONTEXT)
    kept = json.load(gateway.post("embeddings", input=tokenizer.encode(text, add_special_tokens=add_special_tokens).ids, pooling="last"))
    assert cut["embeddings"] == [kept["data"][0]["embedding"]]


def test_a_text_as_long_as_the_context_is_scored_and_embedded_and_not_continued(model, gateway):
    def statuses(ids):
        asked = [
            gateway.post(prompt=ids, max_tokens=0, echo=True, logprobs=0), gateway.post("embeddings", input=ids),
            gateway.post("hidden_states", prompt=ids, block=0), gateway.post(prompt=ids, max_tokens=1),
        ]
        return [answer.status for answer in asked]

    ids = list(range(CONTEXT))
    assert [statuses(ids[1:]), statuses(ids), statuses([*ids, 0])] == [[200] * 4, [200, 200, 200, 400], [400] * 4]
    whole, shorter = (json.load(gateway.post(prompt=it, max_tokens=0, echo=True, logprobs=0))["choices"][0]["logprobs"]["token_logprobs"] for it in [ids, ids[:-1]])
    assert whole[:-1] == shorter and whole[-1] < 0
    run("reference", "--model", model, input=json.dumps({"prompt": ids, "max_tokens": 0}).encode())
