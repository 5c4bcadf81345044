//! Connections straight to a socket: where they may go, which port they leave from, and the [`Edge`]'s delay.

use std::collections::VecDeque;
use std::io;
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll};

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{Either, ready, select};
use libp2p::core::muxing::StreamMuxerBox;
use libp2p::core::transport::{Boxed, DialOpts, ListenerId, PortUse, TransportError, TransportEvent};
use libp2p::{Multiaddr, PeerId, Transport};

use super::NewSockets;
use super::staggered::{or_again, within};
use super::turns::in_turn;
use crate::address::socket_of;
use crate::{Edge, open_files};

/// So many dials may be under way, or a quarter of the process's files. One more ends the oldest.
const MOST_DIALS: usize = 2048;

/// Says whether a dial leaves from the port that the node listens on.
///
/// libp2p would use that port for every dial, but only one connection to each peer can have it. Hole punching needs
/// it for the connection to the relay, which reports the port that the router maps it to.
#[derive(Clone, Default)]
pub struct OwnPort(Arc<AtomicBool>);

impl OwnPort {
    pub fn use_for_next_dial(&self, is_used: bool) {
        self.0.store(is_used, Ordering::Relaxed);
    }
}

pub struct Direct {
    /// A dial may need it again.
    pub connections: Arc<Mutex<Connections>>,
    pub new_sockets: NewSockets,
    pub own_port: OwnPort,
    pub dial_timeout: std::time::Duration,
    pub edge: Option<Arc<dyn Edge>>,
    /// The oldest first. Sending on one cuts its dial short.
    pub dials: VecDeque<oneshot::Sender<()>>,
}

impl Direct {
    /// A dial that is answered is over in a moment, so the oldest is the least likely to be.
    fn make_room_for(&mut self, dial: Dial) -> Dial {
        self.dials.retain(|dial| !dial.is_canceled());
        if self.dials.len() >= (open_files::limit() / 4).min(MOST_DIALS) {
            self.dials.pop_front().map(|oldest| oldest.send(()));
        }
        let (cut, is_cut) = oneshot::channel();
        self.dials.push_back(cut);
        Box::pin(async move {
            match select(is_cut, dial).await {
                Either::Left(_) => Err(io::Error::other("too many dials are under way")),
                Either::Right((connection, _)) => connection,
            }
        })
    }
}

pub type Connections = Boxed<(PeerId, StreamMuxerBox)>;

type Dial = <Connections as Transport>::Dial;

fn lock(connections: &Mutex<Connections>) -> MutexGuard<'_, Connections> {
    connections.lock().expect("nothing panics under this lock")
}

/// The `first` dial, or the `second` if that fails before it has waited for anything. Another socket may hold the port that the node
/// listens on, and a connection from any port is better than none.
fn or_at_once(mut first: Dial, second: Dial) -> Dial {
    Box::pin(async move {
        match std::future::poll_fn(|cx| Poll::Ready(first.poll_unpin(cx))).await {
            Poll::Ready(Ok(connection)) => Ok(connection),
            Poll::Ready(Err(_)) => second.await,
            Poll::Pending => {
                drop(second);
                first.await
            }
        }
    })
}

impl Transport for Direct {
    type Output = (PeerId, StreamMuxerBox);
    type Error = io::Error;
    type ListenerUpgrade = <Connections as Transport>::ListenerUpgrade;
    type Dial = Dial;

    fn listen_on(&mut self, id: ListenerId, address: Multiaddr) -> Result<(), TransportError<io::Error>> {
        if socket_of(&address).is_none() {
            return Err(TransportError::MultiaddrNotSupported(address));
        }
        lock(&self.connections).listen_on(id, address)
    }

    fn remove_listener(&mut self, id: ListenerId) -> bool {
        lock(&self.connections).remove_listener(id)
    }

    fn dial(
        &mut self,
        address: Multiaddr,
        options: DialOpts,
    ) -> Result<Self::Dial, TransportError<io::Error>> {
        let Some(socket) = socket_of(&address) else {
            return Err(TransportError::MultiaddrNotSupported(address));
        };
        let connections = self.connections.clone();
        let dial_from =
            move |port_use| lock(&connections).dial(address.clone(), DialOpts { port_use, ..options });
        let (is_from_own_port, sockets) = (self.own_port.0.load(Ordering::Relaxed), self.new_sockets.clone());
        let begin = move || -> Result<Dial, TransportError<io::Error>> {
            if is_from_own_port {
                return Ok(or_at_once(dial_from(PortUse::Reuse)?, dial_from(PortUse::New)?));
            }
            let (first, dial_from) = (dial_from(PortUse::New)?, dial_from.clone());
            Ok(or_again(first, move || dial_from(PortUse::New).ok(), (sockets.clone(), socket)).boxed())
        };
        let (dial, sockets) = (begin()?, self.new_sockets.clone());
        let again = move || begin().unwrap_or_else(|error| ready(Err(io::Error::other(error))).boxed());
        let has_connected = move || sockets.shaking_hands_since(socket).is_some();
        let mut dial = self.make_room_for(in_turn(dial, again, has_connected).boxed());
        if let Some(edge) = &self.edge {
            // The real handshake runs during the wait, so that its cost is not added to it.
            dial = futures::future::join(dial, edge.dial(socket)).map(|(connection, ())| connection).boxed();
        }
        Ok(within(self.dial_timeout, dial, (self.new_sockets.clone(), socket)).boxed())
    }

    fn poll(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<TransportEvent<Self::ListenerUpgrade, io::Error>> {
        let event = Pin::new(&mut *lock(&self.connections)).poll(cx);
        let limited =
            |upgrade| tokio::time::timeout(self.dial_timeout, upgrade).map(|outcome| outcome?).boxed();
        event.map(|event| event.map_upgrade(limited))
    }
}
