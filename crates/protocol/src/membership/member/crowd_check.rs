//! Pinging a few of a crowd of new peers, to learn whether the crowd exists. They are drawn at random, since a stranger could
//! see to it that a peer's successors answer.

use std::time::Duration;

use rand::seq::IteratorRandom;

use super::local::Local;
use crate::limits::{ANSWER_SLACK, CROWD_CHECK_REST, GOSSIP_PERIOD};
use crate::random::Mechanism;
use crate::{NodeId, Time};

pub(super) const SAMPLED: usize = 6;
/// The crowd is dismissed unless so many of those answer. More would be missed in a swarm that is busy starting.
pub(super) const ENOUGH_ANSWERS: usize = 2;

#[derive(Default)]
pub(super) struct CrowdCheck {
    /// Those that were pinged, and when.
    sample: Option<(Vec<NodeId>, Time)>,
    /// When their answers are overdue, or else when to look for a crowd again.
    due: Time,
}

impl CrowdCheck {
    /// `late` is how much later than planned this tick runs.
    pub fn tick(&mut self, now: Time, late: Duration, local: &mut Local) {
        self.due += late;
        if now < self.due {
            return;
        }
        if let Some((sample, pinged)) = self.sample.take() {
            if sample.into_iter().filter(|&id| !local.table.is_rumour(id)).count() < ENOUGH_ANSWERS {
                local.table.dismiss_crowd(now, pinged);
            }
            self.due = now + CROWD_CHECK_REST;
            return;
        }
        let crowd = local.table.crowd(now);
        if crowd.is_empty() {
            self.due = now + GOSSIP_PERIOD;
            return;
        }
        let sample = crowd.into_iter().sample(local.random.of(Mechanism::Crowds), SAMPLED);
        self.due = self.due.max(ping_all(now, &sample, local));
        self.sample = Some((sample, now));
    }
}

/// Pings a sample, and says when its answers are overdue.
pub(super) fn ping_all(now: Time, sample: &[NodeId], local: &mut Local) -> Time {
    let mut due = now;
    for advert in sample.iter().filter_map(|&id| local.table.advert(id)) {
        local.actions.ping(now, &advert.contact);
        due = due.max(now + local.table.answer_timeout(advert.contact.id) + ANSWER_SLACK);
    }
    due
}
