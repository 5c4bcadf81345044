//! What becomes of a setting that its family has not read. It may change the arithmetic, so it is refused unless it is
//! known not to.

use super::Dialect;
use serde_json::{Value, json};

/// Fields of a `config.json` that change no logit, or only through the tensors' names and shapes, which are checked.
/// A `*` stands for any beginning or ending.
#[rustfmt::skip]
const INERT_FIELDS: &[&str] = &[
    // Read with the tensors and the tokenizer.
    "model_type", "vocab_size", "tie_word_embeddings", "quantization_config", "*_token_id",
    // Shapes, and repeats of other fields.
    "head_dim", "qk_head_dim", "num_key_value_heads", "decoder_sparse_step", "mlp_only_layers", "moe_layer_freq",
    "shared_expert_intermediate_size", "num_mtp_layers", "experts_per_token", "initial_context_length",
    "max_window_layers", "original_max_position_embeddings", "rope.original_max_position_embeddings",
    // Training.
    "initializer_range", "*dropout", "*_pdrop", "router_aux_loss_coef", "router_jitter_noise", "aux_loss_alpha", "seq_aux",
    "gradient_checkpointing", "rope.finetuned",
    // Where it came from, and how transformers runs it.
    "_*", "*_version", "unsloth_*", "architectures", "auto_map", "is_llama_config", "transformers.js_config", "*dtype",
    "use_cache", "output_*", "pretraining_tp", "ep_size", "attn_implementation", "cache_implementation",
    // vLLM's name, which transformers and llama.cpp ignore.
    "rope.attn_factor",
];

/// The same for a GGUF file's keys. Those of the architecture are listed without its name.
#[rustfmt::skip]
const INERT_KEYS: &[&str] = &[
    "general.*", "tokenizer.*", "split.*", "quantize.*",
    "vocab_size", "attention.head_count_kv", "attention.key_length", "attention.value_length",
    "expert_feed_forward_length", "expert_shared_feed_forward_length",
    "rope.scaling.finetuned", "rope.scaling.original_context_length",
    // Not the epsilon of an RMSNorm.
    "attention.layer_norm_epsilon",
    // Each request for an embedding names its own.
    "pooling_type",
];

/// Publishers add notes of their own to both kinds of file. A key with one of these words is no such note.
#[rustfmt::skip]
const ARITHMETIC_WORDS: &[&str] = &[
    "act", "activation", "adapter", "alibi", "attention", "attn", "bias", "causal", "clamp", "clip", "emb", "embed",
    "embedding", "embeddings", "eps", "epsilon", "expert", "experts", "factor", "group", "hadamard", "head", "heads",
    "layer", "layernorm", "layers", "logit", "logits", "lora", "mlp", "moe", "mrope", "multiplier", "norm", "qk", "qkv",
    "residual", "rope", "rotary", "routed", "router", "scale", "scaling", "scoring", "sliding", "softcapping", "swiglu",
    "topk", "window", "yarn",
];

/// Judges the setting that the file calls `key`. If it is among the architecture's keys or RoPE's parameters, which
/// are all arithmetic, `inner` is its name there.
pub fn check(dialect: Dialect, key: &str, inner: Option<&str>, value: &Value) -> Result<(), String> {
    let name = inner.unwrap_or(key);
    let inert = if dialect == Dialect::Gguf { INERT_KEYS } else { INERT_FIELDS };
    if inert.iter().any(|pattern| matches(pattern, name)) || is_neutral(name, value) {
        return Ok(());
    }
    if inner.is_some() || name.split(['_', '.']).any(|word| ARITHMETIC_WORDS.contains(&word)) {
        return Err(unsupported(key, value));
    }
    tracing::warn!("the model's setting `{}` is unknown, and is taken to be a note", key.escape_debug());
    Ok(())
}

pub fn unsupported(key: &str, value: &Value) -> String {
    let value = value.as_str().map_or_else(|| value.to_string(), str::to_owned);
    format!("its setting `{key}` is `{value:.60}`, which is not supported")
}

/// Whether the value asks for just what a family does that knows nothing of the setting.
fn is_neutral(name: &str, value: &Value) -> bool {
    let neutral = match name {
        "attention.causal" | "is_causal" => json!([true]),
        "attention_bias"
        | "mlp_bias"
        | "use_sliding_window"
        | "use_bidirectional_attention"
        | "use_mrope"
        | "rope_interleaved"
        | "add_cross_attention" => json!([false]),
        "rope.factor"
        | "rope.extrapolation_factor"
        | "rope.scaling.attn_factor"
        | "rope.scaling.yarn_ext_factor" => json!([1]),
        "expert_weights_scale" | "expert_group_count" | "expert_group_used_count" | "expert_gating_func" => {
            json!([0, 1])
        }
        "expert_used_count" | "attention.max_alibi_bias" | "attention.clamp_kqv" | "attention.scale" => {
            json!([0])
        }
        _ => json!([]),
    };
    let is_same =
        |other: &Value| other == value || other.as_f64().is_some_and(|other| value.as_f64() == Some(other));
    neutral.as_array().into_iter().flatten().any(is_same)
}

fn matches(pattern: &str, name: &str) -> bool {
    match pattern.split_once('*') {
        Some((start, end)) => name.starts_with(start) && name.ends_with(end),
        None => name == pattern,
    }
}
