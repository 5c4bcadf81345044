//! For how long a wait has made no progress. This is the one clock that a request's `stall_timeout` is held against.

use std::time::Duration;

use crate::Time;
use crate::limits::LONGEST_BELIEVED_QUEUE;

/// A replay that starts again counts as progress this often in one wait. After that only new ground does, or a peer that lets
/// each replay get half way could keep a session waiting for ever.
const MOST_FRESH_STARTS: u32 = 3;
/// A quoted queue that has shrunk by this much has moved.
const QUEUE_ADVANCE: Duration = Duration::from_secs(1);

pub(super) struct Standstill {
    since: Time,
    /// The most positions that have passed every block.
    done: u32,
    fresh_starts: u32,
    /// The shortest queue that has been quoted since `done` last rose.
    queue: Option<Duration>,
}

impl Standstill {
    /// The clock of a wait that begins now.
    pub fn new(now: Time) -> Standstill {
        Standstill { since: now, done: 0, fresh_starts: 0, queue: None }
    }

    pub fn length(&self, now: Time) -> Duration {
        now - self.since
    }

    /// Takes how many positions of a prefill or a replay have passed every block.
    pub fn on_done(&mut self, now: Time, done: u32) {
        if done > self.done {
            (self.since, self.done, self.queue) = (now, done, None);
        } else if done < self.done && self.fresh_starts < MOST_FRESH_STARTS {
            (self.done, self.fresh_starts) = (done, self.fresh_starts + 1);
        }
    }

    /// Takes the queue that a repair is quoted. One that shrinks shows that the replays ahead of it advance.
    pub fn on_queue(&mut self, now: Time, queue: Duration) {
        let queue = queue.min(LONGEST_BELIEVED_QUEUE);
        if !queue.is_zero() && queue + QUEUE_ADVANCE <= *self.queue.get_or_insert(queue) {
            (self.since, self.queue) = (now, Some(queue));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::client::testing::at;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn a_replay_that_advances_restarts_the_clock_but_not_one_that_only_begins_again_and_again() {
        let mut standstill = Standstill::new(at(0));
        for second in 1..=100 {
            standstill.on_done(at(1000 * second), if second % 2 == 1 { 50 } else { 0 });
        }
        assert_eq!(standstill.length(at(100_000)), 93 * SECOND);
        standstill.on_done(at(100_000), 51);
        assert_eq!(standstill.length(at(101_000)), SECOND);
    }

    #[test]
    fn a_queue_that_shrinks_restarts_the_clock_but_not_one_that_swings() {
        let mut standstill = Standstill::new(at(0));
        for (second, queue) in (1..).zip([30, 20, 0, 30, 20, 40, 20]) {
            standstill.on_queue(at(1000 * second), queue * SECOND);
        }
        assert_eq!(standstill.length(at(10_000)), 8 * SECOND);
    }
}
