//! Which callers a node lets in when it has too many.
//!
//! Until then one address may have any number, as many honest nodes share one. Then the address with the most makes
//! way for any other.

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

use crate::address::source_of;
use crate::open_files;

/// They fit a bootstrap node's crowd.
const MOST_CALLERS: usize = 16_384;
/// So many callers for each that may be in its handshake. Beyond that an address may have a few, up to as many again.
const CALLERS_A_HANDSHAKE: usize = 8;
const FEW_HANDSHAKES: usize = 4;

pub struct Doorman {
    most: usize,
    shaking: Crowd,
    inside: Crowd,
    to_leave: VecDeque<(PeerId, ConnectionId)>,
}

#[derive(Default)]
struct Crowd {
    callers: FxHashMap<ConnectionId, (SourceIp, Option<PeerId>)>,
    counts: FxHashMap<SourceIp, usize>,
}

impl Crowd {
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

impl Doorman {
    /// For three quarters of the files that the process may open, since it also dials.
    pub fn new() -> Doorman {
        Doorman::for_at_most((open_files::limit() / 4 * 3).min(MOST_CALLERS))
    }

    fn for_at_most(most: usize) -> Doorman {
        Doorman { most, shaking: Crowd::default(), inside: Crowd::default(), to_leave: VecDeque::new() }
    }

    fn greet(&mut self, connection: ConnectionId, source: SourceIp) -> bool {
        let (most, count) = (self.most / CALLERS_A_HANDSHAKE, self.shaking.callers.len());
        let has_room = count < most || count < 2 * most && self.shaking.count(source) < FEW_HANDSHAKES;
        if has_room {
            self.shaking.add(connection, source, None);
        }
        has_room
    }

    fn let_in(&mut self, connection: ConnectionId, source: SourceIp, peer: PeerId) -> bool {
        self.shaking.remove(connection);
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
            self.to_leave.push_back((peer, newest));
        }
        self.inside.add(connection, source, Some(peer));
        true
    }
}

fn allow(is_allowed: bool) -> Result<(), ConnectionDenied> {
    if is_allowed { Ok(()) } else { Err(ConnectionDenied::new("too many callers")) }
}

impl NetworkBehaviour for Doorman {
    type ConnectionHandler = dummy::ConnectionHandler;
    type ToSwarm = Infallible;

    fn handle_pending_inbound_connection(
        &mut self,
        connection: ConnectionId,
        _: &Multiaddr,
        remote: &Multiaddr,
    ) -> Result<(), ConnectionDenied> {
        allow(self.greet(connection, source_of(remote)))
    }

    fn handle_established_inbound_connection(
        &mut self,
        connection: ConnectionId,
        peer: PeerId,
        _: &Multiaddr,
        remote: &Multiaddr,
    ) -> Result<dummy::ConnectionHandler, ConnectionDenied> {
        allow(self.let_in(connection, source_of(remote), peer)).map(|()| dummy::ConnectionHandler)
    }

    fn handle_established_outbound_connection(
        &mut self,
        _: ConnectionId,
        _: PeerId,
        _: &Multiaddr,
        _: Endpoint,
        _: PortUse,
    ) -> Result<dummy::ConnectionHandler, ConnectionDenied> {
        Ok(dummy::ConnectionHandler)
    }

    fn on_swarm_event(&mut self, event: FromSwarm) {
        let connection = match event {
            FromSwarm::ListenFailure(failure) => failure.connection_id,
            FromSwarm::ConnectionClosed(closed) => closed.connection_id,
            _ => return,
        };
        self.shaking.remove(connection);
        self.inside.remove(connection);
    }

    fn on_connection_handler_event(&mut self, _: PeerId, _: ConnectionId, event: Infallible) {
        match event {}
    }

    fn poll(&mut self, _: &mut Context<'_>) -> Poll<ToSwarm<Infallible, Infallible>> {
        self.to_leave.pop_front().map_or(Poll::Pending, |(peer_id, connection)| {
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
        let (mut doorman, mut ids) = (Doorman::for_at_most(64), (0..).map(ConnectionId::new_unchecked));
        let mut call = |source| {
            (0..100).filter(|_| doorman.let_in(ids.next().unwrap(), source, PeerId::random())).count()
        };
        assert_eq!([GREEDY, MODEST, GREEDY].map(&mut call), [64, 32, 0]);
        assert_eq!(doorman.to_leave.len(), 32);
    }

    #[test]
    fn one_address_s_endless_handshakes_leave_room_for_another_s() {
        let (mut doorman, mut ids) = (Doorman::for_at_most(64), (0..).map(ConnectionId::new_unchecked));
        let mut call = |source| (0..100).filter(|_| doorman.greet(ids.next().unwrap(), source)).count();
        assert_eq!([GREEDY, MODEST].map(&mut call), [8, FEW_HANDSHAKES]);
    }
}
