//! What a user is told while a long replay holds the session up: how far it has come, and how much longer it will take.

use std::time::Duration;

use crate::limits::{LONGEST_BELIEVED_QUEUE, NOTABLE_PAUSE, NOTICE_AFTER, POLL_PERIOD};
use crate::{SessionEvent, Time};

/// The prediction weighs as much in the estimate as this share of the replay does.
const PREDICTION_WEIGHT: f32 = 0.15;

/// The progress of one wait.
#[derive(Default)]
pub(super) struct ReplayProgress {
    /// When the replay was first seen, and how far it had come.
    begun: Option<(Time, u32)>,
    /// How far it has come now, and since when.
    reached: (Time, u32),
    /// The queue that its peers last quoted, and when that was noted.
    queue: (Duration, Time),
    told: Option<Time>,
    /// When the session last got a new route.
    rerouted: Option<Time>,
}

impl ReplayProgress {
    /// Forgets the speed that the replay has shown so far.
    pub fn restart(&mut self) {
        self.begun = None;
    }

    /// What the last route has shown says nothing of the new one.
    pub fn on_route(&mut self, now: Time) {
        (self.begun, self.rerouted) = (None, Some(now));
    }

    /// Takes the `queue` that is quoted now. The time in a queue says nothing of the replay's own speed, and will not recur.
    pub fn on_queue(&mut self, now: Time, queue: Duration) {
        let (quoted, noted) = std::mem::replace(&mut self.queue, (queue.min(LONGEST_BELIEVED_QUEUE), now));
        if let Some((since, _)) = self.begun.as_mut().filter(|_| quoted >= NOTABLE_PAUSE) {
            let queued = now - noted.max(self.reached.0);
            (*since, self.reached.0) = (*since + queued, self.reached.0 + queued);
        }
    }

    /// The event that is due, if any, now that `done` of `total` positions have been replayed. The estimate starts from the
    /// `predicted` time, and moves towards the speed that the replay shows. A standstill that no quote explains is
    /// expected to last as long again, but not to recur for every row.
    pub fn report(&mut self, now: Time, done: u32, total: u32, predicted: Duration) -> Option<SessionEvent> {
        self.begun.take_if(|(_, first)| done < *first);
        if self.begun.is_none() || done != self.reached.1 {
            self.reached = (now, done);
        }
        let ((since, first), (moved, _)) = (*self.begun.get_or_insert((now, done)), self.reached);
        // A grant's quote leaves out the replays that were granted with it, which have yet to come.
        let is_unquoted = done == 0 && self.rerouted.is_some_and(|at| now - at < *POLL_PERIOD.end());
        if is_unquoted || self.told.is_some_and(|at| now - at < NOTICE_AFTER) {
            return None;
        }
        self.told = Some(now);
        let took = moved - since + predicted.mul_f32(PREDICTION_WEIGHT);
        let rows = (done - first) as f32 + PREDICTION_WEIGHT * (total - first) as f32;
        let left = took.mul_f32((total - done) as f32 / rows) + (now - moved) + self.queue.0;
        Some(SessionEvent::Replaying { done, total, left })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_estimate_follows_the_measured_speed_and_starts_again_with_the_replay() {
        let mut progress = ReplayProgress::default();
        let mut left_s = |second, done| {
            let event =
                progress.report(Time::ZERO + Duration::from_secs(second), done, 1000, Duration::from_secs(7));
            event.map(|event| match event {
                SessionEvent::Replaying { left, .. } => left.as_secs_f32().round() as u32,
                other => panic!("{other:?}"),
            })
        };
        let told = [(0, 100), (1, 100), (45, 550), (50, 0)].map(|(at, done)| left_s(at, done));
        assert_eq!(told, [Some(7), None, Some(35), Some(7)]);
    }

    #[test]
    fn the_time_that_earlier_routes_have_lost_is_not_expected_of_the_next() {
        let (mut progress, at) =
            (ReplayProgress::default(), |second| Time::ZERO + Duration::from_secs(second));
        let mut last = None;
        for second in [0, 3, 6, 9] {
            progress.on_route(at(second));
            assert_eq!(progress.report(at(second), 0, 100, Duration::ZERO), None);
            last = progress.report(at(second + 1), 0, 100, Duration::ZERO);
        }
        assert_eq!(last, Some(SessionEvent::Replaying { done: 0, total: 100, left: Duration::from_secs(1) }));
    }

    #[test]
    fn a_wait_in_which_nothing_is_replayed_counts_once_and_not_for_every_row() {
        let (mut progress, seconds) = (ReplayProgress::default(), Duration::from_secs);
        let left = [0, 2, 6].map(|at| match progress.report(Time::ZERO + seconds(at), 0, 1000, seconds(1)) {
            Some(SessionEvent::Replaying { left, .. }) => left.as_secs_f32().round(),
            other => panic!("{other:?}"),
        });
        assert_eq!(left, [1.0, 3.0, 7.0]);
    }
}
