//! How often one peer's change of speed makes a client's sessions plan again. A plan for each costs far more than the message does.

use std::time::Duration;

use rustc_hash::FxHashMap;

use crate::{NodeId, Time};

/// So many changes may come close together, as when a peer slows down in several steps.
const BURST: u32 = 3;
/// Beyond a burst, one peer's changes of speed bring new plans at most this often.
const SPEED_NEWS_PERIOD: Duration = Duration::from_secs(1);

/// For each peer, when it will have paid off the changes that were acted on.
#[derive(Default)]
pub(super) struct SpeedNews(FxHashMap<NodeId, Time>);

impl SpeedNews {
    /// Whether a change should be acted on at once. Any other still enters the plans that are made anyway.
    pub fn take(&mut self, now: Time, peer: NodeId) -> bool {
        let paid_off = self.0.entry(peer).or_default();
        let is_allowed = *paid_off - now <= SPEED_NEWS_PERIOD * (BURST - 1);
        if is_allowed {
            *paid_off = now.max(*paid_off) + SPEED_NEWS_PERIOD;
        }
        is_allowed
    }

    pub fn expire(&mut self, now: Time) {
        self.0.retain(|_, paid_off| now < *paid_off);
    }
}
