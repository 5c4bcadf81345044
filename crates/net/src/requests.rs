//! Streams that begin with one small protocol buffer, as those of the DHT, of circuits and of hole punching do.
//!
//! Strangers open them, so a request is limited in size and in time before anybody else sees it.

use std::collections::VecDeque;
use std::io;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use futures::channel::oneshot;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, FutureExt, StreamExt};
use libp2p::core::upgrade::{DeniedUpgrade, ReadyUpgrade};
use libp2p::swarm::derive_prelude::Either;
use libp2p::swarm::handler::{ConnectionEvent, FullyNegotiatedInbound, FullyNegotiatedOutbound};
use libp2p::swarm::{
    ConnectionHandler, ConnectionHandlerEvent, ConnectionId, NotifyHandler, SubstreamProtocol, ToSwarm,
};
use libp2p::{PeerId, Stream, StreamProtocol};
use prost::Message;
use tokio::time::timeout;

use crate::settings::DIAL_TIMEOUT;

/// The largest honest one is a write to the DHT, with an advert of up to 768 bytes.
const MOST_MESSAGE_BYTES: usize = 2048;

/// How long a request or its answer may take. It may wait behind bulk on a slow link.
pub const PATIENCE: Duration = DIAL_TIMEOUT.saturating_mul(2);

/// A stream that has left its connection's task.
#[derive(Debug)]
pub struct Lent {
    pub stream: Stream,
    _returned: WakeOnDrop,
}

/// Without it, the connection's task would never see that it has become idle.
#[derive(Debug)]
struct WakeOnDrop(Waker);

impl Drop for WakeOnDrop {
    fn drop(&mut self) {
        self.0.wake_by_ref();
    }
}

#[derive(Debug)]
pub enum Command {
    /// Dropping the sender says that the stream could not be opened.
    Open(StreamProtocol, oneshot::Sender<Lent>),
    /// Keep the connection, even while it has no stream.
    KeepAlive,
}

impl Command {
    pub fn to<E>(self, peer_id: PeerId, connection: ConnectionId) -> ToSwarm<E, Command> {
        ToSwarm::NotifyHandler { peer_id, handler: NotifyHandler::One(connection), event: self }
    }

    /// The command that opens a stream, and that stream.
    pub fn open(protocol: StreamProtocol) -> (Command, BoxFuture<'static, io::Result<Lent>>) {
        let (sender, opened) = oneshot::channel();
        let opened = opened.map(|opened| opened.map_err(|_| io::ErrorKind::ConnectionAborted.into()));
        (Command::Open(protocol, sender), opened.boxed())
    }
}

/// Opens streams on command, and reads an `M` from each that the other side opens.
pub struct Handler<M> {
    accepts: Option<StreamProtocol>,
    reading: FuturesUnordered<BoxFuture<'static, io::Result<(M, Lent)>>>,
    to_open: VecDeque<(StreamProtocol, oneshot::Sender<Lent>)>,
    is_kept: bool,
    task: Waker,
}

impl<M> Handler<M> {
    pub fn new(accepts: Option<StreamProtocol>) -> Handler<M> {
        let (reading, task) = (FuturesUnordered::new(), Waker::noop().clone());
        Handler { accepts, reading, to_open: VecDeque::new(), is_kept: false, task }
    }

    fn lend(&self, stream: Stream) -> Lent {
        Lent { stream, _returned: WakeOnDrop(self.task.clone()) }
    }
}

impl<M: Message + Default + std::fmt::Debug + 'static> ConnectionHandler for Handler<M> {
    type FromBehaviour = Command;
    type ToBehaviour = Box<(M, Lent)>;
    type InboundProtocol = Either<ReadyUpgrade<StreamProtocol>, DeniedUpgrade>;
    type OutboundProtocol = ReadyUpgrade<StreamProtocol>;
    type InboundOpenInfo = ();
    type OutboundOpenInfo = oneshot::Sender<Lent>;

    fn listen_protocol(&self) -> SubstreamProtocol<Self::InboundProtocol> {
        let upgrade = self.accepts.clone().map(ReadyUpgrade::new);
        SubstreamProtocol::new(upgrade.map_or(Either::Right(DeniedUpgrade), Either::Left), ())
    }

    fn connection_keep_alive(&self) -> bool {
        self.is_kept
    }

    fn poll(
        &mut self,
        cx: &mut Context<'_>,
    ) -> Poll<ConnectionHandlerEvent<Self::OutboundProtocol, Self::OutboundOpenInfo, Self::ToBehaviour>> {
        self.task.clone_from(cx.waker());
        if let Some((protocol, sender)) = self.to_open.pop_front() {
            let protocol = SubstreamProtocol::new(ReadyUpgrade::new(protocol), sender);
            return Poll::Ready(ConnectionHandlerEvent::OutboundSubstreamRequest { protocol });
        }
        while !self.reading.is_empty()
            && let Poll::Ready(Some(request)) = self.reading.poll_next_unpin(cx)
        {
            if let Ok(request) = request {
                return Poll::Ready(ConnectionHandlerEvent::NotifyBehaviour(request.into()));
            }
        }
        Poll::Pending
    }

    fn on_behaviour_event(&mut self, command: Command) {
        match command {
            Command::Open(protocol, sender) => self.to_open.push_back((protocol, sender)),
            Command::KeepAlive => self.is_kept = true,
        }
    }

    fn on_connection_event(
        &mut self,
        event: ConnectionEvent<Self::InboundProtocol, Self::OutboundProtocol, (), Self::OutboundOpenInfo>,
    ) {
        match event {
            ConnectionEvent::FullyNegotiatedInbound(FullyNegotiatedInbound { protocol, .. }) => {
                let futures::future::Either::Left(stream) = protocol;
                let mut lent = self.lend(stream);
                self.reading.push(async move { Ok((receive(&mut lent.stream).await?, lent)) }.boxed());
            }
            ConnectionEvent::FullyNegotiatedOutbound(FullyNegotiatedOutbound { protocol, info }) => {
                let _ = info.send(self.lend(protocol));
            }
            _ => {}
        }
    }
}

/// Reads one message, and not a byte beyond it.
pub async fn receive<M: Message + Default>(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<M> {
    let read = async {
        // The length is a varint, and two bytes of that are enough.
        let (mut low, mut high) = ([0], [0]);
        stream.read_exact(&mut low).await?;
        if low[0] >= 0x80 {
            stream.read_exact(&mut high).await?;
        }
        let length = usize::from(high[0]) << 7 | usize::from(low[0] & 0x7f);
        if length > MOST_MESSAGE_BYTES {
            return Err(io::ErrorKind::InvalidData.into());
        }
        let mut body = vec![0; length];
        stream.read_exact(&mut body).await?;
        Ok(M::decode(&body[..])?)
    };
    timeout(PATIENCE, read).await?
}

pub async fn send(stream: &mut (impl AsyncWrite + Unpin), message: impl Message) -> io::Result<()> {
    let bytes = message.encode_length_delimited_to_vec();
    drop(message);
    let write = async {
        stream.write_all(&bytes).await?;
        stream.flush().await
    };
    timeout(PATIENCE, write).await?
}

/// Sends a stream's last message.
pub async fn conclude(mut lent: Lent, message: impl Message) -> io::Result<()> {
    send(&mut lent.stream, message).await?;
    timeout(PATIENCE, lent.stream.close()).await?
}
