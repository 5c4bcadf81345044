//! A client and four peers, with the least driver that can run them.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::Xoshiro256PlusPlus;
use relay_model::{Model, ModelSpec, Sampling};
use relay_protocol::*;

use super::blocks::Blocks;

pub const CLIENT: usize = 0;
pub const NODES: usize = 1 + HOLDINGS.len();

/// A chain of two hops, a peer that can replace either, and one that places itself.
const HOLDINGS: [Holding; 4] = [
    Holding::Pinned(Span::new(0, 2)),
    Holding::Pinned(Span::new(2, 4)),
    Holding::Pinned(Span::new(0, 4)),
    Holding::Any(2),
];
/// Slow and small, so that a few hundred steps see standbys, full peers and ended leases.
const COST: Cost = Cost { step_ms: 5.0, position_ms: 2.0, context_ms: 0.0 };
const CACHE_POSITIONS: u32 = 1024;
const LINK: Link = Link { up_mbit: 20.0, down_mbit: 100.0 };
const STEP: Duration = Duration::from_millis(5);
/// For one input. More would find deeper states, and try far fewer.
const MOST_STEPS: u32 = 400;
/// A node that asks so often in a row to be woken at once, and does nothing, would spin for ever.
const MOST_IDLE_WAKES: u32 = 16;

pub static MODEL: LazyLock<Arc<Model>> =
    LazyLock::new(|| Arc::new(Model::open(&ModelSpec::Hashed(4)).unwrap()));

pub fn id(node: usize) -> NodeId {
    NodeId([node as u8 ^ 0xa0; 32])
}

/// Two nodes share each host.
pub fn said(from: NodeId, message: Message) -> Input {
    Input::Message { from, source: SourceIp((from.0[0] / 2).into()), message }
}

/// The attacker can sign anything as anyone, so a signature fails only if it was itself changed.
#[derive(Debug)]
struct StolenKeys;

impl Keys for StolenKeys {
    fn sign(&self, _: &[u8]) -> Signature {
        Signature([[1; 32]; 2])
    }

    fn check(&self, _: NodeId, text: &[u8], signature: &Signature) -> bool {
        *signature == self.sign(text)
    }
}

pub struct Swarm {
    pub now: Time,
    /// Inputs on their way, each with its node.
    pub queue: VecDeque<(usize, Input)>,
    /// Those whose messages are lost.
    pub is_silent: [bool; NODES],
    strategy: Strategy,
    client: Client,
    peers: Vec<Peer>,
    blocks: [Blocks; NODES],
    dht_keys: BTreeMap<(DhtKey, usize), Arc<Advert>>,
    /// How many tokens each session has delivered.
    delivered: BTreeMap<SessionId, u32>,
    steps_left: u32,
}

impl Swarm {
    /// Its peers serve, and a session has just been asked for. Most of `designs` mean the usual ones, and a
    /// session that is not verified.
    pub fn new(designs: u8) -> Swarm {
        let strategy = match designs {
            ..192 => Strategy::default(),
            _ => Strategy::random(&mut Xoshiro256PlusPlus::seed_from_u64(designs.into())),
        };
        let mut swarm = Swarm {
            now: Time::ZERO,
            queue: VecDeque::new(),
            is_silent: [false; NODES],
            client: Client::new(config(CLIENT, &strategy, Time::ZERO)),
            peers: (1..NODES).map(|node| peer(node, &strategy, Time::ZERO)).collect(),
            blocks: Default::default(),
            dht_keys: BTreeMap::new(),
            delivered: BTreeMap::new(),
            steps_left: MOST_STEPS,
            strategy,
        };
        (1..NODES).for_each(|node| swarm.carry_out(node));
        while swarm.peers[..3].iter().any(|peer| peer.advert().state != PeerState::Serving) {
            let (to, input) = swarm.next().expect("pinned peers soon serve");
            swarm.feed(to, input);
        }
        swarm.allow(MOST_STEPS);
        let request = Request::new(vec![1, 2, 3], 300, Sampling::new(7, 0.8));
        swarm.on_client(|client, now| _ = client.ask(now, Request { verified: designs % 4 == 3, ..request }));
        swarm
    }

    pub fn allow(&mut self, steps: u32) {
        self.steps_left = steps;
    }

    pub fn is_spent(&self) -> bool {
        self.steps_left == 0
    }

    /// What is due to happen next, and to whom.
    pub fn next(&mut self) -> Option<(usize, Input)> {
        if self.is_spent() {
            return None;
        }
        let (wake, node) = (0..NODES).filter_map(|node| Some((self.wake(node)?, node))).min()?;
        if wake > self.now + STEP
            && let Some(next) = self.queue.pop_front()
        {
            self.now += STEP;
            return Some(next);
        }
        self.now = self.now.max(wake);
        Some((node, Input::Timeout))
    }

    pub fn feed(&mut self, node: usize, input: Input) {
        self.steps_left = self.steps_left.saturating_sub(1);
        self.handle(node, input);
        for wakes in 0.. {
            if self.wake(node).is_none_or(|wake| wake > self.now) {
                break;
            }
            assert!(wakes < MOST_IDLE_WAKES, "node {node} spins");
            self.handle(node, Input::Timeout);
        }
    }

    pub fn on_client(&mut self, act: impl FnOnce(&mut Client, Time)) {
        self.steps_left = self.steps_left.saturating_sub(1);
        act(&mut self.client, self.now);
        self.carry_out(CLIENT);
    }

    pub fn leave(&mut self, node: usize) {
        if node != CLIENT {
            self.peers[node - 1].leave(self.now);
            self.carry_out(node);
        }
    }

    /// Messages to its earlier self still arrive.
    pub fn restart(&mut self, node: usize) {
        self.steps_left = self.steps_left.saturating_sub(1);
        self.queue.retain(|(to, input)| *to != node || matches!(input, Input::Message { .. }));
        self.blocks[node] = Blocks::default();
        if node == CLIENT {
            self.client = Client::new(config(node, &self.strategy, self.now));
            self.delivered.clear();
        } else {
            self.peers[node - 1] = peer(node, &self.strategy, self.now);
        }
        self.carry_out(node);
    }

    fn wake(&self, node: usize) -> Option<Time> {
        if node == CLIENT { self.client.poll_timeout() } else { self.peers[node - 1].poll_timeout() }
    }

    fn handle(&mut self, node: usize, input: Input) {
        match node {
            CLIENT => self.client.handle(self.now, input),
            _ => self.peers[node - 1].handle(self.now, input),
        }
        self.carry_out(node);
    }

    fn carry_out(&mut self, node: usize) {
        if node != CLIENT {
            while let Some(output) = self.peers[node - 1].poll_output() {
                self.obey(node, output);
            }
            return;
        }
        while let Some(output) = self.client.poll_output() {
            if let Output::Event((session, SessionEvent::Token { index, id, .. })) = &output {
                let delivered = self.delivered.entry(*session).or_default();
                assert!(index == delivered && *id < MODEL.info().vocabulary, "token {index} is out of turn");
                *delivered += 1;
            }
            self.obey(node, output);
        }
    }

    fn obey<E>(&mut self, node: usize, output: Output<E>) {
        let next = match output {
            Output::Send { .. } if self.is_silent[node] => None,
            Output::Send { to, message, .. } => match (0..NODES).find(|&other| id(other) == to) {
                Some(to) => Some((to, said(id(node), message))),
                None => Some((node, Input::Lost(to))),
            },
            Output::Announce { dht_key, advert } => {
                self.dht_keys.insert((dht_key, node), advert);
                None
            }
            Output::Lookup(dht_key) => {
                let adverts =
                    self.dht_keys.range((dht_key, 0)..(dht_key, NODES)).map(|(_, advert)| advert.clone());
                Some((
                    node,
                    Input::Found { dht_key, adverts: (!self.is_silent[node]).then(|| adverts.collect()) },
                ))
            }
            Output::Work(work) => {
                self.blocks[node].run(work).map(|computed| (node, Input::Computed(computed)))
            }
            _ => None,
        };
        self.queue.extend(next);
    }
}

fn contact(node: usize) -> Contact {
    Contact { id: id(node), address: Address(format!("127.0.0.{node}:1").into()) }
}

fn config(node: usize, strategy: &Strategy, now: Time) -> NodeConfig {
    NodeConfig {
        id: id(node),
        keys: Arc::new(StolenKeys),
        model: MODEL.info().clone(),
        bootstrap: Vec::from_iter((node != 1).then(|| contact(1))),
        link: LINK,
        position_bytes: 16 << 10,
        strategy: strategy.clone(),
        seed: now.as_nanos() + node as u64,
    }
}

fn peer(node: usize, strategy: &Strategy, now: Time) -> Peer {
    let config = PeerConfig {
        node: config(node, strategy, now),
        address: contact(node).address,
        holding: HOLDINGS[node - 1],
        cache_positions: CACHE_POSITIONS,
        cost: COST,
        started_ms: 1,
    };
    Peer::new(now, config)
}
