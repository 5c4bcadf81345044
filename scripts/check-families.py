#!/usr/bin/env python3
"""Checks every model family against Hugging Face transformers, from a folder and from GGUF.

    pip install torch transformers sentencepiece compressed-tensors gguf
    cargo build --release
    scripts/check-families.py PATH/TO/llama.cpp [--write]

transformers makes a tiny random checkpoint of each family and saves it in shards. llama.cpp's converter, from its
source tree, turns that into split GGUF files, or else gguf_layouts.py into one. `relay reference` must give transformers'
logits from both, before and far past the sliding window. `--write` records the narrower checkpoints and their logits for `cargo test`.
"""

import json
import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import tokenizers
import torch
import transformers
from compressed_tensors.compressors import pack_to_int32
from safetensors.torch import load_file, save_file
from transformers.integrations.finegrained_fp8 import Fp8Dequantize
from transformers.integrations.mxfp4 import convert_moe_packed_tensors

import checking
import gguf_layouts

FIXTURES = checking.ROOT / "crates/model/tests/fixtures/families"
VOCABULARY, WINDOW, FP8_TILE = 48, 24, 16
TOKENS = [(i * i + 7 * i + i // 5) % VOCABULARY for i in range(521)]
# The start, both sides of the window's edge, and past the KV cache's first and second page.
POSITIONS = [0, 1, WINDOW - 1, WINDOW, 70, 149]
# A recurrent state is folded after every 256 positions, and pools of 64 need as many for a choice.
PAST_FOLDS = [255, 256, 520]
# The logits' deviation is about 1. Ours differ by the rounding of the KV cache and of activations to 16 bits.
TOLERANCE = 0.02

YARN = {"rope_type": "yarn", "rope_theta": 1000.0, "factor": 8.0, "original_max_position_embeddings": 64}
LLAMA_3 = {**YARN, "rope_type": "llama3", "low_freq_factor": 1.0, "high_freq_factor": 4.0}
EXPERTS = {"num_local_experts": 4, "num_experts_per_tok": 2}
GPT_OSS = {**EXPERTS, "sliding_window": WINDOW, "rope_parameters": {**YARN, "truncate": False}}
DEEPSEEK = {
    "num_attention_heads": 2, "num_key_value_heads": 2, "head_dim": 8, "q_lora_rank": 32, "kv_lora_rank": 32,
    "qk_nope_head_dim": 32, "qk_rope_head_dim": 8, "v_head_dim": 16, "first_k_dense_replace": 1,
    "n_routed_experts": 8, "num_experts_per_tok": 3, "n_group": 4, "topk_group": 2, "moe_intermediate_size": 32,
    "scoring_func": "sigmoid", "rope_parameters": {**YARN, "mscale": 1.0, "mscale_all_dim": 1.0},
}
UNGROUPED = {"n_group": 1, "topk_group": 1, "routed_scaling_factor": 2.827}
GLM = {**UNGROUPED, "n_routed_experts": 8, "num_experts_per_tok": 3, "moe_intermediate_size": 32, "first_k_dense_replace": 1,
       "num_nextn_predict_layers": 0}
# Few heads would often all give a position zero, and transformers breaks such ties in no stated way.
INDEXER = {"index_n_heads": 16, "index_head_dim": 16, "index_topk": WINDOW, "num_nextn_predict_layers": 0}
GEMMA = {
    "sliding_window": WINDOW, "layer_types": ["sliding_attention", "full_attention"],
    "query_pre_attn_scalar": 16, "tie_word_embeddings": True,
    "rope_parameters": {"full_attention": {"rope_type": "linear", "rope_theta": 5000.0, "factor": 8.0},
                        "sliding_attention": {"rope_type": "default", "rope_theta": 10000.0}}}
QWEN_VL = {"rope_parameters": {"rope_type": "default", "rope_theta": 5000.0, "mrope_section": [4, 2, 2],
                               "mrope_interleaved": True}}
QWEN_3_5 = {
    "layer_types": ["linear_attention", "full_attention"], "linear_num_key_heads": 2, "linear_num_value_heads": 4,
    "linear_key_head_dim": 16, "linear_value_head_dim": 16, "max_position_embeddings": 1024,
    "rope_parameters": {**QWEN_VL["rope_parameters"], "partial_rotary_factor": 0.5, "mrope_section": [2, 1, 1]}}
# Enough for a chain of three peers.
THREE_BLOCKS = {"num_hidden_layers": 3, "sliding_window": WINDOW, "layer_types": ["sliding_attention"] * 2 + ["full_attention"]}
GEMMA_4 = {
    **THREE_BLOCKS, "tie_word_embeddings": True, "pad_token_id": 0,
    "global_head_dim": 32, "num_global_key_value_heads": 1, "attention_k_eq_v": True, "hidden_size_per_layer_input": 0,
    "final_logit_softcapping": 3.0, "use_bidirectional_attention": "vision"}
MINIMAX_M3 = {**EXPERTS, "num_hidden_layers": 3, "dense_intermediate_size": 64, "shared_intermediate_size": 32,
              "max_position_embeddings": 1024}
QWEN_4 = {
    **QWEN_3_5, "num_hidden_layers": 3, "hc_lowrank": 32, "indexer_n_heads": 16, "indexer_kv_heads": 1, "indexer_head_dim": 16,
    "indexer_budget": WINDOW}
DEEPSEEK_V4 = {
    "num_hidden_layers": 3, "num_key_value_heads": 1, "head_dim": 32, "qk_rope_head_dim": 8, "q_lora_rank": 32, "o_groups": 2,
    "o_lora_rank": 32, "sliding_window": WINDOW, "index_n_heads": 16, "index_head_dim": 16, "index_topk": 6, "n_routed_experts": 4,
    "num_experts_per_tok": 2, "moe_intermediate_size": 32, "swiglu_limit": 1.5, "rope_theta": 1000.0, "compress_rope_theta": 5000.0,
    "max_position_embeddings": 1024, "rope_scaling": {"type": "yarn", "factor": 8.0, "original_max_position_embeddings": 128}}
# Each checkpoint's `model_type` and settings.
CHECKPOINTS = {
    "llama-3": ("llama", {"rope_parameters": LLAMA_3}),
    "mistral": ("mistral", {"sliding_window": WINDOW}),
    "mixtral": ("mixtral", EXPERTS),
    "qwen2": ("qwen2", {"tie_word_embeddings": True, "rope_parameters": YARN, "use_sliding_window": True,
                        "sliding_window": WINDOW, "max_window_layers": 1}),
    "qwen3": ("qwen3", {}),
    "qwen3-moe": ("qwen3_moe", {"num_experts": 4, "num_experts_per_tok": 2, "moe_intermediate_size": 32,
                                "norm_topk_prob": True, "intermediate_size": 64}),
    "gpt-oss": ("gpt_oss", GPT_OSS),
    "gpt-oss-mxfp4": ("gpt_oss", GPT_OSS),
    "deepseek-v3": ("deepseek_v3", DEEPSEEK),
    "gemma3": ("gemma3_text", GEMMA),
    "glm-4.5": ("glm4_moe", {**GLM, "attention_bias": True, "use_qk_norm": True}),
    "kimi-k2": ("deepseek_v3", {**DEEPSEEK, **UNGROUPED,
                                "rope_parameters": {**DEEPSEEK["rope_parameters"], "beta_fast": 1.0, "beta_slow": 1.0}}),
    "deepseek-v3-fp8": ("deepseek_v3", {**DEEPSEEK, "q_lora_rank": None}),
    "deepseek-v3.2": ("deepseek_v32", {**DEEPSEEK, **INDEXER}),
    "glm-5": ("glm_moe_dsa", {**DEEPSEEK, **UNGROUPED, **INDEXER, "n_routed_experts": 4, "num_experts_per_tok": 2,
                              "rope_parameters": {"rope_type": "default", "rope_theta": 1000.0}}),
    "minimax-m2": ("minimax_m2", {**EXPERTS, "rotary_dim": 8, "scoring_func": "sigmoid"}),
    "kimi-k2.5-int4": ("deepseek_v3", {**DEEPSEEK, **UNGROUPED, "n_routed_experts": 4, "num_experts_per_tok": 2}),
    "gemma3-vision": ("gemma3_text", GEMMA),
    "mistral3": ("mistral", {"sliding_window": None}),
    "qwen3-vl": ("qwen3_vl_text", QWEN_VL),
    "qwen3-vl-moe": ("qwen3_vl_moe_text", {**QWEN_VL, "num_experts": 4, "num_experts_per_tok": 2,
                                           "moe_intermediate_size": 64}),
    "qwen3.5": ("qwen3_5_text", {**QWEN_3_5, "tie_word_embeddings": True}),
    "qwen3.5-moe": ("qwen3_5_moe_text", {**QWEN_3_5, "num_experts": 4, "num_experts_per_tok": 2,
                                         "moe_intermediate_size": 32, "shared_expert_intermediate_size": 32}),
    "gemma4": ("gemma4_text", GEMMA_4),
    "gemma4-moe": ("gemma4_text", {**GEMMA_4, "enable_moe_block": True, "num_experts": 4, "top_k_experts": 2,
                                   "moe_intermediate_size": 32, "intermediate_size": 64}),
    "muse-glimmer": ("muse_glimmer_text", {**THREE_BLOCKS, "qk_scale_factor": 1.5, "output_multiplier": 1.25,
                                           "final_logit_softcapping": 3.0, "rms_norm_eps": 0.05}),
    # Its pools are whole pages of the KV cache, as the published ones are.
    "minimax-m3": ("minimax_m3_vl_text", {
        **MINIMAX_M3, "hidden_act": "swigluoai", "rope_theta": 1000.0, "partial_rotary_factor": 0.5, "rotary_dim": 8,
        "moe_layer_freq": [0, 1, 1], "routed_scaling_factor": 2.0, "sparse_attention_config": {
            "sparse_attention_freq": [0, 1, 1], "sparse_num_index_heads": 2, "sparse_index_dim": 32, "sparse_block_size": 64,
            "sparse_topk_blocks": 3, "sparse_local_block": 1}}),
    # By itself, with transformers' names for settings and tensors.
    "minimax-m3-text": ("minimax_m3_vl_text", {
        **MINIMAX_M3, "mlp_layer_types": ["sparse", "dense", "sparse"], "layer_types": ["indexed_attention"] * 3,
        "swiglu_limit": 1.0, "swiglu_alpha": 1.25,
        "index_n_heads": 2, "index_head_dim": 16, "index_block_size": 6, "index_topk_blocks": 4, "index_local_blocks": 2}),
    "qwen4-moe": ("qwen4_moe_text", {
        **QWEN_4, "layer_types": ["linear_attention"] * 2 + ["full_attention"], "output_gate_type": "sigmoid", "num_experts": 4,
        "num_experts_per_tok": 2, "moe_intermediate_size": 32, "shared_expert_intermediate_size": 32, "ple_layer_ids": [2],
        "ple_embed_dim": 128, "heads_per_ngram": 2, "ngram_vocab_size_base": 100, "split_ngram_parts": 4}),
    # Its pools do not end where pages do.
    "qwen4": ("qwen4_text", {**QWEN_4, "layer_types": ["full_attention", "linear_attention", "full_attention"],
                             "hc_count": 3, "indexer_compress_ratio": 3}),
    # As DeepSeek publishes it: with its names for settings and tensors, in FP8, and with its experts in FP4.
    "deepseek-v4-fp4": ("deepseek_v4", {**DEEPSEEK_V4, "compress_ratios": [0, 4, 128], "num_hash_layers": 2}),
    "deepseek-v4": ("deepseek_v4", {
        **DEEPSEEK_V4, "hc_mult": 3, "mlp_layer_types": ["moe", "hash_moe", "moe"],
        "layer_types": ["heavily_compressed_attention", "compressed_sparse_attention", "sliding_attention"],
        "compress_rates": {"compressed_sparse_attention": 3, "heavily_compressed_attention": 10}}),
    "glm-5.2": ("glm_moe_dsa", {
        **DEEPSEEK, **UNGROUPED, **INDEXER, "n_routed_experts": 4, "num_experts_per_tok": 2, "num_hidden_layers": 3,
        "indexer_types": ["full", "shared", "shared"], "rope_parameters": {"rope_type": "default", "rope_theta": 1000.0}}),
}
VISION = {"hidden_size": 8, "intermediate_size": 8, "num_hidden_layers": 1, "num_attention_heads": 1, "patch_size": 2}
QWEN_VISION = {"hidden_size": 8, "intermediate_size": 8, "depth": 1, "num_heads": 1, "patch_size": 2, "out_hidden_size": 8,
               "num_position_embeddings": 4, "deepstack_visual_indexes": [0]}
# Those that also see pictures: the whole model's `model_type` and settings.
WRAPPERS = {
    "kimi-k2.5-int4": ("kimi_k25", {"vision_config": {**VISION, "pos_emb_height": 2, "pos_emb_width": 2},
                                    "projection_hidden_size": 8}),
    "gemma3-vision": ("gemma3", {"vision_config": {**VISION, "image_size": 4}, "mm_tokens_per_image": 4}),
    "mistral3": ("mistral3", {"vision_config": {**VISION, "model_type": "pixtral", "image_size": 4},
                              "image_token_index": VOCABULARY}),
    "qwen3-vl": ("qwen3_vl", {"vision_config": QWEN_VISION}),
    "qwen3-vl-moe": ("qwen3_vl_moe", {"vision_config": QWEN_VISION}),
    "qwen3.5": ("qwen3_5", {"vision_config": QWEN_VISION}),
    "qwen3.5-moe": ("qwen3_5_moe", {"vision_config": QWEN_VISION}),
    **dict.fromkeys(["gemma4", "gemma4-moe"], ("gemma4", {
        "vision_config": {**VISION, "num_key_value_heads": 1, "head_dim": 8, "position_embedding_size": 4}})),
    "muse-glimmer": ("muse_glimmer", {"vision_config": {**VISION, "pos_emb_height": 2, "pos_emb_width": 2},
                                      "out_hidden_size": 32, "projector_hidden_size": 8}),
    "minimax-m3": ("minimax_m3_vl", {"vision_config": {**VISION, "image_size": 4}, "projector_hidden_size": 8}),
    "qwen4-moe": ("qwen4_moe", {"vision_config": QWEN_VISION}),
}
# The converter drops the windows of these, or which blocks have one, so their GGUF files are other models.
WITHOUT_WINDOW = {"mistral": {"sliding_window": None}, "qwen2": {"use_sliding_window": False},
                  **dict.fromkeys(["gemma3", "gemma3-vision"], {"layer_types": ["sliding_attention"] * 2})}

# The converter knows tokenizers by a hash, and ours is none of them.
CONVERT = """
import runpy, sys
sys.path[:0] = [sys.argv[1], sys.argv[1] + "/gguf-py"]
import conversion.base
conversion.base.TextModel.get_vocab_base_pre = lambda *_: "gpt-2"
conversion.base.TextModel._set_vocab_glm = conversion.base.TextModel._set_vocab_gpt2
import conversion.deepseek
conversion.deepseek.DeepseekV32Model.set_vocab = conversion.base.TextModel._set_vocab_gpt2
sys.argv[:2] = [sys.argv[1] + "/convert_hf_to_gguf.py"]
runpy.run_path(sys.argv[0], run_name="__main__")
"""


def make_model(name, width, **changes):
    """Its weights take few values, each exact in BF16, so that the fixtures compress well."""
    kind, settings = CHECKPOINTS[name]
    common = {"hidden_size": width, "intermediate_size": 32, "num_hidden_layers": 2, "num_attention_heads": 4,
              "num_key_value_heads": 2, "head_dim": 16, "vocab_size": VOCABULARY, "max_position_embeddings": 512,
              "bos_token_id": 0, "eos_token_id": 1, "pad_token_id": None}
    config = transformers.AutoConfig.for_model(kind, **json.loads(json.dumps({**common, **settings, **changes})))
    maker = transformers.AutoModelForCausalLM
    if name in WRAPPERS:
        config.tie_word_embeddings = is_tied = settings.get("tie_word_embeddings", False)
        whole = {**json.loads(json.dumps(WRAPPERS[name][1])), "text_config": config, "tie_word_embeddings": is_tied}
        config, maker = transformers.AutoConfig.for_model(WRAPPERS[name][0], **whole), transformers.AutoModelForImageTextToText
    model = maker.from_config(config, attn_implementation="eager").eval()
    torch.manual_seed(1)
    for key, tensor in model.state_dict().items():
        steps = torch.randint(-3, 4, tensor.shape) / 2
        if "tid2eid" in key:
            tensor.copy_(torch.rand(len(tensor), config.n_routed_experts).argsort()[:, : tensor.shape[1]])
        elif not tensor.is_floating_point():
            continue
        elif "hc" in key and key.endswith(("scale", "base")):
            tensor.copy_(1 + steps / 4 if key.endswith("scale") else steps)
        elif key.endswith(("layer_scalar", "router.scale", "per_expert_scale")):
            tensor.copy_(0.875 + steps / 4)
        elif kind == "gemma4_text" and "q_norm" in key:  # Nothing else scales its attention.
            tensor.copy_((1 + steps / 8) / 4)
        elif "norm" in key:
            lacks_one = kind.startswith(("gemma3", "qwen3_5", "qwen4", "minimax_m3")) and "linear_attn" not in key
            lacks_one |= kind == "muse_glimmer_text" and "layernorm" in key
            tensor.copy_((not lacks_one) + steps / 8)
        elif "A_log" in key:  # From heads that hardly forget to heads that forget at once.
            tensor.copy_(torch.linspace(-7, 2, len(tensor)))
        elif "correction" in key:
            tensor.copy_((torch.randn(tensor.shape) / 8).bfloat16())
        elif "bias" in key or "sinks" in key:
            tensor.copy_(steps if "sinks" in key or "position_bias" in key else steps / 4)
        elif "embed" in key and not config.tie_word_embeddings:
            tensor.copy_(steps)
        else:
            inputs = tensor.shape[1] if kind == "gpt_oss" else tensor.shape[-1]
            # gpt-oss's gates must reach their limit, and what follows must make up for that.
            gain = {"gate_up_proj": 4, "down_proj": 1 / 8}.get(key.split(".")[-1], 1) if kind == "gpt_oss" else 1
            tensor.copy_(steps * gain * torch.tensor(inputs**-0.5).bfloat16().float().mul(128).round().div(128))
            tensor.copy_(tensor.bfloat16())
    return model


def save(model, folder):
    tensors = {key: tensor.bfloat16() if tensor.is_floating_point() else tensor for key, tensor in model.state_dict().items()
                 if not (key == "lm_head.weight" and model.config.tie_word_embeddings)}
    model.save_pretrained(folder, state_dict=tensors, max_shard_size=model.num_parameters() * 3 // 2)
    letters = ["<|endoftext|>", "AB", *(chr(ord("A") + index) for index in range(VOCABULARY - 2))]
    tokenizer = tokenizers.Tokenizer(tokenizers.models.BPE(dict(zip(letters, range(VOCABULARY))), [("A", "B")]))
    tokenizer.save(str(folder / "tokenizer.json"))
    settings = {"tokenizer_class": "PreTrainedTokenizerFast"}
    (folder / "tokenizer_config.json").write_text(json.dumps(settings))


def rewrite(folder, settings, change):
    """Replaces each stored tensor with the dictionary that `change` makes of it."""
    index = {}
    for shard in sorted(folder.glob("*.safetensors")):
        tensors = {new: value for item in load_file(shard).items() for new, value in change(*item).items()}
        save_file(tensors, shard, {"format": "pt"})
        index |= dict.fromkeys(tensors, shard.name)
    (folder / "model.safetensors.index.json").write_text(json.dumps({"metadata": {}, "weight_map": index}))
    config = json.loads((folder / "config.json").read_text())
    (folder / "config.json").write_text(json.dumps(config | settings, indent=1))


def to_mxfp4(model, folder):
    """Gives the experts random codes, in the form that OpenAI publishes."""
    def change(key, tensor):
        if not key.endswith(("experts.gate_up_proj", "experts.down_proj")):
            return {key: tensor}
        groups = (tensor.shape[0], tensor.shape[2], tensor.shape[1] // 32)
        blocks = torch.randint(0, 256, (*groups, 16), dtype=torch.uint8)
        scales = (127 + (tensor.float().std() / 4).log2().round() + torch.randint(0, 2, groups)).to(torch.uint8)
        model.state_dict()[key].copy_(convert_moe_packed_tensors(blocks, scales))
        return {key + "_blocks": blocks, key + "_scales": scales}

    rewrite(folder, {"quantization_config": {"quant_method": "mxfp4"}}, change)
    return model


def to_fp8(model, folder):
    """Stores the matrices as DeepSeek publishes them, with a block for speculative decoding after the last."""
    plain = folder.with_name("plain")
    shutil.copytree(folder, plain)
    widened = {}

    def change(key, tensor):
        if key == "model.norm.weight":
            return {key: tensor, "model.layers.2.enorm.weight": tensor.clone()}
        if "proj" not in key:
            return {key: tensor}
        scales = (1 + torch.rand([-(-length // FP8_TILE) for length in tensor.shape])) * tensor.abs().max() / 448
        spread = scales.repeat_interleave(FP8_TILE, 0).repeat_interleave(FP8_TILE, 1)[: len(tensor), : len(tensor[0])]
        codes = (tensor / spread).to(torch.float8_e4m3fn)
        widened[key] = (codes.float() * spread).bfloat16()
        return {key: codes, key + "_scale_inv": scales}

    quantisation = {"quant_method": "fp8", "weight_block_size": [FP8_TILE, FP8_TILE]}
    rewrite(folder, {"quantization_config": quantisation, "num_nextn_predict_layers": 1}, change)
    rewrite(plain, {}, lambda key, tensor: {key: widened.get(key, tensor)})
    return type(model).from_pretrained(plain, dtype=torch.float32, attn_implementation="eager")


def to_int4(model, folder):
    """Gives the experts random codes, in the form that Moonshot publishes."""
    def change(key, tensor):
        key = key.replace("model.blocks.", "model.layers.")
        if ".experts." not in key:
            return {key: tensor}
        codes = torch.randint(-8, 8, tensor.shape, dtype=torch.int8)
        scales = ((1 + torch.rand(len(tensor), len(tensor[0]) // 32)) * tensor.float().std() / 7).bfloat16()
        block, expert, matrix = re.search(r"(layers\.\d+\.mlp\.experts)\.(\d+)\.(\w+)", key).groups()
        gate, up = model.state_dict()[f"model.language_model.{block}.gate_up_proj"][int(expert)].chunk(2)
        down = model.state_dict()[f"model.language_model.{block}.down_proj"][int(expert)]
        {"gate_proj": gate, "up_proj": up, "down_proj": down}[matrix].copy_(codes * scales.float().repeat_interleave(32, 1))
        return {key + "_packed": pack_to_int32(codes, 4), key + "_scale": scales, key + "_shape": torch.tensor(tensor.shape)}

    weights = {"type": "int", "num_bits": 4, "symmetric": True, "strategy": "group", "group_size": 32}
    quantisation = {"quant_method": "compressed-tensors", "format": "pack-quantized",
                    "config_groups": {"group_0": {"targets": ["Linear"], "weights": weights}}}
    text = json.loads((folder / "config.json").read_text())["text_config"]
    text |= {"model_type": "kimi_k2", "architectures": ["DeepseekV3ForCausalLM"], "quantization_config": quantisation}
    rewrite(folder, {"text_config": text, "architectures": ["KimiK25ForConditionalGeneration"]}, change)


def to_fp4(model, folder, settings):
    """Stores DeepSeek V4 as it is published. transformers' own code says what those bytes stand for."""
    plain, widened = folder.with_name("plain"), {}
    shutil.copytree(folder, plain)

    def change(key, tensor):
        name = key.removeprefix("model.").replace("hc_head.hc_", "hc_head_").replace(".attn.norm.", ".attn.kv_norm.")
        if ".experts." in key:
            codes, tiles = torch.randint(-128, 128, (len(tensor), len(tensor[0]) // 2), dtype=torch.int8), (1, 32)
            exponent = (tensor.float().std() / 4).log2().round()
        elif re.search(r"attn\.(wq_.|wkv|wo_.)\.|indexer\.wq_b|shared_experts", key):
            exponent, tiles = (tensor.float().abs().max() / 448).log2().ceil(), (FP8_TILE, FP8_TILE)
            codes = (tensor / 2**exponent).to(torch.float8_e4m3fn)
        else:
            return {name: tensor}
        grid = [length // tile for length, tile in zip(tensor.shape, tiles)]
        scales = (2 ** (exponent + torch.randint(-(".experts." not in key), 1 + (".experts." in key), grid))).to(torch.float8_e8m0fnu)
        widened[key] = Fp8Dequantize(None)._dequantize_one(codes, scales)
        return {name: codes, name.removesuffix("weight") + "scale": scales}

    config = json.loads((folder / "config.json").read_text())
    added = ["layer_types", "mlp_layer_types", "compress_rates", "rope_parameters", "partial_rotary_factor"]
    (folder / "config.json").write_text(json.dumps({key: value for key, value in config.items() if key not in added}))
    quantisation = {"quant_method": "fp8", "scale_fmt": "ue8m0", "weight_block_size": [FP8_TILE, FP8_TILE]}
    rewrite(folder, settings | {"quantization_config": quantisation, "expert_dtype": "fp4"}, change)
    rewrite(plain, settings, lambda key, tensor: {key: widened.get(key, tensor)})
    gguf_layouts.write(plain, folder.with_name("model.gguf"))
    model = type(model).from_pretrained(plain, dtype=torch.float32, attn_implementation="eager")
    shutil.rmtree(plain)
    return model


def as_published(folder, settings):
    """transformers saves some settings in another form than their publishers, and we gave it theirs."""
    text = json.loads((folder / "config.json").read_text())["text_config"]
    text.pop("per_layer_config", None)
    if "sparse_attention_config" in settings:
        added = ("model_type", "layer_types", "mlp_layer_types", "rope_parameters", "index_")
        text = {key: value for key, value in text.items() if not key.startswith(added)}
    rewrite(folder, {"text_config": text | settings}, lambda key, tensor: {key: tensor})


def positions_of(name):
    return POSITIONS + PAST_FOLDS * (name.startswith(("qwen3.5", "qwen4")) or name in ["minimax-m3", "deepseek-v4-fp4"])


def logits(model, positions):
    with torch.no_grad():
        return model(torch.tensor([TOKENS[: positions[-1] + 1]])).logits[0, positions]


def distance(relay, path, positions, theirs):
    lines = [json.dumps({"prompt": TOKENS[: position + 1], "max_tokens": 1, "logits": True}) for position in positions]
    answers = subprocess.check_output([relay, "reference", "--model", path], input="\n".join(lines), text=True)
    return (torch.tensor([json.loads(line)["logits"] for line in answers.splitlines()]) - theirs).abs().max()


def build(name, width, llama_cpp, out):
    """Writes the checkpoint's files in `out`, and returns the logits that each of them must give."""
    model, folder, positions = make_model(name, width), out / "folder", positions_of(name)
    save(model, folder)
    if name.endswith("fp8"):
        theirs = logits(to_fp8(model, folder), positions)
        shutil.rmtree(out / "plain")
        return {"folder": theirs}
    if name in ["minimax-m3-text", "qwen4", "deepseek-v4"]:
        return {"folder": logits(model, positions)}
    if name == "deepseek-v4-fp4":
        return dict.fromkeys(["folder", "model.gguf"], logits(to_fp4(model, folder, CHECKPOINTS[name][1]), positions))
    if name == "glm-5.2":
        gguf_layouts.write(folder, out / "model.gguf")
        return dict.fromkeys(["folder", "model.gguf"], logits(model, positions))
    if name.endswith("mxfp4"):
        to_mxfp4(model, folder)
    if name.endswith("int4"):
        to_int4(model, folder)
    if name == "qwen3-vl-moe":  # Qwen publishes its experts transposed, and transformers does not save them so.
        rewrite(folder, {}, lambda key, it: {key: it.mT.contiguous() if "mlp.experts" in key else it})
    if WRAPPERS.get(name, [""])[0] in gguf_layouts.LAYOUTS:
        as_published(folder, CHECKPOINTS[name][1])
        gguf_layouts.write(folder, out / "model.gguf")
        return dict.fromkeys(["folder", "model.gguf"], logits(model, positions))
    flags = ["--outtype", "bf16", "--split-max-tensors", "16", "--outfile", out / "model.gguf"]
    flags += ["--no-mtp"] * name.startswith("qwen3.5")
    run = subprocess.run([sys.executable, "-c", CONVERT, llama_cpp, folder, *flags], capture_output=True, text=True)
    assert run.returncode == 0, run.stderr
    if name == "kimi-k2":  # transformers knows it only by DeepSeek's name.
        rewrite(folder, {"model_type": "kimi_k2"}, lambda key, tensor: {key: tensor})
    converted = make_model(name, width, **WITHOUT_WINDOW[name]) if name in WITHOUT_WINDOW else model
    return {"folder": logits(model, positions), min(out.glob("*.gguf")).name: logits(converted, positions)}


def main():
    parser = checking.parser(__doc__)
    parser.add_argument("llama_cpp", type=Path, help="llama.cpp's source tree")
    parser.add_argument("names", nargs="*", default=CHECKPOINTS, help="only these checkpoints")
    args = parser.parse_args()
    transformers.logging.disable_progress_bar()

    failures = 0
    for name in args.names:
        positions = positions_of(name)
        # From a width of 256 on, a block is computed on several threads.
        for width in [32, 256]:
            with tempfile.TemporaryDirectory() as out:
                out = Path(out)
                expected = build(name, width, args.llama_cpp, out)
                if args.write and width == 32:
                    rounded = {file: rows.double().round(decimals=4).tolist() for file, rows in expected.items()}
                    record = {"tokens": TOKENS[: positions[-1] + 1], "positions": positions, "logits": rounded}
                    (out / "logits.json").write_text(json.dumps(record, separators=(",", ":")) + "\n")
                    shutil.rmtree(FIXTURES / name, ignore_errors=True)
                    shutil.copytree(out, FIXTURES / name)
                for file, theirs in expected.items():
                    error = distance(args.relay, out / file, positions, theirs)
                    print(f"{name}, {width} wide, {file}: logits within {error:.1e}", flush=True)
                    failures += not error < TOLERANCE
    sys.exit(f"{failures} differ" if failures else 0)


if __name__ == "__main__":
    main()
