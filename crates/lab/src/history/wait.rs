//! A session as its user lived it: a row of waits.

use std::ops::Range;

use super::{End, Ms, Notice, NoticeKind, Periods, Reason, Route, Session};

/// From asking or from one token to the next token, or to the end of a session that never got it.
#[derive(Clone, Copy)]
pub(crate) struct Wait<'a> {
    pub session: &'a Session,
    /// The index of the token waited for.
    pub index: usize,
    pub start: Ms,
    pub end: Ms,
}

impl Session {
    /// Its wait from asking to the first token, or to its end if it had none.
    pub(crate) fn first_wait(&self) -> Wait<'_> {
        let end = self.tokens.first().map_or(self.ended_ms, |first| first.ms);
        Wait { session: self, index: 0, start: self.asked_ms, end }
    }

    /// Its waits from the first token on.
    pub(crate) fn waits(&self) -> impl Iterator<Item = Wait<'_>> {
        let unfinished = self.end != End::Done && self.tokens.len() < self.max_tokens as usize;
        let ends =
            self.tokens.iter().skip(1).map(|token| token.ms).chain(unfinished.then_some(self.ended_ms));
        (1..).zip(&self.tokens).zip(ends).map(|((index, last), end)| Wait {
            session: self,
            index,
            start: last.ms,
            end,
        })
    }

    /// Each route that was in force during `window`, with its part of the window.
    pub(crate) fn routes_in(&self, window: Range<Ms>) -> impl Iterator<Item = (&Route, Range<Ms>)> {
        let ends = self.routes.iter().skip(1).map(|route| route.ms).chain([window.end]);
        self.routes
            .iter()
            .zip(ends)
            .map(move |(route, end)| (route, route.ms.max(window.start)..end.min(window.end)))
            .filter(|(_, part)| !part.is_empty())
    }
}

impl Wait<'_> {
    pub fn length(&self) -> Ms {
        self.end - self.start
    }

    pub fn period(&self) -> Range<Ms> {
        self.start..self.end
    }

    /// The notices given during it. One from before does not outlast the token that ended its stall.
    pub fn notices(&self) -> impl Iterator<Item = &Notice> {
        self.session.notices.iter().filter(|notice| self.period().contains(&notice.ms))
    }

    /// When the last notice given was a stall for this reason.
    pub fn under(&self, reason: Reason) -> Periods {
        let ends = self.notices().skip(1).map(|notice| notice.ms).chain([self.end]);
        self.notices()
            .zip(ends)
            .filter(|(notice, _)| notice.reason() == Some(reason))
            .map(|(notice, end)| notice.ms..end)
            .collect()
    }
}

impl Notice {
    /// Why the session is stalled, if that is what this says.
    pub fn reason(&self) -> Option<Reason> {
        match self.kind {
            NoticeKind::Stalled { reason, .. } => Some(reason),
            NoticeKind::Resumed | NoticeKind::Progress { .. } => None,
        }
    }
}
