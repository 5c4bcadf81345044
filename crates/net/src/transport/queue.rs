//! Bytes that wait their turn.

use std::io;
use std::ops::Deref;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use futures::AsyncWrite;

/// It gives its memory back whenever it runs empty. Most connections are idle, and the allocator's latest
/// block is in the CPU's cache, where a connection's own buffer would not be.
#[derive(Default)]
pub struct Queue {
    bytes: Vec<u8>,
    taken: usize,
}

impl Queue {
    pub fn push(&mut self, bytes: &[u8]) {
        self.bytes.extend_from_slice(bytes);
    }

    pub fn reserve(&mut self, count: usize) {
        self.bytes.reserve(count);
    }

    /// The first `count` bytes. Their memory stays until [`Queue::tidy`].
    pub fn take(&mut self, count: usize) -> &[u8] {
        self.taken += count;
        &self.bytes[self.taken - count..self.taken]
    }

    pub fn tidy(&mut self) {
        if self.is_empty() {
            *self = Queue::default();
        } else if self.taken > self.len() {
            *self = self.to_vec().into();
        }
    }

    /// The memory that it takes, which may be several times its length.
    pub fn held(&self) -> usize {
        self.bytes.capacity()
    }

    /// Moves as many as fit into `out`.
    pub fn read(&mut self, out: &mut [u8]) -> usize {
        let count = self.len().min(out.len());
        out[..count].copy_from_slice(self.take(count));
        self.tidy();
        count
    }

    /// Ready once `socket` has taken them all.
    pub fn poll_write_to(
        &mut self,
        cx: &mut Context<'_>,
        socket: &mut (impl AsyncWrite + Unpin),
    ) -> Poll<io::Result<()>> {
        while !self.is_empty() {
            match ready!(Pin::new(&mut *socket).poll_write(cx, self))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                written => self.taken += written,
            }
            self.tidy();
        }
        Poll::Ready(Ok(()))
    }
}

impl Deref for Queue {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.bytes[self.taken..]
    }
}

impl From<Vec<u8>> for Queue {
    fn from(bytes: Vec<u8>) -> Queue {
        Queue { bytes, taken: 0 }
    }
}
