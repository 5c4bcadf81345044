//! How seldom a client that is drowning looks after a session. In between, one that waits costs it nothing, so it
//! catches up.

use std::time::Duration;

use super::Session;
use crate::Time;
use crate::client::Shared;
use crate::peer::WAIT_LEASE;

/// How often it asks after hops, judges them and replaces them.
pub(super) const DROWNING_TICK: Duration = Duration::from_secs(5);

impl Session {
    /// Whether it is time to judge hops and mend the chain. A session that starves gets in line at once, and keeps its place.
    pub(super) fn make_effort(&mut self, now: Time, shared: &Shared) -> bool {
        if shared.membership.strain.is_drowning() {
            let rested = now - self.last_effort;
            match [self.last_effort, now].map(|at| self.delivery.starving(at).is_some()) {
                [false, true] => self.search.next_canvass = now,
                [true, true] if rested >= WAIT_LEASE * 2 / 3 => {}
                _ if rested >= DROWNING_TICK => {}
                _ => return false,
            }
        }
        self.last_effort = now;
        true
    }
}
