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

/// Whether `name` has the form of [`ModelSpec::Hub`]. It is still a path if a local folder has the owner's name.
fn is_hub_name(name: &str) -> bool {
    let is_word = |word: &str| {
        word.starts_with(char::is_alphanumeric)
            && word.chars().all(|c| c.is_alphanumeric() || "-_.@:".contains(c))
    };
    match name.splitn(3, '/').collect::<Vec<_>>()[..] {
        [owner, repository, ref file @ ..] => {
            is_word(owner)
                && !owner.contains(':')
                && is_word(repository)
                && file.is_empty() != name.ends_with(".gguf")
        }
        _ => false,
    }
}

impl FromStr for ModelSpec {
    type Err = ModelError;

    fn from_str(name: &str) -> Result<Self, ModelError> {
        match name.split_once(':').map(|(origin, blocks)| (origin, blocks.parse())) {
            Some(("seeded", Ok(blocks @ 1..))) => Ok(Self::Seeded(blocks)),
            Some(("hashed", Ok(blocks @ 1..))) => Ok(Self::Hashed(blocks)),
            Some(("ragged", Ok(blocks @ 1..))) => Ok(Self::Ragged(blocks)),
            Some(("http" | "https", _)) => Ok(Self::Url(name.into())),
            Some(("hf", _)) if is_hub_name(&name[3..]) => Ok(Self::Hub(name[3..].into())),
            _ if is_hub_name(name)
                && !name.split('/').next().is_some_and(|owner| Path::new(owner).exists()) =>
            {
                Ok(Self::Hub(name.into()))
            }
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
