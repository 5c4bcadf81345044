//! From what a checkpoint's files say of themselves to where each part's bytes lie in them.

use super::encoding::{self, Encoding, MXFP4_GROUP};
use super::files::{Extent, File};
use super::holes::Rows;
use super::manifest::{Listing, Manifest};
use super::names::{EXPERT, FUSED, SHARD, block_prefix, stored_names};
use super::quantisation::Quantisation;
use crate::Part;
use crate::decoder::{Config, Projection, TOKENS_EXPERTS, Tensor};
use crate::family::Dialect;
use crate::text::TextSettings;
use relay_kernels::Format;
use std::{collections::BTreeMap, sync::Arc};

/// What safetensors calls scales that are powers of two.
const POWERS: &str = "F8_E8M0";

/// A checkpoint in its own files, as either kind of file describes it.
pub struct Contents {
    pub config: Config,
    /// See [`Settings::draft_blocks`](crate::family::Settings::draft_blocks).
    pub draft_blocks: usize,
    pub end_tokens: Vec<u32>,
    pub text: TextSettings,
    pub tensors: Tensors,
}

pub struct Tensors {
    pub dialect: Dialect,
    /// By the files' own names.
    pub stored: BTreeMap<String, Stored>,
    pub quantisation: Quantisation,
    /// Whether stacks are stored transposed even if they are square, so that their shapes cannot tell.
    pub has_columns: bool,
}

/// A tensor in a file.
#[derive(Clone)]
pub struct Stored {
    /// The name of its format, which we may lack.
    pub kind: String,
    pub shape: Vec<usize>,
    pub file: Arc<File>,
    pub offset: u64,
}

/// Adds one file's tensors. Of two with one name, nothing says which is meant.
pub fn add_tensors(
    all: &mut BTreeMap<String, Stored>,
    more: impl IntoIterator<Item = (String, Stored)>,
) -> Result<(), String> {
    more.into_iter().try_for_each(|(name, tensor)| match all.insert(name.clone(), tensor) {
        Some(_) => Err(format!("it has the tensor `{name}` twice")),
        None => Ok(()),
    })
}

impl Contents {
    /// A manifest that still lacks its hashes, and the bytes of each of its [`parts`](Manifest::parts).
    pub fn import(self) -> Result<(Manifest, Vec<Vec<Extent>>), String> {
        let Contents { config, draft_blocks, end_tokens, text, mut tensors } = self;
        let mut manifest = Manifest { config, end_tokens, listings: Vec::new() };
        let (mut parts, mut text) = (Vec::new(), text.into_bytes());
        for part in manifest.parts() {
            let (mut encodings, mut extents) = (Vec::new(), Vec::new());
            for tensor in part.tensors(&manifest.config) {
                encodings.push(tensors.take(part, &tensor, &mut extents)?);
            }
            if part == Part::Ends {
                extents.push(Extent::Memory(std::mem::take(&mut text)));
            }
            let bytes = extents.iter().map(Extent::length).sum();
            manifest.listings.push(Listing { encodings, bytes, hashes: Vec::new() });
            parts.push(extents);
        }
        // Running without a bias or an expert would give wrong text and no error.
        let drafts = (manifest.config.layers.len()..).take(draft_blocks.min(u8::MAX.into()));
        let drafts: Vec<String> = drafts.map(|block| block_prefix(tensors.dialect, block)).collect();
        // Some GGUF files repeat an indexer in the blocks that only follow it.
        let layers = manifest.config.layers.iter().enumerate();
        let followers =
            layers.filter(|(_, layer)| matches!(layer.attention.projection, Projection::Following(..)));
        let unused =
            [drafts, followers.map(|(block, _)| block_prefix(tensors.dialect, block) + "indexer.").collect()]
                .concat();
        match tensors.stored.keys().find(|name| !unused.iter().any(|prefix| name.starts_with(prefix))) {
            Some(name) => Err(format!("it has a tensor `{name}`, for which its architecture has no use")),
            None => Ok((manifest, parts)),
        }
    }
}

impl Tensors {
    /// Whether a block has the tensor that we call `name`.
    pub fn exists(&self, block: usize, name: &str) -> bool {
        stored_names(self.dialect, Some(block), name).iter().any(|name| self.has(name))
    }

    fn has(&self, name: &str) -> bool {
        let name = name.replace(EXPERT, "0").replace(SHARD, "0");
        ["", "_blocks", "_packed"].iter().any(|ending| self.stored.contains_key(&format!("{name}{ending}")))
    }

    /// Removes what the files hold of `tensor`, adds its bytes to `extents`, and says how they are encoded.
    fn take(&mut self, part: Part, tensor: &Tensor, extents: &mut Vec<Extent>) -> Result<Encoding, String> {
        let block = if let Part::Block(index) = part { Some(index.into()) } else { None };
        let names = stored_names(self.dialect, block, &tensor.name);
        // Gemma has two of the names of `ffn_norm`, and its norm after attention is another tensor.
        let found =
            names.iter().filter(|name| self.has(name)).min_by_key(|name| name.contains("post_attention"));
        let name = found.unwrap_or(&names[0]);
        if tensor.is_looked_up() {
            return self.take_table(name, tensor, extents);
        }
        if !name.contains(EXPERT) {
            self.unfuse(name, tensor);
            return self.take_named(name, tensor, extents);
        }
        let (one, first) = (Tensor { shape: tensor.shape[1..].into(), ..tensor.clone() }, extents.len());
        let take = |expert: usize| self.take_named(&name.replace(EXPERT, &expert.to_string()), &one, extents);
        let mut encodings = (0..tensor.shape[0]).map(take).collect::<Result<Vec<_>, _>>()?;
        encodings.dedup();
        match encodings[..] {
            [encoding @ (Encoding::Rows(_) | Encoding::Fp8 { .. } | Encoding::Int4 { .. })] => Ok(encoding),
            [Encoding::SplitMxfp4] => {
                let (codes, scales): (Vec<_>, Vec<_>) =
                    extents.drain(first..).enumerate().partition(|(nth, _)| nth % 2 == 0);
                extents.extend(codes.into_iter().chain(scales).map(|(_, extent)| extent));
                Ok(Encoding::SplitMxfp4)
            }
            _ => Err(format!("its tensors `{name}` are not all stored alike")),
        }
    }

    /// The same for a table that may lie in several tensors, and may end in rows that only pad it.
    fn take_table(
        &mut self,
        name: &str,
        table: &Tensor,
        extents: &mut Vec<Extent>,
    ) -> Result<Encoding, String> {
        let (mut rest, mut encodings) = (table.shape[0], Vec::new());
        for name in (0..).map(|shard: u32| name.replace(SHARD, &shard.to_string())) {
            let Some(rows) = self.stored.get_mut(&name).and_then(|stored| stored.shape.first_mut()) else {
                break;
            };
            *rows = rest.min(*rows);
            rest -= *rows;
            if *rows > 0 {
                let shard = Tensor { shape: vec![*rows, table.inputs()], ..table.clone() };
                encodings.push(self.take_named(&name, &shard, extents)?);
            }
            self.stored.remove(&name);
        }
        encodings.dedup();
        match encodings[..] {
            _ if rest > 0 => Err(format!("`{name}` lacks {rest} of its {} rows", table.shape[0])),
            [encoding @ Encoding::Rows(_)] => Ok(encoding),
            _ => Err(format!("its tensors `{name}` are not all stored alike, row after row")),
        }
    }

    /// Removes a short list of integers whose name ends so, and reads it.
    pub fn take_integers(&mut self, ending: &str) -> Result<Option<Vec<i64>>, String> {
        let Some((name, stored)) = self.stored.extract_if(.., |name, _| name.ends_with(ending)).next() else {
            return Ok(None);
        };
        let ("I64", &[count @ ..=4096]) = (stored.kind.as_str(), &stored.shape[..]) else {
            return Err(format!("`{name}` is no short list of I64"));
        };
        let mut bytes = vec![0; count * size_of::<i64>()];
        stored
            .file
            .read_exact_at(&mut bytes, stored.offset)
            .map_err(|error| format!("`{name}` cannot be read: {error}"))?;
        Ok(Some(encoding::integers(&bytes, true)))
    }

    /// Gives `name` the first rows that are left of a tensor which holds several, one after another.
    fn unfuse(&mut self, name: &str, tensor: &Tensor) -> Option<()> {
        let mut pairs = FUSED.iter().flat_map(|(fused, stems)| stems.iter().map(move |stem| (fused, stem)));
        let (fused, stem) = pairs.find(|(_, stem)| name.contains(*stem))?;
        let fused_name = (!self.has(name)).then(|| name.replace(stem, fused))?;
        let mut own = self.stored.remove(&fused_name)?;
        let (mut rest, rows) = (own.clone(), tensor.shape[0]);
        if *own.shape.first()? > rows {
            let bytes =
                format_named(&own.kind).and_then(|format| Encoding::Rows(format).stored_bytes(tensor));
            (own.shape[0], rest.shape[0]) = (rows, rest.shape[0] - rows);
            // A format that has no size is refused next.
            rest.offset = rest.offset.saturating_add(bytes.unwrap_or(0) as u64);
            self.stored.insert(fused_name, rest);
        }
        self.stored.insert(name.into(), own);
        Some(())
    }

    fn take_named(
        &mut self,
        name: &str,
        tensor: &Tensor,
        extents: &mut Vec<Extent>,
    ) -> Result<Encoding, String> {
        let (weights, mut shape) = (tensor.weights(), tensor.shape.clone());
        let last = shape.len() - 1;
        if let (Some(group), [_, _]) = (self.quantisation.int4_group, &shape[..])
            && self.stored.contains_key(&format!("{name}_packed"))
        {
            return self.take_int4(name, tensor, group, extents);
        }
        if !self.stored.contains_key(name) && self.has(name) && tensor.is_matrix {
            shape[last] /= MXFP4_GROUP;
            let codes_shape = [&shape[..], &[MXFP4_GROUP / 2]].concat();
            extents.push(self.extent(&format!("{name}_blocks"), "U8", &codes_shape, weights / 2)?);
            extents.push(self.extent(&format!("{name}_scales"), "U8", &shape, weights / MXFP4_GROUP)?);
            return Ok(Encoding::SplitMxfp4);
        }
        let kind = self.stored.get(name).ok_or_else(|| lacks(name))?.kind.clone();
        if kind == "F8_E4M3" && shape.len() == 3 {
            return self.take_mxfp8(name, tensor, extents);
        }
        if let ("F8_E4M3", Some(tile), [_, _]) = (kind.as_str(), self.quantisation.fp8_tile, &shape[..]) {
            let tiles = encoding::tiles(tensor, tile);
            extents.push(self.extent(name, &kind, &shape, weights)?);
            let name = format!("{name}_scale_inv");
            let (kind, scales) = match self.stored.get(&name).map(|scales| scales.kind.as_str()) {
                Some("BF16") => ("BF16", Format::BF16),
                Some(POWERS) => (POWERS, Format::MXFP4),
                _ => ("F32", Format::F32),
            };
            let size = encoding::scale_bytes_in(scales).expect("each of those is a scale");
            extents.push(self.extent(&name, kind, &tiles, tiles[0] * tiles[1] * size)?);
            return Ok(Encoding::Fp8 { tile, scales });
        }
        if let ("I8", Some(_), &[outputs, inputs]) = (kind.as_str(), self.quantisation.fp8_tile, &shape[..])
            && tensor.is_matrix
        {
            extents.push(self.extent(name, &kind, &[outputs, inputs / 2], weights / 2)?);
            let scales = [outputs, inputs / MXFP4_GROUP];
            extents.push(self.extent(
                &format!("{name}_scale_inv"),
                POWERS,
                &scales,
                weights / MXFP4_GROUP,
            )?);
            return Ok(Encoding::SplitMxfp4);
        }
        if matches!(kind.as_str(), "I32" | "I64") && tensor.name.starts_with(TOKENS_EXPERTS) {
            let encoding = Encoding::Integers { is_long: kind == "I64" };
            extents.push(self.extent(
                name,
                &kind,
                &shape,
                encoding.stored_bytes(tensor).expect("it is no matrix"),
            )?);
            return Ok(encoding);
        }
        // Newer GGUF files have a matrix for each group of heads, with the same bytes.
        if let Some(stored) = self.stored.get_mut(name).filter(|_| name.contains("attn_output_a."))
            && let [groups, outputs, inputs] = stored.shape[..]
        {
            stored.shape = vec![groups.saturating_mul(outputs), inputs];
        }
        let Some(format) = format_named(&kind) else {
            return Err(format!(
                "`{name}` is stored as {kind}, and only these are supported: {:?}",
                Format::ALL
            ));
        };
        let is_stack = self.dialect == Dialect::HuggingFace && tensor.is_matrix && shape.len() == 3;
        let encoding = if is_stack && (self.has_columns || self.stored[name].shape != shape) {
            shape.swap(1, 2);
            Encoding::Columns(format)
        } else {
            Encoding::Rows(format)
        };
        let bytes = encoding.stored_bytes(tensor);
        let bytes =
            bytes.ok_or_else(|| format!("`{name}` is stored as {kind}, which cannot hold {shape:?}"))?;
        extents.push(self.extent(name, &kind, &shape, bytes)?);
        Ok(encoding)
    }

    /// A stack of 8-bit floats, with a power of two for each 32 inputs, as Inkling 2 has its experts.
    fn take_mxfp8(
        &mut self,
        name: &str,
        stack: &Tensor,
        extents: &mut Vec<Extent>,
    ) -> Result<Encoding, String> {
        let (scales_name, count, weights) = (format!("{name}_scale"), stack.shape[0], stack.weights());
        let kind =
            if self.stored.get(&scales_name).is_some_and(|it| it.kind == POWERS) { POWERS } else { "U8" };
        let groups = [count, stack.shape[1], stack.inputs() / MXFP4_GROUP];
        let codes = self.extent(name, "F8_E4M3", &stack.shape, weights)?;
        let scales = self.extent(&scales_name, kind, &groups, weights / MXFP4_GROUP)?;
        extents.extend((0..count).flat_map(|index| [&codes, &scales].map(|all| all.share(index, count))));
        Ok(Encoding::Fp8 { tile: [1, MXFP4_GROUP as u16], scales: Format::MXFP4 })
    }

    /// A matrix of `compressed-tensors`, whose scales are each for a `group` of inputs.
    fn take_int4(
        &mut self,
        name: &str,
        tensor: &Tensor,
        group: u16,
        extents: &mut Vec<Extent>,
    ) -> Result<Encoding, String> {
        let (outputs, inputs, scales_name) = (tensor.shape[0], tensor.inputs(), format!("{name}_scale"));
        let is_half = self.stored.get(&scales_name).is_some_and(|scales| scales.kind == "F16");
        let (scales, groups) =
            (if is_half { Format::F16 } else { Format::BF16 }, inputs / usize::from(group));
        let encoding = Encoding::Int4 { group, scales };
        if encoding.stored_bytes(tensor).is_none() {
            return Err(format!("`{name}` has {inputs} inputs, which are no whole groups of {group}"));
        }
        extents.push(self.extent(
            &format!("{name}_packed"),
            "I32",
            &[outputs, inputs / 8],
            outputs * inputs / 2,
        )?);
        extents.push(self.extent(
            &scales_name,
            &format!("{scales:?}"),
            &[outputs, groups],
            outputs * groups * 2,
        )?);
        // It repeats what the settings say.
        self.stored.remove(&format!("{name}_shape"));
        Ok(encoding)
    }

    /// Removes a stored tensor, which must be of this kind and shape and take so many bytes.
    fn extent(&mut self, name: &str, kind: &str, shape: &[usize], bytes: usize) -> Result<Extent, String> {
        let stored = self.stored.remove(name).ok_or_else(|| lacks(name))?;
        // GGUF leaves out dimensions of 1.
        let dimensions =
            |shape: &[usize]| Vec::from_iter(shape.iter().copied().filter(|&length| length != 1));
        if stored.kind != kind || dimensions(&stored.shape) != dimensions(shape) {
            let Stored { shape: found, kind: found_kind, .. } = stored;
            return Err(format!(
                "`{name}` is {found:?} of {found_kind}, where its settings make it {shape:?} of {kind}"
            ));
        }
        // Nothing else tells such a copy from its original, whose norms lack the 1 that they are used with.
        if self.dialect == Dialect::HuggingFace
            && matches!((&stored.shape[..], shape), ([_, (2..), 1], [_, _]))
        {
            return Err(format!(
                "`{name}` is {:?}, as MLX saves a convolution, and MLX changes other weights too; use the publisher's folder or a \
                 GGUF file",
                stored.shape
            ));
        }
        if stored.offset.saturating_add(bytes as u64) > stored.file.length() {
            return Err(format!("it is cut short, before the end of `{name}`; download it again"));
        }
        let rows = Rows::of(name, shape, bytes).map(Arc::new);
        Ok(Extent::File { file: stored.file, offset: stored.offset, length: bytes as u64, rows })
    }
}

fn format_named(kind: &str) -> Option<Format> {
    Format::ALL.into_iter().find(|format| format!("{format:?}") == kind)
}

fn lacks(name: &str) -> String {
    format!("it lacks the tensor `{name}`")
}
