//! How much cache a set of hops will really need at once.
//!
//! Each reserves its whole length, but has it only at its end, and some will be gone before others get there. A repair
//! may borrow the difference. The forecast can be wrong, and the last to be admitted then has to go (`batch.rs`).

use super::hop::Hop;
use crate::Need;

/// A session may take this much longer to finish than the others take to grow.
const SLOWEST: f32 = 1.5;
/// The future is judged in so many stretches, each by the worst of its two ends.
const STRETCHES: u64 = 16;

/// How one hop is expected to grow, in positions.
#[derive(Clone, Copy)]
pub(super) struct Growth {
    /// What it has or is about to be sent, and what it may come to have.
    length: u64,
    limit: u64,
    /// For how many of the others' steps it may stay. One that is stalled may for any number.
    stay: Option<u64>,
}

impl Growth {
    /// Only rows that it has `received` bring its end nearer, since anybody can claim more.
    pub fn new(need: &Need, received: u32) -> Growth {
        let stay = SLOWEST * need.positions.saturating_sub(received) as f32;
        let length = received.max(need.catch_up.rows).into();
        Growth { length, limit: need.positions.into(), stay: Some(stay as u64) }
    }

    pub fn of(hop: &Hop) -> Growth {
        let growth = Growth::new(&hop.order.need, hop.inputs.end());
        Growth { stay: growth.stay.filter(|_| hop.order.duty.lacking.is_none()), ..growth }
    }
}

/// The most positions that `hops` are expected to have together.
pub(super) fn peak(hops: &[Growth]) -> u64 {
    let stretch = hops.iter().filter_map(|hop| hop.stay).max().unwrap_or(0) / STRETCHES + 1;
    let during = |from: u64| {
        let staying = hops.iter().filter(|hop| hop.stay.is_none_or(|stay| stay >= from));
        staying.map(|hop| (hop.length + from + stretch).min(hop.limit)).sum()
    };
    (0..STRETCHES).map(|index| during(index * stretch)).max().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{CatchUp, Claim, Span};

    /// A hop of 1,000 positions.
    fn hop(claimed: u32, received: u32) -> Growth {
        let (span, catch_up) = (Span::new(0, 8), CatchUp { rows: claimed, ..CatchUp::default() });
        let need = Need { span, positions: 1000, steps_per_s: 3.0, catch_up, claim: Claim::New, rank: 0 };
        Growth::new(&need, received)
    }

    #[test]
    fn only_a_session_that_is_seen_to_be_near_its_end_leaves_room_to_lend() {
        let beside_a_young_one = |other| peak(&[hop(100, 100), other]);
        assert!((1250..1400).contains(&beside_a_young_one(hop(0, 900))));
        assert_eq!(beside_a_young_one(hop(0, 300)), 2000, "the one that is ahead may be the slower");
        assert_eq!(beside_a_young_one(hop(900, 0)), 2000);
        assert_eq!(beside_a_young_one(Growth { stay: None, ..hop(0, 900) }), 2000);
    }
}
