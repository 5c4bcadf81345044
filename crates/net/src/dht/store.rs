//! The cards that this node keeps for the DHT. A shelf is one Kademlia record, merged from many writers.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::iter::{Empty, empty};
use std::time::{Duration, Instant};

use libp2p::PeerId;
use libp2p::kad::store::{Error, RecordStore, Result};
use libp2p::kad::{ProviderRecord, Record, RecordKey};
use rand::seq::IteratorRandom;
use relay_model::ModelInfo;
use relay_protocol::{Card, Cell, NodeId, Shelf};
use rustc_hash::FxHashMap;

use super::signed::Signed;

/// A full shelf takes no new peers until some expire.
const MOST_KEPT: usize = 4096;

/// A node is near few shelves, in a swarm of any size. With so many it opens no more until some are empty.
const MOST_SHELVES: usize = 48;

/// A larger shelf answers with a random sample, which is plenty to pick a chain from.
pub const MOST_SENT: usize = 256;

/// The newest card of each peer, and when it expires by this node's clock.
#[derive(Default)]
pub struct Cards(FxHashMap<NodeId, (Signed, Instant)>);

impl Cards {
    pub fn insert(&mut self, signed: Signed, expires: Instant) {
        let full = self.0.len() >= MOST_KEPT;
        match self.0.get_mut(&signed.card.contact.id) {
            Some(kept) if (kept.0.card.version, kept.1) < (signed.card.version, expires) => {
                *kept = (signed, expires)
            }
            None if !full => drop(self.0.insert(signed.card.contact.id, (signed, expires))),
            _ => {}
        }
    }

    pub fn live(&self, now: Instant) -> impl Iterator<Item = &(Signed, Instant)> {
        self.0.values().filter(move |(_, expires)| *expires > now)
    }

    /// Each card goes with the seconds that it has left, so that copying never prolongs its life.
    pub fn encode(&self, now: Instant) -> Option<Vec<u8>> {
        let entries = self.live(now).map(|(signed, expires)| ((*expires - now).as_secs(), &signed.bytes[..]));
        let sample = entries.sample(&mut rand::rng(), MOST_SENT);
        (!sample.is_empty()).then(|| postcard::to_stdvec(&sample).expect("bytes always encode"))
    }

    /// Takes in the genuine cards of another node's answer.
    pub fn merge(&mut self, now: Instant, answer: &[u8], model: u64) {
        let entries: Vec<(u64, &[u8])> = postcard::from_bytes(answer).unwrap_or_default();
        for (seconds, bytes) in entries.into_iter().take(MOST_SENT) {
            if let Some(signed) = Signed::check(bytes).filter(|signed| signed.card.model == model) {
                self.insert(signed, now + Duration::from_secs(seconds).min(Card::LIFETIME));
            }
        }
    }
}

/// This node's part in one shelf.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Duty {
    /// Others are nearer the key, and get the writes. What is kept here would be an old, partial answer.
    None,
    /// It is near the key, but has yet to read what was written before it came.
    CatchingUp,
    Answering,
}

pub struct Replica {
    pub key: RecordKey,
    pub cards: Cards,
    pub duty: Duty,
}

/// The shelves of a swarm that is one cell, and those of smaller cells while it has cards for them.
pub struct Store {
    model: ModelInfo,
    replicas: BTreeMap<Shelf, Replica>,
}

impl Store {
    pub fn new(model: &ModelInfo) -> Store {
        let mut store = Store { model: model.clone(), replicas: BTreeMap::new() };
        for shelf in Shelf::all(Cell::ALL, model.blocks) {
            store.open(shelf);
        }
        store
    }

    pub fn key(&self, shelf: Shelf) -> RecordKey {
        RecordKey::new(&format!("{:016x}/{shelf}", self.model.id))
    }

    pub fn keeps(&self, shelf: Shelf) -> bool {
        self.replicas.contains_key(&shelf)
    }

    pub fn shelves(&self) -> Vec<Shelf> {
        self.replicas.keys().copied().collect()
    }

    /// Begins to keep a shelf, unless it does already or has no room.
    pub fn open(&mut self, shelf: Shelf) -> Option<&mut Replica> {
        if self.replicas.len() < MOST_SHELVES && !self.keeps(shelf) {
            let replica = Replica { key: self.key(shelf), cards: Cards::default(), duty: Duty::None };
            self.replicas.insert(shelf, replica);
        }
        self.replicas.get_mut(&shelf)
    }

    /// The shelf under `key`, if it is one of a cell that `writer` is in.
    pub fn shelf_of(&self, key: &RecordKey, writer: NodeId) -> Option<Shelf> {
        Shelf::open_to(writer, self.model.blocks).find(|&shelf| self.key(shelf) == *key)
    }

    pub fn expire(&mut self, now: Instant) {
        self.replicas.retain(|shelf, replica| {
            replica.cards.0.retain(|_, (_, expires)| *expires > now);
            shelf.cell == Cell::ALL || !replica.cards.0.is_empty()
        });
    }
}

/// Kademlia only reads. Writes are filtered out to [`Dht`](super::Dht), which knows who made them.
impl RecordStore for Store {
    type RecordsIter<'a> = Empty<Cow<'a, Record>>;
    type ProvidedIter<'a> = Empty<Cow<'a, ProviderRecord>>;

    fn get(&self, key: &RecordKey) -> Option<Cow<'_, Record>> {
        let replica =
            self.replicas.values().find(|replica| replica.key == *key && replica.duty == Duty::Answering)?;
        Some(Cow::Owned(Record::new(key.clone(), replica.cards.encode(Instant::now())?)))
    }

    fn put(&mut self, _: Record) -> Result<()> {
        Err(Error::MaxRecords)
    }

    fn remove(&mut self, _: &RecordKey) {}

    fn records(&self) -> Self::RecordsIter<'_> {
        empty()
    }

    fn add_provider(&mut self, _: ProviderRecord) -> Result<()> {
        Err(Error::MaxProvidedKeys)
    }

    fn providers(&self, _: &RecordKey) -> Vec<ProviderRecord> {
        Vec::new()
    }

    fn provided(&self) -> Self::ProvidedIter<'_> {
        empty()
    }

    fn remove_provider(&mut self, _: &RecordKey, _: &PeerId) {}
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use relay_model::{Model, ModelSpec};
    use relay_protocol::{Address, Holding, Peer, PeerConfig, Time};

    use super::*;
    use crate::NodeOptions;

    fn signed() -> Signed {
        let options = NodeOptions::new(Arc::new(Model::open(&ModelSpec::Hashed(8)).unwrap()), Vec::new());
        let config = PeerConfig {
            node: options.config(),
            address: Address("127.0.0.1:1".into()),
            holding: Holding::Any(0),
            cache_positions: 1,
            cost: Default::default(),
            started_ms: 0,
        };
        Signed::new(&options.identity, Peer::new(Time::ZERO, config).card().clone())
    }

    #[test]
    fn a_copied_card_expires_with_the_original() {
        let (start, signed, second) = (Instant::now(), signed(), Duration::from_secs(1));
        let (mut original, mut copy) = (Cards::default(), Cards::default());
        original.insert(signed.clone(), start + 100 * second);
        let later = start + 60 * second;
        copy.merge(later, &original.encode(later).unwrap(), signed.card.model);
        assert_eq!([99, 100].map(|at| copy.live(start + at * second).count()), [1, 0]);
    }

    #[test]
    fn no_byte_of_a_card_can_be_changed_even_once_it_is_known() {
        let bytes = signed().bytes;
        assert!(Signed::check(&bytes).is_some());
        for at in 0..bytes.len() {
            let mut forged = bytes.to_vec();
            forged[at] ^= 1;
            assert!(Signed::check(&forged).is_none());
        }
    }
}
