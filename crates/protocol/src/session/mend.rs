//! Finding hops for the gaps in a chain.
//!
//! A session first trusts its view and just opens hops. When that fails, it canvasses: it asks many holders at
//! once whether they have room, and then prefers those that said yes. Only when every holder of a block has been
//! asked does it say that there is none, or no room.

use std::sync::Arc;
use std::time::Duration;

use rand::seq::SliceRandom;

use super::Session;
use super::choice::Purpose;
use super::hop::Role;
use super::search::longest_wait_ms;
use crate::client::Shared;
use crate::route::{first_hole, holes};
use crate::view::Entry;
use crate::*;

/// How often the view is looked through while some blocks have no candidate.
const LOOK_EVERY: Duration = Duration::from_millis(200);
const CANVASS_EVERY: Duration = Duration::from_secs(1);
/// How many holders of each block a canvass asks, unless a session under way has found none with room.
const CANVASSED: u16 = 5;
/// A repair asks them all where there are no more than this, so that a hole shows in one round.
const FEW_HOLDERS: usize = 128;
/// Time to hear of holders that the view lacks, before a new session is told that there are none.
const LOOK_AROUND: Duration = Duration::from_millis(1100);

impl Session {
    /// Opens hops in the chain's gaps. Says why, if it is sure that one cannot be filled.
    pub(super) fn mend(&mut self, now: Time, shared: &mut Shared) -> Option<Stall> {
        self.search.expire(now, &mut shared.view);
        if self.is_whole() {
            if let Some(span) = self.delivery.starving(now).filter(|_| now >= self.search.next_canvass) {
                self.canvass(now, shared, &[span], vec![span], Some(Stall::Capacity(span)));
            }
            self.search.on_whole();
            return None;
        }
        let is_starting = !self.delivery.is_routed();
        if is_starting && (shared.discovery.is_refreshing() || self.path != Path::Ring && shared.locate(now))
        {
            return None;
        }
        let gaps = self.gaps();
        if gaps.is_empty() || now < self.search.next_look {
            return None;
        }
        let mut lacking = Vec::new();
        if is_starting {
            lacking = self.fill(now, shared, self.all_blocks(), Purpose::Start);
        } else {
            // What is left of a repair that was partly refused may be planned again, or it would end in slivers.
            let settled = self.chain().filter(|hop| !hop.is_unused_repair()).map(|hop| hop.span);
            for span in holes(self.all_blocks(), settled) {
                if gaps.iter().any(|&gap| span.covers(gap)) {
                    lacking.extend(self.fill(now, shared, span, Purpose::Repair));
                }
            }
            self.plans.review_soon(now, &mut shared.dice);
        }
        if !lacking.is_empty() {
            self.search.lacking_since.get_or_insert(now);
            if lacking.iter().any(|&hole| !self.search.was_canvassed(hole)) {
                self.search.next_canvass = now;
            }
            self.search.next_look = now + if is_starting { 2 * LOOK_EVERY } else { LOOK_EVERY };
        }
        let has_looked = self.delivery.delivered > 0
            || self.search.lacking_since.is_some_and(|since| now - since >= LOOK_AROUND);
        let stall =
            self.diagnose(shared, &lacking).filter(|stall| has_looked || matches!(stall, Stall::Capacity(_)));
        // A new session has the whole swarm to choose from, unless most of its picks are silent.
        let is_in_doubt =
            self.search.is_wary() && (!is_starting || self.search.silences > self.chain().count() as u32 / 2);
        if now >= self.search.next_canvass && (!lacking.is_empty() || is_in_doubt) {
            // Hops that are still being opened may come to nothing too.
            let unsure = holes(self.all_blocks(), self.granted());
            self.canvass(now, shared, &unsure, lacking, stall);
        }
        stall
    }

    /// Makes the best hops through `span` the chain there. Returns the blocks that had no candidate.
    fn fill(&mut self, now: Time, shared: &mut Shared, span: Span, purpose: Purpose) -> Vec<Span> {
        let choice = match self.choose(shared, span, purpose) {
            Ok(choice) => choice,
            Err(lacking) => return lacking,
        };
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

    /// What the last canvass shows of the blocks that no candidate holds.
    fn diagnose(&self, shared: &Shared, lacking: &[Span]) -> Option<Stall> {
        let holders = |hole: Span| {
            let serving = shared.view.entries().filter(move |entry| {
                entry.has_blocks()
                    && entry.card.span.overlaps(hole)
                    && !self.search.is_dead(entry.card.contact.id)
            });
            serving.map(|entry| &entry.card)
        };
        let unheld = |hole: &Span| first_hole(*hole, holders(*hole).map(|card| card.span));
        let has_said_no = |card: &&Arc<Card>| self.search.offers.contains_key(&card.contact.id);
        let is_full = |hole: &&Span| {
            let awaited =
                |card: &Arc<Card>| self.search.asked.contains_key(&card.contact.id) && !has_said_no(&card);
            holders(**hole).any(|card| has_said_no(&card)) && !holders(**hole).any(awaited)
        };
        let asked = || lacking.iter().filter(|&&hole| self.search.was_canvassed(hole));
        asked()
            .find_map(unheld)
            .map(Stall::NoHolder)
            .or_else(|| asked().find(is_full).copied().map(Stall::Capacity))
    }

    /// Asks holders of the `gaps` for room, silent ones too, and asks around for more holders.
    fn canvass(
        &mut self,
        now: Time,
        shared: &mut Shared,
        gaps: &[Span],
        lacking: Vec<Span>,
        stall: Option<Stall>,
    ) {
        let hull = |spans: &[Span]| Some(Span::new(spans.first()?.start, spans.last()?.end));
        let Some(whole) = hull(gaps) else { return };
        let mut need = self.need(hull(&lacking).unwrap_or(whole), self.claim(Purpose::Repair));
        if !lacking.is_empty() {
            need.catch_up.wait_ms = longest_wait_ms(need.claim);
        }
        let is_new = need.claim == Claim::New;
        let waiting =
            !is_new && (matches!(stall, Some(Stall::Capacity(_))) || self.delivery.starving(now).is_some());
        let within = |spans: &[Span], card: &Card| spans.iter().any(|span| span.overlaps(card.span));
        // A newcomer to a full swarm must cost little, so it asks only where it has found nothing.
        let spans = if is_new && !lacking.is_empty() { &lacking } else { gaps };
        let is_wanted = |entry: &&Entry| {
            !(entry.silent && entry.card.state == PeerState::Gone) && within(spans, &entry.card)
        };
        let mut holders: Vec<&Entry> = shared.view.entries().filter(is_wanted).collect();
        holders.shuffle(&mut shared.dice);
        holders.sort_by_key(|entry| {
            (!entry.is_serving(), !entry.card.has_room(entry.card.free_positions, &need))
        });
        let are_few = !is_new && holders.len() <= FEW_HOLDERS;
        let mut asked = vec![0; self.blocks.into()];
        for card in holders.into_iter().map(|entry| &entry.card) {
            let blocks = || spans.iter().flat_map(|span| span.intersect(card.span).indices());
            let offered =
                self.search.offers.get(&card.contact.id).is_some_and(|(rooms, _)| !rooms.is_empty());
            if offered
                || are_few
                || !is_new && within(&lacking, card)
                || blocks().any(|block| asked[block] < CANVASSED)
            {
                blocks().for_each(|block| asked[block] += 1);
                self.search.asked.entry(card.contact.id).or_insert(now.max(shared.outbox.free_at()));
                shared.outbox.send(now, &card.contact, Message::Seek { session: self.id, need, waiting });
            }
        }
        self.search.next_canvass = now + CANVASS_EVERY;
        if let Some(hole) = hull(&lacking) {
            shared.ask_abroad(now, hole);
        }
        self.search.canvassed = lacking;
        let neighbours = self.chain().filter(|hop| hop.is_granted).map(|hop| hop.card.contact.clone());
        shared.ask_about(now, need.span, neighbours, matches!(stall, Some(Stall::NoHolder(_))));
    }
}
