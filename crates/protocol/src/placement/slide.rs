//! Closing a hole when no peer is free to move there.
//!
//! A small swarm may have the memory for all blocks and still have a hole, because its spans overlap while each peer is
//! the only holder of something. Such a peer can still *slide*: it drops blocks that others hold at one end of its span,
//! and loads as many at the other end, towards the hole. If it does not reach the hole, it now overlaps its neighbour,
//! which slides next. No block is ever left without a holder.

use super::coverage::blocks_with_fewer;
use crate::{Advert, PeerState, Span};

/// Where the peer that holds `mine` should slide to, if anywhere. `holes` are the blocks that nobody holds or means to.
pub(super) fn towards_hole(mine: Span, others: &[&Advert], holes: &[Span], blocks: u16) -> Option<Span> {
    let capacity: u32 =
        others.iter().map(|other| u32::from(other.span.len().max(other.next.map_or(0, Span::len)))).sum();
    if holes.is_empty() || capacity + u32::from(mine.len()) < blocks.into() {
        return None;
    }
    // A move by a peer that nobody needs closes the hole in one step, and disturbs nobody.
    if others.iter().any(|other| !other.pinned && !other.span.is_empty() && is_redundant(other, mine, others))
    {
        return None;
    }
    let only_mine = blocks_with_fewer(1, mine, serving(others).map(|other| other.span));
    let spare_before = only_mine.first()?.start - mine.start;
    let spare_after = mine.end - only_mine.last()?.end;

    // The overlap cannot be handed on past blocks that only pinned peers hold.
    let movable =
        || others.iter().filter(|other| !other.pinned).map(|other| other.next.unwrap_or(other.span));
    let is_open = |between: Span| blocks_with_fewer(1, between, movable()).is_empty();
    let before = holes
        .iter()
        .rfind(|hole| hole.end <= mine.start)
        .filter(|hole| is_open(Span::new(hole.end, mine.start)));
    let after = holes
        .iter()
        .find(|hole| hole.start >= mine.end)
        .filter(|hole| is_open(Span::new(mine.end, hole.start)));
    // All peers between two holes work on the earlier one, or they would hand the same overlap back and forth.
    let start = match (before, after) {
        (Some(hole), _) => mine.start - spare_after.min(hole.len()),
        (None, Some(hole)) => mine.start + spare_before.min(hole.len()),
        (None, None) => mine.start,
    };
    (start != mine.start).then(|| Span::new(start, start + mine.len()))
}

fn serving<'a>(peers: &'a [&Advert]) -> impl Iterator<Item = &'a Advert> {
    peers.iter().copied().filter(|peer| peer.state == PeerState::Serving)
}

fn is_redundant(peer: &Advert, mine: Span, others: &[&Advert]) -> bool {
    let rest = serving(others).filter(|other| other.contact.id != peer.contact.id).map(|other| other.span);
    blocks_with_fewer(1, peer.span, rest.chain([mine])).is_empty()
}
