//! A peer that does answer, but always late, as behind a full queue.
//!
//! Each of its answers clears it of suspicion, and its deadlines grow with its round trips. So it would pass for a sound peer with
//! a warm KV cache, and sessions would keep going back to it. A freeze or a cut also brings late answers, but only to what was asked
//! before the first of them came.

use std::time::Duration;

use crate::Time;

/// A peer that nobody asks any more cannot show that its queue has gone.
const MEMORY: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct StandingDelay(Option<LateAnswers>);

/// The late answers since the last one that came in time.
#[derive(Clone, Copy)]
struct LateAnswers {
    first: Time,
    last: Time,
    delay: Duration,
    /// How long the last of them took.
    latest: Duration,
}

impl StandingDelay {
    pub fn on_timely_answer(&mut self) {
        self.0 = None;
    }

    pub fn on_late_answer(&mut self, now: Time, asked: Time) {
        let (first, so_far) = self.recent(now).map_or((now, Duration::ZERO), |it| (it.first, it.delay));
        let delay = if asked >= first { so_far.max(now - asked) } else { so_far };
        self.0 = Some(LateAnswers { first, last: now, delay, latest: now - asked });
    }

    /// How long its last answer took, if that was late. It may only have been frozen.
    pub fn latest(&self, now: Time) -> Duration {
        self.recent(now).map_or(Duration::ZERO, |it| it.latest)
    }

    /// How long a message to the peer should be expected to queue.
    pub fn expected(&self, now: Time) -> Duration {
        self.recent(now).map_or(Duration::ZERO, |it| it.delay)
    }

    fn recent(&self, now: Time) -> Option<LateAnswers> {
        self.0.filter(|it| now - it.last < MEMORY)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(s: u64) -> Time {
        Time::ZERO + Duration::from_secs(s)
    }

    #[test]
    fn the_answers_that_end_a_freeze_show_no_delay() {
        let mut delay = StandingDelay::default();
        [0, 3, 6].into_iter().for_each(|asked| delay.on_late_answer(at(9), at(asked)));
        assert!(delay.expected(at(9)).is_zero());
    }

    #[test]
    fn a_delay_stands_until_an_answer_comes_in_time_or_it_is_forgotten() {
        let mut delay = StandingDelay::default();
        [0, 3].into_iter().for_each(|asked| delay.on_late_answer(at(asked + 3), at(asked)));
        assert_eq!([at(6), at(6) + MEMORY].map(|now| delay.expected(now).as_secs()), [3, 0]);
        delay.on_timely_answer();
        assert!(delay.expected(at(6)).is_zero());
    }
}
