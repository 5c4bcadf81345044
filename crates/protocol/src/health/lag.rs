//! How short of CPU a node is, going by how late its timers fire.
//!
//! On a machine that is behind, answers are late, so healthy peers look dead, and each repair puts it further behind.
//! A node that finds itself late therefore waits longer, sheds optional work, and at last refuses new sessions.

use std::time::Duration;

use crate::Time;
use crate::limits::{BUSY_LAG, IDLE_LAG, LAG_MEMORY, LONGEST_LAG_SAMPLE, LONGEST_LAG_SLACK, OVERLOADED_LAG};
use crate::time::{from_ms, to_ms};

/// The mean is over at most this many wake-ups.
const SAMPLES: f32 = 24.0;
/// On a busy machine the longest delays are about this many times the mean.
const TAIL: f32 = 30.0;

#[derive(Default)]
pub(crate) struct EventLoopLag {
    mean_ms: f32,
    samples: f32,
    last_wake: Time,
}

impl EventLoopLag {
    /// Notes that a timer fired `late`.
    pub fn observe(&mut self, now: Time, late: Duration) {
        let slept = (now - std::mem::replace(&mut self.last_wake, now)).saturating_sub(late);
        self.samples = (self.samples + 1.0).min(LAG_MEMORY.div_duration_f32(slept).clamp(1.0, SAMPLES));
        self.mean_ms += (to_ms(late.min(LONGEST_LAG_SAMPLE)) - self.mean_ms) / self.samples;
    }

    pub fn mean(&self) -> Duration {
        from_ms(self.mean_ms)
    }

    /// How much longer an answer may take because of this node's own lag.
    pub fn slack(&self) -> Duration {
        self.mean().saturating_sub(IDLE_LAG).mul_f32(TAIL).min(LONGEST_LAG_SLACK)
    }

    /// Whether it should do without work that no session waits for.
    pub fn is_busy(&self) -> bool {
        self.mean() > BUSY_LAG
    }

    /// Whether it should take on no new session.
    pub fn is_overloaded(&self) -> bool {
        self.mean() > OVERLOADED_LAG
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lasting_lateness_overloads_a_node_and_one_freeze_does_not() {
        let (mut lag, mut now) = (EventLoopLag::default(), Time::ZERO);
        let mut wake = |lag: &mut EventLoopLag, late_ms| {
            now += Duration::from_millis(100 + late_ms);
            lag.observe(now, Duration::from_millis(late_ms));
        };
        (0..50).for_each(|_| wake(&mut lag, 0));
        assert_eq!(lag.slack(), Duration::ZERO);
        wake(&mut lag, 20_000);
        assert!(!lag.is_overloaded());
        (0..50).for_each(|_| wake(&mut lag, 40));
        assert!(lag.is_overloaded() && lag.slack() == LONGEST_LAG_SLACK);
    }
}
