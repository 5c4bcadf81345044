//! Connections between simulated machines. They behave as TCP does: a dial takes a round trip, a dead
//! process resets, a dead machine says nothing, and what a cut stops is sent again when it heals.

use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64Mcg;
use relay_protocol::Link;
use rustc_hash::FxHashMap;
use slab::Slab;

use super::identity::Identity;
use super::queue::Queue;
use crate::link::{Downlink, Nanos, Passage, Path, Uplink};
use crate::scenario;
use crate::world::{Cut, Node, nanos};

const SECOND: Nanos = 1_000_000_000;
/// The real transport gives up a dial after this long.
const DIAL_TIMEOUT: Nanos = 5 * SECOND;
/// TCP repeats an unanswered SYN after this long.
const DIAL_RETRY: Nanos = SECOND;

/// Carries payloads of type `P`.
pub(super) struct Network<P> {
    rtt_ms: Vec<Vec<f64>>,
    jitter: f64,
    rng: Pcg64Mcg,
    sites: Vec<Site>,
    /// By their two ends, the lower first.
    connections: FxHashMap<(Node, Node), Connection>,
    /// Idle connections are swept out when the table has grown to this size.
    sweep_at: usize,
    /// By caller and callee.
    dials: FxHashMap<(Node, Identity), Dial<P>>,
    flights: Slab<Flight<P>>,
    cuts: Vec<Cut>,
    /// Flights that a cut stopped, in order.
    held: Vec<usize>,
}

/// What the network asks to be woken for.
#[derive(Clone, Copy)]
pub(super) enum Wake {
    /// A flight's first byte reaches the downlink.
    Arrive(u32),
    /// Its last byte has passed it.
    Deliver(u32),
    /// A dial would now be answered.
    Dialed(Node, Identity),
}

/// What is sent.
pub(super) struct Parcel<P> {
    pub payload: P,
    /// What the links are charged.
    pub bytes: u32,
    /// Whether to dial if there is no connection. Otherwise it is then dropped.
    pub dial: bool,
    /// How long its connection stays open after it, if nothing else passes.
    pub linger: Nanos,
}

/// What reaches a node.
pub(super) struct Delivery<P> {
    pub from: Identity,
    pub to: Node,
    /// `None` if the connection broke, or the dial failed.
    pub payload: Option<P>,
}

/// How a process ends.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Ending {
    /// It exits once its messages are out.
    Exit,
    Kill,
    Vanish,
}

/// One machine's place on the network.
struct Site {
    region: usize,
    up: Uplink,
    down: Downlink,
    /// Counts the processes that have ended here. A flight is for one process only.
    life: u32,
    /// When the last of them stopped sending.
    silenced: Nanos,
    disk: u32,
    running: bool,
    answer: Answer,
}

/// What a dial meets.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Answer {
    Accept,
    Refuse,
    Silence,
}

struct Connection {
    /// From the lower end, and from the higher.
    paths: [Path; 2],
    /// When it will have closed for idleness.
    closes: Nanos,
}

struct Dial<P> {
    /// When it next hears, which tells its own wake from that of an earlier dial.
    due: Nanos,
    deadline: Nanos,
    waiting: Vec<Parcel<P>>,
}

struct Flight<P> {
    delivery: Delivery<P>,
    /// Of sender and receiver, when it was sent.
    lives: [u32; 2],
    bytes: u32,
    left: Nanos,
    arrival: Passage,
    /// Its connection was reset under it.
    lost: bool,
}

fn ends(a: Node, b: Node) -> (Node, Node) {
    (a.min(b), a.max(b))
}

impl<P> Network<P> {
    pub fn new(network: &scenario::Network, seed: u64) -> Self {
        Network {
            rtt_ms: network.rtt_ms.clone(),
            jitter: network.jitter,
            rng: Pcg64Mcg::seed_from_u64(seed),
            sites: Vec::new(),
            connections: FxHashMap::default(),
            sweep_at: 0,
            dials: FxHashMap::default(),
            flights: Slab::new(),
            cuts: Vec::new(),
            held: Vec::new(),
        }
    }

    /// Adds the machine with the next number. Nothing runs on it yet.
    pub fn add_site(&mut self, region: usize, link: Link) {
        let (up, down) = (Uplink::new(link.up_mbit.into()), Downlink::new(link.down_mbit.into()));
        self.sites.push(Site {
            region,
            up,
            down,
            life: 0,
            silenced: 0,
            disk: 0,
            running: false,
            answer: Answer::Refuse,
        });
    }

    /// Who answers at `node`, or did last.
    pub fn identity(&self, node: Node) -> Identity {
        Identity { node, disk: self.sites[node.index()].disk }
    }

    pub fn start(&mut self, node: Node, wipe: bool) {
        let site = &mut self.sites[node.index()];
        (site.running, site.answer) = (true, Answer::Accept);
        site.disk += u32::from(wipe);
    }

    /// A frozen process finishes no handshake. What comes over its open connections is still delivered.
    pub fn set_frozen(&mut self, node: Node, frozen: bool) {
        self.sites[node.index()].answer = if frozen { Answer::Silence } else { Answer::Accept };
    }

    pub fn stop<E: From<Wake>>(&mut self, queue: &mut Queue<E>, node: Node, ending: Ending) {
        let (now, site) = (queue.now(), &mut self.sites[node.index()]);
        (site.life, site.running) = (site.life + 1, false);
        site.silenced = if ending == Ending::Exit { site.up.free_at().max(now) } else { now };
        site.answer = if ending == Ending::Vanish { Answer::Silence } else { Answer::Refuse };
        site.up.clear();
        let silenced = site.silenced;
        self.dials.retain(|&(caller, _), _| caller != node);
        if ending == Ending::Vanish {
            return;
        }
        let closed = self.connections.extract_if(|&(a, b), _| a == node || b == node);
        let live = closed.filter(|(_, connection)| now <= connection.closes);
        let mut others: Vec<Node> = live.map(|((a, b), _)| if a == node { b } else { a }).collect();
        others.sort();
        others.into_iter().for_each(|other| self.send_reset(queue, silenced, node, other));
    }

    /// Breaks a connection between two live nodes, and loses what was on it.
    pub fn reset<E: From<Wake>>(&mut self, queue: &mut Queue<E>, a: Node, b: Node) {
        if self.connections.remove(&ends(a, b)).is_some() {
            for (_, flight) in &mut self.flights {
                let Delivery { from, to, payload } = &flight.delivery;
                flight.lost |= payload.is_some() && ends(from.node, *to) == ends(a, b);
            }
            self.send_reset(queue, queue.now(), a, b);
            self.send_reset(queue, queue.now(), b, a);
        }
    }

    pub fn set_cuts<E: From<Wake>>(&mut self, queue: &mut Queue<E>, cuts: Vec<Cut>) {
        self.cuts = cuts;
        for id in std::mem::take(&mut self.held) {
            let arrival = &mut self.flights[id].arrival;
            *arrival = Passage { first: queue.now(), last: arrival.last.max(queue.now()) };
            self.arrive(queue, id);
        }
    }

    /// Whether no cut lies between two nodes, either way.
    pub fn connects(&self, a: Node, b: Node) -> bool {
        !self.is_cut(a, b) && !self.is_cut(b, a)
    }

    pub fn send<E: From<Wake>>(&mut self, queue: &mut Queue<E>, from: Node, to: Identity, parcel: Parcel<P>) {
        let (now, bytes) = (queue.now(), parcel.bytes);
        let open = self.connections.get_mut(&ends(from, to.node)).filter(|open| now <= open.closes);
        if let Some(connection) = open.filter(|_| self.sites[to.node.index()].disk == to.disk) {
            let sent = self.sites[from.index()].up.send(now, bytes.into());
            let stretch = self.jitter * self.rng.random::<f64>();
            let arrival = connection.paths[usize::from(from > to.node)].fly(sent, stretch);
            connection.closes = connection.closes.max(arrival.last + parcel.linger);
            let delivery = Delivery { from: self.identity(from), to: to.node, payload: Some(parcel.payload) };
            self.launch(queue, delivery, bytes, sent.last, arrival);
        } else if let Some(under_way) = self.dials.get_mut(&(from, to)) {
            under_way.waiting.push(parcel);
        } else if parcel.dial {
            let stretch = self.jitter * self.rng.random::<f64>();
            let due = now + nanos(self.rtt_ms(from, to.node) * (1.0 + stretch) / 1e3);
            let waiting = vec![parcel];
            self.dials.insert((from, to), Dial { due, deadline: now + DIAL_TIMEOUT, waiting });
            queue.push(due, Wake::Dialed(from, to));
        }
    }

    pub fn wake<E: From<Wake>>(&mut self, queue: &mut Queue<E>, wake: Wake) -> Option<Delivery<P>> {
        match wake {
            Wake::Arrive(id) => {
                self.arrive(queue, id as usize);
                None
            }
            Wake::Deliver(id) => {
                let flight = self.flights.remove(id as usize);
                self.survives(&flight).then_some(flight.delivery)
            }
            Wake::Dialed(from, to) => self.dialed(queue, from, to),
        }
    }

    fn rtt_ms(&self, a: Node, b: Node) -> f64 {
        self.rtt_ms[self.sites[a.index()].region][self.sites[b.index()].region]
    }

    fn is_cut(&self, from: Node, to: Node) -> bool {
        self.cuts.iter().any(|cut| cut.blocks(from, to))
    }

    /// The reset takes the longest way, so that it overtakes nothing that left before it.
    fn send_reset<E: From<Wake>>(&mut self, queue: &mut Queue<E>, at: Nanos, from: Node, to: Node) {
        let arrival = Path::new(self.rtt_ms(from, to)).fly(Passage { first: at, last: at }, self.jitter);
        self.launch(queue, Delivery { from: self.identity(from), to, payload: None }, 0, 0, arrival);
    }

    fn launch<E: From<Wake>>(
        &mut self,
        queue: &mut Queue<E>,
        delivery: Delivery<P>,
        bytes: u32,
        left: Nanos,
        arrival: Passage,
    ) {
        let lives = [delivery.from.node, delivery.to].map(|node| self.sites[node.index()].life);
        let id = self.flights.insert(Flight { delivery, lives, bytes, left, arrival, lost: false });
        queue.push(arrival.first, Wake::Arrive(id as u32));
    }

    /// A flight dies with its receiver, and with its sender if it had not yet left.
    fn survives(&self, flight: &Flight<P>) -> bool {
        let sender = &self.sites[flight.delivery.from.node.index()];
        let left = sender.life == flight.lives[0] || flight.left <= sender.silenced;
        let receiver = &self.sites[flight.delivery.to.index()];
        left && !flight.lost && receiver.running && receiver.life == flight.lives[1]
    }

    fn arrive<E: From<Wake>>(&mut self, queue: &mut Queue<E>, id: usize) {
        let flight = &self.flights[id];
        if !self.survives(flight) {
            self.flights.remove(id);
        } else if self.is_cut(flight.delivery.from.node, flight.delivery.to) {
            self.held.push(id);
        } else {
            let at = self.sites[flight.delivery.to.index()].down.receive(flight.arrival, flight.bytes.into());
            queue.push(at, Wake::Deliver(id as u32));
        }
    }

    fn dialed<E: From<Wake>>(
        &mut self,
        queue: &mut Queue<E>,
        from: Node,
        to: Identity,
    ) -> Option<Delivery<P>> {
        let now = queue.now();
        let answer =
            if self.connects(from, to.node) { self.sites[to.node.index()].answer } else { Answer::Silence };
        let is_there = self.identity(to.node) == to;
        let dial = self.dials.get_mut(&(from, to)).filter(|dial| dial.due == now)?;
        if answer == Answer::Silence && now < dial.deadline {
            dial.due = (now + DIAL_RETRY).min(dial.deadline);
            queue.push(dial.due, Wake::Dialed(from, to));
            return None;
        }
        if answer != Answer::Accept || !is_there {
            self.dials.remove(&(from, to));
            return Some(Delivery { from: to, to: from, payload: None });
        }
        if self.connections.len() >= self.sweep_at {
            self.connections.retain(|_, connection| now <= connection.closes);
            self.sweep_at = self.connections.len() * 3 / 2;
        }
        let path = Path::new(self.rtt_ms(from, to.node));
        self.connections.insert(ends(from, to.node), Connection { paths: [path.clone(), path], closes: now });
        // Two nodes that dial each other share the connection that is ready first.
        for (from, to) in [(from, to), (to.node, self.identity(from))] {
            for parcel in self.dials.remove(&(from, to)).into_iter().flat_map(|dial| dial.waiting) {
                self.send(queue, from, to, parcel);
            }
        }
        None
    }
}

#[cfg(test)]
mod tests;
