//! Giving each block a second holder before any gets a third. A sole holder has no standby, and in a public swarm no witness.

use rand::seq::IteratorRandom;

use super::coverage::blocks_with_fewer;
use super::disk::overlap;
use crate::{Rng, Span};

/// The blocks that have fewer than two holders beside the peer that asks.
pub(super) struct ThinBlocks {
    thin: Vec<Span>,
    holes: Vec<Span>,
}

impl ThinBlocks {
    pub fn new(blocks: u16, others: &[Span]) -> ThinBlocks {
        let with_fewer = |enough| blocks_with_fewer(enough, Span::new(0, blocks), others.iter().copied());
        ThinBlocks { thin: with_fewer(2), holes: with_fewer(1) }
    }

    /// The same once those of the `rivals`' moves have been made that are still of use in their turn. The peer that asks is at `own`.
    pub fn after(
        blocks: u16,
        mut others: Vec<Span>,
        own: Span,
        rivals: impl Iterator<Item = (Span, Span)>,
    ) -> ThinBlocks {
        for (from, to) in rivals {
            let Some(index) = others.iter().position(|&span| span == from) else { continue };
            others[index] = own;
            let thin = ThinBlocks::new(blocks, &others);
            others[index] = if thin.shrink_by(from, to) || overlap(to, &thin.holes) > 0 { to } else { from };
        }
        ThinBlocks::new(blocks, &others)
    }

    /// Whether a move would leave more blocks with one holder than there are now, and close no hole.
    pub fn grow_by(&self, own: Span, target: Span) -> bool {
        overlap(target, &self.holes) == 0 && overlap(target, &self.thin) < overlap(own, &self.thin)
    }

    /// Whether it would give one of them another holder, and take none away.
    pub fn shrink_by(&self, own: Span, target: Span) -> bool {
        let needed_here = overlap(own, &self.thin);
        overlap(own.intersect(target), &self.thin) == needed_here && overlap(target, &self.thin) > needed_here
    }

    /// The move that shrinks them most, of those to a random one of their runs. All spare peers choose at once, and should spread out.
    pub fn best_move(&self, own: Span, blocks: u16, rng: &mut Rng) -> Option<Span> {
        let spans = (0..=blocks - own.len()).map(|start| Span::new(start, start + own.len()));
        let moves = Vec::from_iter(spans.filter(|&span| self.shrink_by(own, span)));
        let run = self.thin.iter().filter(|&&run| moves.iter().any(|span| span.overlaps(run))).choose(rng)?;
        let gain = |&span: &Span| (overlap(span, &self.thin), span.intersect(own).len());
        moves.into_iter().filter(|span| span.overlaps(*run)).max_by_key(gain)
    }
}
