//! Finding hops for the gaps in a chain.
//!
//! A session first trusts its view and just opens hops. When that fails or takes long it holds a `canvass`, and then prefers those
//! that said yes. Only when every holder that it asked has answered does it say that there is no room.

use std::time::Duration;

use super::Session;
use super::choice::Purpose;
use super::hop::Role;
use crate::client::{LATELY, Shared};
use crate::membership::Entry;
use crate::route::holes;
use crate::*;

/// How often the view is looked through while some blocks have no candidate.
const LOOK_EVERY: Duration = Duration::from_millis(200);

impl Session {
    /// Opens hops in the chain's gaps. Returns blocks whose holders have all said that they have no room.
    pub(super) fn mend(&mut self, now: Time, shared: &mut Shared) -> Option<Span> {
        self.search.expire(now, &mut shared.membership);
        let look = self.fill_gaps(now, shared);
        self.keep_roll(now, shared, look.as_deref().unwrap_or_default());
        let has_looked = look.is_some();
        let lacking = look.unwrap_or_else(|| self.search.canvassed.clone());
        let full = lacking.iter().copied().find(|&hole| has_looked && self.is_full(now, shared, hole));
        if self.search.dials.is_unfinished() {
            if self.search.dials.is_waiting(now) {
                return full;
            }
        } else if self.has_uncalled(shared) {
            self.roll.wait_for_latecomer(now);
        } else if now < self.search.next_canvass {
            return full;
        }
        // A new session has the whole swarm to choose from, unless most of its picks are silent.
        let is_in_doubt = self.delivery.is_stalled()
            || self.search.is_wary()
                && (self.delivery.is_routed() || self.search.silences > self.chain().count() as u32 / 2);
        if let Some(span) = self.delivery.starving(now).filter(|_| self.is_whole()) {
            self.canvass(now, shared, vec![span], vec![span], true);
        } else if has_looked && (!lacking.is_empty() || is_in_doubt) || !self.roll.missing().is_empty() {
            // Hops that are still being opened may come to nothing too.
            self.canvass(now, shared, holes(self.all_blocks(), self.granted()), lacking, full.is_some());
        }
        full
    }

    /// Holders that have room but are shunned say nothing of the others, which may only be slower to answer. Nor do
    /// the first to be heard after a cut.
    fn is_full(&self, now: Time, shared: &Shared, hole: Span) -> bool {
        let has_room = |peer| {
            self.search
                .offers
                .get(peer)
                .is_some_and(|(rooms, _)| rooms.iter().any(|room| room.overlaps(hole)))
        };
        let is_early = shared.touch.is_recovering(now)
            || self.search.lacking_since.is_none_or(|since| now - since < LATELY);
        let may_be_back = |entry: &Entry| {
            entry.is_down() && entry.advert.state == PeerState::Serving && entry.advert.span.overlaps(hole)
        };
        let is_just_back = shared.touch.was_lost_within(now, 2 * LATELY);
        self.search.has_heard_out(&shared.membership, hole)
            && !(is_just_back && shared.membership.entries().any(may_be_back))
            && !(is_early && self.shunned.iter().any(has_room))
    }

    /// Looks through the view, if there are gaps and it is time. Returns the blocks that had no candidate.
    fn fill_gaps(&mut self, now: Time, shared: &mut Shared) -> Option<Vec<Span>> {
        if self.is_whole() {
            self.search.on_whole();
            return None;
        }
        let is_starting = !self.delivery.is_routed();
        if is_starting
            && (shared.membership.is_refreshing()
                || self.path != Path::Ring && {
                    shared.membership.locate(now);
                    shared.membership.is_locating()
                })
        {
            return None;
        }
        let gaps = self.gaps();
        if gaps.is_empty() || is_starting && self.is_in_a_round() {
            return None;
        }
        if !self.may_start(now, shared) || now < self.search.next_look {
            return None;
        }
        let mut lacking = Vec::new();
        if self.is_new() {
            lacking = self.fill(now, shared, self.all_blocks(), Purpose::Start);
            self.search.next_look = now + self.pause_between_tries(&shared.membership);
        } else {
            // What is left of a repair that was partly refused may be planned again, or it would end in slivers.
            let settled = self.chain().filter(|hop| !hop.is_unused_repair()).map(|hop| hop.span);
            for span in holes(self.all_blocks(), settled) {
                if gaps.iter().any(|&gap| span.covers(gap)) {
                    lacking.extend(self.fill(now, shared, span, Purpose::Repair));
                }
            }
            self.moves.review_soon(now, &mut shared.rng);
        }
        if !lacking.is_empty() {
            self.search.lacking_since.get_or_insert(now);
            if lacking.iter().any(|&hole| !self.search.was_canvassed(hole)) {
                self.search.next_canvass = now;
            }
            self.search.next_look = now + if is_starting { 2 * LOOK_EVERY } else { LOOK_EVERY };
        }
        Some(lacking)
    }

    /// Makes the best hops through `span` the chain there. Returns the blocks that had no candidate.
    fn fill(&mut self, now: Time, shared: &mut Shared, span: Span, purpose: Purpose) -> Vec<Span> {
        let choice = match self.choose(shared, span, purpose) {
            Ok(choice) => choice,
            Err(lacking) => return lacking,
        };
        self.search.has_only_scraps = !self.delivery.is_routed() && self.is_scraps(shared, &choice);
        if self.search.has_only_scraps {
            self.close_where(now, shared, |_| true);
            return Vec::new();
        }
        let is_kept = |epoch| choice.hops.iter().any(|hop| hop.epoch == Some(epoch));
        self.close_where(now, shared, |hop| {
            hop.is_main() && span.covers(hop.span) && !is_kept(hop.key.epoch)
        });
        if purpose == Purpose::Start {
            self.delivery.expect(choice.price);
        }
        for hop in choice.hops.into_iter().filter(|hop| hop.epoch.is_none()) {
            self.open(now, shared, hop.advert, hop.span, Role::Main, self.claim(purpose));
        }
        Vec::new()
    }
}
