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

RECURRENT_NAMES = {
    "in_proj_qkv.": "attn_qkv.", "in_proj_z.": "attn_gate.", "in_proj_b.": "ssm_beta.", "in_proj_a.": "ssm_alpha.",
    "conv1d.": "ssm_conv1d.", "A_log": "ssm_a", "dt_bias": "ssm_dt.bias", "norm.": "ssm_norm.", "out_proj.": "ssm_out.",
}
LATENT_NAMES = {
    "q_a_proj": "attn_q_a", "q_a_layernorm": "attn_q_a_norm", "q_b_proj": "attn_q_b", "kv_a_proj_with_mqa": "attn_kv_a_mqa",
    "kv_a_layernorm": "attn_kv_a_norm", "kv_b_proj": "attn_kv_b", "indexer.wq_b": "indexer.attn_q_b", "indexer.wk": "indexer.attn_k",
    "indexer.k_norm": "indexer.k_norm", "indexer.weights_proj": "indexer.proj",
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
    tensors = stacked(with_one(tensors, "norm.weight"), text["num_local_experts"])
    names = {"post_attention_layernorm.": "ffn_norm.", "self_attn.index_": "indexer.", "block_sparse_moe.gate.": "ffn_gate_inp.",
             "block_sparse_moe.e_score_correction_bias": "exp_probs_b.bias"}
    for part, matrix in [("gate", "w1"), ("up", "w3"), ("down", "w2")]:
        names[f"block_sparse_moe.experts.0.{matrix}."] = f"ffn_{part}_exps."
        names[f"block_sparse_moe.shared_experts.{part}_proj."] = f"ffn_{part}_shexp."
    return "minimax-m3", keys, renamed(tensors, names)


def qwen_4(text: Settings, tensors: Tensors) -> tuple[str, Settings, Tensors]:
    def taken(ending: str) -> torch.Tensor:
        return torch.cat([tensors.pop(name) for name in sorted(tensors) if ending in name])

    rope, key_heads, heads = text["rope_parameters"], text["linear_num_key_heads"], text["linear_num_value_heads"]
    recurs, table = [kind == "linear_attention" for kind in text["layer_types"]], taken("ngram_embedding.shard_")
    keys = {
        "rope.freq_base": rope["rope_theta"], "rope.dimension_count": int(rope["partial_rotary_factor"] * text["head_dim"]),
        "rope.dimension_sections": [*rope["mrope_section"], 0], "attention.recurrent_layers": recurs,
        "expert_count": text["num_experts"], "expert_used_count": text["num_experts_per_tok"],
        "expert_feed_forward_length": text["moe_intermediate_size"],
        "expert_shared_feed_forward_length": text["shared_expert_intermediate_size"],
        "ssm.conv_kernel": text["linear_conv_kernel_dim"], "ssm.state_size": text["linear_key_head_dim"],
        "ssm.group_count": key_heads, "ssm.time_step_rank": heads, "ssm.inner_size": heads * text["linear_value_head_dim"],
        "hyper_connection.count": text["hc_count"], "hyper_connection.low_rank": text["hc_lowrank"],
        "attention.indexer.head_count": text["indexer_n_heads"], "attention.indexer.key_length": text["indexer_head_dim"],
        "attention.indexer.top_k": text["indexer_budget"],
        "attention.compress_ratios": [0 if it else text["indexer_compress_ratio"] for it in recurs],
        "ple.layers": [block - 1 for block in text["ple_layer_ids"]], "ple.ngram_size": text["ngram_size"],
        "ple.heads_per_ngram": text["heads_per_ngram"], "ple.conv_kernel": text["ple_conv_kernel_size"],
        "ple.eos_token_id": text["eos_token_id"], "embedding_length_per_layer_input": table.shape[1],
        "ple.layer_multipliers": taken("layer_multipliers"), "ple.head_offsets": taken("ngram_heads_offsets"),
        "ple.head_vocab_sizes": taken("ngram_heads_vocab_sizes"),
    }
    names = {
        "hyper_connection_mixer.": "output_hc_", "attn_hyper_connection.": "hc_attn_", "mlp_hyper_connection.": "hc_ffn_",
        "ple.": "ple_", "self_attn.indexer.": "indexer.", "mlp.gate.": "ffn_gate_inp.", "mlp.shared_expert_gate.": "ffn_gate_inp_shexp.",
        **{f"linear_attn.{old}": new for old, new in RECURRENT_NAMES.items()}, **expert_names("mlp.shared_expert"),
    }
    converted = {"per_layer_token_embd.weight": table}
    for name, tensor in renamed(stacked(tensors, text["num_experts"]), names).items():
        name = re.sub(r"(?<=_)hc_(?=norm)|input_mix_weight_|block_|(?<=inject)_weight|layer(?=norm)|(?<=key)_proj|(?<=value)_proj", "", name)
        tensor = tensor.squeeze(1) if "conv1d" in name else tensor + ("norm" in name and "ssm" not in name)
        if "ssm_" in name and "norm" not in name or "attn_qkv" in name or "attn_gate" in name:
            # The value heads of one key head become no neighbours.
            start, axis = 2 * key_heads * text["linear_key_head_dim"] * bool(re.search("qkv|conv", name)), int("ssm_out" in name)
            others, values = tensor.movedim(axis, 0).tensor_split([start])
            values = values.unflatten(0, (key_heads, heads // key_heads, -1)).transpose(0, 1).flatten(0, 2)
            tensor = torch.cat([others, values]).movedim(0, axis)
        if "index_qk" in name:
            parts = tensor.tensor_split([-text["indexer_head_dim"]])
            converted |= {name.replace("index_qk", letter): part for letter, part in zip("qk", parts, strict=True)}
        else:
            converted[name] = -tensor.exp() if name.endswith("ssm_a") else tensor
    for name in [name for name in converted if name.startswith("blk.0.") and "_inject" in name]:
        # Newer files have these two as one.
        converted[name.replace("inject", "down_inject")] = torch.cat([converted.pop(name.replace("inject", "down")), converted.pop(name)])
    return "qwen4exp", keys, converted


def deepseek_v4(text: Settings, tensors: Tensors) -> tuple[str, Settings, Tensors]:
    limits, yarn = [text["swiglu_limit"]] * text["num_hidden_layers"], text["rope_scaling"]
    keys = {
        **shared_expert_keys(text), "expert_gating_func": 4, "swiglu_clamp_exp": limits, "swiglu_clamp_shexp": limits,
        "rope.freq_base": text["rope_theta"], "rope.scaling.type": "yarn", "rope.scaling.factor": yarn["factor"],
        "rope.scaling.original_context_length": yarn["original_max_position_embeddings"],
        "attention.sliding_window": text["sliding_window"], "attention.compress_ratios": text["compress_ratios"],
        "attention.compress_rope_freq_base": text["compress_rope_theta"], "hash_layer_count": text["num_hash_layers"],
        "attention.output_group_count": text["o_groups"], "attention.output_lora_rank": text["o_lora_rank"],
        "hyper_connection.count": text["hc_mult"], "hyper_connection.sinkhorn_iterations": text["hc_sinkhorn_iters"],
        "hyper_connection.epsilon": text["hc_eps"],
        # Some files name a block for speculative decoding, and neither have it nor count it.
        "nextn_predict_layers": 1,
    }
    names = {
        "embed.": "token_embd.", "head.": "output.", "attn_norm.": "attn_norm.", "ffn_norm.": "ffn_norm.",
        "attn.wq_a.": "attn_q_a.", "attn.wq_b.": "attn_q_b.", "attn.q_norm.": "attn_q_a_norm.", "attn.wkv.": "attn_kv.",
        "attn.norm.": "attn_kv_a_norm.", "attn.kv_norm.": "attn_kv_a_norm.", "attn.wo_": "attn_output_",
        "attn.attn_sink": "attn_sinks.weight", "attn.indexer.wq_b.": "indexer.attn_q_b.", "attn.indexer.weights_proj.": "indexer.proj.",
        "ffn.gate.weight": "ffn_gate_inp.weight", "ffn.gate.bias": "exp_probs_b.bias", "ffn.gate.tid2eid": "ffn_gate_tid2eid.weight",
    }
    for part in ["fn", "base", "scale"]:
        names |= {f"hc_{place}_{part}": f"hc_{place}_{part}.weight" for place in ["attn", "ffn"]}
        names |= dict.fromkeys([f"hc_head.hc_{part}", f"hc_head_{part}"], f"output_hc_{part}.weight")
    for old, new in [("wkv.", "kv."), ("wgate.", "gate."), ("norm.", "norm."), ("ape", "ape.weight")]:
        names |= {f"attn.compressor.{old}": f"attn_compressor_{new}", f"attn.indexer.compressor.{old}": f"indexer_compressor_{new}"}
    for part, matrix in [("gate", "w1"), ("up", "w3"), ("down", "w2")]:
        names |= {f"ffn.experts.0.{matrix}.": f"ffn_{part}_exps.", f"ffn.shared_experts.{matrix}.": f"ffn_{part}_shexp."}
    return "deepseek4", keys, renamed(stacked(tensors, text["n_routed_experts"]), names)


def glm_5(text: Settings, tensors: Tensors) -> tuple[str, Settings, Tensors]:
    latent, plain, turned = text["kv_lora_rank"], text["qk_nope_head_dim"], text["qk_rope_head_dim"]
    keys = {
        **shared_expert_keys(text), "expert_gating_func": 2, "expert_group_count": 1, "expert_group_used_count": 1,
        "leading_dense_block_count": text["first_k_dense_replace"], "rope.freq_base": text["rope_parameters"]["rope_theta"],
        "attention.head_count_kv": 1, "attention.kv_lora_rank": latent, "attention.key_length": latent + turned,
        "attention.value_length": latent, "attention.key_length_mla": plain + turned, "attention.value_length_mla": text["v_head_dim"],
        "attention.indexer.types": [kind == "full" for kind in text["indexer_types"]],
    }
    names = {
        "post_attention_layernorm.": "ffn_norm.", "mlp.gate.weight": "ffn_gate_inp.weight", "mlp.gate.e_score_correction_bias": "exp_probs_b.bias",
        **{f"self_attn.{old}.": f"{new}." for old, new in LATENT_NAMES.items()}, **expert_names("mlp.shared_experts"),
    }
    tensors = renamed(stacked(tensors, text["n_routed_experts"]), names)
    for name in [name for name in tensors if "attn_kv_b" in name]:
        of_keys, of_values = tensors.pop(name).unflatten(0, (text["num_attention_heads"], -1)).tensor_split([plain], dim=1)
        tensors |= {name.replace("kv_b", "k_b"): of_keys.mT, name.replace("kv_b", "v_b"): of_values}
    return "glm-dsa", keys, tensors


def shared_expert_keys(text: Settings) -> Settings:
    """What DeepSeek's families have in common."""
    return {
        "expert_count": text["n_routed_experts"], "expert_used_count": text["num_experts_per_tok"], "expert_shared_count": 1,
        "expert_feed_forward_length": text["moe_intermediate_size"], "expert_weights_scale": text["routed_scaling_factor"],
        "expert_weights_norm": True, "attention.q_lora_rank": text["q_lora_rank"], "rope.dimension_count": text["qk_rope_head_dim"],
        "attention.indexer.head_count": text["index_n_heads"], "attention.indexer.key_length": text["index_head_dim"],
        "attention.indexer.top_k": text["index_topk"],
    }


def expert_names(shared: str) -> dict[str, str]:
    names = {"mlp.experts.gate_up_proj": "ffn_gate_up_exps.weight", "mlp.experts.down_proj": "ffn_down_exps.weight"}
    for part in ["gate", "up", "down"]:
        names |= {f"mlp.experts.0.{part}_proj.": f"ffn_{part}_exps.", f"{shared}.{part}_proj.": f"ffn_{part}_shexp."}
    return names


def stacked(tensors: Tensors, experts: int) -> Tensors:
    """The first expert's name stands for all."""
    for name in [name for name in tensors if ".experts.0." in name]:
        tensors[name] = torch.stack([tensors.pop(name.replace(".experts.0.", f".experts.{expert}.")) for expert in range(experts)])
    return tensors


def with_one(tensors: Tensors, ending: str) -> Tensors:
    return {name: tensor + name.endswith(ending) for name, tensor in tensors.items()}


# By the folder's `model_type`.
LAYOUTS: dict[str, Callable[[Settings, Tensors], tuple[str, Settings, Tensors]]] = {
    "gemma4": gemma_4,
    "muse_glimmer": muse_glimmer,
    "minimax_m3_vl": minimax_m3,
    "qwen4_moe": qwen_4,
    "deepseek_v4": deepseek_v4,
    "glm_moe_dsa": glm_5,
}


def write(folder: Path, path: Path) -> None:
    config = json.loads((folder / "config.json").read_text())
    text = config.get("text_config", config)
    stored = {name: tensor.float() if tensor.is_floating_point() else tensor
              for shard in sorted(folder.glob("*.safetensors")) for name, tensor in load_file(shard).items()
              if text is config or "language_model" in name or "lm_head" in name}
    architecture, keys, tensors = LAYOUTS[config["model_type"]](text, stored)
    usual = {
        "block_count": text["num_hidden_layers"], "context_length": text["max_position_embeddings"],
        "embedding_length": text["hidden_size"], "feed_forward_length": text.get("intermediate_size"),
        "attention.head_count": text["num_attention_heads"], "attention.head_count_kv": text["num_key_value_heads"],
        "attention.key_length": text["head_dim"], "attention.value_length": text["head_dim"],
        "attention.layer_norm_rms_epsilon": text["rms_norm_eps"],
    }
    writer = gguf.GGUFWriter(path, architecture)
    adders = {list: writer.add_array, bool: writer.add_bool, int: writer.add_uint32, float: writer.add_float32, str: writer.add_string}
    for key, value in (usual | keys).items():
        if isinstance(value, torch.Tensor):
            writer.add_key_value(f"{architecture}.{key}", value.tolist(), gguf.GGUFValueType.ARRAY, gguf.GGUFValueType.UINT64)
        elif value is not None:
            adders[type(value)](f"{architecture}.{key}", value)
    add_vocabulary(writer, json.loads((folder / "tokenizer.json").read_text())["model"], architecture)
    for name, tensor in sorted(tensors.items()):
        if not tensor.is_floating_point():
            writer.add_tensor(name, tensor.int().numpy())
        elif tensor.dim() == 1 or "conv1d" in name or "_ape" in name:
            writer.add_tensor(name, tensor.contiguous().numpy())
        else:
            kind = gguf.GGMLQuantizationType["Q8_0" if name.startswith("per_layer") else "BF16"]
            writer.add_tensor(name, gguf.quants.quantize(tensor.contiguous().numpy(), kind), raw_dtype=kind)
    writer.write_header_to_file()
    writer.write_kv_data_to_file()
    writer.write_tensors_to_file()
    writer.close()


def add_vocabulary(writer: gguf.GGUFWriter, model: Settings, architecture: str) -> None:
    writer.add_tokenizer_model("gemma4" if architecture == "gemma4" else "gpt2")
    if architecture != "gemma4":
        ways = {"muse-glimmer": "llama4", "minimax-m3": "minimax-m2", "qwen4exp": "qwen35", "deepseek4": "joyai-llm", "glm-dsa": "glm4"}
        writer.add_tokenizer_pre(ways[architecture])
    writer.add_token_list(sorted(model["vocab"], key=model["vocab"].get))
    writer.add_token_merges([" ".join(pair) for pair in model["merges"]])
    writer.add_bos_token_id(0)
    writer.add_eos_token_id(1)
