//! How much of its cache a peer keeps from newcomers, for the sessions of holders that may be lost.
//!
//! Such sessions can go to any holder of their blocks. While the others have room, a fast peer is better full. So when
//! a crowd comes the fast peers are full already, and the rest must keep their share too.

use super::Own;
use crate::placement::{Block, Supply};

/// In percent of the cache: at least, and when the holders of its blocks are so full.
const LEAST: f32 = 4.0;
const USUAL: f32 = 15.0;
const CROWDED: f32 = 0.7;
/// The most that it keeps beyond that, on behalf of others.
const MOST_FOR_OTHERS: f32 = 20.0;
/// As many caches as this peer's are taken to be lost already, so that few holders never keep little.
const LOST: f32 = 2.0;
/// So many holders together keep room for the sessions of the largest. Fewer would have to stay half empty.
const HOLDERS_TO_SPARE_ONE: u16 = 3;

pub(super) fn percent(own: &Own) -> u8 {
    let (span, mine) = (own.advert.span, own.advert.cache_positions as f32);
    let holders =
        own.membership.serving().map(|advert| &**advert).filter(|advert| advert.span.overlaps(span));
    let supply = Supply::new(
        own.config.node.model.blocks,
        own.config.cache_positions,
        holders.chain([&*own.advert]).map(|advert| (advert.span, advert)),
    );
    // Where CPU is short each try takes longer, so a repair must find room in fewer.
    let caution = own.membership.strain.thrift().powf(0.25);
    let for_block = |block: &Block| {
        let all = block.cache.max(1.0);
        let fill = 1.0 - (block.free - LOST * mine) / all;
        let for_crowd = (USUAL * caution * (fill / CROWDED).powi(4))
            .min(USUAL + MOST_FOR_OTHERS * (1.0 - (LOST + 1.0) * mine / all).max(0.0).powi(4));
        let for_largest =
            if block.holders >= HOLDERS_TO_SPARE_ONE { (100.0 * block.largest / all).ceil() } else { 0.0 };
        for_crowd.max(for_largest.min(USUAL + MOST_FOR_OTHERS))
    };
    supply.of(span).iter().map(for_block).fold(LEAST, f32::max) as u8
}
