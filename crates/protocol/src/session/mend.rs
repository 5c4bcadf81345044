//! Finding hops for the gaps in a chain.
//!
//! A session first trusts its view and just opens hops. When that fails, it canvasses: it asks many holders at
//! once whether they have room, and then prefers those that said yes. Only when every holder that it asked has
//! answered does it say that there is no room.

use std::time::Duration;

use rand::seq::SliceRandom;

use super::Session;
use super::choice::Purpose;
use super::hop::Role;
use super::search::longest_wait_ms;
use crate::client::{LATELY, Shared};
use crate::route::holes;
use crate::view::Entry;
use crate::*;

/// How often the view is looked through while some blocks have no candidate.
const LOOK_EVERY: Duration = Duration::from_millis(200);
const CANVASS_EVERY: Duration = Duration::from_secs(1);
/// How many holders of each block a canvass asks, unless a session under way has found none with room.
const CANVASSED: u16 = 5;
const CANVASSED_IF_STRAINED: u16 = 2;
/// A repair asks them all where there are no more than this. Each is a dial, and a herd that asked a hundred each
/// would have no CPU left to be repaired with.
const FEW_HOLDERS: usize = 16;

impl Session {
    /// Opens hops in the chain's gaps. Returns blocks whose holders have all said that they have no room.
    pub(super) fn mend(&mut self, now: Time, shared: &mut Shared) -> Option<Span> {
        self.search.expire(now, &mut shared.view);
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
        let is_in_doubt = self.search.is_wary()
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
            entry.silent && entry.card.state == PeerState::Serving && entry.card.span.overlaps(hole)
        };
        let is_just_back = shared.touch.was_lost_within(now, 2 * LATELY);
        self.search.has_heard_out(&shared.view, hole)
            && !(is_just_back && shared.view.entries().any(may_be_back))
            && !(is_early && self.shunned.iter().any(has_room))
    }

    /// Looks through the view, if there are gaps and it is time. Returns the blocks that had no candidate.
    fn fill_gaps(&mut self, now: Time, shared: &mut Shared) -> Option<Vec<Span>> {
        if self.is_whole() {
            self.search.on_whole();
            return None;
        }
        let is_starting = !self.delivery.is_routed();
        if is_starting && (shared.discovery.is_refreshing() || self.path != Path::Ring && shared.locate(now))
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
        if self.delivery.delivered == 0 {
            lacking = self.fill(now, shared, self.all_blocks(), Purpose::Start);
            self.search.next_look = now + self.pause_between_tries(&shared.view);
        } else {
            // What is left of a repair that was partly refused may be planned again, or it would end in slivers.
            let settled = self.chain().filter(|hop| !hop.is_unused_repair()).map(|hop| hop.span);
            for span in holes(self.all_blocks(), settled) {
                if gaps.iter().any(|&gap| span.covers(gap)) {
                    lacking.extend(self.fill(now, shared, span, Purpose::Repair));
                }
            }
            self.moves.review_soon(now, &mut shared.dice);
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
            self.open(now, shared, hop.card, hop.span, Role::Main, self.claim(purpose));
        }
        Vec::new()
    }

    /// Asks holders of the `gaps` for room, silent ones too, and asks around for more holders. Of the blocks that
    /// are missing from the roll it calls every holder.
    fn canvass(
        &mut self,
        now: Time,
        shared: &mut Shared,
        gaps: Vec<Span>,
        lacking: Vec<Span>,
        is_full: bool,
    ) {
        let missing = self.roll.missing();
        let hull = |spans: &[Span]| Some(Span::new(spans.first()?.start, spans.last()?.end));
        let Some(whole) = hull(&gaps).or(hull(&missing)) else { return };
        let mut need = self.need(hull(&lacking).unwrap_or(whole), self.claim(Purpose::Repair));
        if !lacking.is_empty() {
            need.catch_up.wait_ms = longest_wait_ms(need.claim);
        }
        let is_new = need.claim == Claim::New;
        let is_starving = self.delivery.starving(now).is_some();
        let within = |spans: &[Span], card: &Card| spans.iter().any(|span| span.overlaps(card.span));
        // A newcomer to a full swarm must cost little, so it asks only where it has found nothing.
        let spans = if is_new && !lacking.is_empty() { &lacking } else { &gaps };
        // Out of turn it asks nobody again, or each card that a stranger sent would cost a message to every holder.
        let is_due = now >= self.search.next_canvass;
        let is_strained = shared.view.strain.is_severe();
        let is_sweeping = self.search.dials.is_unfinished();
        let is_done = |entry: &Entry| {
            let id = entry.card.contact.id;
            (!is_due || is_sweeping) && self.search.has_turned_to(id)
                || is_strained && self.search.asked.contains_key(&id)
        };
        let is_wanted = |entry: &&Entry| {
            let has_left = entry.silent && entry.card.state == PeerState::Gone;
            within(spans, &entry.card) && !has_left || within(&missing, &entry.card)
        };
        let mut holders: Vec<_> =
            shared.view.entries().filter(is_wanted).map(|entry| (entry, is_done(entry))).collect();
        holders.shuffle(&mut shared.dice);
        holders.sort_by_key(|&(entry, is_done)| {
            let looks_full = !entry.card.has_room(entry.card.free_positions, &need);
            (!is_done, !entry.is_serving(), looks_full, is_strained && !entry.is_connected(now))
        });
        let enough = if is_strained { CANVASSED_IF_STRAINED } else { CANVASSED };
        let are_few = !is_new && !is_strained && holders.len() <= FEW_HOLDERS;
        let mut asked = vec![0; self.blocks.into()];
        // One silent holder is enough to show that a cut has healed, at which moment all the dials into it get through.
        let mut probed = vec![false; self.blocks.into()];
        self.search.dials.begin_round(&shared.view.strain);
        for (entry, is_done) in holders {
            let card = &entry.card;
            let blocks = || spans.iter().flat_map(|span| span.intersect(card.span).indices());
            let offered =
                self.search.offers.get(&card.contact.id).is_some_and(|(rooms, _)| !rooms.is_empty());
            let is_asked = offered && !is_strained
                || are_few
                || within(&missing, card)
                || !is_new
                    && within(&lacking, card)
                    && (!entry.silent || blocks().any(|block| !probed[block]))
                || blocks().any(|block| asked[block] < enough && !(entry.silent && probed[block]));
            // To a client that is behind, even an answer over an open connection is dear.
            let is_free = !shared.view.strain.is_behind()
                && (entry.is_connected(now) || self.search.was_called(card.contact.id));
            if is_asked {
                for block in blocks() {
                    asked[block] += 1;
                    probed[block] |= entry.silent;
                }
            }
            if is_asked && !is_done && (is_free || self.search.dials.take(now, &shared.view.strain)) {
                self.search.asked.entry(card.contact.id).or_insert(now.max(shared.outbox.free_at()));
                // A waiter keeps newcomers out, which is of no use to it at a peer that it shuns.
                let waiting = !is_new && (is_starving || is_full && !self.shunned.contains(&card.contact.id));
                shared.outbox.send(now, &card.contact, Message::Seek { session: self.id, need, waiting });
            }
        }
        if is_due {
            self.search.next_canvass = now + CANVASS_EVERY + shared.view.strain.slack();
        }
        if let Some(hole) = hull(&lacking) {
            shared.ask_abroad(now, hole);
        }
        self.search.canvassed = lacking;
        let neighbours = self.chain().filter(|hop| hop.is_granted).map(|hop| hop.card.contact.clone());
        shared.ask_about(now, hull(&missing).unwrap_or(need.span), neighbours, !missing.is_empty());
    }
}
