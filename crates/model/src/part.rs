//! The pieces in which a model is fetched and loaded.

use serde::{Deserialize, Serialize};
use std::fmt;

/// What a node has either whole or not at all, once it computes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Part {
    /// What a client needs at the two ends of a session: the tokenizer, and the final norm and the head.
    Ends,
    /// One block's weights.
    Block(u16),
    /// The first block's input for each token. Nobody else needs it, unless it is also the head.
    Embedding,
}

impl fmt::Display for Part {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Part::Embedding => write!(f, "the embedding"),
            Part::Ends => write!(f, "the head and tokenizer"),
            Part::Block(index) => write!(f, "block {index}"),
        }
    }
}
