//! Asking a swarm which model it runs, before joining it.

use std::future::poll_fn;
use std::io;
use std::sync::Arc;

use futures::StreamExt;
use futures::future::select_ok;
use libp2p::swarm::dial_opts::DialOpts;
use libp2p::swarm::{NetworkBehaviour, SwarmEvent};
use libp2p::{Stream, StreamProtocol, Swarm, relay};
use relay_model::ModelInfo;
use relay_protocol::Contact;

use crate::address::{circuit, circuit_host, dialable, peer_id};
use crate::settings::DIAL_TIMEOUT;
use crate::transport::{self, Means};
use crate::wire::{Frame, Hello, Inbox, Opened, Opener, Outbox, PROTOCOL};
use crate::{Edge, Identity, JoinAddress, NetError, NodeOptions, SwarmKey};

/// The model of the first node at `join` to answer.
pub async fn swarm_model(join: &[JoinAddress], key: Option<SwarmKey>) -> Result<ModelInfo, NetError> {
    if join.is_empty() {
        return Err(NetError::BadAddress(String::new()));
    }
    let first = select_ok(join.iter().map(|address| Box::pin(ask(address, key))));
    match tokio::time::timeout(DIAL_TIMEOUT, first).await {
        Ok(Ok((model, _))) => Ok(model),
        _ => Err(unreachable(join)),
    }
}

pub(crate) fn unreachable(join: &[JoinAddress]) -> NetError {
    NetError::Unreachable(join.iter().map(JoinAddress::to_string).collect::<Vec<_>>().join(" or "))
}

/// Checks that the swarm answers, and runs this node's model.
pub(crate) async fn check_swarm(options: &NodeOptions) -> Result<(), NetError> {
    let (ours, theirs) = (options.model.info(), swarm_model(&options.join, options.key).await?);
    if ours.id != theirs.id {
        return Err(NetError::OtherModel { ours: ours.name.clone(), theirs: theirs.name });
    }
    Ok(())
}

async fn ask(JoinAddress(contact): &JoinAddress, key: Option<SwarmKey>) -> io::Result<ModelInfo> {
    let mut call = Call::make(contact, PROTOCOL, key, None).await?;
    let (mut outbox, mut inbox) = (Outbox::default(), Inbox::default());
    outbox.greet(&Hello { model: None, listens: None })?;
    poll_fn(|cx| outbox.poll_write(cx, call.stream(), None)).await?;
    match poll_fn(|cx| inbox.poll_frame(cx, call.stream(), &mut [0; 256])).await? {
        Frame::Hello(hello) => hello.model.ok_or(io::ErrorKind::InvalidData.into()),
        _ => Err(io::ErrorKind::InvalidData.into()),
    }
}

/// One stream to one node, outside any swarm and under no name. Dropping it hangs up.
pub(crate) struct Call {
    opened: Opened,
    _swarm: Swarm<Caller>,
}

#[derive(NetworkBehaviour)]
#[behaviour(prelude = "libp2p::swarm::derive_prelude")]
struct Caller {
    opener: Opener,
    relay: relay::client::Behaviour,
}

impl Call {
    pub async fn make(
        to: &Contact,
        protocol: StreamProtocol,
        key: Option<SwarmKey>,
        edge: Option<Arc<dyn Edge>>,
    ) -> io::Result<Call> {
        let caller = |means: Means| Caller { opener: Opener::new(protocol), relay: means.relay };
        let mut swarm = transport::swarm_with_circuits(&Identity::random(), key, edge, caller);
        let address =
            circuit_host(&to.address).map(|host| circuit(&host.0)).or_else(|| dialable(&to.address));
        let dial = DialOpts::peer_id(peer_id(to.id)).addresses(address.into_iter().collect()).build();
        let connection = dial.connection_id();
        swarm.dial(dial).map_err(io::Error::other)?;
        loop {
            match swarm.select_next_some().await {
                SwarmEvent::Behaviour(CallerEvent::Opener(opened)) if opened.connection == connection => {
                    return Ok(Call { opened, _swarm: swarm });
                }
                SwarmEvent::OutgoingConnectionError { error, .. } => return Err(io::Error::other(error)),
                SwarmEvent::ConnectionClosed { .. } => return Err(io::ErrorKind::ConnectionAborted.into()),
                _ => {}
            }
        }
    }

    pub fn stream(&mut self) -> &mut Stream {
        &mut self.opened.stream
    }
}
