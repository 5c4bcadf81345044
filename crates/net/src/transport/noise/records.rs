//! Noise messages on a socket, each after its length as two bytes. An idle connection holds no buffer.

use std::cell::RefCell;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use futures::{AsyncRead, AsyncWrite};

use super::cipher::{Cipher, TAG_BYTES};
use crate::budget::Share;
use crate::transport::Socket;
use crate::transport::queue::Queue;

const PREFIX_BYTES: usize = 2;
const MOST_PAYLOAD: usize = u16::MAX as usize - TAG_BYTES;

thread_local! {
    static SCRATCH: RefCell<Vec<u8>> = RefCell::new(vec![0; 64 << 10]);
}

/// The start of a record of so many bytes, with room for them.
pub fn begin_record(bytes: usize) -> Vec<u8> {
    let mut record = Vec::with_capacity(PREFIX_BYTES + bytes);
    record.extend((bytes as u16).to_be_bytes());
    record
}

/// Cuts what a socket brings into records.
#[derive(Default)]
pub struct Reader(Queue);

impl Reader {
    /// Waits for a whole record, and lends it to `open`. `None` if the socket has ended.
    pub fn poll_record<T>(
        &mut self,
        cx: &mut Context<'_>,
        socket: &mut impl Socket,
        most_bytes: usize,
        open: impl FnOnce(&[u8]) -> io::Result<T>,
    ) -> Poll<io::Result<Option<T>>> {
        SCRATCH.with_borrow_mut(|scratch| {
            let record = loop {
                if let Some(bytes) = whole(&self.0) {
                    break self.0.take(bytes);
                } else if self.0.len() > most_bytes {
                    return Poll::Ready(Err(io::ErrorKind::InvalidData.into()));
                }
                self.0.tidy();
                let read = ready!(Pin::new(&mut *socket).poll_read(cx, scratch))?;
                if read == 0 {
                    return Poll::Ready(Ok(None));
                }
                // Most records come whole, and are spared the copy.
                let spared = whole(&scratch[..read]).filter(|_| self.0.is_empty());
                self.0.push(&scratch[spared.unwrap_or(0)..read]);
                if let Some(bytes) = spared {
                    break &scratch[..bytes];
                }
            };
            Poll::Ready(open(&record[PREFIX_BYTES..]).map(Some))
        })
    }
}

/// The length of the record that `bytes` begin with, if they have all of it.
fn whole(bytes: &[u8]) -> Option<usize> {
    let length = PREFIX_BYTES + usize::from(u16::from_be_bytes(*bytes.first_chunk()?));
    (bytes.len() >= length).then_some(length)
}

/// An encrypted socket. Each write is one record.
pub struct Secured<S>(Box<Parts<S>>);

struct Parts<S> {
    socket: S,
    outgoing: Cipher,
    incoming: Cipher,
    reader: Reader,
    unread: Queue,
    unsent: Queue,
    share: Share,
}

impl<S: Socket> Secured<S> {
    pub fn new(socket: S, [outgoing, incoming]: [Cipher; 2], reader: Reader) -> Secured<S> {
        Secured(Box::new(Parts {
            socket,
            outgoing,
            incoming,
            reader,
            unread: Queue::default(),
            unsent: Queue::default(),
            share: Share::default(),
        }))
    }

    pub fn counted_in(mut self, share: Share) -> Secured<S> {
        self.0.share = share;
        self
    }

    /// Buffers are kept only while the socket makes them wait, so they are counted then.
    fn wait<T>(&mut self, cx: &Context<'_>) -> Poll<io::Result<T>> {
        let Parts { reader, unread, unsent, share, .. } = &mut *self.0;
        share.set(reader.0.held() + unread.held() + unsent.held());
        share.poll_evicted(cx).map(|()| Err(io::ErrorKind::OutOfMemory.into()))
    }

    fn poll_send(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let Parts { socket, unsent, .. } = &mut *self.0;
        let Poll::Ready(sent) = unsent.poll_write_to(cx, socket) else { return self.wait(cx) };
        Poll::Ready(sent)
    }
}

impl<S: Socket> AsyncRead for Secured<S> {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context<'_>, out: &mut [u8]) -> Poll<io::Result<usize>> {
        let Parts { socket, incoming, reader, unread, .. } = &mut *self.0;
        if !unread.is_empty() {
            return Poll::Ready(Ok(unread.read(out)));
        }
        let open = |sealed: &[u8]| {
            let length = sealed.len().checked_sub(TAG_BYTES).ok_or(io::ErrorKind::InvalidData)?;
            if let Some(plain) = out.get_mut(..length) {
                return incoming.open(sealed, plain).map(|()| length);
            }
            let mut plain = vec![0; length];
            incoming.open(sealed, &mut plain)?;
            *unread = plain.into();
            Ok(unread.read(out))
        };
        let Poll::Ready(read) = reader.poll_record(cx, socket, usize::MAX, open)? else {
            return self.wait(cx);
        };
        let Some(read) = read else { return Poll::Ready(Ok(0)) };
        if read == 0 && unread.is_empty() {
            // An empty record is not the end, and a flood of them must not keep the thread.
            cx.waker().wake_by_ref();
            return Poll::Pending;
        }
        Poll::Ready(Ok(read))
    }
}

impl<S: Socket> AsyncWrite for Secured<S> {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, plain: &[u8]) -> Poll<io::Result<usize>> {
        ready!(self.poll_send(cx))?;
        let plain = &plain[..plain.len().min(MOST_PAYLOAD)];
        let mut record = begin_record(plain.len() + TAG_BYTES);
        self.0.outgoing.seal(plain, &mut record)?;
        self.0.unsent = record.into();
        Poll::Ready(Ok(plain.len()))
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_send(cx))?;
        Pin::new(&mut self.0.socket).poll_flush(cx)
    }

    fn poll_close(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_send(cx))?;
        Pin::new(&mut self.0.socket).poll_close(cx)
    }
}
