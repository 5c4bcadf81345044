//! Finding out a crowd that has come in person from one address, and has gone.
//!
//! A peer that introduces itself is no [rumour](super::crowd_check). But one machine can call under a thousand identities in turn, each
//! with an address that it has made up. It cannot keep so many connections, so most of them will not answer a ping.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::seq::IteratorRandom;

use super::crowd_check::{ENOUGH_ANSWERS, SAMPLED, ping_all};
use super::local::Local;
use crate::limits::{CROWD_CHECK_REST, RECENT_RUMOUR};
use crate::random::Mechanism;
use crate::{NodeId, SourceIp, Time};

/// Probes soon find fewer than this one by one.
const CROWD: usize = 16;

#[derive(Default)]
pub(super) struct Callers {
    /// The peers that have lately come or come back in person, and since when they are live. Each tick drops those that the table has dropped.
    recent: BTreeMap<NodeId, (Time, SourceIp)>,
    /// The addresses that are being checked.
    checks: BTreeMap<SourceIp, Check>,
}

struct Check {
    sample: Vec<NodeId>,
    pinged: Time,
    /// When the answers are overdue, or else when the address may be checked again.
    due: Time,
}

impl Callers {
    pub fn add(&mut self, now: Time, source: SourceIp, id: NodeId) {
        self.recent.insert(id, (now, source));
    }

    /// `late` is how much later than planned this tick runs.
    pub fn tick(&mut self, now: Time, late: Duration, local: &mut Local) {
        let mut by_source = BTreeMap::<SourceIp, Vec<NodeId>>::new();
        self.recent.retain(|&id, (since, source)| {
            let Some(entry) = local.table.get(id) else { return false };
            if !entry.is_live() {
                // Otherwise a crowd could lie low until it is forgotten. One that was dismissed is left to the check of rumours.
                *since = now;
                return !local.table.is_rumour(id);
            }
            let is_kept = now - *since < RECENT_RUMOUR || self.checks.get(source).is_some_and(Check::is_open);
            if is_kept {
                by_source.entry(*source).or_default().push(id);
            }
            is_kept
        });
        self.checks.retain(|source, check| {
            check.due += late;
            if now >= check.due && check.is_open() {
                check.judge(now, by_source.get(source).map_or(&[], Vec::as_slice), local);
            }
            now < check.due
        });
        for (source, crowd) in by_source.into_iter().filter(|(_, crowd)| crowd.len() >= CROWD) {
            self.checks.entry(source).or_insert_with(|| {
                let sample = crowd.into_iter().sample(local.random.of(Mechanism::Crowds), SAMPLED);
                Check { due: ping_all(now, &sample, local), sample, pinged: now }
            });
        }
    }
}

impl Check {
    fn is_open(&self) -> bool {
        !self.sample.is_empty()
    }

    /// Holds the `crowd` to be down unless enough of it has answered. A true peer among it refutes that as it would any report.
    fn judge(&mut self, now: Time, crowd: &[NodeId], local: &mut Local) {
        let has_answered = |id: NodeId, local: &Local| local.table.has_answered_ping(id, self.pinged);
        if self.sample.iter().filter(|&&id| has_answered(id, local)).count() < ENOUGH_ANSWERS {
            tracing::debug!("a crowd of callers from one address does not answer");
            for &id in crowd {
                if !has_answered(id, local) {
                    local.table.dismiss_caller(now, id);
                }
            }
        }
        (self.sample, self.due) = (Vec::new(), now + CROWD_CHECK_REST);
    }
}
