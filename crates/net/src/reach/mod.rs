//! NAT traversal: reaching peers that cannot be dialed, and being such a peer.
//!
//! A *relayed peer* holds a *reservation* at a *relay*, which forwards *circuits* to it. Each new circuit is used to
//! look for a direct connection: the relayed peer dials back if it can, and otherwise both sides punch a hole.
//! Messages then move to the direct connection, which is kept as one of the node's [`links`]. A node that meets no relayed peer does none of this.

mod address_watch;
mod behaviours;
mod boxed;
mod call_back;
mod gate;
mod home_dials;
mod interfaces;
mod links;
mod probe;
mod relayed_peer;

use std::collections::VecDeque;
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::time::{Duration, Instant};

pub use address_watch::{AddressWatch, Move, Scope, is_local, scope};
pub use behaviours::{Circuits, CircuitsEvent, Relaying};
use gate::Admits;
pub use gate::Gate;
use home_dials::HomeDials;
pub use interfaces::is_inward;
use libp2p::swarm::dial_opts::{DialOpts, PeerCondition};
use libp2p::swarm::{ConnectionId, FromSwarm, NetworkBehaviour, NewExternalAddrCandidate};
use libp2p::{Multiaddr, Swarm};
use links::Links;
pub use probe::{is_heard, is_private_ip, probe};
use rand::seq::IteratorRandom;
use relay_protocol::{Address, Contact, NodeId};
pub use relayed_peer::RelayedPeer;
use relayed_peer::{Due, Reservation};
use rustc_hash::FxHashMap;

use crate::address::{circuit, dialable, multiaddr, peer_id, through};
use crate::behaviour::Behaviour;
use crate::circuit::{self, Reply};
use crate::settings::{DIAL_TIMEOUT, LATE_IN_A_DIAL};
use crate::wire::Wire;
use crate::{JoinAddress, SwarmKey};

/// A peer that needs a relay dials this many candidates at once, and asks the first to answer, which is a near one.
const RELAY_CANDIDATES: usize = 3;
/// One that has passed nothing on before is asked only if no other has answered within this time.
const HANDICAP: Duration = Duration::from_secs(2);
/// Detours are tried beside a relay that has not answered within this time.
const DETOUR_AFTER: Duration = Duration::from_secs(1);

/// How many of the relays to which a dial has timed out are remembered.
const MOST_TIMED_OUT: usize = 16;

/// Whether and how other nodes can dial this one.
#[allow(clippy::large_enum_variant, reason = "a node has only one")]
pub enum Reachability {
    Reachable,
    RelayedPeer(RelayedPeer),
    /// A client accepts no connections. It opens a port only once it has met a relayed peer, to punch holes from.
    Client {
        has_port: bool,
    },
}

pub struct Reach {
    reachability: Reachability,
    key: Option<SwarmKey>,
    /// The connections that circuits run over, or may.
    relays: FxHashMap<ConnectionId, Relay>,
    /// The circuits that it has dialed or is dialing, and to whom.
    circuits: FxHashMap<ConnectionId, Dialed>,
    pub home_dials: HomeDials,
    links: Links,
    /// The relays to which the latest dial from the listening port has timed out, the latest first.
    timed_out: VecDeque<NodeId>,
    /// It is a relayed peer that listens only on loopback. Like a client, it opens a port to punch holes from once it has met another.
    pub lacks_port: bool,
    /// Those of the nodes that it joined by which are on its own machine, and so may be relayed peers.
    neighbours: Vec<Contact>,
    /// Whether it was a relayed peer with no relay at the last heartbeat.
    was_alone: bool,
    /// Those of the nodes that it joined by which it calls at home, and others elsewhere.
    housemates: FxHashMap<NodeId, Housemate>,
}

struct Housemate {
    inside: SocketAddr,
    outside: SocketAddr,
}

struct Relay {
    contact: Contact,
    /// When this relay may be asked for a reservation. `None` until it has answered a heartbeat.
    usable_from: Option<Instant>,
    /// Its relayed peers, to be dialed when it answers.
    wanted: Vec<NodeId>,
    /// How many of those have had their detours.
    detoured: usize,
    dialed: Instant,
    port: Port,
}

/// Which port a connection to a relay leaves from.
#[derive(Clone, Copy, PartialEq)]
enum Port {
    /// Only so does the relay see where holes are to be punched.
    Listening,
    /// It was dialed before this node had such a port.
    Earlier,
    /// A dial during a one-way cut leaves half a connection at the relay or in a router, which blocks that pair of ports for a minute.
    /// Meanwhile a connection from a new port carries the circuits.
    Spare,
}

struct Dialed {
    relayed_peer: NodeId,
    /// `None` for a detour.
    relay: Option<ConnectionId>,
    is_open: bool,
}

impl Reach {
    pub fn new(reachability: Reachability, key: Option<SwarmKey>, joined_by: &[JoinAddress]) -> Reach {
        let is_near = |at: SocketAddr| at.ip().is_loopback();
        let neighbours = joined_by.iter().map(|node| node.0.clone());
        let neighbours = neighbours.filter(|node| node.address.0.parse().is_ok_and(is_near)).collect();
        let (relays, circuits, links, timed_out, housemates) = Default::default();
        Reach {
            reachability,
            key,
            relays,
            circuits,
            links,
            timed_out,
            lacks_port: false,
            neighbours,
            was_alone: false,
            housemates,
            home_dials: HomeDials::default(),
        }
    }

    pub fn relayed_peer(&mut self) -> Option<&mut RelayedPeer> {
        match &mut self.reachability {
            Reachability::RelayedPeer(relayed_peer) => Some(relayed_peer),
            _ => None,
        }
    }

    /// Whether [`Reach::on_heartbeat`] has anything to do.
    pub fn is_active(&self) -> bool {
        matches!(self.reachability, Reachability::RelayedPeer(_))
            || !self.relays.is_empty()
            || !self.home_dials.is_empty()
    }

    /// A peer has lost its address, or has one again.
    pub fn set_reachable(&mut self, is_reachable: bool) {
        self.reachability = if is_reachable {
            Reachability::Reachable
        } else {
            Reachability::RelayedPeer(RelayedPeer::new())
        };
    }

    /// A peer has found that only its own machine or network can dial it, at `home`.
    pub fn set_home(&mut self, home: SocketAddr) {
        self.set_reachable(false);
        self.relayed_peer().expect("it has just become one").home = Some(home);
    }

    /// `node`, which this one joined by and calls at `inside`, has said that others dial it at `outside`.
    pub fn add_housemate(&mut self, node: NodeId, inside: SocketAddr, outside: SocketAddr) {
        self.housemates.insert(node, Housemate { inside, outside });
    }

    pub fn is_client(&self) -> bool {
        matches!(self.reachability, Reachability::Client { .. })
    }

    pub fn is_relay(&self, connection: ConnectionId) -> bool {
        self.relays.contains_key(&connection)
    }

    pub fn is_dialing(&self, relayed_peer: NodeId) -> bool {
        self.home_dials.has(relayed_peer)
            || self.relays.values().any(|relay| relay.wanted.contains(&relayed_peer))
            || self.circuits.values().any(|dialed| dialed.relayed_peer == relayed_peer && !dialed.is_open)
    }

    /// Dials `relayed_peer` at its `home`, unless it is being dialed. If that is likely to be this node's too, its `relay` waits a moment.
    pub fn dial_home(
        &mut self,
        swarm: &mut Swarm<Behaviour>,
        relayed_peer: NodeId,
        relay: &Contact,
        home: SocketAddr,
    ) {
        let dial = dial(relayed_peer, multiaddr(home));
        let connection = dial.connection_id();
        if !self.is_dialing(relayed_peer) && swarm.dial(dial).is_ok() {
            let is_likely = home.ip().is_loopback() || self.housemates.contains_key(&relay.id);
            self.home_dials.add(relayed_peer, connection, is_likely.then(|| relay.clone()));
        }
    }

    /// Dials `node` on loopback, if it is a neighbour that is being dialed at an `address` beyond it. Not every router lets a machine
    /// call its own outside address.
    pub fn dial_neighbour(&mut self, swarm: &mut Swarm<Behaviour>, node: NodeId, address: &Address) {
        let near = self.neighbours.iter().find(|it| it.id == node);
        let Some(near) = near.and_then(|it| dialable(&it.address)) else { return };
        let dial = dial(node, near);
        let connection = dial.connection_id();
        let is_outside = address.0.parse().is_ok_and(|at: SocketAddr| !at.ip().is_loopback());
        if is_outside && !self.is_dialing(node) && swarm.dial(dial).is_ok() {
            self.home_dials.add(node, connection, None);
        }
    }

    /// Dials `relayed_peer` through `relay`, unless that is under way.
    pub fn dial(&mut self, swarm: &mut Swarm<Behaviour>, relayed_peer: NodeId, relay: Contact) {
        if self.home_dials.defers(relayed_peer, &relay) {
            return;
        }
        // Not every router lets a machine call its own outside address.
        let inside = self.housemates.get(&relay.id).map(|it| JoinAddress::new(relay.id, it.inside).0);
        let relay = self.neighbours.iter().find(|it| it.id == relay.id).cloned().or(inside).unwrap_or(relay);
        self.open_port(swarm, relay.clone());
        let Some(connection) = self.connect(swarm, relay) else { return };
        let relay = self.relays.get_mut(&connection).expect("just connected");
        let is_dialing = |dialed: &Dialed| {
            (dialed.relayed_peer, dialed.relay, dialed.is_open) == (relayed_peer, Some(connection), false)
        };
        if relay.wanted.contains(&relayed_peer) || self.circuits.values().any(is_dialing) {
            return;
        }
        relay.wanted.push(relayed_peer);
        if relay.usable_from.is_some() {
            self.open_circuits(swarm, connection);
        }
    }

    /// Another peer has spoken through a circuit.
    pub fn on_called_by_peer(&mut self, swarm: &mut Swarm<Behaviour>, peer: NodeId) {
        let relay = self.relayed_peer().and_then(|it| it.reservation.as_ref()).map(|it| it.relay.clone());
        relay.into_iter().filter(|relay| relay.id != peer).for_each(|relay| self.open_port(swarm, relay));
    }

    fn open_port(&mut self, swarm: &mut Swarm<Behaviour>, relay: Contact) {
        if std::mem::take(&mut self.lacks_port) && listen_towards(swarm, &relay) {
            self.relays.values_mut().for_each(|relay| relay.port = Port::Earlier);
            self.connect(swarm, relay);
        }
    }

    /// Dials `relayed_peer` through all its links and neighbours at once, other than the `relay` that has failed it.
    pub fn dial_detours(&mut self, swarm: &mut Swarm<Behaviour>, relayed_peer: NodeId, relay: NodeId) {
        let is_under_way =
            |it: &Dialed| (it.relayed_peer, it.relay, it.is_open) == (relayed_peer, None, false);
        if self.circuits.values().any(is_under_way) {
            return;
        }
        let others = self.links.peers().filter(|peer| peer.id != relayed_peer).chain(&self.neighbours);
        let way = |peer: &Contact| {
            if peer.id == relayed_peer { dialable(&peer.address) } else { Some(circuit(peer)) }
        };
        let ways = others.filter(|peer| peer.id != relay).filter_map(way).collect();
        let dial =
            DialOpts::peer_id(peer_id(relayed_peer)).condition(PeerCondition::Always).addresses(ways).build();
        let id = dial.connection_id();
        match swarm.dial(dial) {
            Ok(()) => drop(self.circuits.insert(id, Dialed { relayed_peer, relay: None, is_open: false })),
            Err(_) => self.links.on_unreached(Instant::now(), relayed_peer),
        }
    }

    pub fn lacks_relay(&self) -> bool {
        matches!(&self.reachability, Reachability::RelayedPeer(it) if it.lacks_relay(Instant::now()))
    }

    /// `remote` is `None` for a circuit.
    pub fn on_connected(
        &mut self,
        node: NodeId,
        connection: ConnectionId,
        remote: Option<SocketAddr>,
        is_hole: bool,
    ) {
        let has_circuit = self.circuits.values().any(|dialed| dialed.relayed_peer == node && dialed.is_open);
        if let Some(socket) = remote.filter(|_| has_circuit || is_hole && self.lacks_relay()) {
            self.links.add(connection, JoinAddress::new(node, socket).0);
        }
        self.links.on_reached(node);
        self.circuits.entry(connection).and_modify(|dialed| dialed.is_open = true);
    }

    /// To be called every few seconds.
    pub fn keep_links(&mut self, now: Instant, wire: &mut Wire) {
        self.links.take_due(now).into_iter().for_each(|connection| wire.refresh(connection));
    }

    /// A relay has said where it sees this node, which is where holes are to be punched. If that is its first
    /// answer, returns the relayed peers that waited for it.
    pub fn on_seen(
        &mut self,
        swarm: &mut Swarm<Behaviour>,
        connection: ConnectionId,
        at: SocketAddr,
    ) -> Option<Vec<NodeId>> {
        let relay = self.relays.get_mut(&connection).filter(|relay| relay.usable_from.is_none())?;
        let has_failed =
            matches!(&self.reachability, Reachability::RelayedPeer(it) if it.has_failed(relay.contact.id));
        relay.usable_from = Some(Instant::now() + HANDICAP * has_failed.into());
        let wanted = relay.wanted.clone();
        if relay.port == Port::Listening {
            self.timed_out.retain(|&other| other != relay.contact.id);
        }
        if relay.port != Port::Spare && !matches!(self.reachability, Reachability::Reachable) {
            let candidate = NewExternalAddrCandidate { addr: &multiaddr(at) };
            swarm.behaviour_mut().circuits.on_swarm_event(FromSwarm::NewExternalAddrCandidate(candidate));
        }
        self.open_circuits(swarm, connection);
        self.request_reservation(swarm);
        Some(wanted)
    }

    /// A connection has ended or was never made. If it was to a relay, returns that, and the relayed peers that were to be dialed
    /// through it.
    pub fn on_ended(&mut self, connection: ConnectionId) -> Option<(NodeId, Vec<NodeId>)> {
        if let Some(Dialed { relayed_peer, relay: None, is_open: false }) = self.circuits.remove(&connection)
        {
            self.links.on_unreached(Instant::now(), relayed_peer);
        }
        self.links.remove(connection);
        if let Some(relayed_peer) = self.relayed_peer() {
            relayed_peer.reservation.take_if(|reservation| reservation.connection == connection);
        }
        let relay = self.relays.remove(&connection)?;
        if relay.usable_from.is_none() {
            // Either may have left the house. If not, its next hello says so.
            self.housemates.retain(|_, it| {
                it.inside.ip().is_loopback() || relay.contact.address.0.parse() != Ok(it.inside)
            });
        }
        if relay.port == Port::Listening
            && relay.usable_from.is_none()
            && relay.dialed.elapsed() >= LATE_IN_A_DIAL
        {
            self.timed_out.push_front(relay.contact.id);
            self.timed_out.truncate(MOST_TIMED_OUT);
        }
        Some((relay.contact.id, relay.wanted))
    }

    /// A relay has answered a request for a reservation, or has failed to.
    pub fn on_reply(&mut self, Reply { connection, outcome }: Reply) {
        let is_awaited = |peer: &&mut RelayedPeer| {
            peer.reservation.as_ref().is_some_and(|reservation| reservation.connection == connection)
        };
        match (self.relayed_peer().filter(is_awaited), outcome) {
            (Some(relayed_peer), Ok(())) => relayed_peer.on_accepted(),
            (Some(_), Err(_)) => self.give_up_reservation(),
            (None, _) => {}
        }
    }

    /// The connection stays, with any circuits that it has. Other relays get a turn before this one is asked again.
    fn give_up_reservation(&mut self) {
        let reservation = self.relayed_peer().and_then(|relayed_peer| relayed_peer.reservation.take());
        if let Some(relay) = reservation.and_then(|reservation| self.relays.get_mut(&reservation.connection))
        {
            relay.usable_from = Some(Instant::now() + DIAL_TIMEOUT);
        }
    }

    /// Keeps open the connections that carry circuits. If this node needs a relay, tries some of the peers that it
    /// `knows`.
    pub fn on_heartbeat<'a>(
        &mut self,
        swarm: &mut Swarm<Behaviour>,
        wire: &mut Wire,
        knows: impl Iterator<Item = &'a JoinAddress>,
    ) {
        self.circuits
            .values()
            .filter_map(|dialed| dialed.relay)
            .for_each(|relay| wire.keep_connection(relay));
        self.use_spare_ports(swarm);
        let mut late = Vec::new();
        for relay in self.relays.values_mut().filter(|relay| relay.dialed.elapsed() >= DETOUR_AFTER) {
            let from = std::mem::replace(&mut relay.detoured, relay.wanted.len());
            late.extend(relay.wanted.iter().skip(from).map(|&relayed_peer| (relayed_peer, relay.contact.id)));
        }
        for (relayed_peer, relay) in
            late.into_iter().filter(|&(relayed_peer, _)| wire.waits_for(relayed_peer))
        {
            self.dial_detours(swarm, relayed_peer, relay);
        }
        self.request_reservation(swarm);
        self.keep_holes(swarm, wire);
        let Reachability::RelayedPeer(relayed_peer) = &mut self.reachability else { return };
        let due = relayed_peer.poll(Instant::now(), *swarm.local_peer_id(), self.key);
        let Some(Reservation { relay, connection, .. }) = &relayed_peer.reservation else {
            let untried = knows.filter(|known| self.relays.values().all(|relay| relay.contact != known.0));
            // Nobody elsewhere could dial a relay that is itself known only at home.
            let is_in_a_house = relayed_peer.home.is_some_and(|home| !home.ip().is_loopback());
            let is_public = |known: &JoinAddress| {
                known.0.address.0.parse().is_ok_and(|at: SocketAddr| !is_private_ip(at.ip()))
            };
            let untried = untried.filter(|known| {
                !is_in_a_house || is_public(known) || self.housemates.contains_key(&known.0.id)
            });
            for candidate in untried.sample(&mut rand::rng(), RELAY_CANDIDATES) {
                self.connect(swarm, candidate.0.clone());
            }
            return;
        };
        wire.keep_connection(*connection);
        let spare =
            self.relays.get(connection).filter(|it| it.port == Port::Spare).map(|it| it.contact.clone());
        match due {
            None => {}
            Some(Due::Renew) => {
                swarm.behaviour_mut().circuits.inner.relay.reserve(peer_id(relay.id), *connection)
            }
            Some(Due::Leave) => self.give_up_reservation(),
        }
        // Holes can be punched only while the router keeps a place for the listening port.
        if let Some(connection) = spare.and_then(|relay| self.connect(swarm, relay)) {
            wire.keep_connection(connection);
        }
    }

    /// Without a relay no hole can be agreed on, so the open ones do not time out, and the closed ones are dialed again.
    fn keep_holes(&mut self, swarm: &mut Swarm<Behaviour>, wire: &Wire) {
        let punching = &mut swarm.behaviour_mut().circuits.inner.punching;
        let is_alone = self.relayed_peer().is_some_and(|it| it.reservation.is_none());
        if std::mem::replace(&mut self.was_alone, is_alone) || is_alone {
            punching.open_holes().for_each(|hole| wire.set_irreplaceable(hole, is_alone));
        }
        if self.lacks_relay() {
            punching.reopen_holes();
        }
    }

    /// Goes round each dial from the listening port that is about to time out again.
    fn use_spare_ports(&mut self, swarm: &mut Swarm<Behaviour>) {
        let stuck = self.relays.iter().filter(|(_, it)| {
            (it.port, it.usable_from) == (Port::Listening, None)
                && it.dialed.elapsed() >= DETOUR_AFTER
                && self.timed_out.contains(&it.contact.id)
        });
        for (stuck, contact) in Vec::from_iter(stuck.map(|(&id, it)| (id, it.contact.clone()))) {
            let spare = self.relays.iter().find(|(_, it)| it.port == Port::Spare && it.contact == contact);
            match spare.map(|(&id, it)| (id, it.usable_from)) {
                None => drop(self.dial_relay(swarm, contact, Port::Spare)),
                Some((_, None)) => {}
                Some((spare, Some(_))) => {
                    if let [Some(stuck), Some(spare)] = self.relays.get_disjoint_mut([&stuck, &spare]) {
                        spare.wanted.append(&mut stuck.wanted);
                    }
                    self.open_circuits(swarm, spare);
                }
            }
        }
    }

    /// Makes a dedicated connection to a relay, from this node's listening port, even if there is another to that
    /// peer.
    fn connect(&mut self, swarm: &mut Swarm<Behaviour>, contact: Contact) -> Option<ConnectionId> {
        if let Some((&connection, _)) =
            self.relays.iter().find(|(_, it)| it.contact == contact && it.port == Port::Listening)
        {
            return Some(connection);
        }
        if let Reachability::Client { has_port: has_port @ false } = &mut self.reachability {
            *has_port = listen_towards(swarm, &contact);
        }
        self.dial_relay(swarm, contact, Port::Listening)
    }

    fn dial_relay(
        &mut self,
        swarm: &mut Swarm<Behaviour>,
        contact: Contact,
        port: Port,
    ) -> Option<ConnectionId> {
        let dial = dial(contact.id, dialable(&contact.address)?);
        let connection = dial.connection_id();
        swarm.behaviour_mut().circuits.claim(connection, port == Port::Listening);
        swarm.dial(dial).ok()?;
        self.relays.insert(
            connection,
            Relay {
                contact,
                usable_from: None,
                wanted: Vec::new(),
                detoured: 0,
                dialed: Instant::now(),
                port,
            },
        );
        Some(connection)
    }

    fn open_circuits(&mut self, swarm: &mut Swarm<Behaviour>, connection: ConnectionId) {
        let relay = self.relays.get_mut(&connection).expect("only known hosts are used");
        for relayed_peer in relay.wanted.drain(..) {
            let dial = dial(relayed_peer, circuit(&relay.contact));
            let id = dial.connection_id();
            if swarm.dial(dial).is_ok() {
                self.circuits.insert(id, Dialed { relayed_peer, relay: Some(connection), is_open: false });
            }
        }
    }

    fn request_reservation(&mut self, swarm: &mut Swarm<Behaviour>) {
        let Reachability::RelayedPeer(relayed_peer @ RelayedPeer { reservation: None, .. }) =
            &mut self.reachability
        else {
            return;
        };
        let asked = Instant::now();
        let usable =
            self.relays.iter().filter(|(_, relay)| relay.usable_from.is_some_and(|from| from <= asked));
        let best = usable.min_by_key(|(_, it)| (relayed_peer.has_failed(it.contact.id), it.usable_from));
        if let Some((&connection, Relay { contact, .. })) = best {
            swarm.behaviour_mut().circuits.inner.relay.reserve(peer_id(contact.id), connection);
            let reservation = Reservation::new(contact.clone(), connection, asked);
            let reservation = relayed_peer.reservation.insert(reservation);
            if let Some(housemate) = self.housemates.get(&contact.id) {
                reservation.address = through(&JoinAddress::new(contact.id, housemate.outside).0);
            }
        }
    }
}

/// Lets a peer that is dialed at `socket` answer probes, and take so many relayed peers.
pub fn start_relaying(swarm: &mut Swarm<Behaviour>, socket: SocketAddr, guests: usize) {
    swarm.behaviour_mut().relaying = Some(Relaying::gated(*swarm.local_peer_id(), guests)).into();
    swarm.add_external_address(multiaddr(socket));
}

/// Lets a relayed peer be called over its direct connections, and pass calls on over so many of them.
pub fn start_detours(swarm: &mut Swarm<Behaviour>, guests: usize) {
    let relay = circuit::Relay::between_links(*swarm.local_peer_id(), guests);
    let behaviour = swarm.behaviour_mut();
    behaviour.detours = Some(Gate::new(relay, Admits::Direct)).into();
    (behaviour.circuits.admits_all, behaviour.circuits.inner.relay.takes_detours) = (true, true);
}

fn dial(node: NodeId, address: Multiaddr) -> DialOpts {
    DialOpts::peer_id(peer_id(node)).condition(PeerCondition::Always).addresses(vec![address]).build()
}

fn listen_towards(swarm: &mut Swarm<Behaviour>, contact: &Contact) -> bool {
    own_ip_towards(contact).is_some_and(|ip| swarm.listen_on(multiaddr((ip, 0).into())).is_ok())
}

/// Connecting a UDP socket picks the route, and sends nothing.
fn own_ip_towards(contact: &Contact) -> Option<IpAddr> {
    let to: SocketAddr = contact.address.0.parse().ok()?;
    let socket = UdpSocket::bind(if to.is_ipv4() { "0.0.0.0:0" } else { "[::]:0" }).ok()?;
    socket.connect(to).and_then(|()| socket.local_addr()).ok().map(|own| own.ip())
}
