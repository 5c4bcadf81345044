//! The drafter of a seed's clients.

use crate::scenario::{Drafts, Guesser};
use crate::world::draw::Key;

pub(super) fn draw(key: Key) -> Drafts {
    let lot = |name, count: u64| (key.child(name, 0).0 % count) as usize;
    Drafts {
        draft_ms: [0.0, 1.0, 5.0, 20.0, 400.0][lot("draft", 5)],
        prompt_ms: [0.0, 2.0][lot("prompt", 2)],
        guesser: [Guesser::Recorded, Guesser::Recorded, Guesser::Right, Guesser::Wrong, Guesser::Wild]
            [lot("guesser", 5)],
    }
}
