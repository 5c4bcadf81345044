//! RoPE that differs by the kind of block, as Gemma's does.

use super::rope::check_width;
use crate::decoder::{Pairing, Rope};
use serde::Deserialize;

/// Since version 5 of transformers, a `config.json` has one of these for each kind of block.
#[derive(PartialEq, Deserialize)]
#[serde(tag = "rope_type", rename_all = "lowercase", deny_unknown_fields)]
pub enum BlockRope {
    Default {
        rope_theta: f32,
    },
    Linear {
        rope_theta: f32,
        factor: f32,
    },
    /// Only the fastest pairs turn. They lie where they would if all did.
    Proportional {
        rope_theta: f32,
        partial_rotary_factor: Option<f64>,
        factor: Option<f32>,
    },
}

impl BlockRope {
    /// For heads of `width`.
    pub fn rope(self, width: usize) -> Result<Rope, String> {
        check_width(width)?;
        let (theta, factor, share) = match self {
            BlockRope::Default { rope_theta } => (rope_theta, 1.0, 1.0),
            BlockRope::Linear { rope_theta, factor } => (rope_theta, factor, 1.0),
            BlockRope::Proportional { rope_theta, partial_rotary_factor, factor } => {
                (rope_theta, factor.unwrap_or(1.0), partial_rotary_factor.unwrap_or(1.0))
            }
        };
        let (mut rope, turning) =
            (Rope::plain(theta, width, Pairing::Halves), (share * width as f64) as usize / 2);
        for (pair, frequency) in rope.frequencies.iter_mut().enumerate() {
            *frequency = if pair < turning { *frequency / factor } else { 0.0 };
        }
        let is_sound = theta > 0.0 && factor > 0.0 && (0.0..=1.0).contains(&share);
        is_sound.then_some(rope).ok_or_else(|| "its RoPE settings give no finite frequencies".into())
    }
}
