//! How much a client that is short of CPU slows its sessions.
//!
//! Sessions go as fast as they are let, so on a machine that is too small they take all of it, and a repair finds nothing left.
//! A late client therefore rests after each token. The brake bites at once and lets go slowly: it is the rest that makes the
//! lag go away.

use std::time::Duration;

use crate::Time;
use crate::limits::{BRAKE_MEMORY, BUSY_LAG, IDLE_LAG, LONGEST_REST, OVERLOADED_LAG};
use crate::time::from_ms;

/// The brake is fully on at a rest of this many tokens' time.
const MOST_RESTED_TOKENS: f32 = 2.0;
const KEPT_IF_ON_TIME: f32 = 0.8;

#[derive(Default)]
pub(super) struct Brake {
    /// The rest after each token, in tokens' times, as of `set_at`.
    rested_tokens: f32,
    set_at: Time,
}

impl Brake {
    /// Takes a timer that fired `late`, and the client's `lag` since then. The brake begins at half of [`BUSY_LAG`], and has halved
    /// the pace before any session is refused. A timer that is on time shows a core to spare, and eases it.
    pub fn on_timer(&mut self, now: Time, late: Duration, lag: Duration) {
        let wanted = lag.min(late).saturating_sub(BUSY_LAG / 2).div_duration_f32(OVERLOADED_LAG - BUSY_LAG);
        let kept = self.rested_tokens(now) * if late < 2 * IDLE_LAG { KEPT_IF_ON_TIME } else { 1.0 };
        (self.rested_tokens, self.set_at) = (kept.max(wanted.min(MOST_RESTED_TOKENS)), now);
    }

    pub fn is_on(&self, now: Time) -> bool {
        self.rested_tokens(now) > 0.0
    }

    /// How long a session whose tokens take `pace_ms` should hold the next one back.
    pub fn rest(&self, now: Time, pace_ms: f32) -> Duration {
        from_ms(self.rested_tokens(now) * pace_ms).min(LONGEST_REST)
    }

    fn rested_tokens(&self, now: Time) -> f32 {
        (self.rested_tokens - (now - self.set_at).div_duration_f32(BRAKE_MEMORY)).max(0.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_bites_at_once_and_lets_go_slowly() {
        let (mut brake, ms) = (Brake::default(), Duration::from_millis);
        brake.on_timer(Time::ZERO, ms(50), ms(3));
        assert_eq!(brake.rest(Time::ZERO, 100.0), Duration::ZERO);
        brake.on_timer(Time::ZERO, ms(50), ms(16));
        brake.on_timer(Time::ZERO + BRAKE_MEMORY / 2, ms(2), ms(2));
        assert_eq!(brake.rest(Time::ZERO + BRAKE_MEMORY / 2, 100.0), ms(50));
        assert_eq!(brake.rest(Time::ZERO + BRAKE_MEMORY, 100.0), Duration::ZERO);
    }

    #[test]
    fn one_freeze_slows_only_a_few_tokens() {
        let (mut brake, lag) = (Brake::default(), Duration::from_millis(30));
        brake.on_timer(Time::ZERO, Duration::from_secs(5), lag);
        (0..20).for_each(|_| brake.on_timer(Time::ZERO, Duration::ZERO, lag));
        assert!(brake.rest(Time::ZERO, 100.0) < Duration::from_millis(3));
    }
}
