//! Rows times a matrix of weights.

use crate::Kernels;
use crate::line::{LANES, Line, is_wide};
use crate::pool::Lines;
use crate::read_ahead::{Cursor, ReadAhead};
use fearless_simd::{dispatch, f32x16, prelude::*};

/// A linear layer's weights, laid out so that a vector's lanes are 16 outputs, never parts of one sum.
#[derive(Debug)]
pub struct Matrix {
    inputs: usize,
    outputs: usize,
    /// `[outputs / 16][inputs]`: one *panel* for each 16 outputs.
    lines: Lines,
}

impl Matrix {
    /// Packs `weights[outputs][inputs]`, where the outputs are a multiple of 16.
    pub fn new(weights: &[f32], inputs: usize) -> Self {
        assert!(weights.len().is_multiple_of(LANES * inputs), "outputs come in panels of {LANES}");
        let line = |index: usize| {
            let (panel, input) = (index / inputs, index % inputs);
            Line(std::array::from_fn(|lane| weights[(panel * LANES + lane) * inputs + input]))
        };
        Self { inputs, outputs: weights.len() / inputs, lines: Lines::from_fn(weights.len() / LANES, line) }
    }

    /// The width of a product's row.
    pub fn outputs(&self) -> usize {
        self.outputs
    }

    #[inline]
    pub(crate) fn announce(&self, ahead: &mut ReadAhead) {
        ahead.push(self.lines.get());
    }

    pub(crate) fn row(&self, output: usize, weights: &mut [f32]) {
        for (weight, line) in weights.iter_mut().zip(&self.lines.get()[output / LANES * self.inputs..]) {
            *weight = line.0[output % LANES];
        }
    }

    /// Computes the outputs of `PANELS` panels from `first` on, for every row.
    #[inline(always)]
    fn stripe<S: Simd, const PANELS: usize>(
        &self,
        simd: S,
        ahead: &mut Cursor<'_>,
        first: usize,
        mut inputs: &[f32],
        mut outputs: &mut [f32],
    ) {
        // Only with 16 lanes to a register do the sums of four rows fit in the registers.
        while is_wide(simd) && inputs.len() >= 4 * self.inputs {
            self.tile::<S, 4, PANELS>(simd, ahead, first, inputs, outputs);
            (inputs, outputs) = (&inputs[4 * self.inputs..], &mut outputs[4 * self.outputs..]);
        }
        if is_wide(simd) && inputs.len() >= 2 * self.inputs {
            self.tile::<S, 2, PANELS>(simd, ahead, first, inputs, outputs);
            (inputs, outputs) = (&inputs[2 * self.inputs..], &mut outputs[2 * self.outputs..]);
        }
        while !inputs.is_empty() {
            self.tile::<S, 1, PANELS>(simd, ahead, first, inputs, outputs);
            (inputs, outputs) = (&inputs[self.inputs..], &mut outputs[self.outputs..]);
        }
    }

    /// Runs `ROWS * PANELS` independent sums side by side, which hides the latency of each.
    #[inline(always)]
    fn tile<S: Simd, const ROWS: usize, const PANELS: usize>(
        &self,
        simd: S,
        ahead: &mut Cursor<'_>,
        first: usize,
        inputs: &[f32],
        outputs: &mut [f32],
    ) {
        let depth = self.inputs;
        let rows: [&[f32]; ROWS] = std::array::from_fn(|row| &inputs[row * depth..][..depth]);
        let panels: [&[Line]; PANELS] =
            std::array::from_fn(|panel| &self.lines.get()[(first + panel) * depth..][..depth]);
        let mut sums = [[f32x16::splat(simd, 0.0); ROWS]; PANELS];
        for input in 0..depth {
            ahead.fetch(simd, PANELS);
            for (panel, sums) in panels.iter().zip(&mut sums) {
                let weights = panel[input].load(simd);
                for (row, sum) in rows.iter().zip(sums) {
                    *sum = weights.mul_add_precise(row[input], *sum);
                }
            }
        }
        for (panel, sums) in sums.iter().enumerate() {
            for (row, sum) in sums.iter().enumerate() {
                sum.store_slice(&mut outputs[row * self.outputs + (first + panel) * LANES..][..LANES]);
            }
        }
    }
}

impl Kernels {
    /// Multiplies `inputs[rows][matrix inputs]` into `outputs[rows][matrix outputs]`.
    ///
    /// Each output is one chain of fused multiply-adds, from zero, over its row's inputs in order.
    /// So the tiling is free to follow the batch and the CPU.
    pub fn matmul(self, matrix: &Matrix, inputs: &[f32], outputs: &mut [f32]) {
        assert_eq!(inputs.len() * matrix.outputs, outputs.len() * matrix.inputs);
        let panels = matrix.outputs / LANES;
        ReadAhead::follow(|ahead| {
            dispatch!(self.0, simd => {
                let ahead = &mut ahead.cursor();
                let mut first = 0;
                while first < panels {
                    match panels - first {
                        1 => matrix.stripe::<_, 1>(simd, ahead, first, inputs, outputs),
                        2 => matrix.stripe::<_, 2>(simd, ahead, first, inputs, outputs),
                        3 => matrix.stripe::<_, 3>(simd, ahead, first, inputs, outputs),
                        _ => matrix.stripe::<_, 4>(simd, ahead, first, inputs, outputs),
                    }
                    first += 4;
                }
            })
        })
    }
}
