//! Handing tokens to the user, and the rhythm in which they come.

use std::time::Duration;

use relay_model::{Digest, History};

use super::Session;
use super::holdup::Holdup;
use super::prefill::Prefill;
use super::window::{WINDOW, Window};
use crate::client::Shared;
use crate::time::{from_ms, to_ms};
use crate::*;

/// A wait this long is worth a notice, whatever its cause.
pub(super) const NOTICE_AFTER: Duration = Duration::from_secs(2);
/// Beyond the usual wait and its usual scatter, a token may be this late before it is overdue.
const OVERDUE_SLACK: Duration = Duration::from_millis(60);
/// After this wait for capacity a session keeps newcomers out, in good time for the 10 s that are promised.
const STARVING: Duration = Duration::from_secs(11);
/// A prompt that has taken this long no longer gives way to replays.
const PROMPT_PATIENCE: Duration = Duration::from_secs(3);

#[derive(Clone)]
pub(super) struct Delivery {
    pub delivered: u32,
    /// The epochs of the chain that was last reported.
    pub route: Vec<u32>,
    /// When that was.
    pub routed: Time,
    pub prefill: Prefill,
    pub window: Window,
    /// Tokens that went round the ring, and that the client has yet to pick for itself.
    forwarded: Vec<Forwarded>,
    /// Where the newest row's time has gone so far.
    pub spent: Spent,
    /// The reader lags, so no more is computed.
    pub is_held: bool,
    asked: Time,
    pub digest: Digest,
    /// How many were given up as silent since the last token.
    pub hops_given_up: u32,
    /// The next output is in, and waits to be confirmed and sampled.
    pub is_sampling: bool,
    /// The last token, or the request.
    pub waiting_since: Time,
    /// The usual wait for a token, and how far waits stray from it.
    rhythm_ms: f32,
    scatter_ms: f32,
    /// What the client's own lateness may add.
    slack: Duration,
    /// Whether the chain had to be mended during this wait.
    pub was_mended: bool,
    pub holdup: Holdup,
    /// The last sure finding of a search that has not succeeded, and since when there has been one.
    pub stall: Option<(Stall, Time)>,
    /// When the last such finding ceased to hold.
    pub relieved: Time,
    /// When its replay could last begin: at the end of a hole, or on starting afresh.
    pub restarted: Time,
    /// How much of this wait the user has been told is for want of capacity, and when that was last added to.
    pub short_for: (Duration, Time),
    /// The stall that the user was last told of.
    pub notice: Option<Stall>,
}

impl Delivery {
    pub fn new(now: Time, prompt: u32) -> Delivery {
        Delivery {
            delivered: 0,
            route: Vec::new(),
            routed: now,
            prefill: Prefill::new(now),
            window: Window::new(prompt),
            forwarded: Vec::new(),
            spent: Spent::default(),
            is_held: false,
            asked: now,
            digest: Digest::default(),
            hops_given_up: 0,
            is_sampling: false,
            waiting_since: now,
            rhythm_ms: NOTICE_AFTER.as_secs_f32() * 1e3,
            scatter_ms: 0.0,
            slack: Duration::ZERO,
            was_mended: false,
            holdup: Holdup::default(),
            stall: None,
            relieved: now,
            restarted: now,
            short_for: (Duration::ZERO, now),
            notice: None,
        }
    }

    /// For a chain that has to compute the next output anew.
    pub fn afresh(&self, now: Time) -> Delivery {
        // A chain that has its output in has got past whatever it last said that it was waiting for.
        let notice = self.notice.map(|notice| if self.is_sampling { Stall::Repairing } else { notice });
        Delivery {
            forwarded: Vec::new(),
            is_sampling: false,
            was_mended: true,
            restarted: now,
            notice,
            ..self.clone()
        }
    }

    /// Starts the rhythm from what the chain should take.
    pub fn expect(&mut self, token_ms: f32) {
        (self.rhythm_ms, self.scatter_ms) = (token_ms, token_ms / 8.0);
    }

    /// What its pace will have been, if it keeps its present rhythm.
    pub fn pace_ms(&self, now: Time, max_tokens: u32) -> f32 {
        (to_ms(now - self.asked) + (max_tokens - self.delivered) as f32 * self.rhythm_ms) / max_tokens as f32
    }

    pub fn steps_per_s(&self) -> f32 {
        1e3 / self.rhythm_ms.max(1.0)
    }

    /// Whether its user has been told to wait.
    pub fn is_stalled(&self) -> bool {
        self.notice.is_some()
    }

    /// Whether its prompt may still wait behind others' replays.
    pub fn is_patient(&self, now: Time) -> bool {
        self.delivered == 0 && now - self.asked < PROMPT_PATIENCE
    }

    /// Whether it has ever had a whole chain.
    pub fn is_routed(&self) -> bool {
        !self.route.is_empty()
    }

    pub fn on_outputs(&mut self, forwarded: Option<Forwarded>, spent: Spent) {
        self.spent = spent;
        if self.forwarded.len() < 2 * WINDOW as usize {
            self.forwarded.extend(forwarded);
        }
    }

    /// When the next token becomes overdue, if it is the chain that it waits for.
    pub fn alarm(&self) -> Option<Time> {
        let wait = from_ms(self.rhythm_ms + 4.0 * self.scatter_ms)
            + OVERDUE_SLACK
            + self.slack.max(self.window.rested - self.waiting_since);
        (!self.is_held && !self.is_sampling).then(|| self.waiting_since + wait.min(NOTICE_AFTER))
    }

    pub fn is_overdue(&self, now: Time) -> bool {
        self.alarm().is_some_and(|alarm| now >= alarm)
    }

    /// The blocks that it has been short of capacity in for so long that newcomers should be kept out of them.
    pub fn starving(&self, now: Time) -> Option<Span> {
        match self.notice? {
            Stall::Capacity(span) if now - self.waiting_since >= STARVING => Some(span),
            _ => None,
        }
    }

    /// Whether it would be starving again the moment that it found no room, whatever it is told at present.
    pub fn has_starved(&self) -> bool {
        self.short_for.0 >= STARVING - NOTICE_AFTER
    }

    /// The blocks for want of which it is stalled.
    pub fn lacking(&self) -> Option<Span> {
        match self.stall? {
            (Stall::NoHolder(span) | Stall::Capacity(span), _) => Some(span),
            (Stall::Repairing, _) => None,
        }
    }
}

impl Session {
    pub fn hold(&mut self, now: Time, held: bool) {
        if std::mem::replace(&mut self.delivery.is_held, held) && !held {
            self.delivery.waiting_since = now;
        }
        self.tend_by(now);
    }

    /// The position whose output the next token is picked from.
    pub(super) fn awaited(&self) -> u32 {
        self.tapes[&0].end() - 1
    }

    /// The tokens so far, if the sampling needs them.
    pub(super) fn history(&self) -> History {
        let count = if self.request.sampling.needs_history() {
            self.tapes[&0].end()
        } else {
            return History::default();
        };
        let tokens = self.tapes[&0].values(0, count).iter().map(|&token| token as u32).collect();
        History { tokens, prompt_len: self.request.prompt.len() as u32 }
    }

    /// Offers the awaited output to the panel, if it is in.
    pub(super) fn offer_next(&mut self) {
        let (tokens, outputs, position) = (&self.tapes[&0], &self.tapes[&self.blocks], self.awaited());
        if outputs.end() <= position {
            return;
        }
        if outputs.prefix_at(position) == tokens.prefix_at(position) {
            self.delivery.is_sampling = true;
        } else {
            self.doubt.get_or_insert(self.blocks);
        }
    }

    pub fn on_sampled(&mut self, now: Time, shared: &mut Shared, position: u32, token: u32) {
        self.due = now;
        let model = &shared.config.model;
        if let Err(error) = model.check_prompt(&[token], 1) {
            return self.fail(now, shared, error.into());
        }
        let is_end = model.end_tokens.contains(&token) && !self.request.ignore_eos;
        let is_last = self.delivery.delivered + 1 == self.request.max_tokens || is_end;
        self.delivery.digest.update(self.tapes[&model.blocks].values(position, 1));
        if self.delivery.notice.take().is_some() {
            self.tend_by(now);
        }
        let is_sound = self.delivery.hops_given_up == 0
            || self.tiles(self.all_blocks(), |hop| hop.is_main() && hop.is_filled);
        let delivery = &mut self.delivery;
        let wait_ms = to_ms(now - delivery.waiting_since);
        (delivery.short_for.0, delivery.slack) = (Duration::ZERO, shared.membership.strain.slack() / 3);
        delivery.holdup = Holdup::default();
        let spent = if std::mem::take(&mut delivery.was_mended) {
            Spent { repair_ms: wait_ms, ..Spent::default() }
        } else {
            // One long wait must not deafen the session to the next.
            let error = (wait_ms - delivery.rhythm_ms).min(delivery.rhythm_ms + 1.0);
            delivery.rhythm_ms += error / 8.0;
            delivery.scatter_ms += (error.abs() - delivery.scatter_ms) / 8.0;
            delivery.spent
        };
        // A token may still come from a hop that was given up too soon, and its successor needs more patience.
        (delivery.hops_given_up, delivery.stall) = (if is_sound { 0 } else { delivery.hops_given_up }, None);
        self.search.on_token();
        let (index, digest) = (delivery.delivered, delivery.digest);
        (delivery.delivered, delivery.waiting_since, delivery.is_sampling) = (index + 1, now, false);
        self.emit(SessionEvent::Token { index, id: token, digest, spent });
        if is_last {
            self.close(now, shared);
            self.emit(SessionEvent::Done(digest));
        } else {
            self.feed_back(now, shared, position + 1, token);
            self.offer_next();
        }
    }

    /// Makes a token the input at `position`, which the ring may have done already.
    fn feed_back(&mut self, now: Time, shared: &mut Shared, position: u32, token: u32) {
        self.tapes.get_mut(&0).expect("the tokens stay").push_token(token);
        let mut is_astray = false;
        for forwarded in self.delivery.forwarded.extract_if(.., |forwarded| forwarded.position <= position) {
            is_astray |= forwarded.position == position && forwarded.token != token;
            let first = self.hops.iter_mut().find(|hop| hop.key.epoch == forwarded.epoch);
            if let Some(hop) = first.filter(|hop| hop.feed.next == forwarded.position) {
                hop.feed.next += 1;
            }
        }
        let (brake, rhythm) = (shared.membership.strain.brake(), from_ms(self.delivery.rhythm_ms));
        if is_astray {
            // All that ran ahead follows from a wrong token. Nothing of it was delivered, so start the chain anew.
            self.close_where(now, shared, |_| true);
            self.tapes.range_mut(1..).for_each(|(_, tape)| tape.truncate(position));
            (self.path, self.delivery.forwarded) = (Path::Relay, Vec::new());
            self.tend_by(now);
        } else if self.path == Path::Ring
            && !self.delivery.is_held
            && self.delivery.window.advance(now, brake, &mut shared.rng, position, rhythm)
        {
            self.tend_by(now);
        }
    }
}
