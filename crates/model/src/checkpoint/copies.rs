//! Copies of the parts that a peer holds from its user's own files, which the user may delete once every block has a holder.

use super::{Checkpoint, Store};
use crate::{ModelError, Part};
use std::path::Path;

#[derive(Debug)]
pub struct Copies {
    pub store: Store,
    /// Otherwise the store gets only what the user's files have lost.
    are_wanted: bool,
}

impl Checkpoint {
    /// Says where chunks go that its own files no longer have, and [copies](Self::copy) if it `keeps_copies`: where
    /// [`fetched`](Self::fetched) finds them, given the same `dir`.
    pub fn keep_chunks_in(&self, dir: &Path, keeps_copies: bool) {
        if !self.is_fetched() {
            self.copies
                .get_or_init(|| Copies { store: Store::new(dir, self.hash), are_wanted: keeps_copies });
        }
    }

    /// Whether it has a place for chunks that come from elsewhere.
    pub fn takes_chunks(&self) -> bool {
        self.store_or_copies().is_some()
    }

    /// Whether it is read from the user's own files, and is to have copies of what it holds.
    pub fn keeps_copies(&self) -> bool {
        self.copies.get().is_some_and(|copies| copies.are_wanted)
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
        let Some(Copies { store, .. }) = self.copies.get() else { return Ok(()) };
        let unwritten = |source| ModelError::Write { path: store.path(part), source };
        for chunk in self.unreadable(part, |chunk, bytes| self.read_from(store, chunk, bytes)) {
            let mut bytes = vec![0; self.chunk_bytes(chunk).expect("the manifest lists it")];
            self.read_into(chunk, &mut bytes)?;
            self.write_to(store, chunk, &bytes).map_err(unwritten)?;
        }
        store.sync(part).map_err(unwritten)
    }
}
