//! The limit on inbound connections, and how it is shared among source addresses.
//!
//! Below the limit one address may hold any number of connections, since many honest nodes can share an address. At
//! the limit, the address with the most connections loses one to make room for any other address.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::task::{Context, Poll};

use libp2p::PeerId;
use libp2p::core::transport::PortUse;
use libp2p::core::{Endpoint, Multiaddr};
use libp2p::swarm::{
    CloseConnection, ConnectionDenied, ConnectionId, FromSwarm, NetworkBehaviour, ToSwarm, dummy,
};
use relay_protocol::SourceIp;
use rustc_hash::FxHashMap;

use crate::address::{socket_of, source_of};
use crate::open_files;

/// The most inbound connections. It is sized for a bootstrap node, which every newcomer dials.
const MOST_CALLERS: usize = 16_384;
/// One handshake may be pending for each so many connections of the limit. Beyond that, up to as many handshakes
/// again are accepted, but only [`FEW_HANDSHAKES`] from any one address.
const CALLERS_A_HANDSHAKE: usize = 8;
const FEW_HANDSHAKES: usize = 4;
/// The most connections with one node, whichever side has dialed.
const MOST_A_NODE: usize = 8;

pub struct InboundLimit {
    most: usize,
    /// Whether other machines may call only through a circuit.
    pub refuses_other_machines: bool,
    handshaking: Callers,
    inside: Callers,
    /// Only the nodes that have any.
    connections: FxHashMap<PeerId, usize>,
    to_evict: VecDeque<(PeerId, ConnectionId)>,
}

#[derive(Default)]
struct Callers {
    callers: FxHashMap<ConnectionId, (SourceIp, Option<PeerId>)>,
    counts: FxHashMap<SourceIp, usize>,
}

impl Callers {
    fn count(&self, source: SourceIp) -> usize {
        self.counts.get(&source).copied().unwrap_or(0)
    }

    fn add(&mut self, connection: ConnectionId, source: SourceIp, peer: Option<PeerId>) {
        self.callers.insert(connection, (source, peer));
        *self.counts.entry(source).or_default() += 1;
    }

    fn remove(&mut self, connection: ConnectionId) {
        let Some((source, _)) = self.callers.remove(&connection) else { return };
        match self.count(source) {
            1 => self.counts.remove(&source),
            count => self.counts.insert(source, count - 1),
        };
    }
}

impl InboundLimit {
    /// Allows inbound connections three quarters of the process's open files, and leaves the rest for dials.
    pub fn new(takes_calls: bool) -> InboundLimit {
        InboundLimit::for_at_most(if takes_calls {
            (open_files::limit() / 4 * 3).min(MOST_CALLERS)
        } else {
            0
        })
    }

    fn for_at_most(most: usize) -> InboundLimit {
        InboundLimit {
            most,
            refuses_other_machines: false,
            handshaking: Callers::default(),
            inside: Callers::default(),
            connections: FxHashMap::default(),
            to_evict: VecDeque::new(),
        }
    }

    fn has_room_for(&self, peer: PeerId) -> bool {
        self.connections.get(&peer).is_none_or(|&count| count < MOST_A_NODE)
    }

    fn greet(&mut self, connection: ConnectionId, source: SourceIp) -> bool {
        let (most, count) = (self.most / CALLERS_A_HANDSHAKE, self.handshaking.callers.len());
        let has_room = count < most || count < 2 * most && self.handshaking.count(source) < FEW_HANDSHAKES;
        if has_room {
            self.handshaking.add(connection, source, None);
        }
        has_room
    }

    fn admit_established(&mut self, connection: ConnectionId, source: SourceIp, peer: PeerId) -> bool {
        self.handshaking.remove(connection);
        if self.inside.callers.len() >= self.most {
            let biggest = self.inside.counts.iter().max_by_key(|(_, count)| **count);
            let Some((&biggest, _)) = biggest.filter(|(_, count)| **count > self.inside.count(source) + 1)
            else {
                return false;
            };
            let its = self.inside.callers.iter().filter(|(_, (source, _))| *source == biggest);
            let (newest, peer) =
                its.filter_map(|(&id, &(_, peer))| Some((id, peer?))).max().expect("it has some");
            self.inside.remove(newest);
            self.to_evict.push_back((peer, newest));
        }
        self.inside.add(connection, source, Some(peer));
        true
    }
}

fn allow(is_allowed: bool) -> Result<(), ConnectionDenied> {
    if is_allowed { Ok(()) } else { Err(ConnectionDenied::new("too many callers")) }
}

impl NetworkBehaviour for InboundLimit {
    type ConnectionHandler = dummy::ConnectionHandler;
    type ToSwarm = Infallible;

    fn handle_pending_inbound_connection(
        &mut self,
        connection: ConnectionId,
        _: &Multiaddr,
        remote: &Multiaddr,
    ) -> Result<(), ConnectionDenied> {
        let is_refused =
            self.refuses_other_machines && socket_of(remote).is_some_and(|it| !it.ip().is_loopback());
        allow(!is_refused && self.greet(connection, source_of(remote)))
    }

    fn handle_established_inbound_connection(
        &mut self,
        connection: ConnectionId,
        peer: PeerId,
        _: &Multiaddr,
        remote: &Multiaddr,
    ) -> Result<dummy::ConnectionHandler, ConnectionDenied> {
        allow(self.has_room_for(peer) && self.admit_established(connection, source_of(remote), peer))
            .map(|()| dummy::ConnectionHandler)
    }

    fn handle_established_outbound_connection(
        &mut self,
        _: ConnectionId,
        peer: PeerId,
        _: &Multiaddr,
        _: Endpoint,
        _: PortUse,
    ) -> Result<dummy::ConnectionHandler, ConnectionDenied> {
        allow(self.has_room_for(peer)).map(|()| dummy::ConnectionHandler)
    }

    fn on_swarm_event(&mut self, event: FromSwarm) {
        let connection = match event {
            FromSwarm::ListenFailure(failure) => failure.connection_id,
            FromSwarm::ConnectionEstablished(new) => {
                self.connections.insert(new.peer_id, new.other_established + 1);
                return;
            }
            FromSwarm::ConnectionClosed(closed) => {
                match closed.remaining_established {
                    0 => self.connections.remove(&closed.peer_id),
                    left => self.connections.insert(closed.peer_id, left),
                };
                closed.connection_id
            }
            _ => return,
        };
        self.handshaking.remove(connection);
        self.inside.remove(connection);
    }

    fn on_connection_handler_event(&mut self, _: PeerId, _: ConnectionId, event: Infallible) {
        match event {}
    }

    fn poll(&mut self, _: &mut Context<'_>) -> Poll<ToSwarm<Infallible, Infallible>> {
        self.to_evict.pop_front().map_or(Poll::Pending, |(peer_id, connection)| {
            Poll::Ready(ToSwarm::CloseConnection { peer_id, connection: CloseConnection::One(connection) })
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GREEDY: SourceIp = SourceIp(1);
    const MODEST: SourceIp = SourceIp(2);

    #[test]
    fn one_address_may_have_every_place_until_another_wants_its_half() {
        let (mut inbound_limit, mut ids) =
            (InboundLimit::for_at_most(64), (0..).map(ConnectionId::new_unchecked));
        let mut call = |source| {
            (0..100)
                .filter(|_| inbound_limit.admit_established(ids.next().unwrap(), source, PeerId::random()))
                .count()
        };
        assert_eq!([GREEDY, MODEST, GREEDY].map(&mut call), [64, 32, 0]);
        assert_eq!(inbound_limit.to_evict.len(), 32);
    }

    #[test]
    fn one_address_s_endless_handshakes_leave_room_for_another_s() {
        let (mut inbound_limit, mut ids) =
            (InboundLimit::for_at_most(64), (0..).map(ConnectionId::new_unchecked));
        let mut call = |source| (0..100).filter(|_| inbound_limit.greet(ids.next().unwrap(), source)).count();
        assert_eq!([GREEDY, MODEST].map(&mut call), [8, FEW_HANDSHAKES]);
    }
}
