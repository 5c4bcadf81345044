//! Hugging Face folders: `config.json`, the tokenizer's files, and one or several safetensors files.

use super::files::{File, Folder, check_plain};
use super::import::{Contents, Stored, Tensors, add_tensors};
use super::quantisation::Quantisation;
use super::{hugging_face_text, multimodal, names};
use crate::family::{Dialect, Family, Reader, Settings};
use crate::recommended;
use crate::text::TextSettings;
use safetensors::tensor::Metadata;
use serde::Deserialize;
use serde_json::Value;
use std::collections::{BTreeMap, BTreeSet};
use std::io;

/// The tensors that say how Qwen4 hashes n-grams, each with the setting that a GGUF file has in its place.
const HASH_CONSTANTS: [(&str, &str); 3] = [
    (".ple_embedding.layer_multipliers", "ple.layer_multipliers"),
    (".ple_embedding.ngram_heads_vocab_sizes", "ple.head_vocab_sizes"),
    (".ple_embedding.ngram_heads_offsets", "ple.head_offsets"),
];

pub fn read(folder: &Folder) -> Result<Contents, String> {
    let whole = json_file(folder, "config.json")?;
    if whole.is_null() {
        return Err("it has no config.json".into());
    }
    if whole["quantization"]["group_size"].is_u64() {
        return Err(
            "its setting `quantization` is MLX's, which is not supported; use the publisher's folder or a GGUF file".into(),
        );
    }
    let inner = multimodal::text_config(&whole)?;
    let json = inner.as_ref().unwrap_or(&whole);
    let family = Family::named(Dialect::HuggingFace, json["model_type"].as_str().unwrap_or("unnamed"))?;
    let quantisation = Quantisation::read(&json["quantization_config"])?;
    let mut hash_constants = Vec::new();
    let mut reader = Reader::new(Dialect::HuggingFace, json);
    let is_inkling = json["model_type"] == "inkling2_text";
    let vocabulary = reader.get(if is_inkling { "unpadded_vocab_size" } else { "vocab_size" });
    let vocabulary: usize = vocabulary.ok_or("it lacks the setting `vocab_size`")?;
    let may_tie = reader.get("tie_word_embeddings").unwrap_or(false);

    check_no_adapter(folder)?;
    let mut stored = tensors(folder)?;
    if inner.is_some() {
        stored = multimodal::text_tensors(stored)?;
    }
    if let Some(rename) = names::renaming(json["model_type"].as_str().unwrap_or_default()) {
        let renamed = std::mem::take(&mut stored).into_iter().map(|(name, tensor)| (rename(&name), tensor));
        add_tensors(&mut stored, renamed)?;
    }
    if is_inkling {
        let ends = stored.iter_mut().filter(|(name, _)| name.ends_with("embed.weight"));
        ends.filter_map(|(_, tensor)| tensor.shape.first_mut())
            .for_each(|rows| *rows = vocabulary.min(*rows));
    }
    // A fine-tune may have trained a head of its own and kept the setting. transformers then uses that head.
    let tied_head = may_tie
        && !names::stored_names(Dialect::HuggingFace, None, "output.weight")
            .iter()
            .any(|name| stored.contains_key(name));
    // Older checkpoints carry RoPE's frequencies, which follow from the settings.
    stored.retain(|name, _| !name.ends_with(".inv_freq"));
    // Blocks for speculative decoding.
    stored.retain(|name, _| !name.strip_prefix("model.").unwrap_or(name).starts_with("mtp."));
    let has_columns = json["model_type"] == "gpt_oss";
    let mut tensors = Tensors { dialect: Dialect::HuggingFace, stored, quantisation, has_columns };
    for (ending, key) in HASH_CONSTANTS {
        hash_constants.extend(tensors.take_integers(ending)?.map(|integers| (key, Value::from(integers))));
    }
    hash_constants.iter().for_each(|(key, value)| reader.add(key, value));
    let settings = Settings {
        dialect: Dialect::HuggingFace,
        reader,
        vocabulary,
        tied_head,
        rope_divisors: None,
        tensor_exists: &|block, name| tensors.exists(block, name),
    };
    let generation = json_file(folder, "generation_config.json")?;
    // Older folders have these settings among the model's, and transformers then takes them from there.
    let for_sampling = if generation.is_null() { json } else { &generation };
    recommended::check_generation_config(for_sampling)?;
    let ends = [&whole, json, &generation].map(|json| ids(&json["eos_token_id"]));
    Ok(Contents {
        config: family.config(&settings)?,
        draft_blocks: settings.draft_blocks(),
        end_tokens: BTreeSet::from_iter(ends.concat()).into_iter().collect(),
        text: TextSettings {
            sampling: recommended::in_generation_config(for_sampling),
            ..hugging_face_text::read(
                folder,
                whole["model_type"].as_str().unwrap_or_default(),
                vocabulary,
                inner.is_some(),
            )?
            .or_template(family.usual_template())
        },
        tensors,
    })
}

/// transformers adds an adapter to the weights beside it. Nothing says whether they have it merged in already.
fn check_no_adapter(folder: &Folder) -> Result<(), String> {
    if folder.text("adapter_config.json")?.is_none() {
        return Ok(());
    }
    for name in ["adapter_model.safetensors", "adapter_model.bin"] {
        if folder.has(name)? {
            return Err(format!(
                "its adapter_config.json asks for {name} to be added to its weights, which is not supported; merge the \
                 adapter if that is not done yet, and remove both files"
            ));
        }
    }
    Ok(())
}

/// One id, a list of them, or none.
fn ids(json: &Value) -> Vec<u32> {
    let values = json.as_array().map_or(std::slice::from_ref(json), Vec::as_slice);
    values.iter().filter_map(|id| u32::deserialize(id).ok()).collect()
}

fn tensors(folder: &Folder) -> Result<BTreeMap<String, Stored>, String> {
    let mut tensors = BTreeMap::new();
    for name in weight_files(folder)? {
        check_plain(&name)?;
        let file = folder.open(&name)?;
        let (header, start) = header(&file).map_err(|problem| format!("{name} {problem}"))?;
        let stored = header.tensors().into_iter().map(|(name, tensor)| {
            let (shape, offset) = (tensor.shape.clone(), start.saturating_add(tensor.data_offsets.0 as u64));
            (name, Stored { kind: format!("{:?}", tensor.dtype), shape, file: file.clone(), offset })
        });
        add_tensors(&mut tensors, stored)?;
    }
    Ok(tensors)
}

/// As in transformers, a single file goes before an index, which an earlier upload may have left behind.
fn weight_files(folder: &Folder) -> Result<BTreeSet<String>, String> {
    const SINGLE: &str = "model.safetensors";
    let index = json_file(folder, "model.safetensors.index.json")?;
    let named = index["weight_map"].as_object().into_iter().flat_map(|map| map.values());
    let shards = BTreeSet::from_iter(named.filter_map(Value::as_str).map(str::to_owned));
    let is_single = shards.is_empty() || !shards.contains(SINGLE) && folder.has(SINGLE)?;
    Ok(if is_single { [SINGLE.into()].into() } else { shards })
}

/// A safetensors file's header, and where it ends.
fn header(file: &File) -> Result<(Metadata, u64), String> {
    /// The format's own limit.
    const MOST_BYTES: u64 = 100_000_000;
    const BROKEN: &str = "is cut short or no safetensors file; download it again";
    let explain = |error: io::Error| match error.kind() {
        io::ErrorKind::UnexpectedEof => BROKEN.to_owned(),
        _ => format!("cannot be read: {error}"),
    };
    let mut length = [0; 8];
    file.read_exact_at(&mut length, 0).map_err(explain)?;
    let mut json = vec![0; u64::from_le_bytes(length).min(file.length()).min(MOST_BYTES) as usize];
    file.read_exact_at(&mut json, 8).map_err(explain)?;
    let header = serde_json::from_slice(&json).map_err(|error| format!("{BROKEN} ({error})"))?;
    Ok((header, 8 + json.len() as u64))
}

/// Null if there is no such file.
pub fn json_file(folder: &Folder, name: &str) -> Result<Value, String> {
    let Some(text) = folder.text(name)? else { return Ok(Value::Null) };
    serde_json::from_str(&text).map_err(|error| format!("{name}: {error}"))
}
