//! How a peer shares its downlink among the replicas that are catching up.
//!
//! Each source sends as fast as its own uplink allows, so a few together can fill the reader's downlink. Steps and specs
//! would then queue behind them, the peer would be suspected, and the repairs would bring more bulk. So the reader names a
//! rate in each subscription, and the rates add up to less than the link.

use crate::Class;
use crate::config::transfer_ms;

/// The shares of the downlink for prefills and replays, and for background work. The rest is for decode steps.
const URGENT_SHARE: f32 = 0.6;
const BACKGROUND_SHARE: f32 = 0.25;
/// A source is told a new rate only if it differs by this factor.
const NOTABLE_CHANGE: f32 = 1.3;

pub(super) struct Downlink {
    mbit: f32,
    urgent_streams: u16,
    background_streams: u16,
}

impl Downlink {
    pub fn new(mbit: f32) -> Downlink {
        Downlink { mbit, urgent_streams: 0, background_streams: 0 }
    }

    /// Counts anew the streams of bulk that are arriving.
    pub fn recount(&mut self, streams: impl Iterator<Item = Class>) {
        *self = Downlink::new(self.mbit);
        streams.for_each(|class| self.add(class));
    }

    pub fn add(&mut self, class: Class) {
        let streams =
            if class == Class::Background { &mut self.background_streams } else { &mut self.urgent_streams };
        *streams = streams.saturating_add(1);
    }

    /// The rate at which one stream of `class` may come.
    pub fn rate_mbit(&self, class: Class) -> f32 {
        let (share, streams) = match class {
            Class::Background => (BACKGROUND_SHARE, self.background_streams),
            _ => (URGENT_SHARE, self.urgent_streams),
        };
        share * self.mbit / f32::from(streams.max(1))
    }

    /// How long `bytes` of a prefill or a replay would wait for other such streams, which lack `others` bytes each.
    pub fn quote_ms(&self, bytes: f32, others: impl Iterator<Item = f32>) -> f32 {
        others.map(|other| other.min(bytes)).sum::<f32>() * transfer_ms(1, URGENT_SHARE * self.mbit)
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
        downlink.recount(streams.iter().copied());
        assert!(streams.iter().map(|&class| downlink.rate_mbit(class)).sum::<f32>() < 90.0);
        assert!(downlink.is_outdated(Class::Repair, alone));
    }
}
