//! The two smallest parts: a matrix with its bias, and a norm.

use super::{Source, add, first};
use relay_kernels::{Kernels, Linear, ReadAhead};

/// A linear layer, with a bias for each output or none.
#[derive(Debug)]
pub struct Affine {
    linear: Linear,
    inputs: usize,
    bias: Vec<f32>,
}

impl Affine {
    pub fn new(linear: Linear, inputs: usize, bias: Vec<f32>) -> Affine {
        assert!(bias.is_empty() || bias.len() == linear.outputs(), "all outputs have a bias, or none");
        Affine { linear, inputs, bias }
    }

    /// Joins matrices that take the same inputs, so that their outputs follow each other.
    pub fn load(source: &dyn Source, stems: &[&str], inputs: usize) -> Affine {
        Affine::new(source.linear(stems), inputs, stems.iter().flat_map(|stem| source.bias(stem)).collect())
    }

    #[inline]
    pub fn announce(&self, ahead: &mut ReadAhead) {
        self.linear.announce(ahead);
    }

    pub fn parts(&self) -> (&Linear, &[f32]) {
        (&self.linear, &self.bias)
    }

    pub fn outputs(&self) -> usize {
        self.linear.outputs()
    }

    /// From `[rows][inputs]` to `[rows][outputs]`, which is written at the start of `buffer`.
    #[inline]
    pub fn apply<'a>(&self, kernels: Kernels, rows: &[f32], buffer: &'a mut Vec<f32>) -> &'a mut [f32] {
        let product = first(buffer, rows.len() / self.inputs * self.outputs());
        kernels.linear(&self.linear, rows, product);
        if !self.bias.is_empty() {
            product.chunks_exact_mut(self.bias.len()).for_each(|row| add(row, &self.bias));
        }
        product
    }
}

/// RMSNorm.
#[derive(Debug)]
pub struct Norm {
    pub weights: Vec<f32>,
    epsilon: f32,
}

impl Norm {
    pub fn new(weights: Vec<f32>, epsilon: f32) -> Norm {
        Norm { weights, epsilon }
    }

    /// For rows of `width`, with nothing learnt.
    pub fn weightless(width: usize, epsilon: f32) -> Norm {
        Norm::new(vec![1.0; width], epsilon)
    }

    pub fn load(source: &dyn Source, stem: &str, epsilon: f32) -> Norm {
        Norm::new(source.vector(stem), epsilon)
    }

    /// Normalises each row of `rows`, into the start of `buffer`.
    #[inline]
    pub fn apply<'a>(&self, kernels: Kernels, rows: &[f32], buffer: &'a mut Vec<f32>) -> &'a [f32] {
        let normed = first(buffer, rows.len());
        kernels.rms_norm(&self.weights, self.epsilon, rows, normed);
        normed
    }
}
