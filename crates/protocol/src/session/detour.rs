//! Hops beside the chain: when the chain switches to them, and what becomes of those that they replace.
//!
//! `standby`, `moves`, `rescue` and `home` say which detours are opened.

use std::time::Duration;

use super::Session;
use super::choice::Choice;
use super::hop::{Hop, Role};
use crate::client::Shared;
use crate::membership::Membership;
use crate::route::first_hole;
use crate::*;

/// A peer that has become this much slower is left.
const STRAGGLER: f32 = 1.4;
/// But not over so little time a token, which on a small model is only noise.
const NEGLIGIBLE_MS: f32 = 1.0;
/// It may be the replay itself that slows each peer down. So after this many tries in one wait, a slow one is kept.
const MOST_FRESH_STARTS: u32 = 3;
/// A detour that has not caught up by then is given up.
const LONGEST_FILL: Duration = Duration::from_secs(30);
/// How long a hop that was replaced serves on: once its replacement works, and at most.
const RETIRED_FOR: Duration = Duration::from_millis(1500);
const FORMER_FOR: Duration = Duration::from_secs(25);

impl Hop {
    /// Whether other peers are believed to serve all its blocks.
    fn has_rivals(&self, membership: &Membership) -> bool {
        let others = membership.serving().filter(|advert| advert.contact.id != self.peer());
        first_hole(self.span, others.map(|advert| advert.span)).is_none()
    }

    /// Whether its peer is going, or has become slow.
    pub(super) fn is_failing(&self, membership: &Membership) -> bool {
        self.is_forsaken(membership) || self.has_slowed(membership)
    }

    /// Whether its peer is going, or has been found to get nowhere.
    fn is_forsaken(&self, membership: &Membership) -> bool {
        membership.get(self.peer()).is_some_and(|entry| {
            entry.advert.state != PeerState::Serving
                || membership.record.has_failed_since(self.peer(), self.since)
        })
    }

    fn has_slowed(&self, membership: &Membership) -> bool {
        membership.get(self.peer()).is_some_and(|entry| {
            let (step_ms, was_ms) = (entry.advert.cost.step_ms, self.advert.cost.step_ms);
            step_ms > STRAGGLER * was_ms && f32::from(self.span.len()) * (step_ms - was_ms) > NEGLIGIBLE_MS
        })
    }
}

impl Session {
    /// Opens the detours that are worth having.
    pub(super) fn plan_detours(&mut self, now: Time, shared: &mut Shared) {
        if !self.is_whole() {
            return;
        }
        // A long prompt is at risk from its first token on, so its standbys fill behind it.
        if self.delivery.delivered == 0 {
            return self.add_standbys(now, shared);
        }
        if shared.config.strategy.races && !shared.membership.strain.is_overwhelming() {
            self.rescue(now, shared);
        }
        if shared.config.strategy.moves {
            self.flee(now, shared);
        }
        if !self.delivery.is_overdue(now) && !self.delivery.is_held && self.chain().all(|hop| hop.is_filled) {
            if !shared.membership.strain.is_severe() {
                self.review(now, shared);
            }
            self.add_standbys(now, shared);
        }
    }

    /// Opens a detour that takes over `span` as soon as it has caught up, with a repair's right to room.
    pub(super) fn open_escape(&mut self, now: Time, shared: &mut Shared, span: Span, choice: Choice) {
        for hop in choice.hops {
            self.open(now, shared, hop.advert, hop.span, Role::Filling(span), Claim::Repair);
        }
    }

    /// Switches to the detours that are ready or needed, and closes what is of no more use.
    pub(super) fn take_detours(&mut self, now: Time, shared: &mut Shared) {
        if shared.config.strategy.moves && (self.delivery.delivered == 0 || self.delivery.is_stalled()) {
            self.drop_failing_replays(now, shared);
        }
        self.replan_move(now, shared);
        self.dismiss_formers(now, shared);
        self.call_home(now, &shared.membership);
        let mut detours: Vec<(Role, Span)> = Vec::new();
        for hop in &self.hops {
            detours.extend(
                hop.role.detour().filter(|span| span.start == hop.span.start).map(|span| (hop.role, span)),
            );
        }
        detours.sort_by_key(|&(role, _)| matches!(role, Role::Standby(_)));
        let mut kept = Vec::new();
        for (role, span) in detours {
            let all = |test: &dyn Fn(&Hop) -> bool| self.tiles(span, |hop| hop.role == role && test(hop));
            let is_stale =
                |hop: &Hop| (role == Role::Filling(span) || !hop.is_warm) && now - hop.since > LONGEST_FILL;
            if !self.can_replace(span) || !all(&|hop| !hop.is_failing(&shared.membership) && !is_stale(hop)) {
                if role == Role::Filling(span) {
                    self.moves.review_soon(now, &mut shared.rng);
                }
                continue;
            }
            let is_needed = !self.tiles(span, Hop::is_main);
            // One that is far behind was not chosen for catching up fast, so a fresh choice is better.
            if is_needed && !all(&|hop| hop.is_granted && (hop.is_warm || hop.claim == Claim::Repair)) {
                continue;
            }
            if is_needed || all(&|hop| hop.is_filled) {
                self.promote(now, role, span);
                self.moves.on_switched();
                if is_needed {
                    self.moves.review_soon(now, &mut shared.rng);
                }
            } else {
                kept.push(role);
            }
        }
        let is_done = |hop: &&Hop| match hop.role {
            Role::Main | Role::Suspect | Role::Retired => false,
            Role::Resting => !self.can_replace(hop.span) || !hop.may_return(now, &shared.membership),
            Role::Filling(_) => !kept.contains(&hop.role),
            Role::Standby(_) => {
                let stands_by_itself = |main: &Hop| main.peer() == hop.peer() && main.span.overlaps(hop.span);
                !kept.contains(&hop.role) || self.chain().any(stands_by_itself)
            }
        };
        let done: Vec<HopKey> = self.hops.iter().filter(is_done).map(|hop| hop.key).collect();
        self.close_where(now, shared, |hop| done.contains(&hop.key));
    }

    /// A hop that has not caught up keeps no tokens coming, so if it fails it is simply dropped for another.
    fn drop_failing_replays(&mut self, now: Time, shared: &mut Shared) {
        let (membership, is_choosy) = (&shared.membership, self.search.fresh_starts < MOST_FRESH_STARTS);
        let is_useless = |hop: &&Hop| {
            !hop.is_filled
                && (hop.is_forsaken(membership) || is_choosy && hop.has_slowed(membership))
                && hop.has_rivals(membership)
        };
        let failing: Vec<_> = self.chain().filter(is_useless).map(|hop| hop.key).collect();
        self.search.fresh_starts += u32::from(!failing.is_empty());
        self.close_where(now, shared, |hop| failing.contains(&hop.key));
    }

    /// Ends the service of hops that were replaced.
    fn dismiss_formers(&mut self, now: Time, shared: &mut Shared) {
        let keeps_standbys = !matches!(shared.config.strategy.recovery, Recovery::Cold | Recovery::Striped);
        for index in (0..self.hops.len()).rev() {
            let hop = &self.hops[index];
            let is_replaced = || self.tiles(hop.span, |main| main.is_main() && main.is_filled);
            if !matches!(hop.role, Role::Suspect | Role::Retired)
                || now - hop.since < if is_replaced() { RETIRED_FOR } else { FORMER_FOR }
            {
                continue;
            }
            let has_failed = hop.role == Role::Suspect || hop.is_failing(&shared.membership);
            match hop.may_stand_by {
                _ if has_failed && shared.config.strategy.moves => self.hops[index].rest(now),
                Some(span) if keeps_standbys && !has_failed && !self.has_detour(span, hop.span) => {
                    self.hops[index].stand_down(now, span)
                }
                _ => self.hops.remove(index).close(now, shared),
            }
        }
    }

    /// Whether a standby through `span`, with a hop for `part`, would be in another detour's way.
    fn has_detour(&self, span: Span, part: Span) -> bool {
        self.hops.iter().any(|hop| match hop.role {
            Role::Standby(detour) if detour == span => hop.span.overlaps(part),
            role => role.detour().is_some_and(|detour| detour.overlaps(span)),
        })
    }

    pub(super) fn is_moving(&self, span: Span) -> bool {
        self.hops.iter().any(|hop| matches!(hop.role, Role::Filling(detour) if detour.overlaps(span)))
    }
}
