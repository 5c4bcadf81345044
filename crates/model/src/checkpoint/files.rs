//! A checkpoint's own files, on this machine's disk or on a web server.

use super::web::{WebFile, WebFolder};
use positioned_io::ReadAt;
use std::path::PathBuf;
use std::sync::Arc;
use std::{fs, io};

pub enum Folder {
    Disk(PathBuf),
    Web(WebFolder),
}

#[derive(Debug)]
pub enum File {
    Disk { file: fs::File, length: u64 },
    Web(Box<WebFile>),
}

impl Folder {
    /// A file of weights, of which nothing is read yet.
    pub fn open(&self, name: &str) -> Result<Arc<File>, String> {
        let opened = match self {
            Folder::Disk(dir) => fs::File::open(dir.join(name))
                .and_then(|file| Ok(File::Disk { length: file.metadata()?.len(), file })),
            Folder::Web(folder) => folder.open(name).map(|file| File::Web(file.into())),
        };
        opened.map(Arc::new).map_err(|error| format!("cannot read {name}: {error}"))
    }

    /// All of a small file, if there is one of that name.
    pub fn text(&self, name: &str) -> Result<Option<String>, String> {
        let read = match self {
            Folder::Disk(dir) => fs::read_to_string(dir.join(name)),
            Folder::Web(folder) => folder.text(name),
        };
        match read {
            Ok(text) => Ok(Some(text)),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            Err(error) => Err(format!("cannot read {name}: {error}")),
        }
    }
}

impl File {
    pub fn length(&self) -> u64 {
        match self {
            File::Disk { length, .. } => *length,
            File::Web(file) => file.length,
        }
    }

    pub fn read_exact_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<()> {
        match self {
            _ if offset.saturating_add(bytes.len() as u64) > self.length() => {
                Err(io::ErrorKind::UnexpectedEof.into())
            }
            File::Disk { file, .. } => file.read_exact_at(offset, bytes),
            File::Web(file) => file.read_exact_at(bytes, offset),
        }
    }
}

/// Consecutive bytes of a part.
#[derive(Debug)]
pub enum Extent {
    File { file: Arc<File>, offset: u64, length: u64 },
    Memory(Vec<u8>),
}

impl Extent {
    pub fn length(&self) -> u64 {
        match self {
            Extent::File { length, .. } => *length,
            Extent::Memory(bytes) => bytes.len() as u64,
        }
    }
}

/// Fills `out` from `skip` bytes into the extents, which must reach that far.
pub fn gather(extents: &[Extent], mut skip: u64, mut out: &mut [u8]) -> io::Result<()> {
    for extent in extents {
        let here = extent.length().saturating_sub(skip).min(out.len() as u64) as usize;
        let piece = out.split_off_mut(..here).expect("it is no longer than the rest");
        match extent {
            _ if here == 0 => {}
            Extent::File { file, offset, .. } => file.read_exact_at(piece, offset + skip)?,
            Extent::Memory(bytes) => piece.copy_from_slice(&bytes[skip as usize..][..here]),
        }
        skip = skip.saturating_sub(extent.length());
    }
    Ok(())
}
