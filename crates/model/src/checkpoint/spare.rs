//! Which parts are on this machine's disk, and how one that is no longer needed is given up.
//!
//! A part is locked before another node is asked to prove that it has it, and no proof is given from a locked part. So of
//! any nodes that delete a part, the last to lock it had its proof from a node that keeps it.
//!
//! A name shows nothing. A file is given up only if the manifest's hashes show weights in it, or if we have begun it.

use super::{Checkpoint, Chunk, Origin, part_lock};
use crate::Part;
use positioned_io::ReadAt;
use std::fs::{self, File};
use std::io;
use std::path::PathBuf;

/// A fetched part that no process needs. Until this is dropped, none can prove that it has it, and those who want it wait.
#[derive(Debug)]
pub struct SparePart {
    /// All that the part has when it is whole.
    pub chunks: Vec<Chunk>,
    path: PathBuf,
    file: File,
}

impl SparePart {
    /// What another node must answer for `chunk`. `None` if this copy lacks the chunk, so that nothing would be lost.
    pub fn expected_proof(&self, checkpoint: &Checkpoint, chunk: Chunk, key: &[u8; 32]) -> Option<[u8; 32]> {
        let mut bytes = vec![0; checkpoint.chunk_bytes(chunk)?];
        self.file.read_exact_at(chunk.offset(), &mut bytes).ok()?;
        checkpoint.matches(chunk, &bytes).then(|| proof_of(&bytes, key))
    }

    /// Its room is free once nobody is reading it. It fails if another process has tired of waiting for a part.
    pub fn delete(&self) -> io::Result<()> {
        part_lock::delete(&self.path)
    }
}

impl Checkpoint {
    /// The blocks that could be loaded with no fetch, in order. It goes by the files' lengths, and so misses damage.
    pub fn stored_blocks(&self) -> Vec<u16> {
        let is_stored = |part: Part| match (self.origin.get(), &self.store) {
            (Some(Origin { is_remote: false, .. }), None) => true,
            (_, Some(store)) => {
                fs::metadata(store.path(part)).is_ok_and(|file| file.len() >= self.manifest.part(part).bytes)
            }
            _ => false,
        };
        let blocks = 0..self.manifest.config.blocks();
        blocks.filter(|&block| self.parts_for(block..block + 1).into_iter().all(is_stored)).collect()
    }

    /// Keeps all who share the store from deleting `parts`, in place of those reserved before. It waits some seconds for any that is being deleted.
    pub fn reserve(&self, parts: &[Part]) {
        if let Some(store) = self.store_or_copies() {
            store.reserve(parts);
        }
    }

    /// The parts that fetches or copies have left here, whole or not. The oldest come first.
    pub fn fetched_parts(&self) -> Vec<Part> {
        let Some(store) = self.store_or_copies() else { return Vec::new() };
        let mut parts = Vec::from_iter(self.manifest.parts().filter(|&part| self.has_begun(part)));
        parts.sort_by_cached_key(|&part| {
            fs::metadata(store.path(part)).and_then(|file| relay_clock::file_date(&file)).ok()
        });
        parts
    }

    /// `None` if some process has reserved the part, or it is not in the store.
    pub fn lock_spare(&self, part: Part) -> Option<SparePart> {
        let path = self.store_or_copies().filter(|_| self.is_ours(part))?.path(part);
        Some(SparePart { chunks: self.manifest.chunks(part), file: part_lock::exclusive(&path).ok()?, path })
    }

    /// What [`delete_stored`](Self::delete_stored) would take from [`others_bytes`](Self::others_bytes).
    pub fn spare_bytes(&self) -> u64 {
        let spares = self.manifest.parts().filter_map(|part| self.lock_spare(part));
        spares.filter_map(|spare| Some(spare.file.metadata().ok()?.len() + 1)).sum()
    }

    /// Deletes all parts that no process needs, whether or not they are the last copy. Says how many have gone, and how many are left.
    pub fn delete_stored(&self) -> (usize, usize) {
        let delete = |&part: &Part| self.lock_spare(part).is_some_and(|spare| spare.delete().is_ok());
        let deleted = self.manifest.parts().filter(delete).count();
        let _only_if_empty = self.store_or_copies().map(|store| fs::remove_dir(store.folder()));
        (deleted, self.manifest.parts().filter(|&part| self.is_ours(part)).count())
    }

    /// Whether the file in the place of `part` is one that a fetch or a copy has left.
    fn is_ours(&self, part: Part) -> bool {
        let Some(store) = self.store_or_copies() else { return false };
        let Ok(file) = fs::symlink_metadata(store.path(part)) else { return false };
        let has_weights =
            || self.manifest.chunks(part).into_iter().any(|it| self.read_stored(store, it).is_some());
        file.is_file()
            && file.len() <= self.manifest.part(part).bytes
            && (file.len() == self.claimed_bytes(part) || store.is_torn(part) || has_weights())
    }

    /// As [`read_chunk`](Self::read_chunk), but only from a copy that would outlast a power cut, and is neither deleted nor about to be.
    pub fn read_lasting_chunk(&self, chunk: Chunk) -> Option<Vec<u8>> {
        if let original @ Some(_) = self.read_original(chunk) {
            return original;
        }
        let store = self.store_or_copies()?;
        let _lock = store.lock(chunk.part).ok()?;
        store.sync(chunk.part).ok()?;
        self.read_stored(store, chunk)
    }

    /// Whether a later run would find all of `part` in the user's own files.
    pub fn has_original(&self, part: Part) -> bool {
        self.origin.get().is_some_and(|origin| origin.is_in_place(part))
            && self.unreadable(part, |chunk, bytes| self.read_from_own_files(chunk, bytes)).is_empty()
    }

    /// Whether its proofs of `part` come from the model's own files, on this machine or on the web.
    pub fn reads_original(&self, part: Part) -> bool {
        let first = Chunk { part, index: 0 };
        self.chunk_bytes(first).is_some()
            && (self.read_original(first).is_some() || self.is_on_the_web() && !self.has_begun(part))
    }

    /// Tells its copy of `part` from any other. It is the same for all processes that read the same files.
    pub fn place_of(&self, part: Part) -> String {
        let own = self.origin.get().filter(|_| self.reads_original(part)).map(|origin| origin.path.as_path());
        let path = own.or(self.store_or_copies().map(|store| store.folder())).unwrap_or("".as_ref());
        let machine = relay_clock::Uptime::now().and_then(|now| now.boot.lines().next().map(String::from));
        // A container has a shared folder under another name.
        #[cfg(unix)]
        if let Ok(file) = fs::metadata(path) {
            use std::os::unix::fs::MetadataExt;
            return format!("{machine:?} {} {}", file.dev(), file.ino());
        }
        format!("{machine:?} {}", path.canonicalize().unwrap_or(path.into()).display())
    }

    fn read_original(&self, chunk: Chunk) -> Option<Vec<u8>> {
        self.origin.get().filter(|origin| origin.is_in_place(chunk.part))?;
        let mut bytes = vec![0; self.chunk_bytes(chunk)?];
        self.read_from_own_files(chunk, &mut bytes).then_some(bytes)
    }
}

/// Shows that a node has a chunk's `bytes`, if the asker has just chosen the `key`.
pub fn proof_of(bytes: &[u8], key: &[u8; 32]) -> [u8; 32] {
    blake3::keyed_hash(key, bytes).into()
}
