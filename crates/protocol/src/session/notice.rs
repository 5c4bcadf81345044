//! Telling the user how the chain stands: routes, stalls and refusals.

use std::sync::Arc;
use std::time::Duration;

use super::Session;
use super::delivery::NOTICE_AFTER;
use super::hop::Role;
use crate::client::Shared;
use crate::route::first_hole;
use crate::*;

/// A hole is not announced sooner, which leaves it within the 5 s that are promised.
const SURE_OF_HOLE: Duration = Duration::from_millis(3500);
/// A repair that is still catching up or being turned away by then is short of capacity, and the notice says so.
const LONGEST_REPLAY: Duration = Duration::from_millis(7000);
/// A session that has just been given room is no longer short of it, unless its replay takes longer than this.
const RELIEF: Duration = Duration::from_secs(2);
/// How long a new session goes on looking after it first finds no holder, or no room.
const REFUSAL_WAIT: Duration = Duration::from_secs(3);
/// The same, where room is only lacking for the moment.
const CRUSH_WAIT: Duration = Duration::from_secs(15);
/// A session gets its first token or a refusal within 30 s.
const FIRST_TOKEN_WAIT: Duration = Duration::from_secs(28);
const RETRY_AFTER: Duration = Duration::from_secs(5);

impl Session {
    /// Reports what has changed, given what the search has just found, and gives up if it is time.
    pub(super) fn report(&mut self, now: Time, shared: &mut Shared, found: Option<Stall>) {
        let epochs: Vec<u32> = self.chain().map(|hop| hop.key.epoch).collect();
        if self.is_whole() && epochs != self.delivery.route {
            self.delivery.route = epochs;
            self.emit(SessionEvent::Route(self.chain().map(|hop| (hop.peer(), hop.span)).collect()));
        }
        self.delivery.was_mended |=
            !self.is_whole() || self.hops.iter().any(|hop| hop.role == Role::Suspect && hop.since == now);

        let standing = self.standing_stall(shared);
        let stall = standing.filter(|stall| matches!(stall, Stall::NoHolder(_))).or(found).or(standing);
        let since = self.delivery.stall.map_or(now, |(_, since)| since);
        if stall.is_none() && self.delivery.stall.is_some() {
            self.delivery.relieved = now;
        }
        self.delivery.stall = stall.map(|stall| (stall, since));

        if let Some(error) = self.reason_to_give_up(now, shared) {
            self.fail(now, shared, error);
        } else if let Some(notice) = self.notice(now) {
            self.delivery.notice = Some(notice);
        }
    }

    /// What is left of the last finding. Trying a holder proves nothing, so it stands until one answers.
    fn standing_stall(&self, shared: &Shared) -> Option<Stall> {
        match self.delivery.stall?.0 {
            Stall::NoHolder(span) => {
                let holders = shared
                    .view
                    .entries()
                    .filter(|entry| entry.has_blocks() && !self.search.is_dead(entry.card.contact.id));
                let held = self.granted().chain(holders.map(|entry| entry.card.span));
                let elsewhere = first_hole(self.all_blocks(), held).filter(|_| self.delivery.delivered > 0);
                first_hole(span, self.granted().chain(self.search.answering(&shared.view)))
                    .or(elsewhere)
                    .map(Stall::NoHolder)
            }
            Stall::Capacity(span) => first_hole(span, self.granted()).map(Stall::Capacity),
            Stall::Repairing => None,
        }
    }

    fn reason_to_give_up(&self, now: Time, shared: &Shared) -> Option<GenerateError> {
        let delivery = &self.delivery;
        let is_new = delivery.delivered == 0;
        let never_started =
            is_new && now - delivery.waiting_since >= FIRST_TOKEN_WAIT && delivery.alarm().is_some();
        let busy = |full| GenerateError::Busy { full, retry_after: RETRY_AFTER };
        let Some((stall, since)) = delivery.stall else {
            return never_started.then(|| busy(self.all_blocks()));
        };
        let limit = match stall {
            _ if !is_new => self.request.stall_timeout,
            Stall::Capacity(full) if self.is_passing_crush(shared, full) => CRUSH_WAIT,
            _ => REFUSAL_WAIT,
        };
        (never_started || now - since >= limit).then(|| match stall {
            Stall::NoHolder(_) if !shared.discovery.has_heard_since(since) => GenerateError::Unreachable,
            Stall::NoHolder(missing) => GenerateError::NoHolder { missing },
            Stall::Capacity(full) => busy(full),
            Stall::Repairing => busy(self.all_blocks()),
        })
    }

    /// Whether the holders of `full` have the cache, and only keep newcomers out while they serve repairs.
    fn is_passing_crush(&self, shared: &Shared, full: Span) -> bool {
        let has_cache = |card: &&Arc<Card>| {
            let is_far_from_full =
                2 * u64::from(card.hops) * u64::from(self.request.positions()) < card.cache_positions.into();
            card.span.overlaps(full) && is_far_from_full
        };
        first_hole(full, shared.view.live().filter(has_cache).map(|card| card.span)).is_none()
    }

    /// Why the next token is held up, if the user should know by now.
    fn notice(&self, now: Time) -> Option<Stall> {
        let delivery = &self.delivery;
        let waited = now - delivery.waiting_since;
        let is_noticeable = delivery.is_stalled() || waited >= NOTICE_AFTER || delivery.stall.is_some();
        if delivery.delivered == 0 || delivery.alarm().is_none() || !is_noticeable {
            return None;
        }
        // News of a holder that has only just arrived may still be on its way.
        let is_sure = |stall: &Stall| waited >= SURE_OF_HOLE || !matches!(stall, Stall::NoHolder(_));
        let crawling = match first_hole(self.all_blocks(), self.granted()) {
            _ if waited < LONGEST_REPLAY => None,
            None if now - delivery.relieved < RELIEF => None,
            None => self.chain().find(|hop| !hop.is_filled).or(self.chain().next()).map(|hop| hop.span),
            gap => gap.filter(|_| self.search.was_turned_away()),
        };
        let found = delivery.stall.map(|(stall, _)| stall).filter(is_sure);
        found.or(crawling.map(Stall::Capacity)).or(Some(Stall::Repairing))
    }
}
