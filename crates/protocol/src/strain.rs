//! How short of CPU a node is, going by how late it wakes.
//!
//! On a machine that is behind, answers are late, so healthy peers look dead, and each repair puts it further behind.
//! A node that finds itself late therefore suspects less, and does without work that can wait.

use std::time::Duration;

use crate::time::{from_ms, to_ms};

/// An idle machine wakes a process well within this.
const EASY_MS: f32 = 0.3;
/// Beyond this, answers come later than a session would wait for them.
const SEVERE_MS: f32 = 4.0;
/// One stall of the machine must not count for long.
const MOST_COUNTED_MS: f32 = 100.0;
const WAKINGS_AVERAGED: f32 = 24.0;
const MOST_THRIFT: f32 = 12.0;
/// The longest delays on a busy machine are about this many times the mean.
const TAIL: f32 = 30.0;
/// Leaves time to find a dead peer and replace it within the 10 s that are promised.
const LONGEST_SLACK: Duration = Duration::from_millis(1500);

#[derive(Default)]
pub(crate) struct Strain {
    late_ms: f32,
}

impl Strain {
    pub fn on_woken(&mut self, late: Duration) {
        self.late_ms += (to_ms(late).min(MOST_COUNTED_MS) - self.late_ms) / WAKINGS_AVERAGED;
    }

    /// How many times more an optional piece of work must be worth than usual. It is 1 at ease.
    pub fn thrift(&self) -> f32 {
        (self.late_ms / EASY_MS).powi(3).clamp(1.0, MOST_THRIFT)
    }

    /// Whether it should do nothing but what its sessions cannot do without.
    pub fn is_severe(&self) -> bool {
        self.late_ms > SEVERE_MS
    }

    /// How much longer an answer may take for that reason alone.
    pub fn slack(&self) -> Duration {
        from_ms(TAIL * (self.late_ms - EASY_MS).max(0.0)).min(LONGEST_SLACK)
    }
}
