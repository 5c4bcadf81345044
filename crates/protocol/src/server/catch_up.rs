//! Whether a batch should go back for the decode steps that have just missed it.
//!
//! A late step would wait for the rest of the batch, and then pay for all its blocks again. If the batch stops instead, the
//! step passes alone the few blocks that it has missed, and shares the others.

use smallvec::SmallVec;

use crate::Span;

/// A batch that is part of the way through its blocks.
#[derive(Clone, Copy, Debug)]
pub(super) struct Leaders {
    /// The blocks that it has yet to pass.
    pub left: Span,
    /// How many jobs would wait while others catch up.
    pub waiting: f32,
    /// What stopping it costs, in the time of one block.
    pub stop_blocks: f32,
}

impl Leaders {
    /// Of the steps through the spans `late`, those that begin at this block or later should join. `None` if none should.
    ///
    /// Each that joins is spared the blocks that it shares with the leaders, and each leader waits for those that it does not.
    pub fn join_from(self, late: impl Iterator<Item = Span>) -> Option<u16> {
        let mut late: SmallVec<[Span; 16]> = late.filter(|span| span.overlaps(self.left)).collect();
        late.sort_unstable_by_key(|span| std::cmp::Reverse(span.start));
        let (mut all, mut spared, mut best) = (self.left, 0.0, (0.0, None));
        for equals in late.chunk_by(|a, b| a.start == b.start) {
            for &span in equals {
                all = all.hull(span);
                spared += f32::from(span.intersect(self.left).len());
            }
            let gain = spared - self.waiting * (f32::from(all.len() - self.left.len()) + self.stop_blocks);
            if gain > best.0 {
                best = (gain, Some(equals[0].start));
            }
        }
        best.1
    }

    /// The share of its blocks after which even two steps that have missed them all would not join.
    pub fn open_share(self) -> f32 {
        2.0 / (2.0 + self.waiting.max(1.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For a batch through blocks 0 to 7 that has `reached` some block.
    fn join_from(reached: u16, waiting: f32, stop_blocks: f32, starts: &[u16]) -> Option<u16> {
        let leaders = Leaders { left: Span::new(reached, 8), waiting, stop_blocks };
        leaders.join_from(starts.iter().map(|&start| Span::new(start, 8)))
    }

    #[test]
    fn one_step_waits_for_another_only_before_the_middle() {
        assert_eq!([1, 3, 4].map(|reached| join_from(reached, 1.0, 0.0, &[0])), [Some(0), Some(0), None]);
    }

    #[test]
    fn two_steps_join_only_within_the_open_share() {
        let open_blocks =
            8.0 * Leaders { left: Span::new(0, 8), waiting: 2.0, stop_blocks: 0.0 }.open_share();
        let joins = |reached: f32| join_from(reached as u16, 2.0, 0.0, &[0, 0]);
        assert_eq!([open_blocks - 1.0, open_blocks].map(joins), [Some(0), None]);
    }

    #[test]
    fn many_wait_for_one_less_gladly_than_for_several() {
        assert_eq!(join_from(2, 4.0, 0.0, &[0]), None);
        assert_eq!(join_from(2, 4.0, 0.0, &[0, 0]), Some(0));
    }

    #[test]
    fn a_step_whose_blocks_lie_ahead_joins_without_those_that_are_far_behind() {
        assert_eq!(join_from(5, 3.0, 0.0, &[0, 6]), Some(6));
    }

    #[test]
    fn nobody_joins_where_stopping_costs_more_than_it_gains() {
        assert_eq!([0.0, 8.0].map(|stop_blocks| join_from(1, 1.0, stop_blocks, &[0])), [Some(0), None]);
    }
}
