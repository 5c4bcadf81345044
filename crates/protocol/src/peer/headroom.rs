//! How much of its cache a peer keeps from newcomers, for the sessions of holders that may be lost.
//!
//! Such sessions can go to any holder of their blocks. While the others have room, a fast peer is better full.

use super::Own;

/// In percent of the cache.
const LEAST: f32 = 4.0;
const MOST: f32 = 15.0;
/// It keeps the most once its fellow holders are this full.
const CROWDED: f32 = 0.7;
/// As many caches as this peer's are taken to be lost already, so that few holders always keep the most.
const LOST: f32 = 2.0;

pub(super) fn percent(own: &Own) -> u8 {
    let fellows = own.view.entries().filter(|entry| entry.is_serving()).map(|entry| &entry.card);
    let mut cache =
        vec![(own.card.free_positions as f32, own.card.cache_positions as f32); own.card.span.len().into()];
    for card in fellows.filter(|card| card.span.overlaps(own.card.span)) {
        for block in card.span.intersect(own.card.span).blocks() {
            let (free, all) = &mut cache[usize::from(block - own.card.span.start)];
            (*free, *all) = (*free + card.free_positions as f32, *all + card.cache_positions as f32);
        }
    }
    let fill = cache
        .iter()
        .map(|(free, all)| 1.0 - (free - LOST * own.card.cache_positions as f32) / all.max(1.0))
        .fold(0.0, f32::max);
    (MOST * (fill / CROWDED).powi(4)).clamp(LEAST, MOST) as u8
}
