//! Between a node's swarm, its wire and its [`Reach`].

use std::net::SocketAddr;
use std::time::Instant;

use libp2p::core::ConnectedPoint;
use libp2p::relay::client::Event;
use libp2p::swarm::ConnectionId;
use relay_protocol::{Contact, Machine, Message, NodeId};

use super::Node;
use crate::address::{peer_id, socket_of, source_of};
use crate::reach::{CircuitsEvent, Reach};
use crate::wire::BEAT_EVERY;

impl<M: Machine> Node<M> {
    pub(super) fn on_connected(&mut self, node: NodeId, connection: ConnectionId, endpoint: &ConnectedPoint) {
        // Both sides dial a punched connection, and libp2p says which of them is to act as if it had not.
        let dialed =
            matches!(endpoint, ConnectedPoint::Dialer { role_override, .. } if role_override.is_dialer());
        let remote = endpoint.get_remote_address();
        self.wire.on_connected(node, source_of(remote), connection, dialed, socket_of(remote));
        self.reach.on_connected(connection);
        if self.reach.is_host(connection) {
            self.wire.watch(connection);
        }
    }

    /// A connection has ended or was never made.
    pub(super) fn on_ended(&mut self, connection: ConnectionId) {
        self.reach.on_ended(connection).into_iter().for_each(|guest| self.give_up_unless_dialing(guest));
    }

    pub(super) fn on_circuit_event(&mut self, event: CircuitsEvent) {
        tracing::debug!(?event, "news of a circuit");
        if let (Some(guest), CircuitsEvent::Relay(Event::ReservationReqAccepted { .. })) =
            (self.reach.guest(), event)
        {
            guest.on_accepted();
        }
    }

    /// libp2p's relay hands a guest one circuit each time that its host's connection is polled, and forgets to
    /// ask for the next poll.
    pub(super) fn fetch_next_circuit(&mut self) {
        if let Some(lodging) = self.reach.guest().and_then(|guest| guest.lodging.as_ref()) {
            self.swarm.behaviour_mut().opener.wake(peer_id(lodging.host.id), lodging.connection);
        }
    }

    pub(super) fn dial_through(&mut self, guest: NodeId, host: Contact) {
        self.reach.dial(&mut self.swarm, guest, host);
        self.swarm_source.wake();
        self.give_up_unless_dialing(guest);
    }

    /// A guest that has moved may be dialed through its old host and its new one at once.
    pub(super) fn give_up_unless_dialing(&mut self, node: NodeId) {
        if !self.reach.is_dialing(node) && self.wire.on_dial_failed(&mut self.swarm, node) {
            self.swarm_source.wake();
        }
    }

    pub(super) fn on_seen(&mut self, connection: ConnectionId, at: SocketAddr) {
        if let Some(guests) = self.reach.on_seen(&mut self.swarm, connection, at) {
            self.swarm_source.wake();
            guests.into_iter().for_each(|guest| self.give_up_unless_dialing(guest));
        }
    }

    /// No hole is needed where the other side listens, so this works behind any router.
    pub(super) fn dial_back_if_relayed(&mut self, node: NodeId, listens: SocketAddr) {
        if self.reach.guest().is_some() && self.wire.is_relayed(node) {
            Reach::dial_back(&mut self.swarm, node, listens);
        }
    }

    pub(super) fn note_way(&mut self, from: NodeId, message: &Message) {
        if let (Some(guest), Message::Inputs { .. }) = (self.reach.guest(), message) {
            guest.on_rows(self.wire.is_relayed(from));
        }
    }

    pub(super) fn next_beat(&self) -> Option<Instant> {
        (self.reach.is_active() || self.wire.has_pulse()).then_some(self.last_beat + BEAT_EVERY)
    }

    pub(super) fn beat(&mut self, now: Instant) {
        self.last_beat = now;
        self.wire.beat();
        self.reach.on_beat(&mut self.swarm, &mut self.wire, self.acquaintances.iter().chain(&self.joined_by));
        self.swarm_source.wake();
    }
}
