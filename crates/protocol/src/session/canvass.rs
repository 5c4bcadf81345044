//! Asking many holders at once whether they have room.

use std::time::Duration;

use rand::seq::SliceRandom;

use super::Session;
use super::choice::Purpose;
use super::search::longest_wait_ms;
use crate::client::Shared;
use crate::membership::{Entry, Membership};
use crate::*;

const CANVASS_EVERY: Duration = Duration::from_secs(1);
/// How many holders of each block a canvass asks, unless a session under way has found none with room.
const CANVASSED: u16 = 5;
const CANVASSED_IF_STRAINED: u16 = 2;
/// A repair asks them all where there are no more than this. Each is a dial, and a herd that asked a hundred each
/// would have no CPU left to be repaired with.
const FEW_HOLDERS: usize = 16;

/// What a canvass is about.
struct Question<'a> {
    need: Need,
    /// The blocks that it wants room in.
    wanted: &'a [Span],
    /// Those of them that have no candidate.
    lacking: &'a [Span],
    /// Blocks that are missing from the roll.
    missing: &'a [Span],
}

impl Session {
    /// Asks holders of the `gaps` for room, and asks around for more holders.
    pub(super) fn canvass(
        &mut self,
        now: Time,
        shared: &mut Shared,
        gaps: Vec<Span>,
        lacking: Vec<Span>,
        is_full: bool,
    ) {
        let missing = self.roll.missing();
        let Some(whole) = hull(&gaps).or(hull(&missing)) else { return };
        let mut need = self.need(hull(&lacking).unwrap_or(whole), self.claim(Purpose::Repair));
        if !lacking.is_empty() {
            need.catch_up.wait_ms = longest_wait_ms(need.claim);
        }
        let is_new = need.claim == Claim::New;
        // A newcomer to a full swarm must cost little, so it asks only where it has found nothing.
        let wanted = if is_new && !lacking.is_empty() { &lacking } else { &gaps };
        let question = Question { need, wanted, lacking: &lacking, missing: &missing };
        let is_starving = self.delivery.starving(now).is_some() || self.delivery.has_starved();
        for contact in self.whom_to_ask(now, shared, &question) {
            self.search.asked.entry(contact.id).or_insert(now.max(shared.outbox.free_at()));
            // A waiter keeps newcomers out, which is of no use to it at a peer that it shuns.
            let waiting = !is_new && (is_starving || is_full && !self.shunned.contains(&contact.id));
            shared.outbox.send(now, &contact, Message::Seek { session: self.id, need, waiting });
        }
        if now >= self.search.next_canvass {
            // A call may fail on a connection that was stale, so each holder gets two before a verdict.
            let is_verdict_due = !missing.is_empty() && self.roll.unheld(now).is_none();
            let slack = if is_verdict_due { Duration::ZERO } else { shared.membership.strain.slack() };
            self.search.next_canvass = now + CANVASS_EVERY + slack;
        }
        match hull(&missing) {
            Some(hole) => shared.membership.find_holders(now, hole),
            None => shared.membership.find_room(now, hull(&lacking).unwrap_or(need.span)),
        }
        self.search.canvassed = lacking;
    }

    /// Enough holders of each block, and all where that matters, as far as this round's dials allow.
    fn whom_to_ask(&mut self, now: Time, shared: &mut Shared, question: &Question<'_>) -> Vec<Contact> {
        let (strain, is_new) = (&shared.membership.strain, question.need.claim == Claim::New);
        let holders = self.line_up(now, &shared.membership, &mut shared.rng, question);
        let enough = if strain.is_severe() { CANVASSED_IF_STRAINED } else { CANVASSED };
        let are_few = !is_new && holders.len() <= FEW_HOLDERS;
        let mut asked = vec![0; self.blocks.into()];
        // One silent holder is enough to show that a cut has healed, at which moment all the dials into it get through.
        let mut probed = vec![false; self.blocks.into()];
        let mut chosen = Vec::new();
        self.search.dials.begin_round(strain);
        for (entry, is_done) in holders {
            let Advert { contact, span, .. } = &*entry.advert;
            let blocks = || question.wanted.iter().flat_map(|wanted| wanted.intersect(*span).indices());
            let has_offered = self.search.offers.get(&contact.id).is_some_and(|(rooms, _)| !rooms.is_empty());
            let asks_all = !is_new && touches(question.lacking, entry);
            let adds =
                |block: usize| (asks_all || asked[block] < enough) && !(entry.is_down() && probed[block]);
            let is_asked = touches(question.missing, entry)
                || (has_offered || are_few) && !strain.is_severe()
                || blocks().any(adds);
            if !is_asked {
                continue;
            }
            for block in blocks() {
                asked[block] += 1;
                probed[block] |= entry.is_down();
            }
            // To a client that is behind, even an answer over an open connection is dear.
            let is_free =
                !strain.is_behind() && (entry.is_connected(now) || self.search.was_called(contact.id));
            if !is_done && (is_free || self.search.dials.take(now, strain)) {
                chosen.push(contact.clone());
            }
        }
        chosen
    }

    /// The holders that could be asked, silent ones too, the most promising first. With each, whether it has been.
    fn line_up<'a>(
        &self,
        now: Time,
        membership: &'a Membership,
        rng: &mut Rng,
        question: &Question<'_>,
    ) -> Vec<(&'a Entry, bool)> {
        // Out of turn it asks nobody again, or each advert that a stranger sent would cost a message to every holder.
        let is_out_of_turn = now < self.search.next_canvass || self.search.dials.is_unfinished();
        let is_strained = membership.strain.is_severe();
        let is_done = |id| {
            is_out_of_turn && self.search.has_turned_to(id)
                || is_strained && self.search.asked.contains_key(&id)
        };
        let is_wanted = |entry: &&Entry| {
            let has_left = entry.is_down() && entry.advert.state == PeerState::Gone;
            touches(question.wanted, entry) && !has_left || touches(question.missing, entry)
        };
        let mut holders: Vec<_> = membership
            .entries()
            .filter(is_wanted)
            .map(|entry| (entry, is_done(entry.advert.contact.id)))
            .collect();
        holders.shuffle(rng);
        holders.sort_by_key(|&(entry, is_done)| {
            let looks_full = !entry.advert.has_room(entry.advert.free_positions, &question.need);
            (!is_done, !entry.is_serving(), looks_full, is_strained && !entry.is_connected(now))
        });
        holders
    }
}

fn hull(spans: &[Span]) -> Option<Span> {
    Some(Span::new(spans.first()?.start, spans.last()?.end))
}

fn touches(spans: &[Span], entry: &Entry) -> bool {
    spans.iter().any(|span| span.overlaps(entry.advert.span))
}
