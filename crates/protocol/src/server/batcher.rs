//! What a peer computes next: every waiting decode step, and as much bulk as is worth their delay.

use std::time::Duration;

use super::replica::{Replica, Replicas};
use crate::feed::DECODE_ROWS;
use crate::health::{BatchShape, Speed};
use crate::limits::LONGEST_BULK_BATCH;
use crate::scheduler::{Scheduler, Turn};
use crate::time::{from_ms, to_ms};
use crate::*;

/// A batch's fixed cost counts as at least this many positions, and at most so many.
const FIXED_COST_ROWS: std::ops::RangeInclusive<f32> = 4.0..=128.0;
/// Bulk never takes more than this many times a batch's fixed cost, which by then hardly matters.
const MOST_FIXED_COSTS: f32 = 16.0;
/// Beside a repair or a prefill, background work takes at most this share of a batch's fixed cost.
const BACKGROUND_BESIDE_BULK: f32 = 0.3;
/// Decode steps leave gaps if the time between two is this many times a batch's fixed cost.
const GAP_FIXED_COSTS: f32 = 2.5;
/// With more sessions than this, some step may always be about to come.
const MOST_SESSIONS_WITH_GAPS: u16 = 4;

pub(super) struct Batcher {
    scheduler: Scheduler<ReplicaId>,
    pub speed: Speed,
    running: Option<Running>,
    /// Whether anything has been queued since it last found nothing to start.
    has_news: bool,
    background_served: Time,
    /// How many batches with decode steps have followed each other without a gap.
    steps_in_a_row: u16,
    /// How long it has spent on anything but decode steps.
    pub bulk_time: Duration,
}

struct Running {
    /// The replica of each job. A self-test has none.
    replicas: Vec<ReplicaId>,
    shape: BatchShape,
    began: Time,
    predicted: Duration,
}

/// What a batch's size depends on, beside its queue.
#[derive(Clone, Copy)]
pub(super) struct Conditions {
    /// The peer's blocks.
    pub span: Span,
    pub model_blocks: u16,
    /// The sessions that are decoding, and the steps that they bring.
    pub sessions: u16,
    pub steps_per_ms: f32,
    /// The positions that standbys may add to the KV cache: none while the peer waits for a core.
    pub standby_room: u32,
}

impl Class {
    /// What a ms of this class's waiting is worth, in ms of one decode step's.
    fn weight(self) -> f32 {
        match self {
            Class::Decode | Class::Repair => 80.0,
            Class::Prefill => 8.0,
            Class::Background => 0.5,
        }
    }
}

impl Batcher {
    pub fn new(nominal: Cost) -> Batcher {
        let (scheduler, speed) = (Scheduler::new(), Speed::new(nominal));
        Batcher {
            scheduler,
            speed,
            running: None,
            has_news: false,
            background_served: Time::ZERO,
            steps_in_a_row: 0,
            bulk_time: Duration::ZERO,
        }
    }

    /// Puts a replica in the queue of the class that its work now belongs to.
    pub fn enqueue(&mut self, replica: &mut Replica) {
        let backlog = replica.backlog();
        let owed = backlog.max(replica.promised().saturating_sub(replica.begun));
        let class = match replica.class() {
            class if owed > DECODE_ROWS || class == Class::Background && backlog > 0 => Some(class),
            _ => (backlog > 0).then_some(Class::Decode),
        };
        self.has_news |= backlog > 0;
        if class != replica.queued {
            self.dequeue(replica);
            if let Some(class) = class {
                let cost_ms = self.speed.cost().rows_ms(replica.open.span, replica.begun, owed);
                self.scheduler.push(class, replica.client, replica.spec.id, cost_ms);
            }
            replica.queued = class;
        }
    }

    pub fn dequeue(&mut self, replica: &mut Replica) {
        if let Some(class) = replica.queued.take() {
            self.scheduler.remove(class, replica.spec.id);
        }
    }

    /// How long `work_ms` of a client's new bulk would wait for other work.
    pub fn quote_ms(&self, conditions: Conditions, class: Class, client: NodeId, work_ms: f32) -> f32 {
        self.scheduler.quote_ms(class, client, work_ms) * self.overhead(conditions, class)
    }

    /// How long a replica's queued bulk will wait for other work.
    pub fn ahead_ms(&self, conditions: Conditions, replica: &Replica) -> f32 {
        let ahead = |class| {
            Some(
                self.scheduler.ahead_ms(class, |id| id == replica.spec.id)?
                    * self.overhead(conditions, class),
            )
        };
        replica
            .queued
            .filter(|&class| class == Class::Repair || class == Class::Prefill)
            .and_then(ahead)
            .unwrap_or(0.0)
    }

    /// How long all queued repairs and prefills will take.
    pub fn queue_ms(&self, conditions: Conditions) -> f32 {
        self.scheduler.urgent_ms() * self.overhead(conditions, Class::Prefill)
    }

    /// Chooses the next batch, if none is under way and one is worth starting.
    pub fn next_batch(
        &mut self,
        now: Time,
        replicas: &mut Replicas,
        conditions: Conditions,
    ) -> Vec<(ReplicaId, Job)> {
        let mut batch = Vec::new();
        if self.running.is_some() || !std::mem::take(&mut self.has_news) {
            return batch;
        }
        self.scheduler.serve(Class::Decode, |id| {
            let replica = replicas.get_mut(&id).expect("closed replicas leave the queue");
            replica.queued = None;
            batch.push((id, replica.begin(now, replica.backlog())));
            Turn::Done(0.0)
        });
        let (has_steps, mut urgent_ms) = (!batch.is_empty(), 0.0);
        self.steps_in_a_row = if has_steps { self.steps_in_a_row.saturating_add(1) } else { 0 };
        // A ring that lies on this peer alone leaves no gap, however few its steps.
        let is_gap_coming =
            self.has_gaps(conditions) && (1..=conditions.sessions.max(1)).contains(&self.steps_in_a_row);
        for class in [Class::Repair, Class::Prefill] {
            let budget_ms = match class {
                // Where steps come seldom, a prefill has the batches between them.
                Class::Prefill if is_gap_coming => 0.0,
                _ => self.bulk_budget_ms(conditions, class) - urgent_ms,
            };
            urgent_ms += self.add_bulk(now, replicas, conditions, class, budget_ms, &mut batch);
        }
        let budget_ms =
            self.background_budget_ms(now, replicas, conditions, !batch.is_empty(), urgent_ms > 0.0);
        let background_ms =
            self.add_bulk(now, replicas, conditions, Class::Background, budget_ms, &mut batch);
        if background_ms > 0.0 {
            self.background_served = now;
        }
        self.bulk_time += from_ms(urgent_ms + if self.has_gaps(conditions) { 0.0 } else { background_ms });
        batch
    }

    /// Has it look at its queues again, as work that was put off may be due by now.
    pub fn wake(&mut self) {
        self.has_news = true;
    }

    /// Notes that `jobs` have been handed to the worker.
    pub fn start(&mut self, now: Time, replicas: Vec<ReplicaId>, jobs: &[Job]) {
        let shape = BatchShape::of(jobs);
        self.running =
            Some(Running { replicas, shape, began: now, predicted: from_ms(self.speed.predict_ms(shape)) });
    }

    /// Times the batch that has ended, and returns the replicas of its jobs. `lag` is how late this node hears of things.
    pub fn finish(&mut self, now: Time, lag: Duration) -> Vec<ReplicaId> {
        let Running { replicas, shape, began, .. } = self.running.take().expect("a batch was under way");
        // Lag strikes all the peers of a machine. If it passed for slowness, their sessions would all migrate at once.
        let took = now - began;
        if !took.is_zero() {
            self.speed.observe(shape, took.saturating_sub(lag).max(took / 4));
        }
        self.has_news = true;
        replicas
    }

    /// How long it is until the next decode steps come out.
    pub fn gap(&self, now: Time, span: Span) -> Duration {
        match &self.running {
            Some(running) => running.began + running.predicted - now,
            None => from_ms(f32::from(span.len()) * self.speed.cost().step_ms),
        }
    }

    pub fn is_running(&self) -> bool {
        self.running.is_some()
    }

    /// Times the batch under way from `now`, as the time so far says nothing of this machine's speed.
    pub fn restart_clock(&mut self, now: Time) {
        self.running.iter_mut().for_each(|running| running.began = now);
    }

    fn add_bulk(
        &mut self,
        now: Time,
        replicas: &mut Replicas,
        mut conditions: Conditions,
        class: Class,
        budget_ms: f32,
        batch: &mut Vec<(ReplicaId, Job)>,
    ) -> f32 {
        let (cost, fixed_ms, mut used_ms) = (self.speed.cost(), self.fixed_ms(conditions.span), 0.0);
        self.scheduler.serve(class, |id| {
            if used_ms >= budget_ms {
                return Turn::NoRoom;
            }
            let replica = replicas.get_mut(&id).expect("closed replicas leave the queue");
            let (span, backlog) = (replica.open.span, computable(replica, conditions));
            let row_ms = cost.rows_ms(span, replica.begun, 1);
            let chunk = pipeline_chunk(
                replica.spec.demand.length,
                fixed_ms / row_ms,
                conditions.model_blocks / span.len(),
            );
            let rows = backlog.min(chunk).min(((budget_ms - used_ms) / row_ms).ceil() as u32);
            if rows == 0 {
                return Turn::Used(0.0);
            }
            if replica.spec.role == Role::Standby {
                conditions.standby_room -= rows;
            }
            used_ms += rows as f32 * row_ms;
            batch.push((id, replica.begin(now, rows)));
            if replica.begun < replica.inputs.end().max(replica.promised()) {
                return Turn::Used(rows as f32 * row_ms);
            }
            replica.queued = None;
            Turn::Done(rows as f32 * row_ms)
        });
        used_ms
    }

    /// Whether decode steps come so seldom, and from so few sessions, that whole batches can be fitted between them.
    fn has_gaps(&self, conditions: Conditions) -> bool {
        conditions.sessions <= MOST_SESSIONS_WITH_GAPS
            && GAP_FIXED_COSTS * conditions.steps_per_ms * self.fixed_ms(conditions.span) < 1.0
    }

    /// How much background work the next batch takes. Where steps come seldom it fills the gap until the next is expected,
    /// and delays none. Elsewhere it rides with steps, and gets a batch of its own only if it would fill that.
    fn background_budget_ms(
        &self,
        now: Time,
        replicas: &Replicas,
        conditions: Conditions,
        has_jobs: bool,
        has_bulk: bool,
    ) -> f32 {
        let (fixed_ms, budget_ms) =
            (self.fixed_ms(conditions.span), self.bulk_budget_ms(conditions, Class::Background));
        let work_ms = |id| {
            let replica: &Replica = &replicas[&id];
            self.speed.cost().rows_ms(replica.open.span, replica.begun, computable(replica, conditions))
        };
        match (self.has_gaps(conditions), has_jobs) {
            _ if self.scheduler.jobs(Class::Background).next().is_none() => 0.0,
            _ if has_bulk => budget_ms.min(BACKGROUND_BESIDE_BULK * fixed_ms),
            (true, true) => 0.0,
            (true, false) => {
                let next_step = replicas.values().filter_map(|replica| replica.next_step(now)).min();
                let gap_ms = next_step.map_or(f32::INFINITY, |at| to_ms(at - now));
                // If no gap has come in a whole round of steps, none will.
                let round_ms = f32::from(conditions.sessions) / conditions.steps_per_ms;
                let least_ms = if to_ms(now - self.background_served) > round_ms { budget_ms } else { 0.0 };
                (gap_ms - fixed_ms).max(least_ms).min(self.most_bulk_ms(conditions.span))
            }
            (false, true) => budget_ms,
            (false, false)
                if self.scheduler.jobs(Class::Background).map(work_ms).sum::<f32>() >= budget_ms =>
            {
                budget_ms
            }
            (false, false) => 0.0,
        }
    }

    fn most_bulk_ms(&self, span: Span) -> f32 {
        let fixed_ms = self.fixed_ms(span);
        (MOST_FIXED_COSTS * fixed_ms).min(to_ms(LONGEST_BULK_BATCH).max(fixed_ms))
    }

    /// What any batch through `span` costs, however few positions it has.
    fn fixed_ms(&self, span: Span) -> f32 {
        let Cost { step_ms, position_ms, .. } = self.speed.cost();
        f32::from(span.len())
            * step_ms.clamp(FIXED_COST_ROWS.start() * position_ms, FIXED_COST_ROWS.end() * position_ms)
    }

    /// How much bulk of a class one batch takes.
    ///
    /// With a fixed cost `a` and bulk `x` in each batch, bulk takes `a / x` times its own length on top, while each of the
    /// `λ` steps a ms waits `1.5 x` longer. The weighted sum of both is least at `x = sqrt(weight · a / 1.5 λ)`.
    fn bulk_budget_ms(&self, conditions: Conditions, class: Class) -> f32 {
        let fixed_ms = self.fixed_ms(conditions.span);
        let most_ms = self.most_bulk_ms(conditions.span);
        (class.weight() * fixed_ms / (1.5 * conditions.steps_per_ms)).sqrt().min(most_ms)
    }

    /// How many times longer than its own compute bulk takes, in batches that it shares with decode steps.
    fn overhead(&self, conditions: Conditions, class: Class) -> f32 {
        let decode_share = conditions.steps_per_ms * self.speed.cost().rows_ms(conditions.span, 0, 1);
        (1.0 + self.fixed_ms(conditions.span) / self.bulk_budget_ms(conditions, class))
            / (1.0 - decode_share.min(0.9))
    }
}

/// A standby that finds no room in the KV cache only keeps its inputs.
fn computable(replica: &Replica, conditions: Conditions) -> u32 {
    replica.backlog().min(if replica.spec.role == Role::Standby { conditions.standby_room } else { u32::MAX })
}

/// The chunk that gets `rows` through a pipeline of `hops` soonest. Larger chunks pay the fixed cost less often, and
/// smaller ones let the next hop start sooner.
fn pipeline_chunk(rows: u32, fixed_cost_rows: f32, hops: u16) -> u32 {
    (rows as f32 * fixed_cost_rows / f32::from(hops.saturating_sub(1))).sqrt().max(fixed_cost_rows).ceil()
        as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_batch_takes_less_bulk_the_more_steps_would_wait_for_it() {
        let batcher = Batcher::new(Cost { step_ms: 1.0, position_ms: 0.05, context_ms: 0.0 });
        let budget = |steps_per_ms, class| {
            let conditions = Conditions {
                span: Span::new(0, 8),
                model_blocks: 96,
                sessions: 9,
                steps_per_ms,
                standby_room: 0,
            };
            batcher.bulk_budget_ms(conditions, class).round()
        };
        assert_eq!([0.0, 0.1, 0.4].map(|steps| budget(steps, Class::Prefill)), [128.0, 21.0, 10.0]);
        assert_eq!([Class::Repair, Class::Background].map(|class| budget(0.4, class)), [33.0, 3.0]);
    }
}
