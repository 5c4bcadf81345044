//! What a message pays between two nodes. Pure arithmetic, shared by the simulator and by the emulation
//! around real sockets, so that both charge the same.
//!
//! A message queues on its sender's [`Uplink`], flies along a [`Path`], and queues on its receiver's
//! [`Downlink`]. All times are nanoseconds on any clock that the two ends share.

use serde::{Deserialize, Serialize};

/// A time, or a length of time, in nanoseconds.
pub type Nanos = u64;

/// When a message's first and last bytes pass some point.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Passage {
    /// When its first byte does.
    pub first: Nanos,
    /// When its last byte does.
    pub last: Nanos,
}

impl Passage {
    /// The same, so much later.
    pub fn delayed(self, delay: Nanos) -> Passage {
        Passage { first: self.first + delay, last: self.last + delay }
    }
}

/// Something that does one piece of work at a time, in the order given: a wire, a core, a peer's compute.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Resource {
    free_at: Nanos,
    /// The time that all its work takes, done or not.
    booked: Nanos,
}

impl Resource {
    /// Queues work that takes `time`, and says when it will be done.
    pub fn work(&mut self, now: Nanos, time: Nanos) -> Nanos {
        self.free_at = self.free_at.max(now) + time;
        self.booked += time;
        self.free_at
    }

    /// Ends its last piece of work so much sooner.
    pub fn shorten(&mut self, by: Nanos) {
        self.free_at -= by;
        self.booked -= by;
    }

    /// For how long it has been in use by `now`.
    pub fn used(&self, now: Nanos) -> Nanos {
        self.booked.saturating_sub(self.free_at.saturating_sub(now))
    }
}

/// One direction of a link, which carries one message at a time in the order offered.
#[derive(Clone, Debug)]
struct Wire {
    nanos_per_byte: f64,
    queue: Resource,
}

impl Wire {
    fn new(mbit: f64) -> Self {
        Self { nanos_per_byte: 8000.0 / mbit, queue: Resource::default() }
    }

    fn carry(&mut self, now: Nanos, bytes: u64) -> Passage {
        let time = (bytes as f64 * self.nanos_per_byte) as Nanos;
        let last = self.queue.work(now, time);
        Passage { first: last - time, last }
    }
}

/// A node's uplink, shared by all its connections.
#[derive(Clone, Debug)]
pub struct Uplink(Wire);

impl Uplink {
    /// An idle uplink of `mbit` Mbit/s.
    pub fn new(mbit: f64) -> Self {
        Self(Wire::new(mbit))
    }

    /// Queues a message, and says when it leaves.
    pub fn send(&mut self, now: Nanos, bytes: u64) -> Passage {
        self.0.carry(now, bytes)
    }

    /// When everything queued so far will have left.
    pub fn free_at(&self) -> Nanos {
        self.0.queue.free_at
    }

    /// For how long it has been sending by `now`, since it was last cleared.
    pub fn used(&self, now: Nanos) -> Nanos {
        self.0.queue.used(now)
    }

    /// Drops what is queued, as the end of a process does.
    pub fn clear(&mut self) {
        self.0.queue = Resource::default();
    }
}

/// One direction of one connection.
#[derive(Clone, Debug)]
pub struct Path {
    delay: Nanos,
    /// The last byte so far. Nothing overtakes it, whatever the jitter.
    landed: Nanos,
}

impl Path {
    /// A path between two nodes that are `rtt_ms` apart, there and back.
    pub fn new(rtt_ms: f64) -> Self {
        Self { delay: (rtt_ms * 0.5e6) as Nanos, landed: 0 }
    }

    /// Says when a message that left at `sent` arrives. `stretch` is its draw from `0..=jitter`.
    pub fn fly(&mut self, sent: Passage, stretch: f64) -> Passage {
        let delay = self.delay + (self.delay as f64 * stretch) as Nanos;
        let first = (sent.first + delay).max(self.landed);
        self.landed = (sent.last + delay).max(first);
        Passage { first, last: self.landed }
    }
}

/// A node's downlink, shared by all its connections.
#[derive(Clone, Debug)]
pub struct Downlink(Wire);

impl Downlink {
    /// An idle downlink of `mbit` Mbit/s.
    pub fn new(mbit: f64) -> Self {
        Self(Wire::new(mbit))
    }

    /// Says when a message is delivered. Offer messages in the order of their first bytes.
    ///
    /// The link starts on a message at its first byte, so a lone message pays for the slower of its two
    /// links and not for both, and a slow sender does not hold the downlink while its bytes trickle in.
    pub fn receive(&mut self, arrival: Passage, bytes: u64) -> Nanos {
        self.0.carry(arrival.first, bytes).last.max(arrival.last)
    }

    /// For how long it has been receiving by `now`.
    pub fn used(&self, now: Nanos) -> Nanos {
        self.0.queue.used(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Nanos = 1_000_000;
    /// Takes 10 ms at 100 Mbit/s.
    const BYTES: u64 = 125_000;

    #[test]
    fn a_lone_message_pays_half_the_round_trip_and_the_slower_link() {
        for (up, down) in [(100.0, 500.0), (500.0, 100.0)] {
            let arrival = Path::new(60.0).fly(Uplink::new(up).send(0, BYTES), 0.0);
            assert_eq!(Downlink::new(down).receive(arrival, BYTES), 40 * MS);
        }
    }

    #[test]
    fn connections_share_each_link() {
        let mut up = Uplink::new(100.0);
        assert_eq!([0, 0, 50 * MS].map(|now| up.send(now, BYTES).last), [10 * MS, 20 * MS, 60 * MS]);
        let mut down = Downlink::new(100.0);
        let arrival = Passage { first: 0, last: MS };
        assert_eq!([arrival; 2].map(|arrival| down.receive(arrival, BYTES)), [10 * MS, 20 * MS]);
    }

    #[test]
    fn jitter_stretches_but_never_reorders() {
        let mut path = Path::new(200.0);
        assert_eq!(path.fly(Passage { first: 0, last: 0 }, 0.1).last, 110 * MS);
        assert_eq!(path.fly(Passage { first: MS, last: MS }, 0.0).first, 110 * MS);
    }
}
