//! How the swarm notices that a peer has failed, or that a lost one is back.
//!
//! The ids of a shard form a ring, and each peer pings its next two live *successors*. So every peer is watched by two
//! others, whatever the size of the swarm. A peer that misses a ping is reported down by gossip.
//!
//! In each round a peer also pings one peer that it has lost: a successor that is down, or a bootstrap node. That is
//! all the dialing that a network cut causes. When one of them answers, the cut may have healed, so the peer pings all
//! its lost successors at once. Each is told that it was reported down, and refutes the report.

use std::time::Duration;

use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::Local;
use crate::limits::*;
use crate::*;

/// How many live successors a peer watches.
const WATCHED: usize = 2;
/// About this many peers of the whole swarm try a lost bootstrap node in each round.
const BOOTSTRAP_CALLERS: u32 = 8;

pub(super) struct Probes {
    /// Peers that owe a pong, and when it is overdue.
    pending: Vec<(NodeId, Time)>,
    /// The nearest live successor, as of this round.
    successor: Option<Contact>,
    /// The lost peer that was pinged in this round.
    retried: Option<NodeId>,
    /// A report to check in the next round.
    old_report: Option<GossipEntry>,
    next_round: Time,
}

impl Probes {
    pub fn new(now: Time, local: &mut Local) -> Probes {
        let next_round = now + GOSSIP_PERIOD.mul_f32(local.rng.random_range(1.0..2.0));
        Probes { pending: Vec::new(), successor: None, retried: None, old_report: None, next_round }
    }

    pub fn successor(&self) -> Option<&Contact> {
        self.successor.as_ref()
    }

    /// Takes a pong. True if it answers the retry of a lost peer, which should then become a gossip partner.
    pub fn on_pong(&mut self, now: Time, local: &mut Local, from: NodeId, was_lost: bool) -> bool {
        self.pending.retain(|&(id, _)| id != from);
        let is_back = was_lost && self.retried.take_if(|id| *id == from).is_some();
        if is_back {
            // The peer that is back does not count, or it would hide the lost successors behind it.
            successors(local, Some(from)).1.iter().for_each(|contact| local.introduce(now, contact));
        }
        is_back
    }

    /// Probes a peer, unless it is reported down already.
    pub fn probe_if_up(&mut self, now: Time, local: &mut Local, id: NodeId) {
        if let Some(entry) = local.table.get(id).filter(|entry| !entry.is_down()) {
            self.probe(now, local, &entry.advert.contact.clone());
        }
    }

    /// Takes a report that is too old to be taken on trust. In each round one such report is checked by a probe, and
    /// shown to its subject, which refutes it if it is alive.
    pub fn check_later(&mut self, report: GossipEntry) {
        self.old_report = Some(report);
    }

    /// Returns the peers that have just been found down. `late` is how much later than planned this tick runs.
    pub fn tick(&mut self, now: Time, late: Duration, local: &mut Local) -> Vec<NodeId> {
        self.pending.iter_mut().for_each(|(_, due)| *due += late);
        let overdue = self.pending.extract_if(.., |&mut (_, due)| due <= now);
        let down = overdue.map(|(id, _)| id).filter(|&id| local.table.mark_down(now, id)).collect();
        if now >= self.next_round {
            self.next_round = now + GOSSIP_PERIOD;
            let (live, lost) = successors(local, None);
            live.iter().for_each(|contact| self.probe(now, local, contact));
            self.successor =
                live.into_iter().min_by_key(|contact| contact.id.short().wrapping_sub(local.id.short()));
            if let Some(report) = self.old_report.take() {
                let subject = report.advert.contact.clone();
                self.probe_if_up(now, local, subject.id);
                local.actions.send(&subject, Message::Gossip(vec![report]));
            }
            let retried = lost_bootstrap_node(local).or_else(|| lost.choose(&mut local.rng).cloned());
            self.retried = retried.as_ref().map(|contact| contact.id);
            retried.iter().for_each(|contact| local.introduce(now, contact));
        }
        down
    }

    fn probe(&mut self, now: Time, local: &mut Local, contact: &Contact) {
        if self.pending.iter().all(|&(id, _)| id != contact.id) {
            // A false report costs its subject traffic, so a probe gets the slack twice.
            self.pending.push((contact.id, now + local.table.answer_timeout(contact.id) + ANSWER_SLACK));
            local.actions.ping(now, contact);
        }
    }
}

/// The next [`WATCHED`] live peers in the ring of ids, and the peers before the last of them that are reported down.
fn successors(local: &Local, except: Option<NodeId>) -> (Vec<Contact>, Vec<Contact>) {
    let distance = |id: &NodeId| id.short().wrapping_sub(local.id.short());
    let ring = || local.table.entries_of(local.table.shard()).filter(|&(&id, _)| Some(id) != except);
    let mut nearest = [u64::MAX; WATCHED];
    for (id, entry) in ring() {
        if distance(id) < nearest[WATCHED - 1] && entry.is_live() {
            nearest[WATCHED - 1] = distance(id);
            nearest.sort_unstable();
        }
    }
    let (mut live, mut lost) = (Vec::new(), Vec::new());
    for (_, entry) in ring().filter(|(id, _)| distance(id) <= nearest[WATCHED - 1]) {
        if entry.advert.state != PeerState::Gone {
            if entry.is_down() { &mut lost } else { &mut live }.push(entry.advert.contact.clone());
        }
    }
    (live, lost)
}

/// A bootstrap node to try in this round, if one is lost. It knows nobody after a restart, and after a long cut it may
/// be the only address that is left of the other side. One in another shard always seems lost.
fn lost_bootstrap_node(local: &mut Local) -> Option<Contact> {
    let swarm_size = (local.table.adverts_kept() as u32).saturating_mul(1 << local.table.shard().depth());
    // At most every other round, which leaves turns for the lost successors.
    if !local.rng.random_ratio(BOOTSTRAP_CALLERS, swarm_size.max(2 * BOOTSTRAP_CALLERS)) {
        return None;
    }
    let is_lost = |node: &&Contact| local.table.get(node.id).is_none_or(|entry| entry.is_down());
    local.bootstrap.iter().filter(is_lost).choose(&mut local.rng).cloned()
}
