//! How a large swarm divides itself, so that no node has to know it all.
//!
//! A swarm of over 1,024 peers splits by id into *shards*. Each is a whole swarm, with a few contacts in the others.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::NodeId;

/// The nodes whose ids begin with the same bits. They gossip with each other, place their blocks together and serve
/// each other's sessions. Ids are random, so each shard is a fair sample of the swarm, and works as a swarm of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Shard {
    depth: u8,
    /// The shared bits, followed by zeros.
    prefix: u16,
}

impl Shard {
    /// The one shard of a small swarm.
    pub const ALL: Shard = Shard { depth: 0, prefix: 0 };
    /// Enough for 60 million peers.
    const DEEPEST: u8 = 16;

    /// The shard of `id` in a swarm that has been halved `depth` times.
    pub fn of(id: NodeId, depth: u8) -> Shard {
        let depth = depth.min(Self::DEEPEST);
        let mask = !(u32::from(u16::MAX) >> depth) as u16;
        Shard { depth, prefix: u16::from_be_bytes([id.0[0], id.0[1]]) & mask }
    }

    /// How often the swarm was halved to make it.
    pub fn depth(self) -> u8 {
        self.depth
    }

    /// Every shard of a swarm that has been halved `depth` times.
    pub(super) fn all(depth: u8) -> impl Iterator<Item = Shard> {
        let depth = depth.min(Self::DEEPEST);
        (0..=u16::MAX).step_by(1 << (Self::DEEPEST - depth)).map(move |prefix| Shard { depth, prefix })
    }

    /// What it would merge into.
    pub(super) fn parent(self) -> Shard {
        let depth = self.depth.saturating_sub(1);
        Shard { depth, prefix: self.prefix & !(u16::MAX >> depth) }
    }

    /// What it would split into. The deepest stays as it is.
    pub(super) fn halves(self) -> [Shard; 2] {
        let (depth, bit) = ((self.depth + 1).min(Self::DEEPEST), (0x8000_u32 >> self.depth) as u16);
        [self.prefix, self.prefix | bit].map(|prefix| Shard { depth, prefix })
    }

    /// Whether `other` is this shard, or a part of it.
    pub(super) fn covers(self, other: Shard) -> bool {
        self.depth <= other.depth && (self.prefix ^ other.prefix).leading_zeros() >= self.depth.into()
    }

    /// Whether this node belongs to it.
    pub fn contains(self, id: NodeId) -> bool {
        Shard::of(id, self.depth) == self
    }
}

/// Its bits, as in `010*`.
impl fmt::Display for Shard {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:.depth$}*", format!("{:016b}", self.prefix), depth = self.depth.into())
    }
}

/// A key of the DHT. A peer writes its advert under the key for its shard and the first block of its span. Each key
/// covers a run of blocks, since a key for each block would cost many times more to read and to write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct DhtKey {
    /// Whose adverts it holds. So a key has as many writers and readers in a large swarm as in a small one.
    pub shard: Shard,
    /// Which run of blocks, counted from 0.
    pub number: u16,
}

impl DhtKey {
    const MAX_PER_SHARD: u16 = 12;
    const MIN_BLOCKS: u16 = 8;

    /// The DHT key for spans that start at `block`, in a model of `blocks`.
    pub fn of(shard: Shard, block: u16, blocks: u16) -> DhtKey {
        DhtKey { shard, number: block / blocks.div_ceil(Self::MAX_PER_SHARD).max(Self::MIN_BLOCKS) }
    }

    /// Every DHT key of one shard, in a model of `blocks`.
    pub fn all(shard: Shard, blocks: u16) -> impl Iterator<Item = DhtKey> {
        (0..=DhtKey::of(shard, blocks.saturating_sub(1), blocks).number)
            .map(move |number| DhtKey { shard, number })
    }

    /// Every key under which this peer may write its advert.
    pub fn open_to(id: NodeId, blocks: u16) -> impl Iterator<Item = DhtKey> {
        (0..=Shard::DEEPEST).flat_map(move |depth| DhtKey::all(Shard::of(id, depth), blocks))
    }
}

impl fmt::Display for DhtKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.shard, self.number)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_shard_is_a_prefix_of_its_members() {
        let (id, other) = (NodeId([0b0101_1111; 32]), NodeId([0b0100_0000; 32]));
        let shards = [0, 3, 4, 200].map(|depth| Shard::of(id, depth));
        assert_eq!(shards.map(|shard| shard.to_string()), ["*", "010*", "0101*", "0101111101011111*"]);
        assert_eq!(shards.map(|shard| shard.contains(other)), [true, true, false, false]);
    }
}
