//! A model's two ends, and the way to its blocks.

use crate::{Block, ModelError, ModelInfo, ModelSpec, Sampling, hashed};
use xxhash_rust::xxh3::xxh3_64;

/// An open model: its embedding, head and tokenizer. Blocks are loaded one by one, by who needs them.
#[derive(Debug)]
pub struct Model {
    info: ModelInfo,
}

impl Model {
    /// Opens a model without loading any block.
    pub fn open(spec: &ModelSpec) -> Result<Model, ModelError> {
        let (ModelSpec::Seeded(blocks) | ModelSpec::Hashed(blocks)) = *spec;
        let name = spec.to_string();
        let info = ModelInfo {
            id: xxh3_64(name.as_bytes()),
            name,
            blocks,
            width: hashed::WIDTH,
            vocabulary: hashed::VOCABULARY,
            context: hashed::CONTEXT,
            end_tokens: Vec::new(),
        };
        Ok(Model { info })
    }

    /// The model's identity and outer shape.
    pub fn info(&self) -> &ModelInfo {
        &self.info
    }

    /// Writes the first block's input for `token`.
    pub fn embed(&self, token: u32, out: &mut [f32]) {
        out.copy_from_slice(&hashed::embed(token));
    }

    /// Loads one block's weights.
    pub fn load_block(&self, index: u16) -> Result<Block, ModelError> {
        if index >= self.info.blocks {
            return Err(ModelError::NoSuchBlock { index, blocks: self.info.blocks });
        }
        Ok(Block { index })
    }

    /// Applies the final norm and the head to one output of the last block.
    pub fn logits(&self, activation: &[f32]) -> Vec<f32> {
        hashed::logits(activation)
    }

    /// The token that follows the last block's output at `position`.
    pub fn sample(&self, activation: &[f32], sampling: &Sampling, position: u32) -> u32 {
        hashed::sample(activation, sampling, position)
    }

    /// Turns text into tokens: one for each byte.
    pub fn encode(&self, text: &str) -> Vec<u32> {
        text.bytes().map(u32::from).collect()
    }

    /// A token's text, which may be only part of a UTF-8 character. Empty outside the vocabulary.
    pub fn token_bytes(&self, token: u32) -> Vec<u8> {
        u8::try_from(token).into_iter().collect()
    }
}
