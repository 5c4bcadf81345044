//! A rate limit on a client's own questions.
//!
//! When all of a gateway's sessions lose their peers at once, or get them back, each has a dozen questions to ask. Sent
//! together they would queue on the gateway's own CPU for seconds. Every peer would then miss its deadline, and that would
//! bring more questions. So sessions take turns, the oldest first.

use std::time::Duration;

use crate::Time;

/// So many may go out at once.
const BURST: u32 = 256;
/// The part of each burst that sessions may take which are not stalled.
const ROUTINE_BURST: u32 = BURST / 4;

pub(super) struct Pacer {
    spacing: Duration,
    /// When all so far would have gone out, had they been evenly spaced.
    drained_at: Time,
}

impl Pacer {
    pub fn new(spacing: Duration) -> Pacer {
        Pacer { spacing, drained_at: Time::ZERO }
    }

    pub fn charge(&mut self, now: Time, count: u32) {
        self.drained_at = self.drained_at.max(now) + self.spacing * count;
    }

    /// When to try again, if no more may go now.
    pub fn full_until(&self, now: Time, is_urgent: bool) -> Option<Time> {
        let burst = if is_urgent { BURST } else { ROUTINE_BURST };
        (self.drained_at > now + self.spacing * burst).then_some(self.drained_at)
    }
}
