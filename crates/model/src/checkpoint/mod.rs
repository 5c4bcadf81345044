//! Real weights. Whatever files they came in, a checkpoint is a small manifest and the *parts* that it
//! lists: each block, the embedding, and the ends. A part is cut into chunks, and no chunk is used, kept or
//! passed on unless it has the hash that the manifest gives.

mod copies;
mod encoding;
mod fence;
mod files;
mod gguf;
mod gguf_header;
mod gguf_tokenizer;
mod gguf_tokenizer_keys;
mod holes;
mod hub;
mod hugging_face;
mod hugging_face_text;
mod import;
mod line;
mod location;
mod lookup;
mod manifest;
mod merges;
mod multimodal;
mod names;
mod origin;
mod outline;
mod part_lock;
mod pre_tokenizers;
mod quantisation;
mod rate_limit;
mod scan;
mod shelf;
mod spacing;
mod spare;
mod store;
mod tiktoken;
mod web;
mod weights;

pub(crate) use manifest::Manifest;
pub use manifest::{CHUNK_BYTES, Chunk};
pub(crate) use names::stored_names;
pub use outline::Outline;
pub use spare::{SparePart, proof_of};
pub use web::PARALLEL_REQUESTS;
pub(crate) use web::without_secrets;
pub(crate) use weights::PartWeights;

use crate::{ModelError, ModelInfo, Part};
use origin::Origin;
use std::convert::Infallible;
use std::ops::Range;
use std::path::Path;
use std::sync::OnceLock;
use store::Store;

/// A checkpoint, of which this machine may have all, some or nothing.
#[derive(Debug)]
pub struct Checkpoint {
    pub(crate) name: String,
    pub(crate) manifest: Manifest,
    manifest_bytes: Vec<u8>,
    hash: [u8; 32],
    /// Where fetched chunks are kept. A checkpoint that is all in the user's files needs none.
    store: Option<Store>,
    /// Where one that has no `store` keeps [copies](Self::copy), if anywhere.
    copies: OnceLock<copies::Copies>,
    /// Its own files, if the user named them.
    origin: OnceLock<Origin>,
}

impl Checkpoint {
    /// The checkpoint whose manifest has this hash, with its parts kept in a folder of its own in `dir`.
    pub fn fetched(name: &str, hash: [u8; 32], bytes: Vec<u8>, dir: &Path) -> Result<Checkpoint, ModelError> {
        let bad = |problem| ModelError::BadManifest { problem };
        if blake3::hash(&bytes) != hash {
            return Err(bad("it is not the one that the model's identity names".into()));
        }
        let manifest: Manifest = postcard::from_bytes(&bytes).map_err(|error| bad(error.to_string()))?;
        manifest.check().map_err(bad)?;
        let store = Some(Store::new(dir, hash));
        Ok(Checkpoint {
            name: ModelInfo::printable_name(name),
            hash,
            manifest,
            manifest_bytes: bytes,
            store,
            copies: OnceLock::new(),
            origin: OnceLock::new(),
        })
    }

    /// See [`Model::with_origin`](crate::Model::with_origin). The first files that it takes stay.
    pub fn set_origin(&self, files: Outline) -> Result<(), ModelError> {
        if !self.manifest.has_shape_of(&files.manifest) {
            return Err(files.mismatch(&self.name));
        }
        // A fine-tune has the same shape. Better to say so now than to refuse each of its chunks later.
        let chunk = Chunk { part: Part::Block(self.manifest.config.blocks() - 1), index: 0 };
        self.download_from(
            Some(&files.origin),
            chunk,
            &mut vec![0; self.chunk_bytes(chunk).unwrap_or_default()],
        )?;
        self.origin.get_or_init(|| files.origin);
        Ok(())
    }

    /// The BLAKE3 hash of the manifest, and so of every weight and setting.
    pub fn hash(&self) -> [u8; 32] {
        self.hash
    }

    /// What the folder is called that has the parts of the checkpoint with this hash.
    pub fn store_name(hash: [u8; 32]) -> String {
        blake3::Hash::from(hash).to_hex()[..16].into()
    }

    /// The manifest, as [`fetched`](Self::fetched) takes it.
    pub fn manifest_bytes(&self) -> &[u8] {
        &self.manifest_bytes
    }

    /// Whether all its chunks come from elsewhere. A user's own files are never written to.
    pub fn is_fetched(&self) -> bool {
        self.store.is_some()
    }

    /// Whether its own files are on a web server that the user named. Files that have turned up on its disk since it was opened are fetched from likewise.
    pub fn is_on_the_web(&self) -> bool {
        self.origin.get().is_some_and(|origin| origin.is_remote || self.is_fetched())
    }

    /// The commit at which its files are read, if they are on the Hub.
    pub fn commit(&self) -> Option<&str> {
        self.origin.get()?.commit.as_deref()
    }

    /// The parts that a holder of `blocks` computes with. The last block's holder samples, as a client does.
    pub fn parts_for(&self, blocks: Range<u16>) -> Vec<Part> {
        let samples = blocks.contains(&(self.manifest.config.blocks() - 1));
        let mut parts = if samples { self.parts_for_client() } else { Vec::new() };
        if blocks.contains(&0) && !parts.contains(&Part::Embedding) {
            parts.push(Part::Embedding);
        }
        parts.extend(blocks.map(Part::Block));
        parts
    }

    /// The parts that a client computes with.
    pub fn parts_for_client(&self) -> Vec<Part> {
        [Part::Ends].into_iter().chain(self.manifest.config.tied_head.then_some(Part::Embedding)).collect()
    }

    /// A chunk's length, if there is such a chunk.
    pub fn chunk_bytes(&self, chunk: Chunk) -> Option<usize> {
        self.manifest.find(chunk).map(|(bytes, _)| bytes)
    }

    /// The chunks of `part` that are missing from this machine, or damaged.
    pub fn lacking(&self, part: Part) -> Vec<Chunk> {
        self.unreadable(part, |chunk, bytes| self.read_from_disk(chunk, bytes))
    }

    /// The chunks of `part` for which `read` fails.
    fn unreadable(&self, part: Part, read: impl Fn(Chunk, &mut [u8]) -> bool + Sync) -> Vec<Chunk> {
        let Ok(failed) = scan::scan(&self.manifest.chunks(part), |chunk, buffer| {
            let bytes = &mut buffer[..self.chunk_bytes(chunk).expect("the manifest lists it")];
            Ok::<_, Infallible>((!read(chunk, bytes)).then_some(chunk))
        });
        failed.into_iter().flatten().collect()
    }

    /// Whether a fetch or a copy has left a file for `part`, whatever it holds.
    pub fn has_begun(&self, part: Part) -> bool {
        self.store_or_copies().is_some_and(|store| store.path(part).exists())
    }

    /// A chunk, if this machine has it undamaged.
    pub fn read_chunk(&self, chunk: Chunk) -> Option<Vec<u8>> {
        let mut bytes = vec![0; self.chunk_bytes(chunk)?];
        self.read_from_disk(chunk, &mut bytes).then_some(bytes)
    }

    /// A chunk, from the web server that has its files. It is checked, and not kept.
    pub fn download_chunk(&self, chunk: Chunk) -> Result<Vec<u8>, ModelError> {
        let mut bytes = vec![0; self.chunk_bytes(chunk).ok_or(ModelError::WrongChunk { part: chunk.part })?];
        self.download(chunk, &mut bytes).map(|()| bytes)
    }

    /// Keeps a chunk that came from elsewhere, if it is the right one and the checkpoint [takes any](Self::takes_chunks).
    pub fn write_chunk(&self, chunk: Chunk, bytes: &[u8]) -> Result<(), ModelError> {
        if !self.matches(chunk, bytes) {
            return Err(ModelError::WrongChunk { part: chunk.part });
        }
        let Some(store) = self.store_or_copies() else { return Ok(()) };
        self.write_to(store, chunk, bytes)
            .map_err(|source| ModelError::Write { path: store.path(chunk.part), source })
    }

    /// Makes a fetched part outlast a power cut.
    pub fn sync(&self, part: Part) -> Result<(), ModelError> {
        let Some(store) = self.store_or_copies().filter(|_| self.has_begun(part)) else { return Ok(()) };
        store.sync(part).map_err(|source| ModelError::Write { path: store.path(part), source })
    }

    /// A chunk from disk, or else from the web.
    fn read_into(&self, chunk: Chunk, bytes: &mut [u8]) -> Result<(), ModelError> {
        if self.read_from_disk(chunk, bytes) { Ok(()) } else { self.download(chunk, bytes) }
    }

    fn read_stored(&self, store: &Store, chunk: Chunk) -> Option<Vec<u8>> {
        let mut bytes = vec![0; self.chunk_bytes(chunk)?];
        self.read_from(store, chunk, &mut bytes).then_some(bytes)
    }

    fn read_from(&self, store: &Store, chunk: Chunk, bytes: &mut [u8]) -> bool {
        store.read(chunk, bytes).is_ok() && self.matches(chunk, bytes)
    }

    fn read_from_disk(&self, chunk: Chunk, bytes: &mut [u8]) -> bool {
        self.read_from_own_files(chunk, bytes)
            || self.store_or_copies().is_some_and(|it| self.read_from(it, chunk, bytes))
    }

    fn read_from_own_files(&self, chunk: Chunk, bytes: &mut [u8]) -> bool {
        let files = self.origin.get().filter(|_| !self.is_on_the_web());
        files.is_some_and(|files| files.read(chunk, bytes).is_ok() && self.matches(chunk, bytes))
    }

    fn store_or_copies(&self) -> Option<&Store> {
        self.store.as_ref().or(self.copies.get().map(|copies| &copies.store))
    }

    fn download(&self, chunk: Chunk, bytes: &mut [u8]) -> Result<(), ModelError> {
        self.download_from(self.origin.get(), chunk, bytes)
    }

    fn download_from(
        &self,
        origin: Option<&Origin>,
        chunk: Chunk,
        bytes: &mut [u8],
    ) -> Result<(), ModelError> {
        let part = chunk.part;
        let is_source = |it: &&Origin| it.is_remote || self.is_fetched() && it.is_in_place(part);
        let Some(origin) = origin.filter(is_source) else {
            return Err(self.damaged(origin, part));
        };
        let problem = match origin.read(chunk, bytes) {
            Ok(()) if self.matches(chunk, bytes) => return Ok(()),
            Ok(()) => format!("its copy of {part} does not have the hashes of the swarm's model"),
            Err(error) => format!("cannot read {part}: {error}"),
        };
        Err(ModelError::Unusable { path: origin.path.clone(), problem })
    }

    fn damaged(&self, origin: Option<&Origin>, part: Part) -> ModelError {
        let own = origin.map(|origin| origin.path.clone());
        let path = own.or_else(|| self.store.as_ref().map(|store| store.path(part))).unwrap_or_default();
        ModelError::Damaged { part, path }
    }

    /// Fills `bytes` from `offset` in a part on disk, and says whether it found any that pass the caller's own check.
    fn read_unchecked(
        &self,
        part: Part,
        offset: u64,
        bytes: &mut [u8],
        is_right: impl Fn(&[u8]) -> bool,
    ) -> bool {
        let files = self.origin.get().filter(|_| !self.is_on_the_web());
        files.is_some_and(|files| files.read_at(part, offset, bytes).is_ok() && is_right(bytes))
            || self
                .store_or_copies()
                .is_some_and(|store| store.read_at(part, offset, bytes).is_ok() && is_right(bytes))
    }

    fn matches(&self, chunk: Chunk, bytes: &[u8]) -> bool {
        self.manifest.find(chunk).is_some_and(|(_, hash)| blake3::hash(bytes) == hash)
    }
}
