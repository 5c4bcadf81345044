//! Hops beside the chain: standbys that shorten a repair, and moves that are filled before the switch.

use std::time::Duration;

use rand::RngExt;

use super::Session;
use super::choice::{Choice, Purpose};
use super::hop::{Hop, Role};
use crate::client::Shared;
use crate::config::transfer_ms;
use crate::route::first_hole;
use crate::view::View;
use crate::*;

/// A hop gets a standby once replaying into a stranger would take longer than this, in ms.
const LONGEST_COLD_REPLAY_MS: f32 = 500.0;
/// A standby that is called on owes the client the tapes that it has made, for a whole herd. Those that would take
/// longer than this to send, it sends ahead.
const LONGEST_OWED_TAPE_MS: f32 = 1400.0;
/// For each this many sessions on a lost peer, one is expected to be ahead in line at the replacement.
const SESSIONS_A_QUEUE: f32 = 32.0;
const STANDBY_EVERY: Duration = Duration::from_secs(3);
const STANDBY_BACKOFF: f32 = 0.25;
const MOST_DECLINED: usize = 32;
/// How often the chain is held against the best that the swarm offers, and how soon if that is pressing.
const REVIEW_EVERY: Duration = Duration::from_secs(30);
const REVIEW_SOON: Duration = Duration::from_secs(4);
/// A move must promise this share off the chain's price, or sessions would swing to and fro.
const LEAST_GAIN: f32 = 0.13;
const LEAST_GAIN_IF_BEHIND: f32 = 0.07;
const LEAST_GAIN_IF_AHEAD: f32 = 0.2;
/// The more hops a move has, the likelier that one is refused, so it is planned again around the rest.
const MOST_REPLANS: f32 = 5.0;
/// Each hop of a move that is refused puts the next move off by this long, up to a limit.
const MOVE_BACKOFF_S: f32 = 2.0;
const LONGEST_BACKOFF: Duration = Duration::from_secs(60);
/// A peer that has become this much slower is left, for hops that are this much cheaper.
const STRAGGLER: f32 = 1.4;
const FLEE_EVERY: Duration = Duration::from_secs(1);
/// A detour that has not caught up by then is given up.
const LONGEST_FILL: Duration = Duration::from_secs(30);
/// How long a hop that was replaced is kept: once its replacement works, and at most.
const RETIRED_FOR: Duration = Duration::from_millis(1500);
const FORMER_FOR: Duration = Duration::from_secs(25);

/// When each kind of detour is next thought about.
#[derive(Default)]
pub(super) struct Plans {
    standby: Time,
    flee: Time,
    pub rescue: Time,
    review: Option<Time>,
    /// The review is due, and waits for a fresh view.
    is_surveying: bool,
    /// A hop of the move under way was refused, and how often that has happened.
    is_thwarted: bool,
    replans: u32,
    /// How many such refusals it has had since it last moved.
    pub thwarted: u32,
    /// The peers that have refused to stand by, newest last.
    pub declined: Vec<NodeId>,
}

impl Plans {
    pub fn next(&self, now: Time) -> Time {
        let planned = [self.standby, self.flee].into_iter().chain(self.review).filter(|&at| at > now);
        planned.fold(now + STANDBY_EVERY, Time::min)
    }

    pub fn on_refused(&mut self, now: Time, hop: &Hop) {
        self.is_thwarted |= hop.is_improvement();
        self.thwarted += u32::from(hop.is_improvement());
        if hop.claim.is_standby() {
            if self.declined.len() == MOST_DECLINED {
                self.declined.remove(0);
            }
            self.declined.push(hop.peer());
            // Where many say no, the swarm has none to spare, and asking costs it dials.
            self.standby = self
                .standby
                .max(now + STANDBY_EVERY.mul_f32(1.0 + self.declined.len() as f32 * STANDBY_BACKOFF));
        }
    }

    /// A chain that was mended in haste, or that is too slow, is soon looked at again.
    pub fn review_soon(&mut self, now: Time, dice: &mut Dice) {
        let backoff = Duration::from_secs_f32(MOVE_BACKOFF_S * self.thwarted as f32).min(LONGEST_BACKOFF);
        let soon = now + (REVIEW_SOON + backoff).mul_f32(dice.random_range(0.5..2.0));
        self.review = Some(self.review.map_or(soon, |planned| planned.min(soon)));
    }
}

impl Hop {
    /// Whether other peers are believed to serve all its blocks.
    fn has_rivals(&self, view: &View) -> bool {
        let others =
            view.entries().filter(|entry| entry.is_serving() && entry.card.contact.id != self.peer());
        first_hole(self.span, others.map(|entry| entry.card.span)).is_none()
    }

    /// Whether its peer is going, or has become slow.
    pub(super) fn is_failing(&self, view: &View) -> bool {
        view.get(self.peer()).is_some_and(|entry| {
            entry.card.state != PeerState::Serving
                || entry.card.cost.step_ms > STRAGGLER * self.card.cost.step_ms
                || view.record.has_failed_since(self.peer(), self.since)
        })
    }
}

/// What a token takes the sessions that the peers serve, going by their cards.
fn usual_token_ms(view: &View) -> f32 {
    let (hops, steps_per_s) =
        view.live().fold((0.0, 0.0), |sum, card| (sum.0 + f32::from(card.hops), sum.1 + card.steps_per_s));
    if steps_per_s > 0.0 { 1e3 * hops / steps_per_s } else { f32::INFINITY }
}

impl Session {
    /// Switches to the detours that are ready or needed, and closes what is of no more use.
    pub(super) fn take_detours(&mut self, now: Time, shared: &mut Shared) {
        if shared.config.strategy.moves && (self.delivery.delivered == 0 || self.delivery.is_stalled()) {
            // A hop that has not caught up keeps no tokens coming, so if it fails it is simply dropped for another.
            let is_useless =
                |hop: &&Hop| !hop.is_filled && hop.is_failing(&shared.view) && hop.has_rivals(&shared.view);
            let failing: Vec<_> = self.chain().filter(is_useless).map(|hop| hop.key).collect();
            self.close_where(now, shared, |hop| failing.contains(&hop.key));
        }
        if std::mem::take(&mut self.plans.is_thwarted) && self.may_replan() {
            self.improve(now, shared);
        }
        self.dismiss_formers(now, shared);
        self.call_home(now, &shared.view);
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
            if !self.can_replace(span) || !all(&|hop| !hop.is_failing(&shared.view) && !is_stale(hop)) {
                if role == Role::Filling(span) {
                    self.plans.review_soon(now, &mut shared.dice);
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
                self.plans.thwarted /= 2;
                if is_needed {
                    self.plans.review_soon(now, &mut shared.dice);
                }
            } else {
                kept.push(role);
            }
        }
        let is_done = |hop: &&Hop| match hop.role {
            Role::Main | Role::Suspect | Role::Retired => false,
            Role::Resting => !self.can_replace(hop.span) || !hop.may_return(now, &shared.view),
            Role::Filling(_) => !kept.contains(&hop.role),
            Role::Standby(_) => {
                let stands_by_itself = |main: &Hop| main.peer() == hop.peer() && main.span.overlaps(hop.span);
                !kept.contains(&hop.role) || self.chain().any(stands_by_itself)
            }
        };
        let done: Vec<HopKey> = self.hops.iter().filter(is_done).map(|hop| hop.key).collect();
        self.close_where(now, shared, |hop| done.contains(&hop.key));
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
            let has_failed = hop.role == Role::Suspect || hop.is_failing(&shared.view);
            match hop.may_stand_by {
                _ if has_failed && shared.config.strategy.moves => self.hops[index].rest(now),
                Some(span) if keeps_standbys && !has_failed && !self.has_detour(span, hop.span) => {
                    self.hops[index].stand_down(now, span)
                }
                _ => self.hops.remove(index).close(now, shared),
            }
        }
    }

    /// Opens the detours that are worth having.
    pub(super) fn plan_detours(&mut self, now: Time, shared: &mut Shared) {
        if self.delivery.delivered == 0 || !self.is_whole() {
            return;
        }
        if shared.config.strategy.races {
            self.rescue(now, shared);
        }
        if now >= self.plans.flee && shared.config.strategy.moves {
            self.flee(now, shared);
        }
        if self.delivery.is_overdue(now) || self.delivery.is_held || !self.chain().all(|hop| hop.is_filled) {
            return;
        }
        let jitter = shared.dice.random_range(0.5..1.5);
        let was_behind = self.delivery.is_behind;
        if self.plans.review.is_none() {
            self.delivery.usual_ms = usual_token_ms(&shared.view);
        }
        self.delivery.take_stock(now, self.request.max_tokens);
        if self.delivery.is_behind && (!was_behind || self.plans.review.is_none()) {
            self.plans.review_soon(now, &mut shared.dice);
        }
        let review = *self.plans.review.get_or_insert(now + REVIEW_EVERY.mul_f32(jitter));
        if now >= review && !std::mem::replace(&mut self.plans.is_surveying, true) {
            shared.refresh_view(now);
        }
        if now >= review && !shared.discovery.is_refreshing() {
            (self.plans.review, self.plans.is_surveying) = (None, false);
            if shared.config.strategy.moves && !self.is_moving(self.all_blocks()) {
                self.plans.replans = 0;
                self.improve(now, shared);
            }
        }
        if now >= self.plans.standby {
            self.plans.standby = now + STANDBY_EVERY.mul_f32(jitter);
            self.add_standbys(now, shared);
        }
    }

    /// Starts to move off peers that are going or slow: to their standbys if they have some.
    fn flee(&mut self, now: Time, shared: &mut Shared) {
        let is_exposed = |hop: &&Hop| hop.is_failing(&shared.view) && !self.is_moving(hop.span);
        for (span, peer) in
            self.chain().filter(is_exposed).map(|hop| (hop.span, hop.peer())).collect::<Vec<_>>()
        {
            self.plans.flee = now + FLEE_EVERY;
            self.plans.review_soon(now, &mut shared.dice);
            let covering = |hop: &Hop| {
                hop.role.detour().filter(|detour| detour.covers(span) && !self.is_moving(*detour))
            };
            if let Some(detour) = self.hops.iter().find_map(covering) {
                for hop in self.hops.iter_mut().filter(|hop| hop.role == Role::Standby(detour)) {
                    hop.take_role(now, Role::Filling(detour));
                    hop.claim = Claim::Repair;
                }
                continue;
            }
            self.search.note_herd(&shared.view, peer);
            let is_going = shared.view.get(peer).is_none_or(|entry| !entry.is_serving());
            let is_better = |choice: &Choice| choice.hops.iter().all(|hop| hop.card.contact.id != peer);
            match self.choose(shared, span, Purpose::Repair) {
                Ok(choice) if is_going || is_better(&choice) => {
                    for hop in choice.hops {
                        self.open(now, shared, hop.card, hop.span, Role::Filling(span), Claim::Repair);
                    }
                }
                _ => shared.ask_about(now, span, self.chain().map(|hop| hop.card.contact.clone()), false),
            }
        }
    }

    /// Starts to move to a better chain, if there is one, keeping what it can of the hops that it has.
    fn improve(&mut self, now: Time, shared: &mut Shared) {
        let least_gain = if self.delivery.is_behind {
            LEAST_GAIN_IF_BEHIND
        } else if self.delivery.is_ahead {
            LEAST_GAIN_IF_AHEAD
        } else {
            LEAST_GAIN
        };
        let gains = |choice: &Choice, price_now: f32| choice.price < (1.0 - least_gain) * price_now;
        let choice = self.choose(shared, self.all_blocks(), Purpose::Improve).ok();
        let chosen = choice
            .filter(|choice| gains(choice, self.price_now(shared)))
            .map_or(Vec::new(), |choice| choice.hops);
        self.close_where(now, shared, |hop| {
            hop.is_improvement() && chosen.iter().all(|kept| kept.epoch != Some(hop.key.epoch))
        });
        let (claim, mains): (_, Vec<_>) =
            (self.claim(Purpose::Improve), self.chain().map(|hop| Some(hop.key.epoch)).collect());
        for run in chosen.split(|hop| mains.contains(&hop.epoch)).filter(|run| !run.is_empty()) {
            let detour = Role::Filling(Span::new(run[0].span.start, run[run.len() - 1].span.end));
            for chosen in run {
                match self.hops.iter_mut().find(|hop| chosen.epoch == Some(hop.key.epoch)) {
                    Some(hop) => hop.role = detour,
                    None => self.open(now, shared, chosen.card.clone(), chosen.span, detour, claim),
                }
            }
        }
    }

    /// Whether the hops that are left of a move, some of whose peers said no, are worth planning around.
    fn may_replan(&mut self) -> bool {
        self.plans.replans += 1;
        self.plans.replans as f32 <= MOST_REPLANS
            && self.is_whole()
            && !self.hops.iter().any(|hop| matches!(hop.role, Role::Filling(_)) && !hop.is_improvement())
    }

    fn add_standbys(&mut self, now: Time, shared: &mut Shared) {
        let last_claim = match shared.config.strategy.recovery {
            Recovery::Cold | Recovery::Striped => return,
            Recovery::Staged | Recovery::Primed => Claim::Staged,
            Recovery::Twin => Claim::Twin,
        };
        let rows = self.confirmed() as f32;
        for hop in self.hops.iter_mut().filter(|hop| matches!(hop.role, Role::Standby(_))) {
            hop.is_saved_ahead |=
                rows * hop.card.link.up_ms(shared.config.position_bytes) > LONGEST_OWED_TAPE_MS;
        }
        let is_bare = |hop: &&Hop| {
            let covers = |other: &Hop| {
                other.role.detour().or(other.may_stand_by).is_some_and(|d| d.overlaps(hop.span))
            };
            !self.hops.iter().any(covers)
                && !self.is_soon_back(now, hop)
                && self.cold_replay_ms(shared, hop) > LONGEST_COLD_REPLAY_MS
        };
        for span in self.chain().filter(is_bare).map(|hop| hop.span).collect::<Vec<_>>() {
            for hop in self.choose(shared, span, Purpose::Standby).map_or(Vec::new(), |choice| choice.hops) {
                // Only the last hop of a detour can leave its inputs be: the others must make the next one's.
                let claim = if hop.span.end == span.end { last_claim } else { Claim::Twin };
                self.open(now, shared, hop.card, hop.span, Role::Standby(span), claim);
            }
        }
    }

    /// About how long it would take to send and compute all that a replacement of `hop` would lack.
    fn cold_replay_ms(&self, shared: &Shared, hop: &Hop) -> f32 {
        let upstream = self.chain().find(|up| up.span.end == hop.span.start);
        let mbit =
            shared.config.link.up_mbit.min(hop.card.link.up_mbit) + upstream.unwrap_or(hop).card.link.up_mbit;
        // Token ids cost nothing to send, but a replacement in two parts has the same rows to pass on.
        let send_ms = transfer_ms(shared.config.position_bytes, mbit.min(hop.card.link.down_mbit));
        // All of a peer's sessions are lost with it, and queue behind each other at the other holders.
        let herd = 1.0
            + f32::from(shared.view.get(hop.peer()).map_or(0, |entry| entry.card.hops)) / SESSIONS_A_QUEUE;
        herd * self.confirmed() as f32 * (send_ms + f32::from(hop.span.len()) * hop.card.cost.position_ms)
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
