//! The exponential, and what is built directly on it.

use crate::Kernels;
use crate::line::LANES;
use crate::threads::by_rows;
use fearless_simd::{dispatch, f32x16, prelude::*};
use std::f32::consts::LOG2_E;

/// Beside a softmax's largest term, 1, anything under 2⁻⁶⁴ is nothing. Stopping there keeps products
/// clear of subnormals, on which some CPUs crawl.
pub const LEAST_EXPONENT: f32 = -64.0;
const GREATEST_EXPONENT: f32 = 127.0;

impl Kernels {
    /// Replaces each value, which must be at most 88, with its exponential, or 2⁻⁶⁴ if that is more.
    pub fn exp(self, values: &mut [f32]) {
        dispatch!(self.0, simd => {
            let (vectors, rest) = values.as_chunks_mut::<LANES>();
            for vector in vectors {
                exp2(f32x16::load_array_ref(simd, vector) * LOG2_E).store_array(vector);
            }
            for value in rest {
                *value = exp2(f32x16::splat(simd, *value) * LOG2_E)[0];
            }
        })
    }

    /// `outputs[row] = silu(gate) * up`, where `inputs` is `[rows][gate, up][width]`.
    pub fn swiglu(self, width: usize, inputs: &[f32], outputs: &mut [f32]) {
        assert!(width.is_multiple_of(LANES) && inputs.len() == 2 * outputs.len());
        by_rows((inputs, 2 * width), (outputs, width), |inputs, outputs| {
            dispatch!(self.0, simd => {
                for (input, output) in inputs.chunks_exact(2 * width).zip(outputs.chunks_exact_mut(width)) {
                    let (gate, up) = input.split_at(width);
                    let pairs = gate.as_chunks().0.iter().zip(up.as_chunks().0);
                    for ((gate, up), output) in pairs.zip(output.as_chunks_mut().0) {
                        let gate = f32x16::load_array_ref(simd, gate);
                        let exponent = (gate * -LOG2_E).min(GREATEST_EXPONENT);
                        (gate / (exp2(exponent) + 1.0) * f32x16::load_array_ref(simd, up)).store_array(output);
                    }
                }
            })
        })
    }
}

/// 2ˣ for x up to `GREATEST_EXPONENT`, within 3 parts in 10⁷.
#[inline(always)]
pub fn exp2<S: Simd>(x: f32x16<S>) -> f32x16<S> {
    /// Adding this rounds to an integer, and leaves it, biased as an exponent, in the lowest bits.
    const ROUNDER: f32 = (3 << 22) as f32 + 127.0;
    /// A minimax fit of 2ˣ on [-½, ½], highest power first.
    #[expect(clippy::approx_constant, reason = "the fit is best a little off ln 2")]
    const POLYNOMIAL: [f32; 6] = [1.326_472_7e-3, 9.671_513e-3, 5.550_733_6e-2, 0.240_222_42, 0.693_147, 1.0];

    let x = x.max(LEAST_EXPONENT);
    let whole = x + ROUNDER;
    let fraction = x - (whole - ROUNDER);
    let mut power = f32x16::splat(x.simd, POLYNOMIAL[0]);
    for &coefficient in &POLYNOMIAL[1..] {
        power = power.mul_add_precise(fraction, coefficient);
    }
    power * f32x16::from_bits(whole.to_bits() << 23)
}
