//! How a peer shares its downlink among the replicas that are catching up.
//!
//! Each source sends as fast as its own uplink allows, so a few together can fill the reader's downlink. Steps and specs
//! would then queue behind them, the peer would be suspected, and the repairs would bring more bulk. So the reader names a
//! rate in each subscription, or in its status if the client is the sender, and the rates add up to less than the link. Senders learn of a
//! new one late. So the reader also measures what arrives, and slows all but repairs while that fills the link.

use std::time::Duration;

use crate::config::transfer_ms;
use crate::limits::BULK_MEMORY;
use crate::time::to_ms;
use crate::{Class, Demand};

/// The share of the link that rows may take. The rest is for packet headers, control messages and bursts.
const MOST_SHARE: f32 = 0.85;
/// However much the steady streams take, bulk gets this share of the link, or no repair would end.
const LEAST_BULK_SHARE: f32 = 0.3;
/// While a session waits for some bulk, background work gets this share of the room for bulk.
const BACKGROUND_SHARE: f32 = 0.1;
/// A repair gets this many times the rate of a newcomer's prompt. It does not get all, as its source may be too slow to use that.
const REPAIR_WEIGHT: f32 = 8.0;
/// Rows that take this share of the link are queueing for it.
const JAMMED_SHARE: f32 = 0.9;
/// At each count the throttle is halved in a jam, down to this. Otherwise it rises by a fifth, and so is open again in 3 s.
const LEAST_THROTTLE: f32 = 0.125;
/// A source is told a new rate only if it differs by this factor.
const NOTABLE_CHANGE: f32 = 1.3;

/// The class in which a replica's inputs share the downlink. However long a prompt has waited, it is no repair.
pub(super) fn stream_class(class: Class, demand: Demand) -> Class {
    if demand.has_tokens() { class } else { class.max(Class::Prefill) }
}

fn weight(class: Class) -> f32 {
    if class <= Class::Repair { REPAIR_WEIGHT } else { 1.0 }
}

pub(super) struct Downlink {
    mbit: f32,
    /// What decode steps and the standbys' share of them take.
    steady_mbit: f32,
    /// What all rows have lately taken, and their bytes since that was worked out.
    arriving_mbit: f32,
    arrived_bytes: u32,
    /// The part of their rates that prompts and background work get.
    throttle: f32,
    /// The weights of the streams that sessions wait for, and of the others.
    urgent_streams: f32,
    background_streams: f32,
}

impl Downlink {
    pub fn new(mbit: f32) -> Downlink {
        Downlink {
            mbit,
            steady_mbit: 0.0,
            arriving_mbit: 0.0,
            arrived_bytes: 0,
            throttle: 1.0,
            urgent_streams: 0.0,
            background_streams: 0.0,
        }
    }

    pub fn on_rows(&mut self, bytes: u32) {
        self.arrived_bytes = self.arrived_bytes.saturating_add(bytes);
    }

    /// Counts anew the streams of bulk that are arriving, when so much time has `elapsed`.
    pub fn recount(&mut self, elapsed: Duration, steady_mbit: f32, streams: impl Iterator<Item = Class>) {
        let arriving_mbit = (self.arriving_mbit * to_ms(BULK_MEMORY) + transfer_ms(self.arrived_bytes, 1.0))
            / to_ms(BULK_MEMORY + elapsed);
        let change = if arriving_mbit > JAMMED_SHARE * self.mbit { 0.5 } else { 1.2 };
        let throttle = (self.throttle * change).clamp(LEAST_THROTTLE, 1.0);
        *self = Downlink { steady_mbit, arriving_mbit, throttle, ..Downlink::new(self.mbit) };
        streams.for_each(|class| self.add(class));
    }

    pub fn add(&mut self, class: Class) {
        let streams =
            if class == Class::Background { &mut self.background_streams } else { &mut self.urgent_streams };
        *streams += weight(class);
    }

    /// The rate at which one stream of `class` may catch up.
    pub fn rate_mbit(&self, class: Class) -> f32 {
        let (share, streams) = match class {
            Class::Background if self.urgent_streams == 0.0 => (1.0, self.background_streams),
            Class::Background => (BACKGROUND_SHARE, self.background_streams),
            _ => (1.0 - BACKGROUND_SHARE, self.urgent_streams),
        };
        let throttle = if class > Class::Repair { self.throttle } else { 1.0 };
        throttle * share * self.bulk_mbit() / (streams / weight(class)).max(1.0)
    }

    /// A rate as a share of the whole link.
    pub fn percent(&self, mbit: f32) -> u8 {
        (100.0 * mbit / self.mbit).round() as u8
    }

    fn bulk_mbit(&self) -> f32 {
        (MOST_SHARE * self.mbit - self.steady_mbit).max(LEAST_BULK_SHARE * self.mbit)
    }

    /// How long `bytes` of bulk in `class` would wait for `others`, each of which lacks so many bytes.
    pub fn quote_ms(&self, class: Class, bytes: f32, others: impl Iterator<Item = (Class, f32)>) -> f32 {
        others.map(|(other, lacking)| lacking.min(bytes * weight(other) / weight(class))).sum::<f32>()
            * transfer_ms(1, (1.0 - BACKGROUND_SHARE) * self.bulk_mbit())
    }

    /// Whether a source that was told `mbit` should be told again.
    pub fn is_outdated(&self, class: Class, mbit: f32) -> bool {
        !(1.0 / NOTABLE_CHANGE..NOTABLE_CHANGE).contains(&(mbit / self.rate_mbit(class)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn however_many_streams_there_are_they_leave_room_for_steps() {
        let mut downlink = Downlink::new(100.0);
        let alone = downlink.rate_mbit(Class::Repair);
        let streams = [[Class::Repair; 9], [Class::Prefill; 9], [Class::Background; 9]].concat();
        downlink.recount(Duration::ZERO, 30.0, streams.iter().copied());
        assert!(streams.iter().map(|&class| downlink.rate_mbit(class)).sum::<f32>() < 60.0);
        assert!(downlink.is_outdated(Class::Repair, alone));
    }

    #[test]
    fn standbys_fill_at_full_speed_while_no_session_waits() {
        let mut downlink = Downlink::new(100.0);
        downlink.recount(Duration::ZERO, 30.0, [Class::Background].into_iter());
        assert!(downlink.rate_mbit(Class::Background) > 50.0);
    }
}
