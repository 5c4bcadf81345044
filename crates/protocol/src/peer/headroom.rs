//! How much of its cache a peer keeps from newcomers, for the sessions of holders that may be lost.
//!
//! Such sessions can go to any holder of their blocks. While the others have room, a fast peer is better full. So when
//! a crowd comes the fast peers are full already, and the rest must keep their share too.

use super::Own;
use crate::Card;

/// In percent of the cache: at least, and when the holders of its blocks are so full.
const LEAST: f32 = 4.0;
const USUAL: f32 = 15.0;
const CROWDED: f32 = 0.7;
/// The most that it keeps beyond that, on behalf of others.
const MOST_FOR_OTHERS: f32 = 20.0;
/// As many caches as this peer's are taken to be lost already, so that few holders never keep little.
const LOST: f32 = 2.0;

pub(super) fn percent(own: &Own) -> u8 {
    let cache = |card: &Card| [card.free_positions as f32, card.cache_positions as f32];
    let mine = own.card.cache_positions as f32;
    let for_block = |[free, all]: [f32; 2]| {
        let fill = 1.0 - (free - LOST * mine) / all.max(1.0);
        (USUAL * (fill / CROWDED).powi(4))
            .min(USUAL + MOST_FOR_OTHERS * (1.0 - (LOST + 1.0) * mine / all.max(1.0)).max(0.0).powi(4))
    };
    let sums = own.view.sum_by_block(own.card.span, cache(&own.card), cache);
    sums.into_iter().map(for_block).fold(LEAST, f32::max) as u8
}
