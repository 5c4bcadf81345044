//! The unit that peers serve.

use crate::cache::{Cache, Lane, Memory};
use crate::decoder::Layer;
use crate::hashed::{self, RunningHash};
use crate::{ModelError, RowShape};

/// One block's weights. It holds no session's state, so sessions and threads may share it.
#[derive(Debug)]
pub struct Block(pub(crate) Weights);

#[derive(Debug)]
pub(crate) enum Weights {
    Decoder(Box<Layer>),
    Hashed {
        index: u16,
    },
    /// Hashed too, with the shapes of its inputs and of its outputs.
    Ragged {
        index: u16,
        shapes: [RowShape; 2],
    },
}

impl Block {
    /// The cache of a session that has not begun.
    pub fn new_cache(&self) -> Cache {
        match &self.0 {
            Weights::Decoder(layer) => layer.new_cache(),
            Weights::Hashed { index } | Weights::Ragged { index, .. } => {
                Cache::new(Memory::Hashed(RunningHash::new(*index)))
            }
        }
    }

    /// Fails once weights that stay on disk, as Qwen4's table of n-grams does, could not be read. The rows that needed them were NaN.
    #[inline]
    pub fn check(&self) -> Result<(), ModelError> {
        if let Weights::Decoder(layer) = &self.0 { layer.check() } else { Ok(()) }
    }

    /// Its weights, if they are those of a [narrow](Layer::is_narrow) decoder.
    pub(crate) fn narrow_layer(&self) -> Option<&Layer> {
        let Weights::Decoder(layer) = &self.0 else { return None };
        layer.is_narrow().then_some(layer)
    }

    /// Passes each lane's rows through the block, and appends them to the lane's cache.
    /// A lane's outputs do not depend on the other lanes, nor on how its rows were split between calls.
    ///
    /// From a session's first row that is not finite, or that overflows on its way, all its outputs are NaN.
    ///
    /// # Panics
    /// If a lane holds part of a row, or another model's cache. No value of a float panics.
    #[inline]
    pub fn forward(&self, lanes: &mut [Lane<'_>]) {
        let length = match &self.0 {
            Weights::Decoder(layer) => {
                layer.forward(lanes);
                layer.output_length()
            }
            Weights::Hashed { .. } => {
                lanes.iter_mut().for_each(|lane| lane.cache.running_hash().forward(lane.rows));
                hashed::WIDTH
            }
            Weights::Ragged { shapes, .. } => {
                lanes.iter_mut().for_each(|lane| lane.cache.running_hash().reshape(*shapes, lane.rows));
                shapes[1].len()
            }
        };
        lanes.iter_mut().for_each(|lane| lane.spread_nan(length));
    }
}
