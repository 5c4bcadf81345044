//! Linear layers of any size and format.

mod arena;
mod codebook;
mod floats;
mod format;
mod groups;
mod inputs;
mod layout;
mod panels;
mod quantised;
mod single;
mod stored;
mod tile;

pub use arena::Arena;
pub use codebook::ENTRIES as CODEBOOK_ENTRIES;
pub use format::Format;
pub(crate) use quantised::products;

use crate::line::LANES;
use crate::threads::share_out;
use crate::{Kernels, Matrix, ReadAhead};
use arena::Words;
use fearless_simd::prelude::*;
use groups::{GROUP, SUPERBLOCK};
use layout::Layout;
use panels::{PANELS, Panels, SLAB, fetch_ahead};
use quantised::QuantisedSlab;
use rayon::prelude::*;
use std::cell::RefCell;
use std::ops::Range;
use tile::Tile;

thread_local! {
    /// Kept so that a slab allocates nothing. They carry nothing between slabs.
    static SCRATCH: RefCell<(Box<Tile>, Vec<Panels>)> = RefCell::default();
}

/// A linear layer's weights.
#[derive(Debug)]
pub struct Linear(Weights);

#[derive(Debug)]
enum Weights {
    /// For layers so small that a step takes microseconds: no thread and no allocation.
    Small(Matrix),
    Tensors {
        inputs: usize,
        tensors: Vec<Tensor>,
    },
}

/// The stored rows of one tensor: an output each.
#[derive(Debug)]
pub struct Rows<'a> {
    /// How they are stored.
    pub format: Format,
    /// Each of [`Format::row_bytes`].
    pub rows: Vec<&'a [u8]>,
}

/// One tensor as it lies in memory, which is the same for every instruction set. A GPU can multiply by a copy of it.
#[derive(Clone, Copy, Debug)]
pub struct Packed<'a> {
    /// Of the stored rows.
    pub format: Format,
    /// How many of those there were.
    pub outputs: usize,
    /// For each 32 outputs, their words side by side.
    pub bytes: &'a [u8],
}

#[derive(Debug)]
struct Tensor {
    format: Format,
    outputs: usize,
    slab_words: usize,
    /// Slab after slab. The last is padded with outputs that nothing reads.
    words: Words,
    /// The outputs whose rows have a half float or an exponent that is not finite. The kernels take that for a large number, so these
    /// outputs are made NaN afterwards.
    spoilt: Vec<usize>,
}

/// A view of one slab of a tensor.
#[derive(Clone, Copy)]
struct Slab<'a> {
    format: Format,
    outputs: usize,
    words: &'a [Panels],
}

impl From<Matrix> for Linear {
    fn from(matrix: Matrix) -> Linear {
        Linear(Weights::Small(matrix))
    }
}

impl Format {
    /// How many weights a [run](Kernels::linear) has, and whether those have offsets. `None` for floats.
    pub fn run(self) -> Option<(usize, bool)> {
        match Layout::of(self) {
            Some(it) => Some((if it.is_nested() { SUPERBLOCK } else { GROUP / it.sides() }, it.has_offsets)),
            None => self.has_codebook().then_some((SUPERBLOCK, false)),
        }
    }

    /// The bytes that so many weights take in a [`Linear`].
    pub fn packed_bytes(self, weights: usize) -> usize {
        match Layout::of(self) {
            Some(layout) => layout.row_words(weights) * size_of::<u32>(),
            None if self.has_codebook() => weights / SUPERBLOCK * codebook::words(self) * size_of::<u32>(),
            None => weights * self.unit().1 / GROUP,
        }
    }
}

impl Linear {
    /// Packs tensors that take the same inputs, so that their outputs follow each other.
    pub fn new(tensors: &[Rows<'_>], inputs: usize) -> Linear {
        Linear::new_in(&Arena::default(), tensors, inputs)
    }

    /// The same, with the weights in `arena`.
    pub fn new_in(arena: &Arena, tensors: &[Rows<'_>], inputs: usize) -> Linear {
        Linear(Weights::Tensors {
            inputs,
            tensors: tensors.iter().map(|rows| Tensor::new(arena, rows, inputs)).collect(),
        })
    }

    /// The same for one tensor that is too large to be in memory twice. `read` gives a range of its stored bytes at a time.
    pub fn read_in(
        arena: &Arena,
        format: Format,
        [outputs, inputs]: [usize; 2],
        read: impl Fn(Range<usize>) -> Vec<u8>,
    ) -> Linear {
        const PIECE_BYTES: usize = 4 << 20;
        let row_bytes = format.row_bytes(inputs).expect("rows are whole");
        let at_once = PIECE_BYTES.div_ceil(row_bytes).next_multiple_of(SLAB);
        let mut tensor = Tensor::blank(arena, format, outputs, inputs);
        for first in (0..outputs).step_by(at_once) {
            let piece = read(first * row_bytes..outputs.min(first + at_once) * row_bytes);
            tensor.fill(first, &Vec::from_iter(piece.chunks_exact(row_bytes)));
        }
        Linear(Weights::Tensors { inputs, tensors: vec![tensor] })
    }

    /// The width of a product's row.
    #[inline]
    pub fn outputs(&self) -> usize {
        match &self.0 {
            Weights::Small(matrix) => matrix.outputs(),
            Weights::Tensors { tensors, .. } => tensors.iter().map(|tensor| tensor.outputs).sum(),
        }
    }

    /// The tensors that it was packed from.
    pub fn packed(&self) -> impl Iterator<Item = Packed<'_>> {
        let tensors = if let Weights::Tensors { tensors, .. } = &self.0 { &tensors[..] } else { &[] };
        tensors.iter().map(|&Tensor { format, outputs, ref words, .. }| Packed {
            format,
            outputs,
            bytes: bytemuck::cast_slice(words.get()),
        })
    }

    /// Lists the weights, if they are so few that the layer cannot fetch ahead within them.
    #[inline]
    pub fn announce(&self, ahead: &mut ReadAhead) {
        if let Weights::Small(matrix) = &self.0 {
            matrix.announce(ahead);
        }
    }

    /// Writes the weights of one output, which must be of the first tensor.
    pub fn row(&self, output: usize, weights: &mut [f32]) {
        let (inputs, tensor) = match &self.0 {
            Weights::Small(matrix) => return matrix.row(output, weights),
            Weights::Tensors { inputs, tensors } => (*inputs, &tensors[0]),
        };
        if tensor.spoilt.binary_search(&output).is_ok() {
            return weights.fill(f32::NAN);
        }
        let Slab { format, words, .. } = tensor.slab(output / SLAB);
        let (kernels, output) = (Kernels::best(), output % SLAB);
        match QuantisedSlab::new(format, words, inputs) {
            Some(slab) => SCRATCH.with_borrow_mut(|(tile, _)| slab.row(kernels, tile, output, weights)),
            None => floats::row(kernels, format, words.as_flattened(), output, weights),
        }
    }
}

impl Tensor {
    fn new(arena: &Arena, &Rows { format, ref rows }: &Rows<'_>, inputs: usize) -> Tensor {
        assert!(rows.iter().all(|row| Some(row.len()) == format.row_bytes(inputs)), "rows are whole");
        let mut tensor = Tensor::blank(arena, format, rows.len(), inputs);
        tensor.fill(0, rows);
        tensor
    }

    fn blank(arena: &Arena, format: Format, outputs: usize, inputs: usize) -> Tensor {
        let slab_words = format.packed_bytes(inputs) / size_of::<u32>();
        let words = arena.take(outputs.div_ceil(SLAB) * slab_words);
        Tensor { format, outputs, slab_words, words, spoilt: Vec::new() }
    }

    /// Packs the next `rows`, of which the `first` begins a slab.
    fn fill(&mut self, first: usize, rows: &[&[u8]]) {
        let Tensor { format, slab_words, .. } = *self;
        let words = &mut self.words.get_mut()[first / SLAB * slab_words..];
        let pack = match Layout::of(format) {
            Some(_) => quantised::pack,
            None if format.has_codebook() => codebook::pack,
            None => floats::pack,
        };
        let slabs = rows.par_chunks(SLAB).zip(words.par_chunks_mut(slab_words));
        slabs.for_each(|(rows, words)| pack(format, rows, words));
        let spoilt = (0..rows.len()).into_par_iter().filter(|&output| !format.is_finite(rows[output]));
        self.spoilt.par_extend(spoilt.map(|output| first + output));
    }

    fn is_quantised(&self) -> bool {
        Layout::of(self.format).is_some() || self.format.has_codebook()
    }

    fn slab(&self, index: usize) -> Slab<'_> {
        let words = &self.words.get()[index * self.slab_words..][..self.slab_words];
        Slab { format: self.format, outputs: SLAB.min(self.outputs - index * SLAB), words }
    }

    fn slabs(&self) -> impl Iterator<Item = Slab<'_>> {
        (0..self.outputs.div_ceil(SLAB)).map(|index| self.slab(index))
    }
}

impl Kernels {
    /// Multiplies `inputs[rows][layer inputs]` into `outputs[rows][layer outputs]`, on rayon's threads.
    /// No sum is ever split between threads.
    ///
    /// With floats for weights, the sums are those of [`matmul`](Self::matmul).
    ///
    /// For quantised weights, each 256 inputs are rounded to 12-bit integers under one scale. A *run* is the
    /// weights that share a float for a scale: 256 in the K-quants, IQ1 to IQ3 and IQ4_XS, 16 in NVFP4, and otherwise 32. Within a
    /// run, products are summed exactly as integers, and so are those of the offsets. The two sums are
    /// multiplied by their floats, added, and multiplied by the inputs' scale. These terms are added in
    /// order, from zero. Each operation is rounded by itself, so no fused multiply-add is needed.
    #[inline]
    pub fn linear(self, layer: &Linear, inputs: &[f32], outputs: &mut [f32]) {
        match &layer.0 {
            Weights::Small(matrix) => self.matmul(matrix, inputs, outputs),
            Weights::Tensors { inputs: depth, tensors } => {
                assert_eq!(inputs.len() * layer.outputs(), outputs.len() * depth);
                self.by_slabs(tensors, *depth, inputs, outputs);
                spoil(tensors, layer.outputs(), outputs);
            }
        }
    }

    fn by_slabs(self, tensors: &[Tensor], depth: usize, inputs: &[f32], outputs: &mut [f32]) {
        let rows @ 1.. = inputs.len() / depth else { return };
        let is_quantised = tensors.iter().any(Tensor::is_quantised);
        let rounded = if is_quantised { inputs::round(self, inputs, depth) } else { Vec::new() };
        let digits = if rows == 1 { single::digits(self, &rounded) } else { Vec::new() };
        let slabs = Vec::from_iter(tensors.iter().flat_map(Tensor::slabs));

        // [slabs][rows]: each slab's columns, for its thread to write to.
        let mut columns = Vec::with_capacity(slabs.len() * rows);
        let mut output_rows = Vec::from_iter(outputs.chunks_exact_mut(outputs.len() / rows));
        for slab in &slabs {
            columns.extend(
                output_rows.iter_mut().map(|row| row.split_off_mut(..slab.outputs).expect("it fits")),
            );
        }

        let mut tasks = Vec::from_iter(slabs.iter().zip(columns.chunks_exact_mut(rows)));
        share_out(&mut tasks, size_of_val(slabs[0].words) * rows, |_, tasks| {
            SCRATCH.with_borrow_mut(|(tile, sums)| {
                for (slab, columns) in tasks {
                    sums.clear();
                    sums.resize(rows, Panels::default());
                    match QuantisedSlab::new(slab.format, slab.words, depth) {
                        Some(slab) if rows == 1 && !slab.format.has_codebook() => {
                            single::multiply(self, slab, tile, (&rounded, &digits), &mut sums[0])
                        }
                        Some(slab) => slab.multiply(self, tile, &rounded, sums),
                        None => floats::multiply(self, slab.format, slab.words.as_flattened(), inputs, sums),
                    }
                    for (column, sums) in columns.iter_mut().zip(&*sums) {
                        column.copy_from_slice(&sums.map(|line| line.0).as_flattened()[..slab.outputs]);
                    }
                }
            });
        });
    }
}

/// Makes each tensor's spoilt outputs NaN, in every row of `outputs[rows][width]`.
fn spoil(tensors: &[Tensor], width: usize, outputs: &mut [f32]) {
    let mut first = 0;
    for tensor in tensors {
        for output in &tensor.spoilt {
            outputs.chunks_exact_mut(width).for_each(|row| row[first + output] = f32::NAN);
        }
        first += tensor.outputs;
    }
}

/// How many rows' sums fit in the registers, beside a slab's weights.
const fn most_rows<S: Simd>() -> usize {
    if S::f32s::LEN == LANES { 8 } else { 2 }
}
