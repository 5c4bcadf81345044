//! Hugging Face folders: `config.json`, the tokenizer's files, and safetensors.

use super::import::{Contents, HEAD, Stored};
use super::store;
use crate::llama::{Config, Rope};
use crate::text::TextSettings;
use relay_kernels::Format;
use safetensors::{Dtype, tensor::Metadata};
use serde::Deserialize;
use serde_json::Value;
use std::collections::{BTreeMap, BTreeSet};
use std::{f32::consts::TAU, fs, io, os::unix::fs::FileExt, path::Path};

/// What matters of `config.json`.
#[derive(Deserialize)]
struct Settings {
    num_hidden_layers: u16,
    hidden_size: usize,
    num_attention_heads: usize,
    num_key_value_heads: Option<usize>,
    head_dim: Option<usize>,
    intermediate_size: usize,
    vocab_size: usize,
    max_position_embeddings: u32,
    rms_norm_eps: f32,
    #[serde(default)]
    tie_word_embeddings: bool,
}

pub fn read(dir: &Path) -> Result<Contents, String> {
    let json = json_file(dir, "config.json")?;
    if json.is_null() {
        return Err("it has no config.json".into());
    }
    let kind = json["model_type"].as_str().unwrap_or("unnamed");
    if kind != "llama" {
        return Err(format!("its architecture is `{kind}`, and only `llama` is supported"));
    }
    if let Some(other) = json["hidden_act"].as_str().filter(|&activation| activation != "silu") {
        return Err(format!("its activation is `{other}`, and only `silu` is supported"));
    }
    let settings = Settings::deserialize(&json).map_err(|error| format!("config.json: {error}"))?;
    // Version 5 of transformers moved RoPE's settings.
    let rope = json.get("rope_parameters").unwrap_or(&json["rope_scaling"]);
    let heads = settings.num_attention_heads;
    let config = Config {
        width: settings.hidden_size,
        heads,
        kv_heads: settings.num_key_value_heads.unwrap_or(heads),
        head_width: settings.head_dim.unwrap_or(settings.hidden_size / heads.max(1)),
        feed_forward_width: settings.intermediate_size,
        vocabulary: settings.vocab_size,
        context: settings.max_position_embeddings,
        norm_epsilon: settings.rms_norm_eps,
        rope_theta: rope["rope_theta"].as_f64().or(json["rope_theta"].as_f64()).unwrap_or(10_000.0) as f32,
    };
    config.check()?;

    let mut tensors = tensors(dir)?;
    // Older checkpoints carry RoPE's frequencies, which follow from the settings.
    tensors.retain(|name, _| !name.ends_with(".inv_freq"));
    if settings.tie_word_embeddings {
        tensors.remove(HEAD);
    } else if !tensors.contains_key(HEAD) {
        return Err(format!("it lacks the tensor `{HEAD}`"));
    }
    let ends = [&json, &json_file(dir, "generation_config.json")?].map(|json| ids(&json["eos_token_id"]));
    Ok(Contents {
        path: dir.into(),
        config,
        blocks: settings.num_hidden_layers,
        rope_divisors: rope_divisors(rope, &config)?,
        rope_turns_neighbours: false,
        end_tokens: BTreeSet::from_iter(ends.concat()).into_iter().collect(),
        text: text(dir, config.vocabulary)?,
        tensors,
    })
}

/// One id, a list of them, or none.
fn ids(json: &Value) -> Vec<u32> {
    let values = json.as_array().map_or(std::slice::from_ref(json), Vec::as_slice);
    values.iter().filter_map(|id| u32::deserialize(id).ok()).collect()
}

fn rope_divisors(rope: &Value, config: &Config) -> Result<Vec<f32>, String> {
    let number = |key| rope[key].as_f64().map(|x| x as f32).ok_or(format!("its RoPE scaling lacks `{key}`"));
    let divisor = |frequency: f32| match rope["rope_type"].as_str().or(rope["type"].as_str()) {
        None | Some("default") => Ok(1.0),
        Some("linear") => number("factor"),
        // Stretches the pairs that turned little in training, leaves those that turned often, and blends between.
        Some("llama3") => {
            let turns = number("original_max_position_embeddings")? * frequency / TAU;
            let (low, high) = (number("low_freq_factor")?, number("high_freq_factor")?);
            let kept = ((turns - low) / (high - low)).clamp(0.0, 1.0);
            Ok(1.0 / ((1.0 - kept) / number("factor")? + kept))
        }
        Some(other) => Err(format!("its RoPE scaling, `{other}`, is not supported")),
    };
    Rope::plain_frequencies(config).map(divisor).collect()
}

fn text(dir: &Path, vocabulary: usize) -> Result<TextSettings, String> {
    let tokenizer = text_file(dir, "tokenizer.json")?;
    // A vocabulary of 256 needs none: it is bytes, as `relay export` writes it.
    if tokenizer.is_none() && vocabulary != 256 {
        return Err("it has no tokenizer.json".into());
    }
    let json = json_file(dir, "tokenizer_config.json")?;
    let token =
        |key: &str| json[key].as_str().or(json[key]["content"].as_str()).unwrap_or_default().to_owned();
    let template = match &json["chat_template"] {
        Value::Array(all) => all.iter().find(|one| one["name"] == "default").map(|one| &one["template"]),
        only => Some(only),
    };
    let template = template.and_then(Value::as_str).map(str::to_owned);
    Ok(TextSettings {
        tokenizer,
        chat_template: text_file(dir, "chat_template.jinja")?.or(template),
        bos_token: token("bos_token"),
        eos_token: token("eos_token"),
    })
}

fn tensors(dir: &Path) -> Result<BTreeMap<String, Stored>, String> {
    let index = json_file(dir, "model.safetensors.index.json")?;
    let files: BTreeSet<&str> = match index["weight_map"].as_object() {
        Some(map) => map.values().filter_map(Value::as_str).collect(),
        None => ["model.safetensors"].into(),
    };
    let mut tensors = BTreeMap::new();
    for name in files {
        let (file, file_bytes) = store::open(&dir.join(name))?;
        let (header, start) = header(&file, file_bytes).map_err(|problem| format!("{name} {problem}"))?;
        for (name, tensor) in header.tensors() {
            let format = match tensor.dtype {
                Dtype::F32 => Ok(Format::F32),
                Dtype::F16 => Ok(Format::F16),
                Dtype::BF16 => Ok(Format::BF16),
                other => Err(format!("{other:?}")),
            };
            let (shape, offset) = (tensor.shape.clone(), start.saturating_add(tensor.data_offsets.0 as u64));
            tensors.insert(name, Stored { format, shape, file: file.clone(), file_bytes, offset });
        }
    }
    Ok(tensors)
}

/// A safetensors file's header, and where it ends.
fn header(file: &fs::File, file_bytes: u64) -> Result<(Metadata, u64), String> {
    /// The format's own limit.
    const MOST_BYTES: u64 = 100_000_000;
    const BROKEN: &str = "is cut short or no safetensors file; download it again";
    let mut length = [0; 8];
    file.read_exact_at(&mut length, 0).map_err(|_| BROKEN)?;
    let mut json = vec![0; u64::from_le_bytes(length).min(file_bytes).min(MOST_BYTES) as usize];
    file.read_exact_at(&mut json, 8).map_err(|_| BROKEN)?;
    let header = serde_json::from_slice(&json).map_err(|error| format!("{BROKEN} ({error})"))?;
    Ok((header, 8 + json.len() as u64))
}

/// Null if there is no such file.
fn json_file(dir: &Path, name: &str) -> Result<Value, String> {
    let Some(text) = text_file(dir, name)? else { return Ok(Value::Null) };
    serde_json::from_str(&text).map_err(|error| format!("{name}: {error}"))
}

fn text_file(dir: &Path, name: &str) -> Result<Option<String>, String> {
    match fs::read_to_string(dir.join(name)) {
        Ok(text) => Ok(Some(text)),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        Err(error) => Err(format!("cannot read {name}: {error}")),
    }
}
