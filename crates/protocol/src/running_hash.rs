//! The hash that chains a log's rows.

use std::fmt;

use relay_model::ModelInfo;
use serde::{Deserialize, Serialize};

/// Stands for all the rows of one boundary up to some position. It is BLAKE3 cut to 128 bits: verified tokens rest on nobody's finding
/// other rows with the same hash, and a common prompt's rows are known long beforehand.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(from = "[u8; 16]", into = "[u8; 16]")]
pub struct RunningHash(pub u128);

impl RunningHash {
    /// Stands where there is no hash: as the prefix of a token, and in a marker.
    pub const ZERO: RunningHash = RunningHash(0);

    /// That of a log with no rows yet.
    pub fn first(model: &ModelInfo, boundary: u16) -> RunningHash {
        RunningHash(model.id.into()).then(RunningHash(boundary.into()), &[])
    }

    /// That after one more `row`, which was computed from the tokens whose running hash is `prefix`.
    pub fn then(self, prefix: RunningHash, row: &[f32]) -> RunningHash {
        let key: [u8; 32] = bytemuck::cast([self, prefix].map(<[u8; 16]>::from));
        let hash = blake3::keyed_hash(&key, bytemuck::cast_slice(row));
        bytemuck::cast::<_, [[u8; 16]; 2]>(*hash.as_bytes())[0].into()
    }
}

impl From<[u8; 16]> for RunningHash {
    fn from(bytes: [u8; 16]) -> RunningHash {
        RunningHash(u128::from_le_bytes(bytes))
    }
}

impl From<RunningHash> for [u8; 16] {
    fn from(hash: RunningHash) -> [u8; 16] {
        hash.0.to_le_bytes()
    }
}

impl fmt::Debug for RunningHash {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:032x}", self.0)
    }
}
