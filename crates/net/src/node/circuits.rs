//! Connects a node's libp2p swarm and its wire to [`Reach`](crate::reach::Reach), which handles relayed peers.

use std::net::SocketAddr;
use std::time::Instant;

use libp2p::core::ConnectedPoint;
use libp2p::swarm::ConnectionId;
use relay_protocol::{Contact, Machine, Message, NodeId};

use super::Node;
use crate::JoinAddress;
use crate::address::{socket_of, source_of};
use crate::dht::Dht;
use crate::reach::{AddressWatch, CircuitsEvent, is_private_ip, start_detours};
use crate::transport::is_dialer;
use crate::wire::HEARTBEAT_EVERY;

/// A peer that finds no relay tries the spare ports of so many acquaintances too.
const MOST_SPARES: usize = 8;

/// A peer that announces loopback only because the nodes that it joined by were there.
pub struct OnLoopback {
    pub socket: SocketAddr,
    pub guests: usize,
}

impl<M: Machine> Node<M> {
    pub(super) fn on_connected(&mut self, node: NodeId, connection: ConnectionId, endpoint: &ConnectedPoint) {
        let (dialed, remote) = (is_dialer(endpoint), endpoint.get_remote_address());
        self.reach.home_dials.end(connection);
        self.strangers.meet(socket_of(remote));
        self.wire.on_connected(node, source_of(remote), connection, dialed, socket_of(remote));
        let new_sockets = &self.swarm.behaviour().opener.new_sockets;
        let socket = socket_of(remote).map(|remote| new_sockets.take(remote)).unwrap_or_default();
        self.wire.replace_silent(self.now(), connection, socket, self.reach.is_client());
        let is_hole = self.swarm.behaviour().circuits.inner.punching.open_holes().any(|it| it == connection);
        self.reach.on_connected(node, connection, socket_of(remote), is_hole);
        if self.reach.is_relay(connection) {
            self.wire.watch(connection);
        }
    }

    /// A connection has ended or was never made.
    pub(super) fn on_ended(&mut self, connection: ConnectionId) {
        if let Some((relayed_peer, relay)) = self.reach.home_dials.end(connection) {
            self.dial_through(relayed_peer, relay, None);
        }
        let Some((relay, wanted)) = self.reach.on_ended(connection) else { return };
        for relayed_peer in wanted {
            if self.wire.waits_for(relayed_peer) {
                self.reach.dial_detours(&mut self.swarm, relayed_peer, relay);
                self.swarm_source.wake();
            }
            self.give_up_unless_dialing(relayed_peer);
        }
    }

    pub(super) fn on_circuit_event(&mut self, event: CircuitsEvent) {
        let CircuitsEvent::Relay(reply) = event;
        tracing::debug!(?reply, "a relay has replied");
        let is_accepted = reply.outcome.is_ok();
        self.reach.on_reply(reply);
        if is_accepted {
            self.tell_bootstrap();
        }
    }

    /// A relayed peer keeps calling its relay, as it does those that it joined by. A relay that has restarted may know nobody else,
    /// and cannot call a guest that it has never heard of.
    pub(super) fn tell_bootstrap(&mut self) {
        let relay = self.reach.relayed_peer().and_then(|it| Some(it.reservation.as_ref()?.relay.clone()));
        let relay = relay.filter(|relay| !self.bootstrap.contains(relay));
        self.machine.set_bootstrap(relay.into_iter().chain(self.bootstrap.iter().cloned()).collect());
    }

    pub(super) fn dial_through(&mut self, relayed_peer: NodeId, relay: Contact, home: Option<SocketAddr>) {
        if !self.wire.waits_for(relayed_peer) {
            return;
        }
        if let Some(home) = home {
            self.reach.dial_home(&mut self.swarm, relayed_peer, &relay, home);
        }
        self.reach.dial(&mut self.swarm, relayed_peer, relay);
        self.swarm_source.wake();
        self.give_up_unless_dialing(relayed_peer);
    }

    /// A relayed peer that has moved may be dialed through its old relay and its new one at once.
    pub(super) fn give_up_unless_dialing(&mut self, node: NodeId) {
        let has_dialed = if self.reach.is_dialing(node) {
            self.wire.dial_late_address(&mut self.swarm, node)
        } else {
            self.wire.on_dial_failed(&mut self.swarm, node)
        };
        if has_dialed {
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
            self.wire.dial_back(&mut self.swarm, node, listens);
            self.swarm_source.wake();
        }
    }

    /// Those who call a `node` where it `listens` must reach this peer too. So it takes a relay if that is beyond loopback and the peer
    /// is not, or if the peer has joined by that node behind one router, where the call back has shown nothing.
    pub(super) fn follow_beyond_home(&mut self, node: NodeId, listens: SocketAddr) {
        if listens.ip().is_loopback() {
            return;
        }
        let mut joined_at =
            self.joined_by.iter().filter(|it| it.0.id == node).filter_map(|it| it.0.address.0.parse().ok());
        let is_inside = |at: &SocketAddr| {
            at.ip().is_loopback()
                || is_private_ip(at.ip()) && at.ip() != listens.ip() && self.wire.is_connected_at(node, *at)
        };
        if let Some(inside) = joined_at.find(is_inside) {
            self.reach.add_housemate(node, inside, listens);
            let home = self.address_watch.as_ref().and_then(AddressWatch::found_at_home);
            if let Some(home) =
                home.filter(|_| !inside.ip().is_loopback() && self.reach.relayed_peer().is_none())
            {
                self.reach.set_home(home);
            }
        }
        let Some(OnLoopback { socket, guests }) = self.on_loopback.take() else { return };
        start_detours(&mut self.swarm, guests);
        self.swarm.behaviour_mut().inbound_limit.refuses_other_machines = true;
        self.reach.lacks_port = true;
        self.reach.set_home(socket);
        self.wire.on_own_move(None);
        self.with_dht(Dht::join);
    }

    pub(super) fn note_route(&mut self, from: NodeId, message: &Message) {
        let Some(relayed_peer) = self.reach.relayed_peer() else { return };
        let is_relayed = self.wire.is_relayed(from);
        if is_relayed {
            relayed_peer.on_passed();
        }
        if let Message::Inputs { .. } = message {
            relayed_peer.on_rows(is_relayed);
        }
        if self.reach.lacks_port && is_relayed && matches!(message, Message::Gossip(_)) {
            self.reach.on_called_by_peer(&mut self.swarm, from);
            self.swarm_source.wake();
        }
    }

    pub(super) fn next_heartbeat(&self) -> Option<Instant> {
        (self.reach.is_active() || self.wire.has_heartbeat()).then_some(self.last_heartbeat + HEARTBEAT_EVERY)
    }

    pub(super) fn heartbeat(&mut self, now: Instant) {
        self.last_heartbeat = now;
        self.wire.heartbeat();
        for (relayed_peer, relay) in self.reach.home_dials.take_late() {
            self.dial_through(relayed_peer, relay, None);
        }
        let lost = self.acquaintances.iter().take(if self.reach.lacks_relay() { MOST_SPARES } else { 0 });
        let spares = Vec::from_iter(lost.filter_map(JoinAddress::on_spare_port));
        self.reach.on_heartbeat(
            &mut self.swarm,
            &mut self.wire,
            self.acquaintances.iter().chain(&self.joined_by).chain(&spares),
        );
        self.swarm_source.wake();
    }
}
