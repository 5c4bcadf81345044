//! The inputs that the client itself sends a replica: tokens, or a replay from what it has saved.

use std::time::Duration;

use super::TOLERATED_SLOWNESS;
use crate::feed::Feed;
use crate::time::to_ms;
use crate::{Class, Subscription, Time};

pub(in crate::client) struct Feeder {
    /// There is none until the replica has said what it lacks.
    feed: Option<Feed>,
    until: u32,
    is_bridged: bool,
    /// How many of its inputs the client had saved when it last looked, and when that was.
    saved: (u32, Time),
    /// Whether they had come fast enough since the look before, or the bridge has only just gone up.
    is_advancing: bool,
}

impl Feeder {
    /// The client sends a first hop all its inputs, and any other none until it decides on a replay.
    pub(super) fn new(is_first_hop: bool) -> Feeder {
        Feeder {
            feed: None,
            until: if is_first_hop { u32::MAX } else { 0 },
            is_bridged: false,
            saved: (0, Time::ZERO),
            is_advancing: false,
        }
    }

    /// The client sends the positions before this one, and the replica's source the rest.
    pub fn until(&self) -> u32 {
        self.until
    }

    pub fn set_until(&mut self, position: u32) {
        self.until = position;
    }

    /// Whether the replica cannot hear its source, so that the client passes all its inputs on.
    pub fn is_bridged(&self) -> bool {
        self.is_bridged
    }

    pub fn has_part(&self) -> bool {
        self.until > 0 || self.is_bridged
    }

    /// Takes how long the replica's source has been silent, and how long it may be if the client still hears it.
    pub fn on_source_silence(&mut self, silence: Duration, patience: Option<Duration>) {
        self.is_bridged = patience.is_some_and(|it| silence > it) || self.is_bridged && !silence.is_zero();
    }

    /// Takes how many of its inputs the client has `saved`, each of which should take `row_ms` to come. A bridge starts from the
    /// first row. Says how long those should have taken that have come for one since the last call.
    pub fn on_saved(&mut self, now: Time, saved: u32, row_ms: f32) -> f32 {
        let (before, at) = std::mem::replace(&mut self.saved, (saved, now));
        let expected_ms = if self.is_bridged { saved.saturating_sub(before) as f32 * row_ms } else { 0.0 };
        self.is_advancing = !self.is_bridged || TOLERATED_SLOWNESS * expected_ms >= to_ms(now - at);
        expected_ms
    }

    /// Whether rows are on their way to it over a bridge.
    pub fn is_carrying(&self) -> bool {
        self.is_bridged && self.is_advancing
    }

    pub fn bridge(&mut self) {
        self.is_bridged = true;
    }

    pub fn end_bridge(&mut self) {
        self.is_bridged = false;
    }

    /// The first position that has not been sent.
    pub(super) fn next(&self) -> u32 {
        self.feed.map_or(0, |feed| feed.next)
    }

    /// The drafts that it has been sent from `position` on were wrong.
    pub fn rewind(&mut self, position: u32) {
        self.feed.iter_mut().for_each(|feed| feed.rewind(position));
    }

    /// Starts from what the replica has `received`, at first and whenever rows were lost.
    pub(super) fn on_status(&mut self, received: u32, has_lost_rows: bool, mbit: f32) {
        if self.feed.is_none() || has_lost_rows {
            self.feed =
                Some(Feed::new(Subscription { serial: 0, from: received, class: Class::Background, mbit }));
        }
    }

    /// The feed, unless it has reached `end`.
    pub(super) fn open(&mut self, end: u32) -> Option<&mut Feed> {
        let has_part = self.has_part();
        self.feed.as_mut().filter(|feed| has_part && feed.next < end)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bridge_goes_up_after_a_long_silence_and_stays_until_the_source_is_heard() {
        let (mut feeder, seconds) = (Feeder::new(false), Duration::from_secs);
        feeder.on_status(10, false, 100.0);
        let is_fed = [1, 3, 1, 0].map(|silence| {
            feeder.on_source_silence(seconds(silence), Some(seconds(2)));
            feeder.open(u32::MAX).is_some()
        });
        assert_eq!(is_fed, [false, true, true, false]);
    }

    #[test]
    fn a_source_that_trickles_its_rows_does_not_keep_a_bridge_in_force() {
        let (mut feeder, seconds) = (Feeder::new(false), Duration::from_secs);
        feeder.on_source_silence(seconds(3), Some(seconds(2)));
        let is_carrying = [(1, 100), (2, 101)].map(|(at, saved)| {
            feeder.on_saved(Time::ZERO + seconds(at), saved, 10.0);
            feeder.is_carrying()
        });
        assert_eq!(is_carrying, [true, false]);
    }

    #[test]
    fn rows_are_sent_again_only_if_they_were_lost() {
        let mut feeder = Feeder::new(true);
        let next = [(10, false), (5, false), (5, true)].map(|(received, has_lost_rows)| {
            feeder.on_status(received, has_lost_rows, 100.0);
            feeder.next()
        });
        assert_eq!(next, [10, 10, 5]);
    }
}
