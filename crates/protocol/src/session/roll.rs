//! Whether every block still has a holder.
//!
//! Adverts and rumours prove nothing either way, so there is one rule: a block is held if a holder of it has lately
//! answered. When none has, all that are known are called, and if none answers that either, it has no holder.

use std::time::Duration;

use super::Session;
use crate::client::{LATELY, Shared};
use crate::membership::Entry;
use crate::route::holes;
use crate::*;

/// Time for a dial and an answer from across the world. With [`LATELY`], it is within the 5 s that are promised.
const ANSWER_WAIT: Duration = Duration::from_millis(1500);
/// Any more than this, and a hole would be told later than is promised.
const MOST_EXCUSED: Duration = Duration::from_millis(400);
/// A roll is kept several times within this. If it was not, the client was not listening.
const LAPSE: Duration = Duration::from_millis(500);

/// The blocks whose holders are being called.
#[derive(Clone, Default)]
pub(super) struct Roll {
    /// For each block, since when. Empty while nothing is in doubt.
    called: Vec<Option<Time>>,
    kept: Time,
    /// How much time holders have been given back in this call.
    excused: Duration,
}

impl Roll {
    /// The runs of blocks for which no holder has lately answered.
    pub fn missing(&self) -> Vec<Span> {
        runs(self.called.iter().map(Option::is_some))
    }

    /// A client that is short of CPU is slow to dial and to read, so the time that it ran `late` does not count.
    pub fn excuse(&mut self, late: Duration) {
        if self.called.iter().all(Option::is_none) {
            return;
        }
        let late = late.min(MOST_EXCUSED - self.excused);
        self.excused += late;
        self.called.iter_mut().flatten().for_each(|called| *called += late);
    }

    /// A holder that is only now heard of and called needs its time to answer too. A verdict that is out stands.
    pub fn wait_for_latecomer(&mut self, now: Time) {
        let first = self.called.iter().flatten().min();
        if let Some(waited) = first.map(|&called| now - called).filter(|&waited| waited < ANSWER_WAIT) {
            self.excuse(waited);
        }
    }

    /// The first run of blocks for which no holder has answered the call.
    pub fn unheld(&self, now: Time) -> Option<Span> {
        let is_unheld = |called: &Option<Time>| called.is_some_and(|at| now - at >= ANSWER_WAIT);
        runs(self.called.iter().map(is_unheld)).first().copied()
    }
}

impl Session {
    /// Brings the roll up to date. A session under way doubts every block once it has waited for a while, and a new
    /// one only those that it has been `lacking`, since it has asked nobody about the rest.
    pub(super) fn keep_roll(&mut self, now: Time, shared: &mut Shared, lacking: &[Span]) {
        let is_new = self.is_new();
        let since = if is_new { self.search.lacking_since } else { Some(self.delivery.waiting_since) };
        let can_tell = self.delivery.alarm().is_some() && !shared.membership.strain.is_drowning();
        if !can_tell || since.is_none_or(|since| now - since < LATELY) {
            self.roll.excused = Duration::ZERO;
            return self.roll.called.clear();
        }
        shared.touch.check(now);
        // A client that is behind asks less often, and reads the answers later.
        let lag = shared.membership.strain.lag();
        let unheard = self.unheard(shared, |answered| now - answered < LATELY + lag);
        if now - std::mem::replace(&mut self.roll.kept, now) > LAPSE + 2 * lag {
            self.roll.called.clear();
        }
        self.roll.called.resize(self.blocks.into(), None);
        for (block, called) in (0..).zip(&mut self.roll.called) {
            let within = |spans: &[Span]| spans.iter().any(|span| span.contains(block));
            if !within(&unheard) {
                *called = None;
            } else if called.is_none() && (!is_new || within(lacking)) {
                (*called, self.search.next_canvass) = (Some(now.max(shared.outbox.free_at())), now);
            } else if called.is_some_and(|at| now - at < ANSWER_WAIT) && self.search.dials.is_unfinished() {
                // The wait counts from the last holder's call.
                *called = Some(now.max(shared.outbox.free_at()));
            }
        }
    }

    /// Whether it has only just heard of a holder of missing blocks. That is called at once, to answer in time.
    pub(super) fn has_uncalled(&self, shared: &Shared) -> bool {
        let missing = self.roll.missing();
        let is_uncalled = |entry: &Entry| {
            let Advert { contact, span, .. } = &*entry.advert;
            entry.is_serving()
                && missing.iter().any(|missing| missing.overlaps(*span))
                && !self.search.has_turned_to(contact.id)
        };
        !missing.is_empty() && shared.membership.entries().any(is_uncalled)
    }

    /// The runs of blocks of which no holder has answered at a time that `counts`.
    pub(super) fn unheard(&self, shared: &Shared, counts: impl Fn(Time) -> bool) -> Vec<Span> {
        let hops = self.hops.iter().filter(|hop| hop.answered.is_some_and(&counts)).map(|hop| hop.span);
        let others =
            shared.membership.entries().filter(|entry| entry.answered_as_holder().is_some_and(&counts));
        holes(self.all_blocks(), hops.chain(others.map(|entry| entry.advert.span)))
    }
}

/// The runs of blocks that are marked.
fn runs(marks: impl ExactSizeIterator<Item = bool>) -> Vec<Span> {
    let all = Span::new(0, marks.len() as u16);
    holes(all, (0..).zip(marks).filter(|(_, marked)| !marked).map(|(block, _)| Span::new(block, block + 1)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn holders_get_back_the_time_that_the_client_was_held_up() {
        let (mut roll, late) = (Roll { called: vec![None, Some(Time::ZERO)], ..Roll::default() }, LAPSE / 2);
        roll.excuse(late);
        assert_eq!(roll.unheld(Time::ZERO + ANSWER_WAIT), None);
        assert_eq!(roll.unheld(Time::ZERO + ANSWER_WAIT + late), Some(Span::new(1, 2)));
        roll.excuse(ANSWER_WAIT);
        assert!(roll.unheld(Time::ZERO + ANSWER_WAIT + MOST_EXCUSED).is_some());
    }
}
