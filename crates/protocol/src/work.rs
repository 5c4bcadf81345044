//! Computation, which state machines ask for and drivers carry out.

use std::sync::Arc;
use std::time::Duration;

use relay_model::{Blocks, Cache, History, Model, ModelError, NotFinite, Sampling, SpanLane};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::health::BatchShape;
use crate::time::from_ms;
use crate::{Cost, Sampler, SessionId, Span};

/// Activations, `[positions][width]`. A step of the hashed model fits without an allocation.
pub type Floats = SmallVec<[f32; 4]>;

/// Names one replica's KV cache on one peer. Never used twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Slot(pub u64);

impl Slot {
    /// The slot of a peer's self-test in one block. The slots of replicas count up from the other end.
    pub(crate) fn of_self_test(block: u16) -> Slot {
        Slot(u64::MAX - u64::from(block))
    }

    /// Whether it holds a session's KV cache, and not a self-test's.
    pub fn is_replica(self) -> bool {
        self < Slot::of_self_test(u16::MAX)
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
        /// All of the parent's positions, or whole pages of them.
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
    /// The same jobs in the same order, each now holding its outputs.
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
    /// The blocks to pass.
    pub span: Span,
    /// The first position. The caches hold exactly those before it.
    pub start: u32,
    /// How many positions.
    pub positions: u32,
    /// The inputs, and then the outputs. The inputs of block 0 are token ids, one float each.
    pub values: Floats,
    /// If set, the head runs on the last output.
    pub sampler: Option<Box<Sampler>>,
    /// What the head picked.
    pub token: Option<u32>,
}

impl Cost {
    /// How long a node expects a batch to take at this cost. The head counts as one more block.
    pub fn of_batch(self, jobs: &[Job]) -> Duration {
        from_ms(BatchShape::of(jobs).terms_ms(self).iter().sum())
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
            Work::Batch(mut jobs) => {
                self.compute(&mut jobs)?;
                Some(Computed::Batch(jobs))
            }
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

    fn compute(&mut self, jobs: &mut [Job]) -> Result<(), ModelError> {
        let width = self.model.info().width;
        let mut taken: SmallVec<[Caches; 8]> = jobs.iter().map(|job| self.take_caches(job)).collect();
        for job in jobs.iter_mut().filter(|job| job.span.start == 0) {
            let tokens =
                std::mem::replace(&mut job.values, Floats::from_elem(0.0, job.positions as usize * width));
            for (&token, row) in tokens.iter().zip(job.values.chunks_mut(width)) {
                self.model.embed(token as u32, row);
            }
        }
        let lanes = jobs.iter_mut().zip(&mut taken).map(|(job, caches)| {
            assert_eq!(caches.span, job.span, "a slot keeps its blocks");
            assert!(
                caches.blocks.iter().all(|it| it.positions() == job.start),
                "a job must continue its cache"
            );
            SpanLane { blocks: job.span.blocks(), caches: &mut caches.blocks, rows: &mut job.values }
        });
        self.blocks.forward(&mut lanes.collect::<SmallVec<[_; 8]>>())?;
        let draws = jobs.iter().filter_map(|job| {
            let last = &job.values[job.values.len() - width..];
            let Sampler { sampling, history } = job.sampler.as_deref()?;
            Some((last, sampling, job.start + job.positions - 1, history))
        });
        let mut tokens = self.model.sample_each(&draws.collect::<SmallVec<[_; 8]>>()).into_iter();
        for (job, caches) in jobs.iter_mut().zip(taken) {
            job.token = job.sampler.as_ref().and_then(|_| tokens.next()?.ok());
            self.caches.insert(job.slot, caches);
        }
        Ok(())
    }

    fn take_caches(&mut self, job: &Job) -> Caches {
        self.caches
            .remove(&job.slot)
            .unwrap_or_else(|| Caches { span: job.span, blocks: self.blocks.new_caches(job.span.blocks()) })
    }
}
