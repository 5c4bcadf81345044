"""A peer that is reached through a relay, when the relay was away or is thin. All run at once."""

import json
import time

import numpy as np
import pytest
from harness import MODEL, until
from world import LONGEST_PAUSE, all_at_once, check


def an_advert_that_nobody_took_is_written_once_somebody_answers(world):
    founder = world.serve(world.internet.server(), f"--model {MODEL} --span 0 --listen 0.0.0.0:4001 --no-gossip")
    world.flags = f"--join {founder.latest('listening')['address']} --no-gossip"
    guest, client = world.serve(world.internet.home(is_punchable=False), "--blocks 0..8"), world.internet.server()
    world.until_served(client, [guest])
    founder.child.kill()
    # Long enough for one of the guest's announcements.
    time.sleep(52)
    world.type(founder.machine, founder.args).latest("listening")
    until(lambda: guest.latest("listening")["peer"] in world.status(client), LONGEST_PAUSE)
    check(world.generate(client, 1))


def write_wide_model(folder, width=4096, inner=32):
    """Eight blocks that are cheap to compute, with activations as wide as an 8B model's."""
    folder.mkdir()
    config = {"model_type": "llama", "architectures": ["LlamaForCausalLM"], "num_hidden_layers": 8, "hidden_size": width}
    config |= {"num_attention_heads": 1, "num_key_value_heads": 1, "head_dim": inner, "intermediate_size": inner}
    config |= {"vocab_size": 256, "max_position_embeddings": 4096, "rms_norm_eps": 1e-5, "hidden_act": "silu"}
    (folder / "config.json").write_text(json.dumps(config))
    block = dict.fromkeys(["input_layernorm", "post_attention_layernorm"], (width,))
    block |= dict.fromkeys(["self_attn.o_proj", "mlp.down_proj"], (width, inner))
    block |= dict.fromkeys(["mlp.gate_proj", "mlp.up_proj", *(f"self_attn.{x}_proj" for x in "qkv")], (inner, width))
    shapes = {"lm_head": [256, width], "model.embed_tokens": [256, width], "model.norm": [width]}
    shapes |= {f"model.layers.{index}.{name}": shape for index in range(8) for name, shape in block.items()}
    random, tensors, data = np.random.default_rng(1), {}, bytearray()
    for name, shape in shapes.items():
        start = len(data)
        data += random.normal(0, 0.1, shape).astype("<f4").tobytes()
        tensors[f"{name}.weight"] = {"dtype": "F32", "shape": shape, "data_offsets": [start, len(data)]}
    header = json.dumps(tensors).encode()
    (folder / "model.safetensors").write_bytes(len(header).to_bytes(8, "little") + header + data)
    return folder


class Slowed(Exception):
    pass


def a_session_goes_before_a_guest_s_weights_at_its_relay(world):
    model = f"--model {write_wide_model(world.folder / 'wide')}"
    founder = world.serve(world.internet.server(), f"{model} --blocks 0..4 --listen 0.0.0.0:4001 --bandwidth 3")
    world.flags = f"--join {founder.latest('listening')['address']}"
    home, client = (world.internet.home(is_punchable=False) for _ in range(2))
    world.until_served(client, [founder, world.serve(home, f"{model} --blocks 4..8")])

    def prefill_s(token):
        session = world.start(client, f"generate {model} --ids {','.join([token] * 200)} --max-tokens 1")
        return session.end()["at"] - session.events("route")[0]["at"]

    alone_s = prefill_s("7")
    world.serve(world.internet.server(), "--blocks 0..8").latest("fetching")
    time.sleep(4)
    if (beside_s := prefill_s("8")) > 1.4 * alone_s:
        raise Slowed(alone_s, beside_s)


STORIES = [
    an_advert_that_nobody_took_is_written_once_somebody_answers,
    pytest.param(
        a_session_goes_before_a_guest_s_weights_at_its_relay,
        marks=pytest.mark.xfail(strict=True, raises=Slowed, reason="journal/bugs/weights-in-a-circuit-slow-sessions.md"),
    ),
]


@pytest.fixture(scope="module")
def running(request, tmp_path_factory):
    yield from all_at_once(request, tmp_path_factory)


@pytest.mark.parametrize("story", STORIES)
def test_a_guest(running, story):
    running(story)
