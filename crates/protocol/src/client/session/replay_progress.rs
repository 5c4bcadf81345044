//! What a user is told while a long replay holds the session up: how far it has come, and how much longer it will take.

use std::time::Duration;

use crate::client::progress::CatchUp;
use crate::limits::{LONGEST_BELIEVED_QUEUE, NOTABLE_PAUSE, NOTICE_AFTER, POLL_PERIOD};
use crate::{SessionEvent, Time};

/// The prediction weighs as much in the estimate as this share of the replay does.
const PREDICTION_WEIGHT: f32 = 0.15;

/// The progress of one wait.
#[derive(Default)]
pub(super) struct ReplayProgress {
    route: Replay,
    /// A chain that catches up beside the route, and takes its place if it is done first.
    successor: Option<Successor>,
    told: Option<Time>,
    /// When the session last got a new route.
    rerouted: Option<Time>,
}

struct Successor {
    epochs: Vec<u32>,
    since: Time,
    replay: Replay,
}

/// The progress of one chain.
#[derive(Default)]
struct Replay {
    /// When the replay was first seen, and how far it had come.
    begun: Option<(Time, u32)>,
    /// How far it has come now, and since when.
    reached: (Time, u32),
    /// The queue that its peers last quoted, and when that was noted.
    queue: (Duration, Time),
}

impl ReplayProgress {
    /// Forgets the speed that the replay has shown so far.
    pub fn restart(&mut self) {
        (self.route.begun, self.successor) = (None, None);
    }

    /// What the last route has shown says nothing of the new one.
    pub fn on_route(&mut self, now: Time) {
        self.restart();
        self.rerouted = Some(now);
    }

    /// Takes the `queue` that is quoted now.
    pub fn on_queue(&mut self, now: Time, queue: Duration) {
        self.route.on_queue(now, queue);
    }

    /// Takes how far the chain has come that is to replace the route, if there is one.
    pub fn on_successor(&mut self, now: Time, seen: Option<CatchUp>) {
        let old = self.successor.take();
        self.successor = seen.map(|CatchUp { epochs, done, queue }| {
            let same = old.filter(|it| it.epochs == epochs);
            let mut successor = same.unwrap_or(Successor { epochs, since: now, replay: Replay::default() });
            successor.replay.on_queue(now, queue);
            successor.replay.on_done(now, done);
            successor
        });
    }

    /// The event that is due, if any, now that the route has replayed `done` of `total` positions. The wait ends with whichever
    /// chain is done first.
    pub fn report(&mut self, now: Time, done: u32, total: u32, predicted: Duration) -> Option<SessionEvent> {
        self.route.on_done(now, done);
        // A grant's quote leaves out the replays that were granted with it, which have yet to come.
        let is_unquoted = |done, since: Time| done == 0 && now - since < *POLL_PERIOD.end();
        let is_recent = |within| self.told.is_some_and(|at| now - at < within);
        if self.rerouted.is_some_and(|at| is_unquoted(done, at)) || is_recent(NOTICE_AFTER) {
            return None;
        }
        let mut left = self.route.left(now, total, predicted);
        match &self.successor {
            Some(it) if !is_unquoted(it.replay.reached.1, it.since) => {
                left = left.min(it.replay.left(now, total, predicted))
            }
            // Its quote is waited for, but one successor after another must not keep the user from all news.
            Some(_) if is_recent(2 * NOTICE_AFTER) => return None,
            _ => {}
        }
        self.told = Some(now);
        Some(SessionEvent::Replaying { done, total, left })
    }
}

impl Replay {
    /// The time in a queue says nothing of the replay's own speed, and will not recur.
    fn on_queue(&mut self, now: Time, queue: Duration) {
        let (quoted, noted) = std::mem::replace(&mut self.queue, (queue.min(LONGEST_BELIEVED_QUEUE), now));
        if let Some((since, _)) = self.begun.as_mut().filter(|_| quoted >= NOTABLE_PAUSE) {
            let queued = now - noted.max(self.reached.0);
            (*since, self.reached.0) = (*since + queued, self.reached.0 + queued);
        }
    }

    fn on_done(&mut self, now: Time, done: u32) {
        self.begun.take_if(|(_, first)| done < *first);
        if self.begun.is_none() || done != self.reached.1 {
            self.reached = (now, done);
        }
        self.begun.get_or_insert((now, done));
    }

    /// The estimate starts from the `predicted` time, and moves towards the speed that the replay shows. A standstill that no quote
    /// explains is expected to last as long again, but not to recur for every row.
    fn left(&self, now: Time, total: u32, predicted: Duration) -> Duration {
        let ((since, first), (moved, done)) = (self.begun.unwrap_or(self.reached), self.reached);
        let took = moved - since + predicted.mul_f32(PREDICTION_WEIGHT);
        let rows = (done - first) as f32 + PREDICTION_WEIGHT * total.saturating_sub(first).max(1) as f32;
        took.mul_f32(total.saturating_sub(done) as f32 / rows) + (now - moved) + self.queue.0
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
    fn the_estimate_is_that_of_the_chain_that_will_be_done_first() {
        let (mut progress, seconds) = (ReplayProgress::default(), Duration::from_secs);
        let mut left_s = |second: u32, successor: Option<(u32, u32, u64)>| {
            let now = Time::ZERO + seconds(second.into());
            let seen = |(epoch, done, queue)| CatchUp { epochs: vec![epoch], done, queue: seconds(queue) };
            progress.on_queue(now, seconds(30));
            progress.on_successor(now, successor.map(seen));
            progress.report(now, 0, 1000, seconds(4)).map(|event| match event {
                SessionEvent::Replaying { left, .. } => left.as_secs_f32().round() as u32,
                other => panic!("{other:?}"),
            })
        };
        assert_eq!(left_s(0, None), Some(34));
        assert_eq!(left_s(2, Some((1, 0, 0))), None, "its first quote says little");
        assert_eq!(left_s(3, Some((1, 250, 0))), Some(3));
        assert_eq!(left_s(7, Some((2, 0, 0))), Some(34), "the first one's speed is not another's");
        assert_eq!(left_s(9, Some((2, 0, 50))), Some(34));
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
