//! How far a view reaches: all of its node's shard, and foreigners from others for the blocks that are short there.

use std::sync::Arc;
use std::time::Duration;

use super::table::{Entry, Membership};
use crate::route::holes;
use crate::{Advert, NodeId, PeerState, Shard, Span, Time};

/// A block with fewer is thin: one fault may leave it with none, or with no room.
const ENOUGH_HOLDERS: u16 = 4;
/// Long enough for other shards to answer.
const SOUGHT_FOR: Duration = Duration::from_secs(3);

impl Membership {
    pub fn shard(&self) -> Shard {
        self.shard
    }

    /// The peers of its own shard that are believed to be there.
    pub fn members(&self) -> impl Iterator<Item = &Arc<Advert>> {
        self.live().filter(|advert| self.shard.contains(advert.contact.id))
    }

    /// The entries of one shard. Going by ids alone spares a look at each advert.
    pub fn entries_of(&self, shard: Shard) -> impl Iterator<Item = (&NodeId, &Entry)> {
        self.entries.iter().filter(move |&(&id, _)| shard.contains(id))
    }

    /// Makes its shard that of a swarm halved `depth` times. Adverts that are then foreign stay until they expire.
    pub fn set_depth(&mut self, now: Time, depth: u8) {
        if depth != self.shard.depth() {
            self.shard = Shard::of(self.me, depth);
            for news in self.shard_contacts.take(now, self.shard) {
                self.hear(now, news);
            }
        }
    }

    /// Keeps no more than signposts of the peers outside its shard, unless they hold blocks that are `thin`.
    pub fn dismiss_foreigners(&mut self, thin: &[Span]) {
        let shard = self.shard;
        let is_needed = |entry: &Entry| thin.iter().any(|span| span.overlaps(entry.advert.span));
        for (_, entry) in self.entries.extract_if(|&id, entry| !shard.contains(id) && !is_needed(entry)) {
            self.shard_contacts.hear(entry.advert, entry.issued, entry.silent, false, shard.depth());
        }
    }

    /// Before the adverts of an answer are heard. Those of another shard's member replace the signposts to it.
    pub fn on_surveyed(&mut self, from: NodeId) {
        if !self.shard.contains(from) {
            self.shard_contacts.forget_shard(Shard::of(from, self.shard.depth()));
        }
    }

    /// For a moment, takes as a foreigner any holder of these blocks.
    pub fn seek(&mut self, now: Time, span: Span) {
        self.sought = (span, now + SOUGHT_FOR);
    }

    /// The runs of blocks that have too few holders in its own shard.
    pub fn thin_blocks(&self) -> Vec<Span> {
        let members = self.serving().filter(|advert| self.shard.contains(advert.contact.id));
        thin(Span::new(0, self.blocks), members)
    }

    /// Whether a peer of another shard is worth a place among the entries.
    pub(crate) fn wants_foreigner(&self, now: Time, advert: &Advert) -> bool {
        if now < self.sought.1 && self.sought.0.overlaps(advert.span) {
            return true;
        }
        // While a swarm starts and nobody serves yet, every block is thin, and all who load would be let in.
        match advert.state {
            PeerState::Serving => !thin(advert.span, self.serving()).is_empty(),
            PeerState::Loading | PeerState::Draining => !thin(advert.span, self.live()).is_empty(),
            PeerState::Gone => false,
        }
    }
}

/// The runs of blocks in `within` that too few of `adverts` hold. As a rule a few adverts show that there are none.
fn thin<'a>(within: Span, mut adverts: impl Iterator<Item = &'a Arc<Advert>>) -> Vec<Span> {
    let mut wanted = vec![ENOUGH_HOLDERS; within.end.into()];
    let mut wanted_in_all = u32::from(ENOUGH_HOLDERS) * u32::from(within.len());
    while wanted_in_all > 0 {
        let Some(advert) = adverts.next() else {
            let held = within.blocks().filter(|&block| wanted[usize::from(block)] == 0);
            return holes(within, held.map(|block| Span::new(block, block + 1)));
        };
        for block in advert.span.intersect(within).indices() {
            wanted_in_all -= u32::from(wanted[block] > 0);
            wanted[block] = wanted[block].saturating_sub(1);
        }
    }
    Vec::new()
}
