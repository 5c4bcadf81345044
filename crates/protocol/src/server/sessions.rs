//! What placement is told of the sessions that depend on this peer.

use super::Server;
use super::kv_store::Standing;
use super::replica::Replica;
use crate::limits::STARVING_LEASE;
use crate::placement::Sessions;
use crate::{NodeId, ReplicaId, Role, Time};

impl Server {
    pub fn sessions(&self, now: Time) -> Sessions {
        let all = || self.table.live.values().map(Box::as_ref);
        let active = || all().filter(|it| it.spec.role == Role::Active && !it.lease.has_ended(now));
        let cached = || active().filter(|it| it.computed > 0);
        // If it stayed for a session that waits for a peer to move, none might.
        let ties_it_down = |it: &&Replica| now >= it.awaits_holder_until;
        // Those beyond a cut count even once their leases have ended.
        let is_stalled = |it: &Replica| match it.standing(now) {
            Standing::Stalled { .. } => it.computed > 0,
            Standing::Retained { .. } => false,
            _ => it.is_deserted(now),
        };
        Sessions {
            replicas: active().filter(ties_it_down).count() + usize::from(self.self_test.is_awaited()),
            has_stalled: self.absentees.is_cut() || all().filter(ties_it_down).any(is_stalled),
            limit: cached().map(|it| it.open.limit).max().unwrap_or(0),
        }
    }

    pub(super) fn on_awaits_holder(&mut self, now: Time, client: NodeId, id: ReplicaId) {
        if let Some(replica) = self.table.live.get_mut(&id).filter(|it| it.client == client) {
            replica.awaits_holder_until = now + STARVING_LEASE;
        }
    }
}
