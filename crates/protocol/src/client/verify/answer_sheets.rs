//! What each peer has answered in the known-answer test, in all of a client's sessions.
//!
//! A sound peer's answers never change. So one that differs from its own sheet has computed wrongly, then or now, whether or not any other
//! holder can be asked.

use rustc_hash::FxHashMap;

use super::disputants::MOST_DISPUTANTS;
use crate::{NodeId, Time};

/// Beyond [`MOST_DISPUTANTS`], the peer that was asked longest ago is forgotten.
#[derive(Default)]
pub(super) struct AnswerSheets(FxHashMap<NodeId, Sheet>);

#[derive(Default)]
pub(super) struct Sheet {
    /// The stamp of the latest test that it has answered.
    pub asked: Time,
    /// By block, its first answer since it was last known to have been wrong.
    pub answers: FxHashMap<u16, u64>,
}

impl AnswerSheets {
    pub fn get(&self, peer: NodeId) -> Option<&Sheet> {
        self.0.get(&peer)
    }

    /// The sheet of a peer that has answered the test that it was `asked`. One with an answer that is not the `right` one is begun anew.
    pub fn open(&mut self, peer: NodeId, asked: Time, right: impl Fn(u16) -> Option<u64>) -> &mut Sheet {
        if self.0.len() >= MOST_DISPUTANTS
            && !self.0.contains_key(&peer)
            && let Some((_, oldest)) = self.0.iter().map(|(&peer, it)| (it.asked, peer)).min()
        {
            self.0.remove(&oldest);
        }
        let sheet = self.0.entry(peer).or_default();
        sheet.asked = sheet.asked.max(asked);
        if sheet.answers.iter().any(|(&block, &hash)| right(block).is_some_and(|it| it != hash)) {
            sheet.answers.clear();
        }
        sheet
    }

    pub fn forget(&mut self, peer: NodeId) {
        self.0.remove(&peer);
    }
}
