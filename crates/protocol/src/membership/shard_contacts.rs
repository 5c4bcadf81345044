//! A few contacts in each other shard: whom to ask about its holders, and where to redirect the nodes that belong there.
//!
//! Peers measure the round trips to their contacts, and keep the nearest one of each shard. When a region is cut off,
//! those are the contacts that still answer. Coordinates would not do for this, since each shard fits its own, and they
//! agree only after a long time.

use std::sync::Arc;
use std::time::Duration;

use rand::seq::SliceRandom;

use super::advert::Origin;
use crate::limits::ADVERT_LIFETIME;
use crate::{Advert, Contact, GossipEntry, NodeId, Rng, Shard, Time};

/// When a shard has this many contacts, only a peer that comes in person displaces one. If gossip could, the peers
/// that happened to be copied most would be copied even more, and every newcomer would be redirected to them.
pub(super) const CONTACTS_PER_SHARD: usize = 8;
/// The bound over all shards. Beyond it the oldest contact is dropped.
const MAX_CONTACTS: usize = 256;

/// In the order in which they arrived.
#[derive(Default)]
pub(super) struct ShardContacts(Vec<ShardContact>);

pub(super) struct ShardContact {
    pub advert: Arc<Advert>,
    pub issued: Time,
    /// The shortest that this node has measured.
    pub round_trip: Option<Duration>,
}

impl ShardContact {
    pub fn to_gossip(&self, now: Time) -> GossipEntry {
        GossipEntry::aged(self.advert.clone(), now - self.issued)
    }

    fn id(&self) -> NodeId {
        self.advert.contact.id
    }
}

impl ShardContacts {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// The latest first.
    pub fn all(&self) -> impl Iterator<Item = &Contact> {
        self.0.iter().rev().map(|contact| &contact.advert.contact)
    }

    /// Considers a peer of another shard as a contact, in a swarm that was halved `depth` times.
    pub fn offer(&mut self, advert: &Arc<Advert>, issued: Time, is_serving: bool, origin: Origin, depth: u8) {
        let known = self.0.iter().position(|known| known.id() == advert.contact.id);
        if known.is_some_and(|at| self.0[at].advert.version > advert.version) {
            return;
        }
        let round_trip = known.and_then(|at| self.0.remove(at).round_trip);
        // A peer without blocks is a bootstrap node, which has callers enough.
        if !is_serving || advert.span.is_empty() {
            return;
        }
        let shard = Shard::of(advert.contact.id, depth);
        if self.of(shard).count() >= CONTACTS_PER_SHARD {
            if origin != Origin::FirstHand {
                return;
            }
            let nearest = self.nearest_in(shard);
            let oldest = self.of(shard).map(ShardContact::id).find(|&id| Some(id) != nearest);
            oldest.into_iter().for_each(|id| self.forget(id));
        } else if self.0.len() >= MAX_CONTACTS {
            self.0.remove(0);
        }
        self.0.push(ShardContact { advert: advert.clone(), issued, round_trip });
    }

    /// Notes the round trip of a ping. True if `id` is a contact and this was the first, which may have included a dial.
    pub fn record_ping(&mut self, id: NodeId, took: Duration) -> bool {
        let Some(contact) = self.0.iter_mut().find(|contact| contact.id() == id) else { return false };
        contact.round_trip.replace(contact.round_trip.map_or(took, |old| old.min(took))).is_none()
    }

    /// The contact in `shard` with the shortest measured round trip.
    pub fn nearest_in(&self, shard: Shard) -> Option<NodeId> {
        self.of(shard).filter_map(|contact| Some((contact.round_trip?, contact.id()))).min().map(|(_, id)| id)
    }

    /// The contacts in `shard` that have not been pinged, unless one is known to be `near`.
    pub fn worth_measuring(&self, shard: Shard, near: Duration) -> Vec<Contact> {
        let has_near = self.of(shard).any(|contact| contact.round_trip.is_some_and(|it| it <= near));
        let unmeasured = self.of(shard).filter(|contact| !has_near && contact.round_trip.is_none());
        unmeasured.map(|contact| contact.advert.contact.clone()).collect()
    }

    pub fn forget(&mut self, id: NodeId) {
        self.0.retain(|contact| contact.id() != id);
    }

    /// Makes room for the fresh sample that a member of `shard` has sent. The nearest contact stays.
    pub fn thin_out(&mut self, shard: Shard) {
        let nearest = self.nearest_in(shard);
        self.0.retain(|contact| !shard.contains(contact.id()) || Some(contact.id()) == nearest);
    }

    pub fn expire(&mut self, now: Time) {
        self.0.retain(|contact| now - contact.issued < ADVERT_LIFETIME);
    }

    /// Removes and returns the contacts in `shard`, which has become this node's own.
    pub fn take(&mut self, now: Time, shard: Shard) -> Vec<GossipEntry> {
        let taken = self.0.extract_if(.., |contact| shard.contains(contact.id()));
        taken.map(|contact| contact.to_gossip(now)).collect()
    }

    /// One contact from each shard, in random order: one that was measured to be `near`, or else any.
    pub fn one_per_shard(&self, depth: u8, near: Duration, rng: &mut Rng) -> Vec<&ShardContact> {
        let mut preferred: Vec<_> = self.0.iter().collect();
        preferred.shuffle(rng);
        preferred.sort_by_key(|contact| contact.round_trip.is_none_or(|it| it > near));
        first_per_shard(preferred, depth, rng)
    }

    /// The latest contact from each shard, in random order. A client measures no contacts, but its latest are the near
    /// contacts of the peer that has just answered it.
    pub fn latest_per_shard(&self, depth: u8, rng: &mut Rng) -> Vec<&ShardContact> {
        first_per_shard(self.0.iter().rev().collect(), depth, rng)
    }

    /// The contacts whose ids share the longest prefix with `id`, in random order, if it is longer than that of `me`.
    pub fn towards(&self, now: Time, id: NodeId, me: NodeId, depth: u8, rng: &mut Rng) -> Vec<GossipEntry> {
        let shared_bits = |other: NodeId| (other.short() ^ id.short()).leading_zeros().min(depth.into());
        let best = self.0.iter().map(|contact| shared_bits(contact.id())).max();
        let best = best.filter(|&best| best > shared_bits(me));
        let closest = self.0.iter().filter(|contact| Some(shared_bits(contact.id())) == best);
        let mut closest: Vec<_> = closest.map(|contact| contact.to_gossip(now)).collect();
        closest.shuffle(rng);
        closest
    }

    fn of(&self, shard: Shard) -> impl Iterator<Item = &ShardContact> {
        self.0.iter().filter(move |contact| shard.contains(contact.id()))
    }
}

fn first_per_shard<'a>(
    mut contacts: Vec<&'a ShardContact>,
    depth: u8,
    rng: &mut Rng,
) -> Vec<&'a ShardContact> {
    contacts.sort_by_key(|contact| Shard::of(contact.id(), depth));
    contacts.dedup_by_key(|contact| Shard::of(contact.id(), depth));
    contacts.shuffle(rng);
    contacts
}
