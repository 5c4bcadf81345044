//! `swarm.json`: which swarm a node was in, and how it got there.

use std::fs;
use std::net::SocketAddr;
use std::path::{self, PathBuf};

use data_encoding::HEXLOWER;
use relay_model::{ModelInfo, ModelSpec};
use relay_net::SwarmKey;
use serde::{Deserialize, Serialize};

use crate::lan::Lan;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Pin {
    pub model: String,
    /// A checkpoint's hash, which covers all of its weights.
    pub manifest: Option<[u8; 32]>,
    /// The file that `--model` named, which may be the swarm's only copy.
    pub file: Option<PathBuf>,
    /// Or the files on the web that it named. A URL may hold a password.
    pub web: Option<ModelSpec>,
    /// At which those were read, if they are on the Hub.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub commit: Option<String>,
    pub is_private: bool,
    /// It tells one private swarm of a model from another. Earlier releases wrote none.
    pub key_hash: Option<String>,
    /// Whether this folder kept that key as a founder's. `join` does not tell, since a founder may come back by a friend's invitation.
    /// Earlier releases did not say.
    pub is_own_key: Option<bool>,
    /// The hashes of the keys that this folder's founder has replaced, to shut somebody out.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub retired_keys: Vec<String>,
    /// As the user wrote them, so that host names are looked up again. Empty for a founder.
    pub join: Vec<String>,
    /// The nodes that have answered at those of `join` that name none, the latest first.
    #[serde(default)]
    pub answered: Vec<String>,
    /// Where it was dialed, unless it was reached through a relay.
    pub socket: Option<SocketAddr>,
    /// `--listen`, which no fallback replaces. Earlier releases wrote none.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub listen: Option<SocketAddr>,
    /// `--announce`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub announce: Option<SocketAddr>,
    /// The same as the user wrote it, so that a host name is looked up again.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub announce_text: Option<String>,
    /// What it was to do on its local network. Earlier releases did not say.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub lan: Option<Lan>,
}

/// What tells one model from another in the names of files.
#[derive(Clone, PartialEq)]
pub struct Label(pub String);

impl Pin {
    pub fn is_of(&self, model: &ModelInfo) -> bool {
        self.manifest == model.manifest && (self.manifest.is_some() || self.model == model.name)
    }

    pub fn label(&self) -> Label {
        Label::new(&self.model, self.manifest)
    }

    /// Whether its model was read from the place that `spec` names.
    pub fn came_from(&self, spec: &ModelSpec) -> bool {
        match (spec, &self.file, &self.web) {
            (ModelSpec::Path(new), Some(old), _) => {
                path::absolute(new).is_ok_and(|new| new == *old)
                    || fs::canonicalize(new)
                        .is_ok_and(|new| fs::canonicalize(old).is_ok_and(|old| new == old))
            }
            // A signed URL is another at each signing.
            (_, _, Some(old)) => spec.without_secrets() == old.without_secrets(),
            _ => false,
        }
    }

    /// Whether its file is gone, and `model` has that file's name.
    pub fn may_have_moved_to(&self, model: &ModelInfo) -> bool {
        self.model == model.name && self.file.as_ref().is_some_and(|file| !file.exists())
    }
}

impl Label {
    pub fn of(model: &ModelInfo) -> Label {
        Label::new(&model.name, model.manifest)
    }

    /// Whether any model could have this label: a checkpoint's hash, or a test model's kind and depth.
    pub fn is_well_formed(text: &str) -> bool {
        match text.split_once('-') {
            Some((kind, blocks)) => {
                ["seeded", "hashed", "ragged"].contains(&kind) && blocks.parse::<u16>().is_ok()
            }
            None => HEXLOWER.decode(text.as_bytes()).is_ok_and(|hash| hash.len() == 16),
        }
    }

    fn new(name: &str, manifest: Option<[u8; 32]>) -> Label {
        Label(manifest.map_or_else(|| as_file_name(name), |hash| HEXLOWER.encode(&hash[..16])))
    }
}

pub fn key_hash(key: SwarmKey) -> String {
    HEXLOWER.encode(&blake3::derive_key("relay-chain pin", &key.to_bytes())[..8])
}

pub fn as_file_name(text: &str) -> String {
    text.replace(|c: char| !c.is_ascii_alphanumeric(), "-")
}
