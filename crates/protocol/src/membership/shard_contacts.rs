//! A few peers of each other shard: whom to ask about it, and where to send the newcomers that belong there.

use std::sync::Arc;

use rand::seq::{IteratorRandom, SliceRandom};

use crate::{Advert, GossipEntry, NodeId, PeerState, Rng, Shard, Time};

/// When full, only a peer that comes in person displaces another. Were hearsay to, the few that happened to be copied
/// most would be copied more, and be sent every newcomer.
pub(crate) const CONTACTS_PER_SHARD: usize = 8;
/// When full, the one that was heard of first makes room.
const MOST: usize = 256;

/// In the order in which they were heard of, each with when its advert was issued.
#[derive(Default)]
pub(crate) struct ShardContacts(Vec<(Arc<Advert>, Time)>);

impl ShardContacts {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Takes word of a peer, in a swarm that has been halved `depth` times.
    pub fn hear(&mut self, advert: Arc<Advert>, issued: Time, silent: bool, is_first_hand: bool, depth: u8) {
        let id = advert.contact.id;
        if let Some(at) = self.0.iter().position(|(known, _)| known.contact.id == id) {
            if self.0[at].0.version > advert.version {
                return;
            }
            self.0.remove(at);
        }
        // Bootstrap nodes have callers enough.
        if silent || advert.state != PeerState::Serving || advert.span.is_empty() {
            return;
        }
        self.0.push((advert, issued));
        let shard = Shard::of(id, depth);
        let mut fellows = (0..self.0.len()).filter(|&at| shard.contains(self.0[at].0.contact.id));
        let first = fellows.next().unwrap_or(0);
        if fellows.count() >= CONTACTS_PER_SHARD {
            self.0.remove(if is_first_hand { first } else { self.0.len() - 1 });
        } else if self.0.len() > MOST {
            self.0.remove(0);
        }
    }

    pub fn forget(&mut self, id: NodeId) {
        self.0.retain(|(advert, _)| advert.contact.id != id);
    }

    /// Makes room for the fresh sample that a member of this shard has sent.
    pub fn forget_shard(&mut self, shard: Shard) {
        self.0.retain(|(advert, _)| !shard.contains(advert.contact.id));
    }

    pub fn expire(&mut self, now: Time) {
        self.0.retain(|&(_, issued)| now - issued < Advert::LIFETIME);
    }

    /// Gives up the peers of a shard that is no longer abroad.
    pub fn take(&mut self, now: Time, shard: Shard) -> Vec<GossipEntry> {
        let taken = self.0.extract_if(.., |(advert, _)| shard.contains(advert.contact.id));
        taken.map(|known| news(now, &known)).collect()
    }

    pub fn any(&self, rng: &mut Rng) -> Option<&Arc<Advert>> {
        self.0.iter().map(|(advert, _)| advert).choose(rng)
    }

    /// One peer from each shard, in random order.
    pub fn one_of_each(&self, now: Time, depth: u8, rng: &mut Rng) -> Vec<GossipEntry> {
        let mut chosen: Vec<_> = self.0.iter().collect();
        let shard = |known: &(Arc<Advert>, Time)| Shard::of(known.0.contact.id, depth);
        chosen.shuffle(rng);
        chosen.sort_by_key(|known| shard(known));
        chosen.dedup_by_key(|known| shard(known));
        chosen.shuffle(rng);
        chosen.into_iter().map(|known| news(now, known)).collect()
    }

    /// The peers whose ids begin most like `id`, in random order, if they do so more than `me`.
    pub fn nearest(&self, now: Time, id: NodeId, me: NodeId, depth: u8, rng: &mut Rng) -> Vec<GossipEntry> {
        let likeness = |other: NodeId| (other.short() ^ id.short()).leading_zeros().min(depth.into());
        let best = self.0.iter().map(|(advert, _)| likeness(advert.contact.id)).max();
        let best = best.filter(|&best| best > likeness(me));
        let nearest = self.0.iter().filter(|(advert, _)| Some(likeness(advert.contact.id)) == best);
        let mut nearest: Vec<GossipEntry> = nearest.map(|known| news(now, known)).collect();
        nearest.shuffle(rng);
        nearest
    }
}

fn news(now: Time, (advert, issued): &(Arc<Advert>, Time)) -> GossipEntry {
    GossipEntry { advert: advert.clone(), age_s: (now - *issued).as_secs_f32().ceil() as u8, silent: false }
}
