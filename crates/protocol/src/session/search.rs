//! Finding hops for the gaps in a chain.
//!
//! A session first trusts its view and just opens hops. When that fails, it canvasses: it asks many holders at
//! once whether they have room, and then prefers those that said yes. Only when every holder of a block has been
//! asked does it say that there is none, or no room.

use std::sync::Arc;
use std::time::Duration;

use rand::seq::SliceRandom;
use rustc_hash::FxHashMap;

use super::Session;
use super::choice::Purpose;
use super::hop::Role;
use crate::client::Shared;
use crate::route::{first_hole, holes};
use crate::view::{Entry, View};
use crate::*;

/// After this many silent peers, or full ones, the view is no longer trusted.
const SILENCES_BEFORE_CANVASS: u32 = 2;
const REFUSALS_BEFORE_CANVASS: u32 = 3;
/// How often the view is looked through while some blocks have no candidate.
const LOOK_EVERY: Duration = Duration::from_millis(200);
/// Trying another peer takes two round trips, so a shorter wait is not worth avoiding.
const FIRST_WAIT_MS: f32 = 1000.0;
const WAIT_GROWTH: f32 = 1.7;
const CANVASS_EVERY: Duration = Duration::from_secs(1);
/// How many holders of each block a canvass asks, unless a session under way has found none with room.
const CANVASSED: u16 = 5;
/// A repair asks them all where there are no more than this, so that a hole shows in one round.
const FEW_HOLDERS: usize = 128;
/// Time to hear of holders that the view lacks, before a new session is told that there are none.
const LOOK_AROUND: Duration = Duration::from_millis(1100);
/// How long an answer is acted on.
const ANSWER_LIFE: Duration = Duration::from_secs(3);

/// What a session has learnt while its chain has had gaps.
#[derive(Default)]
pub(super) struct Search {
    /// Where each peer said that it had room, and when.
    offers: FxHashMap<NodeId, (Vec<Span>, Time)>,
    /// Peers that owe an offer, and since when.
    asked: FxHashMap<NodeId, Time>,
    /// Peers that had too much to do, and when; and how many such answers the search has had.
    swamped: FxHashMap<NodeId, Time>,
    put_off: u32,
    /// Peers that it found silent itself, and when. Cards from before their end may still be going round.
    dead: FxHashMap<NodeId, Time>,
    silences: u32,
    refusals: u32,
    /// How many sessions were on the busiest peer that this one has had to leave.
    pub herd: u16,
    next_canvass: Time,
    /// After a fruitless look through the view, the next is not before this.
    next_look: Time,
    /// Blocks that had no candidate at the last canvass.
    canvassed: Vec<Span>,
    /// Since when some blocks have had no candidate.
    lacking_since: Option<Time>,
}

/// A peer that is further behind than this counts as full. A repair then waits for whichever is free first, but a
/// newcomer would be refused, so it puts up with more.
fn longest_wait_ms(claim: Claim) -> u32 {
    if claim == Claim::New { 8000 } else { 3000 }
}

impl Search {
    pub fn on_offer(&mut self, now: Time, view: &mut View, from: NodeId, rooms: Vec<Span>) {
        self.dead.remove(&from);
        view.answered(now, from, self.asked.remove(&from));
        if view.get(from).is_some() {
            if !rooms.is_empty() && self.asked.is_empty() {
                self.next_look = now;
            }
            self.offers.insert(from, (rooms, now));
        }
    }

    /// A token shows that every block was held a moment ago.
    pub fn on_token(&mut self) {
        (self.lacking_since, self.herd, self.silences) = (None, 0, 0);
    }

    /// The spans of the holders that have lately answered.
    pub fn answering(&self, view: &View) -> impl Iterator<Item = Span> {
        self.offers
            .keys()
            .filter_map(|&peer| view.get(peer))
            .filter(|entry| entry.has_blocks())
            .map(|entry| entry.card.span)
    }

    /// Whether some peer has had no room or no time for this repair.
    pub fn was_turned_away(&self) -> bool {
        self.refusals + self.put_off > 0
    }

    pub fn note_herd(&mut self, view: &View, peer: NodeId) {
        self.herd = self.herd.max(view.get(peer).map_or(0, |entry| entry.card.hops));
    }

    pub fn on_refusal(&mut self, now: Time, from: NodeId, is_repair: bool) {
        self.refusals += u32::from(is_repair);
        self.offers.insert(from, (Vec::new(), now));
    }

    pub fn on_swamped(&mut self, now: Time, from: NodeId, claim: Claim, is_needed: bool) {
        if self.wait_ms(claim) >= longest_wait_ms(claim) {
            self.on_refusal(now, from, is_needed);
        }
        self.put_off += u32::from(is_needed);
        self.swamped.insert(from, now);
    }

    /// How long the session would wait its turn at a peer. The more often it is sent on, the longer.
    pub fn wait_ms(&self, claim: Claim) -> u32 {
        let grown = (FIRST_WAIT_MS * WAIT_GROWTH.powi(self.put_off.min(8) as i32)) as u32;
        if claim.is_standby() { longest_wait_ms(claim) } else { grown.min(longest_wait_ms(claim)) }
    }

    pub fn on_suspicion(&mut self, view: &View, peer: NodeId) {
        self.silences += 1;
        self.note_herd(view, peer);
    }

    pub fn on_silence(&mut self, view: &mut View, peer: NodeId, leaves_gap: bool) {
        if leaves_gap {
            self.on_suspicion(view, peer);
        }
        view.silence(peer);
    }

    pub fn on_lost(&mut self, view: &mut View, peer: NodeId) {
        if self.asked.remove(&peer).is_some() {
            view.silence(peer);
        }
    }

    fn expire(&mut self, now: Time, view: &mut View) {
        self.offers.retain(|_, &mut (_, at)| now - at < ANSWER_LIFE);
        self.dead.retain(|_, &mut at| now - at < ANSWER_LIFE);
        self.swamped.retain(|_, &mut at| now - at < ANSWER_LIFE);
        self.asked.retain(|&peer, &mut at| {
            let is_overdue = now - at >= view.patience(peer);
            if is_overdue {
                self.silences += u32::from(view.silence(peer));
                self.dead.insert(peer, now);
            }
            !is_overdue
        });
    }

    /// Where a peer may have room for `need`, and how far that is in doubt, from 0 to 1. `granted` hops are known to be there.
    pub fn rooms<'a>(&'a self, card: &'a Card, need: &Need, granted: usize) -> Option<(&'a [Span], f32)> {
        let looks_full = !card.has_room(card.free_positions, need);
        let is_swamped = self.swamped.contains_key(&card.contact.id);
        // Where many peers turn out to be silent, so may be any that has not answered.
        let unanswered = (self.silences as usize + self.asked.len()) as f32;
        let silent_share = unanswered / (1.0 + unanswered + (self.offers.len() + granted) as f32);
        let doubt = if self.is_wary() { silent_share.powi(2) } else { 0.0 };
        match self.offers.get(&card.contact.id) {
            Some((rooms, _)) => Some((rooms, f32::from(is_swamped))),
            None if card.cache_positions < need.positions || self.is_dead(card.contact.id) => None,
            None if looks_full && (need.claim != Claim::Repair || self.is_wary()) => None,
            None => {
                Some((std::slice::from_ref(&card.span), if looks_full || is_swamped { 1.0 } else { doubt }))
            }
        }
    }

    /// Whether this peer has just failed to answer a canvass.
    pub fn is_dead(&self, peer: NodeId) -> bool {
        self.dead.contains_key(&peer)
    }

    fn was_canvassed(&self, hole: Span) -> bool {
        first_hole(hole, self.canvassed.iter().copied()).is_none()
    }

    fn is_wary(&self) -> bool {
        self.silences >= SILENCES_BEFORE_CANVASS || self.refusals >= REFUSALS_BEFORE_CANVASS
    }
}

impl Session {
    /// Opens hops in the chain's gaps. Says why, if it is sure that one cannot be filled.
    pub(super) fn mend(&mut self, now: Time, shared: &mut Shared) -> Option<Stall> {
        self.search.expire(now, &mut shared.view);
        if self.is_whole() {
            if let Some(span) = self.delivery.starving(now).filter(|_| now >= self.search.next_canvass) {
                self.canvass(now, shared, &[span], vec![span], Some(Stall::Capacity(span)));
            }
            // What is known of peers outlasts a search, and what is known of the fault lasts until a token comes.
            (self.search.refusals, self.search.lacking_since) = (0, None);
            self.search.canvassed.clear();
            if self.search.swamped.is_empty() {
                self.search.put_off = 0;
            }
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
        if now >= self.search.next_canvass
            && (!lacking.is_empty()
                || self.search.is_wary()
                    && (!is_starting || self.search.silences > self.chain().count() as u32 / 2))
        {
            // Hops that are still being opened may come to nothing too.
            let unsure =
                holes(self.all_blocks(), self.chain().filter(|hop| hop.is_granted).map(|hop| hop.span));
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
        let whole = hull(gaps).expect("only gaps are canvassed");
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
        self.search.canvassed = lacking;
        let neighbours = self.chain().filter(|hop| hop.is_granted).map(|hop| hop.card.contact.clone());
        shared.ask_about(now, need.span, neighbours, matches!(stall, Some(Stall::NoHolder(_))));
    }
}
