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
    // Blocks for speculative decoding, which are not run.
    "use_mtp", "num_mtp_modules", "mtp_*", "dspark_*",
    // Training.
    "initializer_range", "*dropout", "*_pdrop", "router_aux_loss_coef", "router_jitter_noise", "aux_loss_alpha", "seq_aux",
    "gradient_checkpointing", "rope.finetuned",
    // Where it came from, and how transformers runs it.
    "_*", "*_version", "unsloth_*", "architectures", "auto_map", "is_llama_config", "transformers.js_config", "*dtype",
    "use_cache", "pretraining_tp", "ep_size", "attn_implementation", "cache_implementation",
    "use_flash_attn", "use_flash_attention", "use_flash_attention_2", "flash_attn",
    "output_attentions", "output_hidden_states", "output_past", "output_router_logits", "output_scores",
    // Some versions of transformers write these into every file. They are for other tasks and runtimes.
    "chunk_size_feed_forward", "finetuning_task", "id2label", "is_decoder", "label2id", "prefix", "problem_type",
    "return_dict", "task_specific_params", "tf_legacy_loss", "tokenizer_class", "torchscript", "use_bfloat16",
    // And these for generation, which are judged with the sampling.
    "do_sample", "early_stopping", "max_length", "min_length", "num_beams", "num_beam_groups", "num_return_sequences",
    "temperature", "top_k", "top_p", "typical_p", "diversity_penalty", "length_penalty", "repetition_penalty",
    "no_repeat_ngram_size", "encoder_no_repeat_ngram_size", "remove_invalid_values", "return_dict_in_generate",
    "*suppress_tokens", "bad_words_ids", "max_new_tokens",
    // vLLM's name, which transformers and llama.cpp ignore.
    "rope.attn_factor",
];

/// The same for a GGUF file's keys. Those of the architecture are listed without its name.
#[rustfmt::skip]
const INERT_KEYS: &[&str] = &[
    "general.*", "split.*", "quantize.*",
    // Judged with the vocabulary.
    "tokenizer.*",
    "vocab_size", "attention.head_count_kv", "attention.key_length", "attention.value_length",
    "expert_feed_forward_length", "expert_shared_feed_forward_length",
    "rope.scaling.finetuned", "rope.scaling.original_context_length",
    // Not the epsilon of an RMSNorm.
    "attention.layer_norm_epsilon",
    // Each request for an embedding names its own.
    "pooling_type",
];

/// The latest transformers whose code has been read for the fields that it heeds.
const KNOWN_TRANSFORMERS: (u32, u32) = (5, 27);

/// The fields that it heeds for our families, and that are neither read, nor inert, nor have an arithmetic word.
#[rustfmt::skip]
const HEEDED_FIELDS: &[&str] = &[
    "configuration_files", "fusion_config", "gguf_file", "is_encoder_decoder", "kv_sharing_modes", "softcap", "text_config",
    "transformers_weights",
];

/// Publishers add notes of their own to both kinds of file. A key with one of these words may be meant for another
/// engine, so it is refused even if transformers and llama.cpp ignore it.
#[rustfmt::skip]
const ARITHMETIC_WORDS: &[&str] = &[
    "act", "activation", "adapter", "alibi", "attention", "attn", "bias", "causal", "clamp", "clip", "emb", "embed",
    "embedding", "embeddings", "eps", "epsilon", "expert", "experts", "factor", "group", "hadamard", "head", "heads",
    "layer", "layernorm", "layers", "logit", "logits", "lora", "mlp", "moe", "mrope", "multiplier", "norm", "qk", "qkv",
    "residual", "rope", "rotary", "routed", "router", "scale", "scaling", "scoring", "sliding", "softcapping", "swiglu",
    "topk", "window", "yarn",
];

/// A name that ends in one of these is about a setting, and is none itself, if its value is text.
#[rustfmt::skip]
const NOTE_WORDS: &[&str] = &[
    "author", "citation", "comment", "comments", "credit", "credits", "description", "doc", "docs", "explanation", "help",
    "license", "memo", "note", "notes", "paper", "rationale", "readme", "reason", "remark", "remarks", "todo", "warning",
];

/// Judges the setting that the file calls `key`. If it is among the architecture's keys or RoPE's parameters, which
/// are all arithmetic, `inner` is its name there. A file may have notes only if it [is for known code](is_for_known_code).
pub fn check(
    dialect: Dialect,
    key: &str,
    inner: Option<&str>,
    value: &Value,
    may_be_note: bool,
) -> Result<(), String> {
    let name = inner.unwrap_or(key);
    let inert = if dialect == Dialect::Gguf { INERT_KEYS } else { INERT_FIELDS };
    if inert.iter().any(|pattern| matches(pattern, name)) || is_neutral(name, value) {
        return Ok(());
    }
    let has_word = name.split(['_', '.']).any(|word| ARITHMETIC_WORDS.contains(&word));
    let may_be_setting = inner.is_some() || HEEDED_FIELDS.contains(&name) || has_word;
    if !may_be_note || may_be_setting && !calls_itself_a_note(name, value) {
        return Err(unsupported(key, value));
    }
    tracing::warn!("the model's setting `{}` is unknown, and is taken to be a note", key.escape_debug());
    Ok(())
}

fn calls_itself_a_note(name: &str, value: &Value) -> bool {
    let is_text =
        value.is_string() || value.as_array().is_some_and(|lines| lines.iter().all(Value::is_string));
    is_text && name.rsplit(['_', '.']).next().is_some_and(|word| NOTE_WORDS.contains(&word))
}

/// False if a `config.json` brings code of its own, or was written by a later transformers. Either may heed any field.
pub fn is_for_known_code(config: &Value) -> bool {
    let mut numbers = config["transformers_version"].as_str().unwrap_or("0.0").split('.').map(str::parse);
    let is_known = matches!((numbers.next(), numbers.next()), (Some(Ok(major)), Some(Ok(minor))) if (major, minor) <= KNOWN_TRANSFORMERS);
    is_known && config["auto_map"].is_null()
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
        | "add_cross_attention"
        | "is_encoder_decoder"
        | "tie_encoder_decoder" => json!([false]),
        "pruned_heads" => json!([{}]),
        "rope.factor"
        | "rope.extrapolation_factor"
        | "rope.scaling.attn_factor"
        | "rope.scaling.yarn_ext_factor" => json!([1]),
        "expert_weights_scale" | "expert_group_count" | "expert_group_used_count" | "expert_gating_func" => {
            json!([0, 1])
        }
        "num_reward_heads"
        | "expert_used_count"
        | "attention.max_alibi_bias"
        | "attention.clamp_kqv"
        | "attention.scale" => {
            json!([0])
        }
        _ => json!([]),
    };
    let is_same =
        |other: &Value| other == value || other.as_f64().is_some_and(|other| value.as_f64() == Some(other));
    neutral.as_array().into_iter().flatten().any(is_same)
}

/// Whether `name` fits a pattern, in which a `*` stands for any beginning or ending.
pub fn matches(pattern: &str, name: &str) -> bool {
    match pattern.split_once('*') {
        Some((start, end)) => name.starts_with(start) && name.ends_with(end),
        None => name == pattern,
    }
}
