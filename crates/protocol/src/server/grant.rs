//! The room that a forecast has found for a replica.
//!
//! Later sessions are let in because earlier ones will need their room only by and by. So a grant is a course and not a size:
//! the replica may grow at the pace that it has named, up to the end that it has named. It cannot save up for a burst.

use std::time::Duration;

use relay_model::PAGE_POSITIONS;

use crate::Demand;
use crate::time::to_ms;

/// Sessions whose paces differ by less than this factor count as equally fast.
pub(super) const PACE_TOLERANCE: f32 = 1.25;

/// What a replica says of its course: the length that it is catching up to, the length at which it will end, and its pace.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Growth {
    pub length: u32,
    pub end: u32,
    pub pace: Duration,
    /// It is a replay that has taken long already, so its steps do not say when it will end.
    pub lingers: bool,
    pub is_verified: bool,
}

impl From<Demand> for Growth {
    fn from(demand: Demand) -> Growth {
        let pace = crate::time::from_ms(demand.token_ms()).max(Duration::from_micros(1));
        Growth {
            length: demand.length,
            end: demand.expected_length,
            pace,
            lingers: false,
            is_verified: demand.is_verified(),
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Grant {
    /// How far along its course the replica may be by now.
    positions: f32,
    /// The length that it last said it was catching up to.
    length: u32,
    /// That length has never shrunk.
    is_whole: bool,
    end: u32,
    pace: Duration,
}

impl Grant {
    pub fn new(Growth { length, end, pace, .. }: Growth) -> Grant {
        Grant { positions: length.saturating_add(PAGE_POSITIONS) as f32, length, is_whole: true, end, pace }
    }

    pub fn end(&self) -> u32 {
        self.end
    }

    pub fn positions(&self) -> u32 {
        (self.positions as u32).min(self.end)
    }

    /// Whether a replica that now names this course needs no new forecast.
    pub fn covers(&self, growth: Growth) -> bool {
        growth.length <= self.positions()
            && growth.end <= self.end
            && self.pace <= growth.pace.mul_f32(PACE_TOLERANCE)
    }

    /// Gives up whatever a replica that has so many `positions` no longer claims, since forecasts go by the claim.
    pub fn cut_back(&mut self, growth: Growth, positions: u32) {
        let before = std::mem::replace(&mut self.length, growth.length);
        if growth.length < before {
            // A replay that was granted its room at once may as well take it by and by, at a pace that is not its session's.
            if std::mem::take(&mut self.is_whole) && growth.lingers && before <= self.positions() {
                self.pace = growth.pace;
            }
            let most = growth.length.max(positions).saturating_add(PAGE_POSITIONS);
            self.positions = self.positions.min(most as f32);
        }
        (self.end, self.pace) = (self.end.min(growth.end), self.pace.max(growth.pace));
    }

    /// Lets time pass for a replica that has come so far.
    pub fn advance(&mut self, elapsed: Duration, length: u32) {
        let earned = PACE_TOLERANCE * to_ms(elapsed) / to_ms(self.pace);
        let most = length.saturating_add(PAGE_POSITIONS) as f32 + earned;
        self.positions = (self.positions + earned).min(most.max(self.positions));
    }

    /// Takes back the room that a replica has yet to fill, as forecasts no longer count it.
    pub fn suspend(&mut self, positions: u32) {
        self.end = self.end.min(positions);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);
    const GROWTH: Growth = Growth {
        length: 100,
        end: 5000,
        pace: Duration::from_millis(100),
        lingers: false,
        is_verified: false,
    };

    #[test]
    fn a_grant_keeps_ahead_of_a_session_at_its_pace_until_its_end() {
        let mut grant = Grant::new(GROWTH);
        for length in (100..=5000).step_by(10) {
            assert!((length..=5000).contains(&grant.positions()));
            grant.advance(SECOND, length);
        }
    }

    #[test]
    fn a_replica_that_dawdles_saves_up_nothing() {
        let mut grant = Grant::new(GROWTH);
        (0..1000).for_each(|_| grant.advance(SECOND, 100));
        assert!(grant.positions() < 100 + 2 * PAGE_POSITIONS);
    }

    #[test]
    fn what_a_replica_has_ceased_to_claim_needs_a_new_forecast() {
        let first = Growth { length: 4000, ..GROWTH };
        let lesser = [GROWTH, Growth { end: 4000, ..first }, Growth { pace: 2 * first.pace, ..first }];
        for growth in lesser {
            let mut grant = Grant::new(first);
            grant.cut_back(growth, 1);
            assert!(grant.covers(growth) && !grant.covers(first), "{growth:?}");
        }
    }

    #[test]
    fn a_faster_pace_and_a_suspended_course_need_a_new_forecast() {
        let mut grant = Grant::new(GROWTH);
        assert!(grant.covers(GROWTH) && !grant.covers(Growth { pace: GROWTH.pace / 2, ..GROWTH }));
        grant.suspend(100);
        assert!(!grant.covers(GROWTH) && grant.positions() == 100);
    }
}
