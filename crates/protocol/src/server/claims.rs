//! What becomes of the room that replicas have claimed: how claims lapse and end, who is evicted, and how much is left.

use std::time::Duration;

use relay_model::PAGE_POSITIONS;

use super::Server;
use super::kv_store::Ignore;
use super::load::SteadyLoad;
use super::reputation::Owner;
use crate::limits::LAPSE;
use crate::time::from_ms;
use crate::{Load, Message, NodeId, Output, Refusal, ReplicaId, Role, Span, Time, Work};

/// A replica has lapsed once it has had no inputs for this many times as long as a page takes through the whole model.
const LAPSE_PAGES: f32 = 4.0;

impl Server {
    pub(super) fn let_promises_lapse(&mut self, now: Time) {
        let (lapse, capacity, mut defaulters) = (self.lapse(), self.table.capacity(), Vec::new());
        for replica in self.table.live.values_mut() {
            if replica.is_idle() && replica.lapsed(now, lapse, capacity) > 1.0 {
                if replica.is_unused() && replica.lease.take_default() {
                    defaulters.push(replica.owner());
                }
                if replica.lease.lapse() {
                    self.batcher.enqueue(replica);
                }
            }
        }
        defaulters.into_iter().for_each(|owner| self.on_default(now, owner, 1.0));
    }

    /// Counts the time that the peer has `waited` for promised rows, and keeps less for those that come too slowly.
    pub(super) fn try_replays(&mut self, now: Time, waited: Duration) {
        let mut doubted = Vec::new();
        for replica in self.table.live.values_mut().filter(|it| it.lease.is_live() && it.is_idle()) {
            if replica.spec.role == Role::Active {
                replica.promise.on_room_kept(waited, replica.due_length(now), replica.inputs.end());
            }
            let has_ended =
                replica.promise.on_waited(waited, replica.spec.demand.length, replica.inputs.end());
            if has_ended && replica.demand().length < replica.spec.demand.length {
                self.batcher.dequeue(replica);
                self.batcher.enqueue(replica);
                doubted.push(replica.spec.id);
            }
        }
        doubted.into_iter().for_each(|id| self.table.on_claim(now, id));
    }

    /// Holds a replica that never got a row against its owner, in `part`.
    fn on_default(&mut self, now: Time, owner: Owner, part: f32) {
        self.reputation.on_default(now, owner, part);
        if self.reputation.has_defaulted(owner) {
            self.admission.forget(owner.0);
        }
    }

    /// How long a replica may go without inputs before it is no longer believed to grow.
    fn lapse(&self) -> Duration {
        let page_ms =
            self.batcher.speed.cost().block_ms(PAGE_POSITIONS as f32) * f32::from(self.model.blocks);
        LAPSE + from_ms(LAPSE_PAGES * page_ms)
    }

    pub(super) fn on_close(&mut self, now: Time, from: NodeId, id: ReplicaId, retain: bool) {
        let Some(replica) = self.table.live.get_mut(&id).filter(|replica| replica.client == from) else {
            return;
        };
        if replica.spec.receipts.is_some() && replica.computed > 0 {
            self.self_test.on_answer_ended(from);
        }
        let kept = if replica.spec.role == Role::Standby { replica.inputs.end() } else { replica.computed };
        if !retain || kept == 0 {
            return self.remove(now, id);
        }
        self.reputation.on_settled(now, replica.source_ip, replica.debt());
        self.batcher.dequeue(replica);
        self.uplink.on_closed(id);
        replica.close(now, &mut self.out);
        replica.lease.on_closed(now);
        self.table.retain(now, id);
    }

    /// Evicts the replicas that need blocks outside `span`.
    pub fn evict_outside(&mut self, now: Time, span: Span) {
        let outside = self.table.all().filter(|replica| !span.covers(replica.open.span));
        let mut ids: Vec<_> = outside.map(|replica| replica.spec.id).collect();
        ids.sort_unstable();
        ids.into_iter().for_each(|id| self.evict(now, id, Refusal::NotHeld));
    }

    /// Evicts replicas until the store is within its limits, with `positions` to spare in `span`.
    pub(super) fn make_room(&mut self, now: Time, span: Span, positions: u32) {
        while let Some(victim) = self.table.store().victim(span, positions) {
            if self.table.store().has_too_many_rows() {
                self.free_rows(now, victim, span);
            } else {
                self.evict(now, self.or_spare_work(victim, span), Refusal::Full(span));
            }
        }
    }

    pub(super) fn evict(&mut self, now: Time, id: ReplicaId, reason: Refusal) {
        if let Some(replica) = self.table.live.get(&id) {
            tracing::debug!(client = ?replica.client, ?id, standing = ?replica.standing(now), ?reason, "evicted a replica");
            self.refuse(now, replica.client, id, reason);
        }
        self.remove(now, id);
    }

    pub(super) fn refuse(&mut self, now: Time, client: NodeId, id: ReplicaId, reason: Refusal) {
        self.out.outbox.reply(now, client, Message::Refused { id, reason, load: self.load() });
    }

    pub(super) fn remove(&mut self, now: Time, id: ReplicaId) {
        if let Some(replica) = self.table.live.get(&id) {
            self.reputation.on_settled(now, replica.source_ip, replica.debt());
        }
        let Some(mut replica) = self.table.remove(id) else { return };
        if replica.is_unused() && replica.lease.is_live() && replica.lease.take_default() {
            let part = replica.lapsed(now, self.lapse(), self.table.capacity()).min(1.0);
            self.on_default(now, replica.owner(), part);
        }
        self.batcher.dequeue(&mut replica);
        self.uplink.on_closed(id);
        replica.close(now, &mut self.out);
        self.out.outbox.push(now, Output::Work(Work::Free(replica.slot)));
    }

    pub(super) fn is_saturated(&self) -> bool {
        let is_overloaded = self.lag.is_overloaded() || self.uplink.budget.is_spent();
        let is_saturated =
            |load: SteadyLoad| load.is_saturated(self.batcher.speed.cost(), self.model.blocks, is_overloaded);
        // The steady load still counts the sessions that have ended since the last tick.
        let open = self.table.live.values().filter(|it| it.spec.role == Role::Active && it.lease.is_live());
        is_saturated(self.steady) && is_saturated(SteadyLoad { sessions: open.count() as u16, ..self.steady })
    }

    pub(super) fn measure_load(&mut self, now: Time) {
        // A claim that has brought no row will have been used or have lapsed before an advert could be taken back.
        let begun = Ignore { unstarted: true, ..Ignore::default() };
        let peak = self.table.store().forecast(self.span, None, begun).into_iter().max().unwrap_or(0);
        let spare = u64::from(self.table.capacity()).saturating_sub(peak);
        let is_open = !self.admission.has_starving() && !self.is_saturated();
        let kept = self.admission.kept_from_newcomers(self.table.store().awaited(self.span));
        let free = if peak == 0 { spare } else { spare.saturating_sub(kept) };
        let longest = |room: u64| self.table.store().room().growth_within(0, room as u32);
        self.load = Load {
            cost: self.batcher.speed.cost(),
            free_positions: if is_open { longest(free) } else { 0 },
            spare_positions: longest(spare),
            cache_share: self.table.claimed_share(self.span),
            rows_share: self.rows_share(),
            sessions: self.steady.sessions,
            steps_per_s: 1e3 * self.steady.steps_per_ms,
            bulk_share: self.bulk_share.update(now, self.batcher.bulk_time),
            uplink_share: self.uplink.budget.busy_share(),
            uplink_repaying_share: self.uplink.budget.repaying_share(),
            uplink_steady_share: self.uplink.budget.steady_share(),
            draft_share: self.load.draft_share,
            token_ms: self.mean_token_ms(),
            compute_queue_ms: if self.span.is_empty() {
                0.0
            } else {
                self.batcher.queue_ms(self.conditions())
            },
            uplink_queue_ms: self.uplink.queue_ms(),
            uplink_owed_ms: self.uplink.budget.owed_ms(),
        };
    }
}
