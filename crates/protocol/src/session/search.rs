//! Finding hops for the gaps in a chain.
//!
//! A session first trusts its view and just opens hops. When that fails, it canvasses: it asks many holders at
//! once whether they have room, and then prefers those that said yes. Only when every holder of a block has been
//! asked does it say that there is none, or no room.

use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use rand::seq::SliceRandom;
use rustc_hash::FxHashMap;

use super::Session;
use super::hop::Hop;
use crate::client::Shared;
use crate::route::{Candidate, first_hole, holes, route};
use crate::tape::Tape;
use crate::view::{Entry, View};
use crate::*;

/// How far chance may raise a peer's price.
const CHANCE: f32 = 0.3;
/// After this many silent or full peers, the view is no longer trusted.
const FAILURES_BEFORE_CANVASS: u32 = 2;
/// The price of a peer that has not answered a canvass, against one that has.
const DOUBT: f32 = 20.0;
const LOOK_EVERY: Duration = Duration::from_millis(200);
const CANVASS_EVERY: Duration = Duration::from_secs(1);
/// How many holders of each block a canvass asks, unless a session under way has found none with room.
const CANVASSED: u16 = 5;
/// Time to hear of holders that the view lacks, before saying that there are none.
const LOOK_AROUND: Duration = Duration::from_millis(1500);
/// How long an answer is acted on.
const ANSWER_LIFE: Duration = Duration::from_secs(3);

/// What a session has learnt while its chain has had gaps.
#[derive(Default)]
pub(super) struct Search {
    /// Where each peer said that it had room, and when.
    offers: FxHashMap<NodeId, (Vec<Span>, Time)>,
    /// Peers that owe an offer, and since when.
    asked: FxHashMap<NodeId, Time>,
    failures: u32,
    next_canvass: Time,
    /// After a fruitless look through the view, the next is not before this.
    next_look: Time,
    /// Blocks that had no candidate at the last canvass.
    canvassed: Vec<Span>,
    /// Since when some blocks have had no candidate.
    lacking_since: Option<Time>,
}

impl Search {
    pub fn on_offer(&mut self, now: Time, view: &mut View, from: NodeId, rooms: Vec<Span>) {
        view.answered(now, from, self.asked.remove(&from).map(|at| now - at));
        if view.get(from).is_some() {
            self.offers.insert(from, (rooms, now));
        }
    }

    pub fn on_refusal(&mut self, now: Time, from: NodeId) {
        self.failures += 1;
        self.offers.insert(from, (Vec::new(), now));
    }

    pub fn on_silence(&mut self, view: &mut View, peer: NodeId) {
        self.failures += 1;
        view.silence(peer);
    }

    pub fn on_lost(&mut self, view: &mut View, peer: NodeId) {
        if self.asked.remove(&peer).is_some() {
            view.silence(peer);
        }
    }

    fn expire(&mut self, now: Time, view: &mut View) {
        self.offers.retain(|_, &mut (_, at)| now - at < ANSWER_LIFE);
        self.asked.retain(|&peer, &mut at| {
            let is_overdue = now - at >= view.patience(peer);
            if is_overdue {
                view.silence(peer);
            }
            !is_overdue
        });
    }

    /// The peers that may have room for `need`.
    fn candidates<'a>(&self, view: &'a View, need: &Need, dice: &mut Dice) -> Vec<Candidate<'a>> {
        let mut candidates = Vec::new();
        for Entry { card, .. } in view.entries().filter(|e| e.is_serving() && e.card.span.overlaps(need.span))
        {
            let looks_full = card.free_positions < need.positions;
            let whole = std::slice::from_ref(&card.span);
            let (rooms, doubt) = match self.offers.get(&card.contact.id) {
                Some((rooms, _)) => (rooms.as_slice(), 1.0),
                None if card.cache_positions < need.positions => continue,
                None if looks_full && (need.claim == Claim::New || self.is_wary()) => continue,
                None if looks_full || self.is_wary() => (whole, DOUBT),
                None => (whole, 1.0),
            };
            let bias = doubt * (1.0 + CHANCE * dice.random::<f32>());
            candidates.extend(rooms.iter().map(|room| Candidate {
                card,
                span: room.intersect(card.span),
                bias,
            }));
        }
        candidates
    }

    fn is_wary(&self) -> bool {
        self.failures >= FAILURES_BEFORE_CANVASS
    }
}

impl Session {
    /// Opens hops in the chain's gaps. Says why, if it is sure that one cannot be filled.
    pub(super) fn mend(&mut self, now: Time, shared: &mut Shared) -> Option<Stall> {
        if self.is_whole(shared) {
            self.search = Search::default();
            return None;
        }
        if self.delivery.routed.is_none() && shared.discovery.is_refreshing() {
            return None;
        }
        let gaps = self.gaps(shared);
        if gaps.is_empty() || now < self.search.next_look {
            return None;
        }
        self.search.expire(now, &mut shared.view);
        let mut lacking = Vec::new();
        for &gap in &gaps {
            let candidates = self.search.candidates(&shared.view, &self.need(gap), &mut shared.dice);
            match route(gap, &candidates) {
                Ok(hops) => hops.into_iter().for_each(|(card, span)| self.open(shared, card, span)),
                Err(_) => lacking.extend(holes(gap, candidates.iter().map(|candidate| candidate.span))),
            }
        }
        if !lacking.is_empty() {
            self.search.lacking_since.get_or_insert(now);
            self.search.next_look = now + LOOK_EVERY;
        }
        let has_looked = self.search.lacking_since.is_some_and(|since| now - since >= LOOK_AROUND);
        let stall =
            self.diagnose(shared, &lacking).filter(|stall| has_looked || matches!(stall, Stall::Capacity(_)));
        if now >= self.search.next_canvass && (!lacking.is_empty() || self.search.is_wary()) {
            self.canvass(now, shared, &gaps, lacking, stall);
        }
        stall
    }

    fn open(&mut self, shared: &mut Shared, card: Arc<Card>, span: Span) {
        let positions = 0..self.request.positions();
        self.tapes.retain(|&boundary, _| boundary <= span.start || span.end <= boundary);
        let outputs = self
            .tapes
            .entry(span.end)
            .or_insert_with(|| Tape::new(&shared.config.model, span.end, positions));
        self.epoch += 1;
        let key = HopKey { session: self.id, epoch: self.epoch, secret: shared.dice.random() };
        let place = self.chain.partition_point(|hop| hop.span < span);
        self.chain.insert(place, Hop::new(key, card, span, outputs.end()));
    }

    /// What the last canvass shows of the blocks that no candidate holds.
    fn diagnose(&self, shared: &Shared, lacking: &[Span]) -> Option<Stall> {
        let was_asked = |hole: &&Span| first_hole(**hole, self.search.canvassed.iter().copied()).is_none();
        let holders = |hole: Span| {
            let serving = shared
                .view
                .entries()
                .filter(move |entry| entry.is_serving() && entry.card.span.overlaps(hole));
            serving.map(|entry| &entry.card)
        };
        let unheld = |hole: &Span| first_hole(*hole, holders(*hole).map(|card| card.span));
        let has_said_no = |card: &&Arc<Card>| self.search.offers.contains_key(&card.contact.id);
        let is_full = |hole: &&Span| {
            let awaited =
                |card: &Arc<Card>| self.search.asked.contains_key(&card.contact.id) && !has_said_no(&card);
            holders(**hole).any(|card| has_said_no(&card)) && !holders(**hole).any(awaited)
        };
        let asked = || lacking.iter().filter(was_asked);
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
        let need = self.need(hull(&lacking).unwrap_or(whole));
        let is_new = need.claim == Claim::New;
        let waiting = !is_new && matches!(stall, Some(Stall::Capacity(_)));
        let within = |spans: &[Span], card: &Card| spans.iter().any(|span| span.overlaps(card.span));
        // A newcomer to a full swarm must cost little, so it asks only where it has found nothing.
        let spans = if is_new && !lacking.is_empty() { &lacking } else { gaps };
        let is_wanted = |entry: &&Entry| entry.card.state != PeerState::Gone && within(spans, &entry.card);
        let mut holders: Vec<&Entry> = shared.view.entries().filter(is_wanted).collect();
        holders.shuffle(&mut shared.dice);
        holders.sort_by_key(|entry| (!entry.is_serving(), entry.card.free_positions < need.positions));
        let mut asked = vec![0; whole.end.into()];
        for card in holders.into_iter().map(|entry| &entry.card) {
            let blocks = || spans.iter().flat_map(|span| span.intersect(card.span).indices());
            let offered =
                self.search.offers.get(&card.contact.id).is_some_and(|(rooms, _)| !rooms.is_empty());
            if offered || !is_new && within(&lacking, card) || blocks().any(|block| asked[block] < CANVASSED)
            {
                blocks().for_each(|block| asked[block] += 1);
                self.search.asked.entry(card.contact.id).or_insert(now);
                shared.outbox.send(now, &card.contact, Message::Seek { session: self.id, need, waiting });
            }
        }
        self.search.next_canvass = now + CANVASS_EVERY;
        self.search.canvassed = lacking;
        let neighbours = self.chain.iter().filter(|hop| hop.is_granted).map(|hop| hop.card.contact.clone());
        shared.ask_about(now, need.span, neighbours, matches!(stall, Some(Stall::NoHolder(_))));
    }
}
