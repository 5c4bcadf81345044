//! How a model is named on the command line and between peers.

use crate::ModelError;
use crate::hub_name::HubName;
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
    /// The same, on a web server that takes range requests.
    Url(String),
    /// `OWNER/REPOSITORY` on the Hugging Face Hub, perhaps with `@REVISION`, and then perhaps with `/FILE.gguf` or
    /// `:QUANTISATION`. `HF_ENDPOINT` names another server, and `HF_TOKEN` is sent if it is set.
    Hub(String),
    /// `ragged:N`: the same as `hashed:N`, with rows whose shape differs from boundary to boundary.
    Ragged(u16),
}

impl ModelSpec {
    /// Whether its files are read over HTTP.
    pub fn is_remote(&self) -> bool {
        matches!(self, Self::Url(_) | Self::Hub(_))
    }

    /// How it is written, less a URL's password and query.
    pub fn without_secrets(&self) -> String {
        match self {
            Self::Url(url) => crate::checkpoint::without_secrets(url),
            _ => self.to_string(),
        }
    }
}

/// The [`ModelSpec::Hub`] that `name` is, bare or as the Hub's client, llama.cpp or Ollama write it. It is still a path if a local
/// folder has the name of its first part.
fn on_hub(name: &str) -> Option<ModelSpec> {
    let is_local = name.split('/').next().is_some_and(|first| Path::new(first).exists());
    let starts = ["hf://", "hf:", "hf.co/", "huggingface.co/", ""];
    let rest = starts.into_iter().find_map(|start| name.strip_prefix(start)).filter(|_| !is_local)?;
    HubName::parse(rest).map(|_| ModelSpec::Hub(rest.into()))
}

impl FromStr for ModelSpec {
    type Err = ModelError;

    fn from_str(name: &str) -> Result<Self, ModelError> {
        match name.split_once(':').map(|(origin, blocks)| (origin, blocks.parse())) {
            Some(("seeded", Ok(blocks @ 1..))) => Ok(Self::Seeded(blocks)),
            Some(("hashed", Ok(blocks @ 1..))) => Ok(Self::Hashed(blocks)),
            Some(("ragged", Ok(blocks @ 1..))) => Ok(Self::Ragged(blocks)),
            Some(("http" | "https", _)) => Ok(Self::Url(name.into())),
            _ if let Some(spec) = on_hub(name) => Ok(spec),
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
            Self::Ragged(blocks) => write!(f, "ragged:{blocks}"),
            Self::Path(path) => path.display().fmt(f),
            Self::Url(url) => url.fmt(f),
            Self::Hub(name) => write!(f, "hf:{name}"),
        }
    }
}
