//! Hole punching: the two ends of a circuit tell each other where they are seen, and dial that at the same moment.
//!
//! The relayed peer leads. It times one exchange, sends `SYNC`, and dials when that should have arrived. Few routers let two
//! nodes behind them meet at the outside address, so to a caller who is seen at its own, `SYNC` names where it listens at home.
//!
//! The two dials make one connection, on which the leader acts as if it had been called. Two relayed peers that dial each other
//! at once have two circuits, and each leads on one. But they have only one pair of ports, so a dial for one circuit could meet
//! a dial for the other, and both sides would take the same part in the handshake. So they take turns to lead.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use libp2p::PeerId;
use libp2p::core::transport::PortUse;
use libp2p::core::{Endpoint, Multiaddr};
use libp2p::swarm::dial_opts::{DialOpts, PeerCondition};
use libp2p::swarm::{ConnectionDenied, ConnectionId, FromSwarm, NetworkBehaviour, THandlerOutEvent, ToSwarm};
use rustc_hash::FxHashMap;

use super::PUNCH;
use super::holes::{Hole, Holes};
use super::messages::Punch;
use crate::address::{is_circuit, multiaddr, socket_of};
use crate::open_files;
use crate::reach::is_private_ip;
use crate::requests::{Command, Handler, Lent, receive, send};
use crate::transport::is_dialer;

/// The other side names the addresses, and must not be able to aim many dials.
const MOST_ADDRESSES: usize = 7;
const MOST_AT_HOME: usize = 3;
const MOST_ATTEMPTS: u8 = 3;
/// A leader may be refused at the start of each of the other side's attempts, and at the end of the last.
const MOST_REFUSALS: u8 = MOST_ATTEMPTS + 1;
/// Both sides' dials time out within this time of each other.
const REST_AFTER_REFUSAL: Duration = Duration::from_secs(1);
/// Each address takes a file for up to 5 s, and circuits cost a stranger nothing. Beyond so many addresses at once, or
/// an eighth of the process's files, a circuit stays a circuit.
const MOST_DIALED: usize = 512;

pub struct Punching {
    own: PeerId,
    /// Where relays have seen this node, the latest first.
    seen_at: VecDeque<Multiaddr>,
    /// Where it listens on private networks.
    at_home: Vec<Multiaddr>,
    circuits: FxHashMap<ConnectionId, Circuit>,
    /// Each yields its circuit, and the other side's addresses at the moment to dial them, if it has any.
    exchanges: FuturesUnordered<BoxFuture<'static, (ConnectionId, io::Result<Option<Punch>>)>>,
    /// Each yields a circuit on which to lead again.
    rests: FuturesUnordered<BoxFuture<'static, ConnectionId>>,
    dials: FxHashMap<ConnectionId, Dial>,
    holes: Holes,
    actions: VecDeque<ToSwarm<Infallible, Command>>,
}

struct Circuit {
    peer: PeerId,
    leads: bool,
    attempts: u8,
    refusals: u8,
    /// How many of its exchanges are under way.
    exchanges: u8,
}

impl Circuit {
    fn new(peer: PeerId, leads: bool) -> Circuit {
        Circuit { peer, leads, attempts: 0, refusals: 0, exchanges: 0 }
    }
}

/// It may outlast its circuit.
struct Dial {
    /// `None` if it is to open an old hole.
    circuit: Option<ConnectionId>,
    peer: PeerId,
    leads: bool,
    addresses: usize,
}

impl Punching {
    pub fn new(own: PeerId) -> Punching {
        let (seen_at, at_home, circuits, exchanges, rests, dials, holes, actions) = Default::default();
        Punching { own, seen_at, at_home, circuits, exchanges, rests, dials, holes, actions }
    }

    pub fn open_holes(&self) -> impl Iterator<Item = ConnectionId> {
        self.holes.open()
    }

    /// Dials through each of the closed [`Holes`], unless that is under way.
    pub fn reopen_holes(&mut self) {
        for Hole { peer, address, leads } in Vec::from_iter(self.holes.closed().cloned()) {
            let has_circuit = self.circuits.values().any(|it| it.peer == peer);
            if !has_circuit && self.dials.values().all(|it| it.peer != peer) {
                let opts = self.punch(Dial { circuit: None, peer, leads, addresses: 1 }, vec![address]);
                self.actions.push_back(ToSwarm::Dial { opts });
            }
        }
    }

    fn is_exchanging(&self, peer: PeerId, leads: bool) -> bool {
        self.circuits.values().any(|it| it.exchanges > 0 && (it.peer, it.leads) == (peer, leads))
    }

    fn is_dialing(&self, peer: PeerId, leads: bool) -> bool {
        self.dials.values().any(|it| (it.peer, it.leads) == (peer, leads))
    }

    fn may_lead(&self, peer: PeerId) -> bool {
        !self.is_exchanging(peer, false) && !self.is_dialing(peer, false)
    }

    /// Of two that have begun to lead at once, the one with the lower id goes on.
    fn may_follow(&self, peer: PeerId) -> bool {
        !(self.is_dialing(peer, true) || self.own < peer && self.is_exchanging(peer, true))
    }

    /// Counts an attempt, and gives this side's first message. `None` if the circuit has had its attempts.
    fn begin(&mut self, circuit: ConnectionId) -> Option<Punch> {
        let circuit =
            self.circuits.get_mut(&circuit).filter(|it| it.attempts < MOST_ATTEMPTS + it.refusals)?;
        circuit.attempts += 1;
        circuit.exchanges += 1;
        Some(Punch { kind: Punch::CONNECT, addresses: self.seen_at.iter().map(Multiaddr::to_vec).collect() })
    }

    fn lead(&mut self, circuit: ConnectionId) {
        let Some(&Circuit { peer, leads: true, .. }) = self.circuits.get(&circuit) else { return };
        if !self.may_lead(peer) {
            return;
        }
        let Some(ours) = self.begin(circuit) else { return };
        let (open, opened) = Command::open(PUNCH);
        self.actions.push_back(open.to(peer, circuit));
        let at_home = self.at_home.iter().take(MOST_AT_HOME).map(Multiaddr::to_vec).collect();
        let exchange = async move {
            let (mut lent, asked) = (opened.await?, Instant::now());
            send(&mut lent.stream, ours.clone()).await?;
            let (theirs, round_trip) = (receive::<Punch>(&mut lent.stream).await?, asked.elapsed());
            // A caller that listens names no address, and is dialed back instead.
            if theirs.addresses.is_empty() {
                return Ok(None);
            }
            let addresses = if share_a_router(&ours, &theirs) { at_home } else { Vec::new() };
            send(&mut lent.stream, Punch { kind: Punch::SYNC, addresses }).await?;
            tokio::time::sleep(round_trip / 2).await;
            Ok(Some(theirs))
        };
        self.exchanges.push(exchange.map(move |theirs| (circuit, theirs)).boxed());
    }

    /// Leads on the circuits that have waited while `peer` led.
    fn take_turn(&mut self, peer: PeerId) {
        let waiting = self.circuits.iter().filter(|(_, it)| it.peer == peer && it.exchanges == 0);
        for circuit in Vec::from_iter(waiting.map(|(&circuit, _)| circuit)) {
            self.lead(circuit);
        }
    }

    /// To drop the stream is to refuse.
    fn follow(&mut self, circuit: ConnectionId, theirs: Punch, mut lent: Lent) {
        if !self.circuits.get(&circuit).is_some_and(|it| self.may_follow(it.peer)) {
            return;
        }
        let Some(ours) = self.begin(circuit) else { return };
        let exchange = async move {
            send(&mut lent.stream, ours.clone()).await?;
            let mut at_home = receive::<Punch>(&mut lent.stream).await?.addresses;
            at_home.truncate(if share_a_router(&ours, &theirs) { MOST_AT_HOME } else { 0 });
            Ok(Some(Punch { addresses: [at_home, theirs.addresses].concat(), ..theirs }))
        };
        self.exchanges.push(exchange.map(move |theirs| (circuit, theirs)).boxed());
    }

    fn on_exchanged(&mut self, id: ConnectionId, theirs: io::Result<Option<Punch>>) -> Option<DialOpts> {
        let circuit = self.circuits.get_mut(&id)?;
        circuit.exchanges -= 1;
        match theirs {
            Ok(theirs) => return self.dial(id, theirs?),
            Err(_) if !circuit.leads => {
                let peer = circuit.peer;
                self.take_turn(peer);
            }
            Err(_) if circuit.refusals < MOST_REFUSALS => {
                circuit.refusals += 1;
                self.rests.push(tokio::time::sleep(REST_AFTER_REFUSAL).map(move |()| id).boxed());
            }
            Err(_) => {}
        }
        None
    }

    fn dial(&mut self, circuit: ConnectionId, theirs: Punch) -> Option<DialOpts> {
        let &Circuit { peer, leads, .. } = self.circuits.get(&circuit)?;
        let addresses: Vec<_> = sockets(&theirs).map(multiaddr).take(MOST_ADDRESSES).collect();
        let (count, under_way) =
            (addresses.len(), self.dials.values().map(|dial| dial.addresses).sum::<usize>());
        if under_way + count > (open_files::limit() / 8).min(MOST_DIALED) {
            return None;
        }
        Some(self.punch(Dial { circuit: Some(circuit), peer, leads, addresses: count }, addresses))
    }

    fn punch(&mut self, dial: Dial, addresses: Vec<Multiaddr>) -> DialOpts {
        let opts = DialOpts::peer_id(dial.peer).condition(PeerCondition::Always).addresses(addresses);
        let opts = if dial.leads { opts.override_role() } else { opts }.build();
        self.dials.insert(opts.connection_id(), dial);
        opts
    }
}

fn sockets(punch: &Punch) -> impl Iterator<Item = SocketAddr> {
    punch.addresses.iter().filter_map(|bytes| socket_of(&bytes.clone().try_into().ok()?))
}

fn share_a_router(ours: &Punch, theirs: &Punch) -> bool {
    sockets(ours).any(|own| sockets(theirs).any(|other| own.ip() == other.ip()))
}

impl NetworkBehaviour for Punching {
    type ConnectionHandler = Handler<Punch>;
    type ToSwarm = Infallible;

    fn handle_established_inbound_connection(
        &mut self,
        _: ConnectionId,
        _: PeerId,
        _: &Multiaddr,
        _: &Multiaddr,
    ) -> Result<Handler<Punch>, ConnectionDenied> {
        Ok(Handler::new(None))
    }

    fn handle_established_outbound_connection(
        &mut self,
        _: ConnectionId,
        _: PeerId,
        address: &Multiaddr,
        _: Endpoint,
        _: PortUse,
    ) -> Result<Handler<Punch>, ConnectionDenied> {
        Ok(Handler::new(is_circuit(address).then_some(PUNCH)))
    }

    fn on_swarm_event(&mut self, event: FromSwarm) {
        match event {
            FromSwarm::ConnectionEstablished(new) if new.endpoint.is_relayed() => {
                let circuit = Circuit::new(new.peer_id, new.endpoint.is_listener());
                self.circuits.insert(new.connection_id, circuit);
                self.lead(new.connection_id);
            }
            FromSwarm::ConnectionEstablished(new) => {
                let (peer, address) = (new.peer_id, new.endpoint.get_remote_address().clone());
                // The other side's dial may come between two of this side's.
                let is_awaited = self.dials.values().any(|it| it.peer == peer)
                    || self.holes.closed().any(|it| it.peer == peer && it.address == address);
                if self.dials.remove(&new.connection_id).is_some() || is_awaited && new.endpoint.is_listener()
                {
                    let hole = Hole { peer, address, leads: !is_dialer(new.endpoint) };
                    self.holes.on_punched(new.connection_id, hole);
                }
            }
            FromSwarm::ConnectionClosed(closed) => {
                self.circuits.remove(&closed.connection_id);
                self.holes.on_closed(closed.connection_id);
            }
            FromSwarm::DialFailure(failure) => match self.dials.remove(&failure.connection_id) {
                Some(Dial { circuit: Some(circuit), leads: true, .. }) => self.lead(circuit),
                Some(Dial { peer, .. }) => self.take_turn(peer),
                None => {}
            },
            FromSwarm::NewListenAddr(new) if socket_of(new.addr).is_some_and(|at| is_private_ip(at.ip())) => {
                self.at_home.push(new.addr.clone());
            }
            FromSwarm::ExpiredListenAddr(old) => self.at_home.retain(|address| address != old.addr),
            FromSwarm::NewExternalAddrCandidate(candidate) => {
                self.seen_at.retain(|address| address != candidate.addr);
                self.seen_at.push_front(candidate.addr.clone());
                self.seen_at.truncate(MOST_ADDRESSES);
            }
            _ => {}
        }
    }

    fn on_connection_handler_event(
        &mut self,
        _: PeerId,
        circuit: ConnectionId,
        asked: THandlerOutEvent<Self>,
    ) {
        let (theirs, lent) = *asked;
        self.follow(circuit, theirs, lent);
    }

    fn poll(&mut self, cx: &mut Context<'_>) -> Poll<ToSwarm<Infallible, Command>> {
        while let Poll::Ready(Some((circuit, theirs))) = self.exchanges.poll_next_unpin(cx) {
            if let Some(opts) = self.on_exchanged(circuit, theirs) {
                return Poll::Ready(ToSwarm::Dial { opts });
            }
        }
        while let Poll::Ready(Some(circuit)) = self.rests.poll_next_unpin(cx) {
            self.lead(circuit);
        }
        // An exchange that has just begun comes with an action, after which this is polled again.
        self.actions.pop_front().map_or(Poll::Pending, Poll::Ready)
    }
}

#[cfg(test)]
mod tests {
    use libp2p::swarm::{DialError, DialFailure};

    use super::*;

    #[test]
    fn two_peers_with_a_circuit_each_way_take_turns_to_lead() {
        let mut ids = [PeerId::random(), PeerId::random()];
        ids.sort();
        let ([low, high], [led, followed]) = (ids, [1, 2].map(ConnectionId::new_unchecked));
        let [mut first, mut second] = [(low, high), (high, low)].map(|(own, other)| {
            let mut punching = Punching::new(own);
            punching
                .circuits
                .extend([(led, Circuit::new(other, true)), (followed, Circuit::new(other, false))]);
            punching.lead(led);
            punching
        });
        assert_eq!([first.may_follow(high), second.may_follow(low)], [false, true]);

        let addresses = vec![multiaddr(([127, 0, 0, 1], 1).into()).to_vec()];
        let theirs = || Ok(Some(Punch { kind: Punch::CONNECT, addresses: addresses.clone() }));
        first.on_exchanged(led, theirs()).unwrap();
        second.on_exchanged(led, Ok(None));
        second.begin(followed);
        let connection_id = second.on_exchanged(followed, theirs()).unwrap().connection_id();
        second.lead(led);
        assert!(!first.may_follow(high) && !second.is_exchanging(low, true), "the ports are in use");

        let error = &DialError::Aborted;
        second.on_swarm_event(FromSwarm::DialFailure(DialFailure { peer_id: None, error, connection_id }));
        assert!(second.is_exchanging(low, true));
    }

    #[test]
    fn many_circuits_together_take_only_so_many_files_at_once() {
        let punch = |punching: &mut Punching, nth| {
            let (circuit, peer) = (ConnectionId::new_unchecked(nth), PeerId::random());
            punching.circuits.insert(circuit, Circuit::new(peer, false));
            let addresses = (1..100).map(|port| multiaddr(([127, 0, 0, 1], port).into()).to_vec()).collect();
            punching.dial(circuit, Punch { kind: Punch::CONNECT, addresses })
        };
        let mut punching = Punching::new(PeerId::random());
        let dials: Vec<_> = (0..1000).filter_map(|nth| punch(&mut punching, nth)).collect();
        assert!((1..=512).contains(&(dials.len() * MOST_ADDRESSES)), "{} dials", dials.len());

        let (connection_id, error) = (dials[0].connection_id(), &DialError::Aborted);
        punching.on_swarm_event(FromSwarm::DialFailure(DialFailure { peer_id: None, error, connection_id }));
        assert!(punch(&mut punching, 1000).is_some());
    }
}
