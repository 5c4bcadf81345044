//! How long one replica has held its session up since the last token, and whether it had said so beforehand.

use std::time::Duration;

use crate::Time;
use crate::limits::{LONGEST_QUEUE, POLL_PERIOD};
use crate::time::to_ms;

/// Work that takes up to this many times its prediction is not stuck.
pub(in crate::client) const TOLERATED_SLOWNESS: f32 = 3.0;
/// A client times a session's own bulk on a far path for this long, of which TCP's slow start is a small part.
const INFLOW_SAMPLE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(in crate::client) struct Delays {
    queue_ms: f32,
    longest_queue_ms: f32,
    /// Whether the last quote was for nothing but the replay that it was to send the next hop.
    is_feed_quote: bool,
    /// The latest such quote, and when it came. One that is not asked to send a replay quotes no queue, however full its uplink is.
    feed_quote: Option<(Time, f32)>,
    stuck_ms: f32,
    compute: Overrun,
    /// What that had come to each time that it left the route.
    earlier_compute_ms: f32,
    /// Its source's, in sending to it.
    input: Overrun,
    /// The part of that which is an earlier source's.
    earlier_input_ms: f32,
    /// How long it may need to dial a source that it was given in this wait.
    pub dial_ms: f32,
    /// Whether the time without inputs has been put down to the link from its source.
    was_bridged: bool,
    /// Since when its source has had bulk waiting for it, and how many rows it had then.
    inflow: Option<(Time, u32)>,
    /// Its own, in sending a tap's outputs to the client, and how many of those had come.
    output: (Overrun, u32),
}

/// How far some work has come since the last status.
#[derive(Clone, Copy)]
pub(super) struct Advance {
    pub done: u32,
    pub available: u32,
    /// How long the newest of the done positions should have taken.
    pub expected_ms: f32,
}

/// By how much some work has overrun its prediction.
#[derive(Clone, Copy, Default)]
struct Overrun {
    ms: f32,
    /// When it was last seen to have work, and the position at which that work ended.
    busy: Option<(Time, u32)>,
}

impl Delays {
    /// Its peer's quote of the wait for other sessions' work.
    pub fn queue_ms(&self) -> f32 {
        self.queue_ms
    }

    /// The part of that which it has whether or not it sends the next hop a replay.
    pub fn own_queue_ms(&self) -> f32 {
        if self.is_feed_quote { 0.0 } else { self.queue_ms }
    }

    /// What is left of the queue that a replay from it was last quoted.
    pub fn feed_queue_ms(&self, now: Time) -> Option<f32> {
        self.feed_quote.map(|(at, ms)| (ms - to_ms(now - at)).max(0.0))
    }

    /// Notes whether its last quote was for nothing but a replay to the next hop.
    pub(super) fn on_answer(&mut self, now: Time, is_feed_quote: bool) {
        self.is_feed_quote = is_feed_quote;
        if is_feed_quote {
            self.feed_quote = Some((now, self.queue_ms));
        }
    }

    /// Its longest quote, as far as a repair would bear it.
    pub fn longest_queue_ms(&self) -> f32 {
        self.longest_queue_ms
    }

    /// The longest that it has been blamed for.
    pub fn stuck_ms(&self) -> f32 {
        self.stuck_ms
    }

    pub fn blame(&mut self, ms: f32) {
        self.stuck_ms = self.stuck_ms.max(ms);
    }

    /// It owes nothing outside the route. But if it comes back in this wait, it has used up that much of its allowance.
    /// That includes the time of the poll that it left unanswered, or it could escape blame by missing one now and then.
    pub fn on_left_route(&mut self, now: Time) {
        let Overrun { ms, busy } = std::mem::take(&mut self.compute);
        let unanswered = busy.map_or(Duration::ZERO, |(since, _)| (now - since).min(*POLL_PERIOD.end()));
        self.earlier_compute_ms += ms + to_ms(unanswered);
    }

    /// It has been told to read another source, which is not to blame for the wait so far.
    pub(super) fn on_rewired(&mut self) {
        self.earlier_input_ms = self.input.ms;
    }

    /// Its inputs will come by way of the client. Once in a wait, that clears it and its source of the time without them.
    pub(super) fn on_bridged(&mut self) {
        if !std::mem::replace(&mut self.was_bridged, true) {
            (self.input, self.earlier_input_ms) = Default::default();
        }
    }

    pub fn earlier_input_ms(&self) -> f32 {
        self.earlier_input_ms
    }

    pub(super) fn on_status(&mut self, now: Time, compute: Advance, input: Advance, queue_ms: f32) {
        self.compute.update(now, compute);
        self.input.update(now, input);
        self.earlier_input_ms = self.earlier_input_ms.min(self.input.ms);
        self.queue_ms = queue_ms;
        self.longest_queue_ms = self.longest_queue_ms.max(queue_ms).min(to_ms(LONGEST_QUEUE));
    }

    /// Takes how many rows it has `received`, if its source has more waiting and nobody quotes a queue. Once that has long been so,
    /// says how long each has taken.
    pub fn time_inflow(&mut self, now: Time, received: Option<u32>) -> Option<f32> {
        self.inflow = received.map(|received| self.inflow.unwrap_or((now, received)));
        let (since, before) = self.inflow.filter(|&(since, _)| now - since >= INFLOW_SAMPLE)?;
        self.inflow = None;
        Some(received?.saturating_sub(before))
            .filter(|&rows| rows > 0)
            .map(|rows| to_ms(now - since) / rows as f32)
    }

    /// Takes how many of its `computed` outputs the client has `received`, each of which should take `row_ms`.
    pub(super) fn on_outputs(&mut self, now: Time, received: u32, computed: u32, row_ms: f32) {
        let (overrun, before) = &mut self.output;
        let rows = received.saturating_sub(std::mem::replace(before, received));
        overrun
            .update(now, Advance { done: received, available: computed, expected_ms: rows as f32 * row_ms });
    }

    /// By how much its own work has overrun, and its source's sending, beyond an allowance for each.
    pub(super) fn overruns_ms(&self, allowance_ms: impl FnOnce() -> f32) -> (f32, f32) {
        let earlier_ms = if self.compute.busy.is_some() { self.earlier_compute_ms } else { 0.0 };
        let own_ms = (earlier_ms + self.compute.ms).max(self.output.0.ms);
        if own_ms + self.input.ms == 0.0 {
            return (0.0, 0.0);
        }
        let allowance_ms = allowance_ms();
        ((own_ms - allowance_ms).max(0.0), (self.input.ms - allowance_ms - self.dial_ms).max(0.0))
    }
}

impl Overrun {
    fn update(&mut self, now: Time, Advance { done, available, expected_ms }: Advance) {
        // If it has finished all that it had, it may have been waiting for more since.
        let busy_since = self.busy.filter(|&(_, end)| done < end).map(|(since, _)| since);
        let ms =
            busy_since.map_or(0.0, |since| self.ms + to_ms(now - since) - TOLERATED_SLOWNESS * expected_ms);
        *self = Overrun { ms: ms.max(0.0), busy: (done < available).then_some((now, available)) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::limits::LONGEST_QUEUE;

    /// The overrun of a replica with 100 rows to compute at 10 ms each, that has done so many after a second.
    fn overrun_ms(done: u32) -> f32 {
        let idle = Advance { done: 0, available: 0, expected_ms: 0.0 };
        let mut delays = Delays::default();
        delays.on_status(Time::ZERO, Advance { available: 100, ..idle }, idle, 0.0);
        let compute = Advance { done, available: 100, expected_ms: 10.0 * done as f32 };
        delays.on_status(Time::ZERO + Duration::from_secs(1), compute, idle, 0.0);
        delays.overruns_ms(|| 100.0).0
    }

    #[test]
    fn only_work_that_is_far_slower_than_predicted_overruns() {
        assert_eq!([0, 10, 40, 100].map(overrun_ms), [900.0, 600.0, 0.0, 0.0]);
    }

    #[test]
    fn a_hop_that_comes_back_no_further_answers_for_the_poll_that_it_missed_but_not_for_a_whole_freeze() {
        let idle = Advance { done: 0, available: 0, expected_ms: 0.0 };
        let overrun_ms = |silent_ms| {
            let (mut delays, left) = (Delays::default(), Time::ZERO + Duration::from_millis(silent_ms));
            delays.on_status(Time::ZERO, Advance { available: 1, ..idle }, idle, 0.0);
            delays.on_left_route(left);
            delays.on_status(left, Advance { available: 1, ..idle }, idle, 0.0);
            delays.overruns_ms(|| 0.0).0
        };
        assert_eq!([500, 20_000].map(overrun_ms), [500.0, to_ms(*POLL_PERIOD.end())]);
    }

    #[test]
    fn no_quote_excuses_more_than_a_repair_would_bear() {
        let (mut delays, idle) = (Delays::default(), Advance { done: 0, available: 0, expected_ms: 0.0 });
        [1e9, 0.0].into_iter().for_each(|quote_ms| delays.on_status(Time::ZERO, idle, idle, quote_ms));
        assert_eq!((delays.queue_ms(), delays.longest_queue_ms()), (0.0, to_ms(LONGEST_QUEUE)));
    }
}
