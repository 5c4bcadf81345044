//! The single-machine run, which every swarm must equal.

use crate::{Block, Cache, Digest, History, Lane, Model, ModelError, Sampling};
use serde::{Deserialize, Serialize};
use std::{ops::ControlFlow, sync::Arc};

/// A whole model on one machine. Threads may share it, each running its own sessions.
#[derive(Debug)]
pub struct Reference {
    model: Arc<Model>,
    blocks: Vec<Block>,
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
        let blocks = (0..model.info().blocks).map(|index| model.load_block(index));
        Ok(Self { blocks: blocks.collect::<Result<_, _>>()?, model })
    }

    /// Generates `max_tokens` tokens, or fewer if an end token comes.
    ///
    /// # Panics
    /// If the prompt is empty or has an unknown id: see [`check_prompt`](crate::ModelInfo::check_prompt).
    pub fn run(&self, prompt: &[u32], sampling: &Sampling, max_tokens: u32) -> Generated {
        self.steer(prompt, max_tokens, self.sampler(prompt, sampling))
    }

    /// Generates up to `max_tokens` tokens, each of which `choose` picks from the last block's output. It breaks with
    /// the token that is to be the last.
    pub fn steer(
        &self,
        prompt: &[u32],
        max_tokens: u32,
        choose: impl FnMut(&[f32]) -> ControlFlow<u32, u32> + Send,
    ) -> Generated {
        self.model.on_threads(|| self.generate(prompt, max_tokens, choose))
    }

    /// The logits of the token that follows `prompt`.
    pub fn logits(&self, prompt: &[u32]) -> Vec<f32> {
        let rows = self.outputs(prompt);
        self.model.logits(&rows[last_position(prompt) as usize * self.model.info().width..])
    }

    fn generate(
        &self,
        prompt: &[u32],
        max_tokens: u32,
        mut choose: impl FnMut(&[f32]) -> ControlFlow<u32, u32>,
    ) -> Generated {
        let mut caches: Vec<Cache> = self.blocks.iter().map(Block::new_cache).collect();
        let mut rows = Vec::new();
        let mut generated = Generated::default();
        for _ in 0..max_tokens {
            self.embed(generated.tokens.last().map_or(prompt, std::slice::from_ref), &mut rows);
            for (block, cache) in self.blocks.iter().zip(&mut caches) {
                block.forward(&mut [Lane { cache, rows: &mut rows }]);
            }
            let activation = &rows[rows.len() - self.model.info().width..];
            if generated.add(activation, choose(activation)).is_break() {
                break;
            }
        }
        generated
    }

    /// Returns exactly what [`run`](Self::run) does for as many tokens as `claimed` has, and is several
    /// times faster if they are the right ones: all positions then pass each block together.
    pub fn rerun(&self, prompt: &[u32], sampling: &Sampling, claimed: &[u32]) -> Generated {
        self.follow(prompt, sampling, claimed)
            .filter(|generated| generated.tokens == claimed)
            .unwrap_or_else(|| self.run(prompt, sampling, claimed.len() as u32))
    }

    /// Samples each token as if the claimed ones before it were right. If that gives the claimed
    /// tokens back, then by induction they were.
    fn follow(&self, prompt: &[u32], sampling: &Sampling, claimed: &[u32]) -> Option<Generated> {
        let info = self.model.info();
        let inputs = [prompt, claimed.split_last()?.1].concat();
        info.check_prompt(&inputs, 1).ok()?;
        let rows = self.outputs(&inputs);
        let (mut generated, mut choose) = (Generated::default(), self.sampler(prompt, sampling));
        for activation in rows.chunks_exact(info.width).skip(last_position(prompt) as usize) {
            if generated.add(activation, choose(activation)).is_break() {
                break;
            }
        }
        Some(generated)
    }

    /// The last block's output at each position.
    fn outputs(&self, tokens: &[u32]) -> Vec<f32> {
        self.activations(tokens, self.model.info().blocks)
    }

    /// The activations of `tokens` after blocks `0..boundary`, as `[positions][width]`.
    pub fn activations(&self, tokens: &[u32], boundary: u16) -> Vec<f32> {
        let mut rows = Vec::new();
        self.embed(tokens, &mut rows);
        for block in &self.blocks[..boundary.into()] {
            block.forward(&mut [Lane { cache: &mut block.new_cache(), rows: &mut rows }]);
        }
        rows
    }

    fn embed(&self, tokens: &[u32], rows: &mut Vec<f32>) {
        let width = self.model.info().width;
        rows.resize(tokens.len() * width, 0.0);
        for (&token, row) in tokens.iter().zip(rows.chunks_exact_mut(width)) {
            self.model.embed(token, row);
        }
    }

    /// Chooses as a session that samples by itself does.
    fn sampler(
        &self,
        prompt: &[u32],
        sampling: &Sampling,
    ) -> impl FnMut(&[f32]) -> ControlFlow<u32, u32> + Send {
        let mut history = History::of_prompt(prompt);
        move |activation| {
            let token = self.model.sample(activation, sampling, last_position(&history.tokens), &history);
            history.tokens.push(token);
            if self.model.info().end_tokens.contains(&token) {
                ControlFlow::Break(token)
            } else {
                ControlFlow::Continue(token)
            }
        }
    }
}

impl Generated {
    /// Adds the token that was chosen from `activation`, and passes the choice on.
    fn add(&mut self, activation: &[f32], choice: ControlFlow<u32, u32>) -> ControlFlow<u32, u32> {
        let (ControlFlow::Continue(token) | ControlFlow::Break(token)) = choice;
        self.digest.update(activation);
        self.tokens.push(token);
        choice
    }
}

fn last_position(prompt: &[u32]) -> u32 {
    prompt.len().checked_sub(1).expect("a prompt has at least one token") as u32
}
