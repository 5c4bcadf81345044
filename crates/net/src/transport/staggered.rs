//! Dials that try further sockets while the first has had no answer.
//!
//! TCP repeats a SYN once a second at best, and so can miss a link that comes and goes, again and again. A client would then take a
//! holder for away that is not. Sockets that start a part of that second apart leave no such gaps. The first to connect is used.
//! TCP repeats a handshake's packets no more often, so a dial that a cut has caught in its handshake is begun again too.

use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::LazyLock;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, pending, poll_fn, select_all};
use libp2p::core::transport::{DialOpts, ListenerId, PortUse, TransportError, TransportEvent};
use libp2p::tcp::tokio::{TcpStream, Transport as Tcp};
use libp2p::{Multiaddr, Transport};
use tokio::sync::{Semaphore, SemaphorePermit};

use super::congestion::Link;
use super::{NewSockets, turns};
use crate::address::socket_of;
use crate::open_files;
use crate::settings::SILENCE;

/// When the further sockets start.
const DELAYS: [Duration; 2] = [Duration::from_millis(333), Duration::from_millis(667)];
/// A process has at most so many further sockets, or one in so many of its files. Beyond that a dial has only its first.
const MOST_FURTHER: usize = 32;

static FURTHER: LazyLock<Semaphore> =
    LazyLock::new(|| Semaphore::new((open_files::limit() / MOST_FURTHER).min(MOST_FURTHER)));

pub struct Staggered(pub Tcp);

impl Transport for Staggered {
    type Output = TcpStream;
    type Error = io::Error;
    type ListenerUpgrade = <Tcp as Transport>::ListenerUpgrade;
    type Dial = BoxFuture<'static, io::Result<TcpStream>>;

    fn listen_on(&mut self, id: ListenerId, address: Multiaddr) -> Result<(), TransportError<io::Error>> {
        self.0.listen_on(id, address)
    }

    fn remove_listener(&mut self, id: ListenerId) -> bool {
        self.0.remove_listener(id)
    }

    fn dial(
        &mut self,
        address: Multiaddr,
        options: DialOpts,
    ) -> Result<Self::Dial, TransportError<io::Error>> {
        // A hole is punched from one port alone.
        let socket = socket_of(&address).filter(|_| options.port_use == PortUse::New);
        let first = self.0.dial(address, options)?;
        let further =
            socket.into_iter().flat_map(|to| DELAYS.map(|delay| connect_after(delay, to).map(Ok).boxed()));
        Ok(select_all([first].into_iter().chain(further)).map(|(outcome, ..)| outcome).boxed())
    }

    fn poll(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<TransportEvent<Self::ListenerUpgrade, io::Error>> {
        Pin::new(&mut self.0).poll(cx)
    }
}

/// The `first` dial to `to`, or else one that is made `again` once the first has been shaking hands for [`SILENCE`].
///
/// Thousands hang in a cut, so none wakes to look at its socket. Only polling `first` can connect that.
pub async fn or_again<T, Dial: Future<Output = io::Result<T>>>(
    first: Dial,
    again: impl FnOnce() -> Option<Dial>,
    (sockets, to): (NewSockets, SocketAddr),
) -> io::Result<T> {
    let second = async {
        poll_fn(|_| sockets.shaking_hands_since(to).map_or(Poll::Pending, Poll::Ready)).await;
        tokio::time::sleep(SILENCE).await;
        let _permit = further_socket()?;
        again()?.await.ok()
    };
    tokio::select! {
        biased;
        outcome = first => outcome,
        Some(connection) = second => Ok(connection),
    }
}

/// Gives a `dial` to `to` so much `time` to connect, and then as much to shake hands. The dials that a heal lets through are of all ages,
/// and on a late event loop most would otherwise run out of time after the costly part.
pub async fn within<T>(
    time: Duration,
    dial: impl Future<Output = io::Result<T>>,
    (sockets, to): (NewSockets, SocketAddr),
) -> io::Result<T> {
    let end = async {
        tokio::time::sleep(time).await;
        if let Some(since) = sockets.shaking_hands_since(to) {
            tokio::time::sleep_until((since + time).into()).await;
        }
    };
    tokio::select! {
        biased;
        outcome = dial => outcome,
        () = end => Err(io::ErrorKind::TimedOut.into()),
    }
}

fn further_socket() -> Option<SemaphorePermit<'static>> {
    FURTHER.try_acquire().ok().filter(|_| turns::link().is_none_or(Link::admits_spare))
}

/// Never ends if it cannot connect, so that only the first socket makes a dial fail.
async fn connect_after(delay: Duration, to: SocketAddr) -> TcpStream {
    tokio::time::sleep(delay).await;
    if let Some(_permit) = further_socket()
        && let Ok(socket) = tokio::net::TcpStream::connect(to).await
        && socket.set_nodelay(true).is_ok()
    {
        return TcpStream(socket);
    }
    pending().await
}
