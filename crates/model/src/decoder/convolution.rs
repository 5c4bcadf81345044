//! Inkling 2's short convolution: each number joins itself at the last few positions.

use super::trail::{Cuts, Trail};
use super::{Source, Tensor};

/// Which of a cache's trails each of a block's convolutions has.
#[derive(Clone, Copy, Debug)]
pub enum Convolved {
    Keys,
    Values,
    Attention,
    Network,
}

impl Convolved {
    fn stem(self) -> &'static str {
        ["attn_k_conv", "attn_v_conv", "attn_conv", "ffn_conv"][self as usize]
    }

    /// The weights of one that `is_varying` are stored tap by tap, and have a name of their own.
    pub fn tensor(self, channels: usize, taps: usize, is_varying: bool) -> Tensor {
        match is_varying {
            true => Tensor::array(&format!("{}_base", self.stem()), &[taps, channels]),
            false => Tensor::array(self.stem(), &[channels, taps]),
        }
    }
}

#[derive(Debug)]
pub struct Convolution {
    pub trail: usize,
    /// `[taps][channels]`, the latest position's first.
    taps: Vec<Vec<f32>>,
}

impl Convolution {
    pub fn load(source: &dyn Source, what: Convolved, count: usize, is_varying: bool) -> Convolution {
        let taps = if is_varying {
            let weights = source.vector(&format!("{}_base", what.stem()));
            weights.chunks_exact(weights.len() / count).map(Vec::from).collect()
        } else {
            let weights = source.vector(what.stem());
            (0..count).rev().map(|tap| weights[tap..].iter().step_by(count).copied().collect()).collect()
        };
        Convolution { trail: what as usize, taps }
    }

    /// Replaces a session's next `row`. If it varies, the row brings `more[heads][taps]`, which each head adds to its weights.
    pub fn apply(&self, row: &mut [f32], more: &[f32], trail: &mut Trail) {
        let count = self.taps.len();
        let head_width = row.len() / (more.len() / count).max(1);
        trail.push((&*row).into());
        for ((tap, weights), position) in self.taps.iter().enumerate().zip((0..trail.positions()).rev()) {
            let inputs = weights.chunks_exact(head_width).zip(trail.row(position).chunks_exact(head_width));
            for (head, (sums, (weights, inputs))) in row.chunks_exact_mut(head_width).zip(inputs).enumerate()
            {
                let added = more.get(head * count + tap).unwrap_or(&0.0);
                for (sum, (weight, input)) in sums.iter_mut().zip(weights.iter().zip(inputs)) {
                    *sum += (weight + added) * input;
                }
            }
        }
        let terms = 1 + count * if more.is_empty() { 1 } else { 2 };
        row.iter_mut().for_each(|sum| *sum /= (terms as f32).sqrt());
        trail.forget(count - 1, Cuts::All);
    }
}
