//! All that is known of a checkpoint without its weights.

use crate::llama::{Config, Tensor};
use relay_kernels::Format;
use serde::{Deserialize, Serialize};
use std::fmt;

/// The most that is lost when a download breaks. The manifest takes 32 bytes for each.
pub const CHUNK_BYTES: usize = 1 << 20;

/// A part is read whole, so a manifest must not make it much larger than its weights. Llama 3's tokenizer
/// takes 17 MB.
const MOST_TEXT_BYTES: u64 = 64 << 20;

/// What a node has either whole or not at all, once it computes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Part {
    /// The embedding, the final norm, the head and the tokenizer.
    Ends,
    /// One block's weights.
    Block(u16),
}

/// A piece of a part that can be checked alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chunk {
    /// Of which part.
    pub part: Part,
    /// Counts from 0.
    pub index: u32,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Manifest {
    pub config: Config,
    /// What each of RoPE's frequencies is divided by, to stretch the context.
    pub rope_divisors: Vec<f32>,
    /// Whether query and key rows are ordered so that RoPE turns neighbours together, as in GGUF.
    pub rope_turns_neighbours: bool,
    pub end_tokens: Vec<u32>,
    pub ends: Listing,
    pub layers: Vec<Listing>,
}

/// A part is its tensors' bytes in the order of their use. The ends go on with the text settings.
#[derive(Debug, Serialize, Deserialize)]
pub struct Listing {
    /// Of each tensor. The ends have none for a head that is the embedding.
    pub formats: Vec<Format>,
    pub bytes: u64,
    /// BLAKE3, of each chunk.
    pub hashes: Vec<[u8; 32]>,
}

impl Manifest {
    pub fn blocks(&self) -> u16 {
        self.layers.len() as u16
    }

    pub fn part(&self, part: Part) -> &Listing {
        self.listing(part).expect("the model has that part")
    }

    pub fn chunks(&self, part: Part) -> Vec<Chunk> {
        (0..self.part(part).hashes.len() as u32).map(|index| Chunk { part, index }).collect()
    }

    /// A chunk's length and hash.
    pub fn find(&self, chunk: Chunk) -> Option<(usize, [u8; 32])> {
        let listing = self.listing(chunk.part)?;
        let hash = *listing.hashes.get(chunk.index as usize)?;
        Some((((listing.bytes - chunk.offset()) as usize).min(CHUNK_BYTES), hash))
    }

    pub fn tensors(&self, part: Part) -> impl Iterator<Item = (Tensor, Format)> {
        part.tensors(&self.config).into_iter().zip(self.part(part).formats.iter().copied())
    }

    /// The memory that a part's weights take once loaded.
    pub fn memory(&self, part: Part) -> u64 {
        self.tensors(part).map(|(tensor, format)| format.packed_bytes(tensor.weights()) as u64).sum()
    }

    /// Makes sure that nothing in it can make the arithmetic panic.
    pub fn check(&self) -> Result<(), String> {
        self.config.check()?;
        if !(1..=u16::MAX.into()).contains(&self.layers.len()) {
            return Err(format!("it has {} blocks", self.layers.len()));
        }
        if self.rope_divisors.len() != self.config.head_width / 2 {
            return Err("its RoPE factors do not fit its heads".into());
        }
        for part in (0..self.blocks()).map(Part::Block).chain([Part::Ends]) {
            let Listing { formats, bytes, hashes } = self.part(part);
            let stored = self.tensors(part).map(|(tensor, format)| tensor.stored_bytes(format));
            let rest = stored.sum::<Option<usize>>().and_then(|stored| bytes.checked_sub(stored as u64));
            let (tensors, most_rest) = if part == Part::Ends { (2..=3, MOST_TEXT_BYTES) } else { (9..=9, 0) };
            if !tensors.contains(&formats.len())
                || rest.is_none_or(|rest| rest > most_rest)
                || bytes.div_ceil(CHUNK_BYTES as u64) != hashes.len() as u64
            {
                return Err(format!("its list of {part} does not fit its shape"));
            }
        }
        Ok(())
    }

    fn listing(&self, part: Part) -> Option<&Listing> {
        match part {
            Part::Ends => Some(&self.ends),
            Part::Block(index) => self.layers.get(usize::from(index)),
        }
    }
}

impl Part {
    pub(super) fn tensors(self, config: &Config) -> Vec<Tensor> {
        match self {
            Part::Ends => config.end_tensors().into(),
            Part::Block(index) => config.layer_tensors(index).into(),
        }
    }
}

impl Chunk {
    /// Where it starts in its part.
    pub(super) fn offset(self) -> u64 {
        u64::from(self.index) * CHUNK_BYTES as u64
    }
}

impl fmt::Display for Part {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Part::Ends => write!(f, "the embedding, head and tokenizer"),
            Part::Block(index) => write!(f, "block {index}"),
        }
    }
}
