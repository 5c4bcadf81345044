//! All that is known of a checkpoint without its weights.

use super::encoding::Encoding;
use crate::Part;
use crate::decoder::{Config, Tensor};
use relay_kernels::{Format, KvFormat, Precision};
use serde::{Deserialize, Serialize};

/// The most that is lost when a download breaks. The manifest takes 32 bytes for each.
pub const CHUNK_BYTES: usize = 1 << 20;

/// The text settings are read whole, so a manifest must not make them large. gpt-oss's tokenizer
/// takes 28 MB.
const MOST_TEXT_BYTES: u64 = 64 << 20;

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
    pub end_tokens: Vec<u32>,
    /// For each of [`parts`](Self::parts).
    pub listings: Vec<Listing>,
}

/// A part is its tensors' bytes, in the order in which the config lists them. The ends go on with the text settings.
#[derive(Debug, Serialize, Deserialize)]
pub struct Listing {
    /// Of each tensor.
    pub encodings: Vec<Encoding>,
    pub bytes: u64,
    /// BLAKE3, of each chunk.
    pub hashes: Vec<[u8; 32]>,
}

impl Manifest {
    pub fn parts(&self) -> impl Iterator<Item = Part> + use<> {
        [Part::Embedding, Part::Ends].into_iter().chain((0..self.config.blocks()).map(Part::Block))
    }

    pub fn part(&self, part: Part) -> &Listing {
        &self.listings[part.place()]
    }

    pub fn chunks(&self, part: Part) -> Vec<Chunk> {
        (0..self.part(part).hashes.len() as u32).map(|index| Chunk { part, index }).collect()
    }

    /// A chunk's length and hash.
    pub fn find(&self, chunk: Chunk) -> Option<(usize, [u8; 32])> {
        let listing = self.listings.get(chunk.part.place())?;
        let hash = *listing.hashes.get(chunk.index as usize)?;
        Some((((listing.bytes - chunk.offset()) as usize).min(CHUNK_BYTES), hash))
    }

    pub fn tensors(&self, part: Part) -> impl Iterator<Item = (Tensor, Encoding)> {
        part.tensors(&self.config).into_iter().zip(self.part(part).encodings.iter().copied())
    }

    /// The memory that a part's weights take once loaded.
    pub fn memory(&self, part: Part) -> u64 {
        self.tensors(part).map(|(tensor, encoding)| encoding.loaded_bytes(&tensor) as u64).sum()
    }

    /// Blocks that are stored wholly in `f32` keep all 32 bits of their caches and activations too. So an exported
    /// seeded model computes the bits of its original, and any model widened to `f32` shows what rounding costs it.
    /// If any block has a quantised matrix, all attend in integers.
    pub fn kv_format(&self) -> KvFormat {
        let encodings = (0..self.config.blocks()).flat_map(|index| &self.part(Part::Block(index)).encodings);
        encodings.fold(Precision::Full.into(), |so_far, encoding| match (so_far, encoding.format()) {
            (_, Format::F32) => so_far,
            (KvFormat::Floats(_), Format::F16 | Format::BF16) => Precision::Half.into(),
            _ => KvFormat::Integers,
        })
    }

    /// Whether the two differ in nothing but their hashes and their text settings, which publishers often mend.
    pub fn has_shape_of(&self, other: &Manifest) -> bool {
        let alike = |part| {
            let (ours, theirs) = (self.part(part), other.part(part));
            ours.encodings == theirs.encodings && (ours.bytes == theirs.bytes || part == Part::Ends)
        };
        self.config == other.config && self.end_tokens == other.end_tokens && self.parts().all(alike)
    }

    /// Makes sure that nothing in it can make the arithmetic panic.
    pub fn check(&self) -> Result<(), String> {
        self.config.check()?;
        if self.listings.len() != self.parts().count() {
            return Err("it does not list each of its parts".into());
        }
        for (part, Listing { encodings, bytes, hashes }) in self.parts().zip(&self.listings) {
            let stored = self.tensors(part).map(|(tensor, encoding)| encoding.stored_bytes(&tensor));
            let rest = stored.sum::<Option<usize>>().and_then(|stored| bytes.checked_sub(stored as u64));
            let most_rest = if part == Part::Ends { MOST_TEXT_BYTES } else { 0 };
            if encodings.len() != part.tensors(&self.config).len()
                || rest.is_none_or(|rest| rest > most_rest)
                || bytes.div_ceil(CHUNK_BYTES as u64) != hashes.len() as u64
            {
                return Err(format!("its list of {part} does not fit its shape"));
            }
        }
        Ok(())
    }
}

impl Part {
    /// Its index among [`Manifest::parts`].
    pub(super) fn place(self) -> usize {
        match self {
            Part::Embedding => 0,
            Part::Ends => 1,
            Part::Block(index) => 2 + usize::from(index),
        }
    }

    pub(super) fn tensors(self, config: &Config) -> Vec<Tensor> {
        match self {
            Part::Embedding => config.embedding_tensors(),
            Part::Ends => config.head_tensors(),
            Part::Block(index) => config.layer_tensors(index),
        }
    }
}

impl Chunk {
    /// Where it starts in its part.
    pub(super) fn offset(self) -> u64 {
        u64::from(self.index) * CHUNK_BYTES as u64
    }
}
