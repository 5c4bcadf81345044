//! The DHT lookups that a node has under way.

use std::time::Duration;

use super::actions::{Action, Actions};
use super::table::Membership;
use crate::limits::DHT_ADVERT_TRUST;
use crate::{DhtKey, Time};

/// Without gossip, a node reads the DHT once in this time for each peer it knows, which bounds its traffic.
const DHT_READ_TIME_PER_PEER: Duration = Duration::from_millis(80);
/// However small the swarm is, it reads no more often than this.
const SHORTEST_DHT_READ_PERIOD: Duration = Duration::from_secs(2);

/// How often a node that has no gossip reads the DHT: seldom in a large swarm, but before what it has read expires.
pub(super) fn read_period(table: &Membership) -> Duration {
    (DHT_READ_TIME_PER_PEER * table.adverts_kept() as u32)
        .clamp(SHORTEST_DHT_READ_PERIOD, DHT_ADVERT_TRUST * 2 / 3)
}

/// Lookups that overlap in time form one *read* of the DHT.
#[derive(Default)]
pub(super) struct Lookups {
    pending: Vec<DhtKey>,
    started: Option<Time>,
    /// Whether some lookup of the present read, or else of the last one, has succeeded.
    has_succeeded: bool,
}

impl Lookups {
    /// Looks up those of `keys` that are not being looked up already.
    pub fn start(&mut self, now: Time, keys: impl Iterator<Item = DhtKey>, actions: &mut Actions) {
        self.has_succeeded &= self.is_busy();
        self.started = Some(now);
        for key in keys {
            if !self.pending.contains(&key) {
                self.pending.push(key);
                actions.push(Action::Lookup(key));
            }
        }
    }

    /// True if this result ends a read in which some lookup succeeded.
    pub fn on_result(&mut self, key: DhtKey, is_success: bool) -> bool {
        self.pending.retain(|&other| other != key);
        self.has_succeeded |= is_success;
        self.has_succeeded && !self.is_busy()
    }

    pub fn is_busy(&self) -> bool {
        !self.pending.is_empty()
    }

    pub fn has_failed(&self) -> bool {
        !self.has_succeeded && !self.is_busy()
    }

    /// Whether no lookup has begun within the last `period`.
    pub fn is_rested(&self, now: Time, period: Duration) -> bool {
        self.started.is_none_or(|started| now - started >= period)
    }
}
