"""Writes a tiny folder as a GGUF file, in the layout that llama.cpp's converter gives its family.

check-families.py uses this for the families that it does not give to the converter.
"""

import json
import re
from collections.abc import Callable
from pathlib import Path
from typing import Any

import gguf
import torch
from safetensors.torch import load_file

Settings = dict[str, Any]
Tensors = dict[str, torch.Tensor]

# The start of each tensor's name within its block, and what GGUF has there.
NAMES = {
    "embed_tokens.": "token_embd.", "norm.": "output_norm.", "lm_head.": "output.",
    "input_layernorm.": "attn_norm.", "post_attention_layernorm.": "post_attention_norm.",
    "pre_feedforward_layernorm.": "ffn_norm.", "post_feedforward_layernorm.": "post_ffw_norm.",
    **{f"self_attn.{part}_proj.": f"attn_{part}." for part in "qkv"}, "self_attn.o_proj.": "attn_output.",
    **{f"self_attn.{part}_norm.": f"attn_{part}_norm." for part in "qk"},
    **{f"mlp.{part}_proj.": f"ffn_{part}." for part in ["gate", "up", "down"]},
}
GEMMA_4_NAMES = {
    "layer_scalar": "layer_output_scale.weight", "pre_feedforward_layernorm_2.": "pre_ffw_norm_2.",
    **{f"post_feedforward_layernorm_{number}.": f"post_ffw_norm_{number}." for number in "12"},
    "router.proj.": "ffn_gate_inp.", "router.scale": "ffn_gate_inp.scale", "router.per_expert_scale": "ffn_down_exps.scale",
    "experts.gate_up_proj": "ffn_gate_up_exps.weight", "experts.down_proj": "ffn_down_exps.weight",
}


def renamed(tensors: Tensors, own_names: dict[str, str]) -> Tensors:
    def rename(name: str) -> str:
        block, rest = re.findall(r"(?:model\.|language_model\.)*(?:layers\.(\d+)\.)?(.+)", name)[0]
        old, new = next(pair for pair in (NAMES | own_names).items() if rest.startswith(pair[0]))
        return f"blk.{block}." * bool(block) + f"{new}{rest.removeprefix(old)}"

    return {rename(name): tensor for name, tensor in tensors.items()}


def gemma_4(text: Settings, tensors: Tensors) -> tuple[str, Settings, Tensors]:
    slides, wide = [kind == "sliding_attention" for kind in text["layer_types"]], text["global_head_dim"]
    full, sliding = (text["rope_parameters"][f"{kind}_attention"] for kind in ["full", "sliding"])
    keys = {
        "attention.head_count_kv": [text["num_key_value_heads" if it else "num_global_key_value_heads"] for it in slides],
        "attention.sliding_window": text["sliding_window"], "attention.sliding_window_pattern": slides,
        "attention.shared_kv_layers": 0, "embedding_length_per_layer_input": 0,
        "rope.freq_base": full["rope_theta"], "rope.freq_base_swa": sliding["rope_theta"],
        "final_logit_softcapping": text["final_logit_softcapping"],
    }
    for key in ["attention.key_length", "attention.value_length", "rope.dimension_count"]:
        keys |= {key: wide, key + "_swa": text["head_dim"]}
    if text["enable_moe_block"]:
        keys |= {"expert_count": text["num_experts"], "expert_used_count": text["top_k_experts"],
                 "expert_feed_forward_length": text["moe_intermediate_size"]}
    divisors = torch.where(torch.arange(wide // 2) < int(wide * full["partial_rotary_factor"] / 2), 1.0, 1e30)
    return "gemma4", keys, renamed(tensors, GEMMA_4_NAMES) | {"rope_freqs.weight": divisors}


def muse_glimmer(text: Settings, tensors: Tensors) -> tuple[str, Settings, Tensors]:
    keys = {
        "attention.sliding_window": text["sliding_window"], "rope.freq_base": text["rope_parameters"]["rope_theta"],
        "attention.sliding_window_pattern": [kind == "sliding_attention" for kind in text["layer_types"]],
        "final_logit_softcapping": text["final_logit_softcapping"], "logit_scale": text["output_multiplier"],
    }
    width = text["head_dim"]
    tensors = renamed(with_one(tensors, "layernorm.weight"), {"self_attn.gate_proj.": "attn_gate."})
    for block in range(text["num_hidden_layers"]):
        for stem, factor in [(f"blk.{block}.attn_q", text["qk_scale_factor"]), (f"blk.{block}.attn_k", 1.0)]:
            # The two dimensions that RoPE turns together become neighbours.
            tensors[f"{stem}.weight"] = tensors[f"{stem}.weight"].unflatten(0, (-1, 2, width // 2)).transpose(1, 2).flatten(0, 2)
            tensors[f"{stem}_norm.weight"] = torch.full([width], factor)
    return "muse-glimmer", keys, tensors


def minimax_m3(text: Settings, tensors: Tensors) -> tuple[str, Settings, Tensors]:
    sparse = text["sparse_attention_config"]
    keys = {
        "rope.freq_base": text["rope_theta"], "rope.dimension_count": text["rotary_dim"],
        "feed_forward_length": text["dense_intermediate_size"], "expert_feed_forward_length": text["intermediate_size"],
        "leading_dense_block_count": text["moe_layer_freq"].index(1), "expert_count": text["num_local_experts"],
        "expert_used_count": text["num_experts_per_tok"], "expert_shared_count": 1, "expert_gating_func": 2,
        "expert_weights_scale": text["routed_scaling_factor"], "expert_weights_norm": True,
        "attention.indexer.head_count": sparse["sparse_num_index_heads"], "attention.indexer.key_length": sparse["sparse_index_dim"],
        "attention.indexer.top_k": sparse["sparse_topk_blocks"], "attention.indexer.block_size": sparse["sparse_block_size"],
        "attention.indexer.local_blocks": sparse["sparse_local_block"],
    }
    tensors = with_one(tensors, "norm.weight")
    for name in [name for name in tensors if ".experts.0." in name]:
        each = [name.replace(".experts.0.", f".experts.{expert}.") for expert in range(text["num_local_experts"])]
        tensors[name] = torch.stack([tensors.pop(one) for one in each])
    names = {"post_attention_layernorm.": "ffn_norm.", "self_attn.index_": "indexer.", "block_sparse_moe.gate.": "ffn_gate_inp.",
             "block_sparse_moe.e_score_correction_bias": "exp_probs_b.bias"}
    for part, matrix in [("gate", "w1"), ("up", "w3"), ("down", "w2")]:
        names[f"block_sparse_moe.experts.0.{matrix}."] = f"ffn_{part}_exps."
        names[f"block_sparse_moe.shared_experts.{part}_proj."] = f"ffn_{part}_shexp."
    return "minimax-m3", keys, renamed(tensors, names)


def with_one(tensors: Tensors, ending: str) -> Tensors:
    return {name: tensor + name.endswith(ending) for name, tensor in tensors.items()}


# By the folder's `model_type`.
LAYOUTS: dict[str, Callable[[Settings, Tensors], tuple[str, Settings, Tensors]]] = {
    "gemma4": gemma_4,
    "muse_glimmer": muse_glimmer,
    "minimax_m3_vl": minimax_m3,
}


def write(folder: Path, path: Path) -> None:
    config = json.loads((folder / "config.json").read_text())
    text = config["text_config"]
    stored = {name: tensor.float() for shard in sorted(folder.glob("*.safetensors")) for name, tensor in load_file(shard).items()
              if "language_model" in name or "lm_head" in name}
    architecture, keys, tensors = LAYOUTS[config["model_type"]](text, stored)
    usual = {
        "block_count": text["num_hidden_layers"], "context_length": text["max_position_embeddings"],
        "embedding_length": text["hidden_size"], "feed_forward_length": text["intermediate_size"],
        "attention.head_count": text["num_attention_heads"], "attention.head_count_kv": text["num_key_value_heads"],
        "attention.key_length": text["head_dim"], "attention.value_length": text["head_dim"],
        "attention.layer_norm_rms_epsilon": text["rms_norm_eps"],
    }
    writer = gguf.GGUFWriter(path, architecture)
    adders = {list: writer.add_array, bool: writer.add_bool, int: writer.add_uint32, float: writer.add_float32}
    for key, value in (usual | keys).items():
        adders[type(value)](f"{architecture}.{key}", value)
    add_vocabulary(writer, json.loads((folder / "tokenizer.json").read_text())["model"], architecture)
    for name, tensor in sorted(tensors.items()):
        if tensor.dim() == 1:
            writer.add_tensor(name, tensor.numpy())
        else:
            kind = gguf.GGMLQuantizationType.BF16
            writer.add_tensor(name, gguf.quants.quantize(tensor.contiguous().numpy(), kind), raw_dtype=kind)
    writer.write_header_to_file()
    writer.write_kv_data_to_file()
    writer.write_tensors_to_file()
    writer.close()


def add_vocabulary(writer: gguf.GGUFWriter, model: Settings, architecture: str) -> None:
    writer.add_tokenizer_model("gemma4" if architecture == "gemma4" else "gpt2")
    if architecture != "gemma4":
        writer.add_tokenizer_pre("llama4" if architecture == "muse-glimmer" else "minimax-m2")
    writer.add_token_list(sorted(model["vocab"], key=model["vocab"].get))
    writer.add_token_merges([" ".join(pair) for pair in model["merges"]])
    writer.add_bos_token_id(0)
    writer.add_eos_token_id(1)
