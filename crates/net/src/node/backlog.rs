//! How long an input has waited for its node, going by the lengths of the node's turns.
//!
//! What is read in one turn has arrived during the one before, or in the idle time between them. Timers do not show that wait, since
//! each input lets the machine notice the ones that are due. One long turn may be a freeze, so it takes two to show a queue.

use std::time::Duration;

use relay_protocol::Time;

#[derive(Default)]
pub(super) struct Backlog {
    /// When the turn under way began.
    began: Option<Time>,
    /// When the last one ended.
    ended: Time,
    /// How long that took, and how long its predecessor did, less the idle time between them.
    lengths: [Duration; 2],
}

impl Backlog {
    pub fn begin_turn(&mut self, now: Time) {
        self.began = Some(now);
    }

    pub fn end_turn(&mut self, now: Time) {
        if let Some(began) = self.began.take() {
            self.lengths = [now - began, self.lengths[0].saturating_sub(began - self.ended)];
            self.ended = now;
        }
    }

    /// About how long an input has waited that is read `now`.
    pub fn wait(&self, now: Time) -> Duration {
        let idle = self.began.unwrap_or(now) - self.ended;
        self.lengths[0].min(self.lengths[1]).saturating_sub(idle)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn inputs_wait_only_behind_long_turns_that_follow_each_other() {
        let at = |ms| Time::ZERO + Duration::from_millis(ms);
        let wait_ms = |turns: [(u64, u64); 2], now_ms| {
            let mut backlog = Backlog::default();
            for (began, ended) in turns {
                backlog.begin_turn(at(began));
                backlog.end_turn(at(ended));
            }
            backlog.wait(at(now_ms)).as_millis()
        };
        assert_eq!(wait_ms([(0, 100), (100, 200)], 200), 100);
        assert_eq!(wait_ms([(0, 100), (100, 200)], 300), 0);
        assert_eq!(wait_ms([(0, 100), (200, 300)], 300), 0);
        assert_eq!(wait_ms([(99, 100), (100, 200)], 200), 1);
    }
}
