//! What a peer computes next: every waiting step, and a little bulk behind them.

use std::time::Duration;

use super::Own;
use super::hop::Hop;
use super::server::Server;
use crate::*;

/// A hop this far behind is still just stepping.
const STEP_ROWS: u32 = 2;
/// Bulk is measured in *knees*: as many positions as double the time of a lone step.
const KNEES: std::ops::RangeInclusive<f32> = 8.0..=128.0;
/// How much bulk one batch takes. More is done sooner, but holds up every step beside it.
const REPLAY_KNEES: f32 = 4.0;
const PROMPT_KNEES: f32 = 1.25;
const IDLE_KNEES: f32 = 0.3;
const LONGEST_OVERTAKEN: Duration = Duration::from_secs(3);
/// No hop's caches are in this slot.
const TRIAL_SLOT: Slot = Slot(0);

/// The batch under way.
pub(super) struct Running {
    keys: Vec<HopKey>,
    pub began: Time,
    pub nominal: Duration,
    /// When it should be done.
    pub ends: Time,
}

impl Urgency {
    fn knees(self) -> f32 {
        match self {
            Urgency::Stalled | Urgency::Replay => REPLAY_KNEES,
            Urgency::Prompt => PROMPT_KNEES,
            Urgency::Move | Urgency::Lazy => IDLE_KNEES,
        }
    }
}

impl Server {
    /// Puts a hop in line if it has inputs to compute.
    pub(super) fn enqueue(&mut self, now: Time, key: HopKey, spent: Spent) {
        if let Some(hop) = self.hops.get_mut(&key).filter(|hop| hop.backlog() > 0 && !hop.is_queued) {
            (hop.is_queued, hop.spent, hop.since) = (true, spent, now);
            self.ready.push(key);
        }
    }

    pub(super) fn start_batch(&mut self, now: Time, own: &mut Own) {
        if self.running.is_some() || self.ready.is_empty() {
            return;
        }
        let mut batch = Vec::with_capacity(self.ready.len());
        for (key, positions) in self.choose(now, own) {
            let hop = self.hops.get_mut(&key).expect("closed hops leave the line");
            self.admission.cache(hop.order.need.span, positions);
            batch.push((key, hop.begin(now, positions)));
        }
        self.ready.retain(|key| batch.iter().all(|(begun, _)| begun != key));
        while let Some(block) = self.admission.overflow(own.advert.span) {
            let key = self.first_to_go(block);
            self.evict(now, own, key, Refusal::Full);
            batch.retain(|&(begun, _)| begun != key);
        }
        let (keys, jobs) = batch.into_iter().unzip();
        self.run(now, own, keys, jobs);
    }

    /// Times a step of nobody's, which needs one position of free cache.
    pub(super) fn start_trial(&mut self, now: Time, own: &mut Own) {
        let span = own.advert.span;
        if self.running.is_none()
            && own.advert.state == PeerState::Serving
            && self.admission.has_spare(span, 1)
        {
            let values =
                Floats::from_elem(0.0, if span.start == 0 { 1 } else { own.config.node.model.width });
            let job = Job {
                slot: TRIAL_SLOT,
                span,
                start: 0,
                positions: 1,
                values,
                sampling: None,
                token: None,
                revocable: false,
            };
            self.run(now, own, Vec::new(), vec![job]);
            own.outbox.push(Output::Work(Work::Free(TRIAL_SLOT)));
        }
    }

    pub fn on_computed(&mut self, now: Time, own: &mut Own, jobs: Vec<Job>) {
        let Running { keys, began, nominal, .. } = self.running.take().expect("a batch was under way");
        // Lateness comes in bursts that strike all the peers of a machine. If it passed for slowness, their sessions would
        // all move at once, at the worst moment.
        self.speed.record(now, (now - began).saturating_sub(own.membership.strain.lateness()), nominal);
        self.quiz.on_computed(now, own, now - began, &jobs);
        for (key, job) in keys.into_iter().zip(&jobs) {
            let Some(hop) = self.hops.get_mut(&key).filter(|hop| hop.awaits(job)) else { continue };
            hop.finish(now, job);
            hop.is_queued = hop.backlog() > 0;
            if hop.is_queued {
                self.ready.push(key);
            }
            self.outflow.send_steps(now, own, hop, job.token);
        }
    }

    /// Who leaves a block that overflows: the longest twin, or else the last to be admitted, which only borrowed its room.
    fn first_to_go(&self, block: u16) -> HopKey {
        let within = || self.hops.values().filter(|hop| hop.order.need.span.contains(block));
        let twin = within().filter(|hop| hop.is_standby() && hop.begun > 0).max_by_key(|hop| hop.begun);
        let turn = |hop: &Hop| (hop.admitted, hop.order.need.claim == Claim::Repair, hop.slot);
        let borrower = || within().filter(|hop| !hop.is_standby()).max_by_key(|hop| turn(hop));
        twin.or_else(borrower).expect("somebody fills it").order.key
    }

    /// The hops of the next batch, and how many positions of each.
    fn choose(&self, now: Time, own: &Own) -> Vec<(HopKey, u32)> {
        let Strategy { batching, chunking, .. } = own.config.node.strategy;
        let cost = own.config.cost;
        let one_knee = (cost.step_ms / cost.position_ms).min(*KNEES.end()).max(*KNEES.start());
        let mut chosen = Vec::with_capacity(self.ready.len());
        let mut bulk = Vec::new();
        for &key in &self.ready {
            let hop = &self.hops[&key];
            let (urgency, backlog) = (hop.order.duty.urgency, hop.backlog());
            if !chunking || backlog <= STEP_ROWS && urgency != Urgency::Lazy {
                chosen.push((key, backlog));
            } else {
                // The shortest go first, so that few sessions wait. But a long replay must not wait for ever.
                let is_overdue = urgency == Urgency::Stalled && now - hop.admitted >= LONGEST_OVERTAKEN;
                bulk.push((urgency, if is_overdue { hop.admitted } else { now }, backlog, key));
            }
        }
        bulk.sort_by_key(|&(urgency, turn, backlog, _)| (urgency, turn, backlog));
        // With no step aboard, one long batch is in fewer steps' way than several short ones.
        let knee = if chosen.is_empty() { 2.0 * one_knee } else { one_knee };
        let mut taken = [0; 2];
        for (urgency, _, backlog, key) in bulk {
            // Moves would starve the twins, so those have a share of their own.
            let taken = &mut taken[usize::from(urgency == Urgency::Lazy)];
            let positions = backlog
                .min(((urgency.knees() * knee).min(REPLAY_KNEES * one_knee) as u32).saturating_sub(*taken));
            if positions > 0 {
                *taken += positions;
                chosen.push((key, positions));
            }
        }
        if !batching {
            chosen.retain(|&(key, _)| key == self.ready[0]);
            chosen.resize(1, (self.ready[0], self.hops[&self.ready[0]].backlog().min(one_knee as u32)));
        }
        chosen
    }

    pub(super) fn run(&mut self, now: Time, own: &mut Own, keys: Vec<HopKey>, jobs: Vec<Job>) {
        if !jobs.is_empty() {
            let nominal = own.config.cost.of_batch(&jobs);
            self.running =
                Some(Running { keys, began: now, nominal, ends: now + nominal.mul_f32(self.speed.slowdown) });
            own.outbox.push(Output::Work(Work::Batch(jobs)));
        }
    }
}
