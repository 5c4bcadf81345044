//! A stream that stamps what is written to it, and holds back what it reads.

use std::io;
use std::pin::Pin;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, ready};

use futures::{AsyncRead, AsyncWrite};

use super::arrivals::{Arrivals, Inlet};
use super::departures::Departures;
use super::hold::Cargo;
use super::packet::{Header, Packet};
use super::{Place, lock, now};
use relay_lab::link::Passage;

/// Like TCP's window: with this many true bytes unread, it takes no more from the socket.
const WINDOW: usize = 16 << 20;

pub struct EdgeStream<S> {
    real: S,
    departures: Arc<Departures>,
    /// The packet being written, and how much of it has been.
    outgoing: (Vec<u8>, usize),
    closed: bool,
    arrivals: Arc<Arrivals>,
    inlet: Arc<Mutex<Inlet>>,
    incoming: Incoming,
    /// Known from its first packet.
    remote: Option<Place>,
    unread: usize,
    /// How much of the first arrived body has been read.
    offset: usize,
}

/// The part being read from the socket, and how much of it has been.
enum Incoming {
    Header([u8; Header::BYTES], usize),
    Body(Packet, usize),
    Ended,
}

impl Incoming {
    const NEXT: Incoming = Incoming::Header([0; Header::BYTES], 0);
}

impl<S: AsyncRead + AsyncWrite + Unpin> EdgeStream<S> {
    pub fn new(real: S, departures: Arc<Departures>, arrivals: Arc<Arrivals>) -> Self {
        EdgeStream {
            real,
            departures,
            outgoing: (Vec::new(), 0),
            closed: false,
            arrivals,
            inlet: Arc::default(),
            incoming: Incoming::NEXT,
            remote: None,
            unread: 0,
            offset: 0,
        }
    }

    fn stamp(&mut self, body: &[u8], (charged, cargo): (u32, Cargo)) {
        let header = self.departures.depart(body.len() as u32, charged, cargo);
        self.outgoing = (self.departures.framing.write(header, body), 0);
    }

    fn poll_send(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let (packet, written) = &mut self.outgoing;
        while *written < packet.len() {
            match ready!(Pin::new(&mut self.real).poll_write(cx, &packet[*written..]))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                more => *written += more,
            }
        }
        self.outgoing = (Vec::new(), 0);
        Poll::Ready(Ok(()))
    }

    /// Moves all that the socket has into [`Arrivals`].
    fn take_in(&mut self, cx: &mut Context<'_>) {
        while self.unread < WINDOW {
            let (part, filled) = match &mut self.incoming {
                Incoming::Header(bytes, filled) => (&mut bytes[..], filled),
                Incoming::Body(packet, filled) => (&mut packet.body[..], filled),
                Incoming::Ended => return,
            };
            while *filled < part.len() {
                match Pin::new(&mut self.real).poll_read(cx, &mut part[*filled..]) {
                    Poll::Pending => return,
                    Poll::Ready(Ok(0) | Err(_)) => return self.reset(),
                    Poll::Ready(Ok(read)) => *filled += read,
                }
            }
            match std::mem::replace(&mut self.incoming, Incoming::NEXT) {
                Incoming::Header(bytes, _) => {
                    let header = Header::read(&bytes);
                    let length = self.departures.framing.body_bytes(&header);
                    if length > WINDOW {
                        return self.reset();
                    }
                    self.incoming = Incoming::Body(Packet { header, body: vec![0; length] }, 0);
                }
                Incoming::Body(packet, _) => self.admit(self.departures.framing.finish(packet)),
                Incoming::Ended => unreachable!("an ended stream is not read"),
            }
        }
    }

    fn admit(&mut self, packet: Packet) {
        if packet.body.is_empty() {
            self.incoming = Incoming::Ended;
        }
        self.remote = Some(packet.header.from);
        self.unread += packet.body.len();
        self.arrivals.admit(packet, self.inlet.clone());
    }

    /// The real stream has ended without a close. News of that travels like anything else.
    fn reset(&mut self) {
        let now = now();
        self.arrivals.break_off(&self.inlet, now);
        let Some(from) = self.remote else {
            self.incoming = Incoming::Ended;
            return lock(&self.inlet).arrived.push_back((Vec::new(), 0));
        };
        let header = Header {
            from,
            sent: Passage { first: now, last: now },
            charged: 0,
            length: 0,
            cargo: Cargo::Other,
        };
        self.admit(Packet { header, body: Vec::new() });
    }

    /// Copies out what has arrived. At the end that is nothing.
    fn take_out(&mut self, cx: &Context<'_>, buffer: &mut [u8]) -> Poll<usize> {
        let inlet = &mut *lock(&self.inlet);
        let Some((body, held)) = inlet.arrived.front() else {
            if !inlet.reader.as_ref().is_some_and(|reader| reader.will_wake(cx.waker())) {
                inlet.reader = Some(cx.waker().clone());
            }
            return Poll::Pending;
        };
        let read = buffer.len().min(body.len() - self.offset);
        buffer[..read].copy_from_slice(&body[self.offset..][..read]);
        self.arrivals.last_held.store(*held, Ordering::Relaxed);
        self.offset += read;
        self.unread -= read;
        if self.offset == body.len() && !body.is_empty() {
            inlet.arrived.pop_front();
            self.offset = 0;
        }
        Poll::Ready(read)
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncRead for EdgeStream<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut [u8],
    ) -> Poll<io::Result<usize>> {
        if self.arrivals.is_ignored.load(Ordering::Relaxed) {
            return Poll::Pending;
        }
        if let Poll::Ready(read) = self.take_out(cx, buffer) {
            return Poll::Ready(Ok(read));
        }
        self.take_in(cx);
        self.take_out(cx, buffer).map(Ok)
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncWrite for EdgeStream<S> {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, body: &[u8]) -> Poll<io::Result<usize>> {
        let charged = self.departures.take_charge();
        ready!(self.poll_send(cx))?;
        let body = &body[..body.len().min(WINDOW)];
        if !body.is_empty() {
            self.stamp(body, charged.unwrap_or((body.len() as u32, Cargo::Other)));
        }
        // What does not fit now goes with the next write or flush.
        let _ = self.poll_send(cx)?;
        Poll::Ready(Ok(body.len()))
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_send(cx))?;
        Pin::new(&mut self.real).poll_flush(cx)
    }

    /// The close is a packet, so that it stays behind the others. The real stream ends when it is dropped.
    fn poll_close(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_send(cx))?;
        if !std::mem::replace(&mut self.closed, true) {
            self.stamp(&[], (0, Cargo::Other));
        }
        self.poll_flush(cx)
    }
}
