//! What everyone in a swarm must know of its model.

use crate::{InputError, Precision, Recurrence};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A model's identity and outer shape.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ModelInfo {
    /// Such as `seeded:96`, or the name of a checkpoint's file.
    pub name: String,
    /// Models with the same id compute the same bits.
    pub id: u64,
    /// A checkpoint's [`hash`](crate::Checkpoint::hash), which its id follows from.
    pub manifest: Option<[u8; 32]>,
    /// Of its KV caches, and of the activations between its blocks.
    pub precision: Precision,
    /// The model's depth.
    pub blocks: u16,
    /// How many `f32`s one position's activation has.
    pub width: usize,
    /// Token ids lie below this.
    pub vocabulary: u32,
    /// The most tokens that a session may have, prompt and output together.
    pub context: u32,
    /// A session ends once it has delivered one of these.
    pub end_tokens: Vec<u32>,
    /// What its recurrent blocks' caches take, if it has such blocks. Only a holder needs this, and has it from the manifest.
    #[serde(skip)]
    pub recurrence: Option<Recurrence>,
}

impl ModelInfo {
    /// Longer than the names of files on the Hub, and short enough for a line.
    const MOST_NAME_CHARS: usize = 128;

    /// A file's or another node's `name` for a model, less whatever would steer a terminal or reorder its text.
    pub fn printable_name(name: &str) -> String {
        name.chars().filter(|&c| ModelInfo::is_printable(c)).take(ModelInfo::MOST_NAME_CHARS).collect()
    }

    /// Whether a character neither steers a terminal nor reorders its text.
    pub fn is_printable(c: char) -> bool {
        !c.is_control() && !matches!(c, '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
    }

    /// Names the same weights in every release, whatever its arithmetic. Users keep it, in invitations.
    pub fn lasting_id(&self) -> u64 {
        /// That of the release whose invitations must stay valid.
        const REVISION: u64 = 3;
        self.manifest.map_or(self.id, |hash| xxh3_64_with_seed(&hash, REVISION))
    }

    /// What one position's activation takes on the wire.
    pub fn activation_bytes(&self) -> usize {
        self.width * self.precision.bytes()
    }

    /// Checks that the model can follow `prompt` with `max_tokens` more.
    pub fn check_prompt(&self, prompt: &[u32], max_tokens: u32) -> Result<(), InputError> {
        if prompt.is_empty() {
            return Err(InputError::EmptyPrompt);
        }
        if max_tokens == 0 {
            return Err(InputError::NoTokensAsked);
        }
        if prompt.len() as u64 + u64::from(max_tokens) > u64::from(self.context) {
            return Err(InputError::TooLong { prompt: prompt.len(), max_tokens, context: self.context });
        }
        match prompt.iter().find(|&&token| token >= self.vocabulary) {
            Some(&token) => Err(InputError::UnknownToken { token, vocabulary: self.vocabulary }),
            None => Ok(()),
        }
    }
}
