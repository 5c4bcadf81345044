//! Where a checkpoint's bytes lie on this machine.

use super::{Chunk, Part};
use std::fs::{self, File, OpenOptions};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

#[derive(Debug)]
pub enum Store {
    /// Scattered over the user's own files.
    Files { path: PathBuf, ends: Vec<Extent>, layers: Vec<Vec<Extent>> },
    /// A file for each part, with holes where chunks have yet to come. The hashes alone say which have,
    /// so a crash at any moment leaves nothing to mend, and processes may share the folder.
    Folder(PathBuf),
}

/// Consecutive bytes of a part.
#[derive(Clone, Debug)]
pub enum Extent {
    File { file: Arc<File>, offset: u64, bytes: u64 },
    Memory(Vec<u8>),
}

impl Store {
    /// What to name when `part` is at fault.
    pub fn path(&self, part: Part) -> PathBuf {
        match (self, part) {
            (Store::Files { path, .. }, _) => path.clone(),
            (Store::Folder(dir), Part::Ends) => dir.join("ends"),
            (Store::Folder(dir), Part::Block(index)) => dir.join(format!("block-{index}")),
        }
    }

    pub fn read(&self, chunk: Chunk, bytes: &mut [u8]) -> io::Result<()> {
        match (self, chunk.part) {
            (Store::Files { ends, .. }, Part::Ends) => gather(ends, chunk.offset(), bytes),
            (Store::Files { layers, .. }, Part::Block(index)) => {
                gather(&layers[usize::from(index)], chunk.offset(), bytes)
            }
            (Store::Folder(_), part) => File::open(self.path(part))?.read_exact_at(bytes, chunk.offset()),
        }
    }

    pub fn write(&self, chunk: Chunk, bytes: &[u8]) -> io::Result<()> {
        let Store::Folder(dir) = self else { return Err(io::ErrorKind::PermissionDenied.into()) };
        fs::create_dir_all(dir)?;
        let file = OpenOptions::new().write(true).create(true).truncate(false).open(self.path(chunk.part))?;
        file.write_all_at(bytes, chunk.offset())
    }
}

impl Extent {
    pub fn len(&self) -> u64 {
        match self {
            Extent::File { bytes, .. } => *bytes,
            Extent::Memory(bytes) => bytes.len() as u64,
        }
    }
}

/// Opens a file of weights, and says how long it is.
pub fn open(path: &Path) -> Result<(Arc<File>, u64), String> {
    let opened = File::open(path).and_then(|file| Ok((file.metadata()?.len(), file)));
    let (length, file) = opened.map_err(|error| format!("cannot read {}: {error}", path.display()))?;
    Ok((Arc::new(file), length))
}

/// Fills `out` from `skip` bytes into the extents, which must reach that far.
pub fn gather(extents: &[Extent], mut skip: u64, mut out: &mut [u8]) -> io::Result<()> {
    for extent in extents {
        let here = extent.len().saturating_sub(skip).min(out.len() as u64) as usize;
        let piece = out.split_off_mut(..here).expect("it is no longer than the rest");
        match extent {
            _ if here == 0 => {}
            Extent::File { file, offset, .. } => file.read_exact_at(piece, offset + skip)?,
            Extent::Memory(bytes) => piece.copy_from_slice(&bytes[skip as usize..][..here]),
        }
        skip = skip.saturating_sub(extent.len());
    }
    Ok(())
}
