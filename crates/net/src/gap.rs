//! What an incomplete swarm lacks, in words that tell its members what to bring.

use std::fmt;
use std::sync::Arc;

use bytesize::ByteSize;
use relay_model::Model;
use relay_protocol::{Advert, PeerState};
use serde::Serialize;

/// The blocks that nobody serves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Gap {
    /// How many they are.
    pub unheld: u16,
    /// Of those, how many somebody is loading.
    pub loading: u16,
    /// How many blocks the model has.
    pub blocks: u16,
    /// The memory that those take which nobody is loading, with a useful KV cache.
    pub memory_bytes: u64,
}

impl Gap {
    /// `None` if the peers with these adverts serve every block.
    pub fn of(model: &Model, adverts: &[Arc<Advert>]) -> Option<Gap> {
        let blocks = model.info().blocks;
        let has = |is: fn(PeerState) -> bool, block| {
            adverts.iter().any(|it| is(it.state) && it.span.contains(block))
        };
        let unheld = Vec::from_iter((0..blocks).filter(|&block| !has(|it| it == PeerState::Serving, block)));
        let loading = unheld.iter().filter(|&&block| has(PeerState::is_loading, block)).count() as u16;
        let unheld = unheld.len() as u16;
        (unheld > 0).then(|| Gap {
            unheld,
            loading,
            blocks,
            memory_bytes: u64::from(unheld - loading) * model.footprint().held_block(model.info().context),
        })
    }
}

impl fmt::Display for Gap {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (Gap { unheld, loading, blocks, .. }, memory) =
            (*self, ByteSize(self.memory_bytes).display().si());
        write!(f, "{unheld} of {blocks} blocks {} no holder", if unheld == 1 { "has" } else { "have" })?;
        match loading {
            0 => write!(f, ": {memory} more"),
            _ if loading == unheld => write!(f, " yet: loading"),
            _ => write!(f, ": {loading} loading, and {memory} more"),
        }
    }
}
