"""Clients are told how much the swarm can hold, which may be far less than the model's context."""

import json
import os
import subprocess

import pytest
from harness import EXAMPLES, MODEL, request


@pytest.mark.parametrize("flag, positions", [("--no-verify", 1024), ("--verify", 512)])
def test_the_size_that_is_published_is_what_a_request_may_have(swarm, tmp_path, flag, positions):
    for blocks, cache in [("0..4", 2048), ("0..4", 4096), ("4..8", 1024), ("4..8", 512)]:
        swarm.serve(blocks, f"--cache-positions {cache}")
    gateway = swarm.gateway(flag)
    model = gateway.openai.models.retrieve(MODEL)
    assert model.max_model_len == positions < model.context_length
    assert [gateway.post(prompt=[1] * length, max_tokens=2).status for length in (positions - 2, positions + 2)] == [200, 400]
    assert f"num_ctx {positions}" in json.load(request(f"{gateway.url}/api/show", "POST", {"model": MODEL}))["parameters"]

    (tmp_path / "codex").symlink_to("/bin/echo")
    environment = os.environ | {"GATEWAY": gateway.url, "PATH": f"{tmp_path}:{os.environ['PATH']}"}
    assert f"-c model_context_window={positions} " in subprocess.check_output([EXAMPLES / "codex.sh"], env=environment, text=True)
