//! Whether the last hop should pick each token too, and so close a ring.
//!
//! The client picks every token in any case. A ring takes that, and the trip to the client and back, out of the time per
//! token, but it computes the output head twice. A real model's head is as large as several blocks.

use crate::client::Shared;
use crate::time::to_ms;
use crate::{Advert, Coordinates};

/// Whether a chain with these ends is better off as a ring.
pub(super) fn is_worthwhile(shared: &Shared, first: &Advert, last: &Advert, length: u32) -> bool {
    let peer_head_ms = shared.config.head_blocks * shared.cost_model.load(last).cost.block_ms(1.0);
    let client_head_ms = shared.head_ms.unwrap_or(peer_head_ms);
    let by_client_ms = to_ms(shared.round_trip(last) + shared.round_trip(first)) / 2.0;
    let trip_ms = if first.contact.id == last.contact.id {
        // A step that never leaves its peer rides the very next batch. One that comes back waits for others' steps.
        by_client_ms + shared.cost_model.predict(first, length, 0.0).step_fixed
    } else {
        (by_client_ms - Coordinates::round_trip_ms(last.coordinates, first.coordinates) / 2.0).max(0.0)
    };
    // The second head counts as time: it takes as much from the chain if the two share their cores, and is waste if not.
    peer_head_ms + peer_head_ms.min(client_head_ms) <= trip_ms + client_head_ms
}
