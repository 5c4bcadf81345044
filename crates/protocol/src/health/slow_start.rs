//! What TCP's slow start costs, for prices and for deadlines alike: a fresh congestion window doubles in each round trip.

use std::time::Duration;

use rustc_hash::FxHashMap;

use crate::{NodeId, Time};

/// TCP's first congestion window, of ten segments.
const FIRST_WINDOW_BYTES: f32 = 14_480.0;
/// About the most bulk that can stand before an answer: what a socket takes until its backpressure, and one piece more.
const MOST_QUEUED_BYTES: f32 = 224.0 * 1024.0;
/// After a silence of this long TCP starts again from one segment, and it is slow for [`SLOW_START_MEMORY`].
const TCP_RESTART: Duration = Duration::from_secs(1);
const SLOW_START_MEMORY: Duration = Duration::from_secs(5);

/// The connections on which an answer may wait for a window to grow.
#[derive(Default)]
pub(crate) struct SlowStart {
    bulk_until: FxHashMap<NodeId, Time>,
    /// For each peer, the epochs of the replicas whose outputs it sends the client in bulk, and until when at most.
    copies: FxHashMap<NodeId, FxHashMap<u32, Time>>,
}

impl SlowStart {
    /// The round trips that `bytes` take beyond their time on the link.
    pub fn round_trips(bytes: f32) -> f32 {
        (1.0 + bytes / FIRST_WINDOW_BYTES).log2()
    }

    /// Notes that bulk rows will share the connection to `peer` until then.
    pub fn expect_bulk(&mut self, peer: NodeId, until: Time) {
        let latest = self.bulk_until.entry(peer).or_insert(until);
        *latest = until.max(*latest);
    }

    /// The same for the outputs of its replica `epoch`.
    pub fn expect_copy(&mut self, peer: NodeId, epoch: u32, until: Time) {
        self.copies.entry(peer).or_default().insert(epoch, until);
    }

    /// Notes that the replica has answered a spec which asks for no such outputs, so that all of them have come.
    pub fn on_copy_ended(&mut self, peer: NodeId, epoch: u32) {
        if let Some(copies) = self.copies.get_mut(&peer) {
            copies.remove(&epoch);
        }
    }

    /// Notes that a peer is back. TCP starts again from one segment after a long `silence`, so even one row is bulk.
    pub fn on_return(&mut self, now: Time, peer: NodeId, silence: Duration) {
        if silence > TCP_RESTART {
            self.expect_bulk(peer, now + SLOW_START_MEMORY);
        }
    }

    /// How many more round trips an answer from `peer` may take.
    pub fn answer_round_trips(&self, peer: NodeId) -> u32 {
        if self.bulk_until.contains_key(&peer) || self.copies.get(&peer).is_some_and(|it| !it.is_empty()) {
            SlowStart::round_trips(MOST_QUEUED_BYTES).round() as u32
        } else {
            0
        }
    }

    pub fn expire(&mut self, now: Time) {
        self.bulk_until.retain(|_, until| now < *until);
        self.copies.retain(|_, copies| {
            copies.retain(|_, until| now < *until);
            !copies.is_empty()
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_answer_may_wait_for_a_window_until_the_last_copy_on_its_connection_has_ended() {
        let (mut slow_start, peer) = (SlowStart::default(), NodeId([1; 32]));
        (1..=2).for_each(|epoch| slow_start.expect_copy(peer, epoch, Time::ZERO + SLOW_START_MEMORY));
        let round_trips = [1, 1, 2].map(|epoch| {
            slow_start.on_copy_ended(peer, epoch);
            slow_start.answer_round_trips(peer)
        });
        assert_eq!(round_trips, [4, 4, 0]);
    }

    #[test]
    fn answers_may_be_slow_for_a_while_after_a_long_silence() {
        let (mut slow_start, peer) = (SlowStart::default(), NodeId([1; 32]));
        slow_start.on_return(Time::ZERO, peer, TCP_RESTART / 2);
        assert_eq!(slow_start.answer_round_trips(peer), 0);
        slow_start.on_return(Time::ZERO, peer, 2 * TCP_RESTART);
        assert_eq!(slow_start.answer_round_trips(peer), 4);
        slow_start.expire(Time::ZERO + SLOW_START_MEMORY);
        assert_eq!(slow_start.answer_round_trips(peer), 0);
    }
}
