//! The parties to disputes that have not been settled. None of them wins because the others go.

use std::time::Duration;

use rustc_hash::FxHashMap;

use crate::{NodeId, Span, Time};

/// One of them is honest, so they are forgotten in the end. That is long after the advert of a holder that has gone silent has expired.
pub(super) const REMEMBERED_FOR: Duration = Duration::from_secs(3600);
/// Beyond this many, the one whose dispute is the oldest is forgotten.
pub(super) const MOST_DISPUTANTS: usize = 4096;

/// For each, when it was last in a dispute, and the blocks that it held alone before the first.
#[derive(Default)]
pub(super) struct Disputants(FxHashMap<NodeId, (Time, Vec<Span>)>);

impl Disputants {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn expire(&mut self, now: Time) {
        self.0.retain(|_, (at, _)| now - *at < REMEMBERED_FOR);
    }

    pub fn add(&mut self, now: Time, peer: NodeId, held_alone: &[Span]) {
        self.0.entry(peer).or_insert_with(|| (now, held_alone.to_vec())).0 = now;
        if self.0.len() > MOST_DISPUTANTS
            && let Some((_, oldest)) = self.0.iter().map(|(&peer, &(at, _))| (at, peer)).min()
        {
            self.0.remove(&oldest);
        }
    }

    pub fn clear(&mut self, peers: &[NodeId]) {
        peers.iter().for_each(|peer| _ = self.0.remove(peer));
    }

    /// Whether a peer must not come to serve a block unchecked.
    pub fn bars(&self, peer: NodeId, block: u16) -> bool {
        self.0.get(&peer).is_some_and(|(_, held_alone)| !held_alone.iter().any(|span| span.contains(block)))
    }
}
