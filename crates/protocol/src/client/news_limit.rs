//! How often a client acts on one kind of news from one peer. Acting costs far more than the message does.

use std::time::Duration;

use rustc_hash::FxHashMap;

use crate::{NodeId, Time};

/// So many pieces may come close together, as when a peer slows down in several steps, or loses several neighbours.
const BURST: u32 = 3;

pub(super) struct NewsLimit {
    /// Beyond a burst, one piece is acted on in this time.
    period: Duration,
    /// For each peer, when it will have paid off those that were.
    paid_off: FxHashMap<NodeId, Time>,
}

impl NewsLimit {
    pub fn new(period: Duration) -> NewsLimit {
        NewsLimit { period, paid_off: FxHashMap::default() }
    }

    /// Whether a piece of news should be acted on, which is then counted.
    pub fn take(&mut self, now: Time, peer: NodeId) -> bool {
        let paid_off = self.paid_off.entry(peer).or_default();
        let is_allowed = *paid_off - now <= self.period * (BURST - 1);
        if is_allowed {
            *paid_off = now.max(*paid_off) + self.period;
        }
        is_allowed
    }

    pub fn expire(&mut self, now: Time) {
        self.paid_off.retain(|_, paid_off| now < *paid_off);
    }
}
