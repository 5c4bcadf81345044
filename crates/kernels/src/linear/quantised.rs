//! Quantised weights times rounded inputs.
//!
//! One superblock of a slab at a time is unpacked into 16-bit integers, which stay in the first-level
//! cache while every row of the batch is multiplied by them.

use super::format::specialise;
use super::groups::{GROUP, GROUPS, PAIRS, SUPERBLOCK};
use super::inputs::Rounded;
use super::layout::Layout;
use super::stored::Fields;
use super::tile::Tile;
use super::{Format, PANELS, Panels, codebook, most_rows};
use crate::Kernels;
use crate::line::LANES;
use fearless_simd::{dispatch, f32x16, i16x32, i32x16, prelude::*, u32x16};

/// Packs the stored `rows` of one slab, a row to a lane.
pub fn pack(format: Format, rows: &[&[u8]], words: &mut [Panels]) {
    specialise!(format, pack_as(rows, words))
}

fn pack_as<const FORMAT: usize>(rows: &[&[u8]], words: &mut [Panels]) {
    let (format, layout) = const { (Format::ALL[FORMAT], Layout::at(FORMAT)) };
    let superblock_bytes = const { SUPERBLOCK / Format::ALL[FORMAT].unit().0 * Format::ALL[FORMAT].unit().1 };
    let mut packed = vec![0; layout.words(GROUPS)];
    for (index, words) in words.chunks_mut(layout.words(GROUPS)).enumerate() {
        for (output, row) in rows.iter().enumerate() {
            let bytes = &row[index * superblock_bytes..row.len().min((index + 1) * superblock_bytes)];
            layout.pack(&Fields::read(format, bytes), bytes.len() * GROUPS / superblock_bytes, &mut packed);
            for (panels, &word) in words.iter_mut().zip(&packed) {
                panels[output / LANES].0[output % LANES] = f32::from_bits(word);
            }
        }
    }
}

/// The weights of 32 outputs.
#[derive(Clone, Copy)]
pub struct QuantisedSlab<'a> {
    pub format: Format,
    is_nested: bool,
    has_offsets: bool,
    sides: usize,
    superblock_words: usize,
    words: &'a [Panels],
    depth: usize,
}

impl<'a> QuantisedSlab<'a> {
    /// `None` if the format is one of floats.
    pub fn new(format: Format, words: &'a [Panels], depth: usize) -> Option<Self> {
        let (is_nested, has_offsets, superblock_words) = match Layout::of(format) {
            Some(layout) => (layout.is_nested(), layout.has_offsets, layout.words(GROUPS)),
            None if format.has_codebook() => (true, false, codebook::words(format)),
            None => return None,
        };
        let sides = Layout::of(format).map_or(1, Layout::sides);
        Some(QuantisedSlab { format, is_nested, has_offsets, sides, superblock_words, words, depth })
    }

    /// Adds the products with `inputs[superblocks][rows]` to `sums[rows]`.
    pub fn multiply(self, kernels: Kernels, tile: &mut Tile, inputs: &[Rounded], sums: &mut [Panels]) {
        let multiply = match (self.is_nested, self.has_offsets) {
            _ if self.sides == 2 => multiply::<1, 2, false>,
            (true, true) => multiply::<GROUPS, 1, true>,
            (true, false) => multiply::<GROUPS, 1, false>,
            (false, true) => multiply::<1, 1, true>,
            (false, false) => multiply::<1, 1, false>,
        };
        for ((groups, words), inputs) in self.superblocks().zip(inputs.chunks_exact(sums.len())) {
            tile.unpack(kernels, self.format, groups, words);
            multiply(kernels, tile, groups, inputs, sums);
        }
    }

    /// Writes the weights of one output.
    pub fn row(self, kernels: Kernels, tile: &mut Tile, output: usize, weights: &mut [f32]) {
        let float = |panels: &Panels| panels[output / LANES].0[output % LANES];
        for ((groups, words), weights) in self.superblocks().zip(weights.chunks_mut(SUPERBLOCK)) {
            tile.unpack(kernels, self.format, groups, words);
            for (at, weight) in weights.iter_mut().enumerate() {
                let (group, side) = (at / GROUP, at % GROUP / PAIRS);
                let integer = |panels| f32::from((float(panels).to_bits() >> (16 * side)) as i16);
                let run = if self.is_nested { 0 } else { group * self.sides + side % self.sides };
                *weight = integer(&tile.weights[group][at % PAIRS]) * float(&tile.scales[run]);
                if self.has_offsets {
                    *weight += integer(&tile.minimums[group]) * float(&tile.offsets[run]);
                }
            }
        }
    }

    /// Each one's number of groups, and its words.
    #[inline(always)]
    pub fn superblocks(self) -> impl Iterator<Item = (usize, &'a [Panels])> {
        let groups = (0..).map(move |index| (self.depth / GROUP - index * GROUPS).min(GROUPS));
        self.words.chunks(self.superblock_words).zip(groups).map(|(words, groups)| (groups, words))
    }
}

/// The exact sums of a run's products, `[rows][panels]`.
type Dots<S, const ROWS: usize> = [[i32x16<S>; PANELS]; ROWS];

/// Multiplies as many rows at a time as leave their sums in registers.
fn multiply<const RUN: usize, const SIDES: usize, const OFFSETS: bool>(
    kernels: Kernels,
    tile: &Tile,
    groups: usize,
    mut inputs: &[Rounded],
    mut sums: &mut [Panels],
) {
    let runs = groups.min(GROUPS) / RUN * SIDES;
    dispatch!(kernels.0, simd => {
        add_rows::<_, RUN, SIDES, OFFSETS, 8>(simd, tile, runs, &mut inputs, &mut sums);
        add_rows::<_, RUN, SIDES, OFFSETS, 4>(simd, tile, runs, &mut inputs, &mut sums);
        add_rows::<_, RUN, SIDES, OFFSETS, 2>(simd, tile, runs, &mut inputs, &mut sums);
        add_rows::<_, RUN, SIDES, OFFSETS, 1>(simd, tile, runs, &mut inputs, &mut sums);
    })
}

/// Takes `ROWS` rows at a time off the front of `inputs` and `sums`, while there are so many.
#[inline(always)]
fn add_rows<S: Simd, const RUN: usize, const SIDES: usize, const OFFSETS: bool, const ROWS: usize>(
    simd: S,
    tile: &Tile,
    runs: usize,
    inputs: &mut &[Rounded],
    sums: &mut &mut [Panels],
) {
    if const { ROWS > most_rows::<S>() } {
        return;
    }
    let (input_sets, sum_sets);
    (input_sets, *inputs) = inputs.as_chunks::<ROWS>();
    (sum_sets, *sums) = std::mem::take(sums).as_chunks_mut::<ROWS>();
    for (inputs, sums) in input_sets.iter().zip(sum_sets) {
        for index in 0..runs {
            let mut dots = [[i32x16::splat(simd, 0); PANELS]; ROWS];
            let (first, mask) = (index / SIDES * RUN, side_mask(index % SIDES, SIDES));
            for group in first..first + RUN {
                for (pair, weights) in tile.weights[group].iter().enumerate() {
                    add_products(&mut dots, weights, |row| inputs[row].pairs[group][pair] & mask);
                }
            }
            Run { index, groups: RUN, has_offsets: OFFSETS }.add(tile, dots, inputs, sums);
        }
    }
}

/// The bits of a pair that are on one of a group's [sides](Layout::sides).
#[inline(always)]
pub fn side_mask(side: usize, sides: usize) -> u32 {
    if sides == 1 { u32::MAX } else { 0xffff << (16 * side) }
}

/// The groups of a superblock that share a float for a scale.
pub struct Run {
    pub index: usize,
    pub groups: usize,
    pub has_offsets: bool,
}

impl Run {
    /// Scales the run's `dots`, and adds them and its offsets to `sums`. Only here is anything rounded.
    #[inline(always)]
    pub fn add<S: Simd, const ROWS: usize>(
        self,
        tile: &Tile,
        dots: Dots<S, ROWS>,
        inputs: &[Rounded; ROWS],
        sums: &mut [Panels; ROWS],
    ) {
        let simd = dots[0][0].simd;
        for ((dots, inputs), sums) in dots.into_iter().zip(inputs).zip(sums) {
            let mut offset_dots = [[i32x16::splat(simd, 0); PANELS]];
            if self.has_offsets {
                for group in self.index * self.groups..(self.index + 1) * self.groups {
                    add_products(&mut offset_dots, &tile.minimums[group], |_| inputs.sums[group]);
                }
            }
            for (panel, sum) in sums.iter_mut().enumerate() {
                let mut term =
                    dots[panel].to_float::<f32x16<S>>() * tile.scales[self.index][panel].load(simd);
                if self.has_offsets {
                    term += offset_dots[0][panel].to_float::<f32x16<S>>()
                        * tile.offsets[self.index][panel].load(simd);
                }
                sum.store(sum.load(simd) + term * inputs.scale);
            }
        }
    }
}

#[inline(always)]
fn add_products<S: Simd, const ROWS: usize>(
    dots: &mut Dots<S, ROWS>,
    weights: &Panels,
    pair: impl Fn(usize) -> u32,
) {
    for (row, dots) in dots.iter_mut().enumerate() {
        for (dot, weights) in dots.iter_mut().zip(weights) {
            *dot += products(weights.load(dot.simd).bitcast::<i16x32<S>>(), pair(row));
        }
    }
}

/// Each lane's pair of weights times one pair of inputs.
#[inline(always)]
pub fn products<S: Simd>(weights: i16x32<S>, inputs: u32) -> i32x16<S> {
    weights.pairwise_dot_product(u32x16::splat(weights.simd, inputs).bitcast::<i16x32<S>>())
}
