//! Time as an argument.

use std::ops::{Add, AddAssign, Sub};
use std::time::Duration;

/// An instant on one node's monotonic clock. It never crosses the wire, so clocks need not agree.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Time(u64);

impl Time {
    /// Where the driver started counting.
    pub const ZERO: Time = Time(0);

    /// The instant this long after [`Time::ZERO`].
    pub const fn from_nanos(nanos: u64) -> Time {
        Time(nanos)
    }

    /// How long after [`Time::ZERO`] this is.
    pub const fn as_nanos(self) -> u64 {
        self.0
    }

    /// The instant this long before, or [`Time::ZERO`] if that is later.
    pub fn saturating_sub(self, earlier: Duration) -> Time {
        Time(self.0.saturating_sub(u64::try_from(earlier.as_nanos()).unwrap_or(u64::MAX)))
    }
}

impl Add<Duration> for Time {
    type Output = Time;

    fn add(self, later: Duration) -> Time {
        Time(self.0.saturating_add(u64::try_from(later.as_nanos()).unwrap_or(u64::MAX)))
    }
}

impl AddAssign<Duration> for Time {
    fn add_assign(&mut self, later: Duration) {
        *self = *self + later;
    }
}

/// Zero if `earlier` is in fact later.
impl Sub for Time {
    type Output = Duration;

    fn sub(self, earlier: Time) -> Duration {
        Duration::from_nanos(self.0.saturating_sub(earlier.0))
    }
}

/// Prices and estimates are kept in milliseconds.
pub(crate) fn to_ms(duration: Duration) -> f32 {
    duration.as_secs_f32() * 1e3
}

/// Estimates come from strangers' figures, so nonsense becomes zero and excess an hour.
pub(crate) fn from_ms(ms: f32) -> Duration {
    Duration::from_nanos((ms.clamp(0.0, 3.6e6) * 1e6) as u64)
}
