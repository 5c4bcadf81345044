//! From what a file says of itself to a manifest.

use super::manifest::{CHUNK_BYTES, Listing, Manifest, Part};
use super::store::{self, Extent, Store};
use crate::llama::Config;
use crate::text::TextSettings;
use rayon::prelude::*;
use relay_kernels::Format;
use std::{collections::BTreeMap, fs::File, path::PathBuf, sync::Arc};

/// The tensor that a checkpoint leaves out if its head is its embedding.
pub const HEAD: &str = "lm_head.weight";

/// A checkpoint in the user's files, as either kind of file describes it.
pub struct Contents {
    pub path: PathBuf,
    pub config: Config,
    pub blocks: u16,
    pub rope_divisors: Vec<f32>,
    pub rope_turns_neighbours: bool,
    pub end_tokens: Vec<u32>,
    pub text: TextSettings,
    /// By their Hugging Face names.
    pub tensors: BTreeMap<String, Stored>,
}

/// A tensor in a file.
pub struct Stored {
    /// Or the name of a format that we lack.
    pub format: Result<Format, String>,
    pub shape: Vec<usize>,
    pub file: Arc<File>,
    pub file_bytes: u64,
    pub offset: u64,
}

impl Contents {
    pub fn import(mut self) -> Result<(Manifest, Store), String> {
        self.config.check()?;
        let (formats, mut ends) = self.take(Part::Ends)?;
        ends.push(Extent::Memory(postcard::to_stdvec(&self.text).expect("the settings are plain data")));
        let layers = (0..self.blocks).map(|index| self.take(Part::Block(index)));
        let (layer_formats, layers): (Vec<_>, Vec<_>) = layers.collect::<Result<_, _>>()?;
        // Running without a bias or an expert would give wrong text and no error.
        if let Some(name) = self.tensors.keys().next() {
            return Err(format!("it has a tensor `{name}`, which a plain Llama has not"));
        }

        let listings =
            layer_formats.into_par_iter().zip(&layers).map(|(formats, layer)| list(formats, layer));
        let manifest = Manifest {
            config: self.config,
            rope_divisors: self.rope_divisors,
            rope_turns_neighbours: self.rope_turns_neighbours,
            end_tokens: self.end_tokens,
            ends: list(formats, &ends)?,
            layers: listings.collect::<Result<_, _>>()?,
        };
        manifest.check()?;
        Ok((manifest, Store::Files { path: self.path, ends, layers }))
    }

    /// Removes a part's tensors, and says how and where they are stored.
    fn take(&mut self, part: Part) -> Result<(Vec<Format>, Vec<Extent>), String> {
        let mut found = (Vec::new(), Vec::new());
        for tensor in part.tensors(&self.config) {
            let name = &tensor.name;
            let Stored { format, shape, file, file_bytes, offset } = match self.tensors.remove(name) {
                Some(stored) => stored,
                None if name == HEAD => continue,
                None => return Err(format!("it lacks the tensor `{name}`")),
            };
            let format = format.map_err(|format| {
                format!(
                    "`{name}` is stored as {format}; use a checkpoint with only F32, F16, BF16, Q8_0, Q4_0, \
                     Q4_1, Q4_K, Q5_K and Q6_K"
                )
            })?;
            let bytes = tensor.stored_bytes(format).filter(|_| shape == tensor.shape).ok_or_else(|| {
                format!("`{name}` is {shape:?} of {format:?}, where its settings make it {:?}", tensor.shape)
            })? as u64;
            if offset.saturating_add(bytes) > file_bytes {
                return Err(format!("it is cut short, before the end of `{name}`; download it again"));
            }
            found.0.push(format);
            found.1.push(Extent::File { file, offset, bytes });
        }
        Ok(found)
    }
}

fn list(formats: Vec<Format>, extents: &[Extent]) -> Result<Listing, String> {
    let bytes: u64 = extents.iter().map(Extent::len).sum();
    let hash = |offset: usize| {
        let mut chunk = vec![0; (bytes as usize - offset).min(CHUNK_BYTES)];
        store::gather(extents, offset as u64, &mut chunk).map_err(|error| error.to_string())?;
        Ok(blake3::hash(&chunk).into())
    };
    let hashes = (0..bytes as usize).into_par_iter().step_by(CHUNK_BYTES).map(hash);
    Ok(Listing { formats, bytes, hashes: hashes.collect::<Result<_, String>>()? })
}
