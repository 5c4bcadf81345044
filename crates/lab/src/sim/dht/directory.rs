//! Who is in the DHT. Every node reads this one list, in place of a routing table of its own.

use relay_protocol::Shelf;

use crate::link::Nanos;
use crate::sim::identity::Identity;
use crate::world::Node;
use crate::world::draw::Key;

/// How many nodes store a shelf.
pub(super) const REPLICAS: usize = 8;
/// Each step of a walk narrows the search by about the size of a bucket.
const BUCKET: usize = 64;

pub(in crate::sim) struct Directory {
    pub(super) key: Key,
    /// How much later a write shows.
    pub(super) lag: Nanos,
    /// For each shelf, the running peers that have found the swarm, nearest first.
    rankings: Vec<Vec<(u64, Identity)>>,
}

impl Directory {
    pub fn new(key: Key, lag: Nanos, blocks: u16) -> Directory {
        Directory { key, lag, rankings: Shelf::all(blocks).map(|_| Vec::new()).collect() }
    }

    /// Adds a peer, and returns the shelves of which that makes it a replica.
    pub fn add(&mut self, peer: Identity) -> Vec<(Shelf, Node)> {
        let place = self.key.child("node", peer.node.0.into()).child("disk", peer.disk.into()).0;
        let mut promoted = Vec::new();
        for (shelf, ranking) in (0..).map(Shelf).zip(&mut self.rankings) {
            let distance = place ^ self.key.child("shelf", shelf.0.into()).0;
            let rank = ranking.partition_point(|&(nearer, _)| nearer < distance);
            ranking.insert(rank, (distance, peer));
            promoted.extend((rank < REPLICAS).then_some((shelf, peer.node)));
        }
        promoted
    }

    /// Removes a peer, and returns who becomes a replica of what in its place.
    pub fn remove(&mut self, node: Node) -> Vec<(Shelf, Node)> {
        let mut promoted = Vec::new();
        for (shelf, ranking) in (0..).map(Shelf).zip(&mut self.rankings) {
            if let Some(rank) = ranking.iter().position(|(_, peer)| peer.node == node) {
                ranking.remove(rank);
                let heir = ranking.get(REPLICAS - 1).filter(|_| rank < REPLICAS);
                promoted.extend(heir.map(|(_, heir)| (shelf, heir.node)));
            }
        }
        promoted
    }

    /// How many steps a walk takes before it knows a shelf's replicas.
    pub(super) fn walk_length(&self) -> u32 {
        (libm::log(self.rankings[0].len() as f64) / libm::log(BUCKET as f64) - 0.5) as u32
    }

    /// Whom `asker` knows, best first, with so many steps to go. With none to go, the replicas lead.
    pub fn known(&self, asker: Node, shelf: Shelf, steps: u32) -> impl Iterator<Item = Identity> {
        let ranking = &self.rankings[usize::from(shelf.0)];
        // Each step lands somewhere in a narrower neighbourhood of the key, the same for one asker each time.
        let neighbourhood = (REPLICAS * BUCKET.pow(steps)).min(ranking.len());
        let lot = self.key.child("walk", asker.0.into()).0 as usize;
        let (nearer, rest) = ranking.split_at(lot % (neighbourhood.saturating_sub(REPLICAS) + 1));
        rest.iter().chain(nearer).map(|&(_, peer)| peer)
    }
}
