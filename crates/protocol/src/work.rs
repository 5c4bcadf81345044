//! Computation, which state machines ask for and drivers carry out.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use relay_model::{Block, Cache, History, Lane, Model, ModelError, Sampling};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::time::from_ms;
use crate::{Cost, SessionId, Span};

/// Activations, `[positions][width]`. A step of the hashed model fits without an allocation.
pub type Floats = SmallVec<[f32; 4]>;

/// Names one hop's attention caches on one peer. Never used twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Slot(pub u64);

/// A piece of computation.
#[derive(Debug)]
pub enum Work {
    /// Pass a known-answer test, drop all blocks outside this span, and load those within that are missing.
    Load(Span),
    /// Pass one batch through the blocks. A peer has one under way at most.
    Batch(Vec<Job>),
    /// Drop a hop's caches. It has no answer.
    Free(Slot),
    /// Cut a hop's caches back to so many positions. It has no answer.
    Cut(Slot, u32),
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
        token: u32,
    },
}

/// Consecutive positions of one hop, within a batch.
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
    pub sampling: Option<Sampling>,
    /// What the head picked.
    pub token: Option<u32>,
    /// Whether the caches may later be cut back.
    pub revocable: bool,
}

impl Cost {
    /// How long a node expects a batch to take at this cost. The head counts as one more block.
    pub fn of_batch(self, jobs: &[Job]) -> Duration {
        let first = jobs.iter().map(|job| job.span.start).min().unwrap_or(0);
        let end = jobs.iter().map(|job| job.span.end).max().unwrap_or(0);
        let blocks = (first..end).filter(|&block| jobs.iter().any(|job| job.span.contains(block))).count();
        let heads = jobs.iter().filter(|job| job.sampling.is_some()).count();
        let positions: u32 = jobs.iter().map(|job| job.positions * u32::from(job.span.len())).sum();
        let steps = blocks + usize::from(heads > 0);
        let attended = |job: &Job| {
            let (start, positions) = (job.start as f32, job.positions as f32);
            positions * (start + (positions - 1.0) / 2.0) * f32::from(job.span.len())
        };
        let context_ms = jobs.iter().map(attended).sum::<f32>() / 1000.0 * self.context_ms;
        from_ms(
            steps as f32 * self.step_ms + (positions as usize + heads) as f32 * self.position_ms + context_ms,
        )
    }
}

/// Holds a node's blocks and caches, and does its [`Work`].
pub struct Worker {
    model: Arc<Model>,
    blocks: BTreeMap<u16, Block>,
    caches: FxHashMap<Slot, Caches>,
}

/// One hop's caches, a block each.
struct Caches {
    span: Span,
    blocks: Vec<Cache>,
}

impl Worker {
    /// A worker that holds no blocks yet.
    pub fn new(model: Arc<Model>) -> Worker {
        Worker { model, blocks: BTreeMap::new(), caches: FxHashMap::default() }
    }

    /// Does one piece of work. Only loading can fail.
    pub fn run(&mut self, work: Work) -> Result<Option<Computed>, ModelError> {
        Ok(match work {
            Work::Load(span) => {
                self.load(span)?;
                Some(Computed::Loaded(span))
            }
            Work::Batch(mut jobs) => {
                self.compute(&mut jobs);
                Some(Computed::Batch(jobs))
            }
            Work::Free(slot) => {
                self.caches.remove(&slot);
                None
            }
            Work::Cut(slot, positions) => {
                let caches = self.caches.get_mut(&slot).into_iter().flat_map(|caches| &mut caches.blocks);
                caches.for_each(|cache| cache.truncate(positions));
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
        self.blocks.retain(|&block, _| span.contains(block));
        for index in span.blocks() {
            if !self.blocks.contains_key(&index) {
                self.blocks.insert(index, self.model.load_block(index)?);
            }
        }
        Ok(())
    }

    fn compute(&mut self, jobs: &mut [Job]) {
        let width = self.model.info().width;
        let mut taken: SmallVec<[Caches; 8]> = jobs.iter().map(|job| self.take_caches(job)).collect();
        for job in jobs.iter_mut().filter(|job| job.span.start == 0) {
            let tokens =
                std::mem::replace(&mut job.values, Floats::from_elem(0.0, job.positions as usize * width));
            for (&token, row) in tokens.iter().zip(job.values.chunks_mut(width)) {
                self.model.embed(token as u32, row);
            }
        }
        for (&index, block) in &self.blocks {
            let mut lanes: SmallVec<[Lane<'_>; 8]> = SmallVec::new();
            for (job, caches) in jobs.iter_mut().zip(&mut taken).filter(|(job, _)| job.span.contains(index)) {
                let cache = &mut caches.blocks[usize::from(index - job.span.start)];
                assert_eq!(cache.positions(), job.start, "a job must continue its cache");
                lanes.push(Lane { cache, rows: &mut job.values });
            }
            block.forward(&mut lanes);
        }
        let no_history = History::default();
        let draws = jobs.iter().filter_map(|job| {
            let last = &job.values[job.values.len() - width..];
            Some((last, job.sampling.as_ref()?, job.start + job.positions - 1, &no_history))
        });
        let mut tokens = self.model.sample_each(&draws.collect::<SmallVec<[_; 8]>>()).into_iter();
        for (job, caches) in jobs.iter_mut().zip(taken) {
            assert_eq!(caches.span, job.span, "a slot keeps its blocks");
            job.token = job.sampling.as_ref().and_then(|_| tokens.next());
            self.caches.insert(job.slot, caches);
        }
    }

    fn take_caches(&mut self, job: &Job) -> Caches {
        let prepare = |cache: Cache| if job.revocable { cache.revocable() } else { cache };
        self.caches.remove(&job.slot).unwrap_or_else(|| Caches {
            span: job.span,
            blocks: job.span.blocks().map(|block| prepare(self.blocks[&block].new_cache())).collect(),
        })
    }
}
