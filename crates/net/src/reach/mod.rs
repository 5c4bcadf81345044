//! Reaching peers that cannot be dialed, and being one.
//!
//! Such a peer is the *guest* of a *host*, which passes on *circuits* to it. Each circuit is at once used to
//! look for a direct way: the guest dials back if it can, and else both sides punch a hole. The wire then
//! moves over. A node that meets no guest does none of this.

mod address_watch;
mod behaviours;
mod boxed;
mod gate;
mod guest;
mod probe;
mod queue;

use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::time::Instant;

pub use address_watch::AddressWatch;
pub use behaviours::{Circuits, CircuitsEvent, Hosting, start_hosting};
pub use gate::Gate;
pub use guest::Guest;
use guest::Lodging;
use libp2p::core::transport::ListenerId;
use libp2p::swarm::dial_opts::{DialOpts, PeerCondition};
use libp2p::swarm::{ConnectionId, FromSwarm, NetworkBehaviour, NewExternalAddrCandidate};
use libp2p::{Multiaddr, Swarm};
pub use probe::probe;
use queue::MOST_ASKED;
use rand::seq::IteratorRandom;
use relay_protocol::{Contact, NodeId};
use rustc_hash::FxHashMap;

use crate::JoinAddress;
use crate::address::{circuit, dialable, multiaddr, peer_id};
use crate::node::Behaviour;
use crate::settings::DIAL_TIMEOUT;
use crate::wire::Wire;

/// A guest without a host dials so many peers at once, and asks the first to answer, which is a near one.
const SUITORS: usize = 3;

/// What a node is to those who would dial it.
pub enum Standing {
    Reachable,
    Guest(Guest),
    /// It holds a port only once it has met a guest, to punch holes from, and takes no calls there.
    Client {
        has_port: bool,
    },
}

pub struct Reach {
    standing: Standing,
    /// The connections that circuits run over, or may.
    hosts: FxHashMap<ConnectionId, Host>,
    /// The circuits that it has dialed or is dialing, and to whom.
    circuits: FxHashMap<ConnectionId, Dialed>,
}

struct Host {
    contact: Contact,
    /// `None` until it has answered. A guest asks it no sooner than this.
    usable_from: Option<Instant>,
    /// Its guests, to be dialed when it answers.
    wanted: Vec<NodeId>,
}

struct Dialed {
    guest: NodeId,
    host: ConnectionId,
    is_open: bool,
}

impl Reach {
    pub fn new(standing: Standing) -> Reach {
        Reach { standing, hosts: FxHashMap::default(), circuits: FxHashMap::default() }
    }

    pub fn guest(&mut self) -> Option<&mut Guest> {
        match &mut self.standing {
            Standing::Guest(guest) => Some(guest),
            _ => None,
        }
    }

    /// Whether [`Reach::on_beat`] has anything to do.
    pub fn is_active(&self) -> bool {
        matches!(self.standing, Standing::Guest(_)) || !self.hosts.is_empty()
    }

    pub fn is_host(&self, connection: ConnectionId) -> bool {
        self.hosts.contains_key(&connection)
    }

    pub fn is_dialing(&self, guest: NodeId) -> bool {
        self.hosts.values().any(|host| host.wanted.contains(&guest))
            || self.circuits.values().any(|dialed| dialed.guest == guest && !dialed.is_open)
    }

    /// Dials `guest` through `host`, unless that is under way.
    pub fn dial(&mut self, swarm: &mut Swarm<Behaviour>, guest: NodeId, host: Contact) {
        let Some(connection) = self.connect(swarm, host) else { return };
        let host = self.hosts.get_mut(&connection).expect("just connected");
        let is_dialing =
            |dialed: &Dialed| (dialed.guest, dialed.host, dialed.is_open) == (guest, connection, false);
        if host.wanted.contains(&guest) || self.circuits.values().any(is_dialing) {
            return;
        }
        host.wanted.push(guest);
        if host.usable_from.is_some() {
            self.open_circuits(swarm, connection);
        }
    }

    /// A guest has learnt, through a circuit, that the other side listens.
    pub fn dial_back(swarm: &mut Swarm<Behaviour>, node: NodeId, listens: SocketAddr) {
        let _ = swarm.dial(dial(node, multiaddr(listens)));
    }

    pub fn on_connected(&mut self, connection: ConnectionId) {
        self.circuits.entry(connection).and_modify(|dialed| dialed.is_open = true);
    }

    /// A host has said where it sees this node, which is where holes are to be punched. If that is its first
    /// answer, returns the guests that waited for it.
    pub fn on_seen(
        &mut self,
        swarm: &mut Swarm<Behaviour>,
        connection: ConnectionId,
        at: SocketAddr,
    ) -> Option<Vec<NodeId>> {
        let host = self.hosts.get_mut(&connection).filter(|host| host.usable_from.is_none())?;
        host.usable_from = Some(Instant::now());
        let wanted = host.wanted.clone();
        if !matches!(self.standing, Standing::Reachable) {
            let candidate = NewExternalAddrCandidate { addr: &multiaddr(at) };
            swarm.behaviour_mut().circuits.on_swarm_event(FromSwarm::NewExternalAddrCandidate(candidate));
        }
        self.open_circuits(swarm, connection);
        self.ask_for_lodging(swarm);
        Some(wanted)
    }

    /// A connection has ended or was never made. Returns the guests that were to be dialed through it.
    pub fn on_ended(&mut self, connection: ConnectionId) -> Vec<NodeId> {
        self.circuits.remove(&connection);
        if let Some(guest) = self.guest() {
            guest.lodging.take_if(|lodging| lodging.connection == connection);
        }
        self.hosts.remove(&connection).map_or(Vec::new(), |host| host.wanted)
    }

    /// Its host has refused it, or has ended its stay.
    pub fn on_listener_closed(&mut self, listener: ListenerId) {
        let lodging =
            self.guest().and_then(|guest| guest.lodging.take_if(|lodging| lodging.listener == listener));
        if let Some(host) = lodging.and_then(|lodging| self.hosts.get_mut(&lodging.connection)) {
            host.usable_from = Some(Instant::now() + DIAL_TIMEOUT);
        }
    }

    /// Keeps open the connections that carry circuits, and finds a guest a host among the peers that it `knows`.
    pub fn on_beat<'a>(
        &mut self,
        swarm: &mut Swarm<Behaviour>,
        wire: &mut Wire,
        knows: impl Iterator<Item = &'a JoinAddress>,
    ) {
        self.circuits.values().for_each(|dialed| wire.keep_connection(dialed.host));
        let answering =
            self.hosts.iter().filter(|(_, host)| host.usable_from.is_some() && !host.wanted.is_empty());
        for connection in answering.map(|(&connection, _)| connection).collect::<Vec<_>>() {
            self.open_circuits(swarm, connection);
        }
        self.ask_for_lodging(swarm);
        let Standing::Guest(guest) = &self.standing else { return };
        match &guest.lodging {
            Some(Lodging { connection, asked, round_trip: None, .. }) if asked.elapsed() > DIAL_TIMEOUT => {
                swarm.close_connection(*connection);
            }
            Some(lodging) => wire.keep_connection(lodging.connection),
            None => {
                let untried = knows.filter(|known| self.hosts.values().all(|host| host.contact != known.0));
                for suitor in untried.sample(&mut rand::rng(), SUITORS) {
                    self.connect(swarm, suitor.0.clone());
                }
            }
        }
    }

    /// A connection of its own, made from the node's port, even if there is another to the same peer.
    fn connect(&mut self, swarm: &mut Swarm<Behaviour>, contact: Contact) -> Option<ConnectionId> {
        if let Some((&connection, _)) = self.hosts.iter().find(|(_, host)| host.contact == contact) {
            return Some(connection);
        }
        if let Standing::Client { has_port: has_port @ false } = &mut self.standing {
            *has_port =
                own_ip_towards(&contact).is_some_and(|ip| swarm.listen_on(multiaddr((ip, 0).into())).is_ok());
        }
        let dial = dial(contact.id, dialable(&contact.address)?);
        let connection = dial.connection_id();
        swarm.behaviour_mut().circuits.claim(connection);
        swarm.dial(dial).ok()?;
        self.hosts.insert(connection, Host { contact, usable_from: None, wanted: Vec::new() });
        Some(connection)
    }

    fn open_circuits(&mut self, swarm: &mut Swarm<Behaviour>, connection: ConnectionId) {
        let host = self.hosts.get_mut(&connection).expect("only known hosts are used");
        let asked =
            self.circuits.values().filter(|dialed| dialed.host == connection && !dialed.is_open).count();
        // The rest go at a later beat.
        for guest in host.wanted.drain(..host.wanted.len().min(MOST_ASKED.saturating_sub(asked))) {
            let dial = dial(guest, circuit(&host.contact));
            let id = dial.connection_id();
            if swarm.dial(dial).is_ok() {
                self.circuits.insert(id, Dialed { guest, host: connection, is_open: false });
            }
        }
    }

    fn ask_for_lodging(&mut self, swarm: &mut Swarm<Behaviour>) {
        let Standing::Guest(Guest { lodging: lodging @ None, .. }) = &mut self.standing else { return };
        let asked = Instant::now();
        let usable = self.hosts.iter().filter(|(_, host)| host.usable_from.is_some_and(|from| from <= asked));
        if let Some((&connection, Host { contact, .. })) = usable.min_by_key(|(_, host)| host.usable_from)
            && let Ok(listener) = swarm.listen_on(circuit(contact))
        {
            *lodging = Some(Lodging { host: contact.clone(), connection, listener, asked, round_trip: None });
        }
    }
}

fn dial(node: NodeId, address: Multiaddr) -> DialOpts {
    DialOpts::peer_id(peer_id(node)).condition(PeerCondition::Always).addresses(vec![address]).build()
}

/// Connecting a UDP socket picks the route, and sends nothing.
fn own_ip_towards(contact: &Contact) -> Option<IpAddr> {
    let to: SocketAddr = contact.address.0.parse().ok()?;
    let socket = UdpSocket::bind(if to.is_ipv4() { "0.0.0.0:0" } else { "[::]:0" }).ok()?;
    socket.connect(to).and_then(|()| socket.local_addr()).ok().map(|own| own.ip())
}
