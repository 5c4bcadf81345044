//! Each of a GGUF file's keys for its tokenizer is obeyed, known to change no token, or refused by its name.

use crate::family::{matches, unsupported};
use serde_json::{Value, json};

/// They change no token of a single text, as llama.cpp reads them for the kinds of tokenizer that we have.
#[rustfmt::skip]
const INERT: &[&str] = &[
    "ggml.*_token_id", "ggml.add_sep_token", "ggml.token_type_count",
    // The original, and templates that a request cannot ask for.
    "huggingface.json", "chat_templates", "chat_template.*",
    // For decoding a whole text at once. No stream is tidied so.
    "ggml.clean_spaces",
];

pub fn check(metadata: &Value) -> Result<(), String> {
    for (key, value) in metadata.as_object().into_iter().flatten() {
        if key.strip_prefix("tokenizer.").is_some_and(|name| !is_supported(name, value, metadata)) {
            return Err(unsupported(key, value));
        }
    }
    Ok(())
}

fn is_supported(name: &str, value: &Value, metadata: &Value) -> bool {
    let is_list_of =
        |is_right: fn(&Value) -> bool| value.as_array().is_some_and(|all| all.iter().all(is_right));
    let length = |list: &Value| list.as_array().map(Vec::len);
    let is_for_each_token = length(value) >= length(&metadata["tokenizer.ggml.tokens"]);
    match name {
        "ggml.model" | "ggml.pre" | "chat_template" | "chat_template.tool_use" => value.is_string(),
        "ggml.tokens" | "ggml.merges" => is_list_of(Value::is_string),
        "ggml.token_type" => is_for_each_token && is_list_of(Value::is_i64),
        "ggml.scores" => is_for_each_token,
        "ggml.bos_token_id" | "ggml.eos_token_id" | "ggml.eot_token_id" | "ggml.eom_token_id" => {
            value.is_u64()
        }
        "ggml.eos_token_ids" => is_list_of(Value::is_u64),
        "ggml.add_bos_token" | "ggml.add_eos_token" | "ggml.add_space_prefix" | "ggml.normalizer.nfc" => {
            value.is_boolean()
        }
        "ggml.metaspace.prepend_scheme" => {
            let is_sentence_piece = metadata["tokenizer.ggml.model"] == "llama";
            value == "never" || is_sentence_piece && (value == "first" || value == "always")
        }
        // An option that is off, such as `normalizer.lowercase` or `suppress_tokens`, asks for nothing.
        _ => INERT.iter().any(|pattern| matches(pattern, name)) || *value == false || *value == json!([]),
    }
}
