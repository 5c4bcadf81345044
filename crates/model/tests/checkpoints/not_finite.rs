//! A NaN or an overflow is never taken for a number.

use crate::common::{embed, forward, step};
use crate::refusals::assert_refused;
use crate::tiny::Gguf;
use crate::{configure, copy_of, open};
use relay_chat::{PickError, Sampler};
use relay_model::{Kernels, Logprobs, NotFinite, Pooler, Pooling, Sampling};
use safetensors::{Dtype, SafeTensors};
use std::{fs, path::Path};
use tempfile::tempdir;

fn nan_rows(rows: &[f32], width: usize) -> Vec<usize> {
    Vec::from_iter((0..rows.len() / width).filter(|row| rows[row * width].is_nan()))
}

#[test]
fn a_nan_reaches_every_later_position_until_the_cache_is_cut_back() {
    for name in ["seeded:1", "hashed:1"] {
        let model = crate::common::open(name, Kernels::best());
        let (block, width) = (model.load_block(0).unwrap(), model.info().width);
        let inputs = embed(&model, &Vec::from_iter(0..140));
        let (mut rows, mut cache) = (inputs.clone(), block.new_cache());
        rows[70 * width + 1] = f32::INFINITY;
        rows.chunks_mut(50 * width).for_each(|rows| step(&block, &mut cache, rows));
        assert_eq!(nan_rows(&rows, width), Vec::from_iter(70..140), "{name}");

        for (kept, spoilt) in [(128, 12), (64, 0)] {
            cache.truncate(kept as u32);
            let mut rows = inputs[kept * width..].to_vec();
            step(&block, &mut cache, &mut rows);
            assert_eq!(nan_rows(&rows, width).len(), spoilt, "{name}");
        }
    }
}

#[test]
fn what_16_bits_cannot_hold_gives_a_nan() {
    let dir = tempdir().unwrap();
    // The first norm scales keys and values, and the second what is added to the activation.
    for norm in ["blk.0.attn_norm.weight", "blk.0.ffn_norm.weight"] {
        for (weight, spoilt) in [(100f32, 0), (1e6, 3)] {
            let mut gguf = Gguf::tiny(1);
            gguf.tensors.get_mut(norm).unwrap().bytes = weight.to_le_bytes().repeat(256);
            let model = open(&gguf.write(dir.path(), "loud.gguf"));
            let outputs = forward(&model, embed(&model, &[1, 2, 3]));
            assert_eq!(nan_rows(&outputs, 256).len(), spoilt, "{norm} of {weight}");
        }
    }
}

#[test]
fn nothing_is_read_off_a_head_that_gives_a_nan() {
    let (dir, mut gguf) = (tempdir().unwrap(), Gguf::tiny(1));
    gguf.tensors.get_mut("output_norm.weight").unwrap().bytes[..4].fill(0xff);
    let model = open(&gguf.write(dir.path(), "damaged.gguf"));
    let output = forward(&model, embed(&model, &[1]));

    let pick = Sampler::new(&[1], Sampling::default(), None, None).pick(&model, &output);
    assert!(matches!(pick, Err(PickError::NotFinite(_))));
    assert_eq!(Logprobs::of_text(&model, &output, &[2], 0), Err(NotFinite));
    let mut pooler = Pooler::new(&model, Pooling::Mean);
    pooler.push(&model, &output);
    assert_eq!(pooler.finish(), Err(NotFinite));
}

/// Puts `value` first in each tensor of a folder in turn. Returns the tensors for which finite logits come that are not
/// the sound model's. Those may come, as a text need not use a damaged expert.
fn swallowing(dir: &Path, value: f32, is_tried: fn(&str) -> bool) -> Vec<String> {
    let logits = || {
        let model = open(dir);
        model.logits(&forward(&model, embed(&model, &[0, 5, 9, 2])))
    };
    let (sound, mut names) = (logits(), Vec::new());
    let files = fs::read_dir(dir).unwrap().map(|file| file.unwrap().path());
    for path in Vec::from_iter(files.filter(|path| path.extension().unwrap() == "safetensors")) {
        let bytes = fs::read(&path).unwrap();
        let (header_bytes, header) = SafeTensors::read_metadata(&bytes).unwrap();
        for (name, tensor) in header.tensors().into_iter().filter(|(name, _)| is_tried(name)) {
            let damage = match tensor.dtype {
                Dtype::F32 => &value.to_le_bytes()[..],
                Dtype::BF16 => &value.to_le_bytes()[2..],
                _ => continue,
            };
            let mut damaged = bytes.clone();
            damaged[8 + header_bytes + tensor.data_offsets.0..][..damage.len()].copy_from_slice(damage);
            fs::write(&path, damaged).unwrap();
            let logits = logits();
            if NotFinite::check(&logits).is_ok() && (logits != sound || !name.contains("experts")) {
                names.push(name);
            }
        }
        fs::write(&path, bytes).unwrap();
    }
    names
}

#[test]
fn no_tensor_of_any_family_swallows_a_nan_or_an_infinity() {
    let older = ["gpt-oss", "deepseek-v3", "glm-4.5", "qwen3-moe", "mixtral", "gemma3", "qwen2"];
    let is_for_text =
        |name: &str| !["visual.", "vision_tower.", "mm_projector."].iter().any(|it| name.contains(it));
    for family in older.into_iter().chain(["minimax-m2", "kimi-k2.5-int4", "glm-5", "qwen3.5-moe"]) {
        for value in [f32::NAN, f32::INFINITY, f32::NEG_INFINITY] {
            assert_eq!(
                swallowing(copy_of(family).path(), value, is_for_text),
                [""; 0],
                "{value} in {family}"
            );
        }
    }
}

#[test]
fn a_norm_does_not_make_zeros_of_a_row_whose_squares_overflow() {
    let comes_before_a_norm = |name: &str| name.contains("q_proj") || name.contains("down_proj");
    assert_eq!(swallowing(copy_of("gemma3").path(), 1e30, comes_before_a_norm), [""; 0]);
}

#[test]
fn a_setting_that_is_not_finite_is_refused() {
    let (dir, mut gguf) = (copy_of("gemma3"), Gguf::tiny(1));
    gguf.metadata.insert("llama.rope.freq_base", [6, f32::NAN.to_bits()].map(u32::to_le_bytes).concat());
    assert_refused(&gguf.write(dir.path(), "bad.gguf"), "`llama.rope.freq_base` is `NaN`");
    configure(dir.path(), "query_pre_attn_scalar", 0);
    assert_refused(dir.path(), "scale attention by inf");
    configure(dir.path(), "rms_norm_eps", 1e39);
    assert_refused(dir.path(), "`rms_norm_eps`");
}
