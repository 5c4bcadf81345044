//! Draws a token with Gumbel noise for each seed, position and token. Two models that nearly agree then mostly draw the same
//! token, which is what makes a drafter's guesses hit. See journal/sampler.md.
//!
//! The greatest `ln(weight) + noise` is found as a race: each token arrives at `delay / weight`, where the delay is
//! exponential and the noise is `-ln(delay)`. That takes one logarithm in place of three, and hardly ever even that one.

use crate::random;
use std::f64::consts::{LN_2, SQRT_2};

/// The noise of one position.
#[derive(Clone, Copy)]
pub struct Noise(u64);

impl Noise {
    /// It follows from these two alone.
    pub fn new(seed: u64, position: u32) -> Noise {
        Noise(random::bits(seed, position.into()))
    }

    /// Draws one of `runners`, each a token and its weight, with a chance in proportion to the weight. Their order
    /// makes no difference.
    pub fn race(self, mut runners: impl Iterator<Item = (u32, f32)>) -> Option<u32> {
        /// More than any rounding, so that no token is skipped that could win.
        const MARGIN: f64 = 1.0 + 1e-9;
        let (mut leader, mut time_to_beat) = (None, f64::INFINITY);
        // A delay is never less than its uniform number.
        while let Some((token, weight)) =
            runners.find(|&(token, weight)| self.uniform(token) < time_to_beat * f64::from(weight))
        {
            let arrival = (self.delay(token) / f64::from(weight), token);
            if leader.is_none_or(|leader| arrival < leader) {
                (leader, time_to_beat) = (Some(arrival), arrival.0 * MARGIN);
            }
        }
        leader.map(|(_, token)| token)
    }

    /// What is added to the logarithm of a token's weight, nearly: no pick may depend on this.
    pub fn of(self, token: u32) -> f32 {
        -(-(-self.uniform(token) as f32).ln_1p()).ln()
    }

    /// Between 2⁻⁵³ and 37. So a weight of 2⁻⁶⁴, which is what the kernels give a banned token, never beats one of 1.
    fn delay(self, token: u32) -> f64 {
        -ln(1.0 - self.uniform(token))
    }

    /// An odd multiple of 2⁻⁵³ under 1, so that one minus it is exact.
    #[inline]
    fn uniform(self, token: u32) -> f64 {
        (random::bits(self.0, token.into()) >> 11 | 1) as i64 as f64 / (1u64 << 53) as f64
    }
}

/// Of a positive, normal number, within 2 parts in 10¹⁵. Tokens depend on these very bits, so it uses only the operations
/// that IEEE 754 fixes, and no library.
fn ln(x: f64) -> f64 {
    const MANTISSA_BITS: u32 = f64::MANTISSA_DIGITS - 1;
    // x = mantissa × 2^exponent, with the mantissa within a factor of √2 of 1.
    let exponent = (x.to_bits() as i64 - (SQRT_2 / 2.0).to_bits() as i64) >> MANTISSA_BITS;
    let mantissa = f64::from_bits((x.to_bits() as i64 - (exponent << MANTISSA_BITS)) as u64);
    // ln(mantissa) = 2 (s + s³/3 + s⁵/5 + …)
    let s = (mantissa - 1.0) / (mantissa + 1.0);
    let series = (0..10).rev().fold(0.0, |sum, term| sum * (s * s) + 1.0 / f64::from(2 * term + 1));
    exponent as f64 * LN_2 + 2.0 * s * series
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_logarithm_is_accurate_and_has_the_same_bits_everywhere() {
        let noise = Noise::new(1, 2);
        let uniforms = (0..10_000).map(|token| noise.uniform(token));
        let mut bits = 0;
        for x in uniforms.flat_map(|x| [x, 37.0 * x, 1.0 - x * 1e-9]).chain([0.5f64.powi(53), 1.0]) {
            assert!((ln(x) - x.ln()).abs() <= 2e-15 * x.ln().abs(), "{x}");
            bits = random::bits(bits, ln(x).to_bits());
        }
        assert_eq!(bits, 9697435892907856608);
    }

    #[test]
    fn the_winner_has_the_greatest_noisy_score_in_whatever_order_they_come() {
        let weight = |token: u32| random::unit(5, token.into()).powi(12) as f32;
        let runners = Vec::from_iter((0..500).map(|token| (token, weight(token))));
        for noise in (0..500).map(|position| Noise::new(9, position)) {
            let score = |token: u32| f64::from(weight(token)).ln() - (-(-noise.uniform(token)).ln_1p()).ln();
            let plainly = (0..500).max_by(|&a, &b| score(a).total_cmp(&score(b)));
            assert_eq!(noise.race(runners.iter().copied()), plainly);
            assert_eq!(noise.race(runners.iter().rev().copied()), plainly);
        }
    }
}
