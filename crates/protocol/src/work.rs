//! Computation, which state machines ask for and drivers carry out.

use std::sync::Arc;
use std::time::Duration;

use relay_model::{
    Blocks, Cache, History, Interventions, Model, ModelError, ModelInfo, NotFinite, Sampling, SpanLane,
};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::time::from_ms;
use crate::{Cost, MOST_DRAFTS, Sampler, SessionId, Span};

/// The rows of some positions, one after another. A step of the hashed model fits without an allocation.
pub type Floats = SmallVec<[f32; 4]>;

/// Names one replica's KV cache on one peer. Never used twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Slot(pub u64);

impl Slot {
    /// The slot of a peer's self-test in one block, for its `nth` input. The slots of replicas count up from the other end.
    pub(crate) fn of_self_test(nth: u8, block: u16) -> Slot {
        Slot(u64::MAX - (u64::from(nth) << 16 | u64::from(block)))
    }

    /// Whether it holds a session's KV cache, and not a self-test's.
    pub fn is_replica(self) -> bool {
        self < Slot::of_self_test(u8::MAX, u16::MAX)
    }
}

/// A piece of computation.
#[derive(Debug)]
pub enum Work {
    /// Pass a known-answer test, drop all blocks outside this span, and load those within that are missing.
    Load(Span),
    /// Pass one batch through the blocks. A peer has one under way at most.
    Batch(Vec<Job>),
    /// Drop a replica's KV cache. It has no answer.
    Free(Slot),
    /// Start a new KV cache from the first positions of another. It has no answer.
    Fork {
        /// The parent.
        from: Slot,
        /// The child.
        to: Slot,
        /// All of the parent's committed positions, or whole pages of them.
        positions: u32,
        /// Whether the parent stays. Otherwise it is freed.
        is_kept: bool,
    },
    /// Pick the token that follows a position. On a client only.
    Sample {
        /// Whose.
        session: SessionId,
        /// Of the activation.
        position: u32,
        /// The last block's output.
        activation: Floats,
        /// How to pick.
        sampling: Sampling,
        /// The session's tokens, if `sampling` needs them.
        history: History,
    },
}

/// The answer to a [`Work`].
#[derive(Debug)]
pub enum Computed {
    /// The span is loaded.
    Loaded(Span),
    /// The same jobs in the same order. Each that [is done](Job::is_done) now holds its outputs.
    Batch(Vec<Job>),
    /// A token was picked.
    Sampled {
        /// Whose.
        session: SessionId,
        /// Of the activation.
        position: u32,
        /// The pick.
        token: Result<u32, NotFinite>,
    },
}

/// Consecutive positions of one replica, within a batch.
#[derive(Debug)]
pub struct Job {
    /// Whose caches.
    pub slot: Slot,
    /// The replica's blocks.
    pub span: Span,
    /// Those of them that this batch is to pass, and in its answer those that it has passed. Earlier batches passed all before.
    pub pass: Span,
    /// The boundary at which `values` lie, which only the worker moves. It is beyond `pass` if a driver that emulates slower
    /// hardware has computed ahead of its clock, and was then interrupted.
    pub reached: u16,
    /// The first position. The caches hold those before it, and beyond at most some wrong drafts, which it replaces.
    pub start: u32,
    /// How many positions.
    pub positions: u32,
    /// The inputs, and then the outputs. The inputs of block 0 are token ids, one float each, except in a challenge.
    pub values: Floats,
    /// How many of the last positions are drafts.
    pub drafts: u32,
    /// If set, the head runs on the last committed output, and on the drafts after it.
    pub sampler: Option<Box<Sampler>>,
    /// What the head picked from each, up to the first that is not finite. A pick counts only if those before it are the drafts.
    pub tokens: SmallVec<[u32; 4]>,
    /// A boundary inside `span` whose rows are wanted too.
    pub tap: Option<u16>,
    /// Or several, in rising order.
    pub recorded: Vec<u16>,
    /// The rows of each that it has reached, one boundary after another: see [`tapped_rows`](Self::tapped_rows).
    pub tapped: Floats,
    /// What the session changes in the outputs of these blocks.
    pub interventions: Interventions,
}

impl Job {
    /// A job that has all of `span` before it, and samples nothing.
    pub fn new(slot: Slot, span: Span, start: u32, positions: u32, values: Floats) -> Job {
        Job {
            slot,
            span,
            pass: span,
            reached: span.start,
            start,
            positions,
            values,
            drafts: 0,
            sampler: None,
            tokens: SmallVec::new(),
            tap: None,
            recorded: Vec::new(),
            tapped: Floats::new(),
            interventions: Interventions::default(),
        }
    }

    /// From the first block that any of `jobs` passes to the last.
    pub fn blocks_of(jobs: &[Job]) -> Span {
        jobs.iter()
            .map(|job| job.pass)
            .filter(|pass| !pass.is_empty())
            .reduce(Span::hull)
            .unwrap_or(Span::EMPTY)
    }

    /// Leaves the blocks from `stop` on to a later batch.
    pub fn stop_at(&mut self, stop: u16) {
        self.pass = Span::new(self.pass.start, stop.clamp(self.pass.start, self.pass.end));
    }

    /// What is left of it for later batches.
    pub fn rest(self) -> Job {
        Job { pass: Span::new(self.pass.end, self.span.end), ..self }
    }

    /// Whether this batch takes it through its last block.
    pub fn is_done(&self) -> bool {
        self.pass.end == self.span.end
    }

    /// The blocks of its pass that the worker has yet to compute.
    pub fn uncomputed(&self) -> Span {
        Span::new(self.reached.min(self.pass.end), self.pass.end)
    }

    /// Each boundary in `tapped`, with its rows.
    pub fn tapped_rows<'a>(&'a self, model: &'a ModelInfo) -> impl Iterator<Item = (u16, &'a [f32])> {
        let (mut rest, boundaries) = (&self.tapped[..], self.span.start + 1..=self.reached);
        boundaries.filter(|&boundary| self.taps(boundary)).map_while(move |boundary| {
            Some((boundary, rest.split_off(..self.positions as usize * model.row(boundary).len())?))
        })
    }

    fn taps(&self, boundary: u16) -> bool {
        self.tap == Some(boundary) || self.recorded.contains(&boundary)
    }

    /// How many outputs the head runs on.
    pub fn heads(&self) -> u32 {
        if self.sampler.is_some() { 1 + self.drafts } else { 0 }
    }

    /// Sets the `tokens` of `jobs` that hold their outputs, with as few reads of the head as their samplers allow.
    pub fn sample(model: &Model, jobs: &mut [&mut Job]) {
        let draws = jobs.iter().flat_map(|job| job.draws(model).take(job.heads_at_once()));
        let mut picks = model.sample_each(&draws.collect::<SmallVec<[_; 8]>>()).into_iter();
        for job in jobs {
            let own: SmallVec<[_; 4]> = picks.by_ref().take(job.heads_at_once()).collect();
            let mut tokens: SmallVec<[u32; 4]> = own.into_iter().map_while(Result::ok).collect();
            if tokens.len() == job.heads_at_once() {
                // Penalties count the picks before.
                for (row, sampling, position, history) in job.draws(model).skip(tokens.len()) {
                    let history = History { tokens: [&history.tokens, &tokens[..]].concat(), ..*history };
                    let Ok(token) = model.sample(row, sampling, position, &history) else { break };
                    tokens.push(token);
                }
            }
            job.tokens = tokens;
        }
    }

    fn heads_at_once(&self) -> usize {
        if self.sampler.as_ref().is_some_and(|it| it.sampling.needs_history()) {
            1
        } else {
            self.heads() as usize
        }
    }

    /// What the sampler needs for each of its [heads](Self::heads).
    fn draws<'a>(
        &'a self,
        model: &Model,
    ) -> impl Iterator<Item = (&'a [f32], &'a Sampling, u32, &'a History)> + use<'a> {
        let rows = self.values.chunks(model.info().width).zip(self.start..);
        let rows = rows.skip((self.positions - self.heads()) as usize);
        rows.filter_map(|(row, position)| {
            self.sampler.as_deref().map(|it| (row, &it.sampling, position, &it.history))
        })
    }

    /// The next boundary in this batch at which the worker must keep its rows, or change them.
    fn next_hook(&self) -> Option<u16> {
        let hooks = self
            .interventions
            .iter()
            .map(|it| it.block + 1)
            .chain(self.tap)
            .chain(self.recorded.iter().copied());
        hooks.filter(|&hook| self.reached < hook && hook <= self.pass.end).min()
    }
}

/// Where a batch that is interrupted ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stop {
    /// The first block that it does not pass.
    pub block: u16,
    /// How long it takes up to there.
    pub after: Duration,
}

impl Stop {
    /// At the end of the block that `jobs` are in once `elapsed` has passed, given the time that they take `before` any block.
    pub fn next(jobs: &[Job], elapsed: Duration, before: impl Fn(u16) -> Duration) -> Stop {
        let (blocks, at) = (Job::blocks_of(jobs), |block| Stop { block, after: before(block) });
        let mut stops = blocks.blocks().skip(1).map(at);
        stops.find(|stop| stop.after >= elapsed).unwrap_or_else(|| at(blocks.end))
    }
}

/// What a batch's time depends on.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct BatchShape {
    /// The blocks that any job passes. The output head counts as one.
    pub blocks: f32,
    /// Passes of one position through one block.
    pub rows: f32,
    /// For each of those, the thousands of positions before it.
    pub context: f32,
}

impl BatchShape {
    pub fn of(jobs: &[Job]) -> BatchShape {
        BatchShape::before(jobs, u16::MAX)
    }

    /// Of the part of a batch that lies before the block `stop`.
    pub fn before(jobs: &[Job], stop: u16) -> BatchShape {
        let all = Job::blocks_of(jobs).blocks().take_while(|&block| block < stop);
        let blocks = all.filter(|&block| jobs.iter().any(|job| job.pass.contains(block))).count();
        let is_sampled = |job: &&Job| job.sampler.is_some() && job.pass.end.min(stop) == job.span.end;
        let heads = jobs.iter().filter(is_sampled).map(Job::heads).sum::<u32>() as f32;
        let rows = |job: &Job| job.positions as f32 * f32::from(job.pass.intersect(Span::new(0, stop)).len());
        let context = |job: &Job| rows(job) * (job.start + job.positions / 2) as f32 / 1000.0;
        BatchShape {
            blocks: blocks as f32 + heads.min(1.0),
            rows: heads + jobs.iter().map(rows).sum::<f32>(),
            context: jobs.iter().map(context).sum(),
        }
    }

    /// What its steps, its positions and their contexts take at `cost`.
    pub fn terms_ms(self, cost: Cost) -> [f32; 3] {
        [cost.step_ms * self.blocks, cost.position_ms * self.rows, cost.context_ms * self.context]
    }
}

impl Cost {
    /// How long a node expects a batch to take at this cost. The head counts as one more block.
    pub fn of_batch(self, jobs: &[Job]) -> Duration {
        self.of_shape(BatchShape::of(jobs))
    }

    /// Where a batch at this cost ends if it is interrupted after `elapsed`.
    pub fn stop(self, jobs: &[Job], elapsed: Duration) -> Stop {
        Stop::next(jobs, elapsed, |block| self.of_shape(BatchShape::before(jobs, block)))
    }

    fn of_shape(self, shape: BatchShape) -> Duration {
        from_ms(shape.terms_ms(self).iter().sum())
    }
}

/// Holds a node's blocks and caches, and does its [`Work`].
pub struct Worker {
    model: Arc<Model>,
    blocks: Blocks,
    caches: FxHashMap<Slot, Caches>,
}

/// One replica's KV caches, a block each.
#[derive(Clone)]
struct Caches {
    span: Span,
    blocks: Vec<Cache>,
}

impl Worker {
    /// A worker that holds no blocks yet.
    pub fn new(model: Arc<Model>) -> Worker {
        Worker { blocks: Blocks::new(model.clone()), model, caches: FxHashMap::default() }
    }

    /// Does one piece of work. Loading can fail, and so can a batch whose device is lost. The node must then stop.
    pub fn run(&mut self, work: Work) -> Result<Option<Computed>, ModelError> {
        Ok(match work {
            Work::Load(span) => {
                self.load(span)?;
                Some(Computed::Loaded(span))
            }
            Work::Batch(jobs) => Some(self.run_batch(jobs, u16::MAX, || false)?),
            Work::Free(slot) => {
                self.caches.remove(&slot);
                None
            }
            Work::Fork { from, to, positions, is_kept } => {
                let parent =
                    if is_kept { self.caches.get(&from).cloned() } else { self.caches.remove(&from) };
                let mut child = parent.expect("only a KV cache that has positions is forked");
                child.blocks.iter_mut().for_each(|cache| cache.truncate(positions));
                self.caches.insert(to, child);
                None
            }
            Work::Sample { session, position, activation, sampling, history } => {
                let token = self.model.sample(&activation, &sampling, position, &history);
                Some(Computed::Sampled { session, position, token })
            }
        })
    }

    /// Does a [`Work::Batch`] in calls of `stride` blocks, and ends it after the first at which it `is_interrupted`.
    pub fn run_batch(
        &mut self,
        mut jobs: Vec<Job>,
        stride: u16,
        is_interrupted: impl Fn() -> bool,
    ) -> Result<Computed, ModelError> {
        let mut taken: SmallVec<[Caches; 8]> = jobs.iter().map(|job| self.take_caches(job)).collect();
        let blocks = Job::blocks_of(&jobs);
        for start in blocks.blocks().step_by(stride.into()) {
            if start > blocks.start && is_interrupted() {
                jobs.iter_mut().for_each(|job| job.stop_at(start));
                break;
            }
            let end = start.saturating_add(stride);
            while let Some(hook) = jobs.iter().filter_map(Job::next_hook).min().filter(|&hook| hook < end) {
                self.compute(&mut jobs, &mut taken, Span::new(0, hook))?;
            }
            self.compute(&mut jobs, &mut taken, Span::new(0, end))?;
        }
        self.caches.extend(jobs.iter().map(|job| job.slot).zip(taken));
        Ok(Computed::Batch(jobs))
    }

    /// Answers each [`Work::Sample`] among `work` as [`run`](Self::run) would, with one read of the model's head.
    pub fn sample_together(&self, work: &[Work]) -> Vec<Computed> {
        let samples = work.iter().filter_map(|work| match work {
            Work::Sample { session, position, activation, sampling, history } => {
                Some(((*session, *position), (&activation[..], sampling, *position, history)))
            }
            _ => None,
        });
        let (askers, draws): (Vec<_>, Vec<_>) = samples.unzip();
        let answers = askers.into_iter().zip(self.model.sample_each(&draws));
        answers.map(|((session, position), token)| Computed::Sampled { session, position, token }).collect()
    }

    fn load(&mut self, span: Span) -> Result<(), ModelError> {
        self.model.check_arithmetic()?;
        self.blocks.hold(span.blocks())
    }

    /// Passes each job through those of its blocks that lie `within`, and samples from the jobs that this completes.
    fn compute(&self, jobs: &mut [Job], caches: &mut [Caches], within: Span) -> Result<(), ModelError> {
        let moving = jobs.iter_mut().zip(caches).filter(|(job, _)| job.uncomputed().overlaps(within));
        let mut moving: SmallVec<[_; 8]> = moving.collect();
        let mut rows: SmallVec<[_; 8]> = moving.iter_mut().map(|(job, _)| self.take_inputs(job)).collect();
        let lanes =
            moving.iter_mut().zip(&mut rows).map(|((job, caches), rows)| lane(job, caches, within, rows));
        self.blocks.forward(&mut lanes.collect::<SmallVec<[_; 8]>>())?;
        for ((job, _), rows) in moving.iter_mut().zip(rows) {
            job.values = rows.into();
            job.interventions.apply(self.model.info(), job.reached - 1, job.start, &mut job.values);
            if job.taps(job.reached) {
                job.tapped.extend_from_slice(&job.values);
            }
        }
        let sampled = moving
            .into_iter()
            .map(|(job, _)| job)
            .filter(|job| job.reached == job.span.end && job.sampler.is_some());
        Job::sample(&self.model, &mut sampled.collect::<SmallVec<[_; 8]>>());
        Ok(())
    }

    /// The inputs of a job's next block.
    fn take_inputs(&self, job: &mut Job) -> Vec<f32> {
        let values = std::mem::take(&mut job.values);
        if job.reached == 0 && (job.slot.is_replica() || values.len() == job.positions as usize) {
            self.model.embed_all(values.iter().map(|&token| token as u32))
        } else {
            values.into_vec()
        }
    }

    fn take_caches(&mut self, job: &Job) -> Caches {
        self.caches
            .remove(&job.slot)
            .unwrap_or_else(|| Caches { span: job.span, blocks: self.blocks.new_caches(job.span.blocks()) })
    }
}

/// The lane that takes a job's `rows` through its blocks `within`. The job counts as having reached their end.
fn lane<'a>(job: &mut Job, caches: &'a mut Caches, within: Span, rows: &'a mut Vec<f32>) -> SpanLane<'a> {
    assert_eq!(caches.span, job.span, "a slot keeps its blocks");
    assert!(job.reached >= job.pass.start, "a job skips no block");
    let blocks = job.uncomputed().intersect(within);
    let skipped = usize::from(blocks.start - job.span.start);
    let caches = &mut caches.blocks[skipped..][..blocks.len().into()];
    for cache in caches.iter_mut().filter(|it| it.positions() != job.start) {
        assert!(cache.positions().wrapping_sub(job.start) <= MOST_DRAFTS, "a job must continue its cache");
        cache.truncate(job.start);
    }
    job.reached = blocks.end;
    SpanLane { blocks: blocks.blocks(), caches, rows }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ALL: Span = Span::new(0, 4);

    fn worker() -> Worker {
        let mut worker = Worker::new(Arc::new(Model::open(&"seeded:4".parse().unwrap()).unwrap()));
        worker.run(Work::Load(ALL)).unwrap();
        worker
    }

    fn prompt(slot: u64, start: u32) -> Job {
        let sampler = Sampler { sampling: Sampling::new(1, 1.0), history: History::default() };
        let job = Job::new(Slot(slot), ALL, start, 2, Floats::from_slice(&[3.0, 5.0]));
        Job { sampler: Some(Box::new(sampler)), ..job }
    }

    fn run(worker: &mut Worker, jobs: Vec<Job>, stride: u16, is_interrupted: bool) -> Vec<Job> {
        let Ok(Computed::Batch(jobs)) = worker.run_batch(jobs, stride, || is_interrupted) else { panic!() };
        jobs
    }

    /// The outputs of `jobs`, and of the positions after them, which show whether the caches are right.
    fn finish(worker: &mut Worker, jobs: Vec<Job>) -> Vec<(Floats, Option<u32>)> {
        let next = jobs.iter().map(|job| prompt(job.slot.0, 2)).collect();
        let jobs = [jobs, next].into_iter().flat_map(|jobs| run(worker, jobs, 3, false));
        jobs.map(|job| (job.values, job.tokens.first().copied())).collect()
    }

    #[test]
    fn a_job_gives_the_same_bits_wherever_it_is_interrupted_and_whoever_catches_up_with_it() {
        let expected = finish(&mut worker(), vec![prompt(0, 0), prompt(1, 0)]);
        assert!(expected.iter().all(|(_, token)| token.is_some()));
        for stride in 1..4 {
            let mut worker = worker();
            let job = run(&mut worker, vec![prompt(0, 0)], stride, true).remove(0);
            assert_eq!((job.pass, job.tokens.len()), (Span::new(0, stride), 0));
            assert_eq!(finish(&mut worker, vec![job.rest(), prompt(1, 0)]), expected);
        }
    }

    #[test]
    fn a_job_that_was_computed_ahead_of_its_pass_is_not_computed_again() {
        let (expected, mut worker) = (finish(&mut worker(), vec![prompt(0, 0), prompt(1, 0)]), worker());
        let mut job = run(&mut worker, vec![prompt(0, 0)], u16::MAX, false).remove(0);
        job.stop_at(1);
        assert_eq!(finish(&mut worker, vec![job.rest(), prompt(1, 0)]), expected);
    }

    #[test]
    fn a_tap_has_the_outputs_of_the_blocks_before_it_wherever_its_batch_is_interrupted() {
        let outputs = |end| {
            let job = Job::new(Slot(0), Span::new(0, end), 0, 2, prompt(0, 0).values);
            run(&mut worker(), vec![job], u16::MAX, false).remove(0).values
        };
        for stride in 1..=4 {
            let jobs = (1..4).map(|tap| Job { tap: Some(tap), ..prompt(tap.into(), 0) }).collect();
            let mut worker = worker();
            let rest = run(&mut worker, jobs, stride, true).into_iter().map(Job::rest).collect();
            for (tap, job) in (1..).zip(run(&mut worker, rest, stride, false)) {
                assert_eq!((job.tapped, job.values), (outputs(tap), outputs(ALL.end)));
            }
        }
    }

    #[test]
    fn a_back_end_passes_more_blocks_in_a_call_the_more_a_call_costs() {
        let cost = Cost { step_ms: 0.1, ..Cost::default() };
        assert_eq!([0, 1, 31].map(|micros| cost.stride(Duration::from_micros(micros))), [1, 1, 16]);
    }
}
