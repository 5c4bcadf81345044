//! A NaN or an overflow is never taken for a number.

use crate::common::{embed, forward, step};
use crate::open;
use crate::tiny::Gguf;
use relay_model::{Kernels, Logprobs, NotFinite, PickError, Pooler, Pooling, Sampler, Sampling};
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
