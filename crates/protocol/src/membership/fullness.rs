//! Whether a swarm is full as a whole, or only in some thin blocks, which placement will send more holders.

use std::ops::RangeInclusive;

use crate::spec::STANDBYS_FILL;
use crate::{Advert, Span};

/// A swarm becomes full as the share of its KV cache that is in use crosses this range. Beyond it, not every session has room for a standby.
const BECOMING_FULL: RangeInclusive<f32> = STANDBYS_FILL / 2.0 - 0.05..=STANDBYS_FILL / 2.0;
/// A block is thin if it has less than this share of the mean block's KV cache.
const THIN: f32 = 0.7;

/// How full a swarm of these `peers` is, from 0 to 1.
pub(crate) fn fullness<'a>(peers: impl Iterator<Item = &'a Advert>) -> f32 {
    let (used, all) = peers.fold((0.0, 0.0), |(used, all), it| {
        let blocks = f32::from(it.span.len());
        (used + blocks * it.used_positions() as f32, all + blocks * it.cache_positions as f32)
    });
    let (from, to) = BECOMING_FULL.into_inner();
    ((used / f32::max(all, 1.0) - from) / (to - from)).clamp(0.0, 1.0)
}

/// Whether one of `blocks` is thin, in a swarm of these `peers` that has room, and serves `all` blocks.
pub(crate) fn is_only_thin(peers: &[&Advert], blocks: Span, all: Span) -> bool {
    let cache = |blocks: Span| {
        let share = |it: &&Advert| f32::from(it.span.intersect(blocks).len()) * it.cache_positions as f32;
        peers.iter().map(share).sum::<f32>() / f32::from(blocks.len())
    };
    let least = THIN * cache(all);
    fullness(peers.iter().copied()) < 1.0 && blocks.blocks().any(|at| cache(Span::new(at, at + 1)) < least)
}
