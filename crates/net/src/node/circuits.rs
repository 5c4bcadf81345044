//! Connects a node's libp2p swarm and its wire to [`Reach`], which handles relayed peers.

use std::net::SocketAddr;
use std::time::Instant;

use libp2p::core::ConnectedPoint;
use libp2p::relay::client::Event;
use libp2p::swarm::ConnectionId;
use relay_protocol::{Contact, Machine, Message, NodeId};

use super::Node;
use crate::address::{peer_id, socket_of, source_of};
use crate::reach::{CircuitsEvent, Reach};
use crate::wire::HEARTBEAT_EVERY;

impl<M: Machine> Node<M> {
    pub(super) fn on_connected(&mut self, node: NodeId, connection: ConnectionId, endpoint: &ConnectedPoint) {
        // Both sides dial a punched connection, and libp2p says which of them is to act as if it had not.
        let dialed =
            matches!(endpoint, ConnectedPoint::Dialer { role_override, .. } if role_override.is_dialer());
        let remote = endpoint.get_remote_address();
        self.wire.on_connected(node, source_of(remote), connection, dialed, socket_of(remote));
        self.reach.on_connected(connection);
        if self.reach.is_relay(connection) {
            self.wire.watch(connection);
        }
    }

    /// A connection has ended or was never made.
    pub(super) fn on_ended(&mut self, connection: ConnectionId) {
        self.reach
            .on_ended(connection)
            .into_iter()
            .for_each(|relayed_peer| self.give_up_unless_dialing(relayed_peer));
    }

    pub(super) fn on_circuit_event(&mut self, event: CircuitsEvent) {
        tracing::debug!(?event, "news of a circuit");
        if let (Some(relayed_peer), CircuitsEvent::Relay(Event::ReservationReqAccepted { .. })) =
            (self.reach.relayed_peer(), event)
        {
            relayed_peer.on_accepted();
        }
    }

    /// Works around libp2p's relay client, which accepts one circuit each time that the relay's connection is polled,
    /// and does not ask to be polled again.
    pub(super) fn fetch_next_circuit(&mut self) {
        if let Some(reservation) =
            self.reach.relayed_peer().and_then(|relayed_peer| relayed_peer.reservation.as_ref())
        {
            self.swarm.behaviour_mut().opener.wake(peer_id(reservation.relay.id), reservation.connection);
        }
    }

    pub(super) fn dial_through(&mut self, relayed_peer: NodeId, relay: Contact) {
        self.reach.dial(&mut self.swarm, relayed_peer, relay);
        self.swarm_source.wake();
        self.give_up_unless_dialing(relayed_peer);
    }

    /// A relayed peer that has moved may be dialed through its old relay and its new one at once.
    pub(super) fn give_up_unless_dialing(&mut self, node: NodeId) {
        if !self.reach.is_dialing(node) && self.wire.on_dial_failed(&mut self.swarm, node) {
            self.swarm_source.wake();
        }
    }

    pub(super) fn on_seen(&mut self, connection: ConnectionId, at: SocketAddr) {
        if let Some(guests) = self.reach.on_seen(&mut self.swarm, connection, at) {
            self.swarm_source.wake();
            guests.into_iter().for_each(|relayed_peer| self.give_up_unless_dialing(relayed_peer));
        }
    }

    /// A relayed peer dials back any caller that listens. That needs no hole punching, so it works behind any router.
    pub(super) fn dial_back_if_relayed(&mut self, node: NodeId, listens: SocketAddr) {
        if self.reach.relayed_peer().is_some() && self.wire.is_relayed(node) {
            Reach::dial_back(&mut self.swarm, node, listens);
        }
    }

    pub(super) fn note_route(&mut self, from: NodeId, message: &Message) {
        if let (Some(relayed_peer), Message::Inputs { .. }) = (self.reach.relayed_peer(), message) {
            relayed_peer.on_rows(self.wire.is_relayed(from));
        }
    }

    pub(super) fn next_heartbeat(&self) -> Option<Instant> {
        (self.reach.is_active() || self.wire.has_heartbeat()).then_some(self.last_heartbeat + HEARTBEAT_EVERY)
    }

    pub(super) fn heartbeat(&mut self, now: Instant) {
        self.last_heartbeat = now;
        self.wire.heartbeat();
        self.reach.on_heartbeat(
            &mut self.swarm,
            &mut self.wire,
            self.acquaintances.iter().chain(&self.joined_by),
        );
        self.swarm_source.wake();
    }
}
