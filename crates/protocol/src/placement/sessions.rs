//! What a peer's sessions ask of its moves.

use super::coverage::blocks_with_fewer;
use crate::Span;
use crate::membership::Member;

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

/// A block's sole holder caches both chains of a verified session, and a peer cannot tell which sessions those are.
const CHAINS: u32 = 2;

/// Whether a move to `target` would leave a block to smaller holders, of which none may have the room for a session of so many `positions`.
pub(super) fn would_strand(member: &Member, target: Span, positions: u32) -> bool {
    let me = member.advert();
    let unheld = |positions: u32| {
        let holders = member.membership().holders(me.span).filter(|it| it.cache_positions >= positions);
        blocks_with_fewer(1, me.span, holders.map(|it| it.span).chain([target]))
    };
    unheld(positions.saturating_mul(CHAINS).min(me.cache_positions)) != unheld(0)
}
