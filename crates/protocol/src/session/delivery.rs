//! What the user sees: tokens, routes, stalls and refusals.

use std::time::Duration;

use relay_model::Digest;

use super::Session;
use crate::client::Shared;
use crate::time::{from_ms, to_ms};
use crate::*;

/// A wait this long is worth a notice, whatever its cause.
const NOTICE_AFTER: Duration = Duration::from_secs(2);
/// A token is overdue after this many usual waits, and this long besides.
const OVERDUE_WAITS: f32 = 2.0;
const OVERDUE_SLACK: Duration = Duration::from_millis(200);
/// How long a new session goes on looking after it first finds no holder, or no room.
const NO_HOLDER_WAIT: Duration = Duration::from_secs(3);
const BUSY_WAIT: Duration = Duration::from_millis(1500);
/// A session gets its first token or a refusal within 30 s.
const FIRST_TOKEN_WAIT: Duration = Duration::from_secs(28);
const RETRY_AFTER: Duration = Duration::from_secs(5);

pub(super) struct Delivery {
    pub delivered: u32,
    /// The newest epoch in the chain that was last reported.
    pub routed: Option<u32>,
    /// The reader lags, so no more is computed.
    pub is_held: bool,
    digest: Digest,
    is_sampling: bool,
    /// The last token, or the request.
    waiting_since: Time,
    /// The usual wait for a token.
    rhythm_ms: Option<f32>,
    /// Whether the chain had to be mended during this wait.
    was_mended: bool,
    /// The last sure finding of a search that has not succeeded, and since when there has been one.
    stall: Option<(Stall, Time)>,
    /// The stall that the user was last told of.
    notice: Option<Stall>,
}

impl Delivery {
    pub fn new(now: Time) -> Delivery {
        Delivery {
            delivered: 0,
            routed: None,
            is_held: false,
            digest: Digest::default(),
            is_sampling: false,
            waiting_since: now,
            rhythm_ms: None,
            was_mended: false,
            stall: None,
            notice: None,
        }
    }

    /// When the next token becomes overdue, if it is the chain that it waits for.
    pub fn alarm(&self) -> Option<Time> {
        let wait = from_ms(self.rhythm_ms.unwrap_or(0.0) * OVERDUE_WAITS) + OVERDUE_SLACK;
        (!self.is_held && !self.is_sampling).then(|| self.waiting_since + wait.min(NOTICE_AFTER))
    }

    pub fn is_overdue(&self, now: Time) -> bool {
        self.alarm().is_some_and(|alarm| now >= alarm)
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
        self.next_tend = now;
    }

    /// Asks for the next token to be picked, if its output is in.
    pub(super) fn sample_next(&mut self, now: Time, shared: &mut Shared) {
        let blocks = shared.config.model.blocks;
        let (tokens, outputs) = (&self.tapes[&0], &self.tapes[&blocks]);
        let position = tokens.end() - 1;
        if self.delivery.is_sampling || outputs.end() <= position {
            return;
        }
        if outputs.prefix_at(position) != tokens.prefix_at(position) {
            return self.fail(now, shared, GenerateError::Contradiction { boundary: blocks });
        }
        self.delivery.is_sampling = true;
        let (activation, sampling) = (Floats::from_slice(outputs.values(position, 1)), self.request.sampling);
        shared.outbox.push(Output::Work(Work::Sample { session: self.id, position, activation, sampling }));
    }

    pub fn on_sampled(&mut self, now: Time, shared: &mut Shared, position: u32, token: u32) {
        if self.is_over || !self.delivery.is_sampling || position + 1 != self.tapes[&0].end() {
            return;
        }
        let model = &shared.config.model;
        if let Err(error) = model.check_prompt(&[token], 1) {
            return self.fail(now, shared, error.into());
        }
        let is_last =
            self.delivery.delivered + 1 == self.request.max_tokens || model.end_tokens.contains(&token);
        self.delivery.digest.update(self.tapes[&model.blocks].values(position, 1));
        if self.delivery.notice.take().is_some() {
            self.emit(shared, SessionEvent::Resumed);
        }
        let delivery = &mut self.delivery;
        let wait_ms = to_ms(now - delivery.waiting_since);
        let spent = if std::mem::take(&mut delivery.was_mended) {
            Spent { repair_ms: wait_ms, ..Spent::default() }
        } else {
            delivery.rhythm_ms =
                Some(delivery.rhythm_ms.map_or(wait_ms, |rhythm| 0.8 * rhythm + 0.2 * wait_ms));
            self.spent
        };
        let (index, digest) = (delivery.delivered, delivery.digest);
        (delivery.delivered, delivery.waiting_since, delivery.is_sampling) = (index + 1, now, false);
        self.emit(shared, SessionEvent::Token { index, id: token, digest, spent });
        if is_last {
            self.close(now, shared);
            self.emit(shared, SessionEvent::Done(digest));
        } else {
            self.tapes.get_mut(&0).expect("the tokens stay").push_token(token);
            self.sample_next(now, shared);
        }
    }

    /// Tells the user how the chain stands, given what the search has found, and gives up if it is time.
    pub(super) fn report(&mut self, now: Time, shared: &mut Shared, finding: Option<Stall>) {
        let is_whole = self.is_whole(shared);
        let newest = self.chain.iter().map(|hop| hop.key.epoch).max();
        if is_whole && newest != self.delivery.routed {
            self.delivery.routed = newest;
            self.emit(
                shared,
                SessionEvent::Route(self.chain.iter().map(|hop| (hop.peer(), hop.span)).collect()),
            );
        }
        // Trying a holder proves nothing, so a finding stands until those blocks are granted.
        let granted = self.chain.iter().filter(|hop| hop.is_granted).map(|hop| hop.span);
        let still_lacks =
            self.delivery.lacking().is_some_and(|span| route::first_hole(span, granted).is_some());
        let delivery = &mut self.delivery;
        let finding = finding.or(delivery.stall.filter(|_| still_lacks).map(|(stall, _)| stall));
        let since = delivery.stall.map_or(now, |(_, since)| since);
        delivery.stall = finding.map(|stall| (stall, since));
        delivery.was_mended |= !is_whole;

        let waited = now - delivery.waiting_since;
        let limit = match finding {
            _ if delivery.delivered > 0 => self.request.stall_timeout,
            Some(Stall::Capacity(_)) => BUSY_WAIT,
            _ => NO_HOLDER_WAIT,
        };
        let never_started =
            delivery.delivered == 0 && waited >= FIRST_TOKEN_WAIT && delivery.alarm().is_some();
        if never_started || finding.is_some() && now - since >= limit {
            let error = match finding {
                Some(Stall::NoHolder(_)) if !shared.discovery.has_heard_since(since) => {
                    GenerateError::Unreachable
                }
                Some(Stall::NoHolder(missing)) => GenerateError::NoHolder { missing },
                Some(Stall::Capacity(full)) => GenerateError::Busy { full, retry_after: RETRY_AFTER },
                _ => GenerateError::Busy {
                    full: Span::new(0, shared.config.model.blocks),
                    retry_after: RETRY_AFTER,
                },
            };
            return self.fail(now, shared, error);
        }

        let is_noticeable = delivery.notice.is_some() || waited >= NOTICE_AFTER || finding.is_some();
        let notice = finding.unwrap_or(Stall::Repairing);
        if delivery.delivered > 0
            && delivery.alarm().is_some()
            && is_noticeable
            && delivery.notice != Some(notice)
        {
            delivery.notice = Some(notice);
            self.emit(shared, SessionEvent::Stalled(notice));
        }
    }
}
