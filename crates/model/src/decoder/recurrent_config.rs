//! The sizes of a recurrent part, and its tensors.

use super::delta_log::DeltaShape;
use super::trail::{Cuts, Trail};
use super::{Tensor, check_sizes};
use crate::Recurrence;
use relay_kernels::Precision;
use serde::{Deserialize, Serialize};

/// The gated delta rule, as in Qwen3.5. Its value heads are the attention's `heads`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct RecurrentConfig {
    pub key_heads: usize,
    pub key_width: usize,
    pub value_width: usize,
    /// Queries, keys and values are convolved over so many positions.
    pub taps: usize,
    /// Whether it is stored as llama.cpp's converter leaves it. The value heads of one key head are then no neighbours,
    /// and each rate of decay is stored negated and not as its logarithm.
    pub is_converted: bool,
}

impl RecurrentConfig {
    /// The stems of its three layers: to the channels that are convolved; to each value head's gates, then each one's share, then
    /// each one's step in time; and to its output.
    pub const MATRICES: [&[&str]; 3] = [&["attn_qkv"], &["attn_gate", "ssm_beta", "ssm_alpha"], &["ssm_out"]];

    pub fn check(&self, heads: usize) -> Result<(), String> {
        /// A fold's work grows with the square of a key's width. Real ones have 128, and four taps.
        const MOST_KEY_WIDTH: usize = 512;
        const MOST_TAPS: usize = 16;
        if self.key_width > MOST_KEY_WIDTH || !(1..=MOST_TAPS).contains(&self.taps) {
            return Err(format!("its recurrent keys have {} numbers and {} taps", self.key_width, self.taps));
        }
        check_sizes(&[
            ("recurrent key width", self.key_width, 16),
            ("recurrent value width", self.value_width, 16),
            ("number of recurrent key heads", self.key_heads, 1),
            ("number of recurrent value heads", heads, self.key_heads),
            ("width of all recurrent keys", self.key_heads.saturating_mul(self.key_width), 1),
            ("width of all recurrent values", heads.saturating_mul(self.value_width), 32),
        ])
    }

    pub fn tensors(&self, heads: usize, width: usize) -> Vec<Tensor> {
        let (channels, values) = (self.channels(heads), heads * self.value_width);
        vec![
            Tensor::matrix("attn_qkv", &[channels, width]),
            Tensor::matrix("attn_gate", &[values, width]),
            Tensor::matrix("ssm_beta", &[heads, width]),
            Tensor::matrix("ssm_alpha", &[heads, width]),
            Tensor::array("ssm_conv1d", &[channels, self.taps]),
            Tensor::vector("ssm_a", heads),
            Tensor::bias("ssm_dt", &[heads]),
            Tensor::vector("ssm_norm", self.value_width),
            Tensor::matrix("ssm_out", &[width, values]),
        ]
    }

    /// The memory that a session's cache takes.
    pub fn recurrence(&self, heads: usize, width: usize, precision: Precision) -> Recurrence {
        let (shape, before, float) = (self.delta_shape(heads), self.taps - 1, size_of::<f32>());
        let inputs = Trail::most_recent(before, Cuts::Recurrent);
        Recurrence {
            page: (self.key_heads * shape.page_bytes(precision)) as u64,
            fold_entries: shape.fold_entries() as u32,
            window: ((inputs * width + before * self.channels(heads)) * float) as u64,
            kept: (self.key_heads * shape.kept_bytes(precision) + before * width * float) as u64,
        }
    }

    /// Of all queries, then all keys, then all values.
    pub fn channels(&self, heads: usize) -> usize {
        2 * self.key_heads * self.key_width + heads * self.value_width
    }

    pub(super) fn delta_shape(&self, heads: usize) -> DeltaShape {
        DeltaShape { key_width: self.key_width, value_width: self.value_width, group: heads / self.key_heads }
    }
}
