//! Where a late step has spent its wait. That is seldom where it is by the time that its user is told.

use std::time::Duration;

use super::Session;
use crate::{Span, Time};

#[derive(Clone, Copy, Default)]
pub(super) struct Holdup {
    /// Where the step is, and since when.
    at: Option<(Span, Time)>,
    longest_stay: Duration,
    /// Where that was.
    pub worst: Option<Span>,
}

impl Holdup {
    fn note(&mut self, now: Time, span: Span) {
        let since = self.at.filter(|&(at, _)| at == span).map_or(now, |(_, since)| since);
        self.at = Some((span, since));
        if now - since >= self.longest_stay {
            (self.longest_stay, self.worst) = (now - since, Some(span));
        }
    }
}

impl Session {
    /// Hops say how far they have come only while a token is overdue.
    pub(super) fn follow_late_step(&mut self, now: Time) {
        if !self.delivery.is_overdue(now) {
            return;
        }
        let replaying = self.chain().find(|hop| !hop.is_filled);
        let holder = replaying.or(self.chain().max_by_key(|hop| hop.received)).map(|hop| hop.span);
        if let Some(span) = self.gaps().first().copied().or(holder) {
            self.delivery.holdup.note(now, span);
        }
    }
}
