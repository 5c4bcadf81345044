//! When two peers that differ, and that no third can decide between, compute again. Each try costs two replays.

use std::time::Duration;

use super::known_answers::KnownAnswers;
use crate::Time;

/// The wait before each try. A single fault needs only the first.
const RESTS: [Duration; 4] =
    [Duration::ZERO, Duration::from_secs(4), Duration::from_secs(16), Duration::from_secs(60)];

/// Those since the last token.
#[derive(Default)]
pub(super) struct Rematches {
    tries: usize,
    resting_since: Option<Time>,
    /// The known-answer test has shown the fault, and so will show its end.
    is_fault_seen: bool,
}

impl Rematches {
    /// Whether it is time for the next try. `have_passed` says whether the parties all agree in a test.
    pub fn is_due(
        &mut self,
        now: Time,
        test: &mut KnownAnswers,
        have_passed: impl Fn(&KnownAnswers) -> bool,
    ) -> bool {
        self.is_fault_seen |= test.splits().next().is_some();
        if self.is_fault_seen {
            if have_passed(test) {
                return true;
            }
            test.repeat_if_over(now);
        }
        now - *self.resting_since.get_or_insert(now) >= RESTS[self.tries.min(RESTS.len() - 1)]
    }

    pub fn has_tried(&self) -> bool {
        self.tries > 0
    }

    /// Whether a try has failed, and the next is not due.
    pub fn is_resting(&self) -> bool {
        self.tries > 0 && self.resting_since.is_some()
    }

    pub fn on_try(&mut self) {
        *self = Rematches { tries: self.tries + 1, ..Rematches::default() };
    }
}
