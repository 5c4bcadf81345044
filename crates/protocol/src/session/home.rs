//! Going back to a hop that was only frozen or slow.
//!
//! Most faults pass. A hop that was left for one still has its caches, so it lacks only the last few rows, and it
//! was the better choice to begin with. The hops that stood in for it then become its standby.

use std::time::Duration;

use super::Session;
use super::hop::{Hop, Inlet, Role};
use crate::membership::Membership;
use crate::*;

/// How long a hop is waited for.
const LONGEST_REST: Duration = Duration::from_secs(90);
/// For this long a return is likely enough that the stand-ins are given no standbys of their own.
const SOON_BACK: Duration = Duration::from_secs(3);

impl Hop {
    /// Keeps a former hop's caches, and asks nothing of it.
    pub(super) fn rest(&mut self, now: Time) {
        self.take_role(now, Role::Resting);
        (self.inlet, self.copy, self.feed.until, self.is_filled) = (Inlet::Nobody, None, 0, false);
    }

    /// Makes a hop of the chain part of the standby for `span`.
    pub(super) fn stand_down(&mut self, now: Time, span: Span) {
        self.take_role(now, Role::Standby(span));
        (self.claim, self.is_warm) = (Claim::Twin, self.is_filled || self.is_warm);
        self.copy.take_if(|_| !self.is_saved_ahead || self.span.end == span.end);
        (self.is_filled, self.may_stand_by) = (false, None);
    }

    /// Whether its peer may yet recover, and in time to be of use.
    pub(super) fn may_return(&self, now: Time, membership: &Membership) -> bool {
        let is_staying =
            membership.get(self.peer()).is_none_or(|entry| entry.advert.state == PeerState::Serving);
        is_staying && now - self.since < LONGEST_REST
    }
}

impl Session {
    /// Starts to fill the resting hops that have recovered.
    pub(super) fn call_home(&mut self, now: Time, membership: &Membership) {
        for index in 0..self.hops.len() {
            let hop = &self.hops[index];
            let has_recovered =
                hop.role == Role::Resting && hop.owes_since.is_none() && !hop.is_failing(membership);
            if has_recovered && self.can_replace(hop.span) && !self.is_moving(hop.span) {
                let hop = &mut self.hops[index];
                hop.take_role(now, Role::Filling(hop.span));
                (hop.claim, hop.is_home, hop.is_warm) = (Claim::Behind, true, true);
            }
        }
    }

    /// Whether the hop that `stand_in` replaced has only just failed.
    pub(super) fn is_soon_back(&self, now: Time, stand_in: &Hop) -> bool {
        self.hops.iter().any(|hop| {
            matches!(hop.role, Role::Suspect | Role::Resting)
                && hop.span.covers(stand_in.span)
                && now - hop.since < SOON_BACK
        })
    }
}
