//! A checkpoint's own files, of which only the headers have been read.

use super::files::{self, Extent, File};
use super::hub::Hub;
use super::line::Line;
use super::location::Location;
use super::manifest::{CHUNK_BYTES, Manifest};
use super::origin::Origin;
use super::scan::scan;
use super::store::Store;
use super::web::{PARALLEL_REQUESTS, Upload};
use super::{Checkpoint, gguf, holes, hugging_face};
use crate::hub_name::HubName;
use crate::{Model, ModelError, ModelInfo, ModelSpec, Part};
use std::path::{Path, PathBuf};
use std::{fs, io};

/// A checkpoint's shape and where its bytes lie, without the hashes that give it an identity. A founder
/// [reads all the bytes](Self::hash) for those. Others take them from the swarm, and then use the outline only as
/// [a source of chunks](crate::Model::with_origin).
#[derive(Debug)]
pub struct Outline {
    name: String,
    /// Its lists of hashes are empty.
    pub(super) manifest: Manifest,
    pub(super) origin: Origin,
    line: Line,
}

impl Outline {
    /// Reads the settings and headers of a GGUF file or a Hugging Face folder, on disk or on the web.
    pub fn read(spec: &ModelSpec) -> Result<Outline, ModelError> {
        Outline::read_at(spec, None)
    }

    /// The same, but a name on the Hub is read at this [commit](Checkpoint::commit).
    pub fn read_at(spec: &ModelSpec, commit: Option<&str>) -> Result<Outline, ModelError> {
        let path = PathBuf::from(spec.without_secrets());
        let line = Line::default();
        let read = || {
            let Location { folder, gguf, name, commit } = match spec {
                ModelSpec::Path(path) => Location::on_disk(path),
                ModelSpec::Url(url) => Location::at_url(url, commit, &line)?,
                ModelSpec::Hub(name) => {
                    let name = HubName::parse(name).ok_or("it is no name on the Hub")?;
                    Location::on_hub(&Hub::from_environment(&line), &name, commit)?
                }
                ModelSpec::Seeded(_) | ModelSpec::Hashed(_) | ModelSpec::Ragged(_) => {
                    return Err("it has no files".into());
                }
            };
            let contents = match gguf {
                Some(file) => gguf::read(&folder, &file)?,
                None => hugging_face::read(&folder)?,
            };
            let (manifest, extents) = contents.import()?;
            Ok(Outline {
                name: ModelInfo::printable_name(&name),
                manifest,
                origin: Origin { path: path.clone(), is_remote: spec.is_remote(), commit, extents },
                line: line.clone(),
            })
        };
        read().map_err(|problem| failure(&line, path, problem))
    }

    /// Reads every byte once, a few chunks at a time, to hash it, and keeps none. After each part it tells
    /// `progress` how many bytes are done, and of how many.
    ///
    /// For files on the web, each part's hashes are saved in `dir`, so that a second call goes on where the first
    /// stopped. Chunks that are fetched later are kept there too.
    pub fn hash(
        mut self,
        dir: Option<&Path>,
        mut progress: impl FnMut(u64, u64),
    ) -> Result<Checkpoint, ModelError> {
        let (origin, listings) = (&self.origin, &mut self.manifest.listings);
        let unusable = |problem: String| failure(&self.line, origin.path.clone(), problem);
        let dir = dir.filter(|_| origin.is_remote);
        // Threads that wait for a server are no use to the pool that computes.
        let requests =
            origin.is_remote.then(|| rayon::ThreadPoolBuilder::new().num_threads(PARALLEL_REQUESTS).build());
        let requests = requests.transpose().map_err(|error| unusable(error.to_string()))?;
        let (mut done, total) = (0, listings.iter().map(|listing| listing.bytes).sum());
        let first_block = origin.extents.get(Part::Block(0).place()).map_or(&[][..], Vec::as_slice);
        progress(done, total);
        for (listing, extents) in listings.iter_mut().zip(&origin.extents) {
            let compute = || match &requests {
                Some(threads) => threads.install(|| hash_chunks(extents, first_block)),
                None => hash_chunks(extents, first_block),
            };
            let hashes = match dir.zip(fingerprint(extents)) {
                Some((dir, key)) => remembered(&dir.join("hashes").join(key.to_hex().as_str()), compute),
                None => compute(),
            };
            listing.hashes = hashes.map_err(|error| {
                let advice = if self.line.is_out() { "; the same command goes on from here" } else { "" };
                unusable(format!("cannot read its weights: {error}{advice}"))
            })?;
            done += listing.bytes;
            progress(done, total);
        }
        self.manifest.check().map_err(unusable)?;

        let Outline { name, manifest, origin, .. } = self;
        let manifest_bytes = postcard::to_stdvec(&manifest).expect("a manifest is plain data");
        let hash = blake3::hash(&manifest_bytes).into();
        let store = dir.map(|dir| Store::new(dir, hash));
        Ok(Checkpoint {
            name,
            manifest,
            manifest_bytes,
            hash,
            store,
            copies: Default::default(),
            origin: origin.into(),
        })
    }

    /// A model of this shape with no weights and no identity, which is good only for its
    /// [footprint](Model::footprint) and for [timing](Model::measure).
    pub fn into_sketch(self) -> Model {
        let Outline { name, manifest, .. } = self;
        Checkpoint {
            name,
            manifest,
            manifest_bytes: Vec::new(),
            hash: [0; 32],
            store: None,
            copies: Default::default(),
            origin: Default::default(),
        }
        .into()
    }

    /// The error for files that are not of the swarm's model.
    pub(crate) fn mismatch(self, model: &str) -> ModelError {
        ModelError::Unusable {
            path: self.origin.path,
            problem: format!("the swarm runs another model, `{model}`"),
        }
    }
}

fn failure(line: &Line, path: PathBuf, problem: String) -> ModelError {
    if line.is_out() {
        ModelError::Unreachable { path, problem }
    } else {
        ModelError::Unusable { path, problem }
    }
}

fn hash_chunks(extents: &[Extent], first_block: &[Extent]) -> io::Result<Vec<[u8; 32]>> {
    let bytes = extents.iter().map(Extent::length).sum::<u64>() as usize;
    let chunks = scan(&Vec::from_iter((0..bytes).step_by(CHUNK_BYTES)), |offset, buffer| {
        let chunk = &mut buffer[..(bytes - offset).min(CHUNK_BYTES)];
        files::gather(extents, Upload::Opened, offset as u64, chunk)?;
        io::Result::Ok((*blake3::hash(chunk).as_bytes(), holes::zero_runs(extents, chunk, offset)))
    })?;
    let (hashes, runs): (_, Vec<_>) = chunks.into_iter().unzip();
    holes::check(extents, first_block, runs.into_iter().flatten()).map(|()| hashes)
}

/// Changes whenever these bytes may have. `None` if their server gives no way to tell.
fn fingerprint(extents: &[Extent]) -> Option<blake3::Hash> {
    let mut hasher = blake3::Hasher::new();
    for extent in extents {
        match extent {
            Extent::Memory(bytes) => hasher.update(bytes),
            Extent::File { file, offset, length, .. } => {
                let File::Web(file) = &**file else { return None };
                let place = (&file.named_url, file.version.as_ref()?, file.length, offset, length);
                hasher.update(&postcard::to_stdvec(&place).ok()?)
            }
        };
    }
    Some(hasher.finalize())
}

/// The hashes in the file at `path`, or else those that `compute` gives, which are then saved there. The file ends
/// with a hash of the rest, so one that a power cut left unfinished is ignored.
fn remembered(path: &Path, compute: impl FnOnce() -> io::Result<Vec<[u8; 32]>>) -> io::Result<Vec<[u8; 32]>> {
    if let Some((hashes, &check)) = fs::read(path).unwrap_or_default().split_last_chunk()
        && blake3::hash(hashes) == check
    {
        return Ok(hashes.as_chunks().0.into());
    }
    let hashes = compute()?;
    let saved = [hashes.as_flattened(), blake3::hash(hashes.as_flattened()).as_bytes()].concat();
    // Without the file, the next start only takes longer.
    let _ = path.parent().map(fs::create_dir_all);
    let _ = fs::write(path, saved);
    Ok(hashes)
}
