//! Finding a swarm, and asking which model it runs, before joining it.

use std::cmp::Ordering;
use std::future::poll_fn;
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use libp2p::Stream;
use libp2p::core::upgrade::NegotiationError;
use libp2p::swarm::dial_opts::DialOpts;
use relay_model::ModelInfo;
use relay_protocol::NodeId;
use tokio::time::timeout;

use crate::address::{multiaddr, peer_id};
use crate::call::Call;
use crate::settings::DIAL_TIMEOUT;
use crate::wire::{Frame, Hello, Inbox, Outbox, PROTOCOL};
use crate::{About, JoinAddress, JoinTarget, NetError, NodeOptions, SwarmKey};

/// Both versions of IP are dialed at once, so this is only for the difference between them.
const WAIT_FOR_IPV4: Duration = Duration::from_secs(1);

type Found = Result<(JoinAddress, ModelInfo), NetError>;

/// A node that has answered.
struct Greeted {
    address: JoinAddress,
    model: ModelInfo,
    /// It was called by IPv6, and announces IPv4.
    is_off_ipv4: bool,
}

/// The first node at `targets` to answer, and its model, which must be `ours` if that is given.
///
/// If there is none, the error is that of a node which did answer, since it says more than silence does.
pub async fn find_swarm(targets: &[JoinTarget], key: Option<SwarmKey>, ours: Option<&ModelInfo>) -> Found {
    let at_target = async |target: &JoinTarget| {
        let sockets = target.resolve().await?;
        let attempts = sockets.into_iter().map(|socket| introduce(target.id(), socket, key, ours));
        let mut attempts = FuturesUnordered::from_iter(attempts);
        let mut found = first_found(&mut attempts, targets).await?;
        // A peer is found out at the version of IP that it joins by, and the swarm's members may have only the one announced.
        let by_ipv4 = async {
            while found.is_off_ipv4
                && let Some(other) = attempts.next().await
            {
                if let Some(other) = other.ok().filter(|other| !other.is_off_ipv4) {
                    found = other;
                }
            }
        };
        let _ = timeout(WAIT_FOR_IPV4, by_ipv4).await;
        Ok((found.address, found.model))
    };
    first_found(&mut FuturesUnordered::from_iter(targets.iter().map(at_target)), targets).await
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

async fn first_found<T>(
    attempts: &mut FuturesUnordered<impl Future<Output = Result<T, NetError>>>,
    targets: &[JoinTarget],
) -> Result<T, NetError> {
    let mut failure = unreachable(targets);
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
) -> Result<Greeted, NetError> {
    let dial = match id {
        Some(id) => DialOpts::peer_id(peer_id(id)).addresses(vec![multiaddr(socket)]).build(),
        None => DialOpts::unknown_peer_id().address(multiaddr(socket)).build(),
    };
    let mut call = Call::dial(dial, PROTOCOL, key, None).await.map_err(|_| unreachable(&[socket]))?;
    let address = JoinAddress::new(call.node, socket);
    match (timeout(DIAL_TIMEOUT, ask_model(call.stream())).await, ours) {
        (Ok(Ok((theirs, _))), Some(ours)) if theirs.id != ours.id => Err(NetError::mismatch(ours, &theirs)),
        (Ok(Ok((model, listens))), _) => Ok(Greeted {
            address,
            model,
            is_off_ipv4: socket.is_ipv6() && listens.is_some_and(|at| at.is_ipv4()),
        }),
        (Ok(Err(_)), _) => Err(explain_refusal(&address, key).await),
        (Err(_), _) => Err(unreachable(&[socket])),
    }
}

/// Its model, and the address that it announces.
async fn ask_model(stream: &mut Stream) -> io::Result<(ModelInfo, Option<SocketAddr>)> {
    let (mut outbox, mut inbox) = (Outbox::default(), Inbox::default());
    outbox.greet(&Hello { model: None, listens: None, caller_port: None, reads_coded: false })?;
    poll_fn(|cx| outbox.poll_write(cx, stream, None)).await?;
    match poll_fn(|cx| inbox.poll_frame(cx, stream, &mut [0; 256])).await? {
        Frame::Hello(hello) => {
            let model = hello.model.ok_or(io::ErrorKind::InvalidData)?;
            Ok((ModelInfo { name: ModelInfo::printable_name(&model.name), ..model }, hello.listens))
        }
        _ => Err(io::ErrorKind::InvalidData.into()),
    }
}

/// Why a node that took our connection did not say hello.
async fn explain_refusal(address: &JoinAddress, key: Option<SwarmKey>) -> NetError {
    let (ours, spell) =
        (About::starting(None), |it: &About| format!("{} (relay {})", it.protocol, it.release));
    let number = |it: &About| it.protocol.rsplit('/').next()?.parse::<f64>().ok();
    let (theirs, ours_is) = match About::ask(&address.0, key).await {
        Ok(about) if about.protocol != ours.protocol => (
            spell(&about),
            number(&ours).zip(number(&about)).and_then(|(ours, theirs)| ours.partial_cmp(&theirs)),
        ),
        Err(error) if error.get_ref().is_some_and(|cause| cause.is::<NegotiationError>()) => {
            ("one too old to say which".to_owned(), Some(Ordering::Greater))
        }
        _ => return unreachable(&[address]),
    };
    NetError::OtherVersion { address: address.to_string(), ours: spell(&ours), theirs, ours_is }
}
