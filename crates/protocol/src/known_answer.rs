//! The known-answer test: the fixed input that each block is given, and the right answer to it.

use relay_model::{Lane, Model, ModelError, question};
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
    let (weights, width) = (model.load_block(block)?, model.info().width);
    let mut rows = input(block, width);
    if block == 0 {
        let tokens = std::mem::replace(&mut rows, Floats::from_elem(0.0, POSITIONS as usize * width));
        tokens.iter().zip(rows.chunks_mut(width)).for_each(|(&token, row)| model.embed(token as u32, row));
    }
    weights.forward(&mut [Lane { cache: &mut weights.new_cache(), rows: &mut rows }]);
    Ok(answer(&rows))
}

/// The first block is given tokens.
pub(crate) fn input(block: u16, width: usize) -> Floats {
    match block {
        0 => (0..POSITIONS).map(|token| token as f32).collect(),
        _ => question(POSITIONS as usize * width).collect(),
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
