//! GGUF files, as llama.cpp writes them.

use super::gguf_tokenizer::Vocabulary;
use super::import::{Contents, Stored};
use super::store;
use crate::llama::Config;
use gguf_rs_lib::GGUFError;
use gguf_rs_lib::prelude::{GGUFFileReader, GGUFTensorType, Metadata};
use gguf_rs_lib::reader::file_reader::GGUFReaderConfig;
use relay_kernels::Format;
use std::io::{self, BufReader};
use std::{collections::BTreeMap, os::unix::fs::FileExt, path::Path};

pub fn read(path: &Path) -> Result<Contents, String> {
    let (file, file_bytes) = store::open(path)?;
    // The import checks each tensor that it uses, and names it.
    let options = GGUFReaderConfig { validate_integrity: false, ..Default::default() };
    let reader = GGUFFileReader::with_config(BufReader::new(&*file), options).map_err(explain)?;
    let metadata = reader.metadata();
    match metadata.get_string("general.architecture").unwrap_or("unnamed") {
        "llama" => {}
        other => return Err(format!("its architecture is `{other}`, and only `llama` is supported")),
    }
    if metadata.get_u64("split.count").is_some_and(|count| count > 1) {
        return Err("it is one of several files; join them with `llama-gguf-split --merge`".into());
    }

    let mut tensors = BTreeMap::new();
    for tensor in reader.tensor_infos() {
        let stored = Stored {
            format: format(tensor.tensor_type),
            shape: tensor.shape.dims().iter().rev().map(|&length| length as usize).collect(),
            file: file.clone(),
            file_bytes,
            offset: reader.tensor_data_offset().saturating_add(tensor.data_offset),
        };
        tensors.insert(rename(&tensor.name).unwrap_or_else(|| tensor.name.clone()), stored);
    }
    let vocabulary = Vocabulary::read(metadata)?;
    let config = config(metadata, vocabulary.len())?;
    Ok(Contents {
        path: path.into(),
        config,
        blocks: count(metadata, "block_count")?.try_into().map_err(|_| "it has too many blocks")?,
        rope_divisors: rope_divisors(metadata, config.head_width, tensors.remove("rope_freqs.weight"))?,
        rope_turns_neighbours: true,
        end_tokens: vocabulary.end_tokens(),
        text: vocabulary.settings()?,
        tensors,
    })
}

fn explain(error: GGUFError) -> String {
    let is_short = matches!(&error, GGUFError::Io(error) if error.kind() == io::ErrorKind::UnexpectedEof);
    if is_short || matches!(error, GGUFError::UnexpectedEof) {
        return "it is cut short, within its header; download it again".into();
    }
    format!("it is no GGUF file that we can read ({error})")
}

fn count(metadata: &Metadata, key: &str) -> Result<usize, String> {
    let key = format!("llama.{key}");
    metadata.get_u64(&key).map(|count| count as usize).ok_or(format!("it lacks the setting `{key}`"))
}

fn config(metadata: &Metadata, vocabulary: usize) -> Result<Config, String> {
    let count = |key| count(metadata, key);
    let (width, heads) = (count("embedding_length")?, count("attention.head_count")?);
    let head_width = count("attention.key_length").unwrap_or(width / heads.max(1));
    if count("rope.dimension_count").is_ok_and(|turned| turned != head_width) {
        return Err("its RoPE turns only part of each head, which is not supported".into());
    }
    let config = Config {
        width,
        heads,
        kv_heads: count("attention.head_count_kv").unwrap_or(heads),
        head_width,
        feed_forward_width: count("feed_forward_length")?,
        vocabulary,
        context: count("context_length")?.try_into().unwrap_or(u32::MAX),
        norm_epsilon: metadata.get_f64("llama.attention.layer_norm_rms_epsilon").unwrap_or(1e-5) as f32,
        rope_theta: metadata.get_f64("llama.rope.freq_base").unwrap_or(10_000.0) as f32,
    };
    config.check().map(|()| config)
}

fn rope_divisors(metadata: &Metadata, head_width: usize, own: Option<Stored>) -> Result<Vec<f32>, String> {
    let stretch = match metadata.get_string("llama.rope.scaling.type").unwrap_or("linear") {
        "none" => 1.0,
        "linear" => metadata.get_f64("llama.rope.scaling.factor").unwrap_or(1.0) as f32,
        other => return Err(format!("its RoPE scaling, `{other}`, is not supported")),
    };
    let mut divisors = vec![1.0f32; head_width / 2];
    if let Some(Stored { format, shape, file, offset, .. }) = own {
        if format != Ok(Format::F32) || shape != [divisors.len()] {
            return Err("its RoPE factors do not fit its heads".into());
        }
        let read = file.read_exact_at(bytemuck::cast_slice_mut(&mut divisors), offset);
        read.map_err(|_| "it is cut short, before the end of its RoPE factors; download it again")?;
    }
    Ok(divisors.into_iter().map(|divisor| divisor * stretch).collect())
}

fn format(kind: GGUFTensorType) -> Result<Format, String> {
    Ok(match kind {
        GGUFTensorType::F32 => Format::F32,
        GGUFTensorType::F16 => Format::F16,
        GGUFTensorType::BF16 => Format::BF16,
        GGUFTensorType::Q8_0 => Format::Q8_0,
        GGUFTensorType::Q4_0 => Format::Q4_0,
        GGUFTensorType::Q4_1 => Format::Q4_1,
        GGUFTensorType::Q4_K => Format::Q4_K,
        GGUFTensorType::Q5_K => Format::Q5_K,
        GGUFTensorType::Q6_K => Format::Q6_K,
        other => return Err(format!("{other:?}")),
    })
}

/// A tensor's Hugging Face name.
fn rename(name: &str) -> Option<String> {
    let stem = match name.strip_suffix(".weight")?.split('.').collect::<Vec<_>>()[..] {
        ["token_embd"] => "model.embed_tokens".into(),
        ["output_norm"] => "model.norm".into(),
        ["output"] => "lm_head".into(),
        ["blk", index, name] => {
            let name = match name {
                "attn_norm" => "input_layernorm",
                "attn_q" => "self_attn.q_proj",
                "attn_k" => "self_attn.k_proj",
                "attn_v" => "self_attn.v_proj",
                "attn_output" => "self_attn.o_proj",
                "ffn_norm" => "post_attention_layernorm",
                "ffn_gate" => "mlp.gate_proj",
                "ffn_up" => "mlp.up_proj",
                "ffn_down" => "mlp.down_proj",
                _ => return None,
            };
            format!("model.layers.{index}.{name}")
        }
        _ => return None,
    };
    Some(stem + ".weight")
}
