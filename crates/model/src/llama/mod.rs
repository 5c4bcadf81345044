//! The Llama architecture. It gets its weights by asking for each [`Tensor`], so it does not care
//! whether they come from a seed or from a file.

mod config;
mod ends;
mod layer;
mod rope;

pub use config::{Config, Role, Tensor};
pub use ends::Ends;
pub use layer::Layer;
