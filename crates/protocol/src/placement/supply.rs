//! How much cache the holders of each block have, and how much of it the sessions want.
//!
//! Where a block has a handful of holders, one of them may have half its cache. The sessions outlive that peer only
//! if they fit in the rest.

use crate::{Advert, Span};

/// A block is short once its sessions would fill this share of what its largest holder would leave.
const TIGHT: f32 = 0.55;
/// Where no holder has this share, the loss of one is covered by everybody's headroom.
const NOTABLE_SHARE: f32 = 0.15;
/// At least this share of a block's cache is counted on, or one session would make a lone holder short.
const LEAST_LEFT: f32 = 0.25;
/// No advert counts for more than this many of the counting peer's own cache, so that a boast cannot herd the swarm.
const MOST_BELIEVED: f32 = 8.0;

pub(crate) struct Supply {
    blocks: Vec<Block>,
}

/// In positions, of all its holders together.
#[derive(Clone, Copy, Default)]
pub(crate) struct Block {
    pub holders: u16,
    pub cache: f32,
    pub free: f32,
    /// The cache of the holder that has most.
    pub largest: f32,
}

impl Supply {
    /// As a peer with `own_cache` positions sees it, from each holder's advert and the span that it is counted in.
    pub fn new<'a>(blocks: u16, own_cache: u32, peers: impl Iterator<Item = (Span, &'a Advert)>) -> Supply {
        let mut blocks = vec![Block::default(); blocks.into()];
        for (span, advert) in peers {
            let cache = (advert.cache_positions as f32).min(MOST_BELIEVED * own_cache as f32);
            let free = if advert.load.sessions == 0 { cache } else { cache * (1.0 - advert.fill()) };
            for block in &mut blocks[span.indices()] {
                block.holders += 1;
                (block.cache, block.free) = (block.cache + cache, block.free + free);
                block.largest = block.largest.max(cache);
            }
        }
        Supply { blocks }
    }

    pub fn of(&self, span: Span) -> &[Block] {
        &self.blocks[span.indices()]
    }

    /// For each block, how far it is from doing without its largest holder: 0 if it easily could, and under 4.
    pub fn shortages(&self) -> impl Iterator<Item = f32> {
        // Every session passes every block, so they all have the same demand. Adverts overstate it, each by its fullest.
        let mut taken: Vec<f32> = self.blocks.iter().map(|block| block.cache - block.free).collect();
        let demand = *taken.select_nth_unstable_by(self.blocks.len() / 4, f32::total_cmp).1;
        self.blocks.iter().map(move |block| {
            let left = (block.cache - block.largest).max(LEAST_LEFT * block.cache).max(LEAST_LEFT * demand);
            let hangs_on_one = block.largest >= NOTABLE_SHARE * block.cache;
            if hangs_on_one { (demand / left.max(1.0) - TIGHT).max(0.0) } else { 0.0 }
        })
    }
}
