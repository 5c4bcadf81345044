//! A part's bytes, as the tensors that the decoder asks for. Each is read only when it is asked for, so that loading
//! takes little more memory than the result.

use super::encoding::Encoding;
use super::lookup::DiskTable;
use super::{CHUNK_BYTES, Checkpoint, Chunk, Part};
use crate::ModelError;
use crate::decoder::{Lookup, Source, Table, Tensor};
use rayon::prelude::*;
use relay_kernels::{Arena, Linear, Rows};
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex, OnceLock};

pub struct PartWeights<'a> {
    checkpoint: &'a Checkpoint,
    /// The same, for weights that go on reading it after they are loaded.
    kept: Option<&'a Arc<Checkpoint>>,
    part: Part,
    /// Whether zeros stand in for the weights.
    is_blank: bool,
    /// Each with its place in the part.
    tensors: Vec<(Tensor, Encoding, Range<usize>)>,
    /// For its matrices, once packed.
    arena: Arena,
    /// The chunks that several tensors share, by their indices, each with how many of its bytes are still to be used.
    shared: Mutex<BTreeMap<u32, (Vec<u8>, usize)>>,
    /// Once a chunk has failed, the rest are not read, and what was built of them is thrown away.
    failure: OnceLock<ModelError>,
}

impl<'a> PartWeights<'a> {
    /// What `build` makes of a part. Every byte that it gets has been checked after it was read, so a file that changes
    /// meanwhile cannot slip through.
    pub fn load<T>(
        checkpoint: &'a Checkpoint,
        part: Part,
        build: impl FnOnce(&Self) -> T,
    ) -> Result<T, ModelError> {
        PartWeights::blank(checkpoint, part).build(build)
    }

    /// The same for a part that may have a [`Lookup`].
    pub fn load_to_keep<T>(
        checkpoint: &'a Arc<Checkpoint>,
        part: Part,
        build: impl FnOnce(&Self) -> T,
    ) -> Result<T, ModelError> {
        PartWeights { kept: Some(checkpoint), ..PartWeights::blank(checkpoint, part) }.build(build)
    }

    fn build<T>(mut self, build: impl FnOnce(&Self) -> T) -> Result<T, ModelError> {
        self.is_blank = false;
        let built = build(&self);
        self.failure.into_inner().map_or(Ok(built), Err)
    }

    /// Zeros in the shape of a part, but for a router and the norm before it: rows must choose different experts, as real ones do.
    pub fn blank(checkpoint: &'a Checkpoint, part: Part) -> Self {
        let mut end = 0;
        let place = |(tensor, encoding): (Tensor, Encoding)| {
            let start = end;
            end += encoding.stored_bytes(&tensor).expect("the manifest was checked");
            (tensor, encoding, start..end)
        };
        let tensors = checkpoint.manifest.tensors(part).map(place).collect();
        let arena = Arena::new(checkpoint.manifest.memory(part) as usize);
        Self {
            checkpoint,
            kept: None,
            part,
            is_blank: true,
            tensors,
            arena,
            shared: Mutex::default(),
            failure: OnceLock::new(),
        }
    }

    /// What follows the tensors.
    pub fn rest(&self) -> Vec<u8> {
        let start = self.tensors.last().map_or(0, |(.., place)| place.end);
        self.read(start..self.checkpoint.manifest.part(self.part).bytes as usize)
    }

    fn read(&self, range: Range<usize>) -> Vec<u8> {
        let mut bytes = vec![0; range.len()];
        if !self.is_blank && self.failure.get().is_none() {
            let (first, others) =
                bytes.split_at_mut(range.len().min(CHUNK_BYTES - range.start % CHUNK_BYTES));
            let (whole, last) = others.split_at_mut(others.len() - others.len() % CHUNK_BYTES);
            let second = range.start + first.len();
            let after_whole = second + whole.len();
            // Only the ends need a buffer. They are read on this thread, or the allocator would keep one for each.
            let (mut middle, whole) = (Ok(()), whole.par_chunks_mut(CHUNK_BYTES).enumerate());
            let read = |(index, piece): (usize, _)| self.read_piece(second + index * CHUNK_BYTES, piece);
            let ends = rayon::in_place_scope(|scope| {
                scope.spawn(|_| middle = whole.try_for_each(read));
                self.read_piece(range.start, first)?;
                if last.is_empty() { Ok(()) } else { self.read_piece(after_whole, last) }
            });
            if let Err(error) = ends.and(middle) {
                let _ = self.failure.set(error);
                bytes.fill(0);
            }
        }
        bytes
    }

    /// Fills `piece`, which lies within one chunk, from `start` in the part.
    fn read_piece(&self, start: usize, piece: &mut [u8]) -> Result<(), ModelError> {
        let chunk = Chunk { part: self.part, index: (start / CHUNK_BYTES) as u32 };
        // Only an empty piece can lie past the last chunk.
        let Some(length) = self.checkpoint.chunk_bytes(chunk) else { return Ok(()) };
        if piece.len() == length {
            return self.checkpoint.read_into(chunk, piece);
        }
        let shared = || self.shared.lock().expect("nothing panics under this lock");
        let known = shared().remove(&chunk.index);
        let (bytes, unused) = match known {
            Some(known) => known,
            None => {
                let mut bytes = vec![0; length];
                self.checkpoint.read_into(chunk, &mut bytes)?;
                (bytes, length)
            }
        };
        piece.copy_from_slice(&bytes[start % CHUNK_BYTES..][..piece.len()]);
        if unused > piece.len() {
            shared().insert(chunk.index, (bytes, unused - piece.len()));
        }
        Ok(())
    }

    fn find(&self, stem: &str, ending: &str) -> Option<(&Tensor, Encoding, Range<usize>)> {
        let found = self.tensors.iter().find(|(tensor, ..)| tensor.name.strip_suffix(ending) == Some(stem));
        found.map(|(tensor, encoding, place)| (tensor, *encoding, place.clone()))
    }
}

impl Source for PartWeights<'_> {
    fn table(&self, stem: &str) -> Table {
        let (tensor, encoding, place) = self.find(stem, ".weight").expect("the config lists the matrix");
        if self.is_blank && stem == "ffn_gate_inp" {
            return Table::of_floats(&Vec::from_iter(crate::question(tensor.weights())), tensor.inputs());
        }
        encoding.table(tensor, self.read(place))
    }

    fn matrix_of(&self, stem: &str, index: usize) -> Table {
        let (stack, encoding, place) = self.find(stem, ".weight").expect("the config lists the stack");
        let ranges = encoding.ranges_of(index, stack.shape[0], place.len()).into_iter();
        let pieces = ranges.map(|range| self.read(place.start + range.start..place.start + range.end));
        let stored = pieces.reduce(|first, second| [first, second].concat()).unwrap_or_default();
        encoding.table(&Tensor::matrix(stem, &stack.shape[1..]), stored)
    }

    fn pack(&self, rows: &[Rows<'_>], inputs: usize) -> Linear {
        Linear::new_in(&self.arena, rows, inputs)
    }

    fn large_linear(&self, stem: &str) -> Linear {
        let Some((tensor, encoding, place)) = self.find(stem, ".weight").filter(|it| it.1.has_rows()) else {
            return self.linear(&[stem]);
        };
        let (format, shape) = (encoding.format(), [tensor.weights() / tensor.inputs(), tensor.inputs()]);
        let row_bytes = format.row_bytes(tensor.inputs()).expect("the manifest was checked");
        let read = |it: Range<usize>| self.read(place.start + it.start..place.start + it.end);
        Linear::read_in(&self.arena, format, shape, |it| {
            encoding.rows(tensor, it.start / row_bytes..it.end / row_bytes, &read)
        })
    }

    fn lookup(&self) -> Box<dyn Lookup> {
        let (tensor, encoding, place) =
            self.find(Tensor::LOOKED_UP, ".weight").expect("the config lists the table");
        let mut table = DiskTable::blank(self.part, tensor, encoding, &place);
        if !self.is_blank
            && self.failure.get().is_none()
            && let Err(error) = table.open(self.kept.expect("it is loaded to be kept"), place.end)
        {
            let _ = self.failure.set(error);
        }
        Box::new(table)
    }

    fn vector(&self, stem: &str) -> Vec<f32> {
        let (_, encoding, place) = self.find(stem, ".weight").expect("the config lists the vector");
        let mut vector = encoding.floats(&self.read(place));
        if self.checkpoint.manifest.config.style.norms_lack_one.includes(stem)
            || self.is_blank && stem == "ffn_norm"
        {
            vector.iter_mut().for_each(|weight| *weight += 1.0);
        }
        vector
    }

    fn bias(&self, stem: &str) -> Vec<f32> {
        self.find(stem, ".bias")
            .map(|(_, encoding, place)| encoding.floats(&self.read(place)))
            .unwrap_or_default()
    }
}
