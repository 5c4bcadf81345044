//! The single-machine run, which every swarm must equal.

use crate::{
    Blocks, Cache, Digest, Footprint, History, Interventions, Lane, Model, ModelError, Sampling, SpanLane,
};
use serde::{Deserialize, Serialize};
use std::{ops::ControlFlow, sync::Arc};

const RESIDENT: &str = "a model that is resident on the CPU cannot fail";

/// A whole model on one machine. Threads may share it, each running its own sessions.
#[derive(Clone, Debug)]
pub struct Reference {
    model: Arc<Model>,
    /// The first `kept` blocks. Any others are loaded anew for each pass.
    resident: Arc<Blocks>,
    kept: u16,
    interventions: Interventions,
}

/// One session's caches: of the resident blocks, and of the others once it has passed them.
struct Caches {
    resident: Vec<Cache>,
    others: Vec<Option<Cache>>,
}

/// What a session delivers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Generated {
    /// The tokens after the prompt, with the end token if one came.
    pub tokens: Vec<u32>,
    /// Covers the activation that each of them was sampled from.
    pub digest: Digest,
}

impl Reference {
    /// Loads every block.
    pub fn new(model: Arc<Model>) -> Result<Self, ModelError> {
        Self::within(model, u64::MAX, u64::MAX)
    }

    /// Loads as many blocks as fit in `device_memory` bytes of the model's device, and in `memory` bytes beside the embedding
    /// and the head. Each pass through the model reads the others again, one at a time.
    ///
    /// A pass fails if their files have changed or gone by then, or if the device fails. Methods that return no error
    /// then panic: they are for a model that is resident on the CPU.
    pub fn within(model: Arc<Model>, memory: u64, device_memory: u64) -> Result<Self, ModelError> {
        let (Footprint { block, ends, .. }, blocks) = (model.footprint(), model.info().blocks);
        let fitting_on_device = model.device().map(|device| device.memory()[0]).map_or(0, |needs| {
            device_memory.saturating_sub(needs.head + needs.working)
                / (needs.block + u64::from(Footprint::USEFUL_POSITIONS) * needs.position)
        });
        let taken = (0..blocks).filter(|&index| model.device_of(index).is_some());
        let on_device = Vec::from_iter(taken.take(fitting_on_device as usize));
        let mut on_cpu = (0..blocks).filter(|index| !on_device.contains(index));
        let fitting = (memory.saturating_sub(ends) / block) as usize;
        // A block that is being loaded is in memory up to twice: as it was stored, and as the kernels take it.
        let spared = if fitting > usize::from(blocks) - on_device.len() { 0 } else { 2 };
        let kept = on_cpu.nth(fitting.saturating_sub(spared)).unwrap_or(blocks);
        model.load_ends()?;
        let mut resident = Blocks::new(model.clone());
        (0..kept).try_for_each(|index| resident.add(index, on_device.contains(&index)))?;
        Ok(Self { model, resident: Arc::new(resident), kept, interventions: Interventions::default() })
    }

    /// The same blocks, for sessions that make these [checked](Interventions::check) changes.
    pub fn with(&self, interventions: Interventions) -> Reference {
        Reference { interventions, ..self.clone() }
    }

    /// Whether every block is in memory. If not, sessions that run at once each load their own copies.
    pub fn is_resident(&self) -> bool {
        self.kept == self.model.info().blocks
    }

    /// Generates `max_tokens` tokens, or fewer if an end token comes or the logits are not finite.
    ///
    /// # Panics
    /// If the prompt is empty or has an unknown id: see [`check_prompt`](crate::ModelInfo::check_prompt).
    pub fn run(&self, prompt: &[u32], sampling: &Sampling, max_tokens: u32) -> Generated {
        self.steer(prompt, &[], max_tokens, self.sampler(prompt, sampling)).expect(RESIDENT)
    }

    /// Generates up to `max_tokens` tokens, each of which `choose` picks from the last block's output. It breaks with
    /// the token that is to be the last, or with none if it cannot choose.
    ///
    /// `claimed` changes no result. While the tokens turn out to be those, they all take one pass through the model.
    pub fn steer(
        &self,
        prompt: &[u32],
        claimed: &[u32],
        max_tokens: u32,
        mut choose: impl FnMut(&[f32]) -> ControlFlow<Option<u32>, u32> + Send,
    ) -> Result<Generated, ModelError> {
        let (mut generated, max_tokens) = (Generated::default(), max_tokens as usize);
        let claimed = &claimed[..claimed.len().min(max_tokens)];
        self.model.on_threads(|| {
            if self.follow(prompt, claimed, &mut generated, &mut choose)?.is_continue() {
                self.generate(prompt, max_tokens, &mut generated, choose)?;
            }
            Ok(generated)
        })
    }

    /// The logits of the token that follows `prompt`.
    pub fn logits(&self, prompt: &[u32]) -> Vec<f32> {
        let rows = self.activations(prompt, self.model.info().blocks);
        self.model.logits(&rows[last_position(prompt) as usize * self.model.info().width..])
    }

    /// Adds to `generated` until it has `max_tokens`, a pass for each.
    fn generate(
        &self,
        prompt: &[u32],
        max_tokens: usize,
        generated: &mut Generated,
        mut choose: impl FnMut(&[f32]) -> ControlFlow<Option<u32>, u32>,
    ) -> Result<(), ModelError> {
        let info = self.model.info();
        let mut caches = self.new_caches(info.blocks);
        let mut inputs = [prompt, &generated.tokens].concat();
        while generated.tokens.len() < max_tokens {
            let mut rows = self.model.embed_all(inputs);
            self.forward(&mut caches, &mut rows)?;
            let activation = &rows[rows.len() - info.width..];
            let ControlFlow::Continue(token) = generated.add(activation, choose(activation)) else { break };
            inputs = vec![token];
        }
        Ok(())
    }

    /// Returns exactly what [`run`](Self::run) does for as many tokens as `claimed` has, and is several
    /// times faster if they are the right ones: all positions then pass each block together.
    pub fn rerun(&self, prompt: &[u32], sampling: &Sampling, claimed: &[u32]) -> Generated {
        self.steer(prompt, claimed, claimed.len() as u32, self.sampler(prompt, sampling)).expect(RESIDENT)
    }

    /// Chooses each token as if the claimed ones before it were right, and stops after the first that is not the claimed
    /// one. By induction, all that it adds to `generated` are then right. It breaks if the session has ended.
    fn follow(
        &self,
        prompt: &[u32],
        claimed: &[u32],
        generated: &mut Generated,
        mut choose: impl FnMut(&[f32]) -> ControlFlow<Option<u32>, u32>,
    ) -> Result<ControlFlow<()>, ModelError> {
        let info = self.model.info();
        let inputs = claimed.split_last().map(|(_, before)| [prompt, before].concat());
        if let Some(inputs) = inputs.filter(|inputs| info.check_prompt(inputs, 1).is_ok()) {
            let rows = self.try_activations(&inputs, info.blocks)?;
            let activations = rows.chunks_exact(info.width).skip(last_position(prompt) as usize);
            for (activation, &claim) in activations.zip(claimed) {
                match generated.add(activation, choose(activation)) {
                    ControlFlow::Break(_) => return Ok(ControlFlow::Break(())),
                    ControlFlow::Continue(token) if token != claim => break,
                    ControlFlow::Continue(_) => {}
                }
            }
        }
        Ok(ControlFlow::Continue(()))
    }

    /// The activations of `tokens` after blocks `0..boundary`, in that boundary's [shape](crate::ModelInfo::input).
    pub fn activations(&self, tokens: &[u32], boundary: u16) -> Vec<f32> {
        self.try_activations(tokens, boundary).expect(RESIDENT)
    }

    /// The same, for any model.
    pub fn try_activations(&self, tokens: &[u32], boundary: u16) -> Result<Vec<f32>, ModelError> {
        let mut rows = self.model.embed_all(tokens.iter().copied());
        self.forward(&mut self.new_caches(boundary), &mut rows)?;
        Ok(rows)
    }

    /// For blocks `0..boundary`.
    fn new_caches(&self, boundary: u16) -> Caches {
        let others = vec![None; boundary.saturating_sub(self.kept).into()];
        Caches { resident: self.resident.new_caches(0..boundary.min(self.kept)), others }
    }

    /// Passes rows through the blocks that `caches` are for.
    fn forward(
        &self,
        Caches { resident, others }: &mut Caches,
        rows: &mut Vec<f32>,
    ) -> Result<(), ModelError> {
        let start = resident.iter().chain(others.iter().flatten()).next().map_or(0, Cache::positions);
        let (info, mut reached, kept) = (self.model.info(), 0, resident.len() as u16);
        while reached < kept {
            let stops = self.interventions.iter().map(|it| it.block + 1).filter(|&stop| stop > reached);
            let stop = stops.fold(kept, u16::min);
            let caches = &mut resident[reached.into()..stop.into()];
            self.resident.forward(&mut [SpanLane { blocks: reached..stop, caches, rows }])?;
            self.interventions.apply(info, stop - 1, start, rows);
            reached = stop;
        }
        for (cache, index) in others.iter_mut().zip(self.kept..) {
            let block = self.model.load_block(index)?;
            block.forward(&mut [Lane { cache: cache.get_or_insert_with(|| block.new_cache()), rows }]);
            block.check()?;
            self.interventions.apply(info, index, start, rows);
        }
        Ok(())
    }

    /// Chooses as a session that samples by itself does.
    fn sampler(
        &self,
        prompt: &[u32],
        sampling: &Sampling,
    ) -> impl FnMut(&[f32]) -> ControlFlow<Option<u32>, u32> + Send {
        let mut history = History::of_prompt(prompt);
        move |activation| {
            let token = self.model.sample(activation, sampling, last_position(&history.tokens), &history);
            let Ok(token) = token else { return ControlFlow::Break(None) };
            history.tokens.push(token);
            if self.model.info().end_tokens.contains(&token) {
                ControlFlow::Break(Some(token))
            } else {
                ControlFlow::Continue(token)
            }
        }
    }
}

impl Generated {
    /// Adds the token that was chosen from `activation`, and passes the choice on.
    fn add(
        &mut self,
        activation: &[f32],
        choice: ControlFlow<Option<u32>, u32>,
    ) -> ControlFlow<Option<u32>, u32> {
        if let ControlFlow::Continue(token) | ControlFlow::Break(Some(token)) = choice {
            self.digest.update(activation);
            self.tokens.push(token);
        }
        choice
    }
}

fn last_position(prompt: &[u32]) -> u32 {
    prompt.len().checked_sub(1).expect("a prompt has at least one token") as u32
}
