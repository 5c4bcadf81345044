"""Peers on thin uplinks whose routers have short queues, and so drop packets."""

import json

import numpy as np
import pytest
from harness import PATIENCE, until
from world import all_at_once

WIDTH, INNER, BLOCKS = 512, 32, 3


class FalseHole(Exception):
    pass


def write_wide_model(folder):
    """It takes little time to compute, and much to send."""
    wide, narrow = [WIDTH, INNER], [INNER, WIDTH]
    block = {"input_layernorm": [WIDTH], "post_attention_layernorm": [WIDTH], "self_attn.o_proj": wide, "mlp.down_proj": wide}
    block |= {f"{name}_proj": narrow for name in ["self_attn.q", "self_attn.k", "self_attn.v", "mlp.gate", "mlp.up"]}
    shapes = {f"model.layers.{index}.{name}": shape for index in range(BLOCKS) for name, shape in block.items()}
    header, body, rng = {}, b"", np.random.default_rng(1)
    for name, shape in (shapes | {"model.embed_tokens": [256, WIDTH], "model.norm": [WIDTH]}).items():
        start, body = len(body), body + rng.normal(0, 0.1, shape).astype("<f4").tobytes()
        header[f"{name}.weight"] = {"dtype": "F32", "shape": shape, "data_offsets": [start, len(body)]}
    config = {"model_type": "llama", "num_hidden_layers": BLOCKS, "hidden_size": WIDTH, "intermediate_size": INNER, "head_dim": INNER}
    config |= {"num_attention_heads": 1, "vocab_size": 256, "max_position_embeddings": 32768, "rms_norm_eps": 1e-5, "tie_word_embeddings": True}
    head = json.dumps(header).encode()
    folder.mkdir()
    (folder / "config.json").write_text(json.dumps(config))
    (folder / "model.safetensors").write_bytes(len(head).to_bytes(8, "little") + head + body)


def a_long_prompt_is_not_told_that_its_live_holders_are_gone(world):
    write_wide_model(world.folder / "model")
    model, sessions = f"--model {world.folder}/model", []
    # Which packets are dropped is chance, so there are four swarms.
    for _ in range(4):
        founder = world.type(world.internet.server(), f"serve {model} --span 0 --listen 0.0.0.0:4001")
        flags = f"{model} --join {founder.latest('listening')['address']}"
        for peer in [world.type(world.internet.server(), f"serve {flags} --blocks {block}..{block + 1}") for block in range(BLOCKS)]:
            peer.latest("complete")
            peer.machine.run("tc", "-batch", "-", input="qdisc add dev up0 root tbf rate 1mbit burst 4k latency 50ms\n")
        prompt = ",".join(str(7 * position % 250) for position in range(2500))
        sessions.append(world.type(world.internet.server(), f"generate {flags} --max-tokens 2 --ids {prompt}"))
    is_told = lambda: any("no_holder" in (line.get("reason"), line.get("code")) for session in sessions for line in session.lines)
    until(lambda: is_told() or not any(session.reader.is_alive() for session in sessions), 5 * PATIENCE)
    if is_told():
        raise FalseHole()
    assert all(session.end() for session in sessions)


@pytest.fixture(scope="module")
def running(request, tmp_path_factory):
    yield from all_at_once(request, tmp_path_factory)


@pytest.mark.xfail(strict=True, raises=FalseHole, reason="journal/bugs/net-a-short-queue-makes-a-false-hole.md")
@pytest.mark.parametrize("story", [a_long_prompt_is_not_told_that_its_live_holders_are_gone])
def test_behind_a_short_queue(running, story):
    running(story)
