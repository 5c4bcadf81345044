//! TCP, Noise and yamux, with the node's [`Edge`] around every dial and stream.

pub mod noise;
#[cfg(any(test, feature = "fuzz"))]
pub mod puppet;
mod queue;
#[cfg(test)]
mod tests;
pub mod yamux;

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::{AsyncRead, AsyncWrite, FutureExt};
use libp2p::core::muxing::StreamMuxerBox;
use libp2p::core::transport::timeout::TransportTimeout;
use libp2p::core::transport::{Boxed, DialOpts, ListenerId, PortUse, TransportError, TransportEvent};
use libp2p::core::upgrade::Version;
use libp2p::pnet::PnetConfig;
use libp2p::swarm::{self, NetworkBehaviour};
use libp2p::{Multiaddr, PeerId, Swarm, Transport, identity, tcp};

use crate::address::{peer_id, socket_of};
use crate::{Edge, Identity, SwarmKey};

/// A frozen or vanished node answers nothing, so only this ends a dial to it. It allows for a slow
/// handshake between continents.
pub const DIAL_TIMEOUT: Duration = Duration::from_secs(5);

/// How long a connection outlives its last stream: enough for a DHT write to reuse its lookup's.
const LINGER: Duration = Duration::from_secs(5);

type Connections = Boxed<(PeerId, StreamMuxerBox)>;

pub trait Socket: AsyncRead + AsyncWrite + Send + Unpin + 'static {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin + 'static> Socket for T {}

/// A swarm on the current runtime.
pub fn swarm<B: NetworkBehaviour>(
    identity: &Identity,
    key: Option<SwarmKey>,
    edge: Option<Arc<dyn Edge>>,
    behaviour: B,
) -> Swarm<B> {
    let keys = identity::Keypair::from(identity.0.clone());
    let noise = noise::Noise::new(&keys).with_prologue(key.map(SwarmKey::prologue).unwrap_or_default());
    let tcp = tcp::tokio::Transport::new(tcp::Config::new().nodelay(true));
    let mut connections = match key {
        None => secure(tcp, noise, edge.clone()),
        Some(key) => secure(
            tcp.and_then(move |socket, _| PnetConfig::new(key.0).handshake(socket)),
            noise,
            edge.clone(),
        ),
    };
    if let Some(edge) = edge {
        connections = EdgeTransport { connections, edge }.boxed();
    }
    let config = swarm::Config::with_tokio_executor()
        .with_substream_upgrade_protocol_override(Version::V1Lazy)
        .with_idle_connection_timeout(LINGER);
    let connections = TransportTimeout::new(connections, DIAL_TIMEOUT).boxed();
    Swarm::new(connections, behaviour, peer_id(identity.id()), config)
}

fn secure<T>(sockets: T, noise: noise::Noise, edge: Option<Arc<dyn Edge>>) -> Connections
where
    T: Transport<Output: Socket, Error: Send + Sync, Dial: Send, ListenerUpgrade: Send>
        + Send
        + Unpin
        + 'static,
{
    // Lazy negotiation sends data along with the protocol's name, which saves a round trip each time.
    sockets.upgrade(Version::V1Lazy).authenticate(noise).multiplex(yamux::Yamux(edge)).boxed()
}

struct EdgeTransport {
    connections: Connections,
    edge: Arc<dyn Edge>,
}

impl Transport for EdgeTransport {
    type Output = (PeerId, StreamMuxerBox);
    type Error = io::Error;
    type ListenerUpgrade = <Connections as Transport>::ListenerUpgrade;
    type Dial = <Connections as Transport>::Dial;

    fn listen_on(&mut self, id: ListenerId, address: Multiaddr) -> Result<(), TransportError<io::Error>> {
        self.connections.listen_on(id, address)
    }

    fn remove_listener(&mut self, id: ListenerId) -> bool {
        self.connections.remove_listener(id)
    }

    fn dial(
        &mut self,
        address: Multiaddr,
        options: DialOpts,
    ) -> Result<Self::Dial, TransportError<io::Error>> {
        let Some(socket) = socket_of(&address) else {
            return Err(TransportError::MultiaddrNotSupported(address));
        };
        // Emulated nodes differ in address and not in port, and libp2p would dial from the port alone.
        let options = DialOpts { port_use: PortUse::New, ..options };
        // The real handshake runs during the wait, so that its cost is not added to it.
        let both = futures::future::join(self.connections.dial(address, options)?, self.edge.dial(socket));
        Ok(both.map(|(connection, ())| connection).boxed())
    }

    fn poll(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<TransportEvent<Self::ListenerUpgrade, io::Error>> {
        Pin::new(&mut self.connections).poll(cx)
    }
}
