//! A session's fingerprint.

use serde::{Deserialize, Serialize};
use std::fmt;
use xxhash_rust::xxh3::xxh3_64_with_seed;

const _: () = assert!(cfg!(target_endian = "little"), "floats are hashed and stored as they lie in memory");

/// A running hash of the last block's output bits. Tokens often survive a damaged cache; this does not.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Digest(u64);

impl Digest {
    /// Call once for each delivered token, with the activation that it was sampled from.
    pub fn update(&mut self, activation: &[f32]) {
        self.0 = xxh3_64_with_seed(bytemuck::cast_slice(activation), self.0);
    }
}

impl fmt::Display for Digest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}
