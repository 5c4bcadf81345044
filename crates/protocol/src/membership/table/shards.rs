//! The table holds all of this node's shard, and *outsiders* from other shards for blocks that are short there.

use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use rand::seq::IteratorRandom;

use super::{Entry, Membership};
use crate::membership::advert::Origin;
use crate::membership::shard_contacts::ShardContact;
use crate::placement::blocks_with_fewer;
use crate::{Advert, NodeId, PeerState, Rng, Shard, Span, Time};

/// A block with fewer holders is *thin*: one fault may leave it with no holder, or with no room.
const ENOUGH_HOLDERS: u16 = 4;
/// A peer that is down still counts towards the size of its shard for this long, so that a short cut merges no shards.
const SHARD_GRACE: Duration = Duration::from_secs(120);
/// How long other shards may take to name their holders.
const OUTSIDER_SEARCH: Duration = Duration::from_secs(5);

impl Membership {
    pub(in crate::membership) fn shard(&self) -> Shard {
        self.shard
    }

    /// The live peers of this node's own shard.
    pub(in crate::membership) fn members(&self) -> impl Iterator<Item = &Arc<Advert>> {
        self.entries_of(self.shard).filter(|(_, entry)| entry.is_live()).map(|(_, entry)| &entry.advert)
    }

    /// The live peers among which this node takes its place. Outsiders are known only while a block is thin, so they make the thinnest
    /// blocks look the best held. They count only if the shard's own peers are too few to hold the model twice.
    pub(crate) fn fellows(&self) -> impl Iterator<Item = &Arc<Advert>> {
        let free: u32 = self.members().filter(|it| !it.pinned).map(|it| u32::from(it.span.len())).sum();
        let needs_outsiders = free < 2 * u32::from(self.blocks);
        self.live().filter(move |it| needs_outsiders || self.shard.contains(it.contact.id))
    }

    /// The nearest of `choices` random members that pass `test`.
    pub(in crate::membership) fn near_member(
        &self,
        choices: usize,
        test: impl Fn(&Advert) -> bool,
        rng: &mut Rng,
    ) -> Option<&Arc<Advert>> {
        let sample = self.members().filter(|advert| test(advert)).sample(rng, choices);
        // Noise breaks ties, since a sample of a small swarm always comes in the same order.
        let distance =
            |advert: &Advert| self.round_trip(advert.contact.id).mul_f32(rng.random_range(1.0..1.5));
        let distances: Vec<_> = sample.iter().map(|advert| &***advert).map(distance).collect();
        sample.into_iter().zip(distances).min_by_key(|&(_, distance)| distance).map(|(advert, _)| advert)
    }

    /// One contact in each other shard, in random order, and a near one where that is known.
    pub(in crate::membership) fn contact_per_shard(&self, rng: &mut Rng) -> Vec<&ShardContact> {
        self.shard_contacts.one_per_shard(self.shard.depth(), self.near_round_trip(), rng)
    }

    pub(in crate::membership) fn entries_of(&self, shard: Shard) -> impl Iterator<Item = (&NodeId, &Entry)> {
        self.entries.iter().filter(move |&(&id, _)| shard.contains(id))
    }

    /// How many peers `shard` has, counting those that have only just gone.
    pub(in crate::membership) fn size_of(&self, now: Time, shard: Shard) -> usize {
        let counts =
            |entry: &Entry| entry.is_live() || now - entry.down_since.unwrap_or(entry.issued) < SHARD_GRACE;
        self.entries_of(shard).filter(|(_, entry)| counts(entry)).count()
    }

    /// Makes this node's shard the one it has in a swarm that was halved `depth` times.
    pub(in crate::membership) fn set_depth(&mut self, now: Time, depth: u8) {
        if depth != self.shard.depth() {
            self.shard = Shard::of(self.me, depth);
            for gossip in self.shard_contacts.take(now, self.shard) {
                self.merge(now, gossip, Origin::Gossip);
            }
        }
    }

    /// Drops the outsiders that hold none of the blocks in `thin`. Some remain as contacts in their shards.
    pub(in crate::membership) fn drop_outsiders(&mut self, thin: &[Span]) {
        let shard = self.shard;
        let is_needed = |entry: &Entry| thin.iter().any(|span| span.overlaps(entry.advert.span));
        for (_, entry) in self.entries.extract_if(|&id, entry| !shard.contains(id) && !is_needed(entry)) {
            self.shard_contacts.offer(
                &entry.advert,
                entry.issued,
                entry.is_serving(),
                Origin::Gossip,
                shard.depth(),
            );
        }
    }

    /// Takes in any outsider that holds some of `span`, for as long as other shards may take to answer.
    pub(in crate::membership) fn seek_outsiders(&mut self, now: Time, span: Span) {
        self.sought = (span, now + OUTSIDER_SEARCH);
    }

    /// The runs of blocks that are thin in this node's own shard.
    pub(in crate::membership) fn thin_blocks(&self) -> Vec<Span> {
        let serving = self.members().filter(|advert| advert.state == PeerState::Serving);
        blocks_with_fewer(ENOUGH_HOLDERS, Span::new(0, self.blocks), serving.map(|advert| advert.span))
    }

    pub(super) fn needs_outsider(&self, now: Time, advert: &Advert) -> bool {
        let is_thin_among = |holders: &mut dyn Iterator<Item = &Arc<Advert>>| {
            !blocks_with_fewer(ENOUGH_HOLDERS, advert.span, holders.map(|holder| holder.span)).is_empty()
        };
        match advert.state {
            _ if now < self.sought.1 && self.sought.0.overlaps(advert.span) => true,
            PeerState::Serving => is_thin_among(&mut self.serving()),
            // While a swarm starts nobody serves yet, so a loading peer is compared with the others that load.
            PeerState::Loading | PeerState::Returning | PeerState::Draining => {
                is_thin_among(&mut self.live())
            }
            PeerState::Gone => false,
        }
    }
}
