//! A peer stays where it is for its stalled sessions. So one that waits for a second holder says that it would rather the peer moved.

use super::Session;
use crate::client::shared::Shared;
use crate::limits::STARVING_LEASE;
use crate::placement::blocks_with_fewer;
use crate::{Message, Span, Time};

impl Session {
    /// Call it while no holder takes the `refused` blocks, for its route or for its witness.
    pub(super) fn let_peers_move(&mut self, now: Time, shared: &mut Shared, refused: Span) {
        if now - self.released_peers < STARVING_LEASE / 3 {
            return;
        }
        self.released_peers = now;
        let holders = shared.discovery.membership().holders(refused);
        let in_reach = holders.filter(|it| !shared.detector.is_suspect(it.contact.id));
        if !blocks_with_fewer(2, refused, in_reach.map(|it| it.span)).is_empty() {
            for replica in self.verifier.pipeline.replicas() {
                shared.outbox.reply(now, replica.peer(), Message::AwaitsHolder(replica.id));
            }
        }
    }
}
