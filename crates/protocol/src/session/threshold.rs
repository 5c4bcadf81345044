//! Keeping a new session from starting while its client cannot keep up with those that it has.
//!
//! Opening a chain costs dozens of dials, far more than a minute of its tokens. A machine that is behind and lets
//! newcomers in falls further behind, until healthy peers look dead to every session on it.

use std::time::Duration;

use rand::RngExt;

use super::Session;
use crate::client::Shared;
use crate::*;

/// The wait before the first look again. Each further one is about as long as all before it, and a matter of chance,
/// or all who wait would start together.
const SHORTEST_HOLD: Duration = Duration::from_millis(300);
const LONGEST_HOLD: Duration = Duration::from_secs(2);
/// It is refused at its first look after this, which leaves time for a chain and a prompt within the 30 s promised.
const REFUSED_AFTER: Duration = Duration::from_secs(16);

/// How a new session stands with its own client.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Threshold {
    #[default]
    Before,
    Crossed,
    Barred,
}

impl Session {
    /// Whether it may ask peers for hops. If not, it looks again later.
    pub(super) fn may_start(&mut self, now: Time, shared: &mut Shared) -> bool {
        if self.threshold == Threshold::Before && now >= self.search.next_look {
            let waited = now - self.delivery.waiting_since;
            if self.delivery.delivered > 0 || !shared.view.strain.is_behind() {
                self.threshold = Threshold::Crossed;
            } else if waited >= REFUSED_AFTER {
                self.threshold = Threshold::Barred;
            } else {
                let hold = waited.clamp(SHORTEST_HOLD, LONGEST_HOLD);
                self.search.next_look = now + hold.mul_f32(shared.dice.random_range(0.5..1.0));
            }
        }
        self.threshold == Threshold::Crossed
    }
}
