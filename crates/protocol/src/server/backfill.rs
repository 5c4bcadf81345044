//! Background work fills the time in which a peer would be idle, and is interrupted as soon as anything else comes.
//!
//! It then holds a step up for part of one block, where riding in the step's batch would hold it up in every block. But a
//! standby must stay warm, so work that idle time has not sufficed for rides with the steps after all.

use std::time::Duration;

use super::budget::Budget;
use crate::Time;
use crate::limits::PEER_TICK;

/// Background work waits this long for idle time. It gathers for one tick, and has another to be done in.
const LONGEST_BACKFILL_WAIT: Duration = PEER_TICK.saturating_mul(2);

/// Knows for how long background work has been waiting.
#[derive(Default)]
pub(super) struct Backfill {
    /// Since when there has always been some.
    behind_since: Option<Time>,
}

impl Backfill {
    /// Notes whether any background work is waiting or unfinished.
    pub fn observe(&mut self, now: Time, is_behind: bool) {
        self.behind_since = is_behind.then(|| self.behind_since.unwrap_or(now));
    }

    /// All that was waiting has just begun.
    pub fn on_drained(&mut self, now: Time) {
        self.behind_since = Some(now);
    }

    /// Whether background work must no longer wait for idle time.
    pub fn is_overdue(&self, now: Time) -> bool {
        self.waited(now) >= LONGEST_BACKFILL_WAIT
    }

    /// How much of the `waiting_ms` of background work an idle peer begins.
    pub fn budget_ms(&self, now: Time, budget: Budget, stride: u16, waiting_ms: f32) -> f32 {
        if waiting_ms < budget.fixed_ms() && self.waited(now) < PEER_TICK {
            // More will soon come, to share the fixed cost.
            0.0
        } else if self.is_overdue(now) && !budget.has_gaps() {
            // What is left of it when a step comes will ride with that step.
            budget.fixed_ms()
        } else {
            budget.backfill_ms(stride)
        }
    }

    fn waited(&self, now: Time) -> Duration {
        self.behind_since.map_or(Duration::ZERO, |since| now - since)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::limits::PEER_TICK;
    use crate::server::budget::Conditions;
    use crate::{Cost, Span};

    #[test]
    fn a_little_work_waits_for_more_and_overdue_work_goes_in_small_batches() {
        let conditions = Conditions {
            span: Span::new(0, 8),
            model_blocks: 96,
            sessions: 9,
            steps_per_ms: 0.1,
            shortest_hop: 8,
            spare_ms: f32::INFINITY,
            standby_room: 0,
            cache: Default::default(),
        };
        let budget = Budget { cost: Cost { step_ms: 1.0, position_ms: 0.05, context_ms: 0.0 }, conditions };
        let mut backfill = Backfill::default();
        let budgets = [Duration::ZERO, PEER_TICK, LONGEST_BACKFILL_WAIT].map(|waited| {
            backfill.observe(Time::ZERO + waited, true);
            [1.0, 100.0].map(|waiting_ms| backfill.budget_ms(Time::ZERO + waited, budget, 1, waiting_ms))
        });
        let (full, small) = (budget.backfill_ms(1), budget.fixed_ms());
        assert_eq!(budgets, [[0.0, full], [full, full], [small, small]]);
    }

    #[test]
    fn work_is_overdue_only_if_there_has_always_been_some() {
        for (is_behind, is_overdue) in [(true, true), (false, false)] {
            let mut backfill = Backfill::default();
            backfill.observe(Time::ZERO, true);
            backfill.observe(Time::ZERO + PEER_TICK, is_behind);
            backfill.observe(Time::ZERO + PEER_TICK, true);
            assert_eq!(backfill.is_overdue(Time::ZERO + LONGEST_BACKFILL_WAIT), is_overdue);
        }
    }

    #[test]
    fn a_batch_that_takes_all_the_work_has_its_own_time_to_finish() {
        let (mut backfill, drained) = (Backfill::default(), Time::ZERO + LONGEST_BACKFILL_WAIT);
        backfill.observe(Time::ZERO, true);
        backfill.on_drained(drained);
        backfill.observe(drained, true);
        assert!(!backfill.is_overdue(drained));
        assert!(backfill.is_overdue(drained + LONGEST_BACKFILL_WAIT));
    }
}
