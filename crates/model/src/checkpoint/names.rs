//! What each kind of file calls a tensor. Our own names are GGUF's, without the block's number.

use crate::decoder::Tensor;
use crate::family::Dialect;

/// Stands for an expert's number, in the name of a stack that is stored as one tensor for each expert.
pub const EXPERT: &str = "{expert}";

/// Likewise for a table that is cut into several tensors.
pub const SHARD: &str = "{shard}";

/// Each of our stems with the stems that Hugging Face checkpoints use for it. A stem is followed by `.weight` or
/// `.bias`, so one that has no such ending there is listed by its whole name.
const HUGGING_FACE: &[(&str, &[&str])] = &[
    ("token_embd", &["model.embed_tokens"]),
    ("output_norm", &["model.norm"]),
    ("output", &["lm_head"]),
    ("attn_norm", &["input_layernorm"]),
    ("attn_q", &["self_attn.q_proj"]),
    ("attn_k", &["self_attn.k_proj"]),
    ("attn_v", &["self_attn.v_proj"]),
    ("attn_q_norm", &["self_attn.q_norm"]),
    ("attn_k_norm", &["self_attn.k_norm"]),
    ("attn_q_a", &["self_attn.q_a_proj"]),
    ("attn_q_a_norm", &["self_attn.q_a_layernorm"]),
    ("attn_q_b", &["self_attn.q_b_proj"]),
    ("attn_kv_a_mqa", &["self_attn.kv_a_proj_with_mqa"]),
    ("attn_kv_a_norm", &["self_attn.kv_a_layernorm"]),
    ("attn_kv_b", &["self_attn.kv_b_proj"]),
    ("indexer.attn_q_b", &["self_attn.indexer.wq_b"]),
    ("indexer.attn_k", &["self_attn.indexer.wk"]),
    ("indexer.k_norm", &["self_attn.indexer.k_norm", "self_attn.index_k_norm"]),
    ("indexer.q_norm", &["self_attn.indexer.q_norm", "self_attn.index_q_norm"]),
    ("indexer.q_proj", &["self_attn.indexer.q_proj", "self_attn.index_q_proj"]),
    ("indexer.k_proj", &["self_attn.indexer.k_proj", "self_attn.index_k_proj"]),
    ("indexer.proj", &["self_attn.indexer.weights_proj"]),
    ("attn_sinks.weight", &["self_attn.sinks"]),
    ("attn_output", &["self_attn.o_proj"]),
    ("attn_qkv", &["linear_attn.in_proj_qkv"]),
    ("attn_gate", &["linear_attn.in_proj_z", "self_attn.gate_proj"]),
    ("ssm_beta", &["linear_attn.in_proj_b"]),
    ("ssm_alpha", &["linear_attn.in_proj_a"]),
    ("ssm_conv1d", &["linear_attn.conv1d"]),
    ("ssm_a.weight", &["linear_attn.A_log"]),
    ("ssm_dt.bias", &["linear_attn.dt_bias"]),
    ("ssm_norm", &["linear_attn.norm"]),
    ("ssm_out", &["linear_attn.out_proj"]),
    ("ffn_norm", &["post_attention_layernorm", "pre_feedforward_layernorm"]),
    ("post_attention_norm", &["post_attention_layernorm"]),
    ("post_ffw_norm", &["post_feedforward_layernorm"]),
    ("post_ffw_norm_1", &["post_feedforward_layernorm_1"]),
    ("pre_ffw_norm_2", &["pre_feedforward_layernorm_2"]),
    ("post_ffw_norm_2", &["post_feedforward_layernorm_2"]),
    ("layer_output_scale.weight", &["layer_scalar"]),
    ("ffn_gate_inp_scale.weight", &["router.scale"]),
    ("ffn_down_exps_scale.weight", &["router.per_expert_scale"]),
    ("ffn_gate", &["mlp.gate_proj"]),
    ("ffn_up", &["mlp.up_proj"]),
    ("ffn_down", &["mlp.down_proj"]),
    ("ffn_gate_inp", &["mlp.gate", "mlp.router", "block_sparse_moe.gate", "router.proj"]),
    ("exp_probs_b.bias", &["mlp.gate.e_score_correction_bias", "block_sparse_moe.e_score_correction_bias"]),
    ("ffn_gate_exps", &["mlp.experts.{expert}.gate_proj", "block_sparse_moe.experts.{expert}.w1"]),
    ("ffn_up_exps", &["mlp.experts.{expert}.up_proj", "block_sparse_moe.experts.{expert}.w3"]),
    ("ffn_down_exps", &["mlp.experts.{expert}.down_proj", "block_sparse_moe.experts.{expert}.w2"]),
    ("ffn_gate_up_exps.weight", &["mlp.experts.gate_up_proj", "experts.gate_up_proj"]),
    ("ffn_gate_up_exps.bias", &["mlp.experts.gate_up_proj_bias"]),
    ("ffn_down_exps.weight", &["mlp.experts.down_proj", "experts.down_proj"]),
    ("ffn_down_exps.bias", &["mlp.experts.down_proj_bias"]),
    ("ffn_gate_inp_shexp", &["mlp.shared_expert_gate"]),
    (
        "ffn_gate_shexp",
        &[
            "mlp.shared_experts.gate_proj",
            "mlp.shared_expert.gate_proj",
            "block_sparse_moe.shared_experts.gate_proj",
        ],
    ),
    (
        "ffn_up_shexp",
        &[
            "mlp.shared_experts.up_proj",
            "mlp.shared_expert.up_proj",
            "block_sparse_moe.shared_experts.up_proj",
        ],
    ),
    (
        "ffn_down_shexp",
        &[
            "mlp.shared_experts.down_proj",
            "mlp.shared_expert.down_proj",
            "block_sparse_moe.shared_experts.down_proj",
        ],
    ),
];

/// The same for Qwen4's own parts.
#[rustfmt::skip]
const QWEN_4: &[(&str, &[&str])] = &[
    ("indexer.q_norm", &["self_attn.indexer.q_layernorm"]),
    ("indexer.k_norm", &["self_attn.indexer.k_layernorm"]),
    ("hc_attn_norm", &["attn_hyper_connection.hc_norm"]),
    ("hc_attn_down", &["attn_hyper_connection.input_mix_weight_down"]),
    ("hc_attn_up", &["attn_hyper_connection.input_mix_weight_up"]),
    ("hc_attn_inject", &["attn_hyper_connection.block_inject_weight"]),
    ("hc_ffn_norm", &["mlp_hyper_connection.hc_norm"]),
    ("hc_ffn_down", &["mlp_hyper_connection.input_mix_weight_down"]),
    ("hc_ffn_up", &["mlp_hyper_connection.input_mix_weight_up"]),
    ("hc_ffn_inject", &["mlp_hyper_connection.block_inject_weight"]),
    ("output_hc_norm", &["model.hyper_connection_mixer.hc_norm"]),
    ("output_hc_down", &["model.hyper_connection_mixer.input_mix_weight_down"]),
    ("output_hc_up", &["model.hyper_connection_mixer.input_mix_weight_up"]),
    ("ple_key", &["ple.key_proj"]),
    ("ple_value", &["ple.value_proj"]),
    ("ple_conv1d", &["ple.conv1d"]),
    ("ple_key_norm", &["ple.norm_key"]),
    ("ple_query_norm", &["ple.norm_query"]),
    ("ple_conv_norm", &["ple.norm_conv"]),
    ("per_layer_token_embd", &["ple.ple_embedding.ngram_embedding.shard_{shard}", "ple.ple_embedding.ngram_embedding"]),
];

/// The same for the names that DeepSeek gives V4's tensors, once they are [in the usual place](in_usual_place).
#[rustfmt::skip]
const DEEPSEEK_V4: &[(&str, &[&str])] = &[
    ("token_embd", &["model.embed"]),
    ("output", &["model.head"]),
    ("attn_norm", &["attn_norm"]),
    ("ffn_norm", &["ffn_norm"]),
    ("attn_q_a", &["attn.wq_a"]),
    ("attn_q_a_norm", &["attn.q_norm"]),
    ("attn_q_b", &["attn.wq_b"]),
    ("attn_kv", &["attn.wkv"]),
    ("attn_kv_a_norm", &["attn.kv_norm", "attn.norm"]),
    ("attn_sinks.weight", &["attn.attn_sink"]),
    ("attn_output_a", &["attn.wo_a"]),
    ("attn_output", &["attn.wo_b"]),
    ("attn_compressor_kv", &["attn.compressor.wkv"]),
    ("attn_compressor_gate", &["attn.compressor.wgate"]),
    ("attn_compressor_norm", &["attn.compressor.norm"]),
    ("attn_compressor_ape.weight", &["attn.compressor.ape"]),
    ("indexer.attn_q_b", &["attn.indexer.wq_b"]),
    ("indexer.proj", &["attn.indexer.weights_proj"]),
    ("indexer_compressor_kv", &["attn.indexer.compressor.wkv"]),
    ("indexer_compressor_gate", &["attn.indexer.compressor.wgate"]),
    ("indexer_compressor_norm", &["attn.indexer.compressor.norm"]),
    ("indexer_compressor_ape.weight", &["attn.indexer.compressor.ape"]),
    ("hc_attn_fn.weight", &["hc_attn_fn"]),
    ("hc_attn_base.weight", &["hc_attn_base"]),
    ("hc_attn_scale.weight", &["hc_attn_scale"]),
    ("hc_ffn_fn.weight", &["hc_ffn_fn"]),
    ("hc_ffn_base.weight", &["hc_ffn_base"]),
    ("hc_ffn_scale.weight", &["hc_ffn_scale"]),
    ("output_hc_fn.weight", &["model.hc_head_fn", "model.hc_head.hc_fn"]),
    ("output_hc_base.weight", &["model.hc_head_base", "model.hc_head.hc_base"]),
    ("output_hc_scale.weight", &["model.hc_head_scale", "model.hc_head.hc_scale"]),
    ("ffn_gate_inp", &["ffn.gate"]),
    ("exp_probs_b.bias", &["ffn.gate.bias"]),
    ("ffn_gate_tid2eid.weight", &["ffn.gate.tid2eid"]),
    ("ffn_gate_exps", &["ffn.experts.{expert}.w1"]),
    ("ffn_up_exps", &["ffn.experts.{expert}.w3"]),
    ("ffn_down_exps", &["ffn.experts.{expert}.w2"]),
    ("ffn_gate_shexp", &["ffn.shared_experts.w1"]),
    ("ffn_up_shexp", &["ffn.shared_experts.w3"]),
    ("ffn_down_shexp", &["ffn.shared_experts.w2"]),
];

/// One of DeepSeek V4's tensors, with the beginning and the ending for scales that other folders have.
pub fn in_usual_place(name: &str) -> String {
    let name = name
        .strip_suffix(".scale")
        .map_or_else(|| name.to_owned(), |stem| format!("{stem}.weight_scale_inv"));
    if name.starts_with("model.") || name.starts_with("lm_head.") { name } else { format!("model.{name}") }
}

/// The stems for which some GGUF files have another.
const GGUF: &[(&str, &[&str])] = &[
    ("ffn_norm", &["ffn_norm", "post_attention_norm"]),
    ("ssm_a.weight", &["ssm_a"]),
    ("attn_output", &["attn_output", "attn_output_b"]),
    ("ple_key_norm", &["ple_norm_key"]),
    ("ple_query_norm", &["ple_norm_query"]),
    ("ple_conv_norm", &["ple_norm_conv"]),
    ("ffn_gate_inp_scale.weight", &["ffn_gate_inp.scale"]),
    ("ffn_down_exps_scale.weight", &["ffn_down_exps.scale"]),
];

/// The stored tensors that may hold the rows of several of ours, in the order in which a config lists those.
pub const FUSED: [(&str, &[&str]); 7] = [
    ("attn_qkv.", &["attn_q.", "attn_k.", "attn_v."]),
    ("attn_qkv_gate.", &["attn_qkv.", "attn_gate."]),
    ("ssm_beta_alpha.", &["ssm_beta.", "ssm_alpha."]),
    (".gate_up_proj.", &[".gate_proj.", ".up_proj."]),
    (".indexer.index_qk_proj.", &[".indexer.q_proj.", ".indexer.k_proj."]),
    ("hc_attn_down_inject.", &["hc_attn_down.", "hc_attn_inject."]),
    ("hc_ffn_down_inject.", &["hc_ffn_down.", "hc_ffn_inject."]),
];

/// The names under which a file may hold our tensor `name`, of a block or of the ends. There is at least one.
pub fn stored_names(dialect: Dialect, block: Option<usize>, name: &str) -> Vec<String> {
    // Files have these beside the blocks, and we in the block that uses them.
    let is_beside =
        name.starts_with("output_hc_") || dialect == Dialect::Gguf && name.starts_with(Tensor::LOOKED_UP);
    let prefix = block.filter(|_| !is_beside).map(|block| block_prefix(dialect, block)).unwrap_or_default();
    let tables: &[_] = if dialect == Dialect::Gguf { &[GGUF] } else { &[HUGGING_FACE, QWEN_4, DEEPSEEK_V4] };
    let mut names = Vec::new();
    for (ours, theirs) in tables.iter().copied().flatten() {
        if let Some(ending @ ("" | ".weight" | ".bias")) = name.strip_prefix(ours) {
            names.extend(theirs.iter().map(|stem| format!("{prefix}{stem}{ending}")));
        }
    }
    if names.is_empty() { vec![prefix + name] } else { names }
}

/// What the names of a block's tensors begin with.
pub fn block_prefix(dialect: Dialect, block: usize) -> String {
    match dialect {
        Dialect::Gguf => format!("blk.{block}."),
        Dialect::HuggingFace => format!("model.layers.{block}."),
    }
}
