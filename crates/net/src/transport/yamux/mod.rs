//! Yamux, with one small task for each connection's socket.
//!
//! It speaks what the `yamux` crate does, without that crate's channel for each stream and its pings.
//! libp2p's own task for the connection, which polls every protocol's handler, wakes only for a new stream
//! or for the end.

pub mod session;
#[cfg(test)]
mod tests;

use std::cell::RefCell;
use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use futures::{AsyncRead, AsyncWrite};
use libp2p::core::muxing::{StreamMuxer, StreamMuxerEvent};
use tokio::time::{Sleep, sleep};

use self::session::{Session, StreamId};
use super::Socket;
use crate::{Edge, Substream};

/// Then the thread and the connection's lock go to others, however fast the other side sends.
const READS_A_TURN: usize = 16;

/// libp2p waits for a close without limit, and counts the connection meanwhile. The other side may never read.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(5);

thread_local! {
    static SCRATCH: RefCell<Vec<u8>> = RefCell::new(vec![0; 64 << 10]);
}

/// What the socket's task shares with the muxer and its streams.
struct Connection {
    session: Session,
    is_closing: bool,
    /// The socket's task, while it sleeps.
    pump: Option<Waker>,
    libp2p: Waker,
}

impl Connection {
    /// Moves bytes both ways, until the connection ends.
    fn pump(&mut self, cx: &mut Context<'_>, socket: &mut impl Socket) -> Poll<io::Result<()>> {
        if self.session.ended.is_some() {
            return Poll::Ready(Ok(()));
        }
        let has_more = SCRATCH.with_borrow_mut(|scratch| {
            for _ in 0..READS_A_TURN {
                match Pin::new(&mut *socket).poll_read(cx, scratch)? {
                    Poll::Pending => return Ok(false),
                    Poll::Ready(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
                    Poll::Ready(read) => self.session.receive(&scratch[..read])?,
                }
            }
            io::Result::Ok(true)
        })?;
        if !self.session.inbound.is_empty() {
            self.libp2p.wake_by_ref();
        }
        self.pump = Some(cx.waker().clone());
        let end = self.send(cx, socket);
        let unsent = self.session.unsent.len();
        if self.session.poll_evicted(cx).is_ready() {
            return Poll::Ready(Err(io::ErrorKind::OutOfMemory.into()));
        }
        if self.session.unsent.len() > unsent {
            // It has reset streams to make room.
            self.wake_pump();
        }
        if has_more {
            // Even a socket that can no longer be written is read to its end.
            self.wake_pump();
            return Poll::Pending;
        }
        end
    }

    /// Ready once nothing more can be sent.
    fn send(&mut self, cx: &mut Context<'_>, socket: &mut impl Socket) -> Poll<io::Result<()>> {
        std::task::ready!(self.session.unsent.poll_write_to(cx, socket))?;
        self.session.on_sent();
        if self.is_closing {
            return Pin::new(socket).poll_close(cx);
        }
        std::task::ready!(Pin::new(socket).poll_flush(cx))?;
        Poll::Pending
    }

    fn wake_pump(&mut self) {
        self.pump.take().into_iter().for_each(Waker::wake);
    }
}

/// The socket's task.
async fn run(shared: Arc<Mutex<Connection>>, mut socket: impl Socket) {
    let left = Arc::downgrade(&shared);
    poll_fn(move |cx| {
        let connection = &mut *lock(&shared);
        connection.pump(cx, &mut socket).map(|end| {
            connection.session.end(end.err().map_or(io::ErrorKind::ConnectionAborted, |why| why.kind()));
            connection.libp2p.wake_by_ref();
        })
    })
    .await;
    // Streams outlive their connection, and what they have not read may yet have to make way.
    poll_fn(|cx| left.upgrade().map_or(Poll::Ready(()), |left| lock(&left).session.poll_evicted(cx))).await;
}

pub struct Muxer {
    connection: Arc<Mutex<Connection>>,
    edge: Option<Arc<dyn Edge>>,
    close_timeout: Option<Pin<Box<Sleep>>>,
}

impl Muxer {
    pub fn start(socket: impl Socket, session: Session, edge: Option<Arc<dyn Edge>>) -> Muxer {
        let connection = Connection { session, is_closing: false, pump: None, libp2p: Waker::noop().clone() };
        let connection = Arc::new(Mutex::new(connection));
        tokio::spawn(run(connection.clone(), socket));
        Muxer { connection, edge, close_timeout: None }
    }

    /// The connection, which will wake this task with its news.
    fn watch(&self, cx: &Context<'_>) -> MutexGuard<'_, Connection> {
        let mut connection = lock(&self.connection);
        connection.libp2p.clone_from(cx.waker());
        connection
    }

    fn stream(&self, id: StreamId) -> Substream {
        let stream = Substream::new(Stream { connection: self.connection.clone(), id });
        match &self.edge {
            Some(edge) => edge.wrap(stream),
            None => stream,
        }
    }
}

impl Drop for Muxer {
    fn drop(&mut self) {
        let connection = &mut *lock(&self.connection);
        connection.session.end(io::ErrorKind::ConnectionAborted);
        connection.wake_pump();
    }
}

impl StreamMuxer for Muxer {
    type Substream = Substream;
    type Error = io::Error;

    fn poll_inbound(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<Substream>> {
        let id = self.watch(cx).session.inbound.pop_front();
        id.map_or(Poll::Pending, |id| Poll::Ready(Ok(self.stream(id))))
    }

    fn poll_outbound(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<Substream>> {
        let id = lock(&self.connection).session.open()?;
        Poll::Ready(Ok(self.stream(id)))
    }

    fn poll_close(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let timeout = self.close_timeout.get_or_insert_with(|| Box::pin(sleep(CLOSE_TIMEOUT)));
        if timeout.as_mut().poll(cx).is_ready() {
            return Poll::Ready(Err(io::ErrorKind::TimedOut.into()));
        }
        let mut connection = self.watch(cx);
        connection.is_closing = true;
        connection.wake_pump();
        connection.session.ended.map_or(Poll::Pending, |_| Poll::Ready(Ok(())))
    }

    fn poll(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<StreamMuxerEvent>> {
        self.watch(cx).session.ended.map_or(Poll::Pending, |why| Poll::Ready(Err(why.into())))
    }
}

struct Stream {
    connection: Arc<Mutex<Connection>>,
    id: StreamId,
}

impl Stream {
    /// All the frames that a task makes in one turn leave together, after it.
    fn with_session<T>(&self, act: impl FnOnce(&mut Session) -> T) -> T {
        let connection = &mut *lock(&self.connection);
        let before = connection.session.unsent.len();
        let outcome = act(&mut connection.session);
        if connection.session.unsent.len() > before {
            connection.wake_pump();
        }
        outcome
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        self.with_session(|session| session.release(self.id));
    }
}

impl AsyncRead for Stream {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context<'_>, out: &mut [u8]) -> Poll<io::Result<usize>> {
        self.with_session(|session| {
            session.read(self.id, out, cx.waker()).map(|read| match session.ended {
                // An ordinary end would say that the other side has closed it.
                Some(why @ io::ErrorKind::TimedOut) if read == 0 && !out.is_empty() => Err(why.into()),
                _ => Ok(read),
            })
        })
    }
}

impl AsyncWrite for Stream {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.with_session(|session| session.write(self.id, bytes, cx.waker()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_close(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.with_session(|session| session.close(self.id));
        Poll::Ready(Ok(()))
    }
}

fn lock(connection: &Mutex<Connection>) -> MutexGuard<'_, Connection> {
    connection.lock().expect("a connection does not outlive a panic in it")
}
