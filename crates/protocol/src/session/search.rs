//! What a session has learnt of peers while looking for hops: who has room, who is swamped, who is silent.

use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};

use super::dials::Dials;
use crate::membership::{Entry, Membership};
use crate::route::first_hole;
use crate::time::to_ms;
use crate::*;

/// After this many silent peers, or full ones, the view is no longer trusted.
const SILENCES_BEFORE_CANVASS: u32 = 2;
const REFUSALS_BEFORE_CANVASS: u32 = 3;
/// Trying another peer takes two round trips, so a shorter wait is not worth avoiding.
const FIRST_WAIT_MS: f32 = 600.0;
/// A chain that is kept for minutes is worth a longer wait, and nobody waits for a standby.
const FIRST_CHOICE_WAIT_MS: f32 = 2000.0;
const STANDBY_WAIT_MS: u32 = 6000;
const WAIT_GROWTH: f32 = 1.7;
/// How long an answer is acted on.
const ANSWER_LIFE: Duration = Duration::from_secs(3);
const SWEEP_LIFE: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(super) struct Search {
    /// Where each peer said that it had room, and when.
    pub offers: FxHashMap<NodeId, (Vec<Span>, Time)>,
    /// Peers that owe an offer, and since when.
    pub asked: FxHashMap<NodeId, Time>,
    /// Peers that had too much to do, and when; and how many such answers the search has had.
    swamped: FxHashMap<NodeId, Time>,
    put_off: u32,
    /// When a repair was first and last turned away, in its present run of tries.
    turned_away: Option<(Time, Time)>,
    /// Peers that it found silent itself, and when. Adverts from before their end may still be going round.
    dead: FxHashMap<NodeId, Time>,
    pub silences: u32,
    /// How many hops it has been refused in all.
    pub rebuffs: u32,
    /// How often since the last token it has dropped a replay for another.
    pub fresh_starts: u32,
    /// The best chain that it last found was not worth taking.
    pub has_only_scraps: bool,
    refusals: u32,
    /// How many sessions were on the busiest peer that this one has had to leave.
    pub herd: u16,
    pub next_canvass: Time,
    pub dials: Dials,
    /// After a fruitless look through the view, the next is not before this.
    pub next_look: Time,
    /// Blocks that had no candidate at the last canvass.
    pub canvassed: Vec<Span>,
    /// Since when some blocks have had no candidate.
    pub lacking_since: Option<Time>,
}

/// A peer that is further behind than this counts as full. A repair then waits for whichever is free first, but a
/// newcomer would be refused, so it puts up with more.
pub(super) fn longest_wait_ms(claim: Claim) -> u32 {
    if claim == Claim::New { 8000 } else { 3000 }
}

impl Search {
    pub fn on_offer(&mut self, now: Time, membership: &mut Membership, from: NodeId, rooms: Vec<Span>) {
        self.dead.remove(&from);
        membership.answered(now, from, self.asked.remove(&from));
        if membership.get(from).is_some_and(|entry| entry.answered_as_holder().is_some()) {
            if !rooms.is_empty() && self.asked.is_empty() {
                self.next_look = now;
            }
            self.offers.insert(from, (rooms, now));
        }
    }

    /// What is known of peers outlasts a search, and what is known of the fault lasts until a token comes.
    pub fn on_whole(&mut self) {
        (self.refusals, self.lacking_since) = (0, None);
        self.canvassed.clear();
        if self.swamped.is_empty() {
            self.put_off = 0;
        }
    }

    /// A token shows that every block was held a moment ago.
    pub fn on_token(&mut self) {
        (self.lacking_since, self.herd, self.silences, self.fresh_starts) = (None, 0, 0, 0);
        (self.dials, self.turned_away) = (Dials::default(), None);
    }

    /// Whether every block of `hole` has a holder that has answered the canvass, and no other is still awaited.
    pub fn has_heard_out(&self, membership: &Membership, hole: Span) -> bool {
        let holder = |&peer| {
            membership.get(peer).filter(|entry| !entry.is_down() && entry.answered_as_holder().is_some())
        };
        let is_awaited = |&peer: &NodeId| {
            let may_answer = membership
                .get(peer)
                .is_some_and(|entry| entry.is_serving() && entry.advert.span.overlaps(hole));
            may_answer && !self.offers.contains_key(&peer) && !self.is_dead(peer)
        };
        self.was_canvassed(hole)
            && !self.dials.is_unfinished()
            && first_hole(hole, self.offers.keys().filter_map(holder).map(|entry| entry.advert.span))
                .is_none()
            && !self.asked.keys().any(is_awaited)
    }

    /// Whether some peer has had no room or no time for this repair.
    pub fn was_turned_away(&self) -> bool {
        self.refusals + self.put_off > 0
    }

    pub fn note_herd(&mut self, membership: &Membership, peer: NodeId) {
        self.herd = self.herd.max(membership.get(peer).map_or(0, |entry| entry.advert.hops));
    }

    pub fn on_refusal(&mut self, now: Time, from: NodeId, is_repair: bool) {
        self.refusals += u32::from(is_repair);
        self.note_turning_away(now, is_repair);
        self.offers.insert(from, (Vec::new(), now));
    }

    pub fn on_swamped(&mut self, now: Time, from: NodeId, claim: Claim, is_needed: bool) {
        if self.wait_ms(claim) >= longest_wait_ms(claim) {
            self.on_refusal(now, from, is_needed);
        }
        self.put_off += u32::from(is_needed);
        self.note_turning_away(now, is_needed && claim == Claim::Repair);
        self.swamped.insert(from, now);
    }

    fn note_turning_away(&mut self, now: Time, is_repair: bool) {
        if is_repair {
            let run = self.turned_away.filter(|&(_, last)| now - last < ANSWER_LIFE);
            self.turned_away = Some((run.map_or(now, |(first, _)| first), now));
        }
    }

    /// How long the session would wait its turn at a peer. The more often it is sent on, the longer, and longer
    /// than it has already spent on that.
    pub fn wait_ms(&self, claim: Claim) -> u32 {
        let first = if claim == Claim::Repair { FIRST_WAIT_MS } else { FIRST_CHOICE_WAIT_MS };
        let spent = self.turned_away.map_or(0.0, |(first, last)| to_ms(last - first));
        let grown = (first * WAIT_GROWTH.powi(self.put_off.min(8) as i32)).max(first + spent) as u32;
        if claim.is_standby() { STANDBY_WAIT_MS } else { grown.min(longest_wait_ms(claim)) }
    }

    pub fn on_suspicion(&mut self, membership: &Membership, peer: NodeId) {
        self.silences += 1;
        self.note_herd(membership, peer);
    }

    pub fn on_silence(&mut self, membership: &mut Membership, peer: NodeId, leaves_gap: bool) {
        if leaves_gap {
            self.on_suspicion(membership, peer);
        }
        membership.silence(peer);
    }

    pub fn on_lost(&mut self, now: Time, membership: &mut Membership, peer: NodeId) {
        if self.asked.remove(&peer).is_some() {
            membership.silence(peer);
            self.dead.insert(peer, now);
        }
    }

    pub fn expire(&mut self, now: Time, membership: &mut Membership) {
        // A slow sweep of many holders would never end, if it forgot the first before it reached the last.
        let life = if self.dials.is_unfinished() { SWEEP_LIFE } else { ANSWER_LIFE };
        self.offers.retain(|_, &mut (_, at)| now - at < life);
        self.dead.retain(|_, &mut at| now - at < life);
        self.swamped.retain(|_, &mut at| now - at < ANSWER_LIFE);
        self.asked.retain(|&peer, &mut at| {
            let is_overdue = now - at >= membership.patience(peer);
            if is_overdue {
                self.silences += u32::from(membership.silence(peer));
                self.dead.insert(peer, now);
            }
            !is_overdue
        });
    }

    /// Where a peer may have room for `need`, and how far that is in doubt, from 0 to 1.
    /// The session's `granted` hops count as peers that answered.
    pub fn rooms<'a>(&'a self, advert: &'a Advert, need: &Need, granted: usize) -> Option<(&'a [Span], f32)> {
        let looks_full = !advert.has_room(advert.free_positions, need);
        let is_swamped = self.swamped.contains_key(&advert.contact.id);
        // Where many peers turn out to be silent, so may be any that has not answered.
        let unanswered = (self.silences as usize + self.asked.len()) as f32;
        let silent_share = unanswered / (1.0 + unanswered + (self.offers.len() + granted) as f32);
        let doubt = if self.is_wary() { silent_share.powi(2) } else { 0.0 };
        match self.offers.get(&advert.contact.id) {
            Some((rooms, _)) => Some((rooms, f32::from(is_swamped))),
            None if advert.cache_positions < need.positions || self.is_dead(advert.contact.id) => None,
            None if looks_full && (need.claim != Claim::Repair || self.is_wary()) => None,
            None => {
                Some((std::slice::from_ref(&advert.span), if looks_full || is_swamped { 1.0 } else { doubt }))
            }
        }
    }

    /// Whether this peer has just said that it has room and time, and nothing is known against it.
    pub fn has_offered(&self, membership: &Membership, peer: NodeId) -> bool {
        self.offers.get(&peer).is_some_and(|(rooms, _)| !rooms.is_empty())
            && !self.swamped.contains_key(&peer)
            && membership.get(peer).is_some_and(Entry::is_serving)
            && membership.record.drag_ms(peer) == 0.0
    }

    /// Whether such peers have room for all of `span` between them, not counting the `shunned`.
    pub fn is_on_offer(&self, membership: &Membership, span: Span, shunned: &FxHashSet<NodeId>) -> bool {
        let offers = self
            .offers
            .iter()
            .filter(|&(&peer, _)| self.has_offered(membership, peer) && !shunned.contains(&peer));
        first_hole(span, offers.flat_map(|(_, (rooms, _))| rooms.iter().copied())).is_none()
    }

    /// Makes a peer that was too slow to answer a last resort for a while.
    pub fn pass_over(&mut self, now: Time, peer: NodeId) {
        self.swamped.insert(peer, now);
    }

    /// Whether this peer has just failed to answer a canvass.
    pub fn is_dead(&self, peer: NodeId) -> bool {
        self.dead.contains_key(&peer)
    }

    /// Whether this peer owes an offer, or has just failed to give one.
    pub fn was_called(&self, peer: NodeId) -> bool {
        self.asked.contains_key(&peer) || self.is_dead(peer)
    }

    /// Whether this peer has been called, or has answered, in the present search.
    pub fn has_turned_to(&self, peer: NodeId) -> bool {
        self.was_called(peer) || self.offers.contains_key(&peer)
    }

    pub fn was_canvassed(&self, hole: Span) -> bool {
        first_hole(hole, self.canvassed.iter().copied()).is_none()
    }

    pub fn is_wary(&self) -> bool {
        self.silences >= SILENCES_BEFORE_CANVASS || self.refusals >= REFUSALS_BEFORE_CANVASS
    }
}
