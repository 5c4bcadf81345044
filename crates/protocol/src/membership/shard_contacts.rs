//! A few contacts in each other shard: whom to ask about its holders, and where to redirect the nodes that belong there.

use std::sync::Arc;

use rand::seq::SliceRandom;

use super::table::Origin;
use crate::limits::ADVERT_LIFETIME;
use crate::{Advert, Coordinates, GossipEntry, NodeId, Rng, Shard, Time};

/// When a shard has this many contacts, only a peer that comes in person displaces one. If gossip could, the peers
/// that happened to be copied most would be copied even more, and every newcomer would be redirected to them.
pub(super) const CONTACTS_PER_SHARD: usize = 8;
/// The bound over all shards. Beyond it the oldest contact is dropped.
const MAX_CONTACTS: usize = 256;

/// Adverts and when each was issued, in the order in which they arrived.
#[derive(Default)]
pub(super) struct ShardContacts(Vec<(Arc<Advert>, Time)>);

impl ShardContacts {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Considers a peer of another shard as a contact, in a swarm that was halved `depth` times.
    pub fn offer(&mut self, advert: &Arc<Advert>, issued: Time, is_serving: bool, origin: Origin, depth: u8) {
        let id = advert.contact.id;
        if let Some(at) = self.0.iter().position(|(known, _)| known.contact.id == id) {
            if self.0[at].0.version > advert.version {
                return;
            }
            self.0.remove(at);
        }
        // A peer without blocks is a bootstrap node, which has callers enough.
        if !is_serving || advert.span.is_empty() {
            return;
        }
        self.0.push((advert.clone(), issued));
        let shard = Shard::of(id, depth);
        let mut same_shard = (0..self.0.len()).filter(|&at| shard.contains(self.0[at].0.contact.id));
        let oldest = same_shard.next().unwrap_or(0);
        if same_shard.count() >= CONTACTS_PER_SHARD {
            self.0.remove(if origin == Origin::FirstHand { oldest } else { self.0.len() - 1 });
        } else if self.0.len() > MAX_CONTACTS {
            self.0.remove(0);
        }
    }

    pub fn forget(&mut self, id: NodeId) {
        self.0.retain(|(advert, _)| advert.contact.id != id);
    }

    /// Makes room for the fresh sample that a member of `shard` has sent.
    pub fn forget_shard(&mut self, shard: Shard) {
        self.0.retain(|(advert, _)| !shard.contains(advert.contact.id));
    }

    pub fn expire(&mut self, now: Time) {
        self.0.retain(|&(_, issued)| now - issued < ADVERT_LIFETIME);
    }

    /// Removes and returns the contacts in `shard`, which has become this node's own.
    pub fn take(&mut self, now: Time, shard: Shard) -> Vec<GossipEntry> {
        let taken = self.0.extract_if(.., |(advert, _)| shard.contains(advert.contact.id));
        taken.map(|contact| to_gossip(now, &contact)).collect()
    }

    /// From each shard, the contact that is nearest to `near`. The shards come in random order.
    ///
    /// A near contact answers sooner, knows the holders that are near, and can be reached when a region is cut off.
    pub fn one_per_shard(
        &self,
        now: Time,
        depth: u8,
        near: Option<Coordinates>,
        rng: &mut Rng,
    ) -> Vec<GossipEntry> {
        let shard = |contact: &(Arc<Advert>, Time)| Shard::of(contact.0.contact.id, depth);
        let mut chosen: Vec<_> = self.0.iter().collect();
        chosen.shuffle(rng);
        chosen.sort_by_key(|contact| {
            (shard(contact), Coordinates::round_trip_ms(near, contact.0.coordinates) as u32)
        });
        chosen.dedup_by_key(|contact| shard(contact));
        chosen.shuffle(rng);
        chosen.into_iter().map(|contact| to_gossip(now, contact)).collect()
    }

    /// The contacts whose ids share the longest prefix with `id`, in random order, if it is longer than that of `me`.
    pub fn towards(&self, now: Time, id: NodeId, me: NodeId, depth: u8, rng: &mut Rng) -> Vec<GossipEntry> {
        let shared_bits = |other: NodeId| (other.short() ^ id.short()).leading_zeros().min(depth.into());
        let best = self.0.iter().map(|(advert, _)| shared_bits(advert.contact.id)).max();
        let best = best.filter(|&best| best > shared_bits(me));
        let closest = self.0.iter().filter(|(advert, _)| Some(shared_bits(advert.contact.id)) == best);
        let mut closest: Vec<_> = closest.map(|contact| to_gossip(now, contact)).collect();
        closest.shuffle(rng);
        closest
    }
}

fn to_gossip(now: Time, (advert, issued): &(Arc<Advert>, Time)) -> GossipEntry {
    GossipEntry::aged(advert.clone(), now - *issued)
}
