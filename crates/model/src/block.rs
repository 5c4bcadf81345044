//! The unit that peers serve.

use crate::cache::{Cache, Lane, Memory};
use crate::decoder::Layer;
use crate::hashed::{self, RunningHash};

/// One block's weights. It holds no session's state, so sessions and threads may share it.
#[derive(Debug)]
pub struct Block(pub(crate) Weights);

#[derive(Debug)]
pub(crate) enum Weights {
    Decoder(Box<Layer>),
    Hashed { index: u16 },
}

impl Block {
    /// The cache of a session that has not begun.
    pub fn new_cache(&self) -> Cache {
        let memory = match &self.0 {
            Weights::Decoder(layer) => layer.new_memory(),
            Weights::Hashed { index } => Memory::Hashed(RunningHash::new(*index)),
        };
        Cache::new(memory)
    }

    /// Its weights, if they are those of a [narrow](Layer::is_narrow) decoder.
    pub(crate) fn narrow_layer(&self) -> Option<&Layer> {
        let Weights::Decoder(layer) = &self.0 else { return None };
        layer.is_narrow().then_some(layer)
    }

    /// Passes each lane's rows through the block in place, and appends them to the lane's cache.
    /// A lane's outputs do not depend on the other lanes, nor on how its rows were split between calls.
    ///
    /// From a session's first row that is not finite, or that overflows on its way, all its outputs are NaN.
    ///
    /// # Panics
    /// If a lane holds part of a row, or another model's cache. No value of a float panics.
    #[inline]
    pub fn forward(&self, lanes: &mut [Lane<'_>]) {
        let width = match &self.0 {
            Weights::Decoder(layer) => {
                layer.forward(lanes);
                layer.width
            }
            Weights::Hashed { .. } => {
                lanes.iter_mut().for_each(|lane| lane.cache.running_hash().forward(lane.rows));
                hashed::WIDTH
            }
        };
        lanes.iter_mut().for_each(|lane| lane.spread_nan(width));
    }
}
