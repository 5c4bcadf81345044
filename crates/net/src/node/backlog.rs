//! How long an input has waited for its node, going by the lengths of the node's turns.
//!
//! What is read in one turn has arrived during the one before, or in the idle time between them. Timers do not show that wait, since
//! each input lets the machine notice the ones that are due.

use std::time::Duration;

use relay_protocol::Time;

#[derive(Default)]
pub(super) struct Backlog {
    /// When the turn under way began.
    began: Option<Time>,
    /// When the last one ended, and how long it took.
    last: (Time, Duration),
}

impl Backlog {
    pub fn begin_turn(&mut self, now: Time) {
        self.began = Some(now);
    }

    pub fn end_turn(&mut self, now: Time) {
        if let Some(began) = self.began.take() {
            self.last = (now, now - began);
        }
    }

    /// The mean wait of an input that is read `now`.
    pub fn wait(&self, now: Time) -> Duration {
        let (began, (ended, length)) = (self.began.unwrap_or(now), self.last);
        (now - began + length.saturating_sub(began - ended)) / 2
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn inputs_wait_behind_long_turns_that_follow_each_other_and_not_after_idle_time() {
        let at = |ms| Time::ZERO + Duration::from_millis(ms);
        let waits = [0, 100].map(|idle_ms| {
            let mut backlog = Backlog::default();
            backlog.begin_turn(at(0));
            backlog.end_turn(at(100));
            let between_turns = backlog.wait(at(100 + idle_ms));
            backlog.begin_turn(at(100 + idle_ms));
            [between_turns, backlog.wait(at(120 + idle_ms))].map(|it| it.as_millis())
        });
        assert_eq!(waits, [[50, 60], [0, 10]]);
    }
}
