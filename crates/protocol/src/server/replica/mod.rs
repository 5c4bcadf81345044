//! One replica on its peer: a cursor that moves through the input log and extends the output log.

mod heritage;
mod inputs;
mod outputs;
mod streams;

use std::time::Duration;

use relay_model::{ModelInfo, PAGE_POSITIONS};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

pub(super) use self::heritage::Heritage;
use self::streams::{Inlet, Ring};
pub(super) use self::streams::{Reader, ReaderKey};
use super::kv_store::Standing;
use super::lease::Lease;
use super::load::{StepKind, Steps};
use super::out::Out;
use super::promise::Promise;
use super::rations::Rations;
use super::reputation::Owner;
use crate::activation_log::ActivationLog;
use crate::config::transfer_ms;
use crate::feed::{BACKGROUND_ROWS, DECODE_ROWS};
use crate::limits::{FASTEST_OWED_PACE, LAPSE};
use crate::time::{from_ms, to_ms};
use crate::*;

/// A step seldom comes sooner after the last than this share of the session's pace.
const EARLIEST_STEP: f32 = 0.85;
/// A sampler's tokens and biases are so much smaller than a row that this many count as one.
const SAMPLER_ITEMS_PER_ROW: usize = 16;
/// However wide a window its client has named, a ring stops this many tokens after the client has gone.
const WIDEST_WINDOW: u32 = PAGE_POSITIONS;

pub(super) type Replicas = FxHashMap<ReplicaId, Box<Replica>>;

pub(super) struct Replica {
    pub client: NodeId,
    pub source_ip: SourceIp,
    pub slot: Slot,
    pub open: Open,
    /// The client's latest word.
    pub spec: ReplicaSpec,
    pub lease: Lease,
    pub promise: Promise,
    /// It must not compute yet, as older sessions may be about to come back.
    pub is_on_probation: bool,
    /// It is a standby for which no KV cache is spare, so it only keeps its inputs.
    pub is_cold: bool,
    pub inputs: ActivationLog,
    pub outputs: ActivationLog,
    /// The rows at its [`Open::tap`], unless they have been given up.
    tapped: Option<ActivationLog>,
    /// Positions in the KV cache, or in the batch under way.
    pub begun: u32,
    pub computed: u32,
    /// When its last job ended.
    pub stepped: Time,
    /// The class in which it waits for compute.
    pub queued: Option<Class>,
    inlet: Inlet,
    pub readers: SmallVec<[Reader; 2]>,
    /// The capability tokens that its client has taken back.
    revoked: Vec<u64>,
    ring: Option<Ring>,
    /// The tokens that the client is known to have. A ring runs at most a window beyond them.
    acknowledged: u32,
    /// The client wants to hear when it has caught up this far.
    report_at: Option<u32>,
    has_mismatch: bool,
    rows_sent: u64,
    rations: Rations,
    /// The furthest that its outputs have ever been sent to the client.
    most_copied: u32,
    /// Where the newest row's time has gone, up to `since`.
    spent: Spent,
    since: Time,
}

impl Replica {
    pub fn new(
        now: Time,
        model: &ModelInfo,
        owner: Owner,
        slot: Slot,
        open: Open,
        spec: &ReplicaSpec,
    ) -> Replica {
        Replica {
            client: owner.0,
            source_ip: owner.1,
            slot,
            open,
            spec: ReplicaSpec { source: None, ..spec.clone() },
            lease: Lease::new(now),
            promise: Promise::new(spec.demand.into(), 0),
            is_on_probation: false,
            is_cold: false,
            inputs: ActivationLog::new(model, open.span.start, 0..open.limit),
            outputs: ActivationLog::new(model, open.span.end, open.outputs_from..open.limit),
            tapped: open.tap.map(|tap| ActivationLog::new(model, tap, 0..open.limit)),
            begun: 0,
            computed: 0,
            stepped: now,
            queued: None,
            inlet: Inlet::default(),
            readers: SmallVec::new(),
            revoked: Vec::new(),
            ring: None,
            acknowledged: 0,
            report_at: None,
            has_mismatch: false,
            rows_sent: 0,
            rations: Rations::default(),
            most_copied: 0,
            spent: Spent::default(),
            since: now,
        }
    }

    pub fn owner(&self) -> Owner {
        (self.client, self.source_ip)
    }

    /// Follows a spec that is no older than the last.
    pub fn obey(&mut self, now: Time, out: &mut Out, spec: ReplicaSpec) {
        let mut old = std::mem::replace(&mut self.spec, ReplicaSpec { open: None, ..spec });
        // A ring is ahead of its client, so the replica may know more tokens than the spec does.
        if let Some((new, old)) = self.spec.sampler.as_mut().zip(old.sampler.take())
            && old.history.tokens.starts_with(&new.history.tokens)
        {
            new.history.tokens = old.history.tokens;
        }
        let length = self.spec.demand.length;
        self.acknowledged = self.acknowledged.max(length);
        self.is_cold &= self.spec.role == Role::Standby;
        self.report_at = (self.caught_up() + DECODE_ROWS < length).then_some(length);
        if self.spec.role == Role::Standby && !self.is_cold && self.computed == 0 && self.inputs.end() > 0 {
            self.warm();
        }
        self.follow_spec(now, out, &old);
        let own = (self.client, self.spec.id);
        match self.spec.copy {
            Some(copy) => self.add_reader(now, own, copy, false),
            None => self.readers.retain(|reader| reader.key != own),
        }
    }

    /// Lets a cold standby compute. Its client is told, since its inputs then serve no other span.
    pub fn warm(&mut self) {
        (self.is_cold, self.report_at) = (false, Some(self.computed + 1));
    }

    /// Whether it has many activations yet to receive, of a session that is `length` long.
    pub fn lacks_bulk(&self, length: u32) -> bool {
        self.open.span.start > 0 && self.inputs.end() + BACKGROUND_ROWS < length
    }

    /// What its inputs take of the downlink once it has caught up.
    pub fn steady_mbit(&self, now: Time, out: &Out) -> f32 {
        transfer_ms(self.inputs.row_bytes(out.outbox.position_bytes), 1.0) / self.believed_pace_ms(now)
    }

    pub fn status(&self, now: Time, queue_ms: f32, load: Load) -> Message {
        let copy = self.readers.iter().find(|reader| reader.key == (self.client, self.spec.id));
        Message::Status(Box::new(Status {
            id: self.spec.id,
            serial: self.spec.serial,
            received: self.inputs.end(),
            computed: self.computed,
            copied: copy.map_or(0, |reader| reader.feed.next),
            queue_ms: queue_ms as u32,
            source_silent_ms: self.source_silence(now).as_millis().try_into().unwrap_or(u32::MAX),
            has_mismatch: self.has_mismatch,
            has_tap: self.tapped.is_some(),
            load,
        }))
    }

    /// As much of its client's demand as is believed.
    pub fn demand(&self) -> Demand {
        self.promise.believe(self.spec.demand, self.inputs.end())
    }

    /// Whether room is kept for the rest of a replay.
    pub fn awaits_replay(&self) -> bool {
        self.spec.role == Role::Active
            && self.lease.is_live()
            && self.demand().length > self.inputs.end().saturating_add(relay_model::PAGE_POSITIONS)
    }

    /// The length that it would have by now, if it had gone on at the pace that it claims since its last row.
    pub fn due_length(&self, now: Time) -> u32 {
        let Demand { length, expected_length, pace_ms, .. } = self.demand();
        length.saturating_add((to_ms(now - self.lease.progressed()) / pace_ms) as u32).min(expected_length)
    }

    /// See [`Promise::debt`].
    pub fn debt(&self) -> f32 {
        self.promise.debt(self.inputs.end())
    }

    pub fn standing(&self, now: Time) -> Standing {
        let course = self.promise.course(self.spec.demand, self.inputs.end(), self.fastest_pace_ms(now));
        self.lease.standing(now, self.spec.role, (course, self.spec.demand.rank), self.computed > 0)
    }

    /// Whether it has KV cache, and its client has missed a renewal but may still be only cut off.
    pub fn is_deserted(&self, now: Time) -> bool {
        self.computed > 0 && self.lease.is_deserted(now)
    }

    /// Whether it has been promised room, and never been given a row.
    pub fn is_unused(&self) -> bool {
        self.inputs.end() == 0 && self.spec.role == Role::Active
    }

    /// Whether it has no page of KV cache, is not forecast to take one, and has few saved rows.
    pub fn is_weightless(&self, now: Time) -> bool {
        self.begun == 0
            && self.saved_rows() < PAGE_POSITIONS
            && !matches!(self.standing(now), Standing::Running { growth, .. } if growth.end > 0)
    }

    /// The part of `lapse` that it has gone without inputs, on a peer of that `capacity`.
    pub fn lapsed(&self, now: Time, lapse: Duration, capacity: u32) -> f32 {
        let hoarded = if self.is_unused() { self.spec.demand.expected_length } else { 0 };
        self.lease.lapsed(now, lapse, hoarded, capacity)
    }

    /// What it adds to the steady load, if each row that it makes takes `send_ms` on the uplink.
    pub fn steps(&self, now: Time, send_ms: f32) -> Option<Steps> {
        let kind = match self.spec.role {
            Role::Standby => StepKind::Standby,
            Role::Active if self.computed + BACKGROUND_ROWS < self.spec.demand.length => StepKind::CatchingUp,
            Role::Active => StepKind::Decoding,
        };
        self.lease.is_live().then(|| Steps {
            pace_ms: self.believed_pace_ms(now),
            send_ms,
            blocks: self.open.span.len(),
            kind,
        })
    }

    /// The rows that it keeps in ordinary memory.
    pub fn saved_rows(&self) -> u32 {
        let items = |it: &Sampler| it.history.tokens.len() + it.sampling.logit_bias.len();
        let sampler_rows = self.spec.sampler.as_ref().map_or(0, items) / SAMPLER_ITEMS_PER_ROW;
        self.inputs.saved() + self.outputs.saved() + self.tapped_rows() + sampler_rows as u32
    }

    /// The same once it has caught up.
    pub fn claimed_rows(&self) -> u32 {
        let logs = 1 + u32::from(self.tapped.is_some() && !self.is_cold);
        self.saved_rows().max(logs * self.demand().length)
    }

    /// The positions that its KV cache will have once it has caught up.
    pub fn claimed_positions(&self) -> u32 {
        if self.is_cold { self.begun } else { self.demand().length }
    }

    pub fn footprint(&self) -> Footprint {
        let logs = [&self.inputs, &self.outputs].into_iter().chain(&self.tapped);
        Footprint::of::<Replica>(1) + logs.map(ActivationLog::footprint).sum()
    }

    pub fn class(&self) -> Class {
        if self.spec.role == Role::Standby { Class::Background } else { self.spec.class.max(Class::Repair) }
    }

    /// The length that it is believed to be catching up to.
    pub fn promised(&self) -> u32 {
        if self.lease.is_live() && self.class() != Class::Background { self.demand().length } else { 0 }
    }

    /// Whether a reader that a session waits for has bulk in the uplink's queue.
    pub fn is_replaying(&self) -> bool {
        self.readers.iter().any(|reader| reader.queued.is_some_and(|class| class != Class::Background))
    }

    /// The pace that its client claims. A fast one is believed only as far as its rows bear that out.
    pub fn believed_pace_ms(&self, now: Time) -> f32 {
        let steps_per_ms = 2.0 * self.computed as f32 / to_ms(self.lease.age(now)).max(1.0);
        self.spec.demand.pace_ms.max(to_ms(FASTEST_OWED_PACE).min(1.0 / steps_per_ms))
    }

    /// The fastest that it can have been since its admission, generously: as if all its rows had been steps, in half the time.
    pub fn fastest_pace_ms(&self, now: Time) -> f32 {
        let rows = self.inputs.end().max(self.demand().length).max(1);
        to_ms(self.lease.age(now).saturating_sub(LAPSE)) / (2.0 * rows as f32)
    }

    /// Ends all its streams, and keeps only what another replica could start from.
    pub fn close(&mut self, now: Time, out: &mut Out) {
        let source = self.spec.source.take();
        self.unsubscribe(now, out, source.as_ref());
        (self.readers, self.revoked, self.ring, self.spec.sampler) = Default::default();
        if self.spec.role == Role::Active {
            self.inputs.truncate(self.begun);
            self.inputs.forget_before(self.begun);
        }
        [&mut self.inputs, &mut self.outputs]
            .into_iter()
            .chain(&mut self.tapped)
            .for_each(ActivationLog::shrink);
    }

    /// Inputs that it may compute now.
    pub fn backlog(&self) -> u32 {
        let allowed = if self.is_on_probation || self.is_cold {
            0
        } else if self.open.span.start == 0 {
            self.acknowledged.saturating_add(self.open.window.min(WIDEST_WINDOW))
        } else {
            u32::MAX
        };
        self.inputs.end().min(allowed).saturating_sub(self.begun)
    }

    /// Whether the next move is not this peer's. A ring that is a window ahead has an input, but waits for its client.
    pub fn is_idle(&self) -> bool {
        self.inputs.end() == self.computed
            || !self.is_on_probation && self.begun == self.computed && self.backlog() == 0
    }

    /// When its next decode step may come, at the earliest. One that is a whole token late has stalled.
    pub fn next_step(&self, now: Time) -> Option<Time> {
        let pace = from_ms(self.spec.demand.pace_ms);
        let is_decoding =
            self.class() != Class::Background && self.computed + DECODE_ROWS >= self.spec.demand.length;
        (is_decoding && now < self.lease.progressed() + 2 * pace)
            .then(|| self.lease.progressed() + pace.mul_f32(EARLIEST_STEP))
    }

    /// The job for its next `positions`.
    pub fn begin(&mut self, now: Time, positions: u32) -> Job {
        self.spent.queue_ms += to_ms(now - std::mem::replace(&mut self.since, now));
        let start = self.begun;
        self.begun += positions;
        let values = Floats::from_slice(self.inputs.values(start, positions));
        Job {
            sampler: self.sampler(),
            tap: self.tap(),
            ..Job::new(self.slot, self.open.span, start, positions, values)
        }
    }

    /// Only the session's newest position is worth sampling.
    fn sampler(&self) -> Option<Box<Sampler>> {
        let sampler = self.spec.sampler.as_ref().filter(|_| self.ring.is_some())?;
        let is_newest = self.begun == self.inputs.end() && self.begun >= self.spec.demand.length;
        let has_history =
            !sampler.sampling.needs_history() || sampler.history.tokens.len() == self.begun as usize;
        (is_newest && has_history && self.begun < self.open.limit).then(|| Box::new(sampler.clone()))
    }

    /// Takes a job's outputs, and sends its token round the ring.
    pub fn finish(&mut self, now: Time, out: &mut Out, job: &Job) {
        self.spent.compute_ms += to_ms(now - std::mem::replace(&mut self.since, now));
        let width = job.values.len() / job.positions as usize;
        for (position, row) in (job.start..).zip(job.values.chunks(width)) {
            if position >= self.outputs.base() {
                self.outputs.push(self.inputs.prefix_at(position), row);
            }
        }
        if let Some(log) = &mut self.tapped {
            for (position, row) in (job.start..).zip(job.tapped.chunks(width)) {
                log.push(self.inputs.prefix_at(position), row);
            }
        }
        (self.computed, self.stepped) = (self.computed + job.positions, now);
        if let Some(token) = job.token {
            self.forward(now, out, token);
        }
        self.inputs.forget_before(self.computed);
    }

    /// Whether the client should be sent a status now, unasked.
    pub fn take_report(&mut self, has_computed: bool) -> bool {
        let caught_up = self.caught_up();
        self.report_at.take_if(|at| caught_up >= *at).is_some() || has_computed && self.spec.is_traced
    }

    /// The length of a session that it would be keeping up with.
    fn caught_up(&self) -> u32 {
        if self.is_cold { self.inputs.end() + BACKGROUND_ROWS } else { self.computed }
    }
}
