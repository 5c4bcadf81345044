//! What a peer's disk means for its choice of blocks. Loading a span from there takes seconds, and fetching one may take hours.
//!
//! A peer that has been told of no stored block chooses by the swarm's needs alone.

use std::time::Duration;

use crate::limits::PLACEMENT_PERIOD;
use crate::{Span, Time};

/// A move that needs a fetch is put off until each peer that may have the weights has had a review, and so has gone first.
const FETCH_DELAY: Duration = PLACEMENT_PERIOD.saturating_mul(2);
/// After a span has not fitted, the peer keeps away from it for a time that doubles from the first of these to the second.
const FULL_BACKOFF: (Duration, Duration) = (Duration::from_secs(30), Duration::from_secs(3600));

#[derive(Clone, Default)]
pub(super) struct Disk {
    /// The blocks whose weights are there, in order.
    pub stored: Vec<u16>,
    /// What the peer served last, in this run or an earlier one.
    pub last_span: Option<Span>,
    /// Since when each review has called for a fetch.
    fetch_wanted: Option<Time>,
    full: Option<Full>,
}

/// A span for which there was no room.
#[derive(Clone)]
struct Full {
    span: Span,
    at: Time,
    backoff: Duration,
}

impl Disk {
    pub fn stored_of(&self, span: Span) -> u16 {
        let before = |block| self.stored.partition_point(|&it| it < block);
        (before(span.end) - before(span.start)) as u16
    }

    /// Whether the peer has some weights, but not all of `span`'s.
    pub fn needs_fetch(&self, span: Span) -> bool {
        !self.stored.is_empty() && self.stored_of(span) < span.len()
    }

    /// The spans of `len` blocks that leave least to fetch. There are none if nothing is stored.
    pub fn fullest_spans(&self, len: u16, blocks: u16) -> Vec<Span> {
        let mut spans = Vec::from_iter(spans(len, blocks).filter(|&span| self.stored_of(span) > 0));
        keep_best(&mut spans, |span| self.stored_of(span));
        spans
    }

    /// Takes the move that a review calls for, and returns it if it may begin now.
    pub fn permit(&mut self, now: Time, target: Option<Span>) -> Option<Span> {
        let Some(to_fetch) = target.filter(|&span| self.needs_fetch(span)) else {
            self.fetch_wanted = None;
            return target;
        };
        let has_waited = now - *self.fetch_wanted.get_or_insert(now) >= FETCH_DELAY;
        let is_barred = |full: &Full| full.span.overlaps(to_fetch) && self.is_full(now);
        target.filter(|_| has_waited && !self.full.as_ref().is_some_and(is_barred))
    }

    /// Whether it keeps away from a span that has not fitted.
    pub fn is_full(&self, now: Time) -> bool {
        self.full.as_ref().is_some_and(|full| now < full.at + full.backoff)
    }

    /// Notes that `span` does not fit, and returns where the peer was before, if it was anywhere else.
    pub fn on_full(&mut self, now: Time, span: Span, blocks: u16) -> Option<Span> {
        let doubled = self.full.as_ref().map_or(Duration::ZERO, |full| 2 * full.backoff);
        self.full = Some(Full { span, at: now, backoff: doubled.clamp(FULL_BACKOFF.0, FULL_BACKOFF.1) });
        let rank = |span: Span| (overlap(span, self.last_span.as_slice()), self.stored_of(span));
        spans(span.len(), blocks).max_by_key(|&it| rank(it)).filter(|&best| rank(best) > rank(span))
    }

    /// The longest span of fewer than `len` blocks that is all stored, as near to the last as can be.
    pub fn shorter_span(&self, len: u16, blocks: u16) -> Option<Span> {
        (1..len).rev().find_map(|len| {
            let whole = spans(len, blocks).filter(|&span| self.stored_of(span) == len);
            whole.max_by_key(|&span| overlap(span, self.last_span.as_slice()))
        })
    }
}

pub(super) fn spans(len: u16, blocks: u16) -> impl Iterator<Item = Span> {
    let len = len.min(blocks);
    (0..=blocks - len).map(move |start| Span::new(start, start + len))
}

/// How many blocks of `runs` lie in `span`.
pub(super) fn overlap(span: Span, runs: &[Span]) -> u16 {
    runs.iter().map(|run| run.intersect(span).len()).sum()
}

pub(super) fn keep_best(spans: &mut Vec<Span>, score: impl Fn(Span) -> u16) {
    let best = spans.iter().map(|&span| score(span)).max();
    spans.retain(|&span| Some(score(span)) == best);
}
