//! All that a node is told: what a volunteer would know of their own machine.

use std::sync::Arc;
use std::time::Duration;

use relay_model::ModelInfo;
use serde::{Deserialize, Serialize};

use crate::time::from_ms;
use crate::{Address, Contact, Keys, NodeId, Span, Strategy};

/// What peers and clients both need.
#[derive(Clone, Debug)]
pub struct NodeConfig {
    /// Its own identity.
    pub id: NodeId,
    /// Proof of it.
    pub keys: Arc<dyn Keys>,
    /// The swarm's model.
    pub model: ModelInfo,
    /// The nodes to ask first. Empty for the node that founds a swarm.
    pub bootstrap: Vec<Contact>,
    /// Its own link.
    pub link: Link,
    /// What one position's activation costs on a link.
    pub position_bytes: u32,
    /// Which of the rival designs to follow.
    pub strategy: Strategy,
    /// The source of all its random choices. It must differ between two starts of one node.
    pub seed: u64,
}

/// A peer's offer.
#[derive(Clone, Debug)]
pub struct PeerConfig {
    /// What any node needs.
    pub node: NodeConfig,
    /// Where others can dial it.
    pub address: Address,
    /// Which blocks it may hold.
    pub holding: Holding,
    /// Positions of attention cache that it has room for, in each block.
    pub cache_positions: u32,
    /// Its nominal compute cost. Zero if unknown.
    pub cost: Cost,
    /// The wall clock at [`Time::ZERO`](crate::Time::ZERO), in ms. It only orders this peer's own adverts.
    pub started_ms: u64,
}

/// Which blocks a peer may hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Holding {
    /// Up to this many, of its own choice. Zero makes a bootstrap node.
    Any(u16),
    /// Exactly these.
    Pinned(Span),
}

/// The time that a batch takes to pass one block.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Cost {
    /// For the batch.
    pub step_ms: f32,
    /// For each position in it.
    pub position_ms: f32,
    /// For each position in it, for every 1,000 positions before it in its session: the cost of attention.
    pub context_ms: f32,
}

impl Cost {
    /// The time for `positions` to pass one block together, in ms.
    pub fn block_ms(self, positions: f32) -> f32 {
        self.step_ms + positions * self.position_ms
    }
}

/// A node's nominal link speeds.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Link {
    /// Towards the swarm.
    pub up_mbit: f32,
    /// From the swarm.
    pub down_mbit: f32,
}

impl Link {
    /// The time to send `bytes`.
    pub fn up_time(self, bytes: u32) -> Duration {
        from_ms(self.up_ms(bytes))
    }

    pub(crate) fn up_ms(self, bytes: u32) -> f32 {
        transfer_ms(bytes, self.up_mbit)
    }
}

pub(crate) fn transfer_ms(bytes: u32, mbit: f32) -> f32 {
    bytes as f32 * 8e-3 / mbit
}

/// For a node that was not told its speeds.
impl Default for Link {
    fn default() -> Link {
        Link { up_mbit: 1000.0, down_mbit: 1000.0 }
    }
}
