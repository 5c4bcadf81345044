//! How long a client's answers with no limit have lately become.

use crate::spec::GROWTH_POSITIONS;

const REMEMBERED: usize = 16;
/// A length is usual once so many of those have reached it. A model that now and then fails to stop must not keep later chats out.
const USUAL: usize = 4;

/// In tokens, the newest first.
#[derive(Default)]
pub(in crate::client) struct AnswerLengths([u32; REMEMBERED]);

impl AnswerLengths {
    pub fn on_ended(&mut self, tokens: u32) {
        self.0.rotate_right(1);
        self.0[0] = tokens;
    }

    /// How many tokens the next may well have, if that is more than any session asks room for.
    pub fn usual(&self) -> Option<u32> {
        let mut lengths = self.0;
        Some(*lengths.select_nth_unstable(REMEMBERED - USUAL).1).filter(|&tokens| tokens > GROWTH_POSITIONS)
    }
}
