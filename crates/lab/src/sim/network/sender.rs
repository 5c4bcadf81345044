//! The sending side of a connection under `real_transport`: what waits, what the congestion window lets out, what is
//! lost on the way, and what happens while nothing is acknowledged.

use std::collections::VecDeque;

use rand::RngExt;
use rand_pcg::Pcg64Mcg;
use relay_protocol::Time;
pub(super) use relay_protocol::transport::settings::HEADER_BYTES;
use relay_protocol::transport::{Repeats, settings};

use super::congestion::{Burst, Window};
use super::deliveries::Unreported;
use super::parcel::{Cargo, Parcel};
use crate::link::{Nanos, Passage, Path, Uplink};
use crate::sim::identity::Identity;

/// A packet of 1,500 bytes carries this much.
pub(super) const SEGMENT_BYTES: u32 = 1448;
/// What the kernel takes in for a process that does not read: Linux's default receive buffer.
const RECEIVE_BUFFER_BYTES: u32 = 128 << 10;
const USER_TIMEOUT: Nanos = settings::USER_TIMEOUT.as_nanos() as Nanos;
const SILENCE: Nanos = settings::SILENCE.as_nanos() as Nanos;

pub(super) struct Sender<P> {
    /// When it has asked to be resumed. Any other wake is stale.
    pub resumes: Option<Nanos>,
    pub repeats: Repeats<Box<Parcel<P>>>,
    window: Window,
    waiting: VecDeque<Parcel<P>>,
    waiting_bytes: u64,
    /// How much of the first parcel has gone.
    sent_of_first: u32,
    /// What has been sent since the receiver stopped reading.
    unread_bytes: u32,
    stall: Option<Stall>,
    is_backpressured: bool,
}

/// Nothing is being acknowledged.
struct Stall {
    since: Nanos,
    /// How long until the next retransmission.
    backoff: Nanos,
    retransmissions: u8,
    /// What the window let out before it closed, which no longer takes up the sender's buffers.
    lost_bytes: u64,
}

/// What lies between a sender and its receiver at one instant.
pub(super) struct Way<'a> {
    pub now: Nanos,
    /// When the sender's CPU hands bytes to the link.
    pub ready: Nanos,
    pub uplink: &'a mut Uplink,
    /// Where bursts are noted, and for which receiver.
    pub unreported: Option<(&'a mut Unreported, Identity)>,
    pub path: &'a mut Path,
    pub receiver: Receiver,
    /// Until when the receiver's downlink is busy with what it has been sent.
    pub downlink_free_at: Nanos,
    pub slower_link_mbit: f32,
    pub jitter: f64,
    /// The share of packets that are lost.
    pub loss: f64,
    pub rng: &'a mut Pcg64Mcg,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Receiver {
    Reading,
    /// Its kernel acknowledges until its buffer is full.
    Frozen,
    /// It has vanished, or a cut stops either the data or the acknowledgements.
    Silent,
}

/// What a sender does next.
pub(super) enum Step<P> {
    Launch {
        cargo: Cargo<P>,
        left: Nanos,
        arrival: Passage,
    },
    WaitUntil(Nanos),
    /// Nothing has been acknowledged for so long that the connection ends.
    TimedOut,
    Idle,
}

impl<P> Sender<P> {
    pub fn new(now: Nanos, round_trip: Nanos) -> Sender<P> {
        Sender {
            resumes: None,
            repeats: Repeats::default(),
            window: Window::new(now, round_trip),
            waiting: VecDeque::new(),
            waiting_bytes: 0,
            sent_of_first: 0,
            unread_bytes: 0,
            stall: None,
            is_backpressured: false,
        }
    }

    pub fn push(&mut self, now: Nanos, mut parcel: Parcel<P>) {
        if let Some(copy) = parcel.repeat.take() {
            self.repeats.on_sent(Time::from_nanos(now), copy);
        }
        self.waiting_bytes += u64::from(parcel.bytes);
        self.waiting.push_back(parcel);
    }

    /// The kernel's part of what waits.
    pub fn unsent_bytes(&self) -> u32 {
        self.waiting_bytes.min(settings::BUFFERED_BYTES as u64 / 3) as u32
    }

    pub fn has_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// Whether nothing has been acknowledged for so long that its node is dialed beside it.
    pub fn is_silent(&self, now: Nanos) -> bool {
        self.stall.as_ref().is_some_and(|stall| {
            stall.retransmissions >= settings::SILENT_RETRANSMISSIONS && now - stall.since >= SILENCE
        })
    }

    /// Whether a connection that has been dialed beside it takes over.
    pub fn gives_way(&self, now: Nanos) -> bool {
        self.is_silent(now) || self.window.round_trip() >= settings::FAR.as_nanos() as Nanos
    }

    pub fn is_backpressured(&self) -> bool {
        self.is_backpressured
    }

    /// Says whether the connection is backpressured, if that has changed since this was last asked.
    pub fn backpressure_change(&mut self) -> Option<bool> {
        let unsent =
            self.waiting_bytes.saturating_sub(self.stall.as_ref().map_or(0, |stall| stall.lost_bytes));
        let is_backpressured = unsent > settings::BUFFERED_BYTES as u64;
        (std::mem::replace(&mut self.is_backpressured, is_backpressured) != is_backpressured)
            .then_some(is_backpressured)
    }

    /// All that waits, each charged only for what has yet to leave.
    pub fn take_waiting(&mut self) -> VecDeque<Parcel<P>> {
        if let Some(first) = self.waiting.front_mut() {
            first.bytes -= std::mem::take(&mut self.sent_of_first);
        }
        self.waiting_bytes = 0;
        std::mem::take(&mut self.waiting)
    }

    /// Messages that `have_waited` share packets. One that is sent at once has its own.
    pub fn step(&mut self, way: &mut Way, have_waited: bool) -> Step<P> {
        let Some(first) = self.waiting.front() else { return Step::Idle };
        let unsent = first.bytes - self.sent_of_first;
        if way.receiver == Receiver::Reading {
            self.unread_bytes = 0;
        }
        if way.receiver == Receiver::Silent || self.unread_bytes >= RECEIVE_BUFFER_BYTES {
            return self.back_off(way.now);
        }
        if let Some(stall) = self.stall.take() {
            if way.now - stall.since >= USER_TIMEOUT {
                return Step::TimedOut;
            }
            self.window.on_timeout(way.now);
        }
        let room = self.window.room(way.now);
        if room == 0.0 {
            return Step::WaitUntil(self.window.next_acknowledgement().expect("something fills the window"));
        }
        let bytes = unsent.min((room as u32).saturating_mul(SEGMENT_BYTES));
        let segments = bytes as f32 / SEGMENT_BYTES as f32;
        let segments = if have_waited { segments } else { segments.ceil().max(1.0) };
        let wire_bytes = bytes + (segments * HEADER_BYTES as f32) as u32;
        let (left, arrival) = self.send_burst(way, segments, wire_bytes);
        self.waiting_bytes -= u64::from(bytes);
        self.unread_bytes += if way.receiver == Receiver::Frozen { bytes } else { 0 };
        self.sent_of_first = if bytes == unsent { 0 } else { self.sent_of_first + bytes };
        let cargo = match self.waiting.pop_front_if(|_| bytes == unsent) {
            Some(parcel) => Cargo::Parcel(Parcel { bytes: wire_bytes, ..parcel }),
            None => Cargo::Fragment(wire_bytes),
        };
        if self.waiting.is_empty() {
            // The next message gets a buffer that was just in use, where this one would have left the processor's cache.
            self.waiting = VecDeque::new();
        }
        Step::Launch { cargo, left, arrival }
    }

    fn send_burst(&mut self, way: &mut Way, segments: f32, wire_bytes: u32) -> (Nanos, Passage) {
        let leaving = way.uplink.send(way.ready, wire_bytes.into());
        let repair = self.time_to_repair_losses(way, segments.ceil() as u32);
        let delayed = Passage { first: leaving.first + repair, last: leaving.last + repair };
        let arrival = way.path.fly(delayed, way.jitter * way.rng.random::<f64>());
        let downlink_wait = way.downlink_free_at.saturating_sub(arrival.first);
        let segment_time = ((SEGMENT_BYTES + HEADER_BYTES) as f32 * 8000.0 / way.slower_link_mbit) as Nanos;
        let burst = Burst {
            segments,
            acknowledged: arrival.first + downlink_wait + segment_time + self.window.round_trip() / 2,
            queued: leaving.first - way.ready + downlink_wait,
            segment_time,
            has_loss: repair > 0,
        };
        self.window.on_sent(way.now, burst);
        if let Some((unreported, to)) = &mut way.unreported {
            unreported.bursts.push((*to, wire_bytes, burst));
        }
        (leaving.last, arrival)
    }

    /// A lost packet is sent again a round trip later if packets behind it reveal the gap. The last one needs a tail
    /// loss probe, which takes two, or the whole timeout if it was alone (RFC 8985). A second loss costs the timeout.
    fn time_to_repair_losses(&self, way: &mut Way, packets: u32) -> Nanos {
        if way.loss == 0.0 {
            return 0;
        }
        let (round_trip, timeout) = (self.window.round_trip(), self.window.retransmission_timeout());
        let mut longest = 0;
        for packet in 1..=packets {
            if !way.rng.random_bool(way.loss) {
                continue;
            }
            let is_last = packet == packets && self.waiting.len() == 1;
            let mut repair = match (is_last, packets) {
                (false, _) => round_trip,
                (true, 1) => timeout,
                (true, _) => timeout.min(2 * round_trip),
            };
            let mut backoff = timeout;
            while way.rng.random_bool(way.loss) {
                (repair, backoff) = (repair + backoff, next_backoff(backoff));
            }
            longest = longest.max(repair);
        }
        longest
    }

    fn back_off(&mut self, now: Nanos) -> Step<P> {
        let stall = match &mut self.stall {
            Some(stall) => {
                stall.backoff = next_backoff(stall.backoff);
                stall.retransmissions += 1;
                stall
            }
            None => {
                let lost_bytes = self.window.room(now) as u64 * u64::from(SEGMENT_BYTES);
                self.stall.insert(Stall {
                    since: now,
                    retransmissions: 0,
                    backoff: self.window.retransmission_timeout(),
                    lost_bytes,
                })
            }
        };
        let deadline = stall.since + USER_TIMEOUT;
        if now >= deadline { Step::TimedOut } else { Step::WaitUntil(deadline.min(now + stall.backoff)) }
    }
}

fn next_backoff(backoff: Nanos) -> Nanos {
    (2 * backoff).min(settings::LONGEST_RETRANSMISSION_WAIT.as_nanos() as Nanos)
}
