//! Asking a swarm which model it runs, before joining it.

use std::future::poll_fn;
use std::io;

use futures::StreamExt;
use futures::future::select_ok;
use libp2p::swarm::SwarmEvent;
use libp2p::swarm::dial_opts::DialOpts;
use relay_model::ModelInfo;

use crate::address::{dialable, peer_id};
use crate::transport::{self, DIAL_TIMEOUT};
use crate::wire::{Frame, Hello, Inbox, Opener, Outbox};
use crate::{Identity, JoinAddress, NetError, NodeOptions};

/// The model of the first node at `join` to answer.
pub async fn swarm_model(join: &[JoinAddress]) -> Result<ModelInfo, NetError> {
    if join.is_empty() {
        return Err(NetError::BadAddress(String::new()));
    }
    let first = select_ok(join.iter().map(|address| Box::pin(ask(address))));
    match tokio::time::timeout(DIAL_TIMEOUT, first).await {
        Ok(Ok((model, _))) => Ok(model),
        _ => Err(NetError::Unreachable(
            join.iter().map(JoinAddress::to_string).collect::<Vec<_>>().join(" or "),
        )),
    }
}

/// Checks that the swarm answers, and runs this node's model.
pub(crate) async fn check_swarm(options: &NodeOptions) -> Result<(), NetError> {
    let (ours, theirs) = (options.model.info(), swarm_model(&options.join).await?);
    if ours.id != theirs.id {
        return Err(NetError::OtherModel { ours: ours.name.clone(), theirs: theirs.name });
    }
    Ok(())
}

async fn ask(JoinAddress(contact): &JoinAddress) -> io::Result<ModelInfo> {
    let mut swarm = transport::swarm(&Identity::random(), None, Opener::default());
    let dial =
        DialOpts::peer_id(peer_id(contact.id)).addresses(dialable(&contact.address).into_iter().collect());
    swarm.dial(dial.build()).map_err(io::Error::other)?;
    let mut stream = loop {
        match swarm.select_next_some().await {
            SwarmEvent::Behaviour(opened) => break opened.stream,
            SwarmEvent::OutgoingConnectionError { error, .. } => return Err(io::Error::other(error)),
            _ => {}
        }
    };
    let (mut outbox, mut inbox) = (Outbox::default(), Inbox::default());
    outbox.greet(&Hello { model: None, listens: None })?;
    poll_fn(|cx| outbox.poll_write(cx, &mut stream, None)).await?;
    match poll_fn(|cx| inbox.poll_frame(cx, &mut stream, &mut [0; 256])).await? {
        Frame::Hello(hello) => hello.model.ok_or(io::ErrorKind::InvalidData.into()),
        _ => Err(io::ErrorKind::InvalidData.into()),
    }
}
