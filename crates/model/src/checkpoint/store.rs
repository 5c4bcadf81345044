//! The chunks that this machine has fetched.

use super::{Chunk, Part};
use positioned_io::{ReadAt, WriteAt};
use std::fs::{self, File, OpenOptions};
use std::io;
use std::path::{Path, PathBuf};

/// A folder with a file for each part, with holes where chunks have yet to come. The hashes alone say which have,
/// so a crash at any moment leaves nothing to mend, and processes may share the folder.
#[derive(Debug)]
pub struct Store(PathBuf);

impl Store {
    /// The store, among others in `dir`, of the checkpoint whose manifest has this hash.
    pub fn new(dir: &Path, hash: [u8; 32]) -> Store {
        Store(dir.join(&blake3::Hash::from(hash).to_hex()[..16]))
    }

    pub fn path(&self, part: Part) -> PathBuf {
        self.0.join(match part {
            Part::Embedding => "embedding".into(),
            Part::Ends => "ends".into(),
            Part::Block(index) => format!("block-{index}"),
        })
    }

    pub fn read(&self, chunk: Chunk, bytes: &mut [u8]) -> io::Result<()> {
        File::open(self.path(chunk.part))?.read_exact_at(chunk.offset(), bytes)
    }

    pub fn write(&self, chunk: Chunk, bytes: &[u8]) -> io::Result<()> {
        fs::create_dir_all(&self.0)?;
        let mut file =
            OpenOptions::new().write(true).create(true).truncate(false).open(self.path(chunk.part))?;
        file.write_all_at(chunk.offset(), bytes)
    }
}
