//! Where a founder's weights lie.

use super::Chunk;
use super::files::{self, Extent};
use super::web::Upload;
use crate::Part;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;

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
    /// Whether a later run would find the files of `part` on this machine's disk.
    pub fn is_in_place(&self, part: Part) -> bool {
        let mut files = Vec::from_iter(self.extents[part.place()].iter().filter_map(|extent| match extent {
            Extent::File { file, .. } => Some(file),
            Extent::Memory(_) => None,
        }));
        files.dedup_by(|one, other| Arc::ptr_eq(one, other));
        files.into_iter().all(|file| file.is_in_place())
    }

    /// The caller must check the chunk's hash.
    pub fn read(&self, chunk: Chunk, bytes: &mut [u8]) -> io::Result<()> {
        self.read_at(chunk.part, chunk.offset(), bytes)
    }

    pub fn read_at(&self, part: Part, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        files::gather(&self.extents[part.place()], Upload::Any, offset, bytes)
    }
}
