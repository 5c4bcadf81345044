//! What comes before the first layer and after the last.

use super::{Config, Tensor};
use relay_kernels::{Kernels, Matrix};

/// The embedding, the final norm and the head.
#[derive(Debug)]
pub struct Ends {
    pub config: Config,
    kernels: Kernels,
    /// `[vocabulary][width]`
    embedding: Vec<f32>,
    norm: Vec<f32>,
    head: Matrix,
}

impl Ends {
    pub fn load(config: Config, kernels: Kernels, read: impl Fn(Tensor) -> Vec<f32>) -> Self {
        let [embedding, norm, head] = config.end_tensors().map(read);
        Self { config, kernels, embedding, norm, head: Matrix::new(&head, config.width) }
    }

    pub fn embed(&self, token: u32) -> &[f32] {
        &self.embedding[token as usize * self.config.width..][..self.config.width]
    }

    pub fn logits(&self, activation: &[f32]) -> Vec<f32> {
        let mut normed = vec![0.0; self.config.width];
        let mut logits = vec![0.0; self.config.vocabulary];
        self.kernels.rms_norm(&self.norm, self.config.norm_epsilon, activation, &mut normed);
        self.kernels.matmul(&self.head, &normed, &mut logits);
        logits
    }
}
