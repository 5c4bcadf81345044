//! Moving to other peers while the old ones still serve: off those that fail, and to a faster chain.
//!
//! It is the slowest sessions that count. So those that are behind the swarm's usual pace look for a better chain
//! often, and take a small gain, while those that are ahead leave the fast peers' room to them.

use std::time::Duration;

use rand::RngExt;

use super::Session;
use super::choice::{Choice, Purpose};
use super::hop::{Hop, Role};
use crate::client::Shared;
use crate::membership::Membership;
use crate::*;

/// How often the chain is held against the best that the swarm offers, and how soon if that is pressing.
const REVIEW_EVERY: Duration = Duration::from_secs(30);
const REVIEW_SOON: Duration = Duration::from_secs(4);
/// How far over the usual pace a session's must be heading, for it to be behind.
const BEHIND: f32 = 1.13;
/// Its rhythm is a guess until it has had this many tokens.
const TOKENS_TO_TELL: u32 = 16;
/// A move must promise this share off the chain's price, or sessions would swing to and fro.
const LEAST_GAIN: f32 = 0.13;
const LEAST_GAIN_IF_BEHIND: f32 = 0.07;
const LEAST_GAIN_IF_AHEAD: f32 = 0.2;
/// The more hops a move has, the likelier that one is refused, so it is planned again around the rest.
const MOST_REPLANS: u32 = 5;
/// Each hop of a move that is refused puts the next move off by this long, or a full swarm would be asked without end.
const BACKOFF: Duration = Duration::from_secs(2);
const LONGEST_BACKOFF: Duration = Duration::from_secs(60);
const FLEE_EVERY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Moves {
    flee: Time,
    review: Option<Time>,
    /// The review is due, and waits for a fresh view.
    is_surveying: bool,
    /// What a token takes the swarm's sessions, if there are any.
    usual_ms: Option<f32>,
    pub standing: Standing,
    /// A hop of the move under way was refused, and how often it has been planned again.
    is_thwarted: bool,
    replans: u32,
    /// How many hops of moves it has lately been refused.
    refusals: u32,
}

/// Where a session's pace is heading, against the usual.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Standing {
    Ahead,
    #[default]
    Level,
    Behind,
}

impl Moves {
    /// When there is next something to think about.
    pub fn plans(&self) -> impl Iterator<Item = Time> {
        self.review.into_iter().chain([self.flee])
    }

    pub fn on_refused(&mut self, hop: &Hop) {
        self.is_thwarted |= hop.is_improvement();
        self.refusals += u32::from(hop.is_improvement());
    }

    pub fn on_switched(&mut self) {
        self.refusals /= 2;
    }

    /// A chain that was mended in haste, or that is too slow, is soon looked at again.
    pub fn review_soon(&mut self, now: Time, rng: &mut Rng) {
        let wait = REVIEW_SOON + (BACKOFF * self.refusals).min(LONGEST_BACKOFF);
        let soon = now + wait.mul_f32(rng.random_range(0.5..2.0));
        self.review = Some(self.review.map_or(soon, |planned| planned.min(soon)));
    }
}

/// What a token takes the sessions that the peers serve, going by their adverts.
pub(super) fn usual_token_ms(membership: &Membership) -> Option<f32> {
    let (hops, steps_per_s) = membership
        .live()
        .fold((0.0, 0.0), |sum, advert| (sum.0 + f32::from(advert.hops), sum.1 + advert.steps_per_s));
    (steps_per_s > 0.0).then(|| 1e3 * hops / steps_per_s)
}

impl Session {
    /// Starts to move off peers that are going or slow: to their standbys if they have some.
    pub(super) fn flee(&mut self, now: Time, shared: &mut Shared) {
        if now < self.moves.flee {
            return;
        }
        let is_exposed = |hop: &&Hop| hop.is_failing(&shared.membership) && !self.is_moving(hop.span);
        for (span, peer) in
            self.chain().filter(is_exposed).map(|hop| (hop.span, hop.peer())).collect::<Vec<_>>()
        {
            self.moves.flee = now + FLEE_EVERY + 2 * shared.membership.strain.slack();
            self.moves.review_soon(now, &mut shared.rng);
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
            self.search.note_herd(&shared.membership, peer);
            let is_going = shared.membership.get(peer).is_none_or(|entry| !entry.is_serving());
            let is_better = |choice: &Choice| choice.hops.iter().all(|hop| hop.advert.contact.id != peer);
            match self.choose(shared, span, Purpose::Repair) {
                Ok(choice) if is_going || is_better(&choice) => self.open_escape(now, shared, span, choice),
                _ => shared.membership.find_room(now, span),
            }
        }
    }

    /// Takes stock, and looks for a better chain if it is time.
    pub(super) fn review(&mut self, now: Time, shared: &mut Shared) {
        let moves = &mut self.moves;
        if moves.review.is_none() {
            moves.usual_ms = usual_token_ms(&shared.membership);
        }
        let pace_ms = self.delivery.pace_ms(now, self.request.max_tokens);
        let standing = match moves.usual_ms.filter(|_| self.delivery.delivered >= TOKENS_TO_TELL) {
            Some(usual_ms) if pace_ms > BEHIND * usual_ms => Standing::Behind,
            Some(usual_ms) if pace_ms < usual_ms => Standing::Ahead,
            _ => Standing::Level,
        };
        let was = std::mem::replace(&mut moves.standing, standing);
        if standing == Standing::Behind && (was != standing || moves.review.is_none()) {
            moves.review_soon(now, &mut shared.rng);
        }
        let planned = || {
            now + REVIEW_EVERY
                .mul_f32(shared.membership.strain.thrift().sqrt() * shared.rng.random_range(0.5..1.5))
        };
        if now < *moves.review.get_or_insert_with(planned) {
            return;
        }
        if !std::mem::replace(&mut moves.is_surveying, true) {
            shared.membership.refresh(now);
        }
        if !shared.membership.is_refreshing() {
            (moves.review, moves.is_surveying) = (None, false);
            if shared.config.strategy.moves && !self.is_moving(self.all_blocks()) {
                self.moves.replans = 0;
                self.improve(now, shared);
            }
        }
    }

    /// Plans around the hops that are left of a move, some of whose peers said no.
    pub(super) fn replan_move(&mut self, now: Time, shared: &mut Shared) {
        if std::mem::take(&mut self.moves.is_thwarted) {
            self.moves.replans += 1;
            let is_needed = |hop: &Hop| matches!(hop.role, Role::Filling(_)) && !hop.is_improvement();
            if self.moves.replans <= MOST_REPLANS && self.is_whole() && !self.hops.iter().any(is_needed) {
                self.improve(now, shared);
            }
        }
    }

    /// Starts to move to a better chain, if there is one, keeping what it can of the hops that it has.
    fn improve(&mut self, now: Time, shared: &mut Shared) {
        let least_gain = match self.moves.standing {
            Standing::Ahead => LEAST_GAIN_IF_AHEAD,
            Standing::Level => LEAST_GAIN,
            Standing::Behind => LEAST_GAIN_IF_BEHIND,
        };
        let least_gain = least_gain * shared.membership.strain.thrift().powf(0.25);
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
                    None => self.open(now, shared, chosen.advert.clone(), chosen.span, detour, claim),
                }
            }
        }
    }
}
