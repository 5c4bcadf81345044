"""Qwen3.5 keeps a recurrent state only now and then. Whatever starts between two of them is computed again, to the same bits."""

import json
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
from harness import Swarm, proof, reference, scrape, until
from safetensors.numpy import save_file

FIXTURE = Path(__file__).parent.parent / "crates/model/tests/fixtures/families/qwen3.5/folder"
HOPS = ["0..1", "1..3", "3..4"]
PROMPT = np.random.default_rng(2).integers(5, 9, 3000).tolist()
# Few tokens, so that lookup finds drafts, of which most are wrong.
SAMPLING = {"seed": 1, "temperature": 1, "ignore_eos": True, "logit_bias": {str(token): 100 for token in range(5, 9)}}


def write_model(folder, **sizes):
    """Four blocks with random weights, of which the third has attention."""
    kinds = ["linear_attention", "linear_attention", "full_attention", "linear_attention"]
    config = json.loads((FIXTURE / "config.json").read_text())["text_config"]
    config |= {"layer_types": kinds, "num_hidden_layers": 4, "max_position_embeddings": 32768, **sizes}
    width, inner, head, heads = (config[key] for key in ["hidden_size", "intermediate_size", "head_dim", "linear_num_value_heads"])
    queries, keys = head * config["num_attention_heads"], head * config["num_key_value_heads"]
    values = heads * config["linear_value_head_dim"]
    channels = values + 2 * config["linear_num_key_heads"] * config["linear_key_head_dim"]
    recurrent = {"in_proj_qkv": (channels, width), "in_proj_z": (values, width), "in_proj_a": (heads, width), "in_proj_b": (heads, width),
                 "conv1d": (channels, 1, 4), "norm": (values // heads,), "out_proj": (width, values)}
    attention = {"q_proj": (2 * queries, width), "k_proj": (keys, width), "v_proj": (keys, width), "o_proj": (width, queries),
                 "q_norm": (head,), "k_norm": (head,)}
    rest = {"input_layernorm": (width,), "post_attention_layernorm": (width,),
            "mlp.gate_proj": (inner, width), "mlp.up_proj": (inner, width), "mlp.down_proj": (width, inner)}
    shapes, tensors = {"embed_tokens": (config["vocab_size"], width), "norm": (width,)}, {}
    for block, kind in enumerate(kinds):
        part, own = ("linear_attn", recurrent) if kind == "linear_attention" else ("self_attn", attention)
        shapes |= {f"layers.{block}.{part}.{name}": shape for name, shape in own.items()}
        shapes |= {f"layers.{block}.{name}": shape for name, shape in rest.items()}
        if own is recurrent:  # From heads that hardly forget to heads that forget at once.
            tensors |= {f"layers.{block}.{part}.A_log": np.linspace(-7, 2, heads), f"layers.{block}.{part}.dt_bias": np.zeros(heads)}
    random = np.random.default_rng(1)
    tensors |= {f"{name}.weight": random.normal(0, shape[-1] ** -0.5, shape) for name, shape in shapes.items()}
    save_file({f"model.{name}": tensor.astype(np.float16) for name, tensor in tensors.items()}, folder / "model.safetensors")
    (folder / "config.json").write_text(json.dumps(config))
    shutil.copy(FIXTURE / "tokenizer.json", folder)
    return folder


def say(gateway, folder, prompt, tokens, verify=False):
    """Returns the conversation so far, and how many tokens of the prompt were cached."""
    answer = gateway.openai.completions.create(
        model=folder.name, prompt=prompt, max_tokens=tokens, extra_body={**SAMPLING, "verify": verify}
    )
    assert proof(answer.choices[0]) == reference(prompt, tokens, folder, **SAMPLING)
    return prompt + answer.choices[0].token_ids, answer.usage.prompt_tokens_details.cached_tokens


def test_a_follow_up_starts_from_the_live_state_and_an_early_edit_from_a_kept_one(tmp_path):
    with Swarm(write_model(tmp_path)) as swarm:
        for hop in HOPS:
            swarm.serve(hop)
        # A hop does not retain the last drafts, if it has yet to hear that they were right.
        gateway = swarm.gateway("--draft none")
        text, _ = say(gateway, tmp_path, PROMPT, 400)
        text, cached = say(gateway, tmp_path, [*text, 9], 70)
        assert cached == 3399
        # The last fold is at 3,328.
        for edit, start in [(3400, 3392), (3300, 3072), (2047, 1024), (1000, 0)]:
            assert say(gateway, tmp_path, [*text[:edit], 10 + edit % 7], 30)[1] == start


@pytest.mark.parametrize("verify", [False, True])
def test_a_long_conversation_is_exact_through_drafts_a_kill_and_edits(tmp_path, verify):
    with Swarm(write_model(tmp_path)) as swarm, ThreadPoolExecutor() as pool:
        peers = {hop: [swarm.serve(hop, "--step-ms 2") for _ in range(2 + verify)] for hop in HOPS}
        gateway = swarm.gateway()
        # The answer passes the third kept state, at 3,072.
        answer = pool.submit(say, gateway, tmp_path, PROMPT, 400, verify)
        until(lambda: answer.done() or gateway.metric("gateway_tokens_total") > 40)
        max(peers["1..3"], key=lambda peer: scrape(peer.metrics)["relay_peer_batches_total"]).kill()
        text, _ = answer.result()
        assert gateway.metric("gateway_repairs_total") > 0
        assert gateway.metric("gateway_trip_rows_total") > gateway.metric("gateway_trip_tokens_total"), "no draft was wrong"

        text, cached = say(gateway, tmp_path, [*text, 9], 70, verify)
        assert cached >= 3392
        for edit in [3400, 3300, 2047, 1000]:
            say(gateway, tmp_path, [*text[:edit], 10 + edit % 7], 30, verify)
