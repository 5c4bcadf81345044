//! 64 outputs of a linear layer: what one thread computes at a time.

use super::Format;
use super::group::{GROUP, Group};
use crate::Kernels;
use crate::line::{LANES, prefetch, widen};
use fearless_simd::{dispatch, f32x16, i16x32, i32x16, prelude::*, u16x32, u32x16};

const PANELS: usize = 4;
pub const SLAB: usize = PANELS * LANES;

/// So many rows share the unpacking of each weight.
const TILE_ROWS: usize = 4;

/// How far ahead of the arithmetic lines are fetched. The CPU's own guesses stop at each page's end.
const LINES_AHEAD: usize = 48;

/// One word of each of 16 outputs.
#[derive(Clone, Copy, Debug, Default)]
#[repr(align(64))]
struct Words([u32; LANES]);

#[derive(Debug)]
pub struct Slab {
    format: Format,
    /// At most [`SLAB`]. The rest have zeros for weights.
    pub outputs: usize,
    /// `[groups][panels][the format's words]`, which is the order of their use.
    lines: Box<[Words]>,
}

impl Slab {
    pub fn new(format: Format, rows: &[&[u8]], inputs: usize) -> Slab {
        let mut words = vec![0; format.words()];
        let mut lines = vec![Words::default(); inputs / GROUP * PANELS * words.len()];
        for (output, row) in rows.iter().enumerate() {
            for (group, lines) in lines.chunks_exact_mut(PANELS * words.len()).enumerate() {
                format.pack(row, group, &mut words);
                for (line, &word) in lines[output / LANES * words.len()..].iter_mut().zip(&words) {
                    line.0[output % LANES] = word;
                }
            }
        }
        Slab { format, outputs: rows.len(), lines: lines.into() }
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&*self.lines)
    }

    pub fn row(&self, output: usize, weights: &mut [f32]) {
        let words = self.format.words();
        for (lines, weights) in self.lines.chunks_exact(PANELS * words).zip(weights.chunks_exact_mut(GROUP)) {
            let word = |at: usize| lines[output / LANES * words + at].0[output % LANES];
            for (i, weight) in weights.iter_mut().enumerate() {
                *weight = self.format.weight(word, i);
            }
        }
    }

    /// Multiplies `inputs[rows][groups]` into `outputs[rows]`.
    pub fn multiply(&self, kernels: Kernels, inputs: &[Group], outputs: &mut [[f32; SLAB]]) {
        let run = match self.format {
            Format::F32 => multiply::<Floats>,
            Format::F16 => multiply::<Halves<false>>,
            Format::BF16 => multiply::<Halves<true>>,
            Format::Q8_0 => multiply::<SignedBytes<1>>,
            Format::Q6_K => multiply::<SignedBytes<2>>,
            Format::Q4_0 | Format::Q4_1 => multiply::<Nibbles<1>>,
            Format::Q4_K => multiply::<Nibbles<2>>,
            Format::Q5_K => multiply::<OffsetBytes>,
        };
        run(kernels, &self.lines, inputs, outputs);
    }
}

fn multiply<L: Layout>(kernels: Kernels, lines: &[Words], inputs: &[Group], outputs: &mut [[f32; SLAB]]) {
    let groups = lines.len() / (PANELS * L::WORDS);
    let (tiles, rest) = outputs.as_chunks_mut::<TILE_ROWS>();
    let (tiled, single) = inputs.split_at(tiles.len() * TILE_ROWS * groups);
    dispatch!(kernels.0, simd => {
        for (inputs, outputs) in tiled.chunks_exact(TILE_ROWS * groups).zip(tiles) {
            tile::<_, L, TILE_ROWS>(simd, lines, inputs, outputs);
        }
        for (inputs, output) in single.chunks_exact(groups).zip(rest) {
            tile::<_, L, 1>(simd, lines, inputs, std::array::from_mut(output));
        }
    })
}

#[inline(always)]
fn tile<S: Simd, L: Layout, const ROWS: usize>(
    simd: S,
    lines: &[Words],
    inputs: &[Group],
    outputs: &mut [[f32; SLAB]; ROWS],
) {
    let groups = inputs.len() / ROWS;
    let mut sums = [[f32x16::splat(simd, 0.0); ROWS]; PANELS];
    for (group, lines) in lines.chunks_exact(PANELS * L::WORDS).enumerate() {
        let rows = std::array::from_fn(|row| &inputs[row * groups + group]);
        for (lines, sums) in lines.chunks_exact(L::WORDS).zip(&mut sums) {
            for line in 0..L::WORDS {
                prefetch(simd, lines.as_ptr().wrapping_add(line + LINES_AHEAD).cast());
            }
            L::add(simd, lines, rows, sums);
        }
    }
    for (panel, sums) in sums.iter().enumerate() {
        for (sum, output) in sums.iter().zip(&mut *outputs) {
            sum.store_slice(&mut output[panel * LANES..][..LANES]);
        }
    }
}

/// One way that [`Format::pack`] lays out a group.
trait Layout {
    const WORDS: usize;

    /// Adds the products of one group's weights and each row's inputs to that row's sum.
    fn add<S: Simd, const N: usize>(simd: S, lines: &[Words], rows: [&Group; N], sums: &mut [f32x16<S>; N]);
}

struct Floats;

impl Layout for Floats {
    const WORDS: usize = Format::F32.words();

    #[inline(always)]
    fn add<S: Simd, const N: usize>(simd: S, lines: &[Words], rows: [&Group; N], sums: &mut [f32x16<S>; N]) {
        for (i, line) in lines.iter().enumerate() {
            for (sum, row) in sums.iter_mut().zip(rows) {
                *sum = line.floats(simd).mul_add_precise(row.floats[i], *sum);
            }
        }
    }
}

/// 16-bit floats: IEEE's, or the upper half of an `f32`.
struct Halves<const UPPER: bool>;

impl<const UPPER: bool> Layout for Halves<UPPER> {
    const WORDS: usize = Format::F16.words();

    #[inline(always)]
    fn add<S: Simd, const N: usize>(simd: S, lines: &[Words], rows: [&Group; N], sums: &mut [f32x16<S>; N]) {
        for (pair, line) in lines.iter().enumerate() {
            let [low, high] = if UPPER { line.upper_halves(simd) } else { line.halves(simd) };
            for (sum, row) in sums.iter_mut().zip(rows) {
                *sum = low.mul_add_precise(row.floats[2 * pair], *sum);
                *sum = high.mul_add_precise(row.floats[2 * pair + 1], *sum);
            }
        }
    }
}

/// Signed bytes, in so many runs that each have a scale.
struct SignedBytes<const SCALES: usize>;

impl<const SCALES: usize> Layout for SignedBytes<SCALES> {
    const WORDS: usize = 8 + SCALES;

    #[inline(always)]
    fn add<S: Simd, const N: usize>(simd: S, lines: &[Words], rows: [&Group; N], sums: &mut [f32x16<S>; N]) {
        for run in 0..SCALES {
            let mut dots = [i32x16::splat(simd, 0); N];
            for (word, line) in lines[..8].iter().enumerate().skip(run * 8 / SCALES).take(8 / SCALES) {
                let codes: i16x32<S> = line.load(simd).bitcast();
                dot(codes << 8 >> 8, rows, 2 * word, &mut dots);
                dot(codes >> 8, rows, 2 * word + 1, &mut dots);
            }
            scale(lines[8 + run].floats(simd), dots, rows, sums);
        }
    }
}

/// Bytes with a scale and an offset.
struct OffsetBytes;

impl Layout for OffsetBytes {
    const WORDS: usize = Format::Q5_K.words();

    #[inline(always)]
    fn add<S: Simd, const N: usize>(simd: S, lines: &[Words], rows: [&Group; N], sums: &mut [f32x16<S>; N]) {
        SignedBytes::<1>::add(simd, lines, rows, sums);
        for (sum, row) in sums.iter_mut().zip(rows) {
            *sum = lines[9].floats(simd).mul_add_precise(row.sum, *sum);
        }
    }
}

/// Four-bit codes with a scale and an offset, which take so many words.
struct Nibbles<const FACTOR_WORDS: usize>;

impl<const FACTOR_WORDS: usize> Layout for Nibbles<FACTOR_WORDS> {
    const WORDS: usize = 4 + FACTOR_WORDS;

    #[inline(always)]
    fn add<S: Simd, const N: usize>(simd: S, lines: &[Words], rows: [&Group; N], sums: &mut [f32x16<S>; N]) {
        let mut dots = [i32x16::splat(simd, 0); N];
        for (word, line) in lines[..4].iter().enumerate() {
            let codes: u16x32<S> = line.load(simd).bitcast();
            dot((codes & 15).bitcast(), rows, 4 * word, &mut dots);
            dot((codes >> 4 & 15).bitcast(), rows, 4 * word + 1, &mut dots);
            dot((codes >> 8 & 15).bitcast(), rows, 4 * word + 2, &mut dots);
            dot((codes >> 12).bitcast(), rows, 4 * word + 3, &mut dots);
        }
        let [factor, offset] = match FACTOR_WORDS {
            1 => lines[4].halves(simd),
            _ => [lines[4].floats(simd), lines[5].floats(simd)],
        };
        scale(factor, dots, rows, sums);
        for (sum, row) in sums.iter_mut().zip(rows) {
            *sum = offset.mul_add_precise(row.sum, *sum);
        }
    }
}

/// A group's products add up to 2²⁷ at most, so nothing overflows.
#[inline(always)]
fn dot<S: Simd, const N: usize>(codes: i16x32<S>, rows: [&Group; N], pair: usize, dots: &mut [i32x16<S>; N]) {
    for (dot, row) in dots.iter_mut().zip(rows) {
        let inputs: i16x32<S> = u32x16::splat(codes.simd, row.pairs[pair]).bitcast();
        *dot += codes.pairwise_dot_product(inputs);
    }
}

#[inline(always)]
fn scale<S: Simd, const N: usize>(
    factor: f32x16<S>,
    dots: [i32x16<S>; N],
    rows: [&Group; N],
    sums: &mut [f32x16<S>; N],
) {
    for ((sum, dot), row) in sums.iter_mut().zip(dots).zip(rows) {
        *sum = dot.to_float::<f32x16<S>>().mul_add_precise(factor * row.scale, *sum);
    }
}

impl Words {
    #[inline(always)]
    fn load<S: Simd>(&self, simd: S) -> u32x16<S> {
        u32x16::load_array_ref(simd, &self.0)
    }

    #[inline(always)]
    fn floats<S: Simd>(&self, simd: S) -> f32x16<S> {
        f32x16::from_bits(self.load(simd))
    }

    #[inline(always)]
    fn upper_halves<S: Simd>(&self, simd: S) -> [f32x16<S>; 2] {
        [f32x16::from_bits(self.load(simd) << 16), f32x16::from_bits(self.load(simd) & 0xffff_0000)]
    }

    #[inline(always)]
    fn halves<S: Simd>(&self, simd: S) -> [f32x16<S>; 2] {
        [widen(self.load(simd) << 16), widen(self.load(simd))]
    }
}
