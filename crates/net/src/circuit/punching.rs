//! Hole punching: the two ends of a circuit tell each other where they are seen, and dial that at the same moment.
//!
//! The relayed peer leads. It times one exchange, sends `SYNC`, and dials when that should have arrived. Few routers let two
//! nodes behind them meet at the outside address, so to a caller who is seen at its own, `SYNC` names where it listens at home.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::task::{Context, Poll};
use std::time::Instant;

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
use super::messages::Punch;
use crate::address::{is_circuit, multiaddr, socket_of};
use crate::open_files;
use crate::reach::is_private_ip;
use crate::requests::{Command, Handler, Lent, receive, send};

/// The other side names the addresses, and must not be able to aim many dials.
const MOST_ADDRESSES: usize = 7;
const MOST_AT_HOME: usize = 3;
const MOST_ATTEMPTS: u8 = 3;
/// Each address takes a file for up to 5 s, and circuits cost a stranger nothing. Beyond so many addresses at once, or
/// an eighth of the process's files, a circuit stays a circuit.
const MOST_DIALED: usize = 512;

#[derive(Default)]
pub struct Punching {
    /// Where relays have seen this node, the latest first.
    seen_at: VecDeque<Multiaddr>,
    /// Where it listens on private networks.
    at_home: Vec<Multiaddr>,
    circuits: FxHashMap<ConnectionId, Circuit>,
    /// Each yields its circuit, and the other side's addresses at the moment to dial them.
    exchanges: FuturesUnordered<BoxFuture<'static, (ConnectionId, io::Result<Punch>)>>,
    /// The circuit that each dial is for, and how many addresses it tries.
    dials: FxHashMap<ConnectionId, (ConnectionId, usize)>,
    actions: VecDeque<ToSwarm<Infallible, Command>>,
}

struct Circuit {
    peer: PeerId,
    leads: bool,
    attempts: u8,
}

impl Punching {
    /// Counts an attempt, and gives this side's first message. `None` if the circuit has had its attempts.
    fn begin(&mut self, circuit: ConnectionId) -> Option<Punch> {
        self.circuits.get_mut(&circuit).filter(|circuit| circuit.attempts < MOST_ATTEMPTS)?.attempts += 1;
        Some(Punch { kind: Punch::CONNECT, addresses: self.seen_at.iter().map(Multiaddr::to_vec).collect() })
    }

    fn lead(&mut self, circuit: ConnectionId) {
        let Some(peer) = self.circuits.get(&circuit).filter(|it| it.leads).map(|it| it.peer) else { return };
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
                return Err(io::ErrorKind::AddrNotAvailable.into());
            }
            let addresses = if share_a_router(&ours, &theirs) { at_home } else { Vec::new() };
            send(&mut lent.stream, Punch { kind: Punch::SYNC, addresses }).await?;
            tokio::time::sleep(round_trip / 2).await;
            Ok(theirs)
        };
        self.exchanges.push(exchange.map(move |theirs| (circuit, theirs)).boxed());
    }

    fn follow(&mut self, circuit: ConnectionId, theirs: Punch, mut lent: Lent) {
        let Some(ours) = self.begin(circuit) else { return };
        let exchange = async move {
            send(&mut lent.stream, ours.clone()).await?;
            let mut at_home = receive::<Punch>(&mut lent.stream).await?.addresses;
            at_home.truncate(if share_a_router(&ours, &theirs) { MOST_AT_HOME } else { 0 });
            Ok(Punch { addresses: [at_home, theirs.addresses].concat(), ..theirs })
        };
        self.exchanges.push(exchange.map(move |theirs| (circuit, theirs)).boxed());
    }

    fn dial(&mut self, circuit: ConnectionId, theirs: Punch) -> Option<DialOpts> {
        let &Circuit { peer, leads, .. } = self.circuits.get(&circuit)?;
        let addresses: Vec<_> = sockets(&theirs).map(multiaddr).take(MOST_ADDRESSES).collect();
        let (count, under_way) =
            (addresses.len(), self.dials.values().map(|(_, count)| count).sum::<usize>());
        if under_way + count > (open_files::limit() / 8).min(MOST_DIALED) {
            return None;
        }
        let dial = DialOpts::peer_id(peer).condition(PeerCondition::Always).addresses(addresses);
        // The two dials make one connection, and one side must act as if it had been called.
        let dial = if leads { dial.override_role() } else { dial }.build();
        self.dials.insert(dial.connection_id(), (circuit, count));
        Some(dial)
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
                let circuit = Circuit { peer: new.peer_id, leads: new.endpoint.is_listener(), attempts: 0 };
                self.circuits.insert(new.connection_id, circuit);
                self.lead(new.connection_id);
            }
            FromSwarm::ConnectionEstablished(new) => drop(self.dials.remove(&new.connection_id)),
            FromSwarm::ConnectionClosed(closed) => drop(self.circuits.remove(&closed.connection_id)),
            FromSwarm::DialFailure(failure) => {
                self.dials
                    .remove(&failure.connection_id)
                    .into_iter()
                    .for_each(|(circuit, _)| self.lead(circuit));
            }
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
        if let Some(action) = self.actions.pop_front() {
            return Poll::Ready(action);
        }
        while let Poll::Ready(Some((circuit, theirs))) = self.exchanges.poll_next_unpin(cx) {
            if let Some(opts) = theirs.ok().and_then(|theirs| self.dial(circuit, theirs)) {
                return Poll::Ready(ToSwarm::Dial { opts });
            }
        }
        Poll::Pending
    }
}

#[cfg(test)]
mod tests {
    use libp2p::swarm::{DialError, DialFailure};

    use super::*;

    #[test]
    fn many_circuits_together_take_only_so_many_files_at_once() {
        let punch = |punching: &mut Punching, nth| {
            let (circuit, peer) = (ConnectionId::new_unchecked(nth), PeerId::random());
            punching.circuits.insert(circuit, Circuit { peer, leads: false, attempts: 1 });
            let addresses = (1..100).map(|port| multiaddr(([127, 0, 0, 1], port).into()).to_vec()).collect();
            punching.dial(circuit, Punch { kind: Punch::CONNECT, addresses })
        };
        let mut punching = Punching::default();
        let dials: Vec<_> = (0..1000).filter_map(|nth| punch(&mut punching, nth)).collect();
        assert!((1..=512).contains(&(dials.len() * MOST_ADDRESSES)), "{} dials", dials.len());

        let (connection_id, error) = (dials[0].connection_id(), &DialError::Aborted);
        punching.on_swarm_event(FromSwarm::DialFailure(DialFailure { peer_id: None, error, connection_id }));
        assert!(punch(&mut punching, 1000).is_some());
    }
}
