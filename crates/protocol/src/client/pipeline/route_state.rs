//! Whether a pipeline's route works.
//!
//! ```text
//! Sound ── a hop is lost or suspected ─▶ Broken ── a new route ─▶ Recovering ── a token through all of it ─▶ Sound
//! ```

use crate::Time;
use crate::limits::{FAILURE_IN_FLIGHT, SETTLED_FAILURE};

#[derive(Default)]
pub(super) struct RouteState {
    state: State,
    failed_at: Option<Time>,
    /// When a hop was last seen to wait for a bridge.
    cut_at: Option<Time>,
    /// When a hop last said that it had not heard its source for longer than a sound link explains.
    silent_at: Option<Time>,
    /// When a route that had broken was last replaced.
    replaced_at: Option<Time>,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum State {
    #[default]
    Sound,
    /// If its peers answer after all, it goes back to what it was.
    Broken { since: Time, was_recovering: bool },
    /// It has been repaired, and no token has come since.
    Recovering,
}

impl RouteState {
    pub fn is_broken(&self) -> bool {
        matches!(self.state, State::Broken { .. })
    }

    /// Whether the last repair has yet to yield a token.
    pub fn is_recovering(&self) -> bool {
        matches!(self.state, State::Recovering | State::Broken { was_recovering: true, .. })
    }

    /// Whether it is broken, or has yet to yield a token since it was.
    pub fn is_repairing(&self) -> bool {
        self.state != State::Sound
    }

    /// When it was last known to have failed. A peer that has only just missed its deadline may answer at any moment,
    /// so that counts only once it has stayed silent, or has been replaced.
    pub fn failed_at(&self, now: Time) -> Option<Time> {
        match self.state {
            State::Broken { since, .. } if now - since >= SETTLED_FAILURE => Some(now),
            _ => self.failed_at,
        }
    }

    /// Takes whether all its hops are there and unsuspected. True if it has only now broken.
    pub fn observe(&mut self, now: Time, is_whole: bool) -> bool {
        let (is_new, was_recovering) = (!is_whole && !self.is_broken(), self.is_recovering());
        self.failed_at = self.failed_at(now);
        if is_new {
            self.state = State::Broken { since: now, was_recovering };
        } else if is_whole {
            self.mend();
        }
        is_new
    }

    /// The target has become the route. It `is_repair` if it replaces one that broke.
    pub fn on_switch(&mut self, now: Time, is_repair: bool) {
        self.mend();
        if is_repair {
            (self.state, self.failed_at, self.replaced_at) = (State::Recovering, Some(now), Some(now));
        }
    }

    pub fn on_link_silent(&mut self, now: Time) {
        self.silent_at = Some(now);
    }

    pub fn had_silent_link(&self, since: Time) -> bool {
        self.silent_at > Some(since)
    }

    /// One hop cannot hear the one before. If that lasts, the client carries its rows.
    pub fn on_link_failed(&mut self, now: Time) {
        (self.failed_at, self.cut_at) = (Some(now), Some(now));
    }

    /// Whether a wait that began at that time may be for a new route to catch up.
    pub fn was_replaced_for(&self, since: Time) -> bool {
        self.replaced_at.is_some_and(|at| at + FAILURE_IN_FLIGHT > since)
    }

    pub fn cut_at(&self) -> Option<Time> {
        self.cut_at
    }

    /// Its replicas have been cut back, and must catch up again.
    pub fn on_cut_back(&mut self) {
        self.state = match self.state {
            State::Broken { since, .. } => State::Broken { since, was_recovering: true },
            State::Sound | State::Recovering => State::Recovering,
        };
    }

    /// A token has come through every hop. True if that ends a repair.
    pub fn on_proven(&mut self) -> bool {
        let is_end = self.state == State::Recovering;
        if is_end {
            self.state = State::Sound;
        }
        is_end
    }

    fn mend(&mut self) {
        self.state = if self.is_recovering() { State::Recovering } else { State::Sound };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peer_that_answers_a_moment_late_is_no_failure() {
        let mut route = RouteState::default();
        assert!(route.observe(Time::ZERO, false) && !route.observe(Time::ZERO, false));
        assert_eq!(route.failed_at(Time::ZERO + SETTLED_FAILURE), Some(Time::ZERO + SETTLED_FAILURE));
        route.observe(Time::ZERO + SETTLED_FAILURE / 2, true);
        assert!(!route.is_repairing() && route.failed_at(Time::ZERO + SETTLED_FAILURE).is_none());
    }

    #[test]
    fn only_a_token_ends_a_repair_though_the_new_route_flaps() {
        let mut route = RouteState::default();
        route.observe(Time::ZERO, false);
        route.on_switch(Time::ZERO, true);
        route.observe(Time::ZERO, false);
        assert!(!route.on_proven(), "that token was past the suspect already");
        route.observe(Time::ZERO, true);
        assert!(route.is_repairing() && route.on_proven() && !route.is_repairing());
    }
}
