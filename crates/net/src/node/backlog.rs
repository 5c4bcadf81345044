//! How long an input has waited for its node, going by the lengths of the node's turns.
//!
//! What is read in one turn has arrived during the one before, or in the idle time between them. Timers do not show that wait, since
//! each input lets the machine notice the ones that are due. A long turn may also be a freeze, so only a node that is mostly busy has a queue.

use std::time::Duration;

use relay_protocol::Time;

/// A node is mostly busy once its turns have taken this much longer than the time between them. It remembers twice as much.
const BUSY_LEAD: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Backlog {
    /// When the turn under way began.
    began: Option<Time>,
    /// When the last one ended, and how long it took.
    last: (Time, Duration),
    /// By how much its turns had lately outlasted the time between them, as of then.
    lead: Duration,
}

impl Backlog {
    pub fn begin_turn(&mut self, now: Time) {
        self.began = Some(now);
    }

    pub fn end_turn(&mut self, now: Time) {
        if let Some(began) = self.began.take() {
            self.lead = (self.lead.saturating_sub(began - self.last.0) + (now - began)).min(2 * BUSY_LEAD);
            self.last = (now, now - began);
        }
    }

    /// The mean wait of an input that is read `now`.
    pub fn wait(&self, now: Time) -> Duration {
        let (began, (ended, length)) = (self.began.unwrap_or(now), self.last);
        let (idle, so_far) = (began - ended, now - began);
        if self.lead.saturating_sub(idle) + so_far < BUSY_LEAD {
            return Duration::ZERO;
        }
        (so_far + length.saturating_sub(idle)) / 2
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn inputs_wait_behind_long_turns_only_on_a_node_that_is_mostly_busy() {
        let at = |ms| Time::ZERO + Duration::from_millis(ms);
        let wait_ms = |turns: u64, idle_ms: u64| {
            let mut backlog = Backlog::default();
            for began in (0..turns).map(|turn| turn * (100 + idle_ms)) {
                backlog.begin_turn(at(began));
                backlog.end_turn(at(began + 100));
            }
            let next = turns * (100 + idle_ms);
            backlog.begin_turn(at(next));
            backlog.wait(at(next + 20)).as_millis()
        };
        assert_eq!([wait_ms(10, 0), wait_ms(10, 40), wait_ms(10, 100), wait_ms(1, 0)], [60, 40, 0, 0]);
    }
}
