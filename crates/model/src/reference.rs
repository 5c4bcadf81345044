//! The single-machine run, which every swarm must equal.

use crate::{Block, Cache, Digest, Lane, Model, ModelError, Sampling};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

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
        assert!(!prompt.is_empty(), "a prompt has at least one token");
        let info = self.model.info();
        let mut caches: Vec<Cache> = self.blocks.iter().map(Block::new_cache).collect();
        let mut rows = Vec::new();
        let mut generated = Generated::default();
        for position in (prompt.len() as u32 - 1..).take(max_tokens as usize) {
            let unseen = generated.tokens.last().map_or(prompt, std::slice::from_ref);
            rows.resize(unseen.len() * info.width, 0.0);
            for (&token, row) in unseen.iter().zip(rows.chunks_exact_mut(info.width)) {
                self.model.embed(token, row);
            }
            for (block, cache) in self.blocks.iter().zip(&mut caches) {
                block.forward(&mut [Lane { cache, rows: &mut rows }]);
            }
            let activation = &rows[rows.len() - info.width..];
            let token = self.model.sample(activation, sampling, position);
            generated.digest.update(activation);
            generated.tokens.push(token);
            if info.end_tokens.contains(&token) {
                break;
            }
        }
        generated
    }
}
