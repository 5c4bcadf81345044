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
