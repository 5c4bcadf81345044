//! How long a session's tokens take. Peers' figures give the first guess for each route, but only the session's own timings can
//! raise it far: the pace goes into every spec and deadline, so one false figure would otherwise stop the session for good.

use std::time::Duration;

use crate::client::replica::TOLERATED_SLOWNESS;
use crate::health::Estimate;
use crate::limits::{LATEST_NOTICE, NOTABLE_DELAY, POLL_PERIOD, SLOWEST_BELIEVED_PACE};
use crate::time::{from_ms, to_ms};

/// A token is overdue once it has taken so many times the usual wait: the more that waits scatter, the later.
const OVERDUE: std::ops::RangeInclusive<f32> = 1.15..=1.4;
/// The share by which a prediction is taken to be off.
const PREDICTION_SPREAD: f32 = 0.1;
/// A session that has been this many times slower than its new route's prediction is expected to stay so.
const LASTING_EXCESS: f32 = 1.2;
/// So many quick tokens in a row are no chance.
const PUNCTUAL_TOKENS: u32 = 8;
/// What a token is taken to need until a route predicts it.
const UNKNOWN_PACE: Duration = Duration::from_millis(300);

pub(super) struct Pace {
    wait: Estimate,
    /// The longest that a token has taken with nothing to repair. The first token counts, since it passes every block too.
    longest_ms: Option<f32>,
    /// How many tokens in a row have come before a notice was due.
    punctual: u32,
}

impl Pace {
    pub fn new() -> Pace {
        Pace { wait: Estimate::around(to_ms(UNKNOWN_PACE), PREDICTION_SPREAD), longest_ms: None, punctual: 0 }
    }

    /// The usual time between two tokens.
    pub fn mean_ms(&self) -> f32 {
        self.wait.mean.max(f32::EPSILON)
    }

    /// Starts again from what a new route's peers say that a token takes.
    pub fn on_route(&mut self, predicted_ms: f32) {
        let predicted_ms = self.believed_ms(predicted_ms);
        let so_far_ms = self.longest_ms.map_or(0.0, |_| self.wait.mean.min(LASTING_EXCESS * predicted_ms));
        self.wait = Estimate::around(predicted_ms.max(so_far_ms), PREDICTION_SPREAD);
    }

    /// Takes the wait for the first token, which no decode step on that route should exceed.
    pub fn on_first_token(&mut self, wait_ms: f32) {
        self.longest_ms = Some(wait_ms);
        self.wait = Estimate::around(self.believed_ms(self.wait.mean), PREDICTION_SPREAD);
    }

    /// Takes the wait for a later token that needed no repair.
    pub fn on_token(&mut self, wait_ms: f32) {
        self.longest_ms = self.longest_ms.map(|longest_ms| longest_ms.max(wait_ms));
        self.wait.observe(wait_ms);
        self.punctual = if from_ms(wait_ms) < LATEST_NOTICE { self.punctual + 1 } else { 0 };
    }

    /// Whether its tokens have shown that they can come before a notice is due, whatever its peers' figures say.
    pub fn is_punctual(&self) -> bool {
        self.punctual >= PUNCTUAL_TOKENS
    }

    /// The wait after which the chain should be asked what has become of the token.
    pub fn overdue_after(&self) -> Duration {
        let mean_ms = self.wait.mean;
        let wait_ms = self.wait.bound().clamp(OVERDUE.start() * mean_ms, OVERDUE.end() * mean_ms);
        (from_ms(wait_ms) + NOTABLE_DELAY).min(*POLL_PERIOD.end())
    }

    /// The longest that a token may take through a sound route whose peers predict so much.
    pub fn deadline_ms(&self, predicted_ms: f32) -> f32 {
        self.wait.bound().max(TOLERATED_SLOWNESS * self.believed_ms(predicted_ms))
    }

    /// A prediction, as far as the session's own timings bear it out.
    pub fn believed_ms(&self, predicted_ms: f32) -> f32 {
        predicted_ms.min(self.longest_ms.map_or(to_ms(SLOWEST_BELIEVED_PACE), |ms| TOLERATED_SLOWNESS * ms))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::limits::{POLL_PERIOD, SLOWEST_BELIEVED_PACE};

    #[test]
    fn a_prediction_is_believed_only_as_far_as_tokens_bear_it_out() {
        let mut pace = Pace::new();
        pace.on_route(9e9);
        assert_eq!(pace.mean_ms(), to_ms(SLOWEST_BELIEVED_PACE));
        pace.on_first_token(100.0);
        assert_eq!(pace.mean_ms(), 300.0);
        pace.on_route(9e9);
        assert!(pace.mean_ms() == 300.0 && pace.deadline_ms(9e9) == 900.0);
        pace.on_route(50.0);
        assert!((50.0..61.0).contains(&pace.mean_ms()));
    }

    #[test]
    fn tokens_that_really_are_slow_raise_it_without_limit() {
        let mut pace = Pace::new();
        pace.on_first_token(100.0);
        (0..100).for_each(|_| pace.on_token(1e6));
        assert!(pace.mean_ms() > 9e5 && pace.overdue_after() == *POLL_PERIOD.end());
    }
}
