//! A model's two ends, and the way to its blocks.

use crate::block::Weights;
use crate::llama::{Ends, Layer};
use crate::{Block, ChatMessage, InputError, Kernels, ModelError, ModelInfo, ModelSpec, Sampling};
use crate::{chat, hashed, seeded};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Part of every model's id. Raise it whenever the golden digests change, so that peers whose bits
/// differ never share a swarm.
const ARITHMETIC_REVISION: u64 = 1;

/// An open model: its embedding, head and tokenizer. Blocks are loaded one by one, by who needs them.
#[derive(Debug)]
pub struct Model {
    info: ModelInfo,
    kernels: Kernels,
    pub(crate) family: Family,
}

#[derive(Debug)]
pub(crate) enum Family {
    Seeded(Ends),
    Hashed,
}

impl Model {
    /// Opens a model without loading any block.
    pub fn open(spec: &ModelSpec) -> Result<Model, ModelError> {
        Self::open_with(spec, Kernels::best())
    }

    /// Opens a model that computes with one instruction set, to show that it makes no difference.
    pub fn open_with(spec: &ModelSpec, kernels: Kernels) -> Result<Model, ModelError> {
        let (family, blocks) = match *spec {
            ModelSpec::Seeded(blocks) => {
                (Family::Seeded(Ends::load(seeded::CONFIG, kernels, seeded::weights)), blocks)
            }
            ModelSpec::Hashed(blocks) => (Family::Hashed, blocks),
        };
        let (width, vocabulary, context) = match &family {
            Family::Seeded(Ends { config, .. }) => (config.width, config.vocabulary as u32, config.context),
            Family::Hashed => (hashed::WIDTH, hashed::VOCABULARY, hashed::CONTEXT),
        };
        let name = spec.to_string();
        let id = xxh3_64_with_seed(name.as_bytes(), ARITHMETIC_REVISION);
        let info = ModelInfo { name, id, blocks, width, vocabulary, context, end_tokens: Vec::new() };
        Ok(Model { info, kernels, family })
    }

    /// The model's identity and outer shape.
    pub fn info(&self) -> &ModelInfo {
        &self.info
    }

    /// Writes the first block's input for `token`, which must be in the vocabulary.
    pub fn embed(&self, token: u32, out: &mut [f32]) {
        assert!(token < self.info.vocabulary, "token {token} is outside the vocabulary");
        match &self.family {
            Family::Seeded(ends) => out.copy_from_slice(ends.embed(token)),
            Family::Hashed => out.copy_from_slice(&hashed::embed(token)),
        }
    }

    /// Loads one block's weights.
    pub fn load_block(&self, index: u16) -> Result<Block, ModelError> {
        if index >= self.info.blocks {
            return Err(ModelError::NoSuchBlock { index, blocks: self.info.blocks });
        }
        Ok(Block(match &self.family {
            Family::Seeded(ends) => {
                Weights::Llama(Box::new(Layer::load(ends.config, self.kernels, index, seeded::weights)))
            }
            Family::Hashed => Weights::Hashed { index },
        }))
    }

    /// Applies the final norm and the head to one output of the last block.
    pub fn logits(&self, activation: &[f32]) -> Vec<f32> {
        match &self.family {
            Family::Seeded(ends) => ends.logits(activation),
            Family::Hashed => hashed::logits(activation),
        }
    }

    /// The token that follows the last block's output at `position`.
    pub fn sample(&self, activation: &[f32], sampling: &Sampling, position: u32) -> u32 {
        match &self.family {
            Family::Seeded(ends) => sampling.pick(&ends.logits(activation), position),
            Family::Hashed => hashed::sample(activation, sampling, position),
        }
    }

    /// Turns text into tokens: one for each byte.
    pub fn encode(&self, text: &str) -> Vec<u32> {
        text.bytes().map(u32::from).collect()
    }

    /// The tokens after which the model gives the assistant's next turn.
    pub fn chat_prompt(&self, messages: &[ChatMessage]) -> Result<Vec<u32>, InputError> {
        if messages.is_empty() {
            return Err(InputError::Chat { reason: "there are no messages".to_owned() });
        }
        Ok(self.encode(&chat::plain(messages)))
    }

    /// A token's text, which may be only part of a UTF-8 character. It does not depend on the tokens
    /// around it, so a stream never takes text back. Empty for control tokens and outside the vocabulary.
    pub fn token_bytes(&self, token: u32) -> Vec<u8> {
        u8::try_from(token).into_iter().collect()
    }
}
