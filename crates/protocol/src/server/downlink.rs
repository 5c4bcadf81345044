//! How a peer shares its downlink among the replicas that are catching up.
//!
//! Each source sends as fast as its own uplink allows, so a few together can fill the reader's downlink. Steps and specs
//! would then queue behind them, the peer would be suspected, and the repairs would bring more bulk. So the reader names a
//! rate in each subscription, or in its status if the client is the sender, and the rates add up to less than the link.

use crate::config::transfer_ms;
use crate::{Class, Demand};

/// The share of the link that rows may take. The rest is for packet headers, control messages and bursts.
const MOST_SHARE: f32 = 0.85;
/// However much the steady streams take, bulk gets this share of the link, or no repair would end.
const LEAST_BULK_SHARE: f32 = 0.3;
/// While a session waits for some bulk, background work gets this share of the room for bulk.
const BACKGROUND_SHARE: f32 = 0.1;
/// A repair gets this many times the rate of a newcomer's prompt. It does not get all, as its source may be too slow to use that.
const REPAIR_WEIGHT: f32 = 8.0;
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
    /// The weights of the streams that sessions wait for, and of the others.
    urgent_streams: f32,
    background_streams: f32,
}

impl Downlink {
    pub fn new(mbit: f32) -> Downlink {
        Downlink { mbit, steady_mbit: 0.0, urgent_streams: 0.0, background_streams: 0.0 }
    }

    /// Counts anew the streams of bulk that are arriving.
    pub fn recount(&mut self, steady_mbit: f32, streams: impl Iterator<Item = Class>) {
        *self = Downlink { steady_mbit, ..Downlink::new(self.mbit) };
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
        let share = if share == BACKGROUND_SHARE { crate::probe::k("BGSHARE", 0.1) } else { share }; //PROBE
        if class <= Class::Repair { return share * self.bulk_mbit() / (streams / weight(class) / crate::probe::k("RATE", 1.0)).max(1.0); } //PROBE
        share * self.bulk_mbit() / (streams / weight(class)).max(1.0)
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
        downlink.recount(30.0, streams.iter().copied());
        assert!(streams.iter().map(|&class| downlink.rate_mbit(class)).sum::<f32>() < 60.0);
        assert!(downlink.is_outdated(Class::Repair, alone));
    }

    #[test]
    fn standbys_fill_at_full_speed_while_no_session_waits() {
        let mut downlink = Downlink::new(100.0);
        downlink.recount(30.0, [Class::Background].into_iter());
        assert!(downlink.rate_mbit(Class::Background) > 50.0);
    }
}
