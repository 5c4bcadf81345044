//! What a peer's sessions ask of its moves.

/// The sessions that depend on a peer.
#[derive(Clone, Copy, Default)]
pub(crate) struct Sessions {
    /// How many replicas they have there.
    pub replicas: usize,
    /// Whether some are held up elsewhere.
    pub has_stalled: bool,
    /// The most positions that any may come to.
    pub limit: u32,
}

impl Sessions {
    /// The KV cache that the longest may need. A block's sole holder caches both chains of a verified session, and a peer cannot tell which those are.
    pub(super) fn room(self) -> u32 {
        self.limit.saturating_mul(2)
    }
}
