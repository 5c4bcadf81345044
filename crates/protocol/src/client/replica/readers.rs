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
    /// Its last revocation is repeated until the spec with this serial, or a later one, has been answered.
    unconfirmed: Option<u32>,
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
        self.0.push(Entry { node, generation: 0, holds_token: true, unconfirmed: None });
    }

    /// The nodes that hold a token.
    pub fn nodes(&self) -> impl Iterator<Item = NodeId> {
        self.0.iter().filter(|it| it.holds_token).map(|it| it.node)
    }

    /// Notes that a node's token is revoked, ahead of the spec with this `serial`.
    pub fn on_revoked(&mut self, node: NodeId, serial: u32) {
        for entry in self.0.iter_mut().filter(|it| it.node == node) {
            (entry.holds_token, entry.unconfirmed) = (false, Some(serial));
            entry.generation = entry.generation.wrapping_add(1);
        }
    }

    /// The node and generation of each revoked token that the replica may not have heard of.
    pub fn unconfirmed(&self) -> impl Iterator<Item = (NodeId, u16)> {
        self.0.iter().filter(|it| it.unconfirmed.is_some()).map(|it| (it.node, it.generation.wrapping_sub(1)))
    }

    pub fn on_answered(&mut self, serial: u32) {
        self.0.iter_mut().for_each(|it| _ = it.unconfirmed.take_if(|first| *first <= serial));
    }
}

#[cfg(test)]
mod tests {
    use crate::client::replica::Replica;
    use crate::client::shared::Shared;
    use crate::client::testing::*;
    use crate::{Message, Output, Time};

    /// Else it would be dropped for want of a connection, and the answer to the spec that dials one would pass for its confirmation.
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
