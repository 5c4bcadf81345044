//! The message stream of one connection, from the `Hello` that opens it to the `Bye` that closes it.

use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::task::{Poll, ready};
use std::time::{Duration, Instant};

use futures::AsyncWrite;
use libp2p::Stream;
use libp2p::swarm::ConnectionId;
use relay_protocol::{Message, NodeId, SourceIp, most_filler_bytes};

use super::deliveries::Reported;
use super::dial_limit::Cause;
use super::frame::invalid;
use super::opener::Lease;
use super::silent::Silence;
use super::{Frame, Hello, Inbox, Outbox};
use crate::Edge;
use crate::clock_offset::{clock_offset, unix_s};
use crate::settings::{IDLE, IDLE_AFTER_LAST_WORD, IDLE_UNUSED};
use crate::transport::loopback::is_on_this_machine;
use crate::wakeups::Source;

/// How much longer than the idle limit a side waits for the other side's `Bye`, before it drops the connection.
const PATIENCE: Duration = Duration::from_secs(60);

/// A channel with a heartbeat is dropped once so many heartbeats in a row have gone unanswered.
const MOST_MISSED_HEARTBEATS: u8 = 4;

pub struct Channel {
    pub node: NodeId,
    pub source_ip: SourceIp,
    pub connected_at: Instant,
    /// Whether older connections to the same node were open when this one was made, and no message has come since.
    pub may_supersede: bool,
    /// Whether the other side has sent a message on it.
    pub has_brought_message: bool,
    pub(super) silence: Silence,
    pub(super) reported: Reported,
    /// Whether a faster one has taken over, so that its end is no news.
    pub is_replaced: bool,
    /// Whether it is being closed early, to free its file.
    pub is_shed: bool,
    /// Whether this node is a client, and its latest message may be its last.
    pub may_be_done: bool,
    /// Where its hello said that it listens.
    pub listens: Option<SocketAddr>,
    /// Another address of the same node that has been dialed since, in case it has moved.
    pub also_dialed: Option<SocketAddr>,
    /// Only the dialer closes an idle channel, since it alone is sure to be able to dial again.
    dialed: bool,
    /// Where the other side is. `None` for a circuit.
    pub remote: Option<SocketAddr>,
    /// How many heartbeats have been sent since any frame came in. `None` if the channel has no heartbeat.
    missed_heartbeats: Option<u8>,
    /// Until the other side has sent a heartbeat, no frame but its hello counts as an answer to one.
    has_heard_heartbeat: bool,
    /// Whether reading is paused. Writing goes on.
    is_held: bool,
    stream: Option<(Stream, Lease)>,
    inbox: Inbox,
    outbox: Outbox,
    source: Source<ConnectionId>,
    /// Whether the other side's `Hello` has come, and named this node's model.
    trusted: bool,
    heard_hello: bool,
    /// See [`Hello::reads_coded`].
    reads_coded: bool,
    said_bye: bool,
    heard_bye: bool,
    /// Whether it ever carried a message.
    used: bool,
    /// Whether the last message was a redirect, after which the dialer is unlikely to need this connection again.
    has_parted: bool,
    /// What has come of probes of the path.
    filler_bytes: u64,
    /// Whether it is to stay open as if it were in use.
    kept: bool,
    /// The time of the first sweep after the last message.
    quiet_since: Option<Instant>,
}

impl Channel {
    pub fn new(
        node: NodeId,
        source_ip: SourceIp,
        dialed: bool,
        remote: Option<SocketAddr>,
        waiting: Option<Outbox>,
        source: Source<ConnectionId>,
    ) -> Channel {
        Channel {
            node,
            source_ip,
            connected_at: Instant::now(),
            may_supersede: false,
            has_brought_message: false,
            silence: Silence::default(),
            reported: Reported::default(),
            is_replaced: false,
            is_shed: false,
            may_be_done: false,
            listens: None,
            also_dialed: None,
            dialed,
            remote,
            missed_heartbeats: None,
            has_heard_heartbeat: false,
            is_held: false,
            stream: None,
            inbox: Inbox::default(),
            used: waiting.is_some(),
            outbox: waiting.unwrap_or_default(),
            source,
            has_parted: false,
            filler_bytes: 0,
            kept: false,
            trusted: false,
            heard_hello: false,
            reads_coded: false,
            said_bye: false,
            heard_bye: false,
            quiet_since: None,
        }
    }

    pub fn open(&mut self, stream: Stream, lease: Lease, hello: &Hello) -> io::Result<()> {
        self.stream = Some((stream, lease));
        self.wake();
        if !self.dialed {
            self.outbox.push(&Frame::Date(unix_s()), None)?;
        }
        let caller_port = self.remote.filter(|_| !self.dialed).map(|remote| remote.port());
        self.outbox.greet(&Hello { caller_port, ..hello.clone() })
    }

    /// Whether the other side's `hello` shows that it runs on this machine.
    pub fn stays_on_this_machine(&self, hello: &Hello) -> bool {
        self.remote.zip(hello.caller_port).is_some_and(|(remote, port)| is_on_this_machine(remote, port))
    }

    /// Whether `socket` is news: the other side is not there, has not said that it listens there, and was not sought there.
    pub fn is_elsewhere(&self, socket: SocketAddr) -> bool {
        self.listens.is_some() && ![self.listens, self.remote, self.also_dialed].contains(&Some(socket))
    }

    pub fn has_stream(&self) -> bool {
        self.stream.is_some()
    }

    /// Whether some frames are still waiting for the stream to take them.
    pub fn is_behind(&self) -> bool {
        self.has_stream() && !self.outbox.is_flushed()
    }

    pub fn trust(&mut self) {
        self.trusted = true;
    }

    pub fn keep(&mut self) {
        (self.kept, self.quiet_since) = (true, None);
    }

    pub fn is_circuit(&self) -> bool {
        self.remote.is_none()
    }

    pub fn is_dialed(&self) -> bool {
        self.dialed
    }

    pub fn has_heard_bye(&self) -> bool {
        self.heard_bye
    }

    pub fn has_heartbeat(&self) -> bool {
        self.missed_heartbeats.is_some()
    }

    pub fn hold(&mut self, is_held: bool) {
        self.is_held = is_held;
        self.wake();
    }

    /// Sends a heartbeat, or fails if too many have gone unanswered. They are counted and not timed, so that a node
    /// which was frozen does not blame the other side when it wakes.
    pub fn heartbeat(&mut self) -> io::Result<()> {
        let remote = self.remote.ok_or_else(|| invalid("a beat within a circuit"))?;
        let missed = *self.missed_heartbeats.insert(self.missed_heartbeats.map_or(0, |missed| missed + 1));
        if missed > MOST_MISSED_HEARTBEATS {
            return Err(io::ErrorKind::TimedOut.into());
        }
        self.wake();
        if self.said_bye { Ok(()) } else { self.outbox.push(&Frame::Heartbeat(remote), None).map(drop) }
    }

    /// Whether the state machine is to be told if this channel breaks.
    pub fn is_loss_reported(&self) -> bool {
        self.used && !self.heard_bye && !self.is_replaced
    }

    /// The memory of the frames that wait to be written, and of an incoming one that is not yet complete.
    pub fn buffered_bytes(&self) -> usize {
        self.outbox.bytes + self.inbox.held()
    }

    /// See [`Outbox::shed`].
    pub fn shed(&mut self) -> bool {
        self.outbox.bytes > self.inbox.held() && self.outbox.shed()
    }

    pub fn wake(&self) {
        self.source.wake();
    }

    /// Has further rows coded if that `is_worthwhile`, and the other side can read them so.
    pub(super) fn code_rows(&mut self, is_worthwhile: bool) {
        self.outbox.codes = is_worthwhile && self.reads_coded;
    }

    /// See [`Outbox::take_coding_gain`].
    pub(super) fn take_coding_gain(&mut self) -> f32 {
        self.outbox.take_coding_gain()
    }

    /// Sends a message, and says how many bytes its frame takes.
    pub(super) fn send(
        &mut self,
        cause: Cause,
        frame: &Frame,
        weight: Option<u32>,
        edge: Option<&dyn Edge>,
    ) -> io::Result<usize> {
        (self.used, self.has_parted, self.quiet_since) = (true, false, None);
        #[cfg(target_os = "linux")]
        if let (Frame::Message(Message::Filler(_)), Some(remote)) = (frame, self.remote) {
            crate::transport::lossy::on_probe(remote);
        }
        // One who asks for more than it reads loses its connection.
        let cause = if cause == Cause::Asked(self.source_ip) { Cause::Own } else { cause };
        let bytes = self.outbox.push_for(cause, frame, weight)?;
        self.write(edge);
        Ok(bytes)
    }

    /// Sends a filler frame, unless other bytes are waiting to fill the pause.
    pub fn fill_pause(&mut self, edge: Option<&dyn Edge>) {
        if !self.said_bye && self.outbox.is_flushed() {
            self.outbox.push(&Frame::Filler, None).expect("an empty outbox has room");
            self.write(edge);
        }
    }

    /// Sends a frame that does not count as use. A channel that has no room for it is about to be dropped.
    pub(super) fn tell(&mut self, frame: &Frame) -> bool {
        let is_queued = !self.said_bye && self.outbox.push(frame, None).is_ok();
        if is_queued {
            self.wake();
        }
        is_queued
    }

    fn write(&mut self, edge: Option<&dyn Edge>) {
        if let Some((stream, _)) = &mut self.stream {
            // A write error is left for the reader to find, so that frames which have already arrived are still
            // delivered.
            let _ = self.outbox.poll_write(&mut self.source.context(), stream, edge);
        }
    }

    pub fn close(&mut self) -> io::Result<()> {
        if std::mem::replace(&mut self.said_bye, true) {
            return Ok(());
        }
        self.wake();
        self.outbox.push(&Frame::Bye, None).map(drop)
    }

    /// Writes what it can, and reads one frame. Ends once both byes are through.
    pub fn poll(&mut self, scratch: &mut [u8], edge: Option<&dyn Edge>) -> Poll<io::Result<Option<Frame>>> {
        let cx = &mut self.source.context();
        let Some((stream, _)) = &mut self.stream else { return Poll::Pending };
        let written = self.outbox.poll_write(cx, stream, edge);
        if self.heard_bye {
            ready!(written)?;
            return Pin::new(stream).poll_close(cx).map_ok(|()| None);
        }
        if self.is_held {
            return Poll::Pending;
        }
        let frame = ready!(self.inbox.poll_frame(cx, stream, scratch))?;
        self.has_heard_heartbeat |= matches!(frame, Frame::Heartbeat(_));
        if self.has_heard_heartbeat || matches!(frame, Frame::Hello(_)) {
            self.missed_heartbeats = self.missed_heartbeats.and(Some(0));
        }
        self.silence.on_heard(&frame);
        match (&frame, self.trusted) {
            (Frame::Message(message), true) => {
                (self.used, self.has_brought_message, self.quiet_since) = (true, true, None);
                self.has_parted = self.dialed && message.is_parting();
                if let Message::Filler(bytes) = message {
                    self.filler_bytes += bytes.len() as u64;
                    if self.filler_bytes > most_filler_bytes(self.connected_at.elapsed()) {
                        return Poll::Ready(Err(invalid("more filler than any probe needs")));
                    }
                }
            }
            // The dialer decides how long the connection is needed, so only the dialer's heartbeats keep it open.
            (Frame::Heartbeat(_), true) if !self.dialed => self.keep(),
            // The side that sought a link to a relayed peer need not be the one that dialed it.
            (Frame::Filler, true) => self.keep(),
            (Frame::Heartbeat(_) | Frame::Removal(_) | Frame::Compare(_) | Frame::Unknown, true) => {}
            (&Frame::Date(date_s), true) if self.dialed => clock_offset().hear(self.source_ip, date_s),
            (Frame::Date(_), false) if self.dialed => {}
            (Frame::Bye, _) => self.heard_bye = true,
            (Frame::Hello(hello), false) if !self.heard_hello => {
                (self.heard_hello, self.reads_coded) = (true, hello.reads_coded)
            }
            _ => return Poll::Ready(Err(invalid("a message without a hello that names our model"))),
        }
        Poll::Ready(Ok(Some(frame)))
    }

    /// Whether the channel has been idle long enough to close. An error if the other side should have closed it long
    /// ago.
    pub fn is_idle(&mut self, now: Instant, is_short_of_files: bool) -> io::Result<bool> {
        let quiet = now - *self.quiet_since.get_or_insert(now);
        let limit = if self.used && !self.has_parted || self.kept { IDLE } else { IDLE_UNUSED };
        if quiet >= limit + PATIENCE {
            return Err(io::ErrorKind::TimedOut.into());
        }
        self.is_shed = self.dialed && is_short_of_files && !self.kept && quiet >= IDLE_UNUSED;
        let is_done = self.may_be_done && !self.kept && quiet >= IDLE_AFTER_LAST_WORD;
        Ok(self.dialed && (quiet >= limit || is_done) || self.is_shed)
    }
}
