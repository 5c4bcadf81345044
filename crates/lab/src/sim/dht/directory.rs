//! Who is in the DHT. Every node reads this one list, in place of a routing table of its own.

use std::collections::BTreeSet;

use relay_protocol::DhtKey;
use relay_protocol::transport::settings::{BUCKET, REPLICAS};

use crate::link::Nanos;
use crate::sim::identity::Identity;
use crate::world::Node;
use crate::world::draw::Key;

pub(in crate::sim) struct Directory {
    pub(super) key: Key,
    /// How much later a write shows.
    pub(super) lag: Nanos,
    /// The running peers that have found the swarm, by their place among the keys.
    members: Vec<(u64, Identity)>,
    /// Those that have been written to.
    pub dht_keys: BTreeSet<DhtKey>,
}

impl Directory {
    pub fn new(key: Key, lag: Nanos) -> Directory {
        Directory { key, lag, members: Vec::new(), dht_keys: BTreeSet::new() }
    }

    /// Adds a peer, and returns the DHT keys of which that makes it a replica.
    pub fn add(&mut self, peer: Identity) -> Vec<(DhtKey, Node)> {
        let place = self.key.child("node", peer.node.0.into()).child("disk", peer.disk.into()).0;
        self.members.insert(self.members.partition_point(|&(other, _)| other < place), (place, peer));
        self.kept_at(place).map(|dht_key| (dht_key, peer.node)).collect()
    }

    /// Removes a peer, and returns who becomes a replica of what in its place.
    pub fn remove(&mut self, node: Node) -> Vec<(DhtKey, Node)> {
        let Some(index) = self.members.iter().position(|(_, peer)| peer.node == node) else { return vec![] };
        let heir =
            |dht_key| Some((dht_key, self.nth_nearest(self.place_of(dht_key), REPLICAS.get())?.1.node));
        let promoted = self.kept_at(self.members[index].0).filter_map(heir).collect();
        self.members.remove(index);
        promoted
    }

    /// How many steps a walk takes before it knows a DHT key's replicas.
    pub(super) fn walk_length(&self) -> u32 {
        (libm::log(self.members.len() as f64) / libm::log(BUCKET.get() as f64) - 0.5) as u32
    }

    /// Whom `asker` knows, best first, with so many steps to go. With none to go, the replicas lead.
    pub fn known(&self, asker: Node, dht_key: DhtKey, steps: u32) -> impl Iterator<Item = Identity> {
        // Each step lands somewhere in a narrower neighbourhood of the key, the same for one asker each time.
        let neighbourhood = (REPLICAS.get() * BUCKET.get().pow(steps)).min(self.members.len());
        let lot = self.key.child("walk", asker.0.into()).0 as usize;
        let (first, place) =
            (lot % (neighbourhood.saturating_sub(REPLICAS.get()) + 1), self.place_of(dht_key));
        let ranks = (first..self.members.len()).chain(0..first);
        ranks.filter_map(move |rank| Some(self.nth_nearest(place, rank)?.1))
    }

    fn place_of(&self, dht_key: DhtKey) -> u64 {
        self.key.child(&dht_key.to_string(), 0).0
    }

    /// The DHT keys of which the member at `place` is a replica.
    fn kept_at(&self, place: u64) -> impl Iterator<Item = DhtKey> {
        self.dht_keys.iter().copied().filter(move |&dht_key| {
            let key = self.place_of(dht_key);
            self.nth_nearest(key, REPLICAS.get() - 1).is_none_or(|(last, _)| place ^ key <= last ^ key)
        })
    }

    /// By XOR, as in Kademlia: bit by bit, those that agree with the key are nearer than all that do not.
    fn nth_nearest(&self, key: u64, mut rank: usize) -> Option<(u64, Identity)> {
        let mut members = &self.members[..];
        for bit in (0..u64::BITS).rev().map(|bit| 1 << bit) {
            if members.len() <= 1 {
                break;
            }
            let (zeros, ones) = members.split_at(members.partition_point(|(place, _)| place & bit == 0));
            let (near, far) = if key & bit == 0 { (zeros, ones) } else { (ones, zeros) };
            (members, rank) = if rank < near.len() { (near, rank) } else { (far, rank - near.len()) };
        }
        members.get(rank).copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_ranks_as_sorting_by_distance_does() {
        let mut directory = Directory::new(Key(1), 0);
        (0..300).for_each(|nth| drop(directory.add(Identity { node: Node(nth), disk: 0 })));
        let (key, mut sorted) = (Key(2).child("key", 0).0, directory.members.clone());
        sorted.sort_by_key(|(place, _)| place ^ key);
        assert_eq!((0..).map_while(|rank| directory.nth_nearest(key, rank)).collect::<Vec<_>>(), sorted);
    }
}
