//! The tokens of a long verified answer are confirmed a few at a time, in *rounds*. A witness then has one message, one batch and one
//! message of receipts for each round, and a hop sends as few receipts. `journal/rounds.md` has the figures.
//!
//! Each token reaches its user later by the same *delay*, so the stream keeps the route's rhythm. A token spends that time waiting for
//! the rest of its round, and what is left of it at the gate. The delay grows slowly from nothing. A long pause of the route is taken out of it,
//! which shortens that pause for the user. It is given up whenever the route waits for a confirmation.

use std::time::Duration;

use super::Pipeline;
use crate::Time;
use crate::client::progress::{Progress, WINDOW};
use crate::limits::{LONGEST_ROUND, NOTICE_AFTER, ROUND_POSITIONS, WITNESS_SLACK};
use crate::time::from_ms;

/// After its first so many tokens, an answer is delayed by one for each so many more. One that its reader stops takes under 6% longer.
const TOKENS_TO_EARN_ONE: f32 = 16.0;
/// While the delay grows, the stream is slower by this share.
const GROWTH: f32 = 0.125;
/// Only what a pause has beyond this is taken out of the delay. A busy swarm has many short ones, and needs its rounds most.
const BORNE_PAUSE: Duration = Duration::from_secs(1);
/// The weight of a new timing of the witnesses.
const NEWEST_LAG: f32 = 0.25;

#[derive(Default)]
pub(super) struct Rounds {
    delay: Duration,
    /// How long the hops have been told that a token is held. Each change costs them a spec.
    told: Duration,
    picked: Time,
    open: Option<Round>,
    /// How long the witnesses take for a round.
    lag: Duration,
    /// The end of the round that they are being timed on, and when they were sent it.
    timed: Option<(u32, Time)>,
    /// Where holders are so few, one that is lost takes the receipts that it has kept with it, and there may be none to give them again.
    has_had_sole_holder: bool,
}

/// The tokens that the witnesses have yet to be sent.
#[derive(Clone, Copy)]
struct Round {
    start: u32,
    opened: Time,
    until: Time,
}

impl Rounds {
    /// How long a replica may keep its receipts, or go without rows.
    pub fn told(&self) -> Duration {
        self.told
    }

    /// The first position that the witnesses must not be sent yet, and until when.
    pub fn withheld(&self) -> Option<(u32, Time)> {
        self.open.map(|it| (it.start, it.until))
    }

    /// Gives up the delay, and ends the round.
    pub fn hurry(&mut self) {
        (self.delay, self.told, self.open, self.timed) = Default::default();
    }

    fn on_token(&mut self, now: Time, progress: &Progress<'_>) -> Time {
        let (pace, gap) = (from_ms(progress.pace_ms), now - std::mem::replace(&mut self.picked, now));
        let is_last_input = progress.length() >= progress.request.reach(progress.most_room);
        let pause = gap.saturating_sub(pace + BORNE_PAUSE);
        self.delay = match () {
            () if is_last_input || self.has_had_sole_holder => Duration::ZERO,
            () if !pause.is_zero() => self.delay.saturating_sub(pause),
            () => longest_delay(progress).min(self.delay + gap.min(pace).mul_f32(GROWTH)),
        };
        // The witnesses work on a token's position while the route does, and so have had a trip by the time that it is picked.
        let hold =
            if self.delay.is_zero() { self.delay } else { (self.delay + self.lag).saturating_sub(pace) };
        let trips = |time: Duration| time.div_duration_f32(pace) as u32;
        let spare = hold.min(LONGEST_ROUND);
        if trips(spare) > trips(self.told) || spare < self.told.mul_f32(0.75) {
            self.told = spare;
        }

        let length = progress.length();
        let Round { start, opened, .. } =
            self.open.unwrap_or(Round { start: length - 1, opened: now, until: now });
        let latest = opened + self.delay;
        // The route stands still once the gate is full.
        let has_room = length - start < ROUND_POSITIONS && length - progress.released.position < WINDOW / 2;
        // The tokens of one trip go together. A caller chooses no further token until this one is confirmed.
        let has_drafts = progress.tokens.tip() > length && !progress.request.caller_chooses;
        let until = match () {
            () if has_room && now + pace <= latest => latest,
            () if has_drafts => self.open.map_or(now + WITNESS_SLACK, |it| it.until.min(now + WITNESS_SLACK)),
            () => now,
        };
        self.open = Some(Round { start, opened, until });
        if hold.is_zero() { Time::ZERO } else { now + hold }
    }

    /// Ends a round that is due, and times the last witness by the end of what it has `receipted`.
    fn advance(&mut self, now: Time, progress: &Progress<'_>, receipted: u32) {
        if let Some((_, sent)) = self.timed.take_if(|it| receipted >= it.0) {
            // A repair says little of the next round.
            let lag = (now - sent).min(2 * self.lag + from_ms(progress.pace_ms)).min(NOTICE_AFTER);
            self.lag = self.lag.mul_f32(1.0 - NEWEST_LAG) + lag.mul_f32(NEWEST_LAG);
        }
        if self.open.take_if(|it| it.until <= now).is_some() {
            self.timed.get_or_insert((progress.length(), now));
        }
    }
}

/// The delay that an answer has earned. It has half a trip to spare, so that a round seldom ends just before a token.
fn longest_delay(progress: &Progress<'_>) -> Duration {
    let earned = (progress.delivered as f32 / TOKENS_TO_EARN_ONE - 1.0).min(ROUND_POSITIONS as f32 - 1.0);
    let trips = (earned / progress.tokens_per_trip).floor();
    if trips < 1.0 || progress.request.caller_chooses || from_ms(progress.pace_ms) >= LONGEST_ROUND {
        return Duration::ZERO;
    }
    from_ms((trips + 0.5) * progress.pace_ms).min(LONGEST_ROUND)
}

impl Pipeline {
    /// Enters the token that a verified session has just picked in a round, and says when its user should have it.
    pub fn schedule(&mut self, now: Time, progress: &Progress<'_>) -> Time {
        let told = self.rounds.told;
        self.rounds.has_had_sole_holder |= !self.replicas.sole.is_empty();
        let due = self.rounds.on_token(now, progress);
        if self.rounds.told != told {
            self.reconcile_at = now;
        }
        due
    }

    /// Has all tokens confirmed as soon as can be. A spec makes a hop send the receipts that it has kept.
    pub fn hurry_receipts(&mut self, now: Time) {
        if !self.rounds.told.is_zero() {
            self.reconcile_at = now;
        }
        self.rounds.hurry();
    }

    pub(super) fn advance_rounds(&mut self, now: Time, progress: &Progress<'_>) {
        let last = || self.replicas.get(self.witnesses().last()?.epoch);
        let receipted = self.rounds.timed.and_then(|_| last()).map_or(0, |it| it.receipted);
        self.rounds.advance(now, progress, receipted);
    }
}
