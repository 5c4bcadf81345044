//! The Llama architecture. It asks a [`Source`] for each [`Tensor`], so it does not care whether its
//! weights come from a seed or from a file.

mod config;
mod ends;
mod layer;
mod rope;

pub use config::{Config, Role, Tensor};
pub use ends::Ends;
pub use layer::Layer;
pub use rope::Rope;

use relay_kernels::Linear;

/// Where weights come from.
pub trait Source {
    /// Only the head may be absent.
    fn has(&self, tensor: &Tensor) -> bool;

    fn vector(&self, tensor: Tensor) -> Vec<f32>;

    /// One layer, whose outputs are those of each tensor in turn.
    fn linear(&self, tensors: &[Tensor]) -> Linear;

    /// What the frequency of one of RoPE's pairs is divided by.
    fn rope_divisor(&self, pair: usize) -> f32;
}
