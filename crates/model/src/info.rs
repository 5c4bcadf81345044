//! What everyone in a swarm must know of its model.

use crate::{CacheRoom, InputError, Precision, Recurrence, RowShape};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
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
    /// How many `f32`s one position's activation has after the last block. Between blocks, [`row`](Self::row) says.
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
    /// What a session's cache takes whatever its length, in positions. Only blocks with summaries take any.
    #[serde(skip)]
    pub upkeep: u32,
    /// What each block takes, unless that is `width` floats for all. This too follows from the manifest.
    #[serde(skip)]
    pub inputs: Option<Arc<[RowShape]>>,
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

    /// Whether `other` has the same weights, and yet is of a release that computes other bits with them.
    pub fn is_of_other_release_than(&self, other: &ModelInfo) -> bool {
        let is_same = self.manifest == other.manifest && (self.manifest.is_some() || self.name == other.name);
        is_same && self.id != other.id
    }

    /// Of the arithmetic that a checkpoint's id stands for. A later release has the same or a higher one.
    pub fn revision(&self) -> Option<u8> {
        let hash = self.manifest?;
        (0..=u8::MAX).find(|&revision| xxh3_64_with_seed(&hash, revision.into()) == self.id)
    }

    /// The shape of the rows at a boundary.
    #[inline]
    pub fn row(&self, boundary: u16) -> RowShape {
        if boundary == 0 { RowShape::TOKEN } else { self.input(boundary) }
    }

    /// The shape of the rows that a block takes. That is its boundary's, but for block 0, whose tokens are
    /// [embedded](crate::Model::embed) first.
    #[inline]
    pub fn input(&self, block: u16) -> RowShape {
        let listed = self.inputs.as_deref().and_then(|inputs| inputs.get(usize::from(block)));
        listed.copied().unwrap_or(RowShape::plain(self.width))
    }

    /// A holder's cache of `capacity` positions.
    pub fn cache_room(&self, capacity: u32) -> CacheRoom {
        CacheRoom { capacity, recurrence: self.recurrence, upkeep: self.upkeep }
    }

    /// The length of the longest row at any boundary.
    pub fn longest_row(&self) -> usize {
        self.most(RowShape::len)
    }

    /// The most that one position's activation takes on the wire, at any boundary.
    pub fn activation_bytes(&self) -> usize {
        self.most(|row| row.bytes(self.precision))
    }

    fn most(&self, size: impl Fn(RowShape) -> usize) -> usize {
        let inner = self.inputs.iter().flat_map(|inputs| inputs.iter().skip(1));
        inner.map(|&row| size(row)).fold(size(RowShape::plain(self.width)), usize::max)
    }

    /// Checks that a session can follow `prompt` with `max_tokens` more. A session of one token needs no room for it, since that is how a
    /// text is scored or embedded.
    pub fn check_prompt(&self, prompt: &[u32], max_tokens: u32) -> Result<(), InputError> {
        if max_tokens == 0 && !prompt.is_empty() {
            return Err(InputError::NoTokensAsked);
        }
        self.check_room(prompt, if max_tokens == 1 { 0 } else { max_tokens })
    }

    /// Checks that the model can read `prompt`, and that its context has room for `max_tokens` more, which may be none.
    pub fn check_room(&self, prompt: &[u32], max_tokens: u32) -> Result<(), InputError> {
        if prompt.is_empty() {
            return Err(InputError::EmptyPrompt);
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
