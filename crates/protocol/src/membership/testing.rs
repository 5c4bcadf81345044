//! A swarm of membership and placement alone, with no sessions, on a toy network and a toy DHT.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use relay_model::{Model, ModelInfo, ModelSpec};
use xxhash_rust::xxh3::xxh3_128_with_seed;

use super::actions::Action;
use super::table::Membership;
use super::{Discovery, Member};
use crate::limits::PEER_TICK;
use crate::placement::{Directive, Placement, Sessions};
use crate::{
    Address, Advert, Contact, Cost, DHT_LIFETIME, DhtKey, Holding, Link, Message, NodeConfig, NodeId,
    PeerConfig, PeerEvent, Span, Strategy, Time, ToyKeys,
};

/// Between four regions, in ms.
pub(crate) const ROUND_TRIPS: [[u16; 4]; 4] =
    [[20, 200, 70, 90], [200, 40, 130, 220], [70, 130, 20, 150], [90, 220, 150, 24]];
const LOOKUP_TIME: Duration = Duration::from_millis(300);
const BLOCK_LOAD_TIME: Duration = Duration::from_millis(500);
const BLOCK_FETCH_TIME: Duration = Duration::from_secs(30);
const WALL_CLOCK_MS: u64 = 1_000_000_000;

/// Node 0 is the bootstrap node, in region 0.
pub(crate) struct Swarm {
    pub now: Time,
    /// For the nodes that are added from now on.
    pub strategy: Strategy,
    pub dht_lag: Duration,
    /// The region that is cut off from the others.
    pub cut: Option<u8>,
    /// What the peers are told of their sessions.
    pub sessions: Sessions,
    /// Of the peers that are started from now on.
    pub cache_positions: u32,
    /// The peer that tells clients that all others are down.
    pub slanderer: Option<usize>,
    pub bytes_sent: u64,
    /// How many messages were sent from one region to another, whether or not a cut swallowed them.
    pub sent_far: u64,
    model: ModelInfo,
    seed: u64,
    nodes: Vec<Node>,
    indices: BTreeMap<NodeId, usize>,
    events: BTreeMap<(Time, u64), (usize, Event)>,
    events_made: u64,
    dht: Vec<Write>,
}

struct Write {
    shows: Time,
    key: DhtKey,
    advert: Arc<Advert>,
    /// The writer's region, if it wrote during a cut.
    region: Option<u8>,
}

struct Node {
    id: NodeId,
    region: u8,
    role: Role,
    disk: Option<Disk>,
}

/// It outlasts its peer. A peer without one fetches nothing, and is told of no stored blocks.
#[derive(Default)]
pub(crate) struct Disk {
    pub stored: BTreeSet<u16>,
    pub last_span: Option<Span>,
    /// How many fetches have begun.
    pub fetches: u32,
    pub is_full: bool,
}

enum Role {
    Peer(Box<Peer>),
    Client(Box<Discovery>),
    Dead,
}

struct Peer {
    member: Member,
    placement: Placement,
    next_tick: Time,
    loaded: Span,
    served: Span,
}

enum Event {
    Message(NodeId, Message),
    Found(DhtKey),
    Loaded(Span),
    DiskFull,
    Timer,
}

impl Swarm {
    pub fn new(blocks: u16, seed: u64) -> Swarm {
        Swarm::following(Strategy::default(), blocks, seed)
    }

    pub fn following(strategy: Strategy, blocks: u16, seed: u64) -> Swarm {
        let mut swarm = Swarm {
            now: Time::ZERO,
            strategy,
            dht_lag: Duration::from_secs(30),
            cut: None,
            sessions: Sessions::default(),
            cache_positions: 1000,
            slanderer: None,
            bytes_sent: 0,
            sent_far: 0,
            model: Model::open(&ModelSpec::Hashed(blocks)).unwrap().info().clone(),
            seed,
            nodes: Vec::new(),
            indices: BTreeMap::new(),
            events: BTreeMap::new(),
            events_made: 0,
            dht: Vec::new(),
        };
        swarm.add_peer(0, Holding::Any(0));
        swarm
    }

    pub fn add_peer(&mut self, region: u8, holding: Holding) -> usize {
        let node = self.add_node(region);
        self.start_peer(node, holding, Duration::ZERO);
        node
    }

    pub fn add_pinned(&mut self, region: u8, blocks: std::ops::Range<u16>) -> usize {
        self.add_peer(region, Holding::Pinned(blocks.into()))
    }

    /// Adds a peer that chooses `len` blocks, and has the weights of `stored`.
    pub fn add_with_disk(&mut self, len: u16, stored: std::ops::Range<u16>) -> usize {
        let node = self.add_node(0);
        self.nodes[node].disk = Some(Disk { stored: stored.collect(), ..Disk::default() });
        self.start_peer(node, Holding::Any(len), Duration::ZERO);
        node
    }

    pub fn disk(&mut self, node: usize) -> &mut Disk {
        self.nodes[node].disk.as_mut().expect("it was added with a disk")
    }

    pub fn add_client(&mut self, region: u8) -> usize {
        let node = self.add_node(region);
        self.nodes[node].role = Role::Client(Box::new(Discovery::new(&self.config(node))));
        node
    }

    /// Starts a peer under the identity of `node`, on a machine whose wall clock is `behind`.
    pub fn start_peer(&mut self, node: usize, holding: Holding, behind: Duration) {
        let started_ms = WALL_CLOCK_MS - behind.as_millis() as u64;
        let disk = self.nodes[node].disk.as_ref();
        let last_span = disk.and_then(|disk| disk.last_span);
        let config =
            PeerConfig { started_ms, has_run_before: last_span.is_some(), ..self.peer_config(node, holding) };
        let (member, mut placement) = (Member::new(self.now, &config), Placement::new(self.now, &config));
        placement.set_stored(disk.iter().flat_map(|disk| disk.stored.iter().copied()).collect());
        last_span.into_iter().for_each(|span| placement.set_last_span(span));
        let peer = Peer { member, placement, next_tick: self.now, loaded: Span::EMPTY, served: Span::EMPTY };
        self.nodes[node].role = Role::Peer(Box::new(peer));
        self.schedule(self.now, node, Event::Timer);
    }

    pub fn peer_config(&self, node: usize, holding: Holding) -> PeerConfig {
        PeerConfig {
            node: self.config(node),
            address: self.contact(node).address,
            holding,
            cache_positions: self.cache_positions,
            cost: Cost { step_ms: 1.0, ..Cost::default() },
            stride: 1,
            started_ms: WALL_CLOCK_MS,
            has_run_before: false,
        }
    }

    pub fn kill(&mut self, node: usize) {
        self.nodes[node].role = Role::Dead;
    }

    pub fn id(&self, node: usize) -> NodeId {
        self.nodes[node].id
    }

    pub fn region(&self, node: usize) -> usize {
        self.nodes[node].region.into()
    }

    pub fn table(&self, node: usize) -> &Membership {
        match &self.nodes[node].role {
            Role::Peer(peer) => peer.member.membership(),
            Role::Client(discovery) => discovery.membership(),
            Role::Dead => panic!("node {node} is dead"),
        }
    }

    /// Whether `node` believes that `peer` takes sessions.
    pub fn sees(&self, node: usize, peer: usize) -> bool {
        self.table(node).get(self.id(peer)).is_some_and(|entry| entry.is_serving())
    }

    pub fn with_member<T>(&mut self, node: usize, act: impl FnOnce(&mut Member, Time) -> T) -> T {
        let Role::Peer(peer) = &mut self.nodes[node].role else { panic!("node {node} is no peer") };
        let result = act(&mut peer.member, self.now);
        self.carry_out(node);
        result
    }

    pub fn with_client<T>(&mut self, node: usize, act: impl FnOnce(&mut Discovery, Time) -> T) -> T {
        let Role::Client(discovery) = &mut self.nodes[node].role else { panic!("node {node} is no client") };
        let result = act(discovery, self.now);
        self.carry_out(node);
        result
    }

    /// The blocks that `node` has told its owner it serves.
    pub fn served(&self, node: usize) -> Span {
        if let Role::Peer(peer) = &self.nodes[node].role { peer.served } else { Span::EMPTY }
    }

    /// How many peers serve each block.
    pub fn holders(&self) -> Vec<usize> {
        let holders = |block| (0..self.nodes.len()).filter(|&node| self.served(node).contains(block)).count();
        (0..self.model.blocks).map(holders).collect()
    }

    pub fn run_for(&mut self, seconds: f32) {
        let end = self.now + Duration::from_secs_f32(seconds);
        while let Some(next) = self.events.first_entry().filter(|next| next.key().0 <= end) {
            let ((at, _), (node, event)) = next.remove_entry();
            self.now = at;
            self.deliver(node, event);
            self.carry_out(node);
        }
        self.now = end;
    }

    /// Runs until `test` holds, and returns how many seconds that took.
    #[track_caller]
    pub fn run_until(&mut self, mut test: impl FnMut(&mut Swarm) -> bool) -> f32 {
        let start = self.now;
        while !test(self) {
            assert!(self.now - start < Duration::from_secs(600), "it never happened");
            self.run_for(0.1);
        }
        (self.now - start).as_secs_f32()
    }

    fn add_node(&mut self, region: u8) -> usize {
        let node = self.nodes.len();
        let id = NodeId(bytemuck::cast([xxh3_128_with_seed(&node.to_le_bytes(), self.seed); 2]));
        self.nodes.push(Node { id, region, role: Role::Dead, disk: None });
        self.indices.insert(id, node);
        node
    }

    fn contact(&self, node: usize) -> Contact {
        Contact {
            id: self.id(node),
            address: Address(format!("10.0.{}.{}:4001", node / 256, node % 256).into()),
        }
    }

    pub fn config(&self, node: usize) -> NodeConfig {
        NodeConfig {
            id: self.id(node),
            keys: Arc::new(ToyKeys(self.id(node))),
            model: self.model.clone(),
            bootstrap: (node > 0).then(|| self.contact(0)).into_iter().collect(),
            link: Link::default(),
            position_bytes: 16,
            head_blocks: 0.0,
            strategy: self.strategy.clone(),
            seed: self.id(node).short() ^ self.now.as_nanos(),
        }
    }

    fn schedule(&mut self, at: Time, node: usize, event: Event) {
        self.events_made += 1;
        self.events.insert((at, self.events_made), (node, event));
    }

    /// During a cut, each side has replicas of its own, which get none of the other side's writes.
    fn read_dht(&self, reader: usize, key: DhtKey) -> Vec<Arc<Advert>> {
        let is_in_reach =
            |write: &Write| write.region.is_none_or(|region| !self.is_cut(region, self.nodes[reader].region));
        let recent = &self.dht[self.dht.partition_point(|write| write.shows + DHT_LIFETIME <= self.now)..];
        let shown =
            recent.iter().filter(|write| write.key == key && write.shows <= self.now && is_in_reach(write));
        let mut newest = BTreeMap::<NodeId, &Arc<Advert>>::new();
        for Write { advert, .. } in shown {
            let kept = newest.entry(advert.contact.id).or_insert(advert);
            *kept = std::cmp::max_by_key(*kept, advert, |advert| advert.version);
        }
        newest.into_values().cloned().collect()
    }

    fn deliver(&mut self, node: usize, event: Event) {
        let now = self.now;
        let found = if let Event::Found(key) = event { Some(self.read_dht(node, key)) } else { None };
        let Node { role, disk, .. } = &mut self.nodes[node];
        match (role, event) {
            (Role::Peer(peer), Event::Message(from, Message::KnownAnswerTest { stamp })) => {
                let (first, hashes) = (peer.served.start, peer.served.blocks().map(u64::from).collect());
                self.send(node, self.indices[&from], Message::Answers { stamp, first, hashes });
            }
            (Role::Peer(peer), Event::Message(from, message)) => {
                peer.member.handle_message(now, from, message)
            }
            (Role::Peer(peer), Event::Found(key)) => peer.member.on_lookup(now, key, found),
            (Role::Peer(peer), Event::Loaded(span)) => {
                if let Some(disk) = disk.as_mut().filter(|_| span == peer.loaded) {
                    disk.stored.extend(span.blocks());
                    disk.last_span = Some(span);
                    peer.placement.set_stored(disk.stored.iter().copied().collect());
                }
                peer.placement.on_loaded(now, &mut peer.member, span)
            }
            (Role::Peer(peer), Event::DiskFull) => _ = peer.placement.on_disk_full(now, &mut peer.member),
            (Role::Peer(peer), Event::Timer) if now == peer.next_tick => {
                peer.next_tick = now + PEER_TICK;
                peer.placement.tick(now, &mut peer.member, self.sessions);
                peer.member.tick(now);
                self.schedule(now + PEER_TICK, node, Event::Timer);
            }
            (Role::Client(client), Event::Message(from, message)) => {
                client.handle_message(now, from, message)
            }
            (Role::Client(client), Event::Found(key)) => client.on_lookup(now, key, found),
            (Role::Client(client), Event::Timer) => client.handle_timeout(now),
            _ => {}
        }
    }

    fn carry_out(&mut self, node: usize) {
        let (now, mut timers) = (self.now, Vec::new());
        let Node { role, disk, .. } = &mut self.nodes[node];
        let actions: Vec<Action> = match role {
            Role::Peer(peer) => {
                while let Some(directive) = peer.placement.poll_directive() {
                    match directive {
                        Directive::Load(span) => {
                            let missing =
                                span.len() - span.intersect(std::mem::replace(&mut peer.loaded, span)).len();
                            let mut end = (now + BLOCK_LOAD_TIME * missing.into(), Event::Loaded(span));
                            if let Some(disk) = disk
                                && let lacking @ 1.. =
                                    span.blocks().filter(|it| !disk.stored.contains(it)).count()
                            {
                                disk.fetches += 1;
                                end.0 += BLOCK_FETCH_TIME * lacking as u32;
                                if disk.is_full {
                                    end = (now, Event::DiskFull);
                                }
                            }
                            timers.push(end);
                        }
                        Directive::Report(PeerEvent::Serving(span)) => peer.served = span,
                        Directive::Report(_) => peer.served = Span::EMPTY,
                        Directive::EvictAll => {}
                    }
                }
                std::iter::from_fn(|| peer.member.poll_action()).collect()
            }
            Role::Client(client) => {
                client.handle_timeout(now);
                timers.extend(client.poll_timeout().map(|at| (at, Event::Timer)));
                timers.retain(|(at, _)| {
                    !self.events.range((*at, 0)..(*at, u64::MAX)).any(|(_, it)| it.0 == node)
                });
                std::iter::from_fn(|| client.poll_action()).collect()
            }
            Role::Dead => Vec::new(),
        };
        timers.into_iter().for_each(|(at, event)| self.schedule(at, node, event));
        for action in actions {
            match action {
                Action::Send { to, message, .. } => self.send(node, self.indices[&to], message),
                Action::Announce { dht_key: key, advert } => {
                    let region = self.cut.map(|_| self.nodes[node].region);
                    self.dht.push(Write { shows: now + self.dht_lag, key, advert, region });
                }
                Action::Lookup(key) => self.schedule(now + LOOKUP_TIME, node, Event::Found(key)),
            }
        }
    }

    fn is_cut(&self, a: u8, b: u8) -> bool {
        self.cut.is_some_and(|cut| (a == cut) != (b == cut))
    }

    fn send(&mut self, from: usize, to: usize, mut message: Message) {
        if let (Message::SyncReply { entries, .. }, Role::Client(_)) = (&mut message, &self.nodes[to].role)
            && self.slanderer == Some(from)
        {
            entries
                .iter_mut()
                .filter(|it| it.advert.contact.id != self.id(from))
                .for_each(|it| it.down_for_ms = Some(0));
        }
        let [here, there] = [from, to].map(|node| self.nodes[node].region);
        self.sent_far += u64::from(here != there);
        if self.is_cut(here, there) {
            return;
        }
        self.bytes_sent += postcard::to_extend(&message, Vec::new()).unwrap().len() as u64;
        let delay = Duration::from_millis(ROUND_TRIPS[usize::from(here)][usize::from(there)].into()) / 2;
        self.schedule(self.now + delay, to, Event::Message(self.id(from), message));
    }
}
