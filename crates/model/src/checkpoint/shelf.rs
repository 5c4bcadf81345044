//! The folder in which several models' stores lie side by side: how much they may take together.
//!
//! Other models' parts count by their files' lengths. So a process that has a limit *claims* the room for a whole span at once, by
//! giving the files nearly their full lengths, and those who share the folder take turns at that. It keeps those files locked.
//! One that has no data and no lock is a lapsed claim, and whoever counts deletes it.

use super::{Checkpoint, Chunk, Store, part_lock};
use crate::Part;
use relay_disk::Turn;
use std::fs::{self, File};
use std::io::{self, Read};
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

    /// What the stores beside this one take, or have claimed. Claims that have lapsed are deleted first.
    pub fn others_bytes(&self) -> u64 {
        let Some(own) = self.store_or_copies().map(Store::folder) else { return 0 };
        let is_other = |folder: &PathBuf| {
            let name = folder.file_name().unwrap_or_default();
            Some(name.len()) == own.file_name().map(|own| own.len())
                && name.as_encoded_bytes().iter().all(u8::is_ascii_hexdigit)
                && folder != own
        };
        let stores = own.parent().into_iter().flat_map(entries).filter(is_other);
        let counted = |file: PathBuf| length_of_part(&file).filter(|_| !delete_if_lapsed(&file));
        // A claim lacks its last byte.
        stores.flat_map(|store| entries(&store)).filter_map(counted).map(|length| length + 1).sum()
    }

    /// A length that tells a claim both from a whole part and from anybody else's file.
    pub(super) fn claimed_bytes(&self, part: Part) -> u64 {
        self.manifest.part(part).bytes.saturating_sub(1)
    }

    pub(super) fn write_to(&self, store: &Store, chunk: Chunk, bytes: &[u8]) -> io::Result<()> {
        let written = store.write(chunk, bytes, || self.claim_room(store, chunk.part));
        if written.is_err() && store.is_torn(chunk.part) {
            // A piece of a chunk has no hash, so a later run could not tell that the file is ours.
            let _where_it_takes_no_room = self.lengthen(store, chunk.part);
        }
        written
    }

    /// For `part`, and for all that are wanted with it. Two peers that each had room for half a span would both wait for good.
    fn claim_room(&self, store: &Store, part: Part) -> io::Result<Vec<(Part, File)>> {
        let Some(shelf) = store.limit.get().and(store.folder().parent()) else { return Ok(Vec::new()) };
        let (_turn, parts) = (Turn::take(shelf), [store.wanted(), vec![part]].concat());
        if !parts.iter().all(|&part| self.has_begun(part)) {
            self.check_limit(store, &parts)?;
        }
        let claim = |part| {
            let lock = store.begin(part)?;
            self.lengthen(store, part).map(|()| (part, lock))
        };
        parts.into_iter().map(claim).collect()
    }

    fn lengthen(&self, store: &Store, part: Part) -> io::Result<()> {
        let (path, bytes) = (store.path(part), self.claimed_bytes(part));
        if fs::metadata(&path)?.len() < bytes {
            File::options().write(true).open(path)?.set_len(bytes)?;
        }
        Ok(())
    }

    /// A part of this model counts in full once it is begun. A file in its place that we may not delete counts by its length.
    fn check_limit(&self, store: &Store, new: &[Part]) -> io::Result<()> {
        let Some(&limit) = store.limit.get() else { return Ok(()) };
        let counted = |part| {
            let length = fs::metadata(store.path(part)).map_or(0, |file| file.len());
            let is_in_full = new.contains(&part) || length >= self.claimed_bytes(part) || self.is_ours(part);
            if is_in_full { self.manifest.part(part).bytes } else { length }
        };
        let bytes = self.manifest.parts().map(counted).sum::<u64>() + self.others_bytes();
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

/// Says whether it has.
fn delete_if_lapsed(path: &Path) -> bool {
    let is_claim = |file: fs::Metadata| {
        #[cfg(unix)]
        if std::os::unix::fs::MetadataExt::blocks(&file) > 0 {
            return false;
        }
        file.len() > 0
    };
    // Some file systems count no blocks, or count them late.
    let delete = || {
        let (mut file, mut bytes) = (part_lock::exclusive(path)?, vec![0; 1 << 16]);
        let zeros = bytes.clone();
        loop {
            match file.read(&mut bytes)? {
                0 => return part_lock::delete(path).map(|()| true),
                _ if bytes != zeros => return Ok(false),
                _ => {}
            }
        }
    };
    fs::metadata(path).is_ok_and(is_claim) && delete().unwrap_or(false)
}

fn entries(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path())
}
