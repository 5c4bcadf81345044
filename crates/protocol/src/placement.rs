//! Choosing which blocks to hold.

use rand::RngExt;

use crate::{Card, Dice, Span};

/// A block without a holder outweighs any number of thin ones.
const HOLE_WORTH: f32 = 1000.0;
/// A gap in the neighbourhood's chains counts for less than a block with one holder in the world, and for more
/// than one with two.
const NEIGHBOURHOOD_WORTH: f32 = 0.1;
/// Among spans of about equal worth, those that tile with their neighbours leave no slivers.
const TILING_BONUS: f32 = 0.3;
/// A change in worth from one block to the next that marks the end of a kindred peer's span.
const STEP: f32 = 1.12;

/// How well the other peers hold each block.
pub(crate) struct Coverage {
    holders: Vec<u16>,
    /// The same, each counted by its [`kinship`].
    kin: Vec<f32>,
}

/// How far two peers belong in the same chains, from 0 to 1: they are near each other, and about as fast. A full
/// one counts for less, so that peers follow demand.
pub(crate) fn kinship(me: &Card, other: &Card) -> f32 {
    let Some((mine, its)) = me.place.zip(other.place) else { return 0.0 };
    let nearness = 1.0 / (1.0 + (mine.apart(&its) / (mine.height + its.height + 5.0)).powi(4));
    let (a, b) = (me.cost.block_ms(1.0) + 1e-3, other.cost.block_ms(1.0) + 1e-3);
    let fill = if other.hops == 0 { 0.0 } else { other.fill() };
    nearness * (a.min(b) / a.max(b)).powi(8) * (1.0 - fill / 4.0)
}

impl Coverage {
    /// From each other peer's span and kinship.
    pub fn new(blocks: u16, peers: impl Iterator<Item = (Span, f32)>) -> Coverage {
        let (mut holders, mut kin) = (vec![0; blocks.into()], vec![0.0; blocks.into()]);
        for (span, kinship) in peers {
            holders[span.indices()].iter_mut().for_each(|count| *count += 1);
            kin[span.indices()].iter_mut().for_each(|sum| *sum += kinship);
        }
        Coverage { holders, kin }
    }

    /// What the swarm gains from one more holder of `span`. The fewer a block has, the more.
    pub fn worth(&self, span: Span) -> f32 {
        let worth = |block: usize| match self.holders[block] {
            0 => HOLE_WORTH,
            count => f32::from(count).powi(-2) + NEIGHBOURHOOD_WORTH * (self.kin[block] + 0.5).powi(-2),
        };
        span.indices().map(worth).sum()
    }

    /// The span of `len` blocks that is worth most. Ties fall at random, so that peers who choose at the
    /// same moment spread out.
    pub fn best(&self, len: u16, dice: &mut Dice) -> Span {
        let blocks = self.holders.len() as u16;
        let len = len.min(blocks);
        let worth_of = |block: u16| self.worth(Span::new(block, block + 1));
        let mut best = (0.0, Span::new(0, len));
        // Where coverage last stepped down: spans laid end to end from there tile what follows.
        let mut step = 0;
        for start in 0..=blocks - len {
            if start > 0 && worth_of(start) > STEP * worth_of(start - 1) {
                step = start;
            }
            let end = start + len;
            let meets_next = end == blocks || worth_of(end - 1) > STEP * worth_of(end);
            let tiles = f32::from((start - step) % len == 0)
                + f32::from(start == step) / 4.0
                + f32::from(meets_next) / 4.0;
            let span = Span::new(start, end);
            let score = self.worth(span) * (1.0 + TILING_BONUS * (tiles + dice.random::<f32>() / 2.0));
            if score > best.0 {
                best = (score, span);
            }
        }
        best.1
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn just_enough_peers_tile_the_model() {
        for seed in 0..50 {
            let (mut dice, mut spans) = (Dice::seed_from_u64(seed), Vec::new());
            for _ in 0..24 {
                spans.push((Coverage::new(96, spans.iter().copied()).best(8, &mut dice), 1.0));
            }
            assert_eq!(Coverage::new(96, spans[..12].iter().copied()).holders, [1; 96]);
            assert_eq!(Coverage::new(96, spans.into_iter()).holders, [2; 96]);
        }
    }
}
