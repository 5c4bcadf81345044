//! How the swarm notices that a peer has failed, or that a lost one is back.
//!
//! The ids of a shard form a ring, and each peer pings its next two live *successors*. So every peer is watched by two
//! others, whatever the size of the swarm. A peer that misses a ping is reported down by gossip.
//!
//! In each round a peer also pings one peer that it has lost: one that it has reported down itself, or a bootstrap node.
//! That is all the dialing that a network cut causes. When one of them is back, the cut may have healed, so the peer pings
//! all the others at once. Each is told that it was reported down, and refutes the report.

use std::time::Duration;

use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::local::Local;
use crate::limits::{ANSWER_SLACK, SUCCESSOR_PROBE_PERIOD};
use crate::random::Mechanism;
use crate::{Contact, GossipEntry, Message, NodeId, PeerState, Time};

/// How many live successors a peer watches.
const WATCHED: usize = 2;
/// About this many peers of the whole swarm try a lost bootstrap node in each round.
const BOOTSTRAP_CALLERS: u32 = 8;

pub(super) struct Probes {
    /// Peers that owe a pong, where they were pinged, and when it is overdue.
    pending: Vec<(Contact, Time)>,
    /// The peers that this one has reported down, for as long as the table holds them to be.
    reported: Vec<NodeId>,
    /// The nearest live successor, as of this round.
    successor: Option<Contact>,
    /// The lost peer that was pinged in this round.
    retried: Option<NodeId>,
    /// A report to check in the next round.
    doubtful: Option<GossipEntry>,
    next_round: Time,
}

impl Probes {
    pub fn new(now: Time, local: &mut Local) -> Probes {
        let next_round =
            now + SUCCESSOR_PROBE_PERIOD.mul_f32(local.random.of(Mechanism::Probes).random_range(1.0..2.0));
        Probes {
            pending: Vec::new(),
            reported: Vec::new(),
            successor: None,
            retried: None,
            doubtful: None,
            next_round,
        }
    }

    pub fn successor(&self) -> Option<&Contact> {
        self.successor.as_ref()
    }

    /// Takes a pong. True if it answers the retry of a lost peer, which should then become a gossip partner.
    pub fn on_pong(&mut self, from: NodeId, was_lost: bool) -> bool {
        self.pending.retain(|(it, _)| it.id != from);
        was_lost && self.retried.take_if(|id| *id == from).is_some()
    }

    /// Probes a peer, unless it is reported down already.
    pub fn probe_if_up(&mut self, now: Time, local: &mut Local, id: NodeId) {
        if let Some(entry) = local.table.get(id).filter(|entry| !entry.is_down()) {
            self.probe(now, local, &entry.advert.contact.clone());
        }
    }

    /// Takes a report that is not to be taken on trust. In each round one such report is checked by a probe, and
    /// shown to its subject, which refutes it if it is alive.
    pub fn check_later(&mut self, report: GossipEntry) {
        self.doubtful = Some(report);
    }

    /// Returns the peers that have just been found down. `late` is how much later than planned this tick runs.
    pub fn mark_overdue(&mut self, now: Time, late: Duration, local: &mut Local) -> Vec<NodeId> {
        self.pending.iter_mut().for_each(|(_, due)| *due += late);
        let mut down = Vec::new();
        for (pinged, _) in Vec::from_iter(self.pending.extract_if(.., |&mut (_, due)| due <= now)) {
            // A newcomer behind a router has no way in until it has found a relay.
            if local.table.advert(pinged.id).is_some_and(|it| it.contact.address != pinged.address) {
                self.probe_if_up(now, local, pinged.id);
            } else if local.table.mark_down(now, pinged.id) {
                down.push(pinged.id);
            }
        }
        down
    }

    /// The same, and the probes of the next round if that is due.
    pub fn tick(&mut self, now: Time, late: Duration, local: &mut Local) -> Vec<NodeId> {
        let down = self.mark_overdue(now, late, local);
        let is_back = |&id: &NodeId| local.table.get(id).is_some_and(|entry| entry.is_live());
        let has_healed = self.reported.iter().any(is_back);
        self.reported.retain(|&id| local.table.is_reported_down(id));
        if has_healed {
            self.lost(local).iter().for_each(|contact| local.introduce(now, contact));
        }
        self.reported.extend(&down);
        if now >= self.next_round {
            self.next_round = now + SUCCESSOR_PROBE_PERIOD;
            let (live, lost) = (successors(local), self.lost(local));
            live.iter().for_each(|contact| self.probe(now, local, contact));
            self.successor = live.into_iter().next();
            if let Some(report) = self.doubtful.take() {
                let subject = report.advert.contact.clone();
                self.probe_if_up(now, local, subject.id);
                local.actions.send(&subject, Message::Gossip(vec![report]));
            }
            let retried = lost_bootstrap_node(local)
                .or_else(|| lost.choose(local.random.of(Mechanism::Probes)).cloned());
            self.retried = retried.as_ref().map(|contact| contact.id);
            retried.iter().for_each(|contact| local.introduce(now, contact));
        }
        down
    }

    /// The peers that this one has reported down, except those that had said they were leaving.
    fn lost(&self, local: &Local) -> Vec<Contact> {
        let adverts = self.reported.iter().filter_map(|&id| local.table.advert(id));
        adverts
            .filter(|advert| advert.state != PeerState::Gone)
            .map(|advert| advert.contact.clone())
            .collect()
    }

    fn probe(&mut self, now: Time, local: &mut Local, contact: &Contact) {
        if self.pending.iter().all(|(it, _)| it.id != contact.id) {
            // A false report costs its subject traffic, so a probe gets the slack twice.
            self.pending.push((contact.clone(), now + local.table.answer_timeout(contact.id) + ANSWER_SLACK));
            local.actions.ping(now, contact);
        }
    }
}

/// The next [`WATCHED`] live peers in the ring of ids, the nearest first.
pub(super) fn successors(local: &Local) -> Vec<Contact> {
    let distance = |id: &NodeId| id.short().wrapping_sub(local.id.short());
    let live = local.table.entries_of(local.table.shard()).filter(|(_, entry)| entry.is_live());
    let mut ring: Vec<_> = live.map(|(id, entry)| (distance(id), entry)).collect();
    if ring.len() > WATCHED {
        ring.select_nth_unstable_by_key(WATCHED, |&(distance, _)| distance);
        ring.truncate(WATCHED);
    }
    ring.sort_unstable_by_key(|&(distance, _)| distance);
    ring.into_iter().map(|(_, entry)| entry.advert.contact.clone()).collect()
}

/// A bootstrap node to try in this round, if one is lost. It knows nobody after a restart, and after a long cut it may
/// be the only address that is left of the other side. One in another shard always seems lost.
fn lost_bootstrap_node(local: &mut Local) -> Option<Contact> {
    let swarm_size = (local.table.adverts_kept() as u32).saturating_mul(1 << local.table.shard().depth());
    // At most every other round, which leaves turns for the other lost peers.
    if !local
        .random
        .of(Mechanism::Probes)
        .random_ratio(BOOTSTRAP_CALLERS, swarm_size.max(2 * BOOTSTRAP_CALLERS))
    {
        return None;
    }
    let is_lost = |node: &&Contact| local.table.get(node.id).is_none_or(|entry| entry.is_down());
    local.bootstrap.iter().filter(is_lost).choose(local.random.of(Mechanism::Probes)).cloned()
}
