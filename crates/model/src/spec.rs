//! How a model is named on the command line and between peers.

use crate::ModelError;
use serde::{Deserialize, Serialize};
use std::path::{Path, PathBuf};
use std::{fmt, str::FromStr};

/// Which model to open.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ModelSpec {
    /// `seeded:N`: a small Llama of N blocks, whose weights come from a fixed seed.
    Seeded(u16),
    /// `hashed:N`: N blocks with a running hash in place of attention, for large simulations.
    Hashed(u16),
    /// A `.gguf` file, or a Hugging Face folder.
    Path(PathBuf),
}

impl FromStr for ModelSpec {
    type Err = ModelError;

    fn from_str(name: &str) -> Result<Self, ModelError> {
        match name.split_once(':').map(|(origin, blocks)| (origin, blocks.parse())) {
            Some(("seeded", Ok(blocks @ 1..))) => Ok(Self::Seeded(blocks)),
            Some(("hashed", Ok(blocks @ 1..))) => Ok(Self::Hashed(blocks)),
            _ if name.ends_with(".gguf") || Path::new(name).exists() => Ok(Self::Path(name.into())),
            _ => Err(ModelError::Unknown { name: name.to_owned() }),
        }
    }
}

impl fmt::Display for ModelSpec {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Seeded(blocks) => write!(f, "seeded:{blocks}"),
            Self::Hashed(blocks) => write!(f, "hashed:{blocks}"),
            Self::Path(path) => path.display().fmt(f),
        }
    }
}
