//! For how long strangers may keep newcomers out on their word alone. Identities are free, so they all share one allowance.

use std::time::Duration;

use crate::Time;
use crate::limits::{STARVING_LEASE, UNPROVEN_STARVING};

/// A word is paid for unless this many times its lease has passed in quiet, or it could be repeated just as each lease ends.
const QUIET_PER_LEASE: u32 = 4;

/// It comes back `RETURNS` times more slowly than it is used up.
#[derive(Default)]
pub(super) struct Allowance<const RETURNS: u32> {
    used: Duration,
    last_drawn: Option<Time>,
}

impl<const RETURNS: u32> Allowance<RETURNS> {
    /// Whether newcomers may be kept out for another [`STARVING_LEASE`].
    pub fn draw(&mut self, now: Time) -> bool {
        let since = self.last_drawn.replace(now).map_or(Duration::ZERO, |last| now - last);
        let quiet = since.saturating_sub(STARVING_LEASE);
        let cost = since.min(STARVING_LEASE).saturating_sub(quiet / QUIET_PER_LEASE);
        self.used = (self.used + cost).saturating_sub(quiet / RETURNS).min(2 * UNPROVEN_STARVING);
        self.used < UNPROVEN_STARVING
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn at_no_rhythm_does_it_cover_a_third_of_the_time() {
        for period_ms in (500..40_000).step_by(100) {
            let (mut allowance, period) = (Allowance::<20>::default(), Duration::from_millis(period_ms));
            let believed = (0..1000).filter(|&nth| allowance.draw(Time::ZERO + period * nth)).count() as u32;
            assert!(3 * believed * period.min(STARVING_LEASE) < 1000 * period, "{period:?}");
        }
    }
}
