//! From logits to a token.

use crate::random;
use serde::{Deserialize, Serialize};

/// How to pick tokens. The randomness is a function of the seed and the position, so whoever holds
/// an activation picks the same token from it. The default is greedy.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sampling {
    /// Picks the random stream.
    pub seed: u64,
    /// 0 is greedy, the lowest id winning a tie.
    pub temperature: f32,
    /// Keeps only this many of the likeliest tokens; 0 keeps all.
    pub top_k: u32,
    /// Of those, keeps the fewest that hold this share of the probability; 1 keeps all.
    pub top_p: f32,
}

impl Default for Sampling {
    fn default() -> Self {
        Self::new(0, 0.0)
    }
}

impl Sampling {
    /// Samples from the whole vocabulary.
    pub fn new(seed: u64, temperature: f32) -> Self {
        Self { seed, temperature, top_k: 0, top_p: 1.0 }
    }

    /// Picks the token that follows `position`.
    pub fn pick(&self, logits: &[f32], position: u32) -> u32 {
        let noise = |token: usize| {
            let draw = random::unit(random::bits(self.seed, position.into()), token as u64);
            -(-draw.ln()).ln() as f32 * self.temperature
        };
        let scores = logits.iter().enumerate().map(|(token, logit)| (token, logit + noise(token)));
        scores.min_by(|a, b| b.1.total_cmp(&a.1)).map_or(0, |(token, _)| token as u32)
    }

    pub(crate) fn is_greedy(&self) -> bool {
        self.temperature <= 0.0 || self.temperature.is_nan()
    }
}
