"""An answer ends at its model's end token, wherever the folder names that."""

import json

import pytest
from harness import Swarm, reference
from talker import END, write_talker

HELLO = [{"role": "user", "content": "Hello"}]


@pytest.mark.parametrize("fetches", [True, False])
def test_an_end_token_that_only_the_tokenizer_names_ends_the_answer(tmp_path, fetches):
    folder = write_talker(tmp_path / "tuned")
    (folder / "generation_config.json").write_text('{"eos_token_id": 0}')
    fields = {"temperature": 0, "logit_bias": {END: 100}}
    with Swarm(folder) as swarm:
        if fetches:
            swarm.serve("0..8")
        gateway = swarm.gateway() if fetches else swarm.up("--peers 1")
        [choice] = json.load(gateway.post("chat/completions", messages=HELLO, max_tokens=5, **fields))["choices"]
    assert (choice["finish_reason"], choice["token_ids"]) == ("stop", [END])
    assert reference(HELLO, 5, folder, **fields)["tokens"] == [END]
