//! A stand-in for Kademlia. It leaves out the routing tables, and keeps what they cost: a query is waves of
//! packets over the simulated links, ending at the nodes nearest the key, which alone store the adverts.
//! The figures follow the settings of the real one, in `relay_net`.

mod directory;
mod store;

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::sync::Arc;

use relay_protocol::transport::settings::{ANSWERS, GRACE, MOST_SENT, PARALLELISM, REPLICAS};
use relay_protocol::{Advert, DhtKey};
use rustc_hash::FxHashMap;

pub(super) use self::directory::Directory;
use self::store::{Listing, Store};
use super::ground::Ground;
use super::identity::Identity;
use crate::link::Nanos;
use crate::scenario::BOOTSTRAP_NODES;
use crate::world::Node;

/// A wave that nobody answers in this long is tried once more, among the nodes that can be reached.
const PATIENCE: Nanos = 1_500_000_000;

const QUESTION_BYTES: u32 = 80;
/// The nearer nodes that every reply names.
const REFERRAL_BYTES: u32 = 500;
/// With its key and signature.
const ADVERT_BYTES: u32 = 180;

/// One node's part in the DHT.
pub(super) struct Dht {
    node: Node,
    /// It has had an answer, and so no longer depends on the bootstrap nodes.
    joined: bool,
    pub stores: FxHashMap<DhtKey, Store>,
    /// By the wave that each waits on.
    queries: FxHashMap<Wave, Query>,
    waves_sent: u32,
    pub errands: VecDeque<Errand>,
}

/// Names one round of questions.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Wave(u32);

pub(super) enum Packet {
    /// Asks for a DHT key's adverts, or only for nearer nodes.
    Ask(Wave, Option<DhtKey>),
    Answer(Wave, Option<Listing>),
    Store(DhtKey, Arc<Advert>),
}

/// What the driver must do for the DHT.
pub(super) enum Errand {
    Send { to: Identity, bytes: u32, packet: Packet },
    Remind { at: Nanos, wave: Wave },
    Found { dht_key: DhtKey, adverts: Option<Vec<Arc<Advert>>> },
    Joined,
}

struct Query {
    dht_key: DhtKey,
    /// What to store at the end. Without it, this is a lookup.
    advert: Option<Arc<Advert>>,
    /// How many waves come before the one to the replicas. None, while it asks the bootstrap nodes.
    steps_left: Option<u32>,
    /// Whether a wave has gone unanswered, after which it passes over those that it cannot reach.
    wary: bool,
    awaited: usize,
    answers: Vec<Listing>,
}

impl Dht {
    pub fn new(node: Node) -> Dht {
        let joined = node.0 < BOOTSTRAP_NODES;
        let errands = joined.then_some(Errand::Joined).into_iter().collect();
        Dht {
            node,
            joined,
            stores: FxHashMap::default(),
            queries: FxHashMap::default(),
            waves_sent: 0,
            errands,
        }
    }

    /// Looks a DHT key up, or files `advert` on it.
    pub fn query(&mut self, ground: &Ground, now: Nanos, dht_key: DhtKey, advert: Option<Arc<Advert>>) {
        let steps_left = self.joined.then(|| ground.directory.walk_length());
        self.send_wave(
            ground,
            now,
            Query { dht_key, advert, steps_left, wary: false, awaited: 0, answers: vec![] },
        );
    }

    pub fn receive(&mut self, ground: &Ground, now: Nanos, from: Identity, packet: Packet) {
        match packet {
            Packet::Store(dht_key, advert) => {
                self.stores.entry(dht_key).or_default().write(now, now + ground.directory.lag, advert);
            }
            Packet::Ask(wave, dht_key) => {
                let listing = dht_key.map(|dht_key| self.stores.entry(dht_key).or_default().read(now));
                let adverts = listing.as_ref().map_or(0, |listing| listing.len().min(MOST_SENT) as u32);
                let (bytes, packet) =
                    (REFERRAL_BYTES + adverts * ADVERT_BYTES, Packet::Answer(wave, listing));
                self.errands.push_back(Errand::Send { to: from, bytes, packet });
            }
            Packet::Answer(wave, listing) => self.on_answer(ground, now, wave, listing),
        }
    }

    /// A wave's time is up.
    pub fn remind(&mut self, ground: &Ground, now: Nanos, wave: Wave) {
        match self.queries.remove(&wave) {
            Some(query) if query.wary || !query.answers.is_empty() => self.finish(ground, now, query),
            Some(query) => self.send_wave(ground, now, Query { wary: true, ..query }),
            None => {}
        }
    }

    fn on_answer(&mut self, ground: &Ground, now: Nanos, wave: Wave, listing: Option<Listing>) {
        if !std::mem::replace(&mut self.joined, true) {
            self.errands.push_back(Errand::Joined);
        }
        let Some(mut query) = self.queries.remove(&wave) else { return };
        let Some(listing) = listing else {
            let steps = query.steps_left.unwrap_or(ground.directory.walk_length());
            return self.send_wave(ground, now, Query { steps_left: Some(steps.saturating_sub(1)), ..query });
        };
        query.answers.push(listing);
        if query.answers.len() < query.awaited {
            self.errands.push_back(Errand::Remind { at: now + GRACE.as_nanos() as Nanos, wave });
            self.queries.insert(wave, query);
        } else {
            self.finish(ground, now, query);
        }
    }

    fn send_wave(&mut self, ground: &Ground, now: Nanos, query: Query) {
        let (dht_key, last) = (query.dht_key, query.steps_left == Some(0));
        if let Some(advert) = query.advert.as_ref().filter(|_| last) {
            for to in self.targets(ground, &query, REPLICAS.get()) {
                let (bytes, packet) = (QUESTION_BYTES + ADVERT_BYTES, Packet::Store(dht_key, advert.clone()));
                self.errands.push_back(Errand::Send { to, bytes, packet });
            }
            return;
        }
        self.waves_sent += 1;
        let (wave, targets) = (Wave(self.waves_sent), self.targets(ground, &query, PARALLELISM.get()));
        self.queries.insert(wave, Query { awaited: targets.len().min(ANSWERS.into()), ..query });
        for to in targets {
            let packet = Packet::Ask(wave, last.then_some(dht_key));
            self.errands.push_back(Errand::Send { to, bytes: QUESTION_BYTES, packet });
        }
        self.errands.push_back(Errand::Remind { at: now + PATIENCE, wave });
    }

    fn targets(&self, ground: &Ground, query: &Query, count: usize) -> Vec<Identity> {
        let Some(steps) = query.steps_left else {
            return (0..BOOTSTRAP_NODES).map(|nth| Identity { node: Node(nth), disk: 0 }).collect();
        };
        let known = ground.directory.known(self.node, query.dht_key, steps);
        known
            .filter(|peer| !query.wary || ground.terrain.connects(self.node, peer.node))
            .take(count)
            .collect()
    }

    fn finish(&mut self, ground: &Ground, now: Nanos, query: Query) {
        if query.advert.is_some() {
            return;
        }
        let mut adverts = Vec::new();
        for (nth, listing) in (0..).zip(&query.answers) {
            let lot = ground.directory.key.child("sample", now).child("answer", nth).0 as usize;
            let (before, after) = listing.split_at(lot % (listing.len() + 1));
            adverts.extend(after.iter().chain(before).take(MOST_SENT));
        }
        adverts.sort_by_key(|advert| (advert.contact.id, Reverse(advert.version)));
        adverts.dedup_by_key(|advert| advert.contact.id);
        let adverts = (!query.answers.is_empty()).then(|| adverts.into_iter().cloned().collect());
        self.errands.push_back(Errand::Found { dht_key: query.dht_key, adverts });
    }
}
