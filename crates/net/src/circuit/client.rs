//! Both ends of a circuit: dialing through a relay, and being called through one.
//!
//! To libp2p a circuit is a connection, and so it comes from a [`Transport`]. But it is also a stream of another
//! connection, and those only a behaviour has. So the transport and the [`Client`] pass streams to each other.

use std::collections::VecDeque;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};

use futures::channel::{mpsc, oneshot};
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use libp2p::core::transport::{self, ListenerId, PortUse, TransportError, TransportEvent};
use libp2p::core::{Endpoint, Multiaddr};
use libp2p::multiaddr::Protocol;
use libp2p::swarm::dial_opts::{DialOpts, PeerCondition};
use libp2p::swarm::{ConnectionDenied, ConnectionId, FromSwarm, NetworkBehaviour, THandlerOutEvent, ToSwarm};
use libp2p::{PeerId, Stream};
use rustc_hash::FxHashMap;

use super::messages::{self, Hop, Stop, agreed};
use super::{HOP, STOP};
use crate::address::{is_circuit, socket_of};
use crate::requests::{Command, Handler, Lent, conclude, receive, send};

/// Both channels are emptied before the swarm takes another request from any connection, which bounds them.
pub fn client() -> (Transport, Client) {
    let ((to_client, wanted), (to_transport, offered)) = (mpsc::unbounded(), mpsc::unbounded());
    let client = Client {
        wanted,
        to_transport,
        relays: FxHashMap::default(),
        dialing: FxHashMap::default(),
        reserved: None,
        takes_detours: false,
        gives_way: false,
        replies: FuturesUnordered::new(),
        actions: VecDeque::new(),
    };
    (Transport { to_client, offered, listener: ListenerId::next() }, client)
}

/// A stream that the transport wants, to a relay.
struct Wanted {
    relay: PeerId,
    address: Multiaddr,
    sender: oneshot::Sender<Lent>,
}

/// A relay's reply to a request for a reservation.
#[derive(Debug)]
pub struct Reply {
    pub connection: ConnectionId,
    pub outcome: io::Result<()>,
}

pub struct Client {
    wanted: mpsc::UnboundedReceiver<Wanted>,
    to_transport: mpsc::UnboundedSender<Lent>,
    /// The connections that this node has dialed directly, oldest first.
    relays: FxHashMap<PeerId, Vec<ConnectionId>>,
    dialing: FxHashMap<ConnectionId, oneshot::Sender<Lent>>,
    /// The one connection that circuits are taken from.
    reserved: Option<ConnectionId>,
    /// Whether they are taken from any other too.
    pub takes_detours: bool,
    /// Whether it leaves its place at a relay to any other peer, since it has nothing to give.
    pub gives_way: bool,
    replies: FuturesUnordered<BoxFuture<'static, Reply>>,
    actions: VecDeque<ToSwarm<Reply, Command>>,
}

impl Client {
    /// Asks for a reservation, or renews it. A [`Reply`] follows.
    pub fn reserve(&mut self, relay: PeerId, connection: ConnectionId) {
        let (open, opened) = Command::open(HOP);
        self.actions.push_back(open.to(relay, connection));
        self.reserved = Some(connection);
        let request = Hop::reserve(self.gives_way);
        let ask = async move {
            let mut lent = opened.await?;
            send(&mut lent.stream, request).await?;
            agreed(receive::<Hop>(&mut lent.stream).await?.status)
        };
        self.replies.push(ask.map(move |outcome| Reply { connection, outcome }).boxed());
    }

    fn open(&mut self, Wanted { relay, address, sender }: Wanted) -> ToSwarm<Reply, Command> {
        if let Some(&connection) = self.relays.get(&relay).and_then(|connections| connections.last()) {
            return Command::Open(HOP, sender).to(relay, connection);
        }
        let opts = DialOpts::peer_id(relay).condition(PeerCondition::Always).addresses(vec![address]).build();
        self.dialing.insert(opts.connection_id(), sender);
        ToSwarm::Dial { opts }
    }
}

impl NetworkBehaviour for Client {
    type ConnectionHandler = Handler<Stop>;
    type ToSwarm = Reply;

    fn handle_established_inbound_connection(
        &mut self,
        _: ConnectionId,
        _: PeerId,
        local: &Multiaddr,
        _: &Multiaddr,
    ) -> Result<Handler<Stop>, ConnectionDenied> {
        Ok(Handler::new((!is_circuit(local)).then_some(STOP)))
    }

    fn handle_established_outbound_connection(
        &mut self,
        _: ConnectionId,
        _: PeerId,
        address: &Multiaddr,
        _: Endpoint,
        _: PortUse,
    ) -> Result<Handler<Stop>, ConnectionDenied> {
        Ok(Handler::new((!is_circuit(address)).then_some(STOP)))
    }

    fn on_swarm_event(&mut self, event: FromSwarm) {
        match event {
            FromSwarm::ConnectionEstablished(new)
                if !new.endpoint.is_relayed() && new.endpoint.is_dialer() =>
            {
                self.relays.entry(new.peer_id).or_default().push(new.connection_id);
                if let Some(sender) = self.dialing.remove(&new.connection_id) {
                    self.actions.push_back(Command::Open(HOP, sender).to(new.peer_id, new.connection_id));
                }
            }
            FromSwarm::ConnectionClosed(closed) => {
                let connections = self.relays.entry(closed.peer_id).or_default();
                connections.retain(|&connection| connection != closed.connection_id);
                if connections.is_empty() {
                    self.relays.remove(&closed.peer_id);
                }
            }
            FromSwarm::DialFailure(failure) => drop(self.dialing.remove(&failure.connection_id)),
            _ => {}
        }
    }

    fn on_connection_handler_event(
        &mut self,
        _: PeerId,
        connection: ConnectionId,
        offer: THandlerOutEvent<Self>,
    ) {
        let (_, lent) = *offer;
        if self.takes_detours || self.reserved == Some(connection) {
            let _ = self.to_transport.unbounded_send(lent);
        } else {
            tokio::spawn(conclude(lent, Stop::answer(messages::NO_RESERVATION)));
        }
    }

    fn poll(&mut self, cx: &mut Context<'_>) -> Poll<ToSwarm<Reply, Command>> {
        if let Some(action) = self.actions.pop_front() {
            return Poll::Ready(action);
        }
        if let Poll::Ready(Some(wanted)) = self.wanted.poll_next_unpin(cx) {
            return Poll::Ready(self.open(wanted));
        }
        match self.replies.poll_next_unpin(cx) {
            Poll::Ready(Some(reply)) => Poll::Ready(ToSwarm::GenerateEvent(reply)),
            _ => Poll::Pending,
        }
    }
}

pub struct Transport {
    to_client: mpsc::UnboundedSender<Wanted>,
    offered: mpsc::UnboundedReceiver<Lent>,
    listener: ListenerId,
}

/// The relay, its address and the relayed peer in `SOCKET/p2p/RELAY/p2p-circuit/p2p/PEER`.
fn parts_of(mut address: Multiaddr) -> Option<(PeerId, Multiaddr, PeerId)> {
    let (Protocol::P2p(to), Protocol::P2pCircuit, Protocol::P2p(relay)) =
        (address.pop()?, address.pop()?, address.pop()?)
    else {
        return None;
    };
    socket_of(&address).map(|_| (relay, address, to))
}

impl libp2p::Transport for Transport {
    type Output = Stream;
    type Error = io::Error;
    type ListenerUpgrade = BoxFuture<'static, io::Result<Stream>>;
    type Dial = BoxFuture<'static, io::Result<Stream>>;

    fn listen_on(&mut self, _: ListenerId, address: Multiaddr) -> Result<(), TransportError<io::Error>> {
        Err(TransportError::MultiaddrNotSupported(address))
    }

    fn remove_listener(&mut self, _: ListenerId) -> bool {
        false
    }

    fn dial(
        &mut self,
        address: Multiaddr,
        _: transport::DialOpts,
    ) -> Result<Self::Dial, TransportError<io::Error>> {
        let (relay, address, to) =
            parts_of(address.clone()).ok_or(TransportError::MultiaddrNotSupported(address))?;
        let (to_client, (sender, opened)) = (self.to_client.clone(), oneshot::channel());
        Ok(Box::pin(async move {
            let _ = to_client.unbounded_send(Wanted { relay, address, sender });
            let mut lent = opened.await.map_err(|_| io::Error::other("the relay cannot be reached"))?;
            send(&mut lent.stream, Hop::connect(to)).await?;
            agreed(receive::<Hop>(&mut lent.stream).await?.status).map(|()| lent.stream)
        }))
    }

    fn poll(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<TransportEvent<Self::ListenerUpgrade, io::Error>> {
        let Poll::Ready(Some(mut lent)) = self.offered.poll_next_unpin(cx) else { return Poll::Pending };
        let accept = async { send(&mut lent.stream, Stop::answer(messages::OK)).await.map(|()| lent) };
        Poll::Ready(TransportEvent::Incoming {
            listener_id: self.listener,
            upgrade: accept.map(|lent| Ok(lent?.stream)).boxed(),
            // Who calls is for the circuit's own handshake to show, and not for the relay to say.
            local_addr: Protocol::P2pCircuit.into(),
            send_back_addr: Protocol::P2pCircuit.into(),
        })
    }
}
