//! Keeping a new session from starting while its client cannot keep up with those that it has.
//!
//! Opening a chain costs a dozen dials or more, and then a prompt. A machine that is behind and lets
//! newcomers in falls further behind, until healthy peers look dead to every session on it.

use std::time::Duration;

use rand::RngExt;

use super::Session;
use super::crowd::FREE_REBUFFS;
use crate::client::Shared;
use crate::*;

/// The bounds of a wait before it looks again. Each is about as long as all before it, and a matter of chance,
/// or all who wait would start together.
const SHORTEST_HOLD: Duration = Duration::from_millis(300);
const LONGEST_HOLD: Duration = Duration::from_secs(2);
/// It is refused at its first look after this, which leaves time for a chain and a prompt within the 30 s promised.
const REFUSED_AFTER: Duration = Duration::from_secs(16);

/// One that was held must find its client keeping up at so many looks in a row. With thousands looking, a few are lucky.
const GOOD_LOOKS: u8 = 4;
const GOOD_LOOK_EVERY: Duration = Duration::from_millis(120);

/// How a new session stands with its own client.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Threshold {
    /// It may start after this many more good looks.
    Before(u8),
    Crossed,
    Barred,
}

impl Session {
    /// Whether it may ask peers for hops. If not, it looks again later.
    pub(super) fn may_start(&mut self, now: Time, shared: &mut Shared) -> bool {
        let (is_new, waited) = (self.is_new(), now - self.delivery.waiting_since);
        // In a crowd it would go on to dial dozens, so it starts over once its client has caught up.
        let is_dear = is_new && !self.delivery.is_routed() && self.search.rebuffs > FREE_REBUFFS;
        if self.threshold == Threshold::Crossed && is_dear && shared.membership.strain.is_overwhelming() {
            self.close_where(now, shared, |_| true);
            self.threshold = Threshold::Before(1);
        }
        if let Threshold::Before(looks) = self.threshold
            && now >= self.search.next_look
        {
            // The harder a client brakes, the longer a newcomer must have waited to add to its load.
            let is_braking =
                shared.membership.strain.present_brake() > waited.div_duration_f32(REFUSED_AFTER);
            let is_behind = is_new && (is_braking || shared.membership.strain.is_behind());
            let (threshold, hold) = match is_behind {
                false if looks == 1 => (Threshold::Crossed, Duration::ZERO),
                false => (Threshold::Before(looks - 1), GOOD_LOOK_EVERY),
                true if waited >= REFUSED_AFTER => (Threshold::Barred, Duration::ZERO),
                true => {
                    let hold = waited.clamp(SHORTEST_HOLD, LONGEST_HOLD);
                    (Threshold::Before(GOOD_LOOKS), hold.mul_f32(shared.rng.random_range(0.5..1.0)))
                }
            };
            (self.threshold, self.search.next_look) = (threshold, now + hold);
        }
        self.threshold == Threshold::Crossed
    }

    /// Until when it is held, with nothing else to do.
    pub(super) fn held_until(&self, now: Time) -> Option<Time> {
        Some(self.search.next_look).filter(|&at| matches!(self.threshold, Threshold::Before(_)) && at > now)
    }
}
