"""Control tokens and SentencePiece's first space, in stop strings, echoes and `/detokenize`."""

import json

import pytest
from harness import Swarm, request
from relay_chain import Client
from talker import CALL, END, START, write_talker
from tokenizers import Tokenizer, decoders, normalizers
from tokenizers.models import BPE


def complete(gateway, **body):
    return json.load(gateway.post(temperature=0, **body))["choices"]


@pytest.mark.parametrize("stop, count, reason", [("<|call|>", 1, "stop"), ("<|call|><|call|>", 2, "stop"), ("call", 5, "length")])
def test_a_stop_string_may_spell_control_tokens(talker, stop, count, reason):
    for path, question in [("completions", {"prompt": "a"}), ("chat/completions", {"messages": [{"role": "user", "content": "a"}]})]:
        [choice] = json.load(talker.post(path, **question, max_tokens=5, stop=stop, logit_bias={CALL: 100}))["choices"]
        assert (choice["token_ids"], choice["finish_reason"]) == ([CALL] * count, reason)


def test_an_echo_has_the_control_tokens_of_its_prompt(talker):
    prompts = ["é<|end|>b", [START, *"é".encode(), END, ord("b")]]
    for choice in complete(talker, prompt=prompts, echo=True, logprobs=0, max_tokens=1, logit_bias={ord("c"): 100}):
        assert (choice["text"], choice["logprobs"]["text_offset"]) == ("é<|end|>bc", [0, 0, 0, 1, 8, 9])


def test_the_space_that_sentencepiece_adds_is_neither_echoed_nor_spelt(tmp_path):
    tokenizer = Tokenizer(BPE({it: id for id, it in enumerate(["▁", "A", "B", "▁A", "▁B", "\n"])}, [("▁", "A"), ("▁", "B")]))
    tokenizer.add_special_tokens(["</s>"])
    tokenizer.normalizer = normalizers.Sequence([normalizers.Prepend("▁"), normalizers.Replace(" ", "▁")])
    tokenizer.decoder = decoders.Sequence([decoders.Replace("▁", " "), decoders.Fuse(), decoders.Strip(" ", 1, 0)])
    model = write_talker(tmp_path / "model")
    tokenizer.save(str(model / "tokenizer.json"))
    with Swarm(model) as swarm:
        swarm.serve("0..8")
        gateway = swarm.gateway()
        for text, offsets in [("A B", [0, 1, 3]), (" A", [0, 1, 2]), ("A</s>B", [0, 1, 5, 6])]:
            ids = tokenizer.encode(text).ids
            assert json.load(request(f"{gateway.url}/detokenize", "POST", {"tokens": ids}))["prompt"] == tokenizer.decode(ids, False)
            of_text, of_ids = complete(gateway, prompt=[text, ids], echo=True, logprobs=0, max_tokens=1, logit_bias={4: 100})
            assert (of_text["text"], of_text["logprobs"]["text_offset"]) == (text + " B", offsets)
            assert of_ids["text"] == tokenizer.decode([*ids, 4], False)
        client = Client(gateway.url)
        assert client.score_endings([3], ["B", " B"]).tolist() == client.score_endings([3], [[2], [4]]).tolist()
