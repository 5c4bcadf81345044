//! The limit on the new replicas that one wait may ask for.
//!
//! In a shortage each plan brings refusals and each refusal a plan, through peers that may have to be dialed first. That gets nobody room
//! sooner, and a region's sessions together can swamp the machines and links that they share. `journal/three-times.md` has the figures.

use std::time::Duration;

use crate::Time;

/// So many are free. They are enough for a repair that has to get round the rest of its herd.
const FREE_TRIES: u32 = 96;
/// After a plan, the session rests this long for each further one.
const TRY_SPACING: Duration = Duration::from_millis(300);
/// Peers that refuse a repair have queues of [`LONGEST_QUEUE`](crate::limits::LONGEST_QUEUE), which must not run dry meanwhile.
const LONGEST_REST: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct TryBudget {
    tries: u32,
    rested_at: Time,
}

impl TryBudget {
    /// Notes that a plan has asked for `count` new replicas.
    pub fn charge(&mut self, now: Time, count: u32) {
        self.tries = self.tries.saturating_add(count);
        let charged = count.min(self.tries.saturating_sub(FREE_TRIES));
        self.rested_at = self.rested_at.max(now + (charged * TRY_SPACING).min(LONGEST_REST));
    }

    /// Until when the session must make do with the replicas that it has.
    pub fn spent_until(&self, now: Time) -> Option<Time> {
        Some(self.rested_at).filter(|&until| now < until)
    }
}

#[cfg(test)]
mod tests {
    use crate::Refusal;
    use crate::client::pipeline::testing::*;

    /// A session that has lost peer 1, and whom all others refuse at once for 20 s, with the times of its tries.
    fn turned_away() -> (Rig, Vec<u64>) {
        let (mut rig, mut tries) = (Rig::new((1..=200).map(|name| holder(name, ALL)), &[1]), Vec::new());
        rig.shared.silence([1]);
        for ms in (5000..=25_000).step_by(20) {
            rig.advance(at(ms));
            if let Some(&hop) = rig.pipeline.target().first()
                && rig.pipeline.replicas.get(hop.epoch).is_some()
            {
                rig.pipeline.on_refused(at(ms), &mut rig.shared, &progress(), hop.epoch, Refusal::Backlogged);
                tries.push(ms);
            }
        }
        (rig, tries)
    }

    #[test]
    fn a_session_that_everybody_refuses_asks_quickly_at_first_and_then_a_few_times_a_second() {
        let (_, tries) = turned_away();
        let counts =
            [5000..6000, 10_000..25_000].map(|ms| tries.iter().filter(|it| ms.contains(*it)).count());
        assert_eq!(counts, [50, 50]);
    }

    #[test]
    fn it_still_goes_back_to_its_old_chain_at_once() {
        let (mut rig, _) = turned_away();
        assert!(rig.pipeline.try_budget.spent_until(at(25_000)).is_some());
        rig.shared.on_answer(at(25_000), id(1), None);
        rig.pipeline.on_health_changed(at(25_000), id(1), LENGTH);
        rig.advance(at(25_000));
        assert!(!rig.pipeline.state.is_broken());
    }
}
