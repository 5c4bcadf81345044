//! Guesses at a session's next tokens, which go down the chain behind its newest. Each that proves right saves a trip.
//!
//! A draft changes only time: the client picks every token from a committed row, as it does without them. This module has what
//! passes between a client and its driver's drafter, and the one bound that clients and peers both keep.

pub use relay_model::Draft;

use crate::SessionId;

/// A client asks its driver's drafter for one guess. A session has one under way at most.
///
/// The drafter keeps a text for each session. That begins as the prompt, and each guess is added to it.
#[derive(Clone, Debug, PartialEq)]
pub struct DraftOrder {
    /// Whose.
    pub session: SessionId,
    /// How much of the text stays.
    pub from: u32,
    /// What follows there, before the token that is to be guessed.
    pub tokens: Vec<u32>,
}

/// Each committed row pays for this many wrong drafts.
const WASTE_PER_ROW: u32 = 2;
/// A client saves up for this many at most.
const MOST_SAVED: u32 = 64;

/// How many more wrong drafts a session may have its peers compute.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Credit {
    rows: u32,
    most: u32,
}

impl Credit {
    /// What a client allows itself.
    pub const OWN: Credit = Credit { rows: MOST_SAVED, most: MOST_SAVED };
    /// What a peer allows a replica. It learns of commits later than the client, which must never run into this.
    pub const GRANTED: Credit = Credit { rows: 2 * MOST_SAVED, most: 2 * MOST_SAVED };

    /// Notes that so many rows have been `committed`, and so many drafts have proved `wrong`.
    pub fn settle(&mut self, committed: u32, wrong: u32) {
        let earned = self.rows.saturating_add(committed.saturating_mul(WASTE_PER_ROW));
        self.rows = earned.min(self.most).saturating_sub(wrong);
    }

    /// How many drafts may be under way.
    pub fn rows(self) -> u32 {
        self.rows
    }
}
