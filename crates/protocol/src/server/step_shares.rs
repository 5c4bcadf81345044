//! How much of a batch one client's decode steps may take while others use the peer too.
//!
//! A batch usually takes every waiting step, since its fixed cost is most of it. A client whose steps alone would make it many
//! times as long gains little from one batch rather than several, and all the others' steps would wait for it.

use rustc_hash::FxHashMap;

use super::replica::Replica;
use crate::{Cost, NodeId, SourceIp};

/// Several honest clients may be behind one address, so it gets this many shares.
const SHARES_PER_ADDRESS: f32 = 4.0;

pub(super) struct StepShares {
    cost: Cost,
    share_ms: f32,
    clients: FxHashMap<NodeId, f32>,
    addresses: FxHashMap<SourceIp, f32>,
}

impl StepShares {
    pub fn new(cost: Cost, share_ms: f32) -> StepShares {
        StepShares { cost, share_ms, clients: FxHashMap::default(), addresses: FxHashMap::default() }
    }

    /// Counts `rows` of a replica. False if its client or its address has had its share already.
    pub fn take(&mut self, replica: &Replica, rows: u32) -> bool {
        let client_ms = self.clients.entry(replica.client).or_default();
        let address_ms = self.addresses.entry(replica.source_ip).or_default();
        let has_room = *client_ms < self.share_ms && *address_ms < SHARES_PER_ADDRESS * self.share_ms;
        if has_room {
            let ms = self.cost.rows_ms(replica.open.span, replica.computed, rows);
            (*client_ms, *address_ms) = (*client_ms + ms, *address_ms + ms);
        }
        has_room
    }
}
