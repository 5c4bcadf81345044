//! Linear layers of any size and format.

mod format;
mod group;
mod slab;

pub use format::Format;

use crate::{Kernels, Matrix};
use fearless_simd::dispatch;
use group::{GROUP, Group};
use rayon::prelude::*;
use slab::{SLAB, Slab};

/// Less than this is not worth handing to another thread: it takes a few microseconds to read.
const LEAST_SHARE_BYTES: usize = 64 << 10;

/// A linear layer's weights.
#[derive(Debug)]
pub struct Linear(Weights);

#[derive(Debug)]
enum Weights {
    /// For layers so small that a step takes microseconds: no thread and no allocation.
    Small(Matrix),
    Slabs {
        inputs: usize,
        outputs: usize,
        slabs: Vec<Slab>,
    },
}

/// The stored rows of one tensor: an output each.
#[derive(Debug)]
pub struct Rows<'a> {
    /// How they are stored.
    pub format: Format,
    /// Each of [`Format::row_bytes`].
    pub rows: Vec<&'a [u8]>,
}

impl From<Matrix> for Linear {
    fn from(matrix: Matrix) -> Linear {
        Linear(Weights::Small(matrix))
    }
}

impl Linear {
    /// Packs tensors that take the same inputs, so that their outputs follow each other.
    pub fn new(tensors: &[Rows<'_>], inputs: usize) -> Linear {
        let mut slabs = Vec::new();
        for Rows { format, rows } in tensors {
            assert!(rows.iter().all(|row| Some(row.len()) == format.row_bytes(inputs)), "rows are whole");
            slabs.par_extend(rows.par_chunks(SLAB).map(|rows| Slab::new(*format, rows, inputs)));
        }
        Linear(Weights::Slabs { inputs, outputs: slabs.iter().map(|slab: &Slab| slab.outputs).sum(), slabs })
    }

    /// The width of a product's row.
    #[inline]
    pub fn outputs(&self) -> usize {
        match &self.0 {
            Weights::Small(matrix) => matrix.outputs(),
            Weights::Slabs { outputs, .. } => *outputs,
        }
    }

    /// Writes the weights of one output, which must be of the first tensor.
    pub fn row(&self, output: usize, weights: &mut [f32]) {
        match &self.0 {
            Weights::Small(matrix) => matrix.row(output, weights),
            Weights::Slabs { slabs, .. } => slabs[output / SLAB].row(output % SLAB, weights),
        }
    }
}

impl Kernels {
    /// Multiplies `inputs[rows][layer inputs]` into `outputs[rows][layer outputs]`, on rayon's threads.
    ///
    /// With floats for weights, the sums are those of [`matmul`](Self::matmul). With codes, each 32 inputs
    /// are rounded to 16-bit integers and summed exactly, and these sums are then scaled and added in order.
    /// No sum is ever split between threads.
    #[inline]
    pub fn linear(self, layer: &Linear, inputs: &[f32], outputs: &mut [f32]) {
        match &layer.0 {
            Weights::Small(matrix) => self.matmul(matrix, inputs, outputs),
            Weights::Slabs { inputs: depth, outputs: width, slabs } => {
                assert_eq!(inputs.len() * width, outputs.len() * depth);
                self.by_slabs(slabs, *width, inputs, outputs);
            }
        }
    }

    fn by_slabs(self, slabs: &[Slab], width: usize, inputs: &[f32], outputs: &mut [f32]) {
        let rows @ 1.. = outputs.len() / width else { return };
        let mut groups = vec![Group::default(); inputs.len() / GROUP];
        dispatch!(self.0, _simd => {
            for (group, floats) in groups.iter_mut().zip(inputs.as_chunks().0) {
                group.set(floats);
            }
        });

        // [slabs][rows]
        let mut products = vec![[0.0; SLAB]; slabs.len() * rows];
        let shares = slabs.par_iter().zip(products.par_chunks_exact_mut(rows));
        shares
            .with_min_len(LEAST_SHARE_BYTES.div_ceil(slabs[0].bytes() * rows))
            .for_each(|(slab, products)| slab.multiply(self, &groups, products));

        let mut first = 0;
        for (slab, products) in slabs.iter().zip(products.chunks_exact(rows)) {
            for (output, product) in outputs.chunks_exact_mut(width).zip(products) {
                output[first..][..slab.outputs].copy_from_slice(&product[..slab.outputs]);
            }
            first += slab.outputs;
        }
    }
}
