//! Choosing hops: a shortest path over (block, peer).

use std::sync::Arc;

use crate::{Card, Span};

/// What passing through one more peer is guessed to cost, in ms. Distances are not known.
const HOP_MS: f32 = 50.0;

/// A peer that may serve any part of some blocks.
pub(crate) struct Candidate<'a> {
    pub card: &'a Arc<Card>,
    pub span: Span,
    /// Scales its price: chance, so that equal views do not make a herd, and doubt.
    pub bias: f32,
}

impl Candidate<'_> {
    /// Each hop that the peer already serves may be ahead in its queue.
    fn price(&self, blocks: u16) -> f32 {
        let queue = 1.0 + f32::from(self.card.hops) / 8.0;
        (HOP_MS + f32::from(blocks) * self.card.cost.block_ms(1.0) * queue) * self.bias
    }
}

/// The cheapest hops through `gap`, or the first blocks that no candidate holds.
pub(crate) fn route(gap: Span, candidates: &[Candidate<'_>]) -> Result<Vec<(Arc<Card>, Span)>, Span> {
    if let Some(hole) = first_hole(gap, candidates.iter().map(|candidate| candidate.span)) {
        return Err(hole);
    }
    // For each boundary: the price of reaching it, and the hop that does.
    let mut best = vec![(f32::INFINITY, 0, 0); usize::from(gap.end) + 1];
    best[usize::from(gap.start)].0 = 0.0;
    for start in gap.blocks() {
        let so_far = best[usize::from(start)].0;
        for (index, candidate) in candidates.iter().enumerate().filter(|(_, c)| c.span.contains(start)) {
            for end in start + 1..=candidate.span.end.min(gap.end) {
                let price = so_far + candidate.price(end - start);
                if price < best[usize::from(end)].0 {
                    best[usize::from(end)] = (price, index, start);
                }
            }
        }
    }
    let mut hops = Vec::new();
    let mut end = gap.end;
    while end > gap.start {
        let (_, index, start) = best[usize::from(end)];
        hops.push((candidates[index].card.clone(), Span::new(start, end)));
        end = start;
    }
    hops.reverse();
    Ok(hops)
}

/// The first run of blocks in `within` that none of `spans` holds.
pub(crate) fn first_hole(within: Span, spans: impl Iterator<Item = Span>) -> Option<Span> {
    holes(within, spans).into_iter().next()
}

/// Every run of blocks in `within` that none of `spans` holds.
pub(crate) fn holes(within: Span, spans: impl Iterator<Item = Span>) -> Vec<Span> {
    let mut spans: Vec<Span> =
        spans.map(|span| span.intersect(within)).filter(|span| !span.is_empty()).collect();
    spans.sort_unstable();
    spans.push(Span::new(within.end, within.end));
    let mut covered = within.start;
    let mut holes = Vec::new();
    for span in spans {
        if span.start > covered {
            holes.push(Span::new(covered, span.start));
        }
        covered = covered.max(span.end);
    }
    holes
}
