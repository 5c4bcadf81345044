//! The two kinds of checkpoint.

/// Whose names for settings and tensors a checkpoint uses.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Dialect {
    Gguf,
    HuggingFace,
}
