//! How fast a peer really is, against its nominal cost.

use std::time::Duration;

use crate::Time;

/// One late batch proves nothing, so a verdict goes by the quickest of at least this many.
const BATCHES_A_VERDICT: u32 = 3;
/// Smaller changes are noise.
const NOTABLE_CHANGE: f32 = 1.5;
/// But a batch that is still not done after this has held up every session for long enough.
const STUCK: Duration = Duration::from_millis(1500);
/// Batches that should take less than this are not timed, since waking up takes as long.
const SHORTEST_TIMED: Duration = Duration::from_millis(1);
/// How long a slow peer with no work waits before it tries itself out.
const TRIAL_EVERY: Duration = Duration::from_secs(1);

pub(super) struct Speed {
    /// How many times longer than nominal its batches take.
    pub slowdown: f32,
    quickest: f32,
    batches: u32,
    last_batch: Time,
}

impl Speed {
    pub fn new() -> Speed {
        Speed { slowdown: 1.0, quickest: f32::INFINITY, batches: 0, last_batch: Time::ZERO }
    }

    pub fn record(&mut self, now: Time, took: Duration, nominal: Duration) {
        self.last_batch = now;
        if nominal >= SHORTEST_TIMED {
            self.quickest = self.quickest.min(took.div_duration_f32(nominal).max(1.0));
            self.batches += 1;
        }
    }

    /// True if the slowdown has changed.
    pub fn judge(&mut self) -> bool {
        if self.batches < BATCHES_A_VERDICT {
            return false;
        }
        let found = std::mem::replace(&mut self.quickest, f32::INFINITY);
        self.batches = 0;
        let has_changed = found.max(self.slowdown) > NOTABLE_CHANGE * found.min(self.slowdown);
        if has_changed {
            self.slowdown = if found > NOTABLE_CHANGE { found } else { 1.0 };
        }
        has_changed
    }

    /// Goes by a batch that has `taken` this long and is not done. True if the slowdown has changed.
    pub fn judge_unfinished(&mut self, taken: Duration, nominal: Duration) -> bool {
        let found = taken.div_duration_f32(nominal.max(SHORTEST_TIMED));
        let is_stuck = taken >= STUCK && found > 2.0 * NOTABLE_CHANGE * self.slowdown;
        if is_stuck {
            self.slowdown = found;
        }
        is_stuck
    }

    /// Everyone leaves a slow peer, so only a trial of its own can show that it has recovered.
    pub fn wants_trial(&self, now: Time) -> bool {
        self.slowdown > 1.0 && now - self.last_batch >= TRIAL_EVERY
    }
}
