//! When a pipeline whose token is overdue asks its replicas how far they have come, and whom it blames for the wait.

use std::time::Duration;

use crate::Time;
use crate::client::replica::Replica;
use crate::client::shared::Shared;
use crate::limits::{NOTABLE_PAUSE, POLL_PERIOD};
use crate::time::to_ms;

pub(super) struct Poller {
    earliest: Time,
    /// The session's length at the last poll.
    length: u32,
}

/// What one active replica's answers have shown.
#[derive(Clone, Copy)]
pub(super) struct Report {
    pub epoch: u32,
    pub source: Option<u32>,
    /// By how much its computing has overrun, and the arrival of its inputs.
    pub overruns_ms: (f32, f32),
    /// The part of the latter that passed under earlier sources.
    pub earlier_input_ms: f32,
    pub queue_ms: f32,
}

impl Report {
    pub fn of(replica: &Replica, shared: &Shared, length: u32, pace_ms: f32) -> Report {
        Report {
            epoch: replica.id.epoch,
            source: replica.source(),
            overruns_ms: replica.overruns_ms(shared, length, pace_ms),
            earlier_input_ms: replica.delays.earlier_input_ms(),
            queue_ms: replica.delays.queue_ms(),
        }
    }
}

impl Poller {
    pub fn new(now: Time) -> Poller {
        Poller { earliest: now, length: 0 }
    }

    /// When the next poll is due, for a token that is overdue at that time.
    pub fn due(&self, overdue_at: Time) -> Time {
        overdue_at.max(self.earliest)
    }

    /// Notes a poll for the token after `length` positions. True if it is not the first.
    pub fn is_repeat(&mut self, length: u32) -> bool {
        std::mem::replace(&mut self.length, length) == length
    }

    pub fn put_off(&mut self, until: Time) {
        self.earliest = self.earliest.max(until);
    }

    /// Leaves about `interval` for news to come, from `start`. Says when that ends.
    pub fn rest(&mut self, start: Time, interval: Duration) -> Time {
        self.earliest = start + interval.clamp(*POLL_PERIOD.start(), *POLL_PERIOD.end());
        self.earliest
    }
}

/// The replicas that are stuck, and for how many ms. A queue that was announced holds up the hops behind it too, and is
/// nobody's fault.
pub(super) fn blame(reports: impl Iterator<Item = Report>, announced_ms: f32) -> Vec<(Option<u32>, f32)> {
    let shares =
        |Report { epoch, source, overruns_ms: (compute_ms, input_ms), earlier_input_ms, queue_ms }| {
            // Rows that do not arrive are more likely their sender's fault, but their reader may be denying them. One that
            // reports a queue is rationing them.
            let source = source.filter(|_| queue_ms < to_ms(NOTABLE_PAUSE));
            [(Some(epoch), compute_ms.max(input_ms / 2.0)), (source, input_ms - earlier_input_ms)]
        };
    let excess = |(epoch, ms): (_, f32)| (ms > announced_ms).then_some((epoch, ms - announced_ms));
    reports.flat_map(shares).filter_map(excess).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    const STARVED: Report = Report {
        epoch: 2,
        source: Some(1),
        overruns_ms: (0.0, 1000.0),
        earlier_input_ms: 0.0,
        queue_ms: 0.0,
    };

    #[test]
    fn rows_that_do_not_come_count_more_against_their_sender_unless_the_reader_rations_them() {
        assert_eq!(blame([STARVED].into_iter(), 0.0), [(Some(2), 500.0), (Some(1), 1000.0)]);
        let rationing = Report { queue_ms: 5000.0, ..STARVED };
        assert!(blame([rationing].into_iter(), 0.0).iter().all(|it| it.0 != Some(1)));
    }

    #[test]
    fn an_announced_queue_is_nobody_s_fault() {
        assert_eq!(blame([STARVED].into_iter(), 800.0), [(Some(1), 200.0)]);
    }
}
