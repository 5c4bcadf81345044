//! Where a founder's weights lie.

use super::Chunk;
use super::files::{self, Extent};
use super::web::Upload;
use std::io;
use std::path::PathBuf;

/// The files that a checkpoint came in.
#[derive(Debug)]
pub struct Origin {
    /// As the user named them, less any secret in a URL.
    pub path: PathBuf,
    pub is_remote: bool,
    /// Of a repository on the Hub.
    pub commit: Option<String>,
    /// For each part.
    pub extents: Vec<Vec<Extent>>,
}

impl Origin {
    /// The caller must check the chunk's hash.
    pub fn read(&self, chunk: Chunk, bytes: &mut [u8]) -> io::Result<()> {
        files::gather(&self.extents[chunk.part.place()], Upload::Any, chunk.offset(), bytes)
    }
}
