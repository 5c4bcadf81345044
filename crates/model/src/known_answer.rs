//! Sums whose answers are known, for a machine to pass before it serves.
//!
//! Weights are checked by their hashes as they are read. This checks what hashes cannot: that this build, on this
//! CPU and with its present rounding, makes the same bits of them as everybody else.

use crate::decoder::Layer;
use crate::seeded::{self, Seeded};
use crate::{Block, Digest, Kernels, Lane, ModelError, block::Weights, random};
use relay_kernels::{Format, KvFormat, Linear, Precision, Rows};

const LAYER_ANSWER: &str = "a025c805d85780b3";
const HALF_LAYER_ANSWER: &str = "a5650c573eb5be31";
const INTEGER_LAYER_ANSWER: &str = "c6e0f36a499e1d69";
const FORMATS_ANSWER: &str = "5f5210095dd401a1";
/// More than a page of the cache.
const POSITIONS: usize = 80;
/// A row that every format can store, and more than one slab of them.
const INPUTS: usize = 256;
const OUTPUTS: usize = 80;

/// Passes rows through a whole layer and, for a model that is read from files, through every format of weights.
pub(crate) fn check(kernels: Kernels, has_files: bool) -> Result<(), ModelError> {
    expect("a decoder layer", layer(kernels, Precision::Full.into()), LAYER_ANSWER)?;
    expect("a decoder layer in 16 bits", layer(kernels, Precision::Half.into()), HALF_LAYER_ANSWER)?;
    expect("attention in integers", layer(kernels, KvFormat::Integers), INTEGER_LAYER_ANSWER)?;
    // These start threads, which a seeded model has no other use for.
    if has_files { expect("stored weights", formats(kernels), FORMATS_ANSWER) } else { Ok(()) }
}

/// The same `count` values between -1 and 1 on every machine: an input that owes nothing to any session.
pub fn question(count: usize) -> impl Iterator<Item = f32> {
    (0..count as u64).map(|index| (2.0 * random::unit(3, index) - 1.0) as f32)
}

fn expect(sum: &'static str, outputs: Vec<f32>, known: &'static str) -> Result<(), ModelError> {
    let mut digest = Digest::default();
    digest.update(&outputs);
    if digest.to_string() == known { Ok(()) } else { Err(ModelError::WrongArithmetic { sum, digest, known }) }
}

fn layer(kernels: Kernels, format: KvFormat) -> Vec<f32> {
    let config = seeded::config(1);
    let block = Block(Weights::Decoder(Box::new(Layer::load(
        &config,
        kernels,
        format,
        0,
        &Seeded::block(&config, 0),
    ))));
    let mut rows: Vec<f32> = question(POSITIONS * config.width).collect();
    block.forward(&mut [Lane { cache: &mut block.new_cache(), rows: &mut rows }]);
    rows
}

fn formats(kernels: Kernels) -> Vec<f32> {
    let inputs: Vec<f32> = question(3 * INPUTS).collect();
    let product = |format: Format| {
        let row_bytes = format.row_bytes(INPUTS).expect("every format stores such a row");
        // With the top bit of its exponent clear, any float is finite. MXFP4's exponent is a whole byte.
        let mask = if format == Format::MXFP4 { 0x7f } else { 0xbf };
        let bytes: Vec<u8> =
            (0..OUTPUTS * row_bytes).map(|at| random::bits(4, at as u64) as u8 & mask).collect();
        let layer = Linear::new(&[Rows { format, rows: bytes.chunks(row_bytes).collect() }], INPUTS);
        // Two of the three rows go together, and the last by a path of its own.
        let mut outputs = vec![0.0; 3 * OUTPUTS];
        for (inputs, outputs) in inputs.chunks(2 * INPUTS).zip(outputs.chunks_mut(2 * OUTPUTS)) {
            kernels.linear(&layer, inputs, outputs);
        }
        outputs
    };
    Format::ALL.into_iter().flat_map(product).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_instruction_set_passes() {
        Kernels::available().into_iter().for_each(|kernels| check(kernels, true).unwrap());
    }
}
