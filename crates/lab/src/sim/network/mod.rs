//! Connections between simulated machines. They behave as TCP does: a dial takes a round trip, a dead
//! process resets, a dead machine says nothing, and what a cut stops is sent again when it heals.

mod terrain;
#[cfg(test)]
mod tests;

use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64Mcg;
use relay_protocol::Link;
use rustc_hash::FxHashMap;
use slab::Slab;

pub(super) use self::terrain::{Presence, Terrain};
use super::identity::Identity;
use super::queue::Queue;
use super::shard::Layout;
use crate::link::{Downlink, Nanos, Passage, Path, Uplink};
use crate::world::{Node, nanos};

const SECOND: Nanos = 1_000_000_000;
/// The real transport gives up a dial after this long.
const DIAL_TIMEOUT: Nanos = relay_net::settings::DIAL_TIMEOUT.as_nanos() as Nanos;
/// TCP repeats an unanswered SYN after this long.
const DIAL_RETRY: Nanos = SECOND;

/// One shard's machines, as the network sees them. It carries payloads `P`, and keeps the shard's clock, on
/// which its owner may put events `E` of its own.
pub(super) struct Network<P, E> {
    pub queue: Queue<Wake<E>>,
    layout: Layout,
    rng: Pcg64Mcg,
    ports: Vec<Port<P>>,
    /// Those on their way here.
    flights: Slab<Flight<P>>,
    /// Those of them that a cut stopped, in order.
    held: Vec<usize>,
    /// Flights for each shard. Between windows they change hands, and are then flights from each.
    pub mail: Vec<Vec<Flight<P>>>,
    /// When the first flight that was mailed in this window arrives.
    pub first_mail: Nanos,
}

pub(super) enum Wake<E> {
    /// A flight's first byte reaches the downlink.
    Arrive(u32),
    /// Its last byte has passed it.
    Deliver(u32),
    /// A dial would now be answered.
    Dialed(Node, Identity),
    Owner(Node, E),
}

/// What the network has for a node.
pub(super) enum Arrival<P, E> {
    Payload(Identity, P),
    /// A connection broke, or a dial failed.
    Lost(Identity),
    Owner(E),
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

struct Port<P> {
    up: Uplink,
    down: Downlink,
    connections: FxHashMap<Identity, Connection>,
    dials: FxHashMap<Identity, Dial<P>>,
}

/// One end's view of it.
struct Connection {
    path: Path,
    /// When it will have closed for idleness.
    closes: Nanos,
    /// Of the process at the other end.
    life: u32,
}

struct Dial<P> {
    /// When it next hears, which tells its own wake from that of an earlier dial.
    due: Nanos,
    deadline: Nanos,
    waiting: Vec<Parcel<P>>,
}

pub(super) struct Flight<P> {
    from: Identity,
    to: Identity,
    /// Of sender and receiver.
    lives: [u32; 2],
    /// When it was handed to the uplink, and when it had left it.
    sent: Nanos,
    left: Nanos,
    arrival: Passage,
    /// Without one, it is a reset.
    parcel: Option<Parcel<P>>,
}

impl<P> Flight<P> {
    /// Its sender died before it had left, or its connection was broken under it.
    fn is_lost(&self, terrain: &Terrain) -> bool {
        let (sender, ends) = (terrain.site(self.from.node), [self.from.node, self.to.node]);
        let broken = terrain.breaks.iter().any(|&(between, at)| between == ends && self.sent < at);
        broken || (sender.life != self.lives[0] && self.left > sender.silenced)
    }
}

impl<P, E> Network<P, E> {
    pub fn new(layout: Layout, seed: u64) -> Self {
        Network {
            queue: Queue::new(),
            layout,
            rng: Pcg64Mcg::seed_from_u64(seed),
            ports: Vec::new(),
            flights: Slab::new(),
            held: Vec::new(),
            mail: (0..layout.shards()).map(|_| Vec::new()).collect(),
            first_mail: Nanos::MAX,
        }
    }

    /// Adds this shard's next machine.
    pub fn add_port(&mut self, link: Link) {
        let (up, down) = (Uplink::new(link.up_mbit.into()), Downlink::new(link.down_mbit.into()));
        self.ports.push(Port { up, down, connections: FxHashMap::default(), dials: FxHashMap::default() });
    }

    pub fn collect_mail(&mut self) {
        for flight in self.mail.iter_mut().flat_map(|bag| bag.drain(..)) {
            self.queue.push(flight.arrival.first, Wake::Arrive(self.flights.insert(flight) as u32));
        }
        self.first_mail = Nanos::MAX;
    }

    /// When all that `node` has sent will have left.
    pub fn drained_at(&self, node: Node) -> Nanos {
        self.ports[self.layout.seat(node)].up.free_at().max(self.queue.now())
    }

    pub fn open_connections(&self, node: Node) -> usize {
        let connections = self.ports[self.layout.seat(node)].connections.values();
        connections.filter(|open| self.queue.now() <= open.closes).count()
    }

    /// Forgets a process's connections, and unless it goes in silence resets them at `reset_at`.
    pub fn close(&mut self, terrain: &Terrain, node: Node, reset_at: Option<Nanos>) {
        let (now, port) = (self.queue.now(), &mut self.ports[self.layout.seat(node)]);
        port.up.clear();
        port.dials.clear();
        let mut open: Vec<_> = port.connections.drain().filter(|(_, open)| now <= open.closes).collect();
        open.sort_by_key(|(other, _)| (other.node, other.disk));
        let Some(at) = reset_at else { return };
        for (other, connection) in open {
            self.reset(
                terrain,
                at,
                terrain.identity(node),
                other,
                [terrain.site(node).life, connection.life],
            );
        }
    }

    /// Drops `node`'s end of a connection, and says whether it was open.
    pub fn disconnect(&mut self, node: Node, other: Identity) -> bool {
        let connection = self.ports[self.layout.seat(node)].connections.remove(&other);
        connection.is_some_and(|connection| self.queue.now() <= connection.closes)
    }

    /// Lets `node`'s end of a connection close after `linger`, if nothing more passes.
    pub fn part(&mut self, node: Node, other: Identity, linger: Nanos) {
        if let Some(connection) = self.ports[self.layout.seat(node)].connections.get_mut(&other) {
            connection.closes = connection.closes.min(self.queue.now() + linger);
        }
    }

    /// After the cuts have changed.
    pub fn release_held(&mut self, terrain: &Terrain) {
        for id in std::mem::take(&mut self.held) {
            let arrival = &mut self.flights[id].arrival;
            *arrival = Passage { first: self.queue.now(), last: arrival.last.max(self.queue.now()) };
            self.arrive(terrain, id);
        }
    }

    pub fn send(&mut self, terrain: &Terrain, from: Node, to: Identity, parcel: Parcel<P>) {
        let (now, port) = (self.queue.now(), &mut self.ports[self.layout.seat(from)]);
        let stretch = terrain.jitter * self.rng.random::<f64>();
        if let Some(connection) = port.connections.get_mut(&to).filter(|open| now <= open.closes) {
            let leaving = port.up.send(now, parcel.bytes.into());
            let arrival = connection.path.fly(leaving, stretch);
            connection.closes = connection.closes.max(arrival.last + parcel.linger);
            let (lives, from) = ([terrain.site(from).life, connection.life], terrain.identity(from));
            self.launch(Flight {
                from,
                to,
                lives,
                sent: now,
                left: leaving.last,
                arrival,
                parcel: Some(parcel),
            });
        } else if let Some(under_way) = port.dials.get_mut(&to) {
            under_way.waiting.push(parcel);
        } else if parcel.dial {
            let due = now + nanos(terrain.rtt_ms(from, to.node) * (1.0 + stretch) / 1e3);
            port.dials.insert(to, Dial { due, deadline: now + DIAL_TIMEOUT, waiting: vec![parcel] });
            self.queue.push(due, Wake::Dialed(from, to));
        }
    }

    /// Moves time on to the next thing for a node, if that comes before `limit`.
    pub fn next(&mut self, terrain: &Terrain, limit: Nanos) -> Option<(Node, Arrival<P, E>)> {
        loop {
            let found = match self.queue.pop_before(limit)? {
                Wake::Arrive(id) => {
                    self.arrive(terrain, id as usize);
                    None
                }
                Wake::Deliver(id) => self.deliver(terrain, id as usize),
                Wake::Dialed(from, to) => {
                    self.dial_fails(terrain, from, to).then_some((from, Arrival::Lost(to)))
                }
                Wake::Owner(node, event) => Some((node, Arrival::Owner(event))),
            };
            if found.is_some() {
                return found;
            }
        }
    }

    /// The reset takes the longest way, so that it overtakes nothing that left before it.
    fn reset(&mut self, terrain: &Terrain, at: Nanos, from: Identity, to: Identity, lives: [u32; 2]) {
        let mut path = Path::new(terrain.rtt_ms(from.node, to.node));
        let arrival = path.fly(Passage { first: at, last: at }, terrain.jitter);
        self.launch(Flight { from, to, lives, sent: at, left: 0, arrival, parcel: None });
    }

    fn launch(&mut self, flight: Flight<P>) {
        self.first_mail = self.first_mail.min(flight.arrival.first);
        self.mail[self.layout.shard(flight.to.node)].push(flight);
    }

    fn arrive(&mut self, terrain: &Terrain, id: usize) {
        let flight = &self.flights[id];
        if flight.is_lost(terrain) {
            return drop(self.flights.remove(id));
        }
        if terrain.is_cut(flight.from.node, flight.to.node) {
            return self.held.push(id);
        }
        let bytes = flight.parcel.as_ref().map_or(0, |parcel| parcel.bytes);
        let at = self.ports[self.layout.seat(flight.to.node)].down.receive(flight.arrival, bytes.into());
        self.queue.push(at, Wake::Deliver(id as u32));
    }

    fn deliver(&mut self, terrain: &Terrain, id: usize) -> Option<(Node, Arrival<P, E>)> {
        let flight = Some(self.flights.remove(id)).filter(|flight| !flight.is_lost(terrain));
        let Flight { from, to, lives, parcel, .. } = flight?;
        let (now, receiver) = (self.queue.now(), terrain.site(to.node));
        if receiver.life != lives[1] {
            if parcel.is_some() && receiver.presence != Presence::Vanished {
                self.reset(terrain, now, to, from, [lives[1], lives[0]]);
            }
            return None;
        }
        let connection = self.ports[self.layout.seat(to.node)].connections.get_mut(&from);
        let Some(Parcel { payload, linger, .. }) = parcel else {
            let is_meant = connection.is_some_and(|connection| connection.life == lives[0]);
            return (is_meant && self.disconnect(to.node, from)).then_some((to.node, Arrival::Lost(from)));
        };
        match connection.filter(|open| now <= open.closes && open.life >= lives[0]) {
            Some(connection) => connection.closes = connection.closes.max(now + linger),
            None => self.connect(terrain, to.node, from, lives[0], now + linger),
        }
        Some((to.node, Arrival::Payload(from, payload)))
    }

    fn dial_fails(&mut self, terrain: &Terrain, from: Node, to: Identity) -> bool {
        let (now, callee) = (self.queue.now(), terrain.site(to.node));
        let dials = &mut self.ports[self.layout.seat(from)].dials;
        let Some(dial) = dials.get_mut(&to).filter(|dial| dial.due == now) else { return false };
        match if terrain.connects(from, to.node) { callee.presence } else { Presence::Vanished } {
            Presence::Running if callee.disk == to.disk => self.connect(terrain, from, to, callee.life, now),
            Presence::Frozen | Presence::Vanished if now < dial.deadline => {
                dial.due = (now + DIAL_RETRY).min(dial.deadline);
                self.queue.push(dial.due, Wake::Dialed(from, to));
            }
            _ => return dials.remove(&to).is_some(),
        }
        false
    }

    /// Two nodes that dial each other share the connection that is ready first.
    fn connect(&mut self, terrain: &Terrain, node: Node, other: Identity, life: u32, closes: Nanos) {
        let (now, port) = (self.queue.now(), &mut self.ports[self.layout.seat(node)]);
        if port.connections.len() == port.connections.capacity() {
            port.connections.retain(|_, open| now <= open.closes);
            port.connections.reserve(port.connections.len() / 2);
        }
        let path = Path::new(terrain.rtt_ms(node, other.node));
        port.connections.insert(other, Connection { path, closes, life });
        for parcel in port.dials.remove(&other).into_iter().flat_map(|dial| dial.waiting) {
            self.send(terrain, node, other, parcel);
        }
    }
}
