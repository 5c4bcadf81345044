//! Whom a session suspects of lying, when no test has shown who it was.
//!
//! A dispute shows only that a liar is among the peers that took part. One liar is in every dispute, so the session does without
//! those that have been in the most, as far as the swarm can spare them. Each further dispute then clears somebody.

use std::cmp::Reverse;
use std::ops::RangeInclusive;
use std::time::Duration;

use rustc_hash::FxHashMap;

use crate::{NodeId, Span, Time};

/// Beyond this many peers, the least doubted are forgotten.
const MOST_DOUBTED: usize = 1024;
/// The least and the most time before a peer that has been in several disputes is tried again, for want of another.
const DOUBTED_REST: RangeInclusive<Duration> = Duration::from_millis(500)..=Duration::from_secs(4);

#[derive(Default)]
pub(super) struct Doubts {
    peers: FxHashMap<NodeId, Doubt>,
    /// The peers that have been in every dispute since the last token. None if there has been none.
    in_every_dispute: Option<Vec<NodeId>>,
}

#[derive(Default)]
struct Doubt {
    disputes: u32,
    /// Since when the session has been doing without it.
    barred_since: Option<Time>,
}

impl Doubts {
    /// Notes that a liar is among these `peers`, and bars them.
    pub fn on_dispute(&mut self, now: Time, peers: Vec<NodeId>) {
        self.bar(now, &peers);
        self.peers.iter_mut().filter(|(peer, _)| peers.contains(peer)).for_each(|(_, it)| it.disputes += 1);
        match &mut self.in_every_dispute {
            Some(common) => common.retain(|peer| peers.contains(peer)),
            None => self.in_every_dispute = Some(peers),
        }
    }

    /// Notes that one of these `peers` may have made a NaN, which contradicts nobody.
    pub fn on_disagreement(&mut self, peers: &[NodeId]) {
        self.make_room(peers.len());
        peers.iter().for_each(|&peer| self.peers.entry(peer).or_default().disputes += 1);
    }

    pub fn on_token(&mut self) {
        self.in_every_dispute = None;
    }

    /// Whether the disputes since the last token are more than any one peer could have brought about.
    pub fn are_beyond_one_liar(&self) -> bool {
        self.in_every_dispute.as_ref().is_some_and(Vec::is_empty)
    }

    /// The peers that could each have brought them all about.
    pub fn suspects(&self) -> &[NodeId] {
        self.in_every_dispute.as_deref().unwrap_or_default()
    }

    pub fn bar(&mut self, now: Time, peers: &[NodeId]) {
        self.make_room(peers.len());
        peers.iter().for_each(|&peer| self.peers.entry(peer).or_default().barred_since = Some(now));
    }

    pub fn unbar(&mut self, peers: &[NodeId]) {
        peers.iter().for_each(|&peer| _ = self.peers.entry(peer).and_modify(|it| it.barred_since = None));
    }

    pub fn was_in_dispute(&self, peer: NodeId) -> bool {
        self.peers.get(&peer).is_some_and(|it| it.disputes > 0)
    }

    pub fn is_barred(&self, peer: NodeId) -> bool {
        self.peers.get(&peer).is_some_and(|it| it.barred_since.is_some())
    }

    pub fn barred(&self) -> impl Iterator<Item = NodeId> {
        self.peers.keys().copied().filter(|&peer| self.is_barred(peer))
    }

    /// Whether a peer may be tried again. One that cannot be replaced may lie every time, and each try costs a whole replay.
    pub fn has_rested(&self, now: Time, peer: NodeId) -> bool {
        let rest = |disputes: u32| match disputes {
            0 | 1 => Duration::ZERO,
            _ => (*DOUBTED_REST.start() * (disputes - 1)).min(*DOUBTED_REST.end()),
        };
        self.peers.get(&peer).is_none_or(|it| it.barred_since.is_none_or(|at| now - at >= rest(it.disputes)))
    }

    /// Takes as many doubted peers out of `holders` as leaves them `enough`, the most doubted first.
    pub fn leave_out(&self, holders: &mut Vec<(NodeId, Span)>, enough: impl Fn(&[(NodeId, Span)]) -> bool) {
        for doubted in self.most_doubted_first() {
            leave_out(holders, doubted, &enough);
        }
    }

    fn make_room(&mut self, count: usize) {
        if self.peers.len() + count > MOST_DOUBTED {
            self.most_doubted_first().iter().skip(MOST_DOUBTED / 2).for_each(|it| _ = self.peers.remove(it));
        }
    }

    fn most_doubted_first(&self) -> Vec<NodeId> {
        let mut peers = Vec::from_iter(self.peers.keys().copied());
        peers
            .sort_by_key(|peer| (Reverse((self.peers[peer].disputes, self.peers[peer].barred_since)), *peer));
        peers
    }
}

/// Takes `peer` out of `holders` if the others are `enough`. True if it has.
pub(super) fn leave_out(
    holders: &mut Vec<(NodeId, Span)>,
    peer: NodeId,
    enough: impl Fn(&[(NodeId, Span)]) -> bool,
) -> bool {
    let others = Vec::from_iter(holders.iter().copied().filter(|it| it.0 != peer));
    let is_spare = others.len() < holders.len() && enough(&others);
    if is_spare {
        *holders = others;
    }
    is_spare
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::client::testing::{ALL, BACK, FRONT, at, id};
    use crate::routing::holes;

    fn after(disputes: &[&[u8]]) -> Doubts {
        let mut doubts = Doubts::default();
        disputes.iter().for_each(|names| doubts.on_dispute(at(0), names.iter().copied().map(id).collect()));
        doubts
    }

    #[test]
    fn the_most_doubted_are_left_out_first_and_a_sole_holder_never() {
        let mut holders = vec![(id(1), FRONT), (id(2), BACK), (id(3), BACK)];
        let cover_all = |holders: &[(NodeId, Span)]| holes(ALL, holders.iter().map(|it| it.1)).is_empty();
        after(&[&[1, 2], &[1, 3], &[1, 3]]).leave_out(&mut holders, cover_all);
        assert_eq!(holders, [(id(1), FRONT), (id(2), BACK)]);
    }

    #[test]
    fn disputes_that_share_a_peer_may_all_be_its_doing() {
        assert!(!after(&[]).are_beyond_one_liar());
        assert!(!after(&[&[1, 2], &[2, 3]]).are_beyond_one_liar());
        assert!(after(&[&[1, 2], &[2, 3], &[1, 3]]).are_beyond_one_liar());
    }

    #[test]
    fn a_peer_that_is_in_dispute_again_and_again_rests_between_tries() {
        assert!(after(&[&[1]]).has_rested(at(0), id(1)));
        let again = after(&[&[1u8] as &[u8]; 100]);
        assert!(!again.has_rested(at(3999), id(1)) && again.has_rested(at(4000), id(1)));
    }
}
