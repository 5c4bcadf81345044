//! A stand-in for Kademlia. It leaves out the routing tables, and keeps what they cost: a query is waves of
//! real packets over the simulated links, ending at the nodes nearest the key, which alone store the cards.

use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::Arc;

use relay_protocol::{Card, Shelf};
use rustc_hash::{FxHashMap, FxHashSet};

use super::identity::Identity;
use super::store::{Listing, Store};
use crate::link::Nanos;
use crate::scenario::BOOTSTRAP_NODES;
use crate::world::Node;
use crate::world::draw::Key;

// These follow the settings of the real Kademlia, in `relay_net`.

/// How many nodes store a shelf.
const REPLICAS: usize = 8;
/// How many nodes a wave asks at once.
const PARALLELISM: usize = 4;
/// Each step of a walk narrows the search by about the size of a bucket.
const BUCKET: f64 = 64.0;
/// A lookup unites this many answers, or those that come within `GRACE` of the first.
const ANSWERS: usize = 3;
const GRACE: Nanos = 500_000_000;
/// A wave that nobody answers in this long is tried once more, among the nodes that can be reached.
const PATIENCE: Nanos = 1_500_000_000;
/// A reply holds this many cards at most, as a sample.
const REPLY_CARDS: usize = 256;

const QUESTION_BYTES: u32 = 80;
/// The nearer nodes that every reply names.
const REFERRAL_BYTES: u32 = 500;
/// With its key and signature.
const CARD_BYTES: u32 = 180;

/// One wave of one query.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Wave {
    query: u32,
    nth: u32,
}

pub(super) enum Packet {
    /// Asks for a shelf's cards, or only for nearer nodes.
    Ask(Wave, Option<Shelf>),
    Answer(Wave, Option<Listing>),
    Store(Shelf, Arc<Card>),
}

/// What the simulation must do for the DHT.
pub(super) enum Errand {
    Send { from: Node, to: Identity, bytes: u32, packet: Packet },
    Remind { at: Nanos, node: Node, wave: Wave },
    Found { shelf: Shelf, cards: Option<Vec<Arc<Card>>> },
}

pub(super) struct Dht {
    key: Key,
    lag: Nanos,
    /// The running peers that have found the swarm, by their place in the key space.
    members: Vec<(u64, Identity)>,
    /// Running nodes that have had an answer, and so no longer depend on the bootstrap nodes.
    joined: FxHashSet<Node>,
    /// The members by distance from a shelf. Forgotten when they change.
    rankings: FxHashMap<Shelf, Rc<[Identity]>>,
    stores: FxHashMap<(Node, Shelf), Store>,
    queries: FxHashMap<u32, Query>,
    queries_made: u32,
    pub errands: VecDeque<Errand>,
}

struct Query {
    asker: Identity,
    shelf: Shelf,
    /// What to store at the end. Without it, this is a lookup.
    card: Option<Arc<Card>>,
    wave: u32,
    /// How many waves come before the one to the replicas. None, while it asks the bootstrap nodes.
    steps_left: Option<u32>,
    /// Whether a wave has gone unanswered, after which it passes over those that it cannot reach.
    wary: bool,
    awaited: usize,
    answers: Vec<Listing>,
}

impl Dht {
    pub fn new(key: Key, lag: Nanos) -> Dht {
        Dht {
            key,
            lag,
            members: Vec::new(),
            joined: FxHashSet::default(),
            rankings: FxHashMap::default(),
            stores: FxHashMap::default(),
            queries: FxHashMap::default(),
            queries_made: 0,
            errands: VecDeque::new(),
        }
    }

    /// `who` has found the swarm. If it `serves`, others now find it too.
    pub fn join(&mut self, who: Identity, serves: bool) {
        if self.joined.insert(who.node) && serves {
            self.members
                .push((self.key.child("node", who.node.0.into()).child("disk", who.disk.into()).0, who));
            self.rankings.clear();
        }
    }

    /// A process has ended, and what it stored with it.
    pub fn forget(&mut self, node: Node) {
        self.joined.remove(&node);
        self.members.retain(|(_, member)| member.node != node);
        self.rankings.clear();
        self.stores.retain(|&(holder, _), _| holder != node);
        self.queries.retain(|_, query| query.asker.node != node);
    }

    /// Looks a shelf up, or files `card` on it.
    pub fn query(&mut self, now: Nanos, asker: Identity, shelf: Shelf, card: Option<Arc<Card>>) {
        let steps_left = self.joined.contains(&asker.node).then(|| self.walk_length());
        let query =
            Query { asker, shelf, card, wave: 0, steps_left, wary: false, awaited: 0, answers: vec![] };
        self.queries_made += 1;
        self.send_wave(now, self.queries_made, query, &|_, _| true);
    }

    pub fn receive(&mut self, now: Nanos, from: Identity, node: Node, packet: Packet, connects: Connects) {
        match packet {
            Packet::Store(shelf, card) => {
                let shows = now + self.lag;
                self.store(node, shelf, connects).write(now, shows, card);
            }
            Packet::Ask(wave, shelf) => {
                let listing = shelf.map(|shelf| self.store(node, shelf, connects).read(now));
                let cards = listing.as_ref().map_or(0, |listing| listing.len().min(REPLY_CARDS) as u32);
                let (bytes, packet) = (REFERRAL_BYTES + cards * CARD_BYTES, Packet::Answer(wave, listing));
                self.errands.push_back(Errand::Send { from: node, to: from, bytes, packet });
            }
            Packet::Answer(wave, listing) => {
                let Some(mut query) = self.take(wave) else { return };
                let Some(listing) = listing else {
                    query.steps_left = Some(query.steps_left.unwrap_or(self.walk_length()).saturating_sub(1));
                    return self.send_wave(now, wave.query, query, connects);
                };
                query.answers.push(listing);
                if query.answers.len() < query.awaited {
                    self.errands.push_back(Errand::Remind { at: now + GRACE, node, wave });
                    self.queries.insert(wave.query, query);
                } else {
                    self.finish(wave.query, query);
                }
            }
        }
    }

    /// A wave's time is up.
    pub fn remind(&mut self, now: Nanos, wave: Wave, connects: Connects) {
        match self.take(wave) {
            Some(query) if query.wary || !query.answers.is_empty() => self.finish(wave.query, query),
            Some(query) => self.send_wave(now, wave.query, Query { wary: true, ..query }, connects),
            None => {}
        }
    }

    /// A node that has become a replica first catches up from the nearest one that it can reach.
    fn store(&mut self, node: Node, shelf: Shelf, connects: Connects) -> &mut Store {
        if !self.stores.contains_key(&(node, shelf)) {
            let ranking = self.ranking(shelf);
            let mut others = ranking.iter().filter(|other| connects(node, other.node));
            let copy = others.find_map(|other| self.stores.get(&(other.node, shelf))).cloned();
            self.stores.insert((node, shelf), copy.unwrap_or_default());
        }
        self.stores.entry((node, shelf)).or_default()
    }

    fn ranking(&mut self, shelf: Shelf) -> Rc<[Identity]> {
        let rank = || {
            let place = self.key.child("shelf", shelf.0.into()).0;
            let mut members = self.members.clone();
            members.sort_by_key(|&(own, _)| own ^ place);
            members.into_iter().map(|(_, member)| member).collect()
        };
        self.rankings.entry(shelf).or_insert_with(rank).clone()
    }

    fn take(&mut self, wave: Wave) -> Option<Query> {
        self.queries.get(&wave.query).filter(|query| query.wave == wave.nth)?;
        self.queries.remove(&wave.query)
    }

    fn walk_length(&self) -> u32 {
        (libm::log(self.members.len() as f64) / libm::log(BUCKET) - 0.5) as u32
    }

    fn send_wave(&mut self, now: Nanos, id: u32, mut query: Query, connects: Connects) {
        let (from, shelf) = (query.asker.node, query.shelf);
        let targets = self.targets(&query, connects);
        let last = query.steps_left == Some(0);
        if let Some(card) = query.card.as_ref().filter(|_| last) {
            let store = |to| {
                let packet = Packet::Store(shelf, card.clone());
                Errand::Send { from, to, bytes: QUESTION_BYTES + CARD_BYTES, packet }
            };
            return self.errands.extend(targets.into_iter().map(store));
        }
        query.wave += 1;
        query.awaited = targets.len().min(ANSWERS);
        let wave = Wave { query: id, nth: query.wave };
        for to in targets {
            let packet = Packet::Ask(wave, last.then_some(shelf));
            self.errands.push_back(Errand::Send { from, to, bytes: QUESTION_BYTES, packet });
        }
        self.errands.push_back(Errand::Remind { at: now + PATIENCE, node: from, wave });
        self.queries.insert(id, query);
    }

    fn targets(&mut self, query: &Query, connects: Connects) -> Vec<Identity> {
        let Some(steps_left) = query.steps_left else {
            return (0..BOOTSTRAP_NODES).map(|nth| Identity { node: Node(nth), disk: 0 }).collect();
        };
        let ranking = self.ranking(query.shelf);
        // Each step lands somewhere in a narrower neighbourhood of the key, the same for one asker each time.
        let neighbourhood = (REPLICAS * (BUCKET as usize).pow(steps_left)).min(ranking.len());
        let lot = self.key.child("walk", query.asker.node.0.into()).0 as usize;
        let start = lot % (neighbourhood.saturating_sub(REPLICAS) + 1);
        let members = ranking[start..].iter().chain(&ranking[..start]);
        let reachable = members.filter(|member| !query.wary || connects(query.asker.node, member.node));
        let writes = steps_left == 0 && query.card.is_some();
        reachable.take(if writes { REPLICAS } else { PARALLELISM }).copied().collect()
    }

    fn finish(&mut self, id: u32, query: Query) {
        if query.card.is_some() {
            return;
        }
        let mut cards = Vec::new();
        for (nth, listing) in query.answers.iter().enumerate() {
            let start = self.key.child("sample", id.into()).child("answer", nth as u64).0 as usize;
            let sample =
                (0..listing.len().min(REPLY_CARDS)).map(|i| (start % listing.len() + i) % listing.len());
            cards.extend(sample.map(|index| &listing[index]));
        }
        cards.sort_by_key(|card| (card.contact.id, std::cmp::Reverse(card.version)));
        cards.dedup_by_key(|card| card.contact.id);
        let cards = (!query.answers.is_empty()).then(|| cards.into_iter().cloned().collect());
        self.errands.push_back(Errand::Found { shelf: query.shelf, cards });
    }
}

/// Whether no cut lies between two nodes.
type Connects<'a> = &'a dyn Fn(Node, Node) -> bool;
