//! Sends all the frames that are ready in one Noise message and one system call.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};

use futures::{AsyncRead, AsyncWrite};

/// Puts off flushing until the next read. Yamux flushes after every frame, but reads only when it has no
/// more to write, and always does before it sleeps; so nothing waits any longer for this.
pub struct Corked<S> {
    socket: S,
    unflushed: bool,
}

/// Yamux pings every 10 s, only to size its windows, which was a sixth of all writes in a large swarm. Pings
/// and their answers therefore wait for other traffic. The longer round trip lets a busy window grow sooner.
fn is_ping(write: &[u8]) -> bool {
    matches!(write, [0, 2, 0, 1 | 2, 0, 0, 0, 0, _, _, _, _])
}

impl<S> Corked<S> {
    pub fn new(socket: S) -> Corked<S> {
        Corked { socket, unflushed: false }
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncRead for Corked<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut [u8],
    ) -> Poll<io::Result<usize>> {
        if self.unflushed {
            self.unflushed = Pin::new(&mut self.socket).poll_flush(cx)?.is_pending();
        }
        Pin::new(&mut self.socket).poll_read(cx, buffer)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Corked<S> {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.unflushed |= !is_ping(bytes);
        Pin::new(&mut self.socket).poll_write(cx, bytes)
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_close(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_close(cx)
    }
}
