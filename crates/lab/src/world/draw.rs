//! Randomness in independent streams.
//!
//! Each thing in the world draws from a stream named by its place in the scenario, and never by when the
//! draw happens. So a session that ends sooner, or a different victim, shifts nobody else's draws.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The name of a stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Key(pub u64);

impl Key {
    /// The stream below this one for the `index`th thing of its `kind`.
    pub fn child(self, kind: &str, index: u64) -> Key {
        Key(xxh3_64_with_seed(&index.to_le_bytes(), xxh3_64_with_seed(kind.as_bytes(), self.0)))
    }

    pub fn draws(self) -> Draws {
        Draws(ChaCha8Rng::seed_from_u64(self.0))
    }
}

/// One stream. Its functions come from `libm`, since the system's differ in the last bit between machines.
pub(crate) struct Draws(pub ChaCha8Rng);

impl Draws {
    /// Uniform in `(0, 1]`.
    pub fn unit(&mut self) -> f64 {
        1.0 - self.0.random::<f64>()
    }

    pub fn between(&mut self, [low, high]: [f64; 2]) -> f64 {
        low + (high - low) * self.unit()
    }

    /// Each order of magnitude is as likely as any other.
    pub fn log_uniform(&mut self, range: [f64; 2]) -> f64 {
        libm::exp(self.between(range.map(libm::log)))
    }

    /// Ends included.
    pub fn whole(&mut self, [low, high]: [u32; 2]) -> u32 {
        self.0.random_range(low..=high)
    }

    /// An index, in proportion to its weight. Some weight must be positive.
    pub fn weighted(&mut self, weights: impl Iterator<Item = f64> + Clone) -> usize {
        let target = self.unit() * weights.clone().sum::<f64>();
        let mut sum = 0.0;
        let reached = weights.into_iter().position(|weight| {
            sum += weight;
            sum >= target
        });
        reached.expect("the last sum is the total")
    }

    pub fn exponential(&mut self, mean: f64) -> f64 {
        -mean * libm::log(self.unit())
    }

    pub fn weibull(&mut self, median: f64, shape: f64) -> f64 {
        median * libm::pow(self.exponential(1.0) / std::f64::consts::LN_2, 1.0 / shape)
    }

    pub fn log_normal(&mut self, median: f64, sigma: f64) -> f64 {
        let normal = self.exponential(2.0).sqrt() * libm::cos(std::f64::consts::TAU * self.unit());
        median * libm::exp(sigma * normal)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn quantile(share: f64, draw: impl Fn(&mut Draws) -> f64) -> f64 {
        let mut draws = Key(1).draws();
        let mut values: Vec<f64> = (0..40_000).map(|_| draw(&mut draws)).collect();
        values.sort_by(f64::total_cmp);
        values[(share * 40_000.0) as usize]
    }

    #[test]
    fn distributions_have_the_stated_quantiles() {
        for (found, expected) in [
            (quantile(0.5, |draws| draws.weibull(2700.0, 0.6)), 2700.0),
            (quantile(0.75, |draws| draws.weibull(2700.0, 0.5)), 4.0 * 2700.0),
            (quantile(0.5, |draws| draws.log_normal(128.0, 0.9)), 128.0),
            (quantile(0.8413, |draws| draws.log_normal(128.0, 0.9)), 128.0 * 0.9f64.exp()),
            (quantile(0.6321, |draws| draws.exponential(1800.0)), 1800.0),
            (quantile(0.29, |draws| 1.0 + draws.weighted([3.0, 0.0, 7.0].into_iter()) as f64), 1.0),
            (quantile(0.31, |draws| 1.0 + draws.weighted([3.0, 0.0, 7.0].into_iter()) as f64), 3.0),
        ] {
            assert!((found / expected - 1.0).abs() < 0.04, "{found} is not near {expected}");
        }
    }
}
