//! How nodes are dealt out to shards.

use crate::world::Node;

/// Smaller shards have too little to do in a window to be worth waking a thread for.
const PEERS_A_SHARD: u32 = 32;
const MOST_SHARDS: u32 = 64;

/// Which shard has which node. It follows from the scenario alone, so the history is the same on any machine.
#[derive(Clone, Copy)]
pub(super) struct Layout {
    bits: u32,
}

impl Layout {
    pub fn for_peers(peers: u32) -> Layout {
        Layout { bits: (peers / PEERS_A_SHARD).clamp(1, MOST_SHARDS).ilog2() }
    }

    pub fn shards(self) -> usize {
        1 << self.bits
    }

    pub fn shard(self, node: Node) -> usize {
        node.index() & (self.shards() - 1)
    }

    /// The node's place within its shard.
    pub fn seat(self, node: Node) -> usize {
        node.index() >> self.bits
    }
}
