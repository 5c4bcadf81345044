//! Whether the last hop should pick each token too, and so close a ring.
//!
//! The client picks every token in any case. A ring takes that, and the trip to the client and back, out of the time per
//! token, but it computes the output head twice. A real model's head is as large as several blocks.

use crate::client::Shared;
use crate::time::to_ms;
use crate::{Advert, Coordinates};

/// The choice is made again after the first token, and then after every so many. Each change costs two specs.
pub(super) const TOKENS_PER_CHOICE: u32 = 8;

/// Whether a chain with these ends is better off as a ring.
pub(super) fn is_worthwhile(shared: &Shared, first: &Advert, last: &Advert) -> bool {
    let load = shared.cost_model.load(last);
    let peer_head_ms = shared.config.head_blocks * load.cost.block_ms(1.0);
    let client_head_ms = shared.head_ms.unwrap_or(peer_head_ms);
    let by_client_ms = to_ms(shared.round_trip(last) + shared.round_trip(first)) / 2.0;
    let trip_ms = if first.contact.id == last.contact.id {
        // A step that never leaves its peer rides the very next batch. One that comes back has missed it, if there are other
        // sessions to fill it. The client knows of its own sooner than the peer's load shows them.
        let has_company = shared.sessions.max(load.sessions.into()) > 1;
        by_client_ms + if has_company { shared.cost_model.idle_step_ms(last, last.span) } else { 0.0 }
    } else {
        (by_client_ms - Coordinates::round_trip_ms(last.coordinates, first.coordinates) / 2.0).max(0.0)
    };
    // The second head counts as time: it takes as much from the chain if the two share their cores, and is waste if not.
    peer_head_ms + peer_head_ms.min(client_head_ms) <= trip_ms + client_head_ms
}
