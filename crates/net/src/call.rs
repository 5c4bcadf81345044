//! One stream to one node, over a connection of its own.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::select_ok;
use futures::{FutureExt, StreamExt};
use libp2p::swarm::dial_opts::DialOpts;
use libp2p::swarm::{DialError, NetworkBehaviour, SwarmEvent};
use libp2p::{Multiaddr, Stream, StreamProtocol, Swarm};
use relay_protocol::{Contact, NodeId};

use crate::about::ABOUT_PROTOCOL;
use crate::address::{circuit, circuit_relay, dialable, home_of, multiaddr, node_id, peer_id};
use crate::settings::DIAL_TIMEOUT;
use crate::transport::{self, CALLS_BUDGET, CircuitParts};
use crate::wire::{Opened, Opener};
use crate::{Edge, Identity, JoinAddress, SwarmKey};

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

fn dial_of(node: NodeId, address: Option<Multiaddr>) -> DialOpts {
    DialOpts::peer_id(peer_id(node)).addresses(Vec::from_iter(address)).build()
}

async fn connect(swarm: &mut Swarm<Caller>, dial: DialOpts) -> io::Result<()> {
    let connection = dial.connection_id();
    swarm.dial(dial).map_err(io::Error::other)?;
    loop {
        match swarm.select_next_some().await {
            SwarmEvent::ConnectionEstablished { connection_id, .. } if connection_id == connection => {
                return Ok(());
            }
            SwarmEvent::OutgoingConnectionError { error, .. } => return Err(io::Error::other(error)),
            _ => {}
        }
    }
}

impl Call {
    pub async fn make(
        to: &Contact,
        protocol: StreamProtocol,
        key: Option<SwarmKey>,
        edge: Option<Arc<dyn Edge>>,
    ) -> io::Result<Call> {
        let Some(JoinAddress(relay)) = circuit_relay(&to.address) else {
            return Call::dial(dial_of(to.id, dialable(&to.address)), protocol, key, edge).await;
        };
        let mut swarm = Call::swarm(protocol.clone(), key, edge.clone(), DIAL_TIMEOUT);
        let relayed = async {
            // The relay is dialed first, as a node does, so that each of the two dials has its own time.
            connect(&mut swarm, dial_of(relay.id, dialable(&relay.address))).await?;
            Call::dial_from(swarm, dial_of(to.id, Some(circuit(&relay)))).await
        };
        let Some(home) = home_of(&to.address) else { return relayed.await };
        let straight = Call::dial(dial_of(to.id, Some(multiaddr(home))), protocol, key, edge);
        select_ok([straight.boxed(), relayed.boxed()]).await.map(|(call, _)| call)
    }

    /// Only shakes hands with `node` through `relay`, which shows that bytes pass both ways.
    pub async fn knock(
        node: NodeId,
        relay: &Contact,
        key: Option<SwarmKey>,
        dial_timeout: Duration,
    ) -> io::Result<()> {
        let mut swarm = Call::swarm(ABOUT_PROTOCOL, key, None, dial_timeout);
        connect(&mut swarm, dial_of(relay.id, dialable(&relay.address))).await?;
        connect(&mut swarm, dial_of(node, Some(circuit(relay)))).await
    }

    pub async fn dial(
        dial: DialOpts,
        protocol: StreamProtocol,
        key: Option<SwarmKey>,
        edge: Option<Arc<dyn Edge>>,
    ) -> io::Result<Call> {
        Call::dial_from(Call::swarm(protocol, key, edge, DIAL_TIMEOUT), dial).await
    }

    fn swarm(
        protocol: StreamProtocol,
        key: Option<SwarmKey>,
        edge: Option<Arc<dyn Edge>>,
        dial_timeout: Duration,
    ) -> Swarm<Caller> {
        let caller = |parts: CircuitParts| Caller { opener: Opener::new(protocol), relay: parts.relay };
        transport::swarm_with_circuits(&Identity::random(), key, edge, &CALLS_BUDGET, dial_timeout, caller)
    }

    async fn dial_from(mut swarm: Swarm<Caller>, dial: DialOpts) -> io::Result<Call> {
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
