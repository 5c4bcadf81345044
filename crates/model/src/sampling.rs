//! From logits to a token.

use crate::{Kernels, random};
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

    /// Picks the token that follows `position`. A token whose logit is NaN is never preferred.
    pub fn pick(&self, logits: &[f32], position: u32) -> u32 {
        let (likeliest, peak) = greatest(logits);
        if self.is_greedy() || !peak.is_finite() {
            return likeliest;
        }
        let exponent = |logit: &f32| ((logit - peak) / self.temperature).max(f32::MIN);
        let mut weights: Vec<f32> = logits.iter().map(exponent).collect();
        Kernels::best().exp(&mut weights);
        if self.top_k > 0 || self.top_p < 1.0 {
            self.drop_unlikely(&mut weights);
        }

        let mut left = random::unit(self.seed, position.into()) * sum(weights.iter().copied());
        let drawn = weights.iter().position(|&weight| {
            left -= f64::from(weight);
            left < 0.0
        });
        drawn.map_or(likeliest, |token| token as u32)
    }

    /// Zeroes the weights outside the top k, then outside the top p. The likeliest token always stays.
    fn drop_unlikely(&self, weights: &mut [f32]) {
        let mut ranking: Vec<usize> = (0..weights.len()).collect();
        // Stable, so the lower id wins a tie.
        ranking.sort_by(|&a, &b| weights[b].total_cmp(&weights[a]));
        let top_k = if self.top_k == 0 { ranking.len() } else { ranking.len().min(self.top_k as usize) };
        let candidates = ranking[..top_k].iter().map(|&token| weights[token]);

        let mut left = f64::from(self.top_p) * sum(candidates.clone());
        let last_kept = candidates.into_iter().position(|weight| {
            left -= f64::from(weight);
            left <= 0.0
        });
        for &token in &ranking[last_kept.map_or(top_k, |rank| rank + 1)..] {
            weights[token] = 0.0;
        }
    }

    pub(crate) fn is_greedy(&self) -> bool {
        self.temperature <= 0.0 || self.temperature.is_nan()
    }
}

/// The first token with the greatest logit, and that logit.
fn greatest(logits: &[f32]) -> (u32, f32) {
    (0..).zip(logits).fold(
        (0, f32::NEG_INFINITY),
        |best, (token, &logit)| if logit > best.1 { (token, logit) } else { best },
    )
}

fn sum(weights: impl Iterator<Item = f32>) -> f64 {
    weights.map(f64::from).sum()
}
