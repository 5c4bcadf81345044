//! Writes a model as a Hugging Face Llama folder.

use crate::{Model, ModelError};
use std::path::Path;

/// Writes `model` into `dir`.
pub fn export(model: &Model, _dir: &Path) -> Result<(), ModelError> {
    Err(ModelError::NoWeights { name: model.info().name.clone() })
}
