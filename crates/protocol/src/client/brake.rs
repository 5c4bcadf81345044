//! How much a client that is short of CPU slows its sessions, and when it starts no more.
//!
//! Sessions go as fast as they are let, so on a machine that is too small they take all of it, and a repair finds nothing left.
//! A late client therefore rests after each token. The brake bites at once and lets go slowly: it is the rest that makes the
//! lag go away.
//!
//! It is the slowest sessions that count, so the brake sets a least time per token, which those may well take anyway. Where the whole
//! swarm shares its cores, a few ms of lag at each hop slow all sessions evenly, and the brake stays out of that.

use std::time::Duration;

use crate::Time;
use crate::limits::{BUSY_LAG, IDLE_LAG, LONGEST_REST};
use crate::time::from_ms;

/// The brake is fully on at a rest of this many tokens' time.
const MOST_RESTED_TOKENS: f32 = 3.0;
const KEPT_IF_ON_TIME: f32 = 0.8;
/// At this lag a client halves the pace of its sessions.
const HALVING_LAG: Duration = Duration::from_millis(24);
/// A late client's rest after each token shrinks by one token's time in this long.
const BRAKE_MEMORY: Duration = Duration::from_secs(8);

#[derive(Default)]
pub(super) struct Brake {
    /// The rest after each token, in tokens' times, as of `set_at`.
    rested_tokens: f32,
    set_at: Time,
}

impl Brake {
    /// Takes a timer that fired `late`, and the client's `lag` since then. A timer that is on time shows a core to spare, and eases it.
    pub fn on_timer(&mut self, now: Time, late: Duration, lag: Duration) {
        let kept = self.rested_tokens(now) * if late < 2 * IDLE_LAG { KEPT_IF_ON_TIME } else { 1.0 };
        (self.rested_tokens, self.set_at) = (kept.max(rested_tokens_at(lag.min(late))), now);
    }

    pub fn is_on(&self, now: Time) -> bool {
        self.rested_tokens(now) > 0.0
    }

    /// Whether it is fully on at this `lag`, so that one more session would leave no CPU for repairs.
    pub fn is_overwhelmed(lag: Duration) -> bool {
        rested_tokens_at(lag) >= MOST_RESTED_TOKENS
    }

    /// How long a session whose tokens take `pace_ms` should hold the next one back, if the swarm's take `typical_ms`.
    pub fn rest(&self, now: Time, pace_ms: f32, typical_ms: impl FnOnce() -> Option<f32>) -> Duration {
        if !self.is_on(now) {
            return Duration::ZERO;
        }
        let least_ms = (1.0 + self.rested_tokens(now)) * typical_ms().map_or(pace_ms, |ms| ms.min(pace_ms));
        from_ms((least_ms - pace_ms).max(0.0)).min(LONGEST_REST)
    }

    fn rested_tokens(&self, now: Time) -> f32 {
        (self.rested_tokens - (now - self.set_at).div_duration_f32(BRAKE_MEMORY)).max(0.0)
    }
}

fn rested_tokens_at(lag: Duration) -> f32 {
    lag.saturating_sub(BUSY_LAG).div_duration_f32(HALVING_LAG - BUSY_LAG).min(MOST_RESTED_TOKENS)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::limits::BUSY_LAG;

    const SECOND: Duration = Duration::from_secs(1);

    fn halving() -> Brake {
        let mut brake = Brake::default();
        brake.on_timer(Time::ZERO, SECOND, HALVING_LAG);
        brake
    }

    #[test]
    fn it_bites_at_once_and_lets_go_slowly() {
        let (mut brake, ms) = (halving(), Duration::from_millis);
        brake.on_timer(Time::ZERO + BRAKE_MEMORY / 2, ms(2), ms(2));
        assert_eq!(brake.rest(Time::ZERO + BRAKE_MEMORY / 2, 100.0, || None), ms(50));
        assert_eq!(brake.rest(Time::ZERO + BRAKE_MEMORY, 100.0, || None), Duration::ZERO);
    }

    #[test]
    fn a_client_sheds_optional_work_before_it_slows_its_sessions_and_slows_them_before_it_refuses_any() {
        let mut brake = Brake::default();
        brake.on_timer(Time::ZERO, SECOND, BUSY_LAG);
        assert!(!brake.is_on(Time::ZERO));
        assert_eq!([HALVING_LAG, 3 * HALVING_LAG].map(Brake::is_overwhelmed), [false, true]);
    }

    #[test]
    fn a_session_that_is_slow_anyway_rests_less() {
        let rest_ms = |pace_ms| halving().rest(Time::ZERO, pace_ms, || Some(100.0)).as_millis();
        assert_eq!([50.0, 100.0, 150.0, 250.0].map(rest_ms), [50, 100, 50, 0]);
    }

    #[test]
    fn one_freeze_slows_only_a_few_tokens() {
        let (mut brake, lag) = (Brake::default(), 2 * HALVING_LAG);
        brake.on_timer(Time::ZERO, Duration::from_secs(5), lag);
        (0..20).for_each(|_| brake.on_timer(Time::ZERO, Duration::ZERO, lag));
        assert!(brake.rest(Time::ZERO, 100.0, || None) < Duration::from_millis(3));
    }
}
