//! Real weights. Whatever files they came in, a checkpoint is a small manifest and the *parts* that it
//! lists: each block, and the ends. A part is cut into chunks, and no chunk is used, kept or passed on
//! unless it has the hash that the manifest gives.

mod gguf;
mod gguf_tokenizer;
mod hugging_face;
mod import;
mod manifest;
mod store;
mod weights;

pub(crate) use manifest::Manifest;
pub use manifest::{CHUNK_BYTES, Chunk, Part};
pub(crate) use weights::PartWeights;

use crate::ModelError;
use rayon::prelude::*;
use std::path::{Path, PathBuf};
use store::Store;

/// A checkpoint, of which this machine may have all, some or nothing.
#[derive(Debug)]
pub struct Checkpoint {
    pub(crate) name: String,
    pub(crate) manifest: Manifest,
    manifest_bytes: Vec<u8>,
    hash: [u8; 32],
    store: Store,
}

impl Checkpoint {
    /// Opens a GGUF file or a Hugging Face folder. It reads all of it once, to hash it, and keeps none.
    pub(crate) fn open(path: &Path) -> Result<Checkpoint, ModelError> {
        let unusable = |problem| ModelError::Unusable { path: path.into(), problem };
        let contents = if path.is_dir() { hugging_face::read(path) } else { gguf::read(path) };
        let (manifest, store) = contents.and_then(import::Contents::import).map_err(unusable)?;
        let manifest_bytes = postcard::to_stdvec(&manifest).expect("a manifest is plain data");
        let whole = path.canonicalize().unwrap_or_else(|_| path.into());
        let name = whole.file_name().unwrap_or_default().to_string_lossy();
        let name = name.trim_end_matches(".gguf").to_owned();
        Ok(Checkpoint { name, hash: blake3::hash(&manifest_bytes).into(), manifest, manifest_bytes, store })
    }

    /// The checkpoint whose manifest has this hash, with its parts kept in a folder of its own in `dir`.
    pub fn fetched(name: &str, hash: [u8; 32], bytes: Vec<u8>, dir: &Path) -> Result<Checkpoint, ModelError> {
        let bad = |problem| ModelError::BadManifest { problem };
        if blake3::hash(&bytes) != hash {
            return Err(bad("it is not the one that the model's identity names".into()));
        }
        let manifest: Manifest = postcard::from_bytes(&bytes).map_err(|error| bad(error.to_string()))?;
        manifest.check().map_err(bad)?;
        let folder: PathBuf = dir.join(&blake3::Hash::from(hash).to_hex()[..16]);
        Ok(Checkpoint {
            name: name.into(),
            hash,
            manifest,
            manifest_bytes: bytes,
            store: Store::Folder(folder),
        })
    }

    /// The BLAKE3 hash of the manifest, and so of every weight and setting.
    pub fn hash(&self) -> [u8; 32] {
        self.hash
    }

    /// The manifest, as [`fetched`](Self::fetched) takes it.
    pub fn manifest_bytes(&self) -> &[u8] {
        &self.manifest_bytes
    }

    /// Whether it takes chunks from others. A user's own files are never written to.
    pub fn is_fetched(&self) -> bool {
        matches!(self.store, Store::Folder(_))
    }

    /// The parts that a holder of `blocks` computes with.
    pub fn parts_for(&self, blocks: std::ops::Range<u16>) -> Vec<Part> {
        let has_an_end = !blocks.is_empty() && (blocks.start == 0 || blocks.end == self.manifest.blocks());
        blocks.map(Part::Block).chain(has_an_end.then_some(Part::Ends)).collect()
    }

    /// A chunk's length, if there is such a chunk.
    pub fn chunk_bytes(&self, chunk: Chunk) -> Option<usize> {
        self.manifest.find(chunk).map(|(bytes, _)| bytes)
    }

    /// The chunks of `part` that are missing from this machine, or damaged.
    pub fn lacking(&self, part: Part) -> Vec<Chunk> {
        self.manifest.chunks(part).into_par_iter().filter(|&chunk| self.read_chunk(chunk).is_none()).collect()
    }

    /// Whether there is a file for `part`, whatever it holds.
    pub fn has_begun(&self, part: Part) -> bool {
        self.store.path(part).exists()
    }

    /// A chunk, if this machine has it undamaged.
    pub fn read_chunk(&self, chunk: Chunk) -> Option<Vec<u8>> {
        let mut bytes = vec![0; self.chunk_bytes(chunk)?];
        self.read_into(chunk, &mut bytes).then_some(bytes)
    }

    /// Keeps a chunk that came from elsewhere, if it is the right one.
    pub fn write_chunk(&self, chunk: Chunk, bytes: &[u8]) -> Result<(), ModelError> {
        if !self.matches(chunk, bytes) {
            return Err(ModelError::WrongChunk { part: chunk.part });
        }
        let written = self.store.write(chunk, bytes);
        written.map_err(|source| ModelError::Write { path: self.store.path(chunk.part), source })
    }

    /// Checks the very bytes that it returns, so a file that changes meanwhile cannot slip through.
    pub(crate) fn read_part(&self, part: Part) -> Result<Vec<u8>, ModelError> {
        let mut bytes = vec![0; self.manifest.part(part).bytes as usize];
        let chunks = self.manifest.chunks(part).into_par_iter().zip(bytes.par_chunks_mut(CHUNK_BYTES));
        if !chunks.all(|(chunk, bytes)| self.read_into(chunk, bytes)) {
            return Err(ModelError::Damaged { part, path: self.store.path(part) });
        }
        Ok(bytes)
    }

    fn read_into(&self, chunk: Chunk, bytes: &mut [u8]) -> bool {
        self.store.read(chunk, bytes).is_ok() && self.matches(chunk, bytes)
    }

    fn matches(&self, chunk: Chunk, bytes: &[u8]) -> bool {
        self.manifest.find(chunk).is_some_and(|(_, hash)| blake3::hash(bytes) == hash)
    }
}
