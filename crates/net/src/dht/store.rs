//! The adverts that this node keeps for the DHT. A DHT key is one Kademlia record, merged from many writers.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::iter::{Empty, empty};
use std::time::{Duration, Instant};

use libp2p::PeerId;
use libp2p::kad::store::{Error, RecordStore, Result};
use libp2p::kad::{ProviderRecord, Record, RecordKey};
use rand::seq::SliceRandom;
use relay_model::ModelInfo;
use relay_protocol::{DHT_LIFETIME, DhtKey, NodeId, Shard, SourceIp};
use rustc_hash::FxHashMap;

use super::signed::Signed;
use crate::settings::MOST_SENT;

/// The most adverts under one key. Beyond it, the IP address that wrote the most loses one.
const MOST_KEPT: usize = 4096;

/// A node is a replica of few keys, in a swarm of any size. With this many it opens no more until some are empty.
const MOST_DHT_KEYS: usize = 48;

/// The newest advert of each peer, and when it expires by this node's clock.
#[derive(Default)]
pub struct Adverts(FxHashMap<NodeId, (Signed, Instant)>);

impl Adverts {
    pub fn insert(&mut self, signed: Signed, expires: Instant) {
        let full = self.0.len() >= MOST_KEPT
            && !self.0.contains_key(&signed.advert.contact.id)
            && !self.make_way(signed.source);
        match self.0.get_mut(&signed.advert.contact.id) {
            Some(kept) if (kept.0.advert.version, kept.1) < (signed.advert.version, expires) => {
                *kept = (signed, expires)
            }
            None if !full => drop(self.0.insert(signed.advert.contact.id, (signed, expires))),
            _ => {}
        }
    }

    pub fn live(&self, now: Instant) -> impl Iterator<Item = &(Signed, Instant)> {
        self.0.values().filter(move |(_, expires)| *expires > now)
    }

    /// Each advert goes with the seconds that it has left, so that copying never prolongs its life.
    pub fn encode(&self, now: Instant) -> Option<Vec<u8>> {
        let (mut live, mut turns) =
            (self.live(now).collect::<Vec<_>>(), FxHashMap::<SourceIp, u32>::default());
        live.shuffle(&mut rand::rng());
        live.sort_by_cached_key(|(signed, _)| {
            *turns.entry(signed.source).and_modify(|turn| *turn += 1).or_default()
        });
        let entries =
            live.into_iter().map(|(signed, expires)| ((*expires - now).as_secs(), &signed.bytes[..]));
        let sample: Vec<_> = entries.take(MOST_SENT).collect();
        (!sample.is_empty()).then(|| postcard::to_stdvec(&sample).expect("bytes always encode"))
    }

    /// Takes in the genuine adverts of another node's answer.
    pub fn merge(&mut self, now: Instant, answer: &[u8], model: u64) {
        let entries: Vec<(u64, &[u8])> = postcard::from_bytes(answer).unwrap_or_default();
        for (seconds, bytes) in entries.into_iter().take(MOST_SENT) {
            if let Some(signed) = Signed::check(bytes).filter(|signed| signed.advert.model == model) {
                self.insert(signed, now + Duration::from_secs(seconds).min(DHT_LIFETIME));
            }
        }
    }

    /// Drops an advert of the address that has the most, unless `source` would then have as many.
    fn make_way(&mut self, source: SourceIp) -> bool {
        let mut counts = FxHashMap::<SourceIp, usize>::default();
        self.0.values().for_each(|(signed, _)| *counts.entry(signed.source).or_default() += 1);
        let biggest = self.0.iter().map(|(&id, (signed, _))| (counts[&signed.source], id)).max();
        let has_more = |&(count, _): &(usize, NodeId)| count > counts.get(&source).unwrap_or(&0) + 1;
        biggest.filter(has_more).is_some_and(|(_, id)| self.0.remove(&id).is_some())
    }
}

/// Whether this node is a replica of a key.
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
    pub adverts: Adverts,
    pub duty: Duty,
}

/// The DHT keys of a swarm that is one shard, and those of smaller shards while it has adverts for them.
pub struct Store {
    model: ModelInfo,
    replicas: BTreeMap<DhtKey, Replica>,
}

impl Store {
    pub fn new(model: &ModelInfo) -> Store {
        let mut store = Store { model: model.clone(), replicas: BTreeMap::new() };
        for dht_key in DhtKey::all(Shard::ALL, model.blocks) {
            store.open(dht_key);
        }
        store
    }

    pub fn key(&self, dht_key: DhtKey) -> RecordKey {
        RecordKey::new(&format!("{:016x}/{dht_key}", self.model.id))
    }

    pub fn keeps(&self, dht_key: DhtKey) -> bool {
        self.replicas.contains_key(&dht_key)
    }

    pub fn dht_keys(&self) -> Vec<DhtKey> {
        self.replicas.keys().copied().collect()
    }

    /// Begins to keep a DHT key, unless it does already or has no room.
    pub fn open(&mut self, dht_key: DhtKey) -> Option<&mut Replica> {
        if self.replicas.len() < MOST_DHT_KEYS && !self.keeps(dht_key) {
            let replica = Replica { key: self.key(dht_key), adverts: Adverts::default(), duty: Duty::None };
            self.replicas.insert(dht_key, replica);
        }
        self.replicas.get_mut(&dht_key)
    }

    /// The DHT key under `key`, if it is one of a shard that `writer` is in.
    pub fn dht_key_of(&self, key: &RecordKey, writer: NodeId) -> Option<DhtKey> {
        DhtKey::open_to(writer, self.model.blocks).find(|&dht_key| self.key(dht_key) == *key)
    }

    pub fn expire(&mut self, now: Instant) {
        self.replicas.retain(|dht_key, replica| {
            replica.adverts.0.retain(|_, (_, expires)| *expires > now);
            dht_key.shard == Shard::ALL || !replica.adverts.0.is_empty()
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
        Some(Cow::Owned(Record::new(key.clone(), replica.adverts.encode(Instant::now())?)))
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
    use relay_protocol::Advert;

    use std::sync::Arc;

    use relay_model::{Model, ModelSpec};
    use relay_protocol::{Address, Holding, Peer, PeerConfig, Time};

    use super::*;
    use crate::NodeOptions;
    use crate::clock_offset::unix_s;

    fn signed() -> Signed {
        signed_at(unix_s())
    }

    fn signed_at(signed_s: u64) -> Signed {
        let options = NodeOptions::new(Arc::new(Model::open(&ModelSpec::Hashed(8)).unwrap()), Vec::new());
        let config = PeerConfig {
            node: options.config(),
            address: Address("127.0.0.1:1".into()),
            holding: Holding::Any(0),
            cache_positions: 1,
            cost: Default::default(),
            stride: 1,
            started_ms: 0,
            has_run_before: false,
        };
        Signed::dated(&options.identity, Peer::new(Time::ZERO, config).advert().clone(), signed_s)
    }

    #[test]
    fn a_copied_advert_expires_with_the_original() {
        let (start, signed, second) = (Instant::now(), signed(), Duration::from_secs(1));
        let (mut original, mut copy) = (Adverts::default(), Adverts::default());
        original.insert(signed.clone(), start + 100 * second);
        let later = start + 60 * second;
        copy.merge(later, &original.encode(later).unwrap(), signed.advert.model);
        assert_eq!([99, 100].map(|at| copy.live(start + at * second).count()), [1, 0]);
    }

    #[test]
    fn a_replica_can_neither_replay_an_old_advert_nor_keep_one_from_the_future() {
        for (signed_s, is_taken) in
            [(unix_s() - 3600, false), (unix_s() - 60, true), (unix_s() + 3600, false)]
        {
            let (now, signed, mut adverts) = (Instant::now(), signed_at(signed_s), Adverts::default());
            let answer = postcard::to_stdvec(&vec![(u64::MAX, &signed.bytes[..])]).unwrap();
            adverts.merge(now, &answer, signed.advert.model);
            assert_eq!([now, now + DHT_LIFETIME].map(|at| adverts.live(at).count()), [is_taken.into(), 0]);
        }
    }

    #[test]
    fn an_oversized_advert_is_refused_though_it_is_genuine() {
        for (length, is_taken) in [(100, true), (1000, false)] {
            let (identity, mut advert) = (crate::Identity::random(), Advert::clone(&signed().advert));
            (advert.contact.id, advert.contact.address) = (identity.id(), Address("x".repeat(length).into()));
            assert_eq!(Signed::check(&Signed::new(&identity, Arc::new(advert)).bytes).is_some(), is_taken);
        }
    }

    #[test]
    fn one_address_can_fill_a_dht_key_but_keep_nobody_out_of_it_or_its_answers() {
        let (now, mut dht_key, filler) = (Instant::now(), Adverts::default(), signed());
        let honest: Vec<Signed> =
            (0..20).map(|source| Signed { source: SourceIp(100 + source), ..signed() }).collect();
        for alias in 0..MOST_KEPT + 200 {
            let mut advert = Advert::clone(&filler.advert);
            advert.contact.id.0[..8].copy_from_slice(&(alias as u64).to_be_bytes());
            dht_key.insert(
                Signed { advert: Arc::new(advert), source: SourceIp(1), ..filler.clone() },
                now + DHT_LIFETIME,
            );
            if alias == MOST_KEPT {
                honest.iter().for_each(|signed| dht_key.insert(signed.clone(), now + DHT_LIFETIME));
            }
        }
        let mut read = Adverts::default();
        read.merge(now, &dht_key.encode(now).unwrap(), filler.advert.model);
        assert_eq!(dht_key.0.len(), MOST_KEPT);
        assert!(honest.iter().all(|signed| read.0.contains_key(&signed.advert.contact.id)));
    }

    #[test]
    fn no_byte_of_an_advert_can_be_changed_even_once_it_is_known() {
        let bytes = signed().bytes;
        assert!(Signed::check(&bytes).is_some());
        for at in 0..bytes.len() {
            let mut forged = bytes.to_vec();
            forged[at] ^= 1;
            assert!(Signed::check(&forged).is_none());
        }
    }
}
