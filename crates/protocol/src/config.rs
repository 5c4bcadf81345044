//! All that a node is told: what a volunteer would know of their own machine.

use std::sync::Arc;
use std::time::Duration;

use relay_model::ModelInfo;
use serde::{Deserialize, Serialize};

use crate::time::{from_ms, to_ms};
use crate::{Address, Contact, Keys, NodeId, Span, Strategy};

const NOTABLE_SLOWDOWN: f32 = 2.0;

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
    /// What one position's activation costs on a link, at the boundary with the longest rows.
    pub position_bytes: u32,
    /// How many blocks' time the output head takes.
    pub head_blocks: f32,
    /// Which of the rival designs to follow.
    pub strategy: Strategy,
    /// The source of all its random choices. It must differ between two starts of one node.
    pub seed: u64,
}

impl NodeConfig {
    /// What one row of a boundary other than the first costs on a link.
    pub(crate) fn row_bytes(&self, boundary: u16) -> u32 {
        share_of(
            self.position_bytes,
            self.model.input(boundary).len() as f32 / self.model.longest_row() as f32,
        )
    }
}

/// So large a `share` of `bytes`. The whole is exact.
pub(crate) fn share_of(bytes: u32, share: f32) -> u32 {
    (f64::from(bytes) * f64::from(share)).round() as u32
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
    /// How many blocks a batch passes between two chances to interrupt it: see [`Cost::stride`].
    pub stride: u16,
    /// The wall clock at [`Time::ZERO`](crate::Time::ZERO), in ms. It only orders this peer's own adverts.
    pub started_ms: u64,
    /// Whether it has run under this id before, and so replaces an advert by which it may have held blocks.
    pub has_run_before: bool,
}

/// Which blocks a peer may hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Holding {
    /// Up to this many, of its own choice. Zero makes a bootstrap node.
    Any(u16),
    /// Exactly these.
    Pinned(Span),
}

/// Being ready for an interruption may slow a batch by this share, which is a fraction of what interruptions gain.
const MOST_CALL_SHARE: f32 = 0.02;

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

    /// The fewest blocks that a back end should pass in one call, if each further call takes `call_cost`.
    pub fn stride(self, call_cost: Duration) -> u16 {
        ((to_ms(call_cost) / (MOST_CALL_SHARE * self.block_ms(1.0))).ceil() as u16).max(1)
    }

    /// Whether one of the two is so much slower that it changes which chain is best.
    pub(crate) fn differs_from(self, other: Cost) -> bool {
        let (this, other) = (self.block_ms(1.0), other.block_ms(1.0));
        this.max(other) > NOTABLE_SLOWDOWN * this.min(other)
    }

    /// What `rows` positions from `start` on add to batches through `span`, in ms.
    pub(crate) fn rows_ms(self, span: Span, start: u32, rows: u32) -> f32 {
        let context = start as f32 + rows as f32 / 2.0;
        f32::from(span.len()) * rows as f32 * (self.position_ms + self.context_ms * context / 1e3)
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
