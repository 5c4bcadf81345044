//! Whether answers may be queued behind rows on the client's own downlink.

use std::time::Duration;

use crate::config::transfer_ms;
use crate::time::to_ms;
use crate::{Link, Time};

/// The load is an average over about this long.
const LATELY_MS: f32 = 150.0;
const CROWDED: f32 = 0.7;
/// How late that can make an answer. Its peers' streams are limited, so the queue is too.
const LONGEST_QUEUE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Downlink {
    /// The share of the time that it was receiving, as of the last message.
    load: f32,
    last_message: Time,
}

impl Downlink {
    pub fn on_rows(&mut self, now: Time, link: Link, bytes: u32) {
        self.load = self.load_at(now) + transfer_ms(bytes, link.down_mbit) / LATELY_MS;
        self.last_message = now;
    }

    /// How much of a peer's silence may be the client's own fault.
    pub fn lag(&self, now: Time) -> Duration {
        if self.load_at(now) > CROWDED { LONGEST_QUEUE } else { Duration::ZERO }
    }

    fn load_at(&self, now: Time) -> f32 {
        self.load / (1.0 + to_ms(now - self.last_message) / LATELY_MS)
    }
}
