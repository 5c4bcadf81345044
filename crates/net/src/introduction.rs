//! Finding a swarm, and asking which model it runs, before joining it.

use std::future::poll_fn;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use libp2p::core::upgrade::NegotiationError;
use libp2p::swarm::dial_opts::DialOpts;
use libp2p::swarm::{DialError, NetworkBehaviour, SwarmEvent};
use libp2p::{Stream, StreamProtocol, Swarm, relay};
use relay_model::ModelInfo;
use relay_protocol::{Contact, NodeId};
use tokio::time::timeout;

use crate::address::{circuit, circuit_relay, dialable, multiaddr, node_id, peer_id};
use crate::settings::DIAL_TIMEOUT;
use crate::transport::{self, CircuitParts};
use crate::wire::{Frame, Hello, Inbox, Opened, Opener, Outbox, PROTOCOL};
use crate::{About, Edge, Identity, JoinAddress, JoinTarget, NetError, NodeOptions, SwarmKey};

type Found = Result<(JoinAddress, ModelInfo), NetError>;

/// The first node at `targets` to answer, and its model, which must be `ours` if that is given.
///
/// If there is none, the error is that of a node which did answer, since it says more than silence does.
pub async fn find_swarm(targets: &[JoinTarget], key: Option<SwarmKey>, ours: Option<&ModelInfo>) -> Found {
    let at_target = async |target: &JoinTarget| {
        let sockets = target.resolve().await?;
        first_found(sockets.into_iter().map(|socket| introduce(target.id(), socket, key, ours)), targets)
            .await
    };
    first_found(targets.iter().map(at_target), targets).await
}

/// The model of the first node at `join` to answer.
pub async fn swarm_model(join: &[JoinAddress], key: Option<SwarmKey>) -> Result<ModelInfo, NetError> {
    Ok(find_swarm(&Vec::from_iter(join.iter().map(JoinTarget::from)), key, None).await?.1)
}

pub(crate) fn unreachable(join: &[impl ToString]) -> NetError {
    NetError::Unreachable(join.iter().map(ToString::to_string).collect::<Vec<_>>().join(" or "))
}

/// Checks that the swarm answers, and runs this node's model.
pub(crate) async fn check_swarm(options: &NodeOptions) -> Result<(), NetError> {
    let targets = Vec::from_iter(options.join.iter().map(JoinTarget::from));
    find_swarm(&targets, options.key, Some(options.model.info())).await.map(drop)
}

async fn first_found(attempts: impl Iterator<Item: Future<Output = Found>>, targets: &[JoinTarget]) -> Found {
    let (mut attempts, mut failure) = (FuturesUnordered::from_iter(attempts), unreachable(targets));
    while let Some(attempt) = attempts.next().await {
        match attempt {
            Ok(found) => return Ok(found),
            Err(NetError::Unreachable(_)) => {}
            Err(error) if failure.is_silence() => failure = error,
            Err(_) => {}
        }
    }
    Err(failure)
}

async fn introduce(
    id: Option<NodeId>,
    socket: SocketAddr,
    key: Option<SwarmKey>,
    ours: Option<&ModelInfo>,
) -> Found {
    let dial = match id {
        Some(id) => DialOpts::peer_id(peer_id(id)).addresses(vec![multiaddr(socket)]).build(),
        None => DialOpts::unknown_peer_id().address(multiaddr(socket)).build(),
    };
    let mut call = Call::dial(dial, PROTOCOL, key, None).await.map_err(|_| unreachable(&[socket]))?;
    let address = JoinAddress::new(call.node, socket);
    match (timeout(DIAL_TIMEOUT, ask_model(call.stream())).await, ours) {
        (Ok(Ok(theirs)), Some(ours)) if theirs.id != ours.id => {
            Err(NetError::OtherModel { ours: ours.name.clone(), theirs: theirs.name })
        }
        (Ok(Ok(theirs)), _) => Ok((address, theirs)),
        (Ok(Err(_)), _) => Err(explain_refusal(&address, key).await),
        (Err(_), _) => Err(unreachable(&[socket])),
    }
}

async fn ask_model(stream: &mut Stream) -> io::Result<ModelInfo> {
    let (mut outbox, mut inbox) = (Outbox::default(), Inbox::default());
    outbox.greet(&Hello { model: None, listens: None })?;
    poll_fn(|cx| outbox.poll_write(cx, stream, None)).await?;
    match poll_fn(|cx| inbox.poll_frame(cx, stream, &mut [0; 256])).await? {
        Frame::Hello(hello) => hello.model.ok_or(io::ErrorKind::InvalidData.into()),
        _ => Err(io::ErrorKind::InvalidData.into()),
    }
}

/// Why a node that took our connection did not say hello.
async fn explain_refusal(address: &JoinAddress, key: Option<SwarmKey>) -> NetError {
    let (ours, spell) =
        (About::starting(None), |it: &About| format!("{} (relay {})", it.protocol, it.release));
    let theirs = match About::ask(&address.0, key).await {
        Ok(about) if about.protocol != ours.protocol => spell(&about),
        Err(error) if error.get_ref().is_some_and(|cause| cause.is::<NegotiationError>()) => {
            "one too old to say which".to_owned()
        }
        _ => return unreachable(&[address]),
    };
    NetError::OtherVersion { address: address.to_string(), ours: spell(&ours), theirs }
}

/// One stream to one node, outside any swarm and under no name. Dropping it hangs up.
pub(crate) struct Call {
    /// Who answered.
    node: NodeId,
    opened: Opened,
    _swarm: Swarm<Caller>,
}

#[derive(NetworkBehaviour)]
#[behaviour(prelude = "libp2p::swarm::derive_prelude")]
struct Caller {
    opener: Opener,
    relay: relay::client::Behaviour,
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

    async fn dial(
        dial: DialOpts,
        protocol: StreamProtocol,
        key: Option<SwarmKey>,
        edge: Option<Arc<dyn Edge>>,
    ) -> io::Result<Call> {
        let caller = |parts: CircuitParts| Caller { opener: Opener::new(protocol), relay: parts.relay };
        let mut swarm = transport::swarm_with_circuits(&Identity::random(), key, edge, caller);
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
