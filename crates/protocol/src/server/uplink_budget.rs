//! The one account of a peer's uplink. Admission, quotes, routes and the price of a draft all read it.
//!
//! *Steady* streams recur with every token: steps, and the rows that keep copies current. The rest is bulk, which is either waited for
//! or *owed*: the backlogs of copies and migrations. Nobody waits for those, so no queue shows when they starve.
//!
//! A background reader that lacks 16 to 32 rows of a decoding replica is served before all bulk. Any chain but a failover's
//! pays a toll for a busy or indebted link, and so does a draft. `journal/uplink-budget.md` has the figures.

use std::time::Duration;

use super::load::BusyShare;
use crate::spec::MOST_BUSY;
use crate::{Class, Time};

/// Newcomers are refused once the steady streams take this share of the uplink. The rest is for bulk.
const MOST_STEADY: f32 = 0.65;
/// A repair that waits counts as so many steps, and a prompt or a copy that is filling as so many.
const REPAIR_WEIGHT: f32 = 80.0;
const FILLING_WEIGHT: f32 = 8.0;
/// New sessions' copies are always filling. More than one beyond this share shows that they are being starved.
const MOST_FILLING: f32 = 0.3;

/// The shares of the link that replicas need for one row a step on each of their streams. Drafts give way, and so claim nothing.
#[derive(Clone, Copy, Default)]
pub(super) struct Claims {
    /// At the paces that their clients name.
    pub named: f32,
    /// Less for those whose steps have long been coming much more slowly.
    pub borne_out: f32,
}

/// The streams of bulk that have rows ready, and wait for nothing but the link.
#[derive(Clone, Copy, Default)]
pub(super) struct Waiting {
    /// As how many steps they count.
    weight: f32,
    owed_ms: f32,
    /// All the copies that the link feeds, and those that are far behind, whichever end holds them up.
    copies: u32,
    filling: u32,
}

impl Waiting {
    pub fn count_copy(&mut self, is_filling: bool) {
        (self.copies, self.filling) = (self.copies + 1, self.filling + u32::from(is_filling));
    }

    /// Counts one whose rows would take `ms`.
    pub fn add(&mut self, class: Class, ms: f32) {
        self.weight += match class {
            Class::Decode => 0.0,
            Class::Repair => REPAIR_WEIGHT,
            Class::Prefill | Class::Background => FILLING_WEIGHT,
        };
        self.owed_ms += if class == Class::Background { ms } else { 0.0 };
    }
}

pub(super) struct UplinkBudget {
    pub claims: Claims,
    /// For how long the link has been sending rows that it owed, in all.
    pub repaid: Duration,
    /// What has really been sent lately: in all, and of those.
    busy: BusyShare,
    repaying: BusyShare,
    waiting: Waiting,
}

impl UplinkBudget {
    pub fn new(now: Time) -> UplinkBudget {
        let (busy, repaying) = (BusyShare::new(now), BusyShare::new(now));
        UplinkBudget {
            claims: Claims::default(),
            repaid: Duration::ZERO,
            busy,
            repaying,
            waiting: Waiting::default(),
        }
    }

    /// Takes for how long the link has been `busy` in all, and what is `waiting` for it now.
    pub fn measure(&mut self, now: Time, busy: Duration, waiting: Waiting) {
        self.busy.update(now, busy);
        self.repaying.update(now, self.repaid);
        self.waiting = waiting;
    }

    pub fn busy_share(&self) -> f32 {
        self.busy.share()
    }

    pub fn repaying_share(&self) -> f32 {
        self.repaying.share()
    }

    pub fn steady_share(&self) -> f32 {
        self.claims.named.min(1.0)
    }

    pub fn owed_ms(&self) -> f32 {
        self.waiting.owed_ms
    }

    /// How long `work_ms` of bulk takes beside the steady streams.
    pub fn stretch(&self, work_ms: f32) -> f32 {
        work_ms / (1.0 - self.claims.named.min(MOST_BUSY))
    }

    /// Whether its copies fall behind. Then even right drafts do harm, since sessions that end sooner bring the next prompts sooner.
    pub fn is_behind(&self) -> bool {
        self.waiting.filling as f32 > 1.0 + MOST_FILLING * self.waiting.copies as f32
    }

    /// Whether it has all the steady streams that it can carry.
    pub fn is_spent(&self) -> bool {
        self.claims.borne_out > MOST_STEADY
    }

    /// By how many rows' time one more row lengthens all waits: its own, those of the steps behind it, and those of all bulk, which
    /// gets only what is left. Of `others` sessions, so many `riders` come out of its batch with it.
    pub fn delayed_rows(&self, riders: f32, others: f32) -> f32 {
        let left = (1.0 - self.busy.share() + self.repaying.share()).clamp(0.02, 1.0);
        let steps = (1.0 - left) * (1.0 / left + riders / 2.0);
        1.0 + (steps.min(others) + self.waiting.weight) / left
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The price of a row after 100 s in which the link has spent so many on steps and on debts, with some streams `waiting`.
    fn delayed_rows(steps_s: u64, repaid_s: u64, waiting: &[Class]) -> f32 {
        let (mut budget, mut all) = (UplinkBudget::new(Time::ZERO), Waiting::default());
        waiting.iter().for_each(|&class| all.add(class, 100.0));
        budget.repaid = Duration::from_secs(repaid_s);
        budget.measure(Time::ZERO + Duration::from_secs(100), Duration::from_secs(steps_s + repaid_s), all);
        budget.delayed_rows(0.0, 100.0).round()
    }

    #[test]
    fn a_row_costs_more_the_more_is_really_sent_but_not_for_debts_that_are_paid() {
        assert_eq!(
            [(0, 0), (55, 0), (88, 0), (55, 40)].map(|(a, b)| delayed_rows(a, b, &[])),
            [1.0, 3.0, 21.0, 3.0]
        );
    }

    #[test]
    fn a_link_is_behind_once_many_of_its_copies_are_filling_but_never_for_one() {
        let is_behind = [(1, 1), (3, 10), (5, 10), (20, 100)].map(|(filling, copies)| {
            let mut budget = UplinkBudget::new(Time::ZERO);
            (0..copies).for_each(|nth| budget.waiting.count_copy(nth < filling));
            budget.is_behind()
        });
        assert_eq!(is_behind, [false, false, true, false]);
    }

    #[test]
    fn steady_streams_leave_a_third_of_the_link_for_bulk() {
        let mut budget = UplinkBudget::new(Time::ZERO);
        for (borne_out, is_spent) in [(0.64, false), (0.66, true)] {
            budget.claims = Claims { named: 1.0, borne_out };
            assert_eq!(budget.is_spent(), is_spent);
        }
    }

    #[test]
    fn it_pays_for_each_copy_that_is_filling_and_most_for_a_repair() {
        let waiting: [&[Class]; 3] = [&[Class::Decode], &[Class::Background; 2], &[Class::Repair]];
        assert_eq!(waiting.map(|it| delayed_rows(55, 0, it)), [3.0, 35.0, 163.0]);
    }
}
