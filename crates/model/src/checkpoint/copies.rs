//! Copies of the parts that a peer holds from its user's own files, which the user may delete once every block has a holder.

use super::{Checkpoint, Store, part_lock};
use crate::{ModelError, Part};
use rayon::prelude::*;
use std::path::Path;

impl Checkpoint {
    /// Says where [`copy`](Self::copy) puts parts: where [`fetched`](Self::fetched) finds them, given the same `dir`.
    pub fn keep_copies_in(&self, dir: &Path) {
        if !self.is_fetched() {
            self.copies.get_or_init(|| Store::new(dir, self.hash));
        }
    }

    /// Whether it is read from the user's own files, and has a place for copies.
    pub fn keeps_copies(&self) -> bool {
        self.copies.get().is_some()
    }

    /// Copies, syncs and [reserves](Self::reserve) `parts`. If that fails, it gives back the room that it has taken.
    pub fn copy(&self, parts: &[Part]) -> Result<(), ModelError> {
        let (Some(store), Some(origin)) = (self.copies.get(), self.origin.get()) else { return Ok(()) };
        store.reserve(parts);
        let (old, new): (Vec<Part>, _) = parts.iter().partition(|&&part| store.path(part).exists());
        parts.iter().try_for_each(|&part| self.copy_part(store, part)).inspect_err(|_| {
            store.reserve(&old);
            for part in new {
                let path = store.path(part);
                if let Ok(_lock) = part_lock::exclusive(&path)
                    && origin.is_in_place(part)
                    && self.lacking(part).is_empty()
                {
                    let _ = part_lock::delete(&path);
                }
            }
        })
    }

    fn copy_part(&self, store: &Store, part: Part) -> Result<(), ModelError> {
        let unwritten = |source| ModelError::Write { path: store.path(part), source };
        let chunks = self.manifest.chunks(part).into_par_iter();
        let lacking: Vec<_> = chunks.filter(|&chunk| self.read_stored(store, chunk).is_none()).collect();
        for chunk in lacking {
            let mut bytes = vec![0; self.chunk_bytes(chunk).expect("the manifest lists it")];
            self.read_into(chunk, &mut bytes)?;
            store.write(chunk, &bytes).map_err(unwritten)?;
        }
        store.sync(part).map_err(unwritten)
    }
}
