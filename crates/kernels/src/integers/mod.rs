//! Attention whose two products are sums of integers. Those are exact in any order, so a GPU's tensor cores give the same bits.
//!
//! Queries and keys are [rounded](rounding) to 12 bits, and values to 8. Each page then has a softmax of its own, whose weights
//! are multiplied by their values' scales and rounded to 15 bits. Pages are merged in order within *segments*, and then the segments
//! in order, so that a GPU can share out a long context. Both are fixed by absolute positions, and what is hidden changes no bit.

mod page;
mod rounding;

pub use page::{copy, put};

use crate::attention::{PAGES_AHEAD, hide};
use crate::kv_cache::{PAGE_POSITIONS, PAGE_VECTORS, bounded};
use crate::line::{LANES, Line, is_wide, prefetch_far};
use crate::linear::products;
use crate::{Attention, Kernels, KvCache, KvShape, ReadAhead};
use fearless_simd::{dispatch, f32x16, i16x32, i32x16, prelude::*, u32x16};
use page::{KEY_STRIPS, Page, Strip, VALUE_STRIPS, values_of_keys};
use rounding::{LEAST_PEAK, MOST_KEY, MOST_VALUE, Role, Rounder, SLICE, pair, turn, turned_together};
use std::f32::consts::LOG2_E;
use std::ops::Range;

const SEGMENT_PAGES: usize = 8;
const MOST_WEIGHT: f32 = i16::MAX as f32;
/// Adding this rounds to an integer, and leaves that in the lowest bits.
const ROUNDER: f32 = (3 << 22) as f32;
/// So many heads share each read of a page. Their sums fill half of AVX-512's registers.
const HEADS_TOGETHER: usize = 4;

#[derive(Debug, Default)]
pub struct Scratch {
    /// `[heads / 4][key strips][4]`: pairs of integers.
    queries: Vec<[u32; HEADS_TOGETHER]>,
    heads: Vec<Head>,
    /// `[heads][slices]` each: the weighted values of the current segment, and of all before it.
    sums: [Vec<Strip>; 2],
    /// One page's, if they are in its keys.
    values: Vec<Strip>,
}

#[derive(Clone, Copy, Debug)]
struct Head {
    /// From a product of integers, for each part of the key, to an exponent of two.
    scales: [f32; 2],
    segment: Softmax,
    earlier: Softmax,
}

/// Over some positions. Its total, and the sums that go with it, are in units of `2^peak`.
#[derive(Clone, Copy, Debug)]
struct Softmax {
    peak: f32,
    total: f32,
}

/// One page, as some heads are to read it.
struct Visit<'a> {
    shape: KvShape,
    page: Page<'a>,
    visible: Range<usize>,
    /// From a line of the page to one that will be read later, in bytes.
    lead: usize,
}

pub fn attend(
    kernels: Kernels,
    cache: &KvCache,
    attention: Attention<'_>,
    queries: &[f32],
    scratch: &mut Scratch,
    outputs: &mut [f32],
) {
    let (shape, visible) = (cache.shape, attention.visible());
    let pages = &cache.pages[..visible.end.div_ceil(PAGE_POSITIONS)];
    scratch.begin(kernels, shape, attention.scale, queries);
    for (index, page) in pages.iter().enumerate().skip(visible.start / PAGE_POSITIONS) {
        let (lines, first, mut lead) = (page.get(), index * PAGE_POSITIONS, 0);
        ReadAhead::follow(|ahead| {
            let mut ahead = ahead.cursor();
            if let Some(upcoming) = pages.get(index + PAGES_AHEAD) {
                ahead.suggest(upcoming.get());
            }
            let upcoming = dispatch!(kernels.0, simd => ahead.take(simd, lines.len()));
            lead = upcoming.map_or(0, |upcoming| upcoming.addr().wrapping_sub(lines.as_ptr().addr()));
        });
        let visible = visible.start.saturating_sub(first)..visible.end - first;
        scratch.add_page(kernels, Visit { shape, page: Page::new(shape, lines), visible, lead });
        if (index + 1).is_multiple_of(SEGMENT_PAGES) || index + 1 == pages.len() {
            scratch.end_segment(kernels, shape);
        }
    }
    scratch.finish(kernels, shape, attention.sinks, outputs);
}

impl Scratch {
    fn begin(&mut self, kernels: Kernels, shape: KvShape, scale: f32, queries: &[f32]) {
        let (heads, strips, mut rounder) =
            (queries.len() / shape.key_width, shape.key_strips(), Rounder::new());
        self.queries.resize(heads.div_ceil(HEADS_TOGETHER) * strips, [0; _]);
        self.heads.clear();
        for sums in &mut self.sums {
            sums.clear();
            sums.resize(heads * shape.value_slices(), Strip::default());
        }
        dispatch!(kernels.0, simd => for (head, query) in queries.chunks_exact(shape.key_width).enumerate() {
            let (mut scales, mut columns) = ([0.0; 2], self.queries[head / HEADS_TOGETHER * strips..].iter_mut());
            for (part, of_part) in shape.key_parts().zip(&mut scales) {
                let (integers, step) = rounder.round(simd, &query[part], Role::Key);
                *of_part = step * (scale * LOG2_E) / turned_together(integers.len() / SLICE) as f32;
                for (&two, column) in integers.as_chunks().0.iter().zip(&mut columns) {
                    column[head % HEADS_TOGETHER] = pair(two);
                }
            }
            self.heads.push(Head { scales, segment: Softmax::EMPTY, earlier: Softmax::EMPTY });
        })
    }

    fn add_page(&mut self, kernels: Kernels, visit: Visit<'_>) {
        let (shape, mut visit) = (visit.shape, visit);
        if shape.value_is_in_key {
            self.values.resize(shape.value_slices() * VALUE_STRIPS, Strip::default());
            values_of_keys(kernels, visit.page.keys, &mut self.values);
            visit.page.values = &self.values;
        }
        let sums = self.sums[0].chunks_mut(HEADS_TOGETHER * shape.value_slices());
        let queries = self.queries.chunks_exact(shape.key_strips());
        for ((heads, sums), queries) in self.heads.chunks_mut(HEADS_TOGETHER).zip(sums).zip(queries) {
            let add = [Visit::add::<1>, Visit::add::<2>, Visit::add::<3>, Visit::add::<4>][heads.len() - 1];
            add(&visit, kernels, queries, heads, sums);
        }
    }

    fn end_segment(&mut self, kernels: Kernels, shape: KvShape) {
        let [of_segment, earlier] = self.sums.each_mut().map(|it| it.chunks_exact_mut(shape.value_slices()));
        dispatch!(kernels.0, simd => for ((head, of_segment), earlier) in self.heads.iter_mut().zip(of_segment).zip(earlier) {
            let [kept, added] = head.earlier.merge(simd, std::mem::replace(&mut head.segment, Softmax::EMPTY));
            for (sum, term) in earlier.as_flattened_mut().iter_mut().zip(of_segment.as_flattened_mut()) {
                sum.store(std::mem::take(term).load(simd).mul_add_precise(added, sum.load(simd) * kept));
            }
        })
    }

    fn finish(&mut self, kernels: Kernels, shape: KvShape, sinks: &[f32], outputs: &mut [f32]) {
        let results =
            self.sums[1].chunks_exact_mut(shape.value_slices()).zip(outputs.chunks_mut(shape.value_width));
        dispatch!(kernels.0, simd => for (index, (sums, outputs)) in results.enumerate() {
            let (sums, mut softmax, mut kept) = (sums.as_flattened_mut(), self.heads[index].earlier, 1.0);
            if let Some(&sink) = sinks.get(index) {
                [kept, _] = softmax.merge(simd, Softmax { peak: bounded(sink) * LOG2_E, total: 1.0 });
            }
            let share = kept / (softmax.total * turned_together(shape.value_slices()) as f32);
            turn(simd, sums);
            for (outputs, sums) in outputs.chunks_mut(LANES).zip(&*sums) {
                // Hidden positions add zeros of either sign. Adding zero leaves only the positive one.
                outputs.iter_mut().zip(sums.0).for_each(|(output, sum)| *output = sum * share + 0.0);
            }
        })
    }
}

/// A vector for each head, and each 16 of a page's positions or of a slice's dimensions.
type Tile<T, const HEADS: usize> = [[T; PAGE_VECTORS]; HEADS];

/// One head's softmax over one page.
#[derive(Clone, Copy)]
struct Weights {
    /// For each lane `l`, the pairs of integers of positions `l` and `l + 32`, and of `l + 16` and `l + 48`.
    pairs: [[u32; LANES]; 2],
    /// What the earlier sums are multiplied by, and the page's.
    factors: [f32; 2],
}

impl Visit<'_> {
    fn add<const HEADS: usize>(
        &self,
        kernels: Kernels,
        queries: &[[u32; HEADS_TOGETHER]],
        heads: &mut [Head],
        sums: &mut [Strip],
    ) {
        let heads: &mut [Head; HEADS] = heads.try_into().expect("the caller has counted them");
        dispatch!(kernels.0, simd => {
            let weights = self.weigh(simd, self.scores(simd, queries, heads), heads);
            for (slice, values) in self.page.values.as_chunks::<VALUE_STRIPS>().0.iter().enumerate() {
                for (head, dots) in self.value_products(simd, values, &weights).into_iter().enumerate() {
                    let [kept, added] = weights[head].factors;
                    for (sum, dot) in sums[head * self.shape.value_slices() + slice].iter_mut().zip(dots) {
                        sum.store(dot.to_float::<f32x16<_>>().mul_add_precise(added, sum.load(simd) * kept));
                    }
                }
            }
        })
    }

    #[inline(always)]
    fn read<S: Simd>(&self, simd: S, line: &Line) -> f32x16<S> {
        prefetch_far(simd, std::ptr::from_ref(line).wrapping_byte_add(self.lead));
        line.load(simd)
    }

    #[inline(always)]
    fn scores<S: Simd, const HEADS: usize>(
        &self,
        simd: S,
        queries: &[[u32; HEADS_TOGETHER]],
        heads: &[Head; HEADS],
    ) -> Tile<f32x16<S>, HEADS> {
        let (mut scores, mut start) = ([[f32x16::splat(simd, 0.0); PAGE_VECTORS]; HEADS], 0);
        for (part, dimensions) in self.shape.key_parts().enumerate() {
            let end = start + dimensions.len().div_ceil(SLICE) * KEY_STRIPS;
            for first in (0..PAGE_VECTORS).step_by(together::<S, HEADS>(simd)) {
                let mut dots = [[i32x16::splat(simd, 0); PAGE_VECTORS]; HEADS];
                for (strip, queries) in self.page.keys[start..end].iter().zip(&queries[start..end]) {
                    for vector in 0..together::<S, HEADS>(simd) {
                        let keys = self.read(simd, &strip[first + vector]).bitcast();
                        for (dots, &query) in dots.iter_mut().zip(queries) {
                            dots[vector] += products(keys, query);
                        }
                    }
                }
                for vector in 0..together::<S, HEADS>(simd) {
                    let scales = self.read(simd, &self.page.scales[part][first + vector]);
                    for head in 0..HEADS {
                        let (product, score) =
                            (dots[head][vector].to_float::<f32x16<S>>(), &mut scores[head][first + vector]);
                        *score = (product * scales).mul_add_precise(heads[head].scales[part], *score);
                    }
                }
            }
            start = end;
        }
        scores
    }

    /// Each stage is a long chain of dependent operations. Taking all heads through one before the next lets the CPU overlap them.
    #[inline(always)]
    fn weigh<S: Simd, const HEADS: usize>(
        &self,
        simd: S,
        mut tile: Tile<f32x16<S>, HEADS>,
        heads: &mut [Head; HEADS],
    ) -> [Weights; HEADS] {
        let mut softmaxes = [Softmax::EMPTY; HEADS];
        hide(&mut tile, &self.visible, f32::MIN);
        for (softmax, scores) in softmaxes.iter_mut().zip(&tile) {
            softmax.peak = greatest(scores);
        }
        for (softmax, scores) in softmaxes.iter().zip(&mut tile) {
            for score in scores {
                *score = power_of_two(*score - softmax.peak);
            }
        }
        hide(&mut tile, &self.visible, 0.0);
        let (scales, factor) = match self.shape.value_is_in_key {
            true => (&self.page.scales[0], MOST_KEY / MOST_VALUE),
            false => (&self.page.scales[1], 1.0),
        };
        for (softmax, weights) in softmaxes.iter_mut().zip(&mut tile) {
            softmax.total = (weights[0] + weights[1] + weights[2] + weights[3]).reduce_sum();
            for (weight, scales) in weights.iter_mut().zip(scales) {
                *weight *= self.read(simd, scales);
            }
        }
        let mut rounded = [Weights { pairs: [[0; LANES]; 2], factors: [0.0; 2] }; HEADS];
        for (((rounded, weights), softmax), head) in rounded.iter_mut().zip(tile).zip(softmaxes).zip(heads) {
            let top = greatest(&weights).max(LEAST_PEAK);
            for (side, pairs) in rounded.pairs.iter_mut().enumerate() {
                let low = weights[side].mul_add_precise(MOST_WEIGHT / top, ROUNDER).to_bits();
                let high = weights[side + 2].mul_add_precise(MOST_WEIGHT / top, ROUNDER).to_bits();
                (low & 0xffff | high << 16).store_array(pairs);
            }
            let [kept, added] = head.segment.merge(simd, softmax);
            rounded.factors = [kept, top * (factor / MOST_WEIGHT) * added];
        }
        rounded
    }

    #[inline(always)]
    fn value_products<S: Simd, const HEADS: usize>(
        &self,
        simd: S,
        values: &[Strip; VALUE_STRIPS],
        weights: &[Weights; HEADS],
    ) -> Tile<i32x16<S>, HEADS> {
        let mut all = [[i32x16::splat(simd, 0); PAGE_VECTORS]; HEADS];
        for first in (0..PAGE_VECTORS).step_by(together::<S, HEADS>(simd)) {
            let mut dots = [[i32x16::splat(simd, 0); PAGE_VECTORS]; HEADS];
            for (lane, strip) in values.iter().enumerate() {
                for vector in 0..together::<S, HEADS>(simd) {
                    let bytes: i16x32<S> = self.read(simd, &strip[first + vector]).bitcast();
                    for (side, values) in [bytes << 8 >> 8, bytes >> 8].into_iter().enumerate() {
                        for (dots, weights) in dots.iter_mut().zip(weights) {
                            dots[vector] += products(values, weights.pairs[side][lane]);
                        }
                    }
                }
            }
            for (all, dots) in all.iter_mut().zip(dots) {
                all[first..][..together::<S, HEADS>(simd)]
                    .copy_from_slice(&dots[..together::<S, HEADS>(simd)]);
            }
        }
        all
    }
}

/// As many vectors of a strip go together as the registers hold.
#[inline(always)]
fn together<S: Simd, const HEADS: usize>(simd: S) -> usize {
    if is_wide(simd) || HEADS == 1 { PAGE_VECTORS } else { 1 }
}

#[inline(always)]
fn greatest<S: Simd>(&[a, b, c, d]: &[f32x16<S>; PAGE_VECTORS]) -> f32 {
    a.max(b).max(c.max(d)).reduce_max()
}

impl Softmax {
    /// Its peak is finite, so that subtracting it gives no NaN.
    const EMPTY: Softmax = Softmax { peak: f32::MIN, total: 0.0 };

    /// Takes in `later` positions. Returns what its own sums must be multiplied by, and theirs.
    #[inline(always)]
    fn merge<S: Simd>(&mut self, simd: S, later: Softmax) -> [f32; 2] {
        let peak = self.peak.max(later.peak);
        let lesser = power_of_two(f32x16::splat(simd, self.peak.min(later.peak) - peak))[0];
        let [kept, added] = if later.peak > self.peak { [lesser, 1.0] } else { [1.0, lesser] };
        *self = Softmax { peak, total: later.total * added + self.total * kept };
        [kept, added]
    }
}

/// 2ˣ for x up to 0, where it is exactly 1. It is within 1.1 parts in 10⁴, which is far finer than a value is rounded.
#[inline(always)]
fn power_of_two<S: Simd>(x: f32x16<S>) -> f32x16<S> {
    /// A minimax fit on [-½, ½], highest power first.
    const POLYNOMIAL: [f32; 4] = [0.055_008_93, 0.242_210_95, 0.693_282_9, 1.0];
    let x = x.max(crate::exp::LEAST_EXPONENT);
    let whole = x + ROUNDER;
    let fraction = x - (whole - ROUNDER);
    let mut power = f32x16::splat(x.simd, POLYNOMIAL[0]);
    for &coefficient in &POLYNOMIAL[1..] {
        power = power.mul_add_precise(fraction, coefficient);
    }
    let exponent: u32x16<S> = whole.to_bits() << 23;
    f32x16::from_bits(power.to_bits() + exponent)
}
