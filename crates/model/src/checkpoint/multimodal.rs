//! The text model inside a Hugging Face folder that also sees pictures. Text never passes the rest, so that is not read.

use super::import::{Stored, add_tensors};
use crate::family::{Dialect, Reader, matches, unsupported};
use serde_json::{Map, Value};
use std::collections::BTreeMap;

struct Wrapper {
    model_type: &'static str,
    /// That of its text model, where `text_config` names none.
    text_type: &'static str,
}

/// Those whose code gives a text to the text model unchanged. Others add to it, or attend to it in both directions.
const WRAPPERS: [Wrapper; 13] = [
    Wrapper { model_type: "kimi_k25", text_type: "deepseek_v3" },
    Wrapper { model_type: "gemma3", text_type: "gemma3_text" },
    Wrapper { model_type: "gemma4", text_type: "gemma4_text" },
    Wrapper { model_type: "minimax_m3_vl", text_type: "minimax_m3" },
    Wrapper { model_type: "mistral3", text_type: "mistral" },
    Wrapper { model_type: "muse_glimmer", text_type: "muse_glimmer_text" },
    Wrapper { model_type: "qwen3_vl", text_type: "qwen3_vl_text" },
    Wrapper { model_type: "qwen3_vl_moe", text_type: "qwen3_vl_moe_text" },
    Wrapper { model_type: "qwen3_5", text_type: "qwen3_5_text" },
    Wrapper { model_type: "qwen3_5_moe", text_type: "qwen3_5_moe_text" },
    Wrapper { model_type: "qwen4", text_type: "qwen4_text" },
    Wrapper { model_type: "qwen4_exp", text_type: "qwen4_exp_text" },
    Wrapper { model_type: "qwen4_moe", text_type: "qwen4_moe_text" },
];

/// A wrapper's own fields. A `*` stands for any beginning or ending.
#[rustfmt::skip]
const PICTURE_FIELDS: &[&str] = &[
    "vision_*", "audio_*", "video_*", "image_*", "mm_*", "*_token_index", "spatial_merge_size", "use_unified_vision_chunk",
    "projector_*", "projection_*", "multimodal_projector_bias", "ignore_index", "language_model_only", "out_hidden_size",
    "merged_hidden_size", "img_token_compression_config", "process_image_mode",
];

/// What a wrapper may say for its text model, and then goes before that model's own word.
const INHERITED_FIELDS: [&str; 4] =
    ["tie_word_embeddings", "quantization_config", "auto_map", "transformers_version"];

/// What the names of its own tensors begin with, after `model.` or without.
#[rustfmt::skip]
const PICTURE_TENSORS: &[&str] = &[
    "vision_tower.", "visual.", "multi_modal_projector.", "mm_projector.", "embed_vision.", "audio_tower.", "embed_audio.",
    "vision_adapter.", "vision_projection.", "patch_merge_mlp.",
];

/// How the text model's tensors begin in a wrapper, and how they would in a folder of their own.
const TEXT_TENSORS: [(&str, &str); 3] = [
    // So transformers saves Kimi K2.5.
    ("language_model.model.blocks.", "model.layers."),
    ("language_model.", ""),
    ("model.language_model.", "model."),
];

/// The `config.json` that the text model would have by itself. `None` if `config` is no wrapper's.
pub fn text_config(config: &Value) -> Result<Option<Value>, String> {
    let Some(wrapper) = WRAPPERS.iter().find(|wrapper| config["model_type"] == wrapper.model_type) else {
        return Ok(None);
    };
    let mut text = match &config["text_config"] {
        Value::Object(fields) => fields.clone(),
        Value::Null => return Err("it lacks the setting `text_config`".into()),
        other => return Err(unsupported("text_config", other)),
    };
    let is_left = |(key, value): &(&String, &Value)| {
        let is_for_pictures = PICTURE_FIELDS.iter().any(|pattern| matches(pattern, key));
        *key != "text_config" && !is_for_pictures && text.get(*key) != Some(value)
    };
    let left = config.as_object().into_iter().flatten().filter(is_left);
    let mut left = Map::from_iter(left.map(|(key, value)| (key.clone(), value.clone())));
    let inherited = INHERITED_FIELDS.into_iter().filter(|&key| !config[key].is_null());
    for (key, value) in inherited.map(|key| (key, &config[key])) {
        text.insert(key.into(), value.clone());
        left.insert(key.into(), value.clone());
    }
    Reader::new(Dialect::HuggingFace, &left.into()).check_unread()?;
    if text.get("model_type").is_none_or(|name| name == "") {
        text.insert("model_type".into(), wrapper.text_type.into());
    }
    Ok(Some(text.into()))
}

/// The text model's tensors, by the names that they would have in a folder of their own.
pub fn text_tensors(all: BTreeMap<String, Stored>) -> Result<BTreeMap<String, Stored>, String> {
    let is_for_text = |(name, _): &(String, Stored)| {
        !PICTURE_TENSORS.iter().any(|start| name.strip_prefix("model.").unwrap_or(name).starts_with(start))
    };
    let rename = |(name, tensor): (String, Stored)| {
        let own = TEXT_TENSORS.iter().find_map(|(old, new)| Some([new, name.strip_prefix(old)?].concat()));
        (own.unwrap_or(name), tensor)
    };
    let mut text = BTreeMap::new();
    add_tensors(&mut text, all.into_iter().filter(is_for_text).map(rename)).map(|()| text)
}
