//! What a session holds against peers that no test has convicted, and which of them it does without.
//!
//! Most disputes have several parties, and only one is at fault. That one is in every dispute, so each party gets a strike, and a peer with
//! two is barred, as far as the swarm can spare it. One lie costs no replay that way, and a steady liar is gone after its second.

use std::cmp::Reverse;

use rustc_hash::FxHashMap;

use crate::NodeId;

/// Beyond this many peers, those with the fewest strikes are forgotten.
const MOST_PEERS: usize = 1024;
const STRIKES_TO_BAR: u32 = 2;

#[derive(Default)]
pub(super) struct Strikes {
    counts: FxHashMap<NodeId, u32>,
    /// The worst first.
    barred: Vec<NodeId>,
}

impl Strikes {
    /// One of these `peers` has lied. True if some had no strike yet.
    pub fn add(&mut self, peers: &[NodeId]) -> bool {
        let has_newcomer = peers.iter().any(|peer| !self.counts.contains_key(peer));
        self.add_weighted(peers, 1);
        has_newcomer
    }

    /// These `peers` are sure to have lied, or one of them is. They go before all that have only had a part in the same disputes.
    pub fn add_proven(&mut self, peers: &[NodeId]) {
        self.add_weighted(peers, STRIKES_TO_BAR);
    }

    /// Its disputes have turned out to be another's doing.
    pub fn forgive(&mut self, peer: NodeId) {
        self.counts.remove(&peer);
        self.barred.retain(|&it| it != peer);
    }

    pub fn has(&self, peer: NodeId) -> bool {
        self.counts.contains_key(&peer)
    }

    pub fn barred(&self) -> &[NodeId] {
        &self.barred
    }

    /// Bars all that have enough strikes, the worst first, if the swarm `can_spare` a peer beside those before it. Gives the new ones.
    pub fn bar(&mut self, can_spare: impl Fn(NodeId, &[NodeId]) -> bool) -> Vec<NodeId> {
        let mut due = Vec::from_iter(self.counts.iter().filter(|it| *it.1 >= STRIKES_TO_BAR).map(|it| *it.0));
        // Of two that are alike, each is done without in turn.
        due.sort_by_key(|peer| (Reverse(self.counts[peer]), self.barred.contains(peer), *peer));
        let earlier = std::mem::replace(&mut self.barred, due);
        self.relent(can_spare);
        self.barred.iter().copied().filter(|peer| !earlier.contains(peer)).collect()
    }

    /// Takes back those that the swarm cannot spare. True if there were any.
    pub fn relent(&mut self, can_spare: impl Fn(NodeId, &[NodeId]) -> bool) -> bool {
        let earlier = std::mem::take(&mut self.barred);
        for &peer in &earlier {
            if can_spare(peer, &self.barred) {
                self.barred.push(peer);
            }
        }
        self.barred.len() < earlier.len()
    }

    fn add_weighted(&mut self, peers: &[NodeId], weight: u32) {
        peers.iter().for_each(|&peer| *self.counts.entry(peer).or_default() += weight);
        while self.counts.len() > MOST_PEERS {
            let (_, least) =
                self.counts.iter().map(|(&peer, &count)| (count, peer)).min().expect("it is full");
            self.forgive(least);
        }
    }
}
