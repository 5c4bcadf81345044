//! Drives blocks by hand, as a peer does.

use relay_model::{Block, Cache, Kernels, Lane, Model};

pub fn open(name: &str, kernels: Kernels) -> Model {
    Model::open_with(&name.parse().unwrap(), kernels).unwrap()
}

pub fn embed(model: &Model, tokens: &[u32]) -> Vec<f32> {
    model.embed_all(tokens.iter().copied())
}

/// Passes a whole session through every block, in one call each.
pub fn forward(model: &Model, mut rows: Vec<f32>) -> Vec<f32> {
    for index in 0..model.info().blocks {
        let block = model.load_block(index).unwrap();
        rows = pass(&block, &mut block.new_cache(), &rows);
    }
    rows
}

/// The outputs for `rows`.
pub fn pass(block: &Block, cache: &mut Cache, rows: &[f32]) -> Vec<f32> {
    let mut rows = rows.to_vec();
    block.forward(&mut [Lane { cache, rows: &mut rows }]);
    rows
}

/// The same in place, for a block whose outputs have the shape of its inputs.
#[allow(dead_code, reason = "not every test binary needs it")]
pub fn step(block: &Block, cache: &mut Cache, rows: &mut [f32]) {
    rows.copy_from_slice(&pass(block, cache, rows));
}
