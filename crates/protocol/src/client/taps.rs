//! A request for the activations of several boundaries, which takes one pass.
//!
//! Its chain is cut at each of them, even within one peer, and the client saves all its hops' outputs. So they are checked, repaired
//! and verified as any outputs are, and peers know nothing of it.

use crate::client::shared::Shared;
use crate::{GenerateError, Request, Span};

impl Request {
    /// Refuses a request whose `chains` could all be found, but not with memory for its rows. Those may take half of what a peer has.
    pub(super) fn fit_taps(
        &self,
        shared: &Shared,
        chains: u32,
        shared_blocks: &[Span],
    ) -> Option<GenerateError> {
        let blocks = Span::new(0, self.tap.filter(|_| !self.earlier_taps.is_empty())?);
        let needed = |span: Span| {
            self.positions().saturating_mul(cut(span.intersect(blocks), &self.earlier_taps).count() as u32)
        };
        let membership = shared.discovery.membership();
        let fits = |peer| membership.advert(peer).is_some_and(|it| needed(it.span) <= it.cache_positions);
        shared.most_room(blocks, chains as usize, shared_blocks, |_| true)?;
        if shared.most_room(blocks, chains as usize, shared_blocks, fits).is_some() {
            return None;
        }
        let small = membership.holders(blocks).find(|it| !fits(it.contact.id))?;
        Some(GenerateError::TooLarge {
            positions: needed(small.span),
            most_positions: small.cache_positions,
            blocks: small.span,
        })
    }
}

/// The parts of `span` between `boundaries`, which are in rising order.
pub(super) fn cut(span: Span, boundaries: &[u16]) -> impl Iterator<Item = Span> {
    let inner = boundaries.iter().copied().filter(move |&it| span.start < it && it < span.end);
    inner.chain([span.end]).scan(span.start, |start, end| Some(Span::new(std::mem::replace(start, end), end)))
}
