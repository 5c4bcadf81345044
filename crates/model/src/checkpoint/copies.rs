//! Copies of the parts that a peer holds from its user's own files, which the user may delete once every block has a holder.

use super::{Checkpoint, Store};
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

    /// Gives back the room that a failed copy has taken for the `new` parts, and reserves only the `old` ones.
    pub fn undo_copy(&self, old: &[Part], new: &[Part]) {
        self.reserve(old);
        for &part in new {
            if let Some(spare) = self.lock_spare(part).filter(|_| self.has_original(part)) {
                let _ = spare.delete();
            }
        }
    }

    /// Copies and syncs `part`. After a failure, another call goes on from there.
    pub fn copy(&self, part: Part) -> Result<(), ModelError> {
        let Some(store) = self.copies.get() else { return Ok(()) };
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
