//! The known-answer test: the fixed input that each block is given, and the right answer to it.

use relay_model::{Lane, Model, ModelError, ModelInfo, question};
use xxhash_rust::xxh3::xxh3_64;

use crate::Floats;

/// The second position attends to the first, so every weight of a dense block has a part in the answer.
pub(crate) const POSITIONS: u32 = 2;

/// Where a client gets right answers from, to decide between holders that differ.
pub trait AnswerKey: Send + Sync {
    /// A block's [`true_answer`], if it is at hand. This must not block. It may set about getting the answer, and is then asked again.
    fn answer(&self, block: u16) -> Option<u64>;
}

/// What a sound holder of a block answers. It loads the block, and so checks the weights by their hashes.
pub fn true_answer(model: &Model, block: u16) -> Result<u64, ModelError> {
    let (weights, input) = (model.load_block(block)?, input(model.info(), block));
    let mut rows =
        if block == 0 { model.embed_all(input.iter().map(|&token| token as u32)) } else { input.into_vec() };
    weights.forward(&mut [Lane { cache: &mut weights.new_cache(), rows: &mut rows }]);
    weights.check().map(|()| answer(&rows))
}

/// The first block is given tokens.
pub(crate) fn input(model: &ModelInfo, block: u16) -> Floats {
    match block {
        0 => (0..POSITIONS).map(|token| token as f32).collect(),
        _ => model.row(block).rows(POSITIONS as usize, question(usize::MAX)).into(),
    }
}

pub(crate) fn answer(outputs: &[f32]) -> u64 {
    xxh3_64(bytemuck::cast_slice(outputs))
}

/// For a model whose blocks come from a seed, and load at once.
impl AnswerKey for Model {
    fn answer(&self, block: u16) -> Option<u64> {
        self.checkpoint().is_none().then(|| true_answer(self, block).ok())?
    }
}
