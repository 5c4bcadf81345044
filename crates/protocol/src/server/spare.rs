//! Spare work, such as a batch, runs in the room that others leave, and ends as soon as they need it.

use super::Server;
use super::admission::Applicant;
use super::replica::Replica;
use crate::limits::STARVING_LEASE;
use crate::{Refusal, ReplicaId, Role, Span, Time};

impl Server {
    /// The verdict on an applicant that has been `refused`, once as much spare work has ended as that takes. None ends in vain.
    /// `applicant` quotes it anew.
    pub(super) fn end_spare_work(
        &mut self,
        now: Time,
        refused: Refusal,
        applicant: impl Fn(&Server) -> Applicant,
    ) -> Result<(), Refusal> {
        let spare = self.spare_work(self.span);
        if spare.is_empty() {
            return Err(refused);
        }
        let alone = Applicant { is_saturated: false, ..applicant(self) };
        spare.iter().for_each(|&id| self.table.suspend(now, id));
        let at_best = self.admission.check(self.table.store(), &alone);
        spare.iter().for_each(|&id| self.table.on_claim(now, id));
        if let Err(Refusal::Full(_)) = at_best {
            return at_best;
        }
        // It may have to ask again, and a batch would be quicker to.
        self.spare_waits_until = now + STARVING_LEASE;
        let mut verdict = Err(refused);
        for id in spare {
            let replica = &self.table.live[&id];
            let is_in_the_way = match verdict {
                Ok(()) => break,
                Err(Refusal::Full(blocks)) => replica.open.span.overlaps(blocks),
                Err(_) => replica.computed + 1 < replica.spec.demand.length,
            };
            if is_in_the_way {
                self.evict(now, id, Refusal::Full(replica.open.span));
                verdict = self.admission.check(self.table.store(), &applicant(self));
            }
        }
        verdict
    }

    /// The replica to evict from `span` in the place of `victim`, if that is one that another session counts on.
    pub(super) fn or_spare_work(&self, victim: ReplicaId, span: Span) -> ReplicaId {
        let is_owed_room = self.table.live.get(&victim).is_some_and(|it| it.spec.role == Role::Active);
        let holds_some = |id: &ReplicaId| self.table.live[id].cached() > 0;
        is_owed_room.then(|| self.spare_work(span).into_iter().find(holds_some)).flatten().unwrap_or(victim)
    }

    /// The youngest first, which have the least to lose. Every peer sees the same order, so few sessions lose any hop.
    fn spare_work(&self, span: Span) -> Vec<ReplicaId> {
        let is_spare = |it: &Replica| it.spec.demand.is_spare && it.spec.role == Role::Active;
        let spare = self.table.live.values().filter(|it| is_spare(it) && it.open.span.overlaps(span));
        let mut ranked = Vec::from_iter(spare.map(|it| (it.spec.demand.rank, it.spec.id)));
        ranked.sort_unstable();
        ranked.into_iter().map(|(_, id)| id).collect()
    }
}
