"""Texts that are as long as the model's context, or longer."""

import json

import pytest
from harness import Swarm, request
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
    tokenizer.enable_truncation(cut["prompt_eval_count"])
    kept = json.load(gateway.post("embeddings", input=tokenizer.encode(text, add_special_tokens=add_special_tokens).ids, pooling="last"))
    assert cut["embeddings"] == [kept["data"][0]["embedding"]]
