//! Connections that a change of IP address has left dead. Nothing resets them, so they would hold up every message
//! until they time out.

use std::io;
use std::net::SocketAddr;

use libp2p::Swarm;
use libp2p::swarm::{ConnectionId, NetworkBehaviour};
use relay_protocol::{Address, NodeId};

use super::Wire;
use super::dial_limit::Cause;

impl Wire {
    /// This node has moved to `socket`, or behind a router. It drops all its connections, and says so on those that follow.
    pub fn on_own_move(&mut self, socket: Option<SocketAddr>) {
        self.hello.listens = socket;
        for connection in self.channels.keys().copied().collect::<Vec<_>>() {
            self.fail(connection, &io::ErrorKind::AddrNotAvailable.into());
        }
    }

    /// Dials `address` beside an open connection, if that is not where its node has said that it listens. The address
    /// may be the older of the two, so the connection stays unless the node answers there. Says whether it dialed.
    pub(super) fn dial_if_moved<B: NetworkBehaviour>(
        &mut self,
        swarm: &mut Swarm<B>,
        connection: ConnectionId,
        address: &Address,
        cause: Cause,
    ) -> bool {
        let (Some(channel), Ok(socket)) = (self.channels.get(&connection), address.0.parse()) else {
            return false;
        };
        let node = channel.node;
        let has_dialed = channel.is_elsewhere(socket) && self.dial_beside(swarm, node, socket, cause);
        if has_dialed {
            self.channels.entry(connection).and_modify(|channel| channel.also_dialed = Some(socket));
        }
        has_dialed
    }

    /// `node` says on a new connection that it listens at `socket`. Connections on which it said otherwise are dropped.
    pub(super) fn on_listens(&mut self, node: NodeId, connection: ConnectionId, socket: SocketAddr) {
        self.channels.entry(connection).and_modify(|channel| channel.listens = Some(socket));
        let is_stale = |other: &ConnectionId| self.channels[other].listens.is_some_and(|old| old != socket);
        for stale in self.open.get(&node).into_iter().flatten().copied().filter(is_stale).collect::<Vec<_>>()
        {
            self.fail(stale, &io::ErrorKind::AddrNotAvailable.into());
        }
    }
}
