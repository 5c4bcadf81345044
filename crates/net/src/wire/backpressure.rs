//! Backpressure: tells the state machine which connections carry less than they are given.
//!
//! TCP may carry far less than the link could: in slow start, after a loss, or across an ocean. Bulk data that is
//! sent at the link's speed then queues up, and decode steps for the same node wait behind it. The state machine
//! holds bulk back from a connection between `Backpressured` and `Drained`.

use relay_protocol::NodeId;

use super::{Wire, WireEvent};

impl Wire {
    /// Reports that a message for `node` could not be written at once, unless that has been reported already.
    pub(super) fn report_backpressure(&mut self, node: NodeId) {
        if !self.backpressured.contains(&node) {
            self.backpressured.push(node);
            self.events.push_back(WireEvent::Backpressured(node));
        }
    }

    /// Reports the backpressured connections that have caught up or ended.
    pub(super) fn report_drained(&mut self) {
        let mut backpressured = std::mem::take(&mut self.backpressured);
        let drained: Vec<_> = backpressured.extract_if(.., |node| !self.is_backpressured(*node)).collect();
        self.events.extend(drained.into_iter().map(WireEvent::Drained));
        self.backpressured = backpressured;
    }

    fn is_backpressured(&self, node: NodeId) -> bool {
        let connection = self.open.get(&node).and_then(|open| open.first());
        connection.is_some_and(|connection| self.channels[connection].is_behind())
    }
}
