//! Gives a libp2p behaviour only the connections that concern it.
//!
//! libp2p builds and polls every behaviour's handler on every connection, and few of a swarm's connections
//! have anything to do with circuits.

use std::task::{Context, Poll};

use libp2p::PeerId;
use libp2p::core::transport::PortUse;
use libp2p::core::{ConnectedPoint, Endpoint, Multiaddr};
use libp2p::swarm::derive_prelude::Either;
use libp2p::swarm::{
    ConnectionClosed, ConnectionDenied, ConnectionId, FromSwarm, NetworkBehaviour, THandler, THandlerInEvent,
    THandlerOutEvent, ToSwarm, dummy,
};
use rustc_hash::FxHashMap;

use super::boxed::Boxed;
use crate::address::is_circuit;
use crate::transport::OwnPort;

/// Which connections a behaviour gets, beside those that it dials.
pub enum Admits {
    /// Those that others make straight to this node.
    Callers,
    /// Those that run through no relay.
    Direct,
    /// Those that run through a relay. Its own dials leave from the node's listening port.
    Circuits(OwnPort),
}

pub struct Gate<B> {
    pub inner: B,
    admits: Admits,
    pub admits_all: bool,
    /// Its own dials, and whether each is to leave from the listening port.
    dials: FxHashMap<ConnectionId, bool>,
    admitted: FxHashMap<PeerId, Vec<ConnectionId>>,
}

impl<B> Gate<B> {
    pub fn new(inner: B, admits: Admits) -> Gate<B> {
        Gate { inner, admits, admits_all: false, dials: FxHashMap::default(), admitted: FxHashMap::default() }
    }

    /// Counts a dial that is about to be made as the behaviour's own.
    pub fn claim(&mut self, dial: ConnectionId, uses_own_port: bool) {
        self.dials.insert(dial, uses_own_port);
    }

    fn admits(&self, connection: ConnectionId, address: &Multiaddr, side: Endpoint) -> bool {
        self.admits_all
            || self.dials.contains_key(&connection)
            || match self.admits {
                Admits::Direct => !is_circuit(address),
                Admits::Callers => side.is_listener() && !is_circuit(address),
                Admits::Circuits(_) => is_circuit(address),
            }
    }

    /// How many of its connections to `peer` are left. `None` if this was not one.
    fn forget(&mut self, peer: PeerId, connection: ConnectionId) -> Option<usize> {
        let connections = self.admitted.get_mut(&peer)?;
        connections.swap_remove(connections.iter().position(|&other| other == connection)?);
        let left = connections.len();
        if left == 0 {
            self.admitted.remove(&peer);
        }
        Some(left)
    }
}

impl<B: NetworkBehaviour> NetworkBehaviour for Gate<B> {
    type ConnectionHandler = Either<Boxed<THandler<B>>, dummy::ConnectionHandler>;
    type ToSwarm = B::ToSwarm;

    fn handle_established_inbound_connection(
        &mut self,
        connection: ConnectionId,
        peer: PeerId,
        local: &Multiaddr,
        remote: &Multiaddr,
    ) -> Result<THandler<Self>, ConnectionDenied> {
        if !self.admits(connection, local, Endpoint::Listener) {
            return Ok(Either::Right(dummy::ConnectionHandler));
        }
        self.inner
            .handle_established_inbound_connection(connection, peer, local, remote)
            .map(|handler| Either::Left(Boxed(handler.into())))
    }

    /// libp2p asks this right before each dial.
    fn handle_pending_outbound_connection(
        &mut self,
        connection: ConnectionId,
        _: Option<PeerId>,
        _: &[Multiaddr],
        _: Endpoint,
    ) -> Result<Vec<Multiaddr>, ConnectionDenied> {
        if let Admits::Circuits(own_port) = &self.admits {
            own_port.use_for_next_dial(self.dials.get(&connection) == Some(&true));
        }
        Ok(Vec::new())
    }

    fn handle_established_outbound_connection(
        &mut self,
        connection: ConnectionId,
        peer: PeerId,
        address: &Multiaddr,
        role: Endpoint,
        port: PortUse,
    ) -> Result<THandler<Self>, ConnectionDenied> {
        if !self.admits(connection, address, Endpoint::Dialer) {
            return Ok(Either::Right(dummy::ConnectionHandler));
        }
        self.inner
            .handle_established_outbound_connection(connection, peer, address, role, port)
            .map(|handler| Either::Left(Boxed(handler.into())))
    }

    fn on_swarm_event(&mut self, mut event: FromSwarm) {
        let concerns_it = match &mut event {
            FromSwarm::ConnectionEstablished(new) => {
                let is_admitted = match new.endpoint {
                    ConnectedPoint::Dialer { address, .. } => {
                        self.admits(new.connection_id, address, Endpoint::Dialer)
                    }
                    ConnectedPoint::Listener { local_addr, .. } => {
                        self.admits(new.connection_id, local_addr, Endpoint::Listener)
                    }
                };
                if is_admitted {
                    self.dials.remove(&new.connection_id);
                    let connections = self.admitted.entry(new.peer_id).or_default();
                    new.other_established = connections.len();
                    connections.push(new.connection_id);
                }
                is_admitted
            }
            FromSwarm::ConnectionClosed(ConnectionClosed {
                peer_id,
                connection_id,
                remaining_established,
                ..
            }) => self.forget(*peer_id, *connection_id).map(|left| *remaining_established = left).is_some(),
            FromSwarm::DialFailure(failure) => self.dials.remove(&failure.connection_id).is_some(),
            _ => true,
        };
        if concerns_it {
            self.inner.on_swarm_event(event);
        }
    }

    fn on_connection_handler_event(
        &mut self,
        peer: PeerId,
        connection: ConnectionId,
        event: THandlerOutEvent<Self>,
    ) {
        let Either::Left(event) = event;
        self.inner.on_connection_handler_event(peer, connection, *event);
    }

    fn poll(&mut self, cx: &mut Context<'_>) -> Poll<ToSwarm<B::ToSwarm, THandlerInEvent<Self>>> {
        self.inner.poll(cx).map(|action| {
            if let ToSwarm::Dial { opts } = &action {
                self.claim(opts.connection_id(), true);
            }
            action.map_in(|event| Either::Left(event.into()))
        })
    }
}
