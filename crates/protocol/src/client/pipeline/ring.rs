//! Whether the last hop should pick each token too, and so close a ring.
//!
//! The client picks every token in any case. A ring takes that, and the trip to the client and back, out of the time per
//! token, but it computes the output head twice. A real model's head is as large as several blocks.

use crate::client::progress::Progress;
use crate::client::shared::Shared;
use crate::time::to_ms;
use crate::{Advert, Coordinates, MAX_FRAME_BYTES};

/// The choice is made again after the first token, and then after every so many. Each change costs two specs.
pub(super) const TOKENS_PER_CHOICE: u32 = 8;

/// A spec has a quarter of a frame for the session's tokens. Interventions and biases may take most of the rest.
const LONGEST_HISTORY: u32 = (MAX_FRAME_BYTES / 4 / size_of::<u32>()) as u32;

pub(super) struct Ring {
    state: State,
    /// Whether the last hop has sent the newest token to the first.
    is_forwarded: bool,
    /// The client sends tokens at once until the session is this long, since a ring that has just changed may drop some.
    eager_until: u32,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    /// The last hop cannot pick the session's tokens, or has picked a wrong one.
    Forbidden,
    Open,
    Closed,
}

impl Ring {
    pub fn new(is_allowed: bool) -> Ring {
        Ring {
            state: if is_allowed { State::Closed } else { State::Forbidden },
            is_forwarded: false,
            eager_until: 0,
        }
    }

    pub fn is_allowed(&self) -> bool {
        self.state != State::Forbidden
    }

    pub fn is_closed(&self) -> bool {
        self.state == State::Closed
    }

    pub fn is_forwarded(&self) -> bool {
        self.is_forwarded
    }

    /// Takes what the last hop's newest output says of the token that follows it.
    pub fn on_output(&mut self, is_forwarded: bool) {
        self.is_forwarded = is_forwarded;
    }

    /// Opens it for good. False if it was already.
    pub fn forbid(&mut self) -> bool {
        std::mem::replace(&mut self.state, State::Forbidden) != State::Forbidden
    }

    /// Closes or opens it, as far as that is allowed. True if that is a change.
    pub fn choose(&mut self, is_worthwhile: bool) -> bool {
        let wanted = if is_worthwhile { State::Closed } else { State::Open };
        self.is_allowed() && std::mem::replace(&mut self.state, wanted) != wanted
    }

    /// It has changed, and may drop the tokens before `length`.
    pub fn distrust_until(&mut self, length: u32) {
        self.eager_until = length;
    }

    /// Whether the first hop may be waiting for the client to send the newest token of a session that is `length` long.
    pub fn needs_client(&self, length: u32) -> bool {
        !self.is_forwarded || length < self.eager_until
    }
}

/// Whether the last hop can be sent the tokens that its penalties need.
pub(super) fn can_send_history(progress: &Progress<'_>) -> bool {
    !progress.request.sampling.needs_history() || progress.length() <= LONGEST_HISTORY
}

/// Whether a ring whose peers stop it only at `limit` could pass the end of a KV cache before the next choice has reached them.
pub(super) fn may_overrun(progress: &Progress<'_>, limit: u32) -> bool {
    progress
        .cache_end(limit)
        .is_some_and(|end| progress.length() + TOKENS_PER_CHOICE + 2 * progress.window > end)
}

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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_ring_that_has_picked_a_wrong_token_never_closes_again() {
        let mut ring = Ring::new(true);
        assert!(ring.choose(false) && ring.choose(true) && !ring.choose(true));
        assert!(ring.forbid() && !ring.choose(true) && !ring.is_closed() && !ring.forbid());
    }

    #[test]
    fn the_client_sends_tokens_too_while_a_changed_ring_may_drop_them() {
        let mut ring = Ring { is_forwarded: true, ..Ring::new(true) };
        ring.distrust_until(40);
        assert_eq!([39, 40].map(|length| ring.needs_client(length)), [true, false]);
    }
}
