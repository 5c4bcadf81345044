//! The folder in which several models' stores lie side by side: how much they may take together.
//!
//! Other models' parts count by their files' lengths. So a process that has a limit *claims* the room for a whole span at once, by
//! giving the files nearly their full lengths, and those who share the folder take turns at that.

use super::{Checkpoint, Chunk, Store};
use crate::Part;
use relay_disk::Turn;
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};

impl Checkpoint {
    /// What a holder of `blocks` keeps on its disk.
    pub fn bytes_for(&self, blocks: Range<u16>) -> u64 {
        self.parts_for(blocks).into_iter().map(|part| self.manifest.part(part).bytes).sum()
    }

    /// From now on the disk counts as full for a part with which all stores together would take more than `bytes`.
    pub fn limit_disk(&self, bytes: u64) {
        self.store_or_copies().into_iter().for_each(|store| _ = store.limit.set(bytes));
    }

    /// Whether the stores take more than that, as they may from earlier runs.
    pub fn is_over_disk_limit(&self) -> bool {
        self.store_or_copies().is_some_and(|store| self.check_limit(store, &[]).is_err())
    }

    /// What the stores beside this one take, or have claimed.
    pub fn others_bytes(&self) -> u64 {
        let Some(own) = self.store_or_copies().map(Store::folder) else { return 0 };
        let is_other = |folder: &PathBuf| {
            let name = folder.file_name().unwrap_or_default();
            Some(name.len()) == own.file_name().map(|own| own.len())
                && name.as_encoded_bytes().iter().all(u8::is_ascii_hexdigit)
                && folder != own
        };
        let stores = own.parent().into_iter().flat_map(entries).filter(is_other);
        // A claim lacks its last byte.
        stores.flat_map(|store| entries(&store)).filter_map(|file| Some(length_of_part(&file)? + 1)).sum()
    }

    /// A length that tells a claim both from a whole part and from anybody else's file.
    pub(super) fn claimed_bytes(&self, part: Part) -> u64 {
        self.manifest.part(part).bytes.saturating_sub(1)
    }

    pub(super) fn write_to(&self, store: &Store, chunk: Chunk, bytes: &[u8]) -> io::Result<()> {
        store.write(chunk, bytes, || self.claim_room(store, chunk.part))
    }

    /// For `part`, and for all that are wanted with it. Two peers that each had room for half a span would both wait for good.
    fn claim_room(&self, store: &Store, part: Part) -> io::Result<()> {
        let Some(shelf) = store.limit.get().and(store.folder().parent()) else { return Ok(()) };
        let (_turn, parts) = (Turn::take(shelf), [store.wanted(), vec![part]].concat());
        if !parts.iter().all(|&part| self.has_begun(part)) {
            self.check_limit(store, &parts)?;
        }
        for part in parts {
            let (path, bytes) = (store.path(part), self.claimed_bytes(part));
            if !fs::metadata(&path).is_ok_and(|file| file.len() >= bytes) {
                File::options().write(true).create(true).truncate(false).open(path)?.set_len(bytes)?;
            }
        }
        Ok(())
    }

    /// A part of this model counts in full once it is begun.
    fn check_limit(&self, store: &Store, new: &[Part]) -> io::Result<()> {
        let Some(&limit) = store.limit.get() else { return Ok(()) };
        let own = self.manifest.parts().filter(|part| new.contains(part) || self.has_begun(*part));
        let bytes = own.map(|part| self.manifest.part(part).bytes).sum::<u64>() + self.others_bytes();
        if bytes <= limit {
            return Ok(());
        }
        let problem = format!("all models' weights there would take {bytes} bytes, and {limit} are allowed");
        Err(io::Error::new(io::ErrorKind::QuotaExceeded, problem))
    }
}

/// `None` unless it is a file that is named like a part.
fn length_of_part(path: &Path) -> Option<u64> {
    let name = path.file_name()?.to_str()?;
    let block = name.rsplit('-').next().and_then(|index| index.parse().ok()).map(Part::Block);
    let is_named = [Part::Embedding, Part::Ends].into_iter().chain(block).any(|it| Store::name(it) == name);
    path.symlink_metadata().ok().filter(|file| is_named && file.is_file()).map(|file| file.len())
}

fn entries(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path())
}
