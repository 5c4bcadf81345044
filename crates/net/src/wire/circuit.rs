//! What circuits ask of the wire: a pulse on the connections that carry them, and moving off one in order.

use std::io;
use std::time::Duration;

use libp2p::swarm::ConnectionId;
use relay_protocol::NodeId;

use super::Wire;

/// How often [`Wire::beat`] is called, while any channel has a pulse.
pub const BEAT_EVERY: Duration = Duration::from_millis(500);

impl Wire {
    /// From now on both sides drop this connection within seconds if the other falls silent. Nothing else would
    /// tell those who send through a host that it has gone, nor its guests.
    pub fn watch(&mut self, connection: ConnectionId) {
        self.watched.push(connection);
        self.beat_on(connection);
    }

    pub fn has_pulse(&self) -> bool {
        !self.watched.is_empty()
    }

    pub fn beat(&mut self) {
        self.watched.retain(|connection| self.channels.contains_key(connection));
        self.watched.clone().into_iter().for_each(|connection| self.beat_on(connection));
    }

    /// Keeps one connection open for a while, though no message passes.
    pub fn keep_connection(&mut self, connection: ConnectionId) {
        if let Some(channel) = self.channels.get_mut(&connection) {
            channel.keep();
        }
    }

    /// Whether what is sent to `node` goes through a host.
    pub fn is_relayed(&self, node: NodeId) -> bool {
        self.open
            .get(&node)
            .and_then(|open| open.first())
            .is_some_and(|first| self.channels[first].is_circuit())
    }

    /// Both sides have the `direct` connection, so they close their circuit. What comes over the new way is
    /// not read before the last has come over the old, which keeps messages in order.
    pub(super) fn leave_circuits(&mut self, node: NodeId, direct: ConnectionId) {
        let open = self.open.get(&node).into_iter().flatten().copied();
        for circuit in open.filter(|open| self.channels[open].is_circuit()).collect::<Vec<_>>() {
            self.channels.get_mut(&direct).expect("it has just been read").hold(true);
            self.close(circuit);
        }
    }

    /// Nothing more will come from `node` through its circuit.
    pub(super) fn on_circuit_drained(&mut self, node: NodeId) {
        self.channels
            .values_mut()
            .filter(|channel| channel.node == node)
            .for_each(|channel| channel.hold(false));
    }

    fn beat_on(&mut self, connection: ConnectionId) {
        let beaten: Option<io::Result<()>> = self.channels.get_mut(&connection).map(|channel| channel.beat());
        if let Some(Err(error)) = beaten {
            self.fail(connection, &error);
        }
    }
}
