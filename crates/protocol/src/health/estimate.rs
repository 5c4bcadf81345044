//! A moving mean and deviation, as in the retransmission timer of TCP and QUIC.

#[derive(Clone, Copy, Debug)]
pub(crate) struct Estimate {
    pub mean: f32,
    deviation: f32,
}

impl Estimate {
    /// A first guess, which may be off by about the share `spread`.
    pub fn around(mean: f32, spread: f32) -> Estimate {
        Estimate { mean, deviation: mean * spread }
    }

    /// Takes a sample. One that is far beyond the bound counts as twice the bound, so a false alarm about doubles the
    /// next time-out, and a single long freeze does no more than that.
    pub fn observe(&mut self, sample: f32) {
        let error = sample.min(2.0 * self.bound() + 1.0) - self.mean;
        self.mean += error / 8.0;
        self.deviation += (error.abs() - self.deviation) / 4.0;
    }

    /// A value that samples rarely exceed.
    pub fn bound(&self) -> f32 {
        self.mean + 4.0 * self.deviation
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_bound_closes_in_on_steady_samples_and_an_outlier_only_doubles_it() {
        let mut estimate = Estimate::around(1000.0, 0.5);
        (0..100).for_each(|_| estimate.observe(100.0));
        assert!((100.0..101.0).contains(&estimate.bound()));
        estimate.observe(1e6);
        assert!((200.0..230.0).contains(&estimate.bound()));
    }
}
