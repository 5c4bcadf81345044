//! The folder in which several models' stores lie side by side: how much they may take, and which of them may go.
//!
//! In a folder of notes, a store's `NAME.joined` has the address at which its swarm was joined, and then its model's parts, a line each. When another
//! model is found there, the note is renamed `NAME.left`. Only such a store is deleted with no proof of another copy, and of its files only those parts.

use super::{Checkpoint, Chunk, Store, part_lock};
use crate::Part;
use relay_disk::Readers;
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

const JOINED: &str = "joined";
const LEFT: &str = "left";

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
        self.store_or_copies().is_some_and(|store| self.check_limit(store, None).is_err())
    }

    pub(super) fn write_to(&self, store: &Store, chunk: Chunk, bytes: &[u8]) -> io::Result<()> {
        store.write(chunk, bytes, || self.check_limit(store, Some(chunk.part)))
    }

    /// A part of this model counts in full once it is begun.
    fn check_limit(&self, store: &Store, new: Option<Part>) -> io::Result<()> {
        let Some(&limit) = store.limit.get().filter(|_| new.is_none_or(|part| !self.has_begun(part))) else {
            return Ok(());
        };
        let own = self.manifest.parts().filter(|&part| Some(part) == new || self.has_begun(part));
        let stores = others(store, store.folder().parent(), "");
        let others = stores
            .iter()
            .flat_map(|folder| parts_in(folder))
            .filter_map(|part| Some(part.metadata().ok()?.len()));
        let bytes: u64 = own.map(|part| self.manifest.part(part).bytes).chain(others).sum();
        if bytes <= limit {
            return Ok(());
        }
        let problem = format!("all models' weights there would take {bytes} bytes, and {limit} are allowed");
        Err(io::Error::new(io::ErrorKind::QuotaExceeded, problem))
    }

    /// Writes in the folder `notes` that this model is in use, and that the node which its user named has just said so, if it is `joined_at`. The swarm there
    /// has then left any other model.
    #[expect(clippy::disallowed_methods, reason = "the week has yet to be counted by an `Age`")]
    pub fn note_swarm(&self, notes: &Path, joined_at: Option<&str>) -> io::Result<()> {
        let Some(store) = self.store_or_copies() else { return Ok(()) };
        let _ = store.notes.set(notes.into());
        let own = notes.join(store.folder().file_name().unwrap_or_default()).with_extension(JOINED);
        let _ = fs::rename(own.with_extension(LEFT), &own);
        let Some(address) = joined_at else { return Ok(()) };
        let names_address = |note: &PathBuf| lines_of(note).first().is_some_and(|line| line == address);
        for note in others(store, Some(notes), JOINED).into_iter().filter(names_address) {
            File::options().write(true).open(&note)?.set_modified(SystemTime::now())?;
            fs::rename(&note, note.with_extension(LEFT))?;
        }
        relay_disk::create_folder(notes, Readers::Usual)?;
        let lines =
            Vec::from_iter([address.into()].into_iter().chain(self.manifest.parts().map(Store::name)));
        relay_disk::update(&own, lines.join("\n").as_bytes(), Readers::Usual)
    }

    /// Deletes the model that its swarm left first, if that was at least so long `ago`, but for parts that a running node uses.
    /// Says in which folder, if it has deleted anything.
    #[expect(clippy::disallowed_methods, reason = "the week has yet to be counted by an `Age`")]
    pub fn delete_left_model(&self, ago: Duration) -> Option<PathBuf> {
        let store = self.store_or_copies()?;
        let left_at = |note: PathBuf| Some((note.metadata().ok()?.modified().ok()?, note));
        let mut notes =
            Vec::from_iter(others(store, Some(store.notes.get()?), LEFT).into_iter().filter_map(left_at));
        notes.sort();
        notes.retain(|(at, _)| at.elapsed().unwrap_or_default() >= ago);
        notes.into_iter().find_map(|(_, note)| {
            let folder = store.folder().with_file_name(note.file_stem()?);
            let listed = lines_of(&note);
            let is_listed = |part: &PathBuf| listed.iter().skip(1).any(|name| part.ends_with(name));
            let parts = || parts_in(&folder).into_iter().filter(is_listed);
            let delete =
                |part: &PathBuf| part_lock::exclusive(part).and_then(|_lock| part_lock::delete(part)).is_ok();
            let deleted = parts().filter(delete).count();
            if parts().next().is_none() {
                let _ = (fs::remove_dir(&folder), fs::remove_file(note));
            }
            (deleted > 0).then_some(folder)
        })
    }
}

/// The other stores in `folder`, or their notes with this `extension`.
fn others(store: &Store, folder: Option<&Path>, extension: &str) -> Vec<PathBuf> {
    let own = store.folder().file_name().unwrap_or_default();
    let is_wanted = |path: &PathBuf| {
        let name = path.file_stem().unwrap_or_default();
        let is_store = name.len() == own.len() && name.as_encoded_bytes().iter().all(u8::is_ascii_hexdigit);
        is_store && name != own && path.extension().unwrap_or_default() == extension
    };
    folder.into_iter().flat_map(entries).filter(is_wanted).collect()
}

fn lines_of(note: &Path) -> Vec<String> {
    fs::read_to_string(note).unwrap_or_default().lines().map(String::from).collect()
}

fn parts_in(folder: &Path) -> Vec<PathBuf> {
    let is_part = |path: &PathBuf| {
        let name = path.file_name().and_then(|name| name.to_str()).unwrap_or_default();
        let block = name.rsplit('-').next().and_then(|index| index.parse().ok()).map(Part::Block);
        let is_named =
            [Part::Embedding, Part::Ends].into_iter().chain(block).any(|it| Store::name(it) == name);
        is_named && path.symlink_metadata().is_ok_and(|it| it.is_file())
    };
    entries(folder).filter(is_part).collect()
}

fn entries(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path())
}
