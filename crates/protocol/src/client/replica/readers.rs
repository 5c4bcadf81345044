//! The peers that have been given a capability token for one replica, so that each token is revoked when its peer leaves the session.

use crate::NodeId;
use crate::keys::MOST_REVOKED;

#[derive(Default)]
pub(in crate::client) struct Readers(Vec<Entry>);

struct Entry {
    node: NodeId,
    /// How many of its tokens have been revoked.
    generation: u16,
    holds_token: bool,
    /// How many of those revocations the replica's peer has acknowledged. The next is repeated before each spec.
    acknowledged: u16,
}

impl Readers {
    /// Which of its tokens `node` is given now.
    pub fn generation(&self, node: NodeId) -> u16 {
        self.0.iter().find(|it| it.node == node).map_or(0, |it| it.generation)
    }

    pub fn on_granted(&mut self, node: NodeId) {
        if let Some(entry) = self.0.iter_mut().find(|it| it.node == node) {
            entry.holds_token = true;
            return;
        }
        if self.0.len() >= MOST_REVOKED
            && let Some(oldest) = self.0.iter().position(|it| !it.holds_token)
        {
            self.0.remove(oldest);
        }
        self.0.push(Entry { node, generation: 0, holds_token: true, acknowledged: 0 });
    }

    /// The nodes that hold a token.
    pub fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.0.iter().filter(|it| it.holds_token).map(|it| it.node)
    }

    pub fn on_revoked(&mut self, node: NodeId) {
        for entry in self.0.iter_mut().filter(|it| it.node == node) {
            (entry.holds_token, entry.generation) = (false, entry.generation.wrapping_add(1));
        }
    }

    /// Each node that has revoked tokens of which the replica may not have heard, and the generation of the oldest.
    pub fn unconfirmed(&self) -> impl Iterator<Item = (NodeId, u16)> {
        self.0.iter().filter(|it| it.acknowledged != it.generation).map(|it| (it.node, it.acknowledged))
    }

    /// The replica has heard of that token of `node`.
    pub fn on_acknowledged(&mut self, node: NodeId) {
        for entry in self.0.iter_mut().filter(|it| it.node == node) {
            entry.acknowledged = entry.acknowledged.wrapping_add(1);
        }
    }
}

#[cfg(test)]
mod tests {
    use crate::client::replica::Replica;
    use crate::client::shared::Shared;
    use crate::client::testing::*;
    use crate::{Message, Output, Time};

    /// Else it would be dropped for want of a connection.
    #[test]
    fn a_revocation_dials_its_source() {
        let mut shared = Shared::knowing([holder(1, ALL)]);
        let mut replica = Replica::new(shared.next_replica(SESSION), shared.advert(1), ALL, None);
        replica.readers.on_granted(id(2));
        replica.revoke(Time::ZERO, &mut shared, id(2));
        let sent = shared.outbox.pop();
        assert!(matches!(
            sent,
            Some(Output::Send { address: Some(_), message: Message::Unsubscribe { .. }, .. })
        ));
    }
}
