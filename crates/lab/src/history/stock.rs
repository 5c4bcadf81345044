//! What the nodes kept in memory.

use serde::{Deserialize, Serialize};

use super::Ms;

/// The memory of all block-holding peers and all clients at one moment. Only the simulator writes it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Stock {
    /// When.
    pub ms: Ms,
    /// In a peer's fullest block.
    pub peer_cache_positions: Kept,
    /// Saved beside the caches.
    pub peer_activations: Kept,
    /// A peer's tables, and its DHT keys of the DHT.
    pub peer_table_bytes: Kept,
    /// Saved for replay.
    pub client_activations: Kept,
    /// A client's tables.
    pub client_table_bytes: Kept,
    /// How many hops could be replaced without a replay.
    #[serde(default)]
    pub copies: Copies,
}

/// The hops of all sessions that have had a token, and the copies of their inputs on other peers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Copies {
    /// How many hops there are.
    pub hops: u32,
    /// Those that have standbys for all their blocks.
    pub begun: u32,
    /// Those whose standbys also have all but the last few rows.
    pub current: u32,
}

/// How much of something a node keeps.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Kept {
    /// Over the nodes, rounded.
    pub mean: u64,
    /// On the node that keeps most.
    pub peak: u64,
}

impl Kept {
    /// From the amount on each node.
    pub(crate) fn of(amounts: impl IntoIterator<Item = u64>) -> Kept {
        Kept::over(amounts.into_iter().map(|amount| Kept { mean: amount, peak: amount }))
    }

    /// The mean of the means, and the highest peak.
    pub(crate) fn over(parts: impl Iterator<Item = Kept>) -> Kept {
        let (count, sum, peak) =
            parts.fold((0, 0, 0), |(count, sum, peak), it| (count + 1, sum + it.mean, it.peak.max(peak)));
        Kept { mean: (sum + count / 2) / count.max(1), peak }
    }
}
