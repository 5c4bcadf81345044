//! Choosing which blocks to hold.

use rand::RngExt;

use crate::{Dice, Span};

/// A block without a holder outweighs any number of thin ones.
const HOLE_WORTH: f32 = 1000.0;
/// Among spans of about equal worth, those that tile with their neighbours leave no slivers.
const TILING_BONUS: f32 = 0.02;

/// How many other peers hold each block.
pub(crate) struct Coverage {
    holders: Vec<u16>,
}

impl Coverage {
    pub fn new(blocks: u16, spans: impl Iterator<Item = Span>) -> Coverage {
        let mut holders = vec![0; blocks.into()];
        for span in spans {
            holders[span.indices()].iter_mut().for_each(|count| *count += 1);
        }
        Coverage { holders }
    }

    /// What the swarm gains from one more holder of `span`. The fewer a block has, the more.
    pub fn worth(&self, span: Span) -> f32 {
        let worth = |&count: &u16| if count == 0 { HOLE_WORTH } else { f32::from(count).powi(-2) };
        self.holders[span.indices()].iter().map(worth).sum()
    }

    /// The span of `len` blocks that is worth most. Ties fall at random, so that peers who choose at the
    /// same moment spread out.
    pub fn best(&self, len: u16, dice: &mut Dice) -> Span {
        let blocks = self.holders.len() as u16;
        let len = len.min(blocks);
        let mut best = (0.0, Span::new(0, len));
        // Where coverage last stepped down: spans laid end to end from there tile what follows.
        let mut step = 0;
        for start in 0..=blocks - len {
            if start > 0 && self.holders[usize::from(start)] < self.holders[usize::from(start) - 1] {
                step = start;
            }
            let tiles = f32::from((start - step) % len == 0);
            let span = Span::new(start, start + len);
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
                spans.push(Coverage::new(96, spans.iter().copied()).best(8, &mut dice));
            }
            assert_eq!(Coverage::new(96, spans[..12].iter().copied()).holders, [1; 96]);
            assert_eq!(Coverage::new(96, spans.into_iter()).holders, [2; 96]);
        }
    }
}
