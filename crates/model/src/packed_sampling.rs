//! A [`Sampling`] on the wire and on disk.

use crate::Sampling;
use serde::{Deserialize, Serialize};

/// These bytes are part of a checkpoint's identity, so settings that are off must add none. They lie in the upper bits of a varint.
#[derive(Serialize, Deserialize)]
pub struct Packed {
    seed: u64,
    logit_bias: Vec<(u32, f32)>,
    repetition_penalty: f32,
    presence_penalty: f32,
    frequency_penalty: f32,
    temperature: f32,
    /// 32 bits for top-k, one for `temperature_last`, and 31 for the penalty's range. No context is longer.
    top_k: u64,
    top_p: f32,
    min_p: f32,
}

impl From<Sampling> for Packed {
    fn from(it: Sampling) -> Packed {
        let range = it.repetition_penalty_range.min(u32::MAX >> 1);
        Packed {
            seed: it.seed,
            logit_bias: it.logit_bias,
            repetition_penalty: it.repetition_penalty,
            presence_penalty: it.presence_penalty,
            frequency_penalty: it.frequency_penalty,
            temperature: it.temperature,
            top_p: it.top_p,
            min_p: it.min_p,
            top_k: u64::from(it.top_k) | u64::from(it.temperature_last) << 32 | u64::from(range) << 33,
        }
    }
}

impl From<Packed> for Sampling {
    fn from(it: Packed) -> Sampling {
        Sampling {
            seed: it.seed,
            logit_bias: it.logit_bias,
            repetition_penalty: it.repetition_penalty,
            presence_penalty: it.presence_penalty,
            frequency_penalty: it.frequency_penalty,
            temperature: it.temperature,
            top_p: it.top_p,
            min_p: it.min_p,
            top_k: it.top_k as u32,
            temperature_last: it.top_k >> 32 & 1 == 1,
            repetition_penalty_range: (it.top_k >> 33) as u32,
        }
    }
}
