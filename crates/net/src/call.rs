//! One stream to one node, over a connection of its own.

use std::io;
use std::sync::Arc;

use futures::StreamExt;
use libp2p::swarm::dial_opts::DialOpts;
use libp2p::swarm::{DialError, NetworkBehaviour, SwarmEvent};
use libp2p::{Stream, StreamProtocol, Swarm};
use relay_protocol::{Contact, NodeId};

use crate::address::{circuit, circuit_relay, dialable, node_id, peer_id};
use crate::transport::{self, CALLS_BUDGET, CircuitParts};
use crate::wire::{Opened, Opener};
use crate::{Edge, Identity, SwarmKey};

/// One stream to one node, outside any swarm and under no name. Dropping it hangs up.
pub(crate) struct Call {
    /// Who answered.
    pub node: NodeId,
    pub opened: Opened,
    _swarm: Swarm<Caller>,
}

#[derive(NetworkBehaviour)]
#[behaviour(prelude = "libp2p::swarm::derive_prelude")]
struct Caller {
    opener: Opener,
    relay: crate::circuit::Client,
}

/// `ConnectionRefused` if the machine says that the node is not there: nothing listens, or another node does.
fn kind_of(error: &DialError) -> io::ErrorKind {
    // libp2p wraps the socket's error in types that `source` does not see through.
    let is_absent =
        matches!(error, DialError::WrongPeerId { .. }) || format!("{error:?}").contains("ConnectionRefused");
    if is_absent { io::ErrorKind::ConnectionRefused } else { io::ErrorKind::Other }
}

impl Call {
    pub async fn make(
        to: &Contact,
        protocol: StreamProtocol,
        key: Option<SwarmKey>,
        edge: Option<Arc<dyn Edge>>,
    ) -> io::Result<Call> {
        let address =
            circuit_relay(&to.address).map(|host| circuit(&host.0)).or_else(|| dialable(&to.address));
        let dial = DialOpts::peer_id(peer_id(to.id)).addresses(address.into_iter().collect()).build();
        Call::dial(dial, protocol, key, edge).await
    }

    pub async fn dial(
        dial: DialOpts,
        protocol: StreamProtocol,
        key: Option<SwarmKey>,
        edge: Option<Arc<dyn Edge>>,
    ) -> io::Result<Call> {
        let caller = |parts: CircuitParts| Caller { opener: Opener::new(protocol), relay: parts.relay };
        let mut swarm = transport::swarm_with_circuits(&Identity::random(), key, edge, &CALLS_BUDGET, caller);
        let (connection, mut node) = (dial.connection_id(), None);
        swarm.dial(dial).map_err(io::Error::other)?;
        loop {
            match swarm.select_next_some().await {
                SwarmEvent::ConnectionEstablished { peer_id, connection_id, .. }
                    if connection_id == connection =>
                {
                    node = node_id(&peer_id);
                }
                SwarmEvent::Behaviour(CallerEvent::Opener(opened)) if opened.connection == connection => {
                    return Ok(Call { node: node.ok_or(io::ErrorKind::InvalidData)?, opened, _swarm: swarm });
                }
                SwarmEvent::OutgoingConnectionError { error, .. } => {
                    return Err(io::Error::new(kind_of(&error), error));
                }
                SwarmEvent::ConnectionClosed { .. } => return Err(io::ErrorKind::ConnectionAborted.into()),
                _ => {}
            }
        }
    }

    pub fn stream(&mut self) -> &mut Stream {
        &mut self.opened.stream
    }
}
