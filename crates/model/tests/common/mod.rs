//! Drives blocks by hand, as a peer does.

use relay_model::{Block, Cache, Kernels, Lane, Model};

pub fn open(name: &str, kernels: Kernels) -> Model {
    Model::open_with(&name.parse().unwrap(), kernels).unwrap()
}

pub fn embed(model: &Model, tokens: &[u32]) -> Vec<f32> {
    let width = model.info().width;
    let mut rows = vec![0.0; tokens.len() * width];
    for (&token, row) in tokens.iter().zip(rows.chunks_exact_mut(width)) {
        model.embed(token, row);
    }
    rows
}

/// Passes a whole session through every block, in one call each.
pub fn forward(model: &Model, mut rows: Vec<f32>) -> Vec<f32> {
    for index in 0..model.info().blocks {
        let block = model.load_block(index).unwrap();
        step(&block, &mut block.new_cache(), &mut rows);
    }
    rows
}

pub fn step(block: &Block, cache: &mut Cache, rows: &mut [f32]) {
    block.forward(&mut [Lane { cache, rows }]);
}
