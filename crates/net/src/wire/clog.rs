//! Which connections carry less than they are given.
//!
//! TCP may move far less than the link could: in slow start, after a loss, across an ocean. Bulk that is sent
//! at the link's speed then piles up, and steps to the same node wait behind it. So the state machine is told.

use relay_protocol::NodeId;

use super::{Heard, Wire};

impl Wire {
    /// After a message for `node` could not be written at once.
    pub(super) fn note_clog(&mut self, node: NodeId) {
        if !self.clogged.contains(&node) {
            self.clogged.push(node);
            self.heard.push_back(Heard::Clogged(node));
        }
    }

    /// A connection that has ended is as clear as one that has caught up.
    pub(super) fn note_cleared(&mut self) {
        let mut clogged = std::mem::take(&mut self.clogged);
        let cleared: Vec<_> = clogged.extract_if(.., |node| !self.is_clogged(*node)).collect();
        self.heard.extend(cleared.into_iter().map(Heard::Cleared));
        self.clogged = clogged;
    }

    fn is_clogged(&self, node: NodeId) -> bool {
        let connection = self.open.get(&node).and_then(|open| open.first());
        connection.is_some_and(|connection| self.channels[connection].is_behind())
    }
}
