//! How short of CPU a node is, going by how late it wakes.
//!
//! On a machine that is behind, answers are late, so healthy peers look dead, and each repair puts it further behind.
//! A node that finds itself late therefore suspects less, and does without work that can wait.

use std::time::Duration;

use crate::Time;
use crate::time::{from_ms, to_ms};

/// An idle machine wakes a process well within this.
const EASY_MS: f32 = 0.3;
/// Beyond this, answers come later than a session would wait for them.
const SEVERE_MS: f32 = 4.0;
/// Beyond this, work is arriving faster than it is done. Even the coarsest timers are less late.
const SATURATED_MS: f32 = 8.0;
/// Sessions then slow down, and by this they go as slowly as they will.
const OVERWHELMING_MS: f32 = 20.0;
/// Beyond this, many wakings are later than is counted, and answers later than any slack allows for.
const DROWNING_MS: f32 = 60.0;
/// One stall of the machine must not count for long.
const MOST_COUNTED_MS: f32 = 100.0;
const WAKINGS_AVERAGED: f32 = 24.0;
/// But none from longer ago than about this. A client whose sessions flow may wake only once in seconds.
const TIME_AVERAGED: Duration = Duration::from_secs(6);
const MOST_THRIFT: f32 = 12.0;
/// The longest delays on a busy machine are about this many times the mean.
const TAIL: f32 = 30.0;
/// Leaves time to find a dead peer and replace it within the 10 s that are promised.
const LONGEST_SLACK: Duration = Duration::from_millis(1000);

#[derive(Default)]
pub(crate) struct Strain {
    /// The mean of the last few `wakings`.
    late_ms: f32,
    wakings: f32,
    /// The very last one.
    woken: Time,
    last_ms: f32,
}

impl Strain {
    pub fn on_woken(&mut self, now: Time, late: Duration) {
        let slept = (now - self.woken).saturating_sub(late);
        let most = TIME_AVERAGED.div_duration_f32(slept).clamp(1.0, WAKINGS_AVERAGED);
        self.wakings = (self.wakings + 1.0).min(most);
        (self.woken, self.last_ms) = (now, to_ms(late).min(MOST_COUNTED_MS));
        self.late_ms += (self.last_ms - self.late_ms) / self.wakings;
    }

    /// How many times more an optional piece of work must be worth than usual. It is 1 at ease.
    pub fn thrift(&self) -> f32 {
        (self.late_ms / EASY_MS).powi(3).clamp(1.0, MOST_THRIFT)
    }

    /// Whether it should do nothing but what keeps its sessions going.
    pub fn is_severe(&self) -> bool {
        self.late_ms > SEVERE_MS
    }

    /// How hard it should brake its sessions, from 0 to 1.
    pub fn brake(&self) -> f32 {
        ((self.late_ms - SATURATED_MS) / (OVERWHELMING_MS - SATURATED_MS)).clamp(0.0, 1.0)
    }

    /// The same, unless it has just woken on time. For one that seldom wakes, the mean is slow to show a recovery.
    pub fn present_brake(&self) -> f32 {
        if self.last_ms > SEVERE_MS { self.brake() } else { 0.0 }
    }

    /// Whether it has for some time been so far behind that it should take on nothing new.
    pub fn is_overwhelming(&self) -> bool {
        self.late_ms > OVERWHELMING_MS
    }

    /// The same, or it is so at this moment. A burst of dials shows here long before it does in the mean.
    pub fn is_behind(&self) -> bool {
        self.is_overwhelming() || self.last_ms > OVERWHELMING_MS
    }

    /// Whether it is so far behind that it can hardly tell a dead peer from a live one, and its dials time out.
    pub fn is_drowning(&self) -> bool {
        self.late_ms > DROWNING_MS
    }

    /// How late it usually wakes.
    pub fn lateness(&self) -> Duration {
        from_ms(self.late_ms)
    }

    /// How long it may be before it gets round to something, when that is longer than usual.
    pub fn lag(&self) -> Duration {
        self.slack() / 5
    }

    /// How much longer an answer may take for that reason alone.
    pub fn slack(&self) -> Duration {
        from_ms(TAIL * (self.late_ms - EASY_MS).max(0.0)).min(LONGEST_SLACK)
    }
}
