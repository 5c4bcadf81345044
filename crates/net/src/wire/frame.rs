//! What a stream carries: frames in postcard, each after its length as four bytes.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use futures::{AsyncRead, AsyncWrite};
use relay_model::{ModelInfo, ShortFloat};
use relay_protocol::{Kind, MAX_FRAME_BYTES, Message};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::coding;
use super::dial_limit::Cause;
use crate::members::Comparison;
use crate::{Edge, Removal};

const PREFIX_BYTES: usize = 4;

/// A connection that has this much waiting to be written is dropped, since the other side is evidently not reading. If others
/// have caused most of it, only their frames are.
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
    /// The founder has removed a member.
    Removal(Box<Removal>),
    /// The rest of its bytes are another frame, [made smaller](coding). That one is read in its place.
    Coded,
    /// Removals are compared again, on a connection that has outlasted a sleep.
    Compare(Box<Comparison>),
    /// What is read in the place of a frame or a message that only a later build knows. It is never sent, and stays the last.
    #[serde(skip)]
    Unknown,
}

impl Frame {
    /// Enough for most, so that a frame of rows is not moved as it grows.
    fn likely_bytes(&self) -> usize {
        512 + match self {
            Frame::Message(Message::Inputs { rows, .. } | Message::Outputs { rows, .. }) => {
                size_of_val(&rows.prefixes[..]) + size_of::<ShortFloat>() * rows.values.len()
            }
            _ => 0,
        }
    }

    /// Whether it has rows that are more than token ids.
    fn has_activations(&self) -> bool {
        let Frame::Message(Message::Inputs { rows, .. } | Message::Outputs { rows, .. }) = self else {
            return false;
        };
        rows.values.len() > rows.prefixes.len()
    }

    /// Its bytes, after room for their length.
    fn to_bytes(&self) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::with_capacity(self.likely_bytes());
        bytes.extend([0; PREFIX_BYTES]);
        postcard::to_extend(self, bytes).map_err(io::Error::other)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Hello {
    /// `None` from someone who only asks which model the swarm runs.
    pub model: Option<ModelInfo>,
    /// Where a peer listens. Clients do not.
    pub listens: Option<SocketAddr>,
    /// From the side that was dialed: the port that the call came from.
    pub caller_port: Option<u16>,
    /// It may be sent [`Frame::Coded`].
    #[serde(default)]
    pub reads_coded: bool,
}

/// A message's weight on the [`Edge`], and its kind.
type Charge = (u32, Kind);

type Waiting = (Vec<u8>, Option<Charge>, Cause);

/// Frames on their way out.
#[derive(Default)]
pub struct Outbox {
    frames: VecDeque<Waiting>,
    /// How many bytes of the first frame have been written.
    written: usize,
    /// The memory that the frames take.
    pub(super) bytes: usize,
    unflushed: bool,
    /// Whether rows are coded as they are pushed.
    pub(super) codes: bool,
    /// The bytes that have lately been pushed, before any coding and after.
    pushed: [f32; 2],
}

impl Outbox {
    /// Says how many bytes the frame takes.
    pub fn push(&mut self, frame: &Frame, weight: Option<u32>) -> io::Result<usize> {
        self.push_for(Cause::Own, frame, weight)
    }

    pub(super) fn push_for(&mut self, cause: Cause, frame: &Frame, weight: Option<u32>) -> io::Result<usize> {
        let mut bytes = frame.to_bytes()?;
        self.pushed[0] += checked(bytes.len() - PREFIX_BYTES)? as f32;
        if self.codes && frame.has_activations() {
            bytes = coding::code(&bytes[PREFIX_BYTES..], Frame::Coded.to_bytes()?).unwrap_or(bytes);
        }
        let length = bytes.len() - PREFIX_BYTES;
        self.pushed[1] += length as f32;
        bytes[..PREFIX_BYTES].copy_from_slice(&(length as u32).to_le_bytes());
        if !self.frames.is_empty() {
            // It will have to wait, perhaps with many more.
            bytes.shrink_to_fit();
        }
        if self.bytes + held_by(&bytes) > MOST_QUEUED_BYTES && !self.shed() {
            return Err(io::Error::other("the other side does not read"));
        }
        self.bytes += held_by(&bytes);
        self.unflushed = true;
        let kind = if let Frame::Message(message) = frame { message.kind() } else { Kind::Control };
        self.frames.push_back((bytes, weight.map(|weight| (weight, kind)), cause));
        Ok(PREFIX_BYTES + length)
    }

    /// How many bytes of frames each byte that was lately sent has stood for. Each call halves the weight of those so far.
    pub(super) fn take_coding_gain(&mut self) -> f32 {
        let [before, after] = self.pushed.map(|bytes| bytes.max(1.0));
        self.pushed = [before / 2.0, after / 2.0];
        before / after
    }

    /// Frees a quarter or more, by dropping all the frames of those who have caused the most. It does nothing, and says so, if
    /// over three quarters are the node's own.
    pub(super) fn shed(&mut self) -> bool {
        let begun = usize::from(self.written > 0);
        let mut by_cause = FxHashMap::<Cause, usize>::default();
        for (frame, _, cause) in self.frames.iter().skip(begun) {
            *by_cause.entry(*cause).or_default() += held_by(frame);
        }
        let mut largest_first = Vec::from_iter(by_cause.clone());
        largest_first.sort_unstable_by_key(|&(_, bytes)| std::cmp::Reverse(bytes));
        let mut freed = 0;
        for (cause, bytes) in largest_first.into_iter().filter(|&(cause, _)| cause != Cause::Own) {
            by_cause.remove(&cause);
            freed += bytes;
            if 4 * freed >= self.bytes {
                let frames = std::mem::take(&mut self.frames).into_iter().enumerate();
                let kept = frames.filter(|(at, (.., cause))| *at < begun || by_cause.contains_key(cause));
                self.frames = kept.map(|(_, frame)| frame).collect();
                self.frames.shrink_to_fit();
                self.bytes -= freed;
                return true;
            }
        }
        false
    }

    /// Who has caused each frame, and the memory that it takes.
    pub(super) fn causes(&self) -> impl Iterator<Item = (Cause, usize)> {
        self.frames.iter().map(|(frame, _, cause)| (*cause, held_by(frame)))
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
        while let Some((frame, charge, _)) = self.frames.front() {
            if let (Some(edge), Some((weight, kind))) = (edge, *charge) {
                edge.charge(weight, kind);
            }
            match ready!(Pin::new(&mut *stream).poll_write(cx, &frame[self.written..]))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                written => self.written += written,
            }
            if self.written == frame.len() {
                (self.bytes, self.written) = (self.bytes - held_by(frame), 0);
                self.frames.pop_front();
            }
        }
        self.frames.shrink_to(16);
        ready!(Pin::new(stream).poll_flush(cx))?;
        self.unflushed = false;
        Poll::Ready(Ok(()))
    }
}

/// With its place in a queue that may be half empty.
fn held_by(frame: &Vec<u8>) -> usize {
    frame.capacity() + 2 * size_of::<Waiting>()
}

/// Bytes read that do not yet make a frame. It grows only as bytes arrive, whatever a length claims.
#[derive(Default)]
pub struct Inbox {
    bytes: Vec<u8>,
    /// How many of those bytes have been decoded.
    taken: usize,
}

impl Inbox {
    /// The memory that it takes.
    pub(super) fn held(&self) -> usize {
        self.bytes.capacity()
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
            // Most connections are idle, and one large frame must not cost them memory for good.
            self.bytes.shrink_to((2 * self.bytes.len()).max(1024));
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
    let mut frame = parse(body)?;
    if let Frame::Coded = frame {
        let restored = coding::restore(&body[1..]).ok_or_else(|| invalid("a malformed coded frame"))?;
        frame = parse(&restored[..checked(restored.len())?])?;
    }
    if let Frame::Coded = frame {
        return Err(invalid("a frame that is coded twice"));
    }
    Ok(Some((frame, PREFIX_BYTES + body.len())))
}

fn parse(body: &[u8]) -> io::Result<Frame> {
    let frame =
        relay_protocol::decode(body).map_err(|error| invalid(format!("a malformed frame ({error})")))?;
    Ok(frame.unwrap_or(Frame::Unknown))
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
        outbox
            .greet(&Hello {
                model: None,
                listens: "127.0.0.1:9".parse().ok(),
                caller_port: None,
                reads_coded: false,
            })
            .unwrap();
        assert!(outbox.poll_write(&mut Context::from_waker(Waker::noop()), &mut bytes, None).is_ready());

        for piece in 1..=bytes.len() {
            let (frames, end) = read_in_pieces(&bytes, piece);
            assert!(matches!(frames[..], [Frame::Hello(_), Frame::Bye]));
            assert_eq!(end.kind(), io::ErrorKind::UnexpectedEof);
        }
    }

    #[test]
    fn small_frames_that_wait_are_counted_by_the_memory_that_they_take() {
        let mut outbox = Outbox::default();
        while outbox.push(&Frame::Bye, None).is_ok() {}
        let held: usize = outbox.frames.iter().map(|entry| size_of_val(entry) + entry.0.capacity()).sum();
        assert!(held <= MOST_QUEUED_BYTES);
    }

    #[test]
    fn one_byte_does_not_keep_the_memory_of_a_large_frame() {
        let large = postcard::to_stdvec(&Frame::Message(Message::Filler(vec![0; 1_000_000]))).unwrap();
        let mut bytes = &[&(large.len() as u32).to_le_bytes()[..], &large, &[1]].concat()[..];
        let (mut inbox, cx) = (Inbox::default(), &mut Context::from_waker(Waker::noop()));
        while let Poll::Ready(Ok(_)) = inbox.poll_frame(cx, &mut bytes, &mut [0; 4096]) {}
        assert!(inbox.bytes == [1] && inbox.held() <= 1024);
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
