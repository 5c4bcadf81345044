//! Rotary position embedding. Its sines and powers come from the `libm` crate, which is the same
//! code on every platform, unlike those of `std`.

use super::{Config, Source};

/// Turns dimensions `i` and `i + head_width / 2` of each head together, as Hugging Face's Llama does.
#[derive(Debug)]
pub struct Rope {
    /// Radians a position, for each pair.
    frequencies: Vec<f32>,
}

impl Rope {
    pub fn new(config: &Config, source: &impl Source) -> Self {
        let plain = Self::plain_frequencies(config).enumerate();
        Self { frequencies: plain.map(|(pair, frequency)| frequency / source.rope_divisor(pair)).collect() }
    }

    /// Before any stretching of the context.
    pub fn plain_frequencies(config: &Config) -> impl Iterator<Item = f32> {
        let pairs = config.head_width / 2;
        (0..pairs).map(move |pair| 1.0 / libm::powf(config.rope_theta, pair as f32 / pairs as f32))
    }

    /// Rotates `heads[any number][head_width]`.
    pub fn rotate(&self, position: usize, heads: &mut [f32]) {
        let pairs = self.frequencies.len();
        for (pair, frequency) in self.frequencies.iter().enumerate() {
            let (sin, cos) = libm::sincosf(position as f32 * frequency);
            for head in heads.chunks_exact_mut(2 * pairs) {
                let (x, y) = (head[pair], head[pair + pairs]);
                (head[pair], head[pair + pairs]) = (x * cos - y * sin, y * cos + x * sin);
            }
        }
    }
}
