//! `seeded:N`: a small Llama whose weights anyone can derive.

use crate::llama::{Config, Role, Source, Tensor};
use crate::random;
use relay_kernels::{Linear, Matrix};
use xxhash_rust::xxh3::xxh3_64;

pub const CONFIG: Config = Config {
    width: 32,
    heads: 4,
    kv_heads: 1,
    head_width: 8,
    feed_forward_width: 96,
    vocabulary: 256,
    context: 32_768,
    norm_epsilon: 1e-5,
    rope_theta: 10_000.0,
};

pub struct Seeded;

impl Source for Seeded {
    fn has(&self, _: &Tensor) -> bool {
        true
    }

    fn vector(&self, tensor: Tensor) -> Vec<f32> {
        weights(&tensor)
    }

    fn linear(&self, tensors: &[Tensor]) -> Linear {
        Matrix::new(&tensors.iter().flat_map(weights).collect::<Vec<_>>(), tensors[0].inputs()).into()
    }

    fn rope_divisor(&self, _: usize) -> f32 {
        1.0
    }
}

/// Uniform weights, seeded by the tensor's name.
///
/// The usual standard deviation of 0.02 collapses greedy output to one token. These gains keep
/// attention sharp and the text varied. Norms are not all ones, so that mixing them up would show.
pub fn weights(tensor: &Tensor) -> Vec<f32> {
    let linear = |gain: f64| (0.0, gain / (tensor.shape[1] as f64).sqrt());
    let (mean, deviation) = match tensor.role {
        Role::Embedding => (0.0, 1.0),
        Role::Norm => (1.0, 0.05),
        Role::QueryOrKey => linear(1.75),
        Role::Linear => linear(1.0),
        Role::Head => linear(2.0),
    };
    let (seed, range) = (xxh3_64(tensor.name.as_bytes()), deviation * 12f64.sqrt());
    let count = tensor.weights() as u64;
    (0..count).map(|index| (mean + range * (random::unit(seed, index) - 0.5)) as f32).collect()
}
