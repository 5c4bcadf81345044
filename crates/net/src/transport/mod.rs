//! TCP or a circuit, then Noise and yamux, with the node's [`Edge`] around every dial and stream.

mod direct;
#[cfg(target_os = "linux")]
pub mod lossy;
pub mod noise;
#[cfg(any(test, feature = "fuzz"))]
pub mod puppet;
mod queue;
#[cfg(target_os = "linux")]
mod slow_start;
mod socket;
#[cfg(test)]
mod tests;
pub mod yamux;

use std::sync::Arc;
use std::time::Duration;

use futures::{AsyncRead, AsyncWrite};
use libp2p::core::transport::timeout::TransportTimeout;
use libp2p::core::upgrade::Version;
use libp2p::pnet::PnetConfig;
use libp2p::swarm::{self, NetworkBehaviour};
use libp2p::{Swarm, Transport, identity, relay};

pub use self::direct::OwnPort;
use self::direct::{Connections, Direct};
use crate::address::peer_id;
use crate::settings::DIAL_TIMEOUT;
use crate::{Edge, Identity, SwarmKey};

/// How long a connection outlives its last stream: enough for a DHT write to reuse its lookup's.
const LINGER: Duration = Duration::from_secs(5);

pub trait Socket: AsyncRead + AsyncWrite + Send + Unpin + 'static {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin + 'static> Socket for T {}

/// What a behaviour needs to make circuits and punch holes.
pub struct CircuitParts {
    pub relay: relay::client::Behaviour,
    pub own_port: OwnPort,
}

/// A swarm on the current runtime.
pub fn swarm<B: NetworkBehaviour>(
    identity: &Identity,
    key: Option<SwarmKey>,
    edge: Option<Arc<dyn Edge>>,
    behaviour: B,
) -> Swarm<B> {
    swarm_with_circuits(identity, key, edge, |_| behaviour)
}

/// The same for a behaviour that can reach relayed peers.
pub fn swarm_with_circuits<B: NetworkBehaviour>(
    identity: &Identity,
    key: Option<SwarmKey>,
    edge: Option<Arc<dyn Edge>>,
    behaviour: impl FnOnce(CircuitParts) -> B,
) -> Swarm<B> {
    let (own, keys) = (peer_id(identity.id()), identity::Keypair::from(identity.0.clone()));
    let noise = noise::Noise::new(&keys).with_prologue(key.map(SwarmKey::prologue).unwrap_or_default());
    let (circuits, relay) = relay::client::new(own);
    // A circuit is a stream of a direct connection, so it has passed the key's scrambling and the edge already.
    let circuits = secure(circuits, noise.clone(), None);
    let tcp = socket::sockets();
    let connections = match key {
        None => secure(tcp, noise, edge.clone()),
        Some(key) => secure(
            tcp.and_then(move |socket, _| PnetConfig::new(key.0).handshake(socket)),
            noise,
            edge.clone(),
        ),
    };
    let own_port = OwnPort::default();
    let connections = Direct { connections, own_port: own_port.clone(), edge }
        .or_transport(circuits)
        .map(|either, _| either.into_inner());
    let config = swarm::Config::with_tokio_executor()
        .with_substream_upgrade_protocol_override(Version::V1Lazy)
        .with_idle_connection_timeout(LINGER);
    let connections = TransportTimeout::new(connections, DIAL_TIMEOUT).boxed();
    Swarm::new(connections, behaviour(CircuitParts { relay, own_port }), own, config)
}

fn secure<T>(sockets: T, noise: noise::Noise, edge: Option<Arc<dyn Edge>>) -> Connections
where
    T: Transport<Output: Socket, Error: Send + Sync, Dial: Send, ListenerUpgrade: Send>
        + Send
        + Unpin
        + 'static,
{
    // Lazy negotiation sends data along with the protocol's name, which saves a round trip each time.
    sockets.upgrade(Version::V1Lazy).authenticate(noise).multiplex(yamux::Yamux::new(edge)).boxed()
}
