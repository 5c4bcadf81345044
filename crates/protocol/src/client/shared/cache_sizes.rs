//! How long a session the swarm's KV caches could hold, going by their adverts.

use super::Shared;
use crate::routing::holes;
use crate::{NodeId, Span};

impl Shared {
    /// The smallest of the largest KV caches of each of `blocks`, and where that is, if all have holders and it lacks
    /// room for `positions`. Peers that are silent count, as they may be back.
    pub fn too_small_cache(&self, blocks: Span, positions: u32) -> Option<(u32, Span)> {
        let mut largest = vec![0; usize::from(blocks.end)];
        let mut short_blocks = blocks.len();
        for advert in self.discovery.membership().possible_holders(blocks) {
            for most in &mut largest[advert.span.intersect(blocks).indices()] {
                short_blocks -= u16::from(*most < positions && positions <= advert.cache_positions);
                *most = advert.cache_positions.max(*most);
            }
            if short_blocks == 0 {
                return None;
            }
        }
        let least = *largest.iter().min().filter(|&&least| least > 0 && !self.discovery.is_refreshing())?;
        let roomier = blocks.blocks().filter(|&block| largest[usize::from(block)] > least);
        Some((least, holes(blocks, roomier.map(|block| Span::new(block, block + 1)))[0]))
    }

    /// The most positions for which each of `blocks` has `count` holders that answer, if they were idle. None if some has fewer holders.
    /// Only those count that `may_serve`. In `shared_blocks` one holder stands for all of them.
    pub fn most_room(
        &self,
        blocks: Span,
        count: usize,
        shared_blocks: &[Span],
        may_serve: impl Fn(NodeId) -> bool,
    ) -> Option<u32> {
        let mut caches = vec![Vec::new(); usize::from(blocks.end)];
        for advert in self.discovery.membership().holders(blocks) {
            if !self.detector.is_suspect(advert.contact.id) && may_serve(advert.contact.id) {
                let held = &mut caches[advert.span.intersect(blocks).indices()];
                held.iter_mut().for_each(|caches| caches.push(advert.cache_positions));
            }
        }
        for block in shared_blocks.iter().flat_map(|span| span.indices()) {
            caches[block] = vec![caches[block].iter().max()? / count as u32; count];
        }
        let nth_largest = |caches: &mut Vec<u32>| {
            let nth = caches.len().checked_sub(count)?;
            Some(*caches.select_nth_unstable(nth).1)
        };
        caches[blocks.indices()].iter_mut().map(nth_largest).min().flatten()
    }
}
