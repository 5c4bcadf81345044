//! Root-mean-square normalisation.

use crate::Kernels;
use crate::line::LANES;
use crate::threads::by_rows;
use fearless_simd::{dispatch, f32x16, prelude::*};

impl Kernels {
    /// Scales each row to a root mean square of 1, then by `weights`.
    ///
    /// Lane `l` sums the squares of elements `l`, `l + 16`, … in order. The lanes are then added by halves down
    /// to four, and those as `(0 + 1) + (2 + 3)`.
    pub fn rms_norm(self, weights: &[f32], epsilon: f32, inputs: &[f32], outputs: &mut [f32]) {
        let width = weights.len();
        assert!(width.is_multiple_of(LANES) && inputs.len() == outputs.len());
        by_rows((inputs, width), (outputs, width), |inputs, outputs| {
            dispatch!(self.0, simd => {
                for (input, output) in inputs.chunks_exact(width).zip(outputs.chunks_exact_mut(width)) {
                    let input = input.as_chunks().0;
                    let mut squares = f32x16::splat(simd, 0.0);
                    for vector in input {
                        let vector = f32x16::load_array_ref(simd, vector);
                        squares = vector.mul_add_precise(vector, squares);
                    }
                    let mean = squares.reduce_sum() / width as f32 + epsilon;
                    // Squares that overflow would make a row of zeros, which looks sound.
                    let scale = if mean < f32::INFINITY { 1.0 / mean.sqrt() } else { f32::NAN };
                    let pairs = input.iter().zip(weights.as_chunks().0);
                    for ((vector, weight), output) in pairs.zip(output.as_chunks_mut().0) {
                        let scaled = f32x16::load_array_ref(simd, vector) * scale;
                        (scaled * f32x16::load_array_ref(simd, weight)).store_array(output);
                    }
                }
            })
        })
    }
}
