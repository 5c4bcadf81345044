//! What a stream carries: frames in postcard, each after its length as four bytes.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use futures::{AsyncRead, AsyncWrite};
use relay_model::ModelInfo;
use relay_protocol::{Kind, MAX_FRAME_BYTES, Message};
use serde::{Deserialize, Serialize};

use crate::Edge;

const PREFIX_BYTES: usize = 4;

/// A connection that has this much waiting to be written is dropped, since the other side is evidently not reading.
const MOST_QUEUED_BYTES: usize = 64 * MAX_FRAME_BYTES;

#[derive(Debug, Serialize, Deserialize)]
pub enum Frame {
    /// The first frame that each side sends.
    Hello(Box<Hello>),
    Message(Message),
    /// The last frame that each side sends. A stream that ends without it is broken.
    Bye,
    /// A sign of life, on a connection that carries circuits. It says where the sender sees the receiver.
    Heartbeat(SocketAddr),
    /// Seconds since 1970, by the clock of the side that was dialed.
    Date(u64),
    /// Has no meaning, and only keeps TCP from idling. See [`KeepWarm`](crate::KeepWarm).
    Filler,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Hello {
    /// `None` from someone who only asks which model the swarm runs.
    pub model: Option<ModelInfo>,
    /// Where a peer listens. Clients do not.
    pub listens: Option<SocketAddr>,
}

/// A message's weight on the [`Edge`], and its kind.
type Charge = (u32, Kind);

/// Frames on their way out.
#[derive(Default)]
pub struct Outbox {
    frames: VecDeque<(Vec<u8>, Option<Charge>)>,
    /// How many bytes of the first frame have been written.
    written: usize,
    pub(super) bytes: usize,
    unflushed: bool,
}

impl Outbox {
    /// Says how many bytes the frame takes.
    pub fn push(&mut self, frame: &Frame, weight: Option<u32>) -> io::Result<usize> {
        let mut bytes = Vec::with_capacity(512);
        bytes.extend([0; PREFIX_BYTES]);
        let mut bytes = postcard::to_extend(frame, bytes).map_err(io::Error::other)?;
        let length = checked(bytes.len() - PREFIX_BYTES)?;
        bytes[..PREFIX_BYTES].copy_from_slice(&(length as u32).to_le_bytes());
        if self.bytes + bytes.len() > MOST_QUEUED_BYTES {
            return Err(io::Error::other("the other side does not read"));
        }
        self.bytes += bytes.len();
        self.unflushed = true;
        let kind = if let Frame::Message(message) = frame { message.kind() } else { Kind::Control };
        self.frames.push_back((bytes, weight.map(|weight| (weight, kind))));
        Ok(PREFIX_BYTES + length)
    }

    /// Puts the frames of `later`, of which nothing has been written, behind its own.
    pub fn append(&mut self, mut later: Outbox) {
        self.frames.append(&mut later.frames);
        self.bytes += later.bytes;
        self.unflushed |= later.unflushed;
    }

    pub fn is_flushed(&self) -> bool {
        !self.unflushed
    }

    /// Puts a hello before all else. Nothing may have been written yet.
    pub fn greet(&mut self, hello: &Hello) -> io::Result<()> {
        self.push(&Frame::Hello(Box::new(hello.clone())), None)?;
        self.frames.rotate_right(1);
        Ok(())
    }

    pub fn poll_write(
        &mut self,
        cx: &mut Context<'_>,
        stream: &mut (impl AsyncWrite + Unpin),
        edge: Option<&dyn Edge>,
    ) -> Poll<io::Result<()>> {
        if !self.unflushed {
            return Poll::Ready(Ok(()));
        }
        while let Some((frame, charge)) = self.frames.front() {
            if let (Some(edge), Some((weight, kind))) = (edge, *charge) {
                edge.charge(weight, kind);
            }
            match ready!(Pin::new(&mut *stream).poll_write(cx, &frame[self.written..]))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                written => self.written += written,
            }
            if self.written == frame.len() {
                self.bytes -= std::mem::take(&mut self.written);
                self.frames.pop_front();
            }
        }
        ready!(Pin::new(stream).poll_flush(cx))?;
        self.unflushed = false;
        Poll::Ready(Ok(()))
    }
}

/// Bytes read that do not yet make a frame. It grows only as bytes arrive, whatever a length claims.
#[derive(Default)]
pub struct Inbox {
    bytes: Vec<u8>,
    /// How many of those bytes have been decoded.
    taken: usize,
}

impl Inbox {
    pub(super) fn len(&self) -> usize {
        self.bytes.len()
    }

    pub fn poll_frame(
        &mut self,
        cx: &mut Context<'_>,
        stream: &mut (impl AsyncRead + Unpin),
        scratch: &mut [u8],
    ) -> Poll<io::Result<Frame>> {
        loop {
            if let Some((frame, length)) = decode(&self.bytes[self.taken..])? {
                self.taken += length;
                return Poll::Ready(Ok(frame));
            }
            self.bytes.drain(..std::mem::take(&mut self.taken));
            if self.bytes.is_empty() {
                // Most connections are idle, and one large frame must not cost them memory for good.
                self.bytes.shrink_to(1024);
            }
            match ready!(Pin::new(&mut *stream).poll_read(cx, scratch))? {
                0 => return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into())),
                // Most frames come whole, and are spared the copy.
                read if self.bytes.is_empty() => match decode(&scratch[..read])? {
                    Some((frame, length)) => {
                        self.bytes.extend_from_slice(&scratch[length..read]);
                        return Poll::Ready(Ok(frame));
                    }
                    None => self.bytes.extend_from_slice(&scratch[..read]),
                },
                read => self.bytes.extend_from_slice(&scratch[..read]),
            }
        }
    }
}

/// The frame that `bytes` begin with and its length, if it is whole.
fn decode(bytes: &[u8]) -> io::Result<Option<(Frame, usize)>> {
    let Some((prefix, rest)) = bytes.split_first_chunk() else { return Ok(None) };
    let Some(body) = rest.get(..checked(u32::from_le_bytes(*prefix) as usize)?) else { return Ok(None) };
    let frame =
        postcard::from_bytes(body).map_err(|error| invalid(format!("a malformed frame ({error})")))?;
    Ok(Some((frame, PREFIX_BYTES + body.len())))
}

/// An error that is the other side's fault.
pub fn invalid(what: impl Into<String>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, what.into())
}

fn checked(length: usize) -> io::Result<usize> {
    if length > MAX_FRAME_BYTES {
        return Err(invalid(format!("a frame of {length} bytes exceeds the limit of {MAX_FRAME_BYTES}")));
    }
    Ok(length)
}

#[cfg(test)]
mod tests {
    use std::task::Waker;

    use super::*;

    /// Reads three bytes at a time, until the first error.
    fn read_all(bytes: &[u8]) -> (Vec<Frame>, io::Error) {
        read_in_pieces(bytes, 3)
    }

    fn read_in_pieces(mut bytes: &[u8], piece: usize) -> (Vec<Frame>, io::Error) {
        let (mut inbox, mut frames) = (Inbox::default(), Vec::new());
        loop {
            match inbox.poll_frame(&mut Context::from_waker(Waker::noop()), &mut bytes, &mut vec![0; piece]) {
                Poll::Ready(Ok(frame)) => frames.push(frame),
                Poll::Ready(Err(error)) => return (frames, error),
                Poll::Pending => unreachable!("a slice is always ready"),
            }
        }
    }

    #[test]
    fn frames_survive_any_splitting_and_the_hello_goes_first() {
        let (mut outbox, mut bytes) = (Outbox::default(), Vec::new());
        outbox.push(&Frame::Bye, None).unwrap();
        outbox.greet(&Hello { model: None, listens: "127.0.0.1:9".parse().ok() }).unwrap();
        assert!(outbox.poll_write(&mut Context::from_waker(Waker::noop()), &mut bytes, None).is_ready());

        for piece in 1..=bytes.len() {
            let (frames, end) = read_in_pieces(&bytes, piece);
            assert!(matches!(frames[..], [Frame::Hello(_), Frame::Bye]));
            assert_eq!(end.kind(), io::ErrorKind::UnexpectedEof);
        }
    }

    #[test]
    fn an_oversized_frame_is_refused_by_its_length_alone() {
        assert!(read_all(&u32::MAX.to_le_bytes()).1.to_string().contains("exceeds the limit"));
    }

    #[test]
    fn noise_never_panics() {
        use rand::{RngExt, SeedableRng};
        let mut rng = rand::rngs::StdRng::seed_from_u64(1);
        for _ in 0..20_000 {
            let length = rng.random_range(0..80);
            let mut bytes = vec![length + 1, 0, 0, 0, 1];
            bytes.extend((0..length).map(|_| rng.random::<u8>() >> rng.random_range(0..8)));
            read_all(&bytes);
        }
    }
}
