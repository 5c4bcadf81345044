//! What can go wrong with a model, and with what is asked of it.

use crate::{Digest, Part};
use std::{io, path::PathBuf};

/// A model could not be opened, loaded or exported.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages explain each variant and field")]
pub enum ModelError {
    #[error(
        "unknown model `{name}`; use a .gguf file or a Hugging Face folder, by its path or its URL, a Hugging \
         Face name such as OWNER/REPOSITORY, or `seeded:N` or `hashed:N` with N from 1 to 65535"
    )]
    Unknown { name: String },
    #[error("cannot use {}: {problem}", path.display())]
    Unusable { path: PathBuf, problem: String },
    #[error("cannot reach {}: {problem}", path.display())]
    Unreachable { path: PathBuf, problem: String },
    #[error("cannot use the model's tokenizer: {problem}")]
    Tokenizer { problem: String },
    #[error("cannot use the swarm's manifest: {problem}")]
    BadManifest { problem: String },
    #[error("{} no longer holds {part} as it should; start again", path.display())]
    Damaged { part: Part, path: PathBuf },
    #[error("a chunk of {part} does not have the hash that the manifest gives")]
    WrongChunk { part: Part },
    #[error(
        "this machine's arithmetic is wrong, so it must not serve: {sum} gave {digest}, not {known}; \
         check its memory and overclocking, and preloaded libraries that change rounding"
    )]
    WrongArithmetic { sum: &'static str, digest: Digest, known: &'static str },
    #[error(transparent)]
    Device(#[from] DeviceError),
    #[error(
        "`{drafter}` cannot draft for `{target}`: their vocabularies differ, first at token {token}; \
         use a smaller model of the same family, or `--draft lookup`"
    )]
    OtherVocabulary { drafter: String, target: String, token: u32 },
    #[error("there is no block {index}; the model has blocks 0..{blocks}")]
    NoSuchBlock { index: u16, blocks: u16 },
    #[error("`{name}` is not for export; use `seeded:N`")]
    NoWeights { name: String },
    #[error("cannot write {}", path.display())]
    Write { path: PathBuf, source: io::Error },
    #[error("{} is of another model, and was left as it is; export to a new folder", path.display())]
    InTheWay { path: PathBuf },
}

/// A request that the model cannot run.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages explain each variant and field")]
pub enum InputError {
    #[error("the prompt is empty; give at least one token")]
    EmptyPrompt,
    #[error("max_tokens is 0; ask for at least one token")]
    NoTokensAsked,
    #[error(
        "a prompt of {prompt} tokens and {max_tokens} more exceed the model's context of {context}; \
         shorten the prompt or ask for fewer tokens"
    )]
    TooLong { prompt: usize, max_tokens: u32, context: u32 },
    #[error("token id {token} is outside the vocabulary; use ids below {vocabulary}")]
    UnknownToken { token: u32, vocabulary: u32 },
    #[error("logit_bias names too many tokens; give at most {most}")]
    TooManyBiases { most: usize },
    #[error("there is no boundary {boundary}; use 1 to {blocks}")]
    NoSuchBoundary { boundary: u16, blocks: u16 },
    #[error("these activations cannot be tapped: {advice}")]
    Tap { advice: &'static str },
    #[error("an intervention cannot be applied: {reason}")]
    Intervention { reason: String },
    #[error("the model cannot follow this conversation: {reason}")]
    Chat { reason: String },
    #[error("the prompt is too long: {reason}; shorten it")]
    TooMuchText { reason: String },
    #[error("the model's tokenizer fails on this text: {reason}")]
    Tokenizer { reason: String },
    #[error("no process can be started to make the prompt: {reason}; try again")]
    NoProcess { reason: String },
}

impl InputError {
    pub(crate) fn too_many_tokens(most: usize) -> InputError {
        InputError::TooMuchText { reason: format!("it has over {most} tokens") }
    }
}

/// Why a device cannot be used, or no longer. It names the device.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{0}")]
pub struct DeviceError(pub String);
