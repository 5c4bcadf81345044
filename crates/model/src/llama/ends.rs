//! What comes before the first layer and after the last.

use super::{Config, Source};
use relay_kernels::{Kernels, Linear};

/// The embedding, the final norm and the head.
#[derive(Debug)]
pub struct Ends {
    pub config: Config,
    kernels: Kernels,
    /// A row for each token.
    embedding: Linear,
    norm: Vec<f32>,
    /// `None` if it is the embedding.
    head: Option<Linear>,
}

impl Ends {
    pub fn load(config: Config, kernels: Kernels, source: &impl Source) -> Self {
        let [embedding, norm, head] = config.end_tensors();
        Self {
            config,
            kernels,
            embedding: source.linear(&[embedding]),
            norm: source.vector(norm),
            head: source.has(&head).then(|| source.linear(&[head])),
        }
    }

    pub fn embed(&self, token: u32, out: &mut [f32]) {
        assert_eq!(out.len(), self.config.width);
        self.embedding.row(token as usize, out);
    }

    pub fn final_norm(&self, activations: &[f32]) -> Vec<f32> {
        let mut normed = vec![0.0; activations.len()];
        self.kernels.rms_norm(&self.norm, self.config.norm_epsilon, activations, &mut normed);
        normed
    }

    pub fn logits(&self, activations: &[f32]) -> Vec<f32> {
        let mut logits = vec![0.0; activations.len() / self.config.width * self.config.vocabulary];
        let head = self.head.as_ref().unwrap_or(&self.embedding);
        self.kernels.linear(head, &self.final_norm(activations), &mut logits);
        logits
    }
}
