//! Support for relayed peers: heartbeats on the connections that carry circuits, and moving from a circuit to a
//! direct connection without reordering messages.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use libp2p::swarm::ConnectionId;
use relay_protocol::NodeId;

use super::Wire;
use crate::settings::USER_TIMEOUT;

/// How often [`Wire::heartbeat`] is called, while any channel has a heartbeat.
pub const HEARTBEAT_EVERY: Duration = Duration::from_millis(500);
/// By then routers have forgotten a silent connection, and let its ports be used for another.
const LONGEST_CUT: Duration = Duration::from_secs(900);

impl Wire {
    /// Starts heartbeats on a connection, so that both sides drop it within seconds if the other falls silent.
    /// Nothing else would tell a relay's users that the relay has vanished.
    pub fn watch(&mut self, connection: ConnectionId) {
        self.watched.push(connection);
        self.send_heartbeat(connection);
    }

    pub fn has_heartbeat(&self) -> bool {
        !self.watched.is_empty()
    }

    pub fn heartbeat(&mut self) {
        self.watched.retain(|connection| self.channels.contains_key(connection));
        self.watched.clone().into_iter().for_each(|connection| self.send_heartbeat(connection));
    }

    /// Keeps one connection open for a while, though no message passes.
    pub fn keep_connection(&mut self, connection: ConnectionId) {
        if let Some(channel) = self.channels.get_mut(&connection) {
            channel.keep();
        }
    }

    /// The same, and has the other side and the routers between keep it too.
    pub fn refresh(&mut self, connection: ConnectionId) {
        if let Some(channel) = self.channels.get_mut(&connection).filter(|channel| channel.has_stream()) {
            channel.keep();
            channel.fill_pause(self.edge.as_deref());
        }
    }

    /// A connection that could not be made anew must outlast a cut.
    pub fn set_irreplaceable(&self, connection: ConnectionId, is_irreplaceable: bool) {
        if let Some(channel) = self.channels.get(&connection) {
            channel.silence.socket.set_user_timeout(if is_irreplaceable {
                LONGEST_CUT
            } else {
                USER_TIMEOUT
            });
        }
    }

    /// Whether what is sent to `node` goes through a relay.
    pub fn is_relayed(&self, node: NodeId) -> bool {
        self.open
            .get(&node)
            .and_then(|open| open.first())
            .is_some_and(|first| self.channels[first].is_circuit())
    }

    pub fn is_connected(&self, node: NodeId) -> bool {
        self.open.contains_key(&node)
    }

    pub fn is_connected_at(&self, node: NodeId, socket: SocketAddr) -> bool {
        self.open.get(&node).into_iter().flatten().any(|open| self.channels[open].remote == Some(socket))
    }

    /// Closes the circuits to `node`, now that both sides have the `direct` connection. To keep messages in order,
    /// the direct connection is not read until the circuit's last message has arrived.
    pub(super) fn leave_circuits(&mut self, node: NodeId, direct: ConnectionId) {
        let open = self.open.get(&node).into_iter().flatten().copied();
        for circuit in open.filter(|open| self.channels[open].is_circuit()).collect::<Vec<_>>() {
            self.close(circuit);
            self.draining.push(circuit);
        }
        // They may have been closed for an earlier direct connection, and the other side may send on either.
        if self.is_draining(node) {
            self.channels.get_mut(&direct).expect("it has just been read").hold(true);
        }
    }

    fn is_draining(&mut self, node: NodeId) -> bool {
        self.draining.retain(|circuit| self.channels.get(circuit).is_some_and(|it| !it.has_heard_bye()));
        self.draining.iter().any(|circuit| self.channels[circuit].node == node)
    }

    /// Nothing more will come from `node` through one of its circuits.
    pub(super) fn on_circuit_drained(&mut self, node: NodeId) {
        if self.is_draining(node) {
            return;
        }
        self.channels
            .values_mut()
            .filter(|channel| channel.node == node)
            .for_each(|channel| channel.hold(false));
    }

    fn send_heartbeat(&mut self, connection: ConnectionId) {
        let beaten: Option<io::Result<()>> =
            self.channels.get_mut(&connection).map(|channel| channel.heartbeat());
        if let Some(Err(error)) = beaten {
            self.fail(connection, &error);
        }
    }
}
