//! Two clients and four peers, with the least driver that can run them.
//!
//! Messages pass as bytes, so that nodes share no memory, and the allocator can tell what each one keeps.

use std::collections::{BTreeMap, VecDeque};
use std::fmt::Arguments;
use std::ops::Range;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use allocation_counter::{measure, opt_out};
use relay_protocol::*;

use super::blocks::Blocks;
use super::model::MODEL;
use super::promises::Promises;

pub const CLIENTS: Range<usize> = 0..2;
pub const PEERS: Range<usize> = CLIENTS.end..CLIENTS.end + HOLDINGS.len();
pub const NODES: usize = PEERS.end;

/// A chain of two hops, a peer that can replace either, and one that places itself.
const HOLDINGS: [Holding; 4] = [
    Holding::Pinned(Span::new(0, 2)),
    Holding::Pinned(Span::new(2, 4)),
    Holding::Pinned(Span::new(0, 4)),
    Holding::Any(2),
];
/// Slow and small, so that a few hundred steps see standbys, full peers and ended leases.
const STEP_MS: f32 = 5.0;
const POSITION_MS: f32 = 20.0;
const CACHE_POSITIONS: u32 = 1024;
const LINK: Link = Link { up_mbit: 20.0, down_mbit: 100.0 };
const STEP: Duration = Duration::from_millis(5);
/// By then the peers serve, and have heard of each other.
const SETTLING: Duration = Duration::from_millis(2200);
/// For one input. More would find deeper states, and try far fewer.
const MOST_STEPS: u32 = 400;
/// A node that asks so often in a row to be woken at once, and does nothing, would spin for ever.
const MOST_IDLE_WAKES: u32 = 16;

/// A node may keep this much: room for full KV caches and activation logs, and for one more table entry for each
/// forged message. Tables hold thousands of entries, so one that can be made large is a way to exhaust memory.
const BASE_BYTES: i64 = 256 << 10;
const BYTES_A_FORGERY: i64 = 4 << 10;
/// One message can name hundreds of peers. Membership's own tests hold their number to a limit.
const BYTES_AN_ADVERT: i64 = 2 << 10;
/// And it may take this much more while it handles one input. A decoded frame is larger than its bytes.
const PASSING_BYTES: u64 = 64 * MAX_FRAME_BYTES as u64;

/// Ids differ only in their first byte, so a small edit turns one into another. Those from [`NODES`] on are strangers.
pub fn id(node: usize) -> NodeId {
    let mut id = [0xa0; 32];
    id[0] = node as u8;
    NodeId(id)
}

/// With `TRACE` set in the environment, an input tells its story.
pub fn trace(line: Arguments) {
    static IS_ON: LazyLock<bool> = LazyLock::new(|| std::env::var_os("TRACE").is_some());
    if *IS_ON {
        opt_out(|| eprintln!("{line}"));
    }
}

/// The attacker can sign anything as anyone, so a signature fails only if it was itself changed.
#[derive(Debug)]
struct StolenKeys;

impl Keys for StolenKeys {
    fn sign(&self, text: &[u8]) -> Signature {
        // A node makes its secret from a signature. Were those alike, so would be the names of two clients' replicas.
        let is_for_secret = text.starts_with(b"relay-chain secret");
        Signature([if is_for_secret { blake3::hash(text).into() } else { [1; 32] }; 2])
    }

    fn check(&self, _: NodeId, text: &[u8], signature: &Signature) -> bool {
        *signature == self.sign(text)
    }
}

/// An [`Input`] on its way to a node.
pub enum Event {
    Message { from: usize, bytes: Vec<u8> },
    Found(DhtKey),
    Other(Input),
}

pub enum Role {
    Client(Box<Client>),
    Peer(Box<Peer>),
}

pub struct Node {
    role: Role,
    blocks: Blocks,
    /// What it has allocated and not freed, and how much it may.
    kept_bytes: i64,
    allowed_bytes: i64,
    /// Its messages are lost.
    pub is_silent: bool,
    /// Its work never ends.
    pub is_slow: bool,
}

pub struct Swarm {
    pub now: Time,
    pub nodes: Vec<Node>,
    pub queue: VecDeque<(usize, Event)>,
    pub promises: Promises,
    designs: u8,
    /// Encoded adverts.
    dht: BTreeMap<(DhtKey, usize), Vec<u8>>,
    steps_left: u32,
}

impl Swarm {
    /// Its peers serve. Most of `designs` mean the usual ones.
    pub fn new(designs: u8) -> Swarm {
        let mut swarm = Swarm {
            now: Time::ZERO,
            nodes: (0..NODES).map(|node| Node::new(node, designs, Time::ZERO)).collect(),
            queue: VecDeque::new(),
            promises: Promises::default(),
            dht: BTreeMap::new(),
            steps_left: MOST_STEPS,
            designs,
        };
        PEERS.for_each(|node| swarm.call(node, |_, _| {}));
        while swarm.now < Time::ZERO + SETTLING {
            let (to, event) = swarm.next().expect("it soon settles");
            swarm.feed(to, event);
        }
        swarm.allow(MOST_STEPS);
        swarm
    }

    pub fn allow(&mut self, steps: u32) {
        self.steps_left = steps;
    }

    pub fn is_spent(&self) -> bool {
        self.steps_left == 0
    }

    /// What is due to happen next, and to whom.
    pub fn next(&mut self) -> Option<(usize, Event)> {
        if self.is_spent() {
            return None;
        }
        let (wake, node) = (0..NODES).filter_map(|node| Some((self.nodes[node].wake()?, node))).min()?;
        let is_ready = |(to, event): &(usize, Event)| {
            !(self.nodes[*to].is_slow && matches!(event, Event::Other(Input::Computed(_))))
        };
        if wake > self.now + STEP
            && let Some(ready) = self.queue.iter().position(is_ready)
        {
            self.now += STEP;
            return self.queue.remove(ready);
        }
        self.now = self.now.max(wake);
        Some((node, Event::Other(Input::Timeout)))
    }

    pub fn feed(&mut self, node: usize, event: Event) {
        self.steps_left = self.steps_left.saturating_sub(1);
        match event {
            // Two nodes share each address.
            Event::Message { from, bytes } => self.handle(node, || Input::Message {
                from: id(from),
                source: SourceIp(from as u64 / 2),
                message: postcard::from_bytes(&bytes).expect("it was encoded here"),
            }),
            Event::Found(dht_key) => {
                let stored: Vec<_> =
                    self.dht.range((dht_key, 0)..(dht_key, NODES)).map(|it| it.1.clone()).collect();
                let decode = |bytes: &Vec<u8>| postcard::from_bytes(bytes).expect("it was encoded here");
                let is_heard = !self.nodes[node].is_silent;
                self.handle(node, || Input::Found {
                    dht_key,
                    adverts: is_heard.then(|| stored.iter().map(decode).collect()),
                });
            }
            Event::Other(input) => self.handle(node, || input),
        }
        for wakes in 0.. {
            if self.nodes[node].wake().is_none_or(|wake| wake > self.now) {
                break;
            }
            assert!(wakes < MOST_IDLE_WAKES, "node {node} spins");
            self.handle(node, || Input::Timeout);
        }
    }

    /// Delivers a forged message, which does not count as a step.
    pub fn feed_forgery(&mut self, from: usize, to: usize, bytes: Vec<u8>) {
        self.nodes[to].allowed_bytes += BYTES_A_FORGERY;
        self.steps_left += 1;
        trace(format_args!("forged:"));
        self.feed(to, Event::Message { from, bytes });
    }

    pub fn ask(&mut self, node: usize, request: Request) {
        let mut session = None;
        self.on_client(node, |client, now| session = Some(client.ask(now, request.clone())));
        self.promises.on_asked(id(node), session.expect("it is a client"), request);
    }

    pub fn on_client(&mut self, node: usize, act: impl FnOnce(&mut Client, Time)) {
        self.steps_left = self.steps_left.saturating_sub(1);
        self.call(node, |role, now| {
            if let Role::Client(client) = role {
                act(client, now)
            }
        });
    }

    pub fn leave(&mut self, node: usize) {
        self.call(node, |role, now| {
            if let Role::Peer(peer) = role {
                peer.leave(now)
            }
        });
    }

    /// Messages to its earlier self still arrive.
    pub fn restart(&mut self, node: usize) {
        self.steps_left = self.steps_left.saturating_sub(1);
        self.queue.retain(|(to, event)| *to != node || matches!(event, Event::Message { .. }));
        self.promises.settle(id(node));
        self.nodes[node] = Node::new(node, self.designs, self.now);
        self.call(node, |_, _| {});
    }

    fn handle(&mut self, node: usize, input: impl FnOnce() -> Input) {
        let now = self.now;
        let input = || {
            let input = input();
            trace(format_args!("{now:?} node {node} gets {input:?}"));
            input
        };
        self.call(node, |role, now| match role {
            Role::Client(client) => client.handle(now, input()),
            Role::Peer(peer) => peer.handle(now, input()),
        });
    }

    /// Lets a node act, carries out what it then asks for, and holds it to its memory.
    fn call(&mut self, node: usize, act: impl FnOnce(&mut Role, Time)) {
        let used = measure(|| {
            act(&mut self.nodes[node].role, self.now);
            while self.carry_out_next(node).is_some() {}
        });
        let Node { role, kept_bytes, allowed_bytes, .. } = &mut self.nodes[node];
        *kept_bytes += used.bytes_current;
        let adverts = match role {
            Role::Client(client) => client.adverts_kept(),
            Role::Peer(peer) => peer.adverts_kept(),
        };
        let (kept_bytes, allowed_bytes) = (*kept_bytes, *allowed_bytes + adverts as i64 * BYTES_AN_ADVERT);
        assert!(used.bytes_max <= PASSING_BYTES, "node {node} took {} bytes for one input", used.bytes_max);
        assert!(
            kept_bytes <= allowed_bytes,
            "node {node} keeps {kept_bytes} bytes, and may keep {allowed_bytes}"
        );
    }

    fn carry_out_next(&mut self, node: usize) -> Option<()> {
        match &mut self.nodes[node].role {
            Role::Peer(peer) => peer.poll_output().map(|output| self.obey(node, output)),
            Role::Client(client) => client.poll_output().map(|output| {
                if let Output::Event((session, event)) = &output {
                    trace(format_args!("node {node} tells {session:?}: {event:?}"));
                    opt_out(|| self.promises.on_event(id(node), *session, event));
                }
                self.obey(node, output)
            }),
        }
    }

    /// The driver's own memory is not counted, but that of the node's work is.
    fn obey<E>(&mut self, node: usize, output: Output<E>) {
        if let Output::Work(work) = output {
            let computed = self.nodes[node].blocks.run(work);
            return opt_out(|| {
                self.queue.extend(computed.map(|it| (node, Event::Other(Input::Computed(it)))))
            });
        }
        opt_out(|| match &output {
            Output::Send { to, message, .. } if !self.nodes[node].is_silent => {
                let bytes = postcard::to_stdvec(message).expect("a message always encodes");
                assert!(bytes.len() <= MAX_FRAME_BYTES, "node {node} sends {} bytes at once", bytes.len());
                self.queue.push_back(match (0..NODES).find(|&other| id(other) == *to) {
                    Some(to) => (to, Event::Message { from: node, bytes }),
                    None => (node, Event::Other(Input::Lost(*to))),
                });
            }
            Output::Announce { dht_key, advert } => {
                self.dht
                    .insert((*dht_key, node), postcard::to_stdvec(advert).expect("an advert always encodes"));
            }
            Output::Lookup(dht_key) => self.queue.push_back((node, Event::Found(*dht_key))),
            _ => {}
        });
    }
}

impl Node {
    fn new(node: usize, designs: u8, now: Time) -> Node {
        let strategy = match designs {
            ..192 => Strategy::default(),
            _ => Strategy {
                standbys: designs & 2 == 0,
                migration: designs & 4 == 0,
                gossip: designs & 24 != 0,
                ..Strategy::default()
            },
        };
        let config = NodeConfig {
            id: id(node),
            keys: Arc::new(StolenKeys),
            model: MODEL.info().clone(),
            bootstrap: Vec::from_iter((node != PEERS.start).then(|| contact(PEERS.start))),
            link: LINK,
            position_bytes: 16 << 10,
            head_blocks: MODEL.head_blocks(),
            strategy,
            seed: now.as_nanos() + node as u64,
        };
        let role = if CLIENTS.contains(&node) {
            Role::Client(Box::new(Client::new(config)))
        } else {
            // The peer with all blocks is either the best chain, or only good as a standby.
            let holding = HOLDINGS[node - PEERS.start];
            let is_slow = designs.is_multiple_of(2) && holding == Holding::Pinned(Span::new(0, 4));
            let step_ms = if is_slow { 8.0 * STEP_MS } else { STEP_MS };
            let config = PeerConfig {
                node: config,
                address: contact(node).address,
                holding,
                cache_positions: CACHE_POSITIONS,
                cost: Cost { step_ms, position_ms: POSITION_MS, ..Cost::default() },
                stride: 1,
                started_ms: 1,
                has_run_before: false,
            };
            Role::Peer(Box::new(Peer::new(now, config)))
        };
        let blocks = Blocks::default();
        Node { role, blocks, kept_bytes: 0, allowed_bytes: BASE_BYTES, is_silent: false, is_slow: false }
    }

    fn wake(&self) -> Option<Time> {
        match &self.role {
            Role::Client(client) => client.poll_timeout(),
            Role::Peer(peer) => peer.poll_timeout(),
        }
    }
}

fn contact(node: usize) -> Contact {
    Contact { id: id(node), address: Address(format!("127.0.0.{node}:1").into()) }
}
