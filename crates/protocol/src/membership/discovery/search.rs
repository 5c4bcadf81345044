//! Merges the requests of a client's stalled sessions into rounds of questions, at a bounded rate.

use std::time::Duration;

use crate::limits::HOLDER_SEARCH_PERIOD;
use crate::{Span, Time};

/// What some blocks lack. The greater is the more serious.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Lack {
    Room,
    Holder,
}

/// One round of questions.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Round {
    pub span: Span,
    pub lack: Lack,
    /// Counts from 0 since the search began, or since it found that a holder is lacking.
    pub number: u32,
}

#[derive(Default)]
pub(super) struct Search {
    /// What has been requested since the last round.
    wanted: Option<(Span, Lack)>,
    last: Option<(Round, Time)>,
    /// How much longer the answers to a round take a client that is short of CPU. If it did not wait for them, it would ask more peers.
    pub rest: Duration,
}

impl Search {
    pub fn want(&mut self, span: Span, lack: Lack) {
        self.wanted =
            Some(self.wanted.map_or((span, lack), |(other, its)| (span.hull(other), lack.max(its))));
    }

    pub fn due(&self) -> Option<Time> {
        self.wanted.map(|_| self.last.map_or(Time::ZERO, |(_, at)| at + self.period()))
    }

    fn period(&self) -> Duration {
        HOLDER_SEARCH_PERIOD + self.rest
    }

    /// The round to send now, if any. The first question about blocks without a holder does not wait its turn, since
    /// the user is about to be told that nobody holds them.
    pub fn next_round(&mut self, now: Time) -> Option<Round> {
        let (span, lack) = self.wanted?;
        let round = match self.last.filter(|&(_, at)| now - at < 3 * self.period()) {
            Some((last, at)) if now - at >= self.period() => {
                Round { span, lack, number: if lack > last.lack { 0 } else { last.number + 1 } }
            }
            Some((last, _))
                if lack == Lack::Holder
                    && (last.lack < lack || self.rest.is_zero() && !last.span.covers(span)) =>
            {
                Round { span: span.hull(last.span), lack, number: 0 }
            }
            Some(_) => return None,
            None => Round { span, lack, number: 0 },
        };
        (self.wanted, self.last) = (None, Some((round, now)));
        Some(round)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn requests_share_a_round_and_only_a_new_hole_jumps_the_queue() {
        let (mut search, now) = (Search::default(), Time::ZERO);
        let mut ask = |span: std::ops::Range<u16>, lack| {
            search.want(span.into(), lack);
            search.next_round(now).map(|round| round.span.blocks())
        };
        assert_eq!(ask(4..8, Lack::Room), Some(4..8));
        assert_eq!(ask(4..8, Lack::Holder), Some(4..8));
        assert_eq!(ask(5..6, Lack::Holder), None);
        assert_eq!(ask(6..7, Lack::Room), None);

        let due = search.due().unwrap();
        assert_eq!(
            search.next_round(due),
            Some(Round { span: Span::new(5, 7), lack: Lack::Holder, number: 1 })
        );
        assert_eq!(search.due(), None);
    }

    #[test]
    fn a_late_client_asks_at_once_about_its_first_hole_and_then_waits_for_the_answers() {
        let mut search = Search { rest: Duration::from_secs(2), ..Search::default() };
        let mut ask = |span: std::ops::Range<u16>, lack| {
            search.want(span.into(), lack);
            search.next_round(Time::ZERO).is_some()
        };
        assert_eq!(
            [ask(4..8, Lack::Room), ask(4..8, Lack::Holder), ask(0..4, Lack::Holder)],
            [true, true, false]
        );
        assert_eq!(search.due(), Some(Time::ZERO + HOLDER_SEARCH_PERIOD + search.rest));
    }
}
