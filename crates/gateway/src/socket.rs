//! A caller's socket, which tells when its caller has gone or has stopped reading.
//!
//! hyper notices neither. It has no time-out for writing, and it stops reading as soon as any byte follows a request.

use std::io::{self, ErrorKind, IoSlice};
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, Interest, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::{Sleep, sleep, timeout};
use tokio_util::sync::CancellationToken;

/// A caller who takes nothing for this long loses its connection, and with it its chain and its part of the budget.
pub const WRITE_TIMEOUT: Duration = Duration::from_secs(120);
/// How often the socket is looked at while it has unread input.
const LOOK_EVERY: Duration = Duration::from_millis(250);
/// After so many looks in a row with no read between them, the input cannot be the present request's.
const LOOKS_UNTIL_IGNORED: u32 = 4;
/// With this much unread the receive window may close, and word of a hang-up would wait behind the rest for ever.
const MOST_UNREAD_BYTES: usize = 16 << 10;
/// After the last answer, a caller who is silent for this long has sent all of its request.
const LINGERING_SILENCE: Duration = Duration::from_secs(1);
/// As in nginx.
const LONGEST_LINGERING: Duration = Duration::from_secs(30);

pub struct Socket {
    stream: TcpStream,
    was_read: AtomicBool,
    is_discarding: AtomicBool,
    resets: AtomicBool,
}

/// What [`Socket::watch`] has seen.
pub enum Seen {
    HangUp,
    /// Much has been sent ahead of an answer. It is discarded from now on, so that answer must be the connection's last.
    Backlog,
}

/// The socket as hyper uses it.
pub struct Io<'a> {
    socket: &'a Socket,
    /// Runs while a write waits.
    timeout: Option<Pin<Box<Sleep>>>,
}

impl Socket {
    pub fn new(stream: TcpStream) -> Socket {
        // A token must not wait for the one before it to be acknowledged.
        let _ = stream.set_nodelay(true);
        Socket { stream, was_read: false.into(), is_discarding: false.into(), resets: false.into() }
    }

    pub fn io(&self) -> Io<'_> {
        Io { socket: self, timeout: None }
    }

    /// To be polled beside the connection, and after it.
    pub async fn watch(&self) -> Seen {
        let mut looks = 0;
        while self.stream.ready(Interest::READABLE).await.is_ok_and(|ready| !ready.is_read_closed()) {
            if self.is_discarding.load(Relaxed) {
                let _ = self.stream.try_read(&mut [0; MOST_UNREAD_BYTES]);
                tokio::task::yield_now().await;
                continue;
            }
            looks = if self.was_read.swap(false, Relaxed) { 0 } else { looks + 1 };
            if looks >= LOOKS_UNTIL_IGNORED && self.has_backlog() {
                self.is_discarding.store(true, Relaxed);
                return Seen::Backlog;
            }
            sleep(LOOK_EVERY).await;
        }
        Seen::HangUp
    }

    /// While this is set, the connection ends with a reset, even if the process is killed.
    pub fn set_resets(&self, resets: bool) {
        if self.resets.swap(resets, Relaxed) != resets {
            let _ = SockRef::from(&self.stream).set_linger(resets.then_some(Duration::ZERO));
        }
    }

    /// Says that nothing more will come, and discards what is still being sent. Unread input would reset the connection, and a
    /// caller who writes a whole request before it reads would never see why that was refused.
    pub async fn close(mut self, stopping: &CancellationToken) {
        if self.resets.load(Relaxed) || self.stream.shutdown().await.is_err() {
            return;
        }
        let discard = async {
            let mut bytes = vec![0; MOST_UNREAD_BYTES];
            while let Ok(Ok(1..)) = timeout(LINGERING_SILENCE, self.stream.read(&mut bytes)).await {}
        };
        stopping.run_until_cancelled(timeout(LONGEST_LINGERING, discard)).await;
    }

    fn has_backlog(&self) -> bool {
        let (mut bytes, mut cx) = ([0; MOST_UNREAD_BYTES], Context::from_waker(std::task::Waker::noop()));
        let peeked = std::pin::pin!(self.stream.peek(&mut bytes)).poll(&mut cx);
        matches!(peeked, Poll::Ready(Ok(MOST_UNREAD_BYTES)))
    }
}

impl AsyncRead for Io<'_> {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Socket { stream, was_read, is_discarding, .. } = self.socket;
        was_read.store(true, Relaxed);
        while !is_discarding.load(Relaxed) {
            ready!(stream.poll_read_ready(cx))?;
            match stream.try_read_buf(buffer) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                read => return Poll::Ready(read.map(drop)),
            }
        }
        Poll::Pending
    }
}

impl AsyncWrite for Io<'_> {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        pieces: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        while self.socket.stream.poll_write_ready(cx)?.is_ready() {
            match self.socket.stream.try_write_vectored(pieces) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                written => {
                    self.timeout = None;
                    return Poll::Ready(written);
                }
            }
        }
        ready!(self.timeout.get_or_insert_with(|| Box::pin(sleep(WRITE_TIMEOUT))).as_mut().poll(cx));
        Poll::Ready(Err(ErrorKind::TimedOut.into()))
    }

    /// Otherwise hyper would copy a whole answer into a buffer of its own, which is charged to nobody.
    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    /// [`Socket::close`] does that.
    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}
