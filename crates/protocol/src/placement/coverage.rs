//! What one more holder of a span would be worth to the swarm.
//!
//! A block is worth more the fewer holders it has, and holders are counted twice: all of them, and by what they add to
//! the chains near the peer that chooses (see [`weight`]). So each region's fast peers come to hold whole chains, and its
//! slow ones fill in. Between spans of about equal worth, the one that lines up with its neighbours wins.

use std::cmp::Reverse;

use rand::RngExt;

use super::seams::Seams;
use crate::{Advert, Rng, Span};

/// A block without a holder outweighs any number of thin ones.
const HOLE_WORTH: f32 = 1000.0;
/// Added to the usual worth of 1 for a second holder, against 1/4 for a third.
const SECOND_HOLDER_WORTH: f32 = 3.0;
/// Beyond this many holders in the whole swarm, one more soon matters less than where they are: a region's thinnest block
/// decides how many of its sessions one failure strikes.
const ENOUGH_HOLDERS: f32 = 4.0;
/// Makes a gap in the region's chains count for less than a block with one holder in the whole swarm, and for more
/// than a block with two.
const REGIONAL_WORTH: f32 = 0.1;
/// For a span that lines up with its neighbours, and so leaves no short leftovers that would each cost a hop.
const TILING_BONUS: f32 = 0.3;
/// A rise in worth by this factor from one block to the next marks the end of a similar peer's span.
const STEP: f32 = 1.12;

/// With this many holders for each block, a swarm can afford to align its spans with the [`Seams`]. It needs to only if
/// its spans differ in length.
const HOLDERS_FOR_SEAMS: f32 = 5.0;
/// Peers are compared by their time for a batch of this many rows, which is a busy one's.
const BATCH_ROWS: f32 = 32.0;
/// No peer counts for more than this many like the one that chooses, since its blocks must be able to lose it.
const MOST_WEIGHT: f32 = 3.0;

/// How well the other peers hold each block.
pub(super) struct Coverage {
    holders: Vec<u16>,
    /// The same, with each holder counted by its [`weight`].
    nearby: Vec<f32>,
    /// The same, with a faster holder counted as little as a slower one.
    alike: Vec<f32>,
    /// Further worth, as for a block that is short of KV cache.
    need: Vec<f32>,
    seams: Option<Seams>,
    /// How many holders the thinnest blocks have, if the peer that chooses is to complete the first or the second chain.
    thinnest: Option<u16>,
}

/// How many peers like `me` the `other` is worth to the chains near `me`. Sessions crowd to the faster of two peers, so
/// speed counts squared. A full peer counts for less, so that new peers go where the demand is.
pub(super) fn weight(me: &Advert, other: &Advert, span: Span, position_bytes: u32) -> f32 {
    let Some((mine, its)) = me.coordinates.zip(other.coordinates) else { return 0.0 };
    let nearness = 1.0 / (1.0 + (mine.apart(&its) / (mine.height + its.height + 5.0)).powi(4));
    // Each row leaves twice: for the next hop, and for that hop's standby.
    let batch_ms = |peer: &Advert| {
        f32::from(span.len()) * peer.load.cost.block_ms(BATCH_ROWS)
            + 2.0 * BATCH_ROWS * peer.link.up_ms(position_bytes)
            + 1e-3
    };
    let fill = if other.load.sessions == 0 { 0.0 } else { other.fill() };
    nearness * (batch_ms(me) / batch_ms(other)).powi(2).min(MOST_WEIGHT) * (1.0 - fill / 4.0)
}

/// How far a peer of this [`weight`] is near and equally fast, from 0 to 1.
pub(super) fn likeness(weight: f32) -> f32 {
    weight.min(weight.recip())
}

/// The runs of blocks in `within` that fewer than `enough` of `spans` hold. It stops reading `spans` once there are none.
pub(crate) fn blocks_with_fewer(enough: u16, within: Span, spans: impl Iterator<Item = Span>) -> Vec<Span> {
    let mut lacking = vec![enough; within.end.into()];
    let mut lacking_in_all = u32::from(enough) * u32::from(within.len());
    for span in spans {
        for block in span.intersect(within).blocks().map(usize::from) {
            lacking_in_all -= u32::from(lacking[block] > 0);
            lacking[block] = lacking[block].saturating_sub(1);
        }
        if lacking_in_all == 0 {
            break;
        }
    }
    let mut runs: Vec<Span> = Vec::new();
    for block in within.blocks().filter(|&block| lacking[usize::from(block)] > 0) {
        match runs.last_mut().filter(|run| run.end == block) {
            Some(run) => run.end += 1,
            None => runs.push(Span::new(block, block + 1)),
        }
    }
    runs
}

impl Coverage {
    /// From each other peer's span and [`weight`].
    pub fn new(blocks: u16, peers: impl Iterator<Item = (Span, f32)>) -> Coverage {
        let peers: Vec<_> = peers.collect();
        let held: f32 = peers.iter().map(|(span, _)| f32::from(span.len())).sum();
        let lens = || peers.iter().map(|(span, _)| span.len()).filter(|&len| len > 0);
        let has_seams = held >= HOLDERS_FOR_SEAMS * f32::from(blocks) && lens().min() != lens().max();
        let (mut holders, mut nearby) = (vec![0; blocks.into()], vec![0.0; blocks.into()]);
        let mut alike = nearby.clone();
        for &(span, weight) in &peers {
            holders[span.indices()].iter_mut().for_each(|count| *count += 1);
            nearby[span.indices()].iter_mut().for_each(|sum| *sum += weight);
            alike[span.indices()].iter_mut().for_each(|sum| *sum += likeness(weight));
        }
        // A block that lacks a holder or a standby goes before any seam.
        let seams = (has_seams && holders.iter().all(|&count| count > 1)).then(|| Seams::new(blocks, &peers));
        Coverage { holders, nearby, alike, need: vec![0.0; blocks.into()], seams, thinnest: None }
    }

    /// Adds what more cache would be worth in each block.
    pub fn with_need(self, need: impl Iterator<Item = f32>) -> Coverage {
        Coverage { need: need.collect(), ..self }
    }

    /// Makes a second holder of a block worth much more than a third. A block with one holder has no standby, and is one
    /// failure away from a hole. Unless that holder is among the `pinned`, a second one also frees it to close other holes.
    pub fn wary_of_sole_holders(mut self, pinned: impl Iterator<Item = Span>) -> Coverage {
        let mut worth = vec![SECOND_HOLDER_WORTH; self.holders.len()];
        pinned.for_each(|span| worth[span.indices()].fill(SECOND_HOLDER_WORTH / 2.0));
        (0..worth.len()).filter(|&it| self.holders[it] == 1).for_each(|it| self.need[it] += worth[it]);
        self.thinnest = self.holders.iter().copied().min().filter(|&holders| holders < 2);
        self
    }

    /// Whether the swarm is held well enough for [`Seams`] to count.
    pub fn has_seams(&self) -> bool {
        self.seams.is_some()
    }

    /// What the swarm gains from one more holder of `span`. The fewer a block has, the more.
    pub fn worth(&self, span: Span) -> f32 {
        span.blocks().map(|block| self.worth_of(block)).sum()
    }

    /// The same to a peer that has yet to load anything, and so can meet its neighbours at no cost.
    pub fn worth_to_newcomer(&self, span: Span) -> f32 {
        self.worth(span) * self.seams.as_ref().map_or(1.0, |seams| seams.fit(span))
    }

    /// Whether `target` is worth `gain` times as much as `own`, and would be if only the peer's like counted. Otherwise
    /// each fast peer that came or went would set many slow ones moving.
    pub fn is_better_by(&self, gain: f32, target: Span, own: Span) -> bool {
        [&self.nearby, &self.alike].into_iter().all(|near| {
            let worth = |span: Span| span.blocks().map(|block| self.worth_among(near, block)).sum::<f32>();
            worth(target) > gain * worth(own)
        })
    }

    /// The span of `len` blocks that is worth most. Ties fall at random, so that peers who choose at the
    /// same moment spread out.
    pub fn best(&self, len: u16, rng: &mut Rng) -> Span {
        self.best_of(&[], len, rng)
    }

    /// The same among the spans on the `shortlist`, unless that is empty.
    pub fn best_of(&self, shortlist: &[Span], len: u16, rng: &mut Rng) -> Span {
        let len = len.min(self.blocks());
        let mut best = ((Reverse(usize::MAX), 0.0), Span::new(0, len));
        // Where coverage last stepped down: spans laid end to end from there tile what follows.
        let mut step = 0;
        for start in 0..=self.blocks() - len {
            if start > 0 && self.worth_of(start) > STEP * self.worth_of(start - 1) {
                step = start;
            }
            let span = Span::new(start, start + len);
            let fit = match (&self.seams, TILING_BONUS * rng.random::<f32>() / 2.0) {
                (Some(seams), noise) => seams.fit(span) * (1.0 + noise),
                (None, noise) => self.tiling(span, step) + noise,
            };
            let score = self.worth(span) * fit;
            let rank = (Reverse(self.spans_still_needed(span)), score);
            if rank > best.0 && (shortlist.is_empty() || shortlist.contains(&span)) {
                best = (rank, span);
            }
        }
        best.1
    }

    /// How many more spans as long as `span` the thinnest blocks would then need. One that is left beside it takes a whole peer.
    fn spans_still_needed(&self, span: Span) -> usize {
        let Some(thinnest) = self.thinnest else { return 0 };
        let (mut needed, mut reach) = (0, 0);
        for block in
            (0..self.blocks()).filter(|&it| self.holders[usize::from(it)] == thinnest && !span.contains(it))
        {
            if block >= reach {
                (needed, reach) = (needed + 1, block.saturating_add(span.len()));
            }
        }
        needed
    }

    fn blocks(&self) -> u16 {
        self.holders.len() as u16
    }

    fn worth_of(&self, block: u16) -> f32 {
        self.worth_among(&self.nearby, block)
    }

    fn worth_among(&self, near: &[f32], block: u16) -> f32 {
        match self.holders[usize::from(block)] {
            0 => HOLE_WORTH,
            count => {
                f32::from(count).powi(-2) * (ENOUGH_HOLDERS / f32::from(count)).min(1.0).powi(2)
                    + self.need[usize::from(block)]
                    + REGIONAL_WORTH * (near[usize::from(block)] + 0.5).powi(-2)
            }
        }
    }

    /// A factor that is over 1 if spans of this length, laid end to end from `step`, would include this one, or if it
    /// ends where coverage rises again.
    fn tiling(&self, span: Span, step: u16) -> f32 {
        let meets_next =
            span.end == self.blocks() || self.worth_of(span.end - 1) > STEP * self.worth_of(span.end);
        let is_in_step = (span.start - step).is_multiple_of(span.len());
        1.0 + TILING_BONUS
            * (f32::from(is_in_step) + f32::from(span.start == step) / 4.0 + f32::from(meets_next) / 4.0)
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn in_a_well_held_swarm_a_block_is_worth_what_it_is_to_the_peer_s_own_region() {
        let (thin, thick) = (Span::new(0, 8), Span::new(8, 16));
        let holders = |span, near, far| [vec![(span, 1.0); near], vec![(span, 0.0); far]].concat();
        let coverage = Coverage::new(16, [holders(thin, 3, 7), holders(thick, 6, 4)].concat().into_iter());
        assert!(coverage.worth(thin) > 2.0 * coverage.worth(thick));
    }

    #[test]
    fn a_peer_hardly_counts_one_that_is_far_or_much_slower_in_its_blocks_or_its_uplink() {
        let me = Advert::idle(1, Span::new(0, 8), 1.0);
        let far = Advert {
            coordinates: Some(crate::Coordinates { point: [100.0; 3], height: 10.0 }),
            ..me.clone()
        };
        let thin = Advert { link: crate::Link { up_mbit: 20.0, ..me.link }, ..me.clone() };
        let slow = Advert::idle(2, me.span, 20.0);
        let weight = |me, other| weight(me, other, Span::new(0, 8), 16384);
        assert!([&far, &thin, &slow].into_iter().all(|other| weight(&me, other) < 0.05));
        assert_eq!([weight(&me, &me), weight(&thin, &me)], [1.0, MOST_WEIGHT]);
    }

    #[test]
    fn just_enough_peers_tile_the_model() {
        for seed in 0..50 {
            let (mut rng, mut spans) = (Rng::seed_from_u64(seed), Vec::new());
            for _ in 0..24 {
                spans.push((Coverage::new(96, spans.iter().copied()).best(8, &mut rng), 1.0));
            }
            assert_eq!(Coverage::new(96, spans[..12].iter().copied()).holders, [1; 96]);
            assert_eq!(Coverage::new(96, spans.into_iter()).holders, [2; 96]);
        }
    }
}
