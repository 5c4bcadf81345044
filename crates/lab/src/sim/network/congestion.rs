//! The congestion window of one direction of a TCP connection, kept as Linux keeps it for `relay-net`: under Reno
//! until the first loss or long queue, and under CUBIC from then on.
//!
//! Acknowledgements are not simulated as packets. The sender works out when each burst will be acknowledged, and the
//! window takes in those that are due whenever it is asked for room. Sizes are in segments.

use smallvec::SmallVec;

use relay_protocol::transport::settings::{SLOW_START_QUEUE, SLOW_START_WINDOW};

use crate::link::Nanos;

/// The window of a new connection, and the least to which idling shrinks it (RFC 6928).
const INITIAL_WINDOW: f32 = 10.0;
/// On a steady path, Linux's retransmission timeout is the round trip plus this.
const TIMEOUT_MARGIN: Nanos = 200_000_000;
/// CUBIC's share of the window that is kept after a loss, and the scale of its growth curve (RFC 9438).
const KEPT_AFTER_LOSS: f32 = 0.7;
const CUBIC_SCALE: f32 = 0.4;
/// Reno's share of the window that is kept after a loss (RFC 5681).
const KEPT_BY_RENO: f32 = 0.5;
/// HyStart ends slow start only at this window or above.
const HYSTART_WINDOW: f32 = 16.0;

pub(super) struct Window {
    size: f32,
    /// Slow start lasts while the window is below this.
    threshold: f32,
    is_cubic: bool,
    round_trip: Nanos,
    /// Oldest first. Mostly there are one or two, which then take no cache miss of their own.
    unacknowledged: SmallVec<[Burst; 2]>,
    in_flight: f32,
    last_sent: Nanos,
    /// The window grows only through acknowledgements that come by this time: those of a flight that filled it.
    filled_until: Nanos,
    /// The size at the last loss under CUBIC, to which the growth curve returns. Zero if there has been none.
    size_at_loss: f32,
    /// When the growth curve began, and the size then.
    curve: Option<(Nanos, f32)>,
    /// Losses that are noticed before this belong to the same round trip, and shrink the window only once.
    recovering_until: Nanos,
}

/// Segments that are sent back to back.
#[derive(Clone, Copy)]
pub(super) struct Burst {
    pub segments: f32,
    /// When the first acknowledgement returns. The rest follow at the link's speed, as does what they release.
    pub acknowledged: Nanos,
    /// How long it waited in the queues of links, which the sender sees as a longer round trip.
    pub queued: Nanos,
    /// How long one segment occupies the slower of the two links.
    pub segment_time: Nanos,
    pub has_loss: bool,
}

impl Window {
    pub fn new(now: Nanos, round_trip: Nanos) -> Window {
        Window {
            size: INITIAL_WINDOW,
            threshold: f32::INFINITY,
            is_cubic: false,
            round_trip,
            unacknowledged: SmallVec::new(),
            in_flight: 0.0,
            last_sent: now,
            filled_until: 0,
            size_at_loss: 0.0,
            curve: None,
            recovering_until: 0,
        }
    }

    pub fn round_trip(&self) -> Nanos {
        self.round_trip
    }

    pub fn retransmission_timeout(&self) -> Nanos {
        self.round_trip + TIMEOUT_MARGIN
    }

    /// How many whole segments may be sent now.
    pub fn room(&mut self, now: Nanos) -> f32 {
        let due = self.unacknowledged.partition_point(|burst| burst.acknowledged <= now);
        (0..due).for_each(|nth| self.on_acknowledged(self.unacknowledged[nth]));
        self.unacknowledged.drain(..due);
        if self.unacknowledged.is_empty() {
            self.in_flight = 0.0;
            self.restart_after_idling(now);
        }
        (self.size - self.in_flight).floor().max(0.0)
    }

    /// When the next acknowledgement makes room.
    pub fn next_acknowledgement(&self) -> Option<Nanos> {
        self.unacknowledged.first().map(|burst| burst.acknowledged)
    }

    pub fn on_sent(&mut self, now: Nanos, mut burst: Burst) {
        // Acknowledgements are cumulative, so none overtakes an earlier one.
        burst.acknowledged =
            self.unacknowledged.last().map_or(0, |last| last.acknowledged).max(burst.acknowledged);
        if let Some((began, _)) = self.curve.as_mut().filter(|_| self.unacknowledged.is_empty()) {
            // The growth curve stands still while nothing is in flight.
            *began = now.min(*began + (now - self.last_sent));
        }
        self.in_flight += burst.segments;
        self.last_sent = now;
        // Slow start doubles the window, so it counts as full from half way.
        let is_full = self.in_flight + 1.0 > self.size
            || (self.size < self.threshold && self.size < 2.0 * self.in_flight);
        if is_full {
            self.filled_until = burst.acknowledged;
        }
        self.unacknowledged.push(burst);
    }

    /// The retransmission timer has run out, so sending starts again from one segment.
    pub fn on_timeout(&mut self, now: Nanos) {
        self.on_loss(now);
        (self.size, self.last_sent) = (1.0, now);
    }

    fn on_acknowledged(&mut self, burst: Burst) {
        self.in_flight -= burst.segments;
        let is_long_queue = burst.queued > SLOW_START_QUEUE.as_nanos() as Nanos;
        self.is_cubic |= is_long_queue && self.size >= SLOW_START_WINDOW as f32;
        if burst.has_loss {
            self.on_loss(burst.acknowledged);
        } else if burst.acknowledged > self.filled_until {
            // A window that is not in full use does not grow.
        } else if !self.is_cubic {
            self.size += burst.segments;
        } else if self.size < self.threshold {
            self.slow_start(burst);
        } else {
            self.follow_curve(burst);
        }
    }

    /// HyStart ends slow start once the window fills half the path, or the round trip has grown.
    fn slow_start(&mut self, burst: Burst) {
        let half_the_path = (self.round_trip / 2) as f32 / burst.segment_time.max(1) as f32;
        let is_queueing = burst.queued > (self.round_trip / 8).clamp(4_000_000, 16_000_000);
        let limit = if is_queueing { self.size } else { half_the_path.max(self.size) }.max(HYSTART_WINDOW);
        if self.size + burst.segments > limit {
            self.threshold = self.threshold.min(limit);
        }
        self.size = (self.size + burst.segments).min(self.threshold);
    }

    fn follow_curve(&mut self, burst: Burst) {
        let (began, first_size) = *self.curve.get_or_insert((burst.acknowledged, self.size));
        let plateau = self.size_at_loss.max(first_size);
        let plateau_s = ((plateau - first_size) / CUBIC_SCALE).cbrt();
        let from_plateau_s = (burst.acknowledged - began + self.round_trip) as f32 / 1e9 - plateau_s;
        let cubic = plateau + CUBIC_SCALE * from_plateau_s * from_plateau_s * from_plateau_s - self.size;
        let as_reno = 3.0 * (1.0 - KEPT_AFTER_LOSS) / (1.0 + KEPT_AFTER_LOSS);
        let before_any_loss = if self.size_at_loss == 0.0 { self.size / 20.0 } else { 0.0 };
        let growth_a_round_trip = cubic.max(as_reno).max(before_any_loss).min(self.size / 2.0);
        self.size += growth_a_round_trip * burst.segments / self.size;
    }

    fn on_loss(&mut self, now: Nanos) {
        if now >= self.recovering_until {
            // CUBIC knows nothing of a loss that came before it took over.
            let (size_at_loss, kept) =
                if self.is_cubic { (self.size, KEPT_AFTER_LOSS) } else { (0.0, KEPT_BY_RENO) };
            (self.size_at_loss, self.curve, self.is_cubic) = (size_at_loss, None, true);
            self.size = (self.size * kept).max(2.0);
            (self.threshold, self.recovering_until) = (self.size, now + self.round_trip);
        }
    }

    /// Each timeout's worth of idling halves the window (RFC 2861).
    fn restart_after_idling(&mut self, now: Nanos) {
        let halvings = now.saturating_sub(self.last_sent + 1) / self.retransmission_timeout();
        if halvings > 0 {
            self.threshold = self.threshold.max(0.75 * self.size);
            let halved = (self.size / (1u64 << halvings.min(32)) as f32).floor();
            self.size = halved.max(INITIAL_WINDOW.min(self.size));
            (self.last_sent, self.curve) = (now, None);
        }
    }
}
