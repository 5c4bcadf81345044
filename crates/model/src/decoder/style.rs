//! What few families change, for the whole model.
//!
//! A config's bytes are part of its checkpoint's identity. So these enums begin with the two cases that `false` and `true` are
//! stored as, and grow only at their ends.

use super::{Activation, Rope, StreamsConfig};
use serde::{Deserialize, Serialize};

/// The default is Llama's.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Style {
    pub ends: Ends,
    pub updates: Updates,
    pub norms_lack_one: NormsLackOne,
    /// Of dense networks.
    pub activation: Activation,
    /// For the blocks that have a sliding window.
    pub window_rope: Option<Rope>,
}

/// What is done to embeddings, and to logits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Ends {
    #[default]
    Plain,
    /// Embeddings are multiplied by the root of the width.
    Scaled,
    ScaledAndCapped(LogitCap),
    /// Embeddings pass a norm without weights.
    NormedAndCapped(LogitCap),
    /// The head has no norm.
    Unnormed,
}

/// Each logit becomes `limit * tanh(gain * logit / limit)`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LogitCap {
    pub gain: f32,
    pub limit: f32,
}

/// How the outputs of attention and of the network join the residual stream.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Updates {
    #[default]
    Plain,
    /// Each passes a norm first.
    Normed,
    /// The same, and the block then multiplies the whole stream by a learnt number.
    NormedAndScaled,
    /// As `Normed`, but these norms have an epsilon of their own.
    NormedWith(f32),
    /// There are several streams.
    Streams(Box<StreamsConfig>),
}

/// Which norms' weights are stored less 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum NormsLackOne {
    #[default]
    None,
    All,
    InBlocks,
}

impl NormsLackOne {
    /// Whether that holds for the vector with this stem.
    pub fn includes(self, stem: &str) -> bool {
        // The norm within a recurrent part is stored whole in every model.
        let is_norm = stem.ends_with("norm") && stem != "ssm_norm";
        match self {
            NormsLackOne::None => false,
            NormsLackOne::All => is_norm,
            NormsLackOne::InBlocks => is_norm && stem != "output_norm",
        }
    }
}
