//! The clock by which bytes are stamped.

use std::sync::LazyLock;
use std::time::{Duration, Instant};

use nix::time::{ClockId, clock_gettime};

use relay_lab::link::Nanos;

/// One moment on two faces of the same clock. An `Instant` cannot be sent to another process.
static ORIGIN: LazyLock<(Instant, Nanos)> = LazyLock::new(|| {
    let read = || {
        let before = Instant::now();
        let nanos = Duration::from(clock_gettime(ClockId::CLOCK_MONOTONIC).expect("Linux has this clock"));
        (before.elapsed(), (before, nanos.as_nanos() as Nanos))
    };
    // The process may be preempted between two readings, but hardly in each of several tries.
    (0..4).map(|_| read()).min().expect("it tried").1
});

/// The machine's monotonic clock, which all its processes share.
pub fn now() -> Nanos {
    ORIGIN.1 + ORIGIN.0.elapsed().as_nanos() as Nanos
}

pub fn instant(at: Nanos) -> Instant {
    ORIGIN.0 + Duration::from_nanos(at.saturating_sub(ORIGIN.1))
}

pub(super) fn nanos(at: Instant) -> Nanos {
    ORIGIN.1 + (at - ORIGIN.0).as_nanos() as Nanos
}
