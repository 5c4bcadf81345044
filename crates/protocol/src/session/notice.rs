//! Telling the user how the chain stands: routes, stalls and refusals.

use std::mem::discriminant;
use std::sync::Arc;
use std::time::Duration;

use super::Session;
use super::delivery::{Delivery, NOTICE_AFTER};
use super::hop::{Hop, Role};
use super::prefill::LAST_REFUSAL;
use super::threshold::Threshold;
use crate::client::{LATELY, Shared};
use crate::route::first_hole;
use crate::*;

/// A repair that is still catching up or being turned away by then is short of capacity, and the notice says so.
const LONGEST_REPLAY: Duration = Duration::from_millis(7000);
/// So is a chain with nothing to repair. That is said later than other things, but within the 5 s that are promised.
const LONGEST_STEP: Duration = Duration::from_millis(4500);
/// When a cut heals, old answers come in one burst, though their senders may have gone since.
const ECHO: Duration = Duration::from_millis(200);
/// A session that has just been given room is no longer short of it, unless its replay takes longer than this.
const RELIEF: Duration = Duration::from_secs(2);
/// But with this much of a wait put down to repairs, one that was short of room before has been so all along.
const MOST_REPAIRING: Duration = Duration::from_millis(8500);
/// A client that brakes harder than this is more likely to be late than its hop is to be dead.
const HARD_BRAKE: f32 = 0.5;
/// How long a new session goes on looking after it first finds no room.
const REFUSAL_WAIT: Duration = Duration::from_secs(3);
/// The same, where room is only lacking for the moment.
const CRUSH_WAIT: Duration = Duration::from_secs(15);
const RETRY_AFTER: Duration = Duration::from_secs(5);

impl Session {
    /// Reports what has changed, given the blocks that the search has just found `full`, and gives up if it is time.
    pub(super) fn report(&mut self, now: Time, shared: &mut Shared, full: Option<Span>) {
        let epochs: Vec<u32> = self.chain().map(|hop| hop.key.epoch).collect();
        if self.is_whole() && epochs != self.delivery.route {
            (self.delivery.route, self.delivery.routed) = (epochs, now);
            self.show_chain();
        }
        self.delivery.was_mended |=
            !self.is_whole() || self.hops.iter().any(|hop| hop.role == Role::Suspect && hop.since == now);
        self.follow_late_step(now);

        let stall = self.unheld(now, shared).map(Stall::NoHolder).or(self.full(full).map(Stall::Capacity));
        let since = self.delivery.stall.map_or(now, |(_, since)| since);
        let kind = |stall: Stall| discriminant(&stall);
        if self.delivery.stall.is_some_and(|(last, _)| stall.map(kind) != Some(kind(last))) {
            self.delivery.relieved = now;
        }
        if let Some((Stall::NoHolder(_), _)) = self.delivery.stall {
            self.delivery.restarted = now;
        }
        self.delivery.stall = stall.map(|stall| (stall, since));

        let (short_for, counted) = &mut self.delivery.short_for;
        let since = std::mem::replace(counted, now);
        if matches!(self.delivery.notice, Some(Stall::Capacity(_))) {
            *short_for += now - since;
        }

        self.admit_if_long(now, shared);
        if let Some(error) = self.reason_to_give_up(now, shared) {
            self.fail(now, shared, error);
        } else if self.delivery.delivered == 0 && !self.is_new() {
            self.delivery.notice = stall.or((!self.is_whole()).then_some(Stall::Repairing));
        } else if let Some(notice) = self.notice(now, shared) {
            self.delivery.notice = Some(notice);
        }
    }

    /// Blocks that have no holder. While connections recover from a cut, no more can be said than was said in it.
    fn unheld(&self, now: Time, shared: &Shared) -> Option<Span> {
        let unheld = self.roll.unheld(now);
        match self.delivery.stall {
            Some((Stall::NoHolder(told), _)) if shared.touch.is_recovering(now) => unheld.and(Some(told)),
            _ => unheld,
        }
    }

    /// Blocks that have no room. Trying a holder proves nothing, so the last finding stands until one grants it.
    fn full(&self, found: Option<Span>) -> Option<Span> {
        match self.delivery.stall {
            Some((Stall::Capacity(span), _)) => found.or(first_hole(span, self.granted())),
            _ => found,
        }
    }

    fn reason_to_give_up(&self, now: Time, shared: &Shared) -> Option<GenerateError> {
        let (delivery, touch) = (&self.delivery, &shared.touch);
        let is_new = self.is_new();
        let never_started =
            is_new && now - delivery.waiting_since >= LAST_REFUSAL && delivery.alarm().is_some();
        let busy = |full| {
            let too_large = self.too_large(shared).filter(|_| !delivery.is_routed());
            too_large.unwrap_or(GenerateError::Busy { full, retry_after: RETRY_AFTER })
        };
        if self.threshold == Threshold::Barred {
            return Some(GenerateError::Overwhelmed { retry_after: RETRY_AFTER });
        }
        if !delivery.is_routed()
            && now - delivery.waiting_since >= REFUSAL_WAIT
            && let Some(full) = self.hopeless_block(&shared.membership)
        {
            return Some(busy(full));
        }
        let (stall, since) = delivery.stall.unwrap_or((Stall::Repairing, now));
        let is_time = match stall {
            Stall::Repairing if !is_new && delivery.delivered == 0 => {
                now - delivery.prefill.advanced.max(delivery.waiting_since) >= self.request.stall_timeout
            }
            Stall::Repairing => false,
            _ if !is_new => now - since >= self.request.stall_timeout,
            Stall::NoHolder(_) => !touch.is_recovering(now),
            Stall::Capacity(full) if self.is_passing_crush(shared, full) => now - since >= CRUSH_WAIT,
            Stall::Capacity(_) => now - since >= REFUSAL_WAIT,
        };
        (is_time || never_started).then(|| match stall {
            Stall::Capacity(full) => busy(full),
            _ if touch.is_quiet_for(now, LATELY) || touch.is_recovering(now) => GenerateError::Unreachable,
            Stall::NoHolder(missing) => GenerateError::NoHolder { missing },
            Stall::Repairing => busy(self.all_blocks()),
        })
    }

    /// Whether the holders of `full` have the cache, and only keep newcomers out while they serve repairs or try strangers.
    fn is_passing_crush(&self, shared: &Shared, full: Span) -> bool {
        let has_cache = |advert: &&Arc<Advert>| {
            let is_far_from_full = 2 * u64::from(advert.hops) * u64::from(self.request.positions())
                < advert.cache_positions.into();
            advert.span.overlaps(full) && (is_far_from_full || advert.may_free_up)
        };
        first_hole(full, shared.membership.live().filter(has_cache).map(|advert| advert.span)).is_none()
    }

    /// Why the next token is held up, if the user should know by now.
    fn notice(&self, now: Time, shared: &Shared) -> Option<Stall> {
        let delivery = &self.delivery;
        let waited = now - delivery.waiting_since;
        let longest_step = LONGEST_STEP - shared.membership.strain.slack();
        if delivery.delivered == 0 || delivery.alarm().is_none() {
            return None;
        }
        // Another hole may have opened just as this one closed, so its end is told once every block has answered.
        if matches!(delivery.notice, Some(Stall::NoHolder(_)))
            && !matches!(delivery.stall, Some((Stall::NoHolder(_), _)))
            && !self.unheard(shared, |answered| answered >= delivery.relieved + ECHO).is_empty()
        {
            return delivery.notice;
        }
        if let Some((stall, _)) = delivery.stall {
            return Some(stall);
        }
        if let Some(span) = self.late_but_sound(now) {
            return (delivery.is_stalled() || waited >= longest_step).then_some(Stall::Capacity(span));
        }
        let is_new_to_it = |hop: &Hop| !hop.is_filled && delivery.waiting_since - hop.since < LATELY;
        let is_mending = delivery.was_mended
            || self.chain().any(|hop| is_new_to_it(hop) || hop.bypass.0 > delivery.waiting_since);
        let is_long =
            if is_mending { self.has_replayed_for_long(now, shared) } else { waited >= longest_step };
        let crawling = self.crawling(now).filter(|_| is_long).or_else(|| self.still_short(now, shared));
        // A client that is far behind may not get another turn in time.
        let is_soon = is_mending || shared.membership.strain.is_overwhelming();
        let is_due = delivery.is_stalled() || waited >= if is_soon { NOTICE_AFTER } else { longest_step };
        let crawling = crawling.or(self.is_own_fault(shared).then(|| self.all_blocks()));
        is_due.then(|| crawling.map_or(Stall::Repairing, Stall::Capacity))
    }

    /// Whether the client's own machine is short of compute, whatever else is amiss. Its suspects may only be late.
    fn is_own_fault(&self, shared: &Shared) -> bool {
        let is_rerouted = self.delivery.routed > self.delivery.waiting_since;
        shared.membership.strain.is_overwhelming()
            || shared.membership.strain.brake() > HARD_BRAKE && !is_rerouted
    }

    /// The blocks that have held the step up, if a race is the only repair so far and every hop that the user knows
    /// of still answers. Such a race will probably be called off.
    fn late_but_sound(&self, now: Time) -> Option<Span> {
        let Delivery { waiting_since, notice, was_mended, holdup, ref route, .. } = self.delivery;
        let is_sound = |hop: &&Hop| {
            // An answer that was already on its way when the hop froze proves nothing.
            let is_overdue = hop.owes_since.is_some_and(|since| now - since >= NOTICE_AFTER / 2);
            let answers = hop.has_answered_lately(now) && hop.answered > Some(waiting_since) && !is_overdue;
            let has_caught_up = hop.is_filled || hop.computed >= self.confirmed();
            route.contains(&hop.key.epoch) && has_caught_up && hop.bypass.0 <= waiting_since && answers
        };
        let is_only_a_race = was_mended
            && !matches!(notice, Some(Stall::Repairing | Stall::NoHolder(_)))
            && self.hops.iter().filter(is_sound).count() >= route.len();
        holdup.worst.filter(|_| is_only_a_race)
    }

    /// Time in a hole or a cut says nothing of capacity, so only the time since counts, unless holders have said so.
    fn has_replayed_for_long(&self, now: Time, shared: &Shared) -> bool {
        let Delivery { waiting_since, restarted, notice, .. } = self.delivery;
        let is_new_try =
            now - restarted < LONGEST_REPLAY || shared.touch.was_lost_within(now, LONGEST_REPLAY);
        now - waiting_since >= LONGEST_REPLAY && (!is_new_try || matches!(notice, Some(Stall::Capacity(_))))
    }

    /// Where it is held up, if room that it was given after a shortage has not ended the wait.
    fn still_short(&self, now: Time, shared: &Shared) -> Option<Span> {
        let Delivery { waiting_since, restarted, short_for: (short_for, _), .. } = self.delivery;
        let was_short = !short_for.is_zero()
            || self.search.was_turned_away() && !shared.touch.was_lost_within(now, MOST_REPAIRING);
        let is_replaying = |hop: &&Hop| !hop.is_filled && hop.has_answered_lately(now);
        let gap = first_hole(self.all_blocks(), self.granted()).filter(|_| self.search.was_turned_away());
        (was_short && now - waiting_since.max(restarted) >= MOST_REPAIRING + short_for)
            .then(|| gap.or_else(|| self.chain().find(is_replaying).map(|hop| hop.span)))?
    }

    /// Where a long wait is for compute or links: every hop is there and answers, or holders turn the session away.
    fn crawling(&self, now: Time) -> Option<Span> {
        let is_told = matches!(self.delivery.notice, Some(Stall::Capacity(_)));
        match first_hole(self.all_blocks(), self.granted()) {
            None if now - self.delivery.relieved < RELIEF => None,
            None if !is_told && !self.chain().all(|hop| hop.has_answered_lately(now)) => None,
            None => {
                self.chain().find(|hop| !hop.is_filled).map(|hop| hop.span).or(self.delivery.holdup.worst)
            }
            gap => gap.filter(|_| self.search.was_turned_away()),
        }
    }
}
