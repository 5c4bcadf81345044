//! For how long a replica is kept on its client's word, and its standing in the KV store as that word grows old.
//!
//! A replica *stalls* after 5 s without inputs, or longer on a slow peer, or less if it has never had any. It then keeps what
//! it has. If it was answering, only repairs and running sessions may take the room for its growth: for 130 s from its last
//! inputs, or 30 s if it expires. Inputs make it active again.
//!
//! It *expires* after 30 s without a spec, or 5 s after its client's connection broke. It then stays until its room is needed,
//! and must be admitted again to become active.

use std::cmp::Reverse;
use std::time::Duration;

use super::grant::Growth;
use super::kv_store::Standing;
use crate::limits::{LAPSE, LEASE, SUSPICION_MEMORY};
use crate::{Role, Time};

/// How much faster a replica lapses that claims the whole KV cache and does not use it.
const HOARDING_PENALTY: f32 = 4.0;
/// How long a peer expects a client that has gone silent to come back from beyond a cut.
const LONGEST_CUT: Duration = Duration::from_secs(300);
/// How long an answer may stand still while its client renews it. A gateway gives up a caller that does not read a little sooner.
const LONGEST_PAUSE: Duration = Duration::from_secs(130);

pub(super) struct Lease {
    /// When the replica was granted its present role.
    admitted: Time,
    ends: Time,
    /// When it last had inputs to compute.
    progressed: Time,
    /// Whether its promise of more rows is still believed.
    is_live: bool,
    /// It has been found to lapse without ever getting a row.
    has_defaulted: bool,
    connection: Connection,
}

/// What has become of the client's connection since its last spec.
#[derive(Clone, Copy, PartialEq)]
enum Connection {
    Open,
    Lost,
    /// It ended with no silence before, so the client has stopped, and is neither paused nor cut off.
    HungUp,
}

impl Lease {
    pub fn new(now: Time) -> Lease {
        Lease {
            admitted: now,
            ends: now + LEASE,
            progressed: now,
            is_live: true,
            has_defaulted: false,
            connection: Connection::Open,
        }
    }

    pub fn age(&self, now: Time) -> Duration {
        now - self.admitted
    }

    pub fn progressed(&self) -> Time {
        self.progressed
    }

    pub fn has_ended(&self, now: Time) -> bool {
        now >= self.ends
    }

    pub fn is_live(&self) -> bool {
        self.is_live
    }

    /// Whether its client has missed a renewal, but may still be only cut off.
    pub fn is_deserted(&self, now: Time) -> bool {
        self.ends < now + LEASE / 2 && now < self.ends + LONGEST_CUT
    }

    /// Whether it has lapsed, but is still expected to go on.
    pub fn is_paused(&self, now: Time) -> bool {
        let patience = match self.connection {
            Connection::HungUp => Duration::ZERO,
            _ if self.has_ended(now) => LEASE,
            _ => LONGEST_PAUSE,
        };
        !self.is_live && now - self.progressed < patience
    }

    pub fn standing(
        &self,
        now: Time,
        role: Role,
        (growth, rank): (Growth, u64),
        has_cache: bool,
    ) -> Standing {
        let admitted = Reverse(self.admitted);
        match role {
            _ if now >= self.ends + SUSPICION_MEMORY => {
                Standing::Retained { since: now.min(self.ends + LONGEST_CUT) }
            }
            // Its client may only be cut off, and would then come back for it. So it reserves nothing, but outlasts standbys.
            _ if now >= self.ends && has_cache => Standing::Standby { admitted: Reverse(Time::ZERO) },
            _ if now >= self.ends => Standing::Retained { since: self.ends },
            Role::Standby => Standing::Standby { admitted },
            Role::Active if !self.is_live => Standing::Stalled { rank },
            Role::Active => Standing::Running { admitted, growth },
        }
    }

    /// The part of `lapse` that it has gone without inputs. The clock runs the faster, the larger the share of the KV cache that
    /// it has `hoarded` without ever using it.
    pub fn lapsed(&self, now: Time, lapse: Duration, hoarded: u32, capacity: u32) -> f32 {
        let speed = 1.0 + HOARDING_PENALTY * hoarded as f32 / capacity.max(1) as f32;
        speed * (now - self.progressed).div_duration_f32(lapse)
    }

    pub fn renew(&mut self, now: Time) {
        (self.ends, self.connection) = (now + LEASE, Connection::Open);
    }

    pub fn on_admitted(&mut self, now: Time, is_believed: bool) {
        (self.admitted, self.progressed, self.is_live) = (now, now, is_believed);
    }

    /// It has been sent new inputs. True if it had lapsed.
    pub fn on_inputs(&mut self, now: Time) -> bool {
        self.progressed = now;
        !std::mem::replace(&mut self.is_live, true)
    }

    pub fn on_closed(&mut self, now: Time) {
        self.progressed = now;
    }

    /// Its promise is no longer believed. True if it was until now.
    pub fn lapse(&mut self) -> bool {
        std::mem::take(&mut self.is_live)
    }

    /// It is being held against its client that it never got a row. True the first time.
    pub fn take_default(&mut self) -> bool {
        !std::mem::replace(&mut self.has_defaulted, true)
    }

    /// A client that is still there renews its lease as soon as it has dialed again.
    pub fn on_client_lost(&mut self, now: Time) {
        self.ends = self.ends.min(now + LAPSE);
        if self.connection == Connection::Open {
            let was_active = now - self.progressed < LAPSE;
            self.connection = if was_active { Connection::HungUp } else { Connection::Lost };
        }
    }

    /// That loss was not the client's own doing.
    pub fn on_client_out_of_reach(&mut self) {
        self.connection = Connection::Lost;
    }

    /// Lengthens it by a time for which the peer was frozen.
    pub fn excuse(&mut self, asleep: Duration) {
        (self.ends, self.progressed) = (self.ends + asleep, self.progressed + asleep);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Demand;
    use crate::limits::{LAPSE, LEASE, SUSPICION_MEMORY};

    const DEMAND: Demand = Demand {
        length: 10,
        expected_length: 20,
        pace_ms: 100.0,
        rank: 7,
        max_queue_ms: 0.0,
        tokens_per_trip: 1.0,
        owed_rows: 0,
        is_spare: false,
    };

    fn standing(lease: &Lease, after: Duration) -> Standing {
        lease.standing(Time::ZERO + after, Role::Active, (DEMAND.into(), DEMAND.rank), true)
    }

    #[test]
    fn a_silent_client_s_replica_gives_up_its_reservation_first_and_its_kv_cache_much_later() {
        let lease = Lease::new(Time::ZERO);
        assert!(matches!(standing(&lease, LEASE / 2), Standing::Running { .. }));
        assert!(matches!(standing(&lease, LEASE), Standing::Standby { .. }));
        assert!(matches!(standing(&lease, LEASE + SUSPICION_MEMORY), Standing::Retained { .. }));
    }

    #[test]
    fn the_peer_s_own_freeze_ends_no_lease() {
        let mut lease = Lease::new(Time::ZERO);
        lease.excuse(2 * LEASE);
        assert!(matches!(standing(&lease, 2 * LEASE), Standing::Running { .. }));
        assert_eq!(lease.lapsed(Time::ZERO + 2 * LEASE, LAPSE, 0, 100), 0.0);
    }

    #[test]
    fn a_hoarder_lapses_sooner_and_inputs_revive_it() {
        let (mut lease, now) = (Lease::new(Time::ZERO), Time::ZERO + LAPSE / 2);
        assert_eq!([0, 100].map(|hoarded| lease.lapsed(now, LAPSE, hoarded, 100)), [0.5, 2.5]);
        assert!(lease.lapse() && matches!(standing(&lease, LAPSE), Standing::Stalled { rank: 7 }));
        assert!(lease.on_inputs(now) && matches!(standing(&lease, LAPSE), Standing::Running { .. }));
    }
}
