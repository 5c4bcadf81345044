//! Noise messages on a socket, each after its length as two bytes. An idle connection holds no buffer.

use std::cell::RefCell;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use futures::{AsyncRead, AsyncWrite};
use snow::TransportState;

use crate::budget::Share;
use crate::transport::Socket;
use crate::transport::queue::Queue;

const PREFIX_BYTES: usize = 2;
/// The most that a message adds to its payload: in a handshake, two keys and two tags.
const MOST_ADDED: usize = 96;
const MOST_PAYLOAD: usize = u16::MAX as usize - MOST_ADDED;

thread_local! {
    static SCRATCH: RefCell<Vec<u8>> = RefCell::new(vec![0; 64 << 10]);
}

type Outcome = Result<usize, snow::Error>;

/// The record that carries `plain`.
pub fn seal(plain: &[u8], encrypt: impl FnOnce(&[u8], &mut [u8]) -> Outcome) -> io::Result<Vec<u8>> {
    let mut record = vec![0; PREFIX_BYTES + plain.len() + MOST_ADDED];
    let length = encrypt(plain, &mut record[PREFIX_BYTES..]).map_err(io::Error::other)?;
    record[..PREFIX_BYTES].copy_from_slice(&(length as u16).to_be_bytes());
    record.truncate(PREFIX_BYTES + length);
    Ok(record)
}

/// What a record carries.
pub fn open(sealed: &[u8], decrypt: impl FnOnce(&[u8], &mut [u8]) -> Outcome) -> io::Result<Vec<u8>> {
    let mut plain = vec![0; sealed.len()];
    let length = decrypt(sealed, &mut plain).map_err(io::Error::other)?;
    plain.truncate(length);
    Ok(plain)
}

/// Cuts what a socket brings into records.
#[derive(Default)]
pub struct Reader(Queue);

impl Reader {
    /// Waits until there is a whole record to take, or the socket has ended.
    pub fn poll_record(
        &mut self,
        cx: &mut Context<'_>,
        socket: &mut impl Socket,
        most_bytes: usize,
    ) -> Poll<io::Result<()>> {
        SCRATCH.with_borrow_mut(|scratch| {
            while self.whole().is_none() {
                if self.0.len() > most_bytes {
                    return Poll::Ready(Err(io::ErrorKind::InvalidData.into()));
                }
                self.0.tidy();
                match ready!(Pin::new(&mut *socket).poll_read(cx, scratch))? {
                    0 => break,
                    read => self.0.push(&scratch[..read]),
                }
            }
            Poll::Ready(Ok(()))
        })
    }

    pub fn take(&mut self) -> Option<&[u8]> {
        let bytes = self.whole()?;
        Some(&self.0.take(bytes)[PREFIX_BYTES..])
    }

    fn whole(&self) -> Option<usize> {
        let bytes = PREFIX_BYTES + usize::from(u16::from_be_bytes(*self.0.first_chunk()?));
        (self.0.len() >= bytes).then_some(bytes)
    }
}

/// An encrypted socket. Each write is one record.
pub struct Secured<S>(Box<Parts<S>>);

struct Parts<S> {
    socket: S,
    cipher: TransportState,
    reader: Reader,
    unread: Queue,
    unsent: Queue,
    share: Share,
}

impl<S: Socket> Secured<S> {
    pub fn new(socket: S, cipher: TransportState, reader: Reader) -> Secured<S> {
        Secured(Box::new(Parts {
            socket,
            cipher,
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
        let Parts { socket, cipher, reader, unread, .. } = &mut *self.0;
        if !unread.is_empty() {
            return Poll::Ready(Ok(unread.read(out)));
        }
        if reader.poll_record(cx, socket, usize::MAX)?.is_pending() {
            return self.wait(cx);
        }
        let Some(record) = reader.take() else { return Poll::Ready(Ok(0)) };
        let read = if record.len() <= out.len() {
            cipher.read_message(record, out).map_err(io::Error::other)?
        } else {
            *unread = open(record, |sealed, plain| cipher.read_message(sealed, plain))?.into();
            unread.read(out)
        };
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
        self.0.unsent = seal(plain, |plain, sealed| self.0.cipher.write_message(plain, sealed))?.into();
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
