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
    /// The last block in which its latest answers differed from those, with the new one and the old.
    pub change: Option<(u16, [u64; 2])>,
}

impl AnswerSheets {
    pub fn get(&self, peer: NodeId) -> Option<&Sheet> {
        self.0.get(&peer)
    }

    /// The sheet of a peer that has answered the test that it was `asked`.
    pub fn open(&mut self, peer: NodeId, asked: Time) -> &mut Sheet {
        if self.0.len() >= MOST_DISPUTANTS
            && !self.0.contains_key(&peer)
            && let Some((_, oldest)) = self.0.iter().map(|(&peer, it)| (it.asked, peer)).min()
        {
            self.0.remove(&oldest);
        }
        let sheet = self.0.entry(peer).or_default();
        sheet.asked = sheet.asked.max(asked);
        sheet
    }

    pub fn forget(&mut self, peer: NodeId) {
        self.0.remove(&peer);
    }
}

impl Sheet {
    /// Takes its peer's latest `answers`. They replace the earlier ones only if one of those is not the `known` one.
    pub fn enter(
        &mut self,
        answers: impl DoubleEndedIterator<Item = (u16, u64)> + Clone,
        known: impl Fn(u16) -> Option<u64>,
    ) {
        let change =
            |(block, new)| Some((block, [new, *self.answers.get(&block).filter(|&&old| old != new)?]));
        self.change = answers.clone().rev().find_map(change);
        if self.answers.iter().any(|(&block, &hash)| known(block).is_some_and(|it| it != hash)) {
            self.answers.clear();
        }
        answers.for_each(|(block, hash)| _ = self.answers.entry(block).or_insert(hash));
    }
}
