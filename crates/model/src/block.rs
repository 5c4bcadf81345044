//! The unit that peers serve.

use crate::{decoder::Layer, hashed::RunningHash};
use relay_kernels::KvCache;
use smallvec::SmallVec;

/// Any model's KV cache can be cut back to a multiple of this many positions.
pub const PAGE_POSITIONS: u32 = 64;

/// One block's weights. It holds no session's state, so sessions and threads may share it.
#[derive(Debug)]
pub struct Block(pub(crate) Weights);

#[derive(Debug)]
pub(crate) enum Weights {
    Decoder(Box<Layer>),
    Hashed { index: u16 },
}

/// What one block remembers of one session.
#[derive(Clone, Debug)]
pub struct Cache(Memory);

#[derive(Clone, Debug)]
enum Memory {
    /// For each key-value head.
    Decoder(SmallVec<[KvCache; 1]>),
    Hashed(RunningHash),
}

/// One session's share of a batch.
#[derive(Debug)]
pub struct Lane<'a> {
    /// The session's cache for this block.
    pub cache: &'a mut Cache,
    /// `[positions][width]`: the inputs that follow those in the cache, replaced by their outputs.
    pub rows: &'a mut [f32],
}

impl Block {
    /// The cache of a session that has not begun.
    pub fn new_cache(&self) -> Cache {
        Cache(match &self.0 {
            Weights::Decoder(layer) => Memory::Decoder(layer.new_caches().collect()),
            Weights::Hashed { index } => Memory::Hashed(RunningHash::new(*index)),
        })
    }

    /// Passes each lane's rows through the block in place, and appends them to the lane's cache.
    /// A lane's outputs do not depend on the other lanes, nor on how its rows were split between calls.
    ///
    /// # Panics
    /// If a lane holds part of a row, or another model's cache. No value of a float panics.
    #[inline]
    pub fn forward(&self, lanes: &mut [Lane<'_>]) {
        match &self.0 {
            Weights::Decoder(layer) => layer.forward(lanes),
            Weights::Hashed { .. } => {
                lanes.iter_mut().for_each(|lane| lane.cache.running_hash().forward(lane.rows))
            }
        }
    }
}

impl Cache {
    /// How many positions it holds, which is also the position of the next row.
    #[inline]
    pub fn positions(&self) -> u32 {
        match &self.0 {
            Memory::Decoder(heads) => heads[0].positions() as u32,
            Memory::Hashed(hash) => hash.positions,
        }
    }

    /// Forgets all from position `positions` on, as if it had never come.
    ///
    /// # Panics
    /// May, if it holds more than that and `positions` is no multiple of [`PAGE_POSITIONS`].
    #[inline]
    pub fn truncate(&mut self, positions: u32) {
        if self.positions() > positions {
            match &mut self.0 {
                Memory::Decoder(heads) => heads.iter_mut().for_each(|head| head.truncate(positions as usize)),
                Memory::Hashed(hash) => hash.truncate(positions),
            }
        }
    }

    /// The KV cache of each key-value head.
    pub(crate) fn kv_heads(&self) -> &[KvCache] {
        let Memory::Decoder(heads) = &self.0 else { panic!("the cache is another model's") };
        heads
    }

    pub(crate) fn kv_heads_mut(&mut self) -> &mut [KvCache] {
        let Memory::Decoder(heads) = &mut self.0 else { panic!("the cache is another model's") };
        heads
    }

    #[inline]
    fn running_hash(&mut self) -> &mut RunningHash {
        let Memory::Hashed(hash) = &mut self.0 else { panic!("the cache is another model's") };
        hash
    }
}
