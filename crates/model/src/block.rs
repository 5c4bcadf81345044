//! The unit that peers serve.

use crate::hashed::{self, RunningHash};

/// One block's weights. It holds no session's state, so sessions and threads may share it.
#[derive(Debug)]
pub struct Block {
    pub(crate) index: u16,
}

/// What one block remembers of one session.
#[derive(Clone, Debug)]
pub struct Cache {
    positions: u32,
    hash: RunningHash,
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
        Cache { positions: 0, hash: RunningHash::new(self.index) }
    }

    /// Passes each lane's rows through the block in place, and appends them to the lane's cache.
    #[inline]
    pub fn forward(&self, lanes: &mut [Lane<'_>]) {
        for lane in lanes {
            lane.cache.hash.forward(lane.rows);
            lane.cache.positions += (lane.rows.len() / hashed::WIDTH) as u32;
        }
    }
}

impl Cache {
    /// How many positions it holds, which is also the position of the next row.
    pub fn positions(&self) -> u32 {
        self.positions
    }
}
