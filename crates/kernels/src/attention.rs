//! Attention of one position's query heads over the KV cache that they share.

use crate::exp::exp2;
use crate::kv_cache::{KvCache, PAGE_POSITIONS, PAGE_VECTORS, bounded, strip_lines};
use crate::line::{LANES, Line, is_wide, prefetch_far};
use crate::pool::Lines;
use crate::read_ahead::{Cursor, ReadAhead};
use crate::{Kernels, KvFormat, Precision, integers};
use fearless_simd::{dispatch, f32x16, prelude::*};
use std::f32::consts::LOG2_E;
use std::ops::Range;

/// How far ahead of the arithmetic pages are fetched, if the caller has announced none. They lie anywhere in memory, so
/// the CPU cannot guess them.
pub const PAGES_AHEAD: usize = 2;

/// How one position attends.
#[derive(Clone, Copy, Debug)]
pub struct Attention<'a> {
    /// The position of the queries. It sees itself and no later one, so a cache may be filled first, and
    /// then read by many threads.
    pub position: usize,
    /// What each product of a query and a key is multiplied by: usually one over the root of their width.
    pub scale: f32,
    /// A sliding window: how many positions it sees, itself included.
    pub window: Option<usize>,
    /// For each query head, a logit that takes part in the softmax but has no value. Empty if there are none.
    pub sinks: &'a [f32],
}

impl Attention<'_> {
    pub(crate) fn visible(&self) -> Range<usize> {
        let end = self.position + 1;
        self.window.map_or(0, |window| end.saturating_sub(window))..end
    }
}

/// Memory that [`Kernels::attend`] reuses, so as not to allocate. It carries nothing between calls.
#[derive(Debug, Default)]
pub struct AttentionScratch {
    /// `[key width][heads]`
    queries: Vec<f32>,
    /// `[value width][heads]`: each head's weighted values so far, lane by lane.
    sums: Vec<Line>,
    of_integers: integers::Scratch,
}

impl Kernels {
    /// Attends with `queries[heads][key width]` into `outputs[heads][value width]`.
    ///
    /// In floats, lane `l` runs its own softmax over positions `l`, `l + 16`, … in order, rescaling at each page. The
    /// lanes are then added by halves down to four, and those as `(0 + 1) + (2 + 3)`. All of that is fixed by
    /// absolute positions, so it does not matter in which chunks they came, nor which heads are passed
    /// together. The same holds for [integers](KvFormat::Integers), which have an order of their own.
    pub fn attend(
        self,
        cache: &KvCache,
        attention: Attention<'_>,
        queries: &[f32],
        scratch: &mut AttentionScratch,
        outputs: &mut [f32],
    ) {
        self.attend_with_biases(cache, attention, &[], queries, scratch, outputs);
    }

    /// The same, with `biases[heads][distances]` added to the products before they are scaled. Further keys have none.
    /// The cache must hold floats.
    pub fn attend_with_biases(
        self,
        cache: &KvCache,
        attention: Attention<'_>,
        biases: &[f32],
        queries: &[f32],
        scratch: &mut AttentionScratch,
        outputs: &mut [f32],
    ) {
        let (key_width, value_width) = (cache.shape.key_width, cache.shape.value_width);
        let heads = queries.len() / key_width;
        assert!(
            attention.position < cache.positions && attention.window != Some(0),
            "a position sees itself"
        );
        assert!(queries.len() == heads * key_width && outputs.len() == heads * value_width);
        assert!(attention.sinks.is_empty() || attention.sinks.len() == heads);
        let KvFormat::Floats(precision) = cache.shape.format else {
            assert!(biases.is_empty(), "only floats take biases");
            return integers::attend(self, cache, attention, queries, &mut scratch.of_integers, outputs);
        };
        let mut first = 0;
        while first < heads {
            // Four heads share each read of the cache. Their scores fill half of AVX-512's registers.
            let count = (heads - first).min(4);
            let run = match (precision, count) {
                (Precision::Full, 1) => attend::<1, false>,
                (Precision::Full, 2) => attend::<2, false>,
                (Precision::Full, 3) => attend::<3, false>,
                (Precision::Full, _) => attend::<4, false>,
                (Precision::Half, 1) => attend::<1, true>,
                (Precision::Half, 2) => attend::<2, true>,
                (Precision::Half, 3) => attend::<3, true>,
                (Precision::Half, _) => attend::<4, true>,
            };
            let sinks = attention.sinks.get(first..).unwrap_or_default();
            let queries = &queries[first * key_width..][..count * key_width];
            let outputs = &mut outputs[first * value_width..][..count * value_width];
            let biases = &biases[biases.len() / heads * first..][..biases.len() / heads * count];
            run(self, cache, Attention { sinks, ..attention }, biases, queries, scratch, outputs);
            first += count;
        }
    }
}

/// A float for each position of a page.
type Strip<S> = [f32x16<S>; PAGE_VECTORS];

fn attend<const HEADS: usize, const HALF: bool>(
    kernels: Kernels,
    cache: &KvCache,
    attention: Attention<'_>,
    biases: &[f32],
    queries: &[f32],
    scratch: &mut AttentionScratch,
    outputs: &mut [f32],
) {
    let (shape, visible) = (cache.shape, attention.visible());
    let pages = &cache.pages[..visible.end.div_ceil(PAGE_POSITIONS)];
    scratch.queries.resize(queries.len(), 0.0);
    scratch.sums.resize(outputs.len(), Line::default());
    let columns = scratch.queries.as_chunks_mut::<HEADS>().0;
    let sums = scratch.sums.as_chunks_mut::<HEADS>().0;

    ReadAhead::follow(|ahead| {
        dispatch!(kernels.0, simd => {
            let ahead = &mut ahead.cursor();
            for (head, query) in queries.chunks_exact(shape.key_width).enumerate() {
                for (column, &float) in columns.iter_mut().zip(query) {
                    column[head] = bounded(float);
                }
            }
            for sum in sums.as_flattened_mut() {
                sum.store(f32x16::splat(simd, 0.0));
            }
            let mut softmaxes = [Softmax::new(simd); HEADS];
            for (index, page) in pages.iter().enumerate().skip(visible.start / PAGE_POSITIONS) {
                let first = index * PAGE_POSITIONS;
                let slots = visible.start.saturating_sub(first)..visible.end - first;
                if let Some(upcoming) = pages.get(index + PAGES_AHEAD) {
                    ahead.suggest(upcoming.get());
                }
                let keys = Strips::<HALF>::new(simd, page, 0..shape.key_width, ahead);
                let values = Strips::<HALF>::new(simd, page, shape.value_dimensions(), ahead);
                let mut weights = keys.scores(simd, columns);
                add_biases(&mut weights, biases, attention.position - first);
                let decays = weigh(&mut softmaxes, &mut weights, attention.scale * LOG2_E, slots);
                values.accumulate(simd, &weights, &decays, sums);
            }
            for (head, outputs) in outputs.chunks_exact_mut(shape.value_width).enumerate() {
                let shares = softmaxes[head].shares(attention.sinks.get(head).copied());
                for (output, sums) in outputs.iter_mut().zip(&*sums) {
                    // Hidden positions add zeros of either sign. Adding zero leaves only the positive one.
                    *output = (sums[head].load(simd) * shares).reduce_sum() + 0.0;
                }
            }
        })
    })
}

/// For a page whose first position lies at `distance`.
#[inline(always)]
fn add_biases<S: Simd, const HEADS: usize>(
    products: &mut [Strip<S>; HEADS],
    biases: &[f32],
    distance: usize,
) {
    let distances = biases.len() / HEADS;
    if distances == 0 || distance >= distances + PAGE_POSITIONS {
        return;
    }
    for (strip, biases) in products.iter_mut().zip(biases.chunks_exact(distances)) {
        for (vector, product) in strip.iter_mut().enumerate() {
            let bias = |lane| {
                biases.get(distance.wrapping_sub(vector * LANES + lane)).map_or(0.0, |&it| bounded(it))
            };
            *product += f32x16::from_fn(product.simd, bias);
        }
    }
}

/// The keys or the values of one page, a dimension at a time.
pub struct Strips<'a, const HALF: bool> {
    lines: &'a [Line],
    /// As many lines that will be read later.
    upcoming: *const Line,
}

impl<'a, const HALF: bool> Strips<'a, HALF> {
    const LINES: usize = strip_lines(if HALF { Precision::Half } else { Precision::Full });

    #[inline(always)]
    pub fn new<S: Simd>(simd: S, page: &'a Lines, dimensions: Range<usize>, ahead: &mut Cursor<'_>) -> Self {
        let lines = &page.get()[dimensions.start * Self::LINES..dimensions.end * Self::LINES];
        Self { lines, upcoming: ahead.take(simd, lines.len()).unwrap_or(lines.as_ptr()) }
    }

    /// One vector of the strip of `dimension`.
    #[inline(always)]
    fn load<S: Simd>(&self, simd: S, dimension: usize, strip: &[Line], vector: usize) -> f32x16<S> {
        let per_line = PAGE_VECTORS / Self::LINES;
        if vector.is_multiple_of(per_line) {
            prefetch_far(simd, self.upcoming.wrapping_add(dimension * Self::LINES + vector / per_line));
        }
        if HALF { strip[vector / 2].load_halves(simd, vector % 2) } else { strip[vector].load(simd) }
    }

    /// The products of each head's query with these keys: one chain of fused multiply-adds each.
    #[inline(always)]
    pub fn scores<S: Simd, const HEADS: usize>(
        &self,
        simd: S,
        queries: &[[f32; HEADS]],
    ) -> [Strip<S>; HEADS] {
        let mut scores = [[f32x16::splat(simd, 0.0); PAGE_VECTORS]; HEADS];
        // As many vectors go together as the registers hold.
        let together = if is_wide(simd) || HEADS == 1 { PAGE_VECTORS } else { 1 };
        for first in (0..PAGE_VECTORS).step_by(together) {
            let mut sums = [[f32x16::splat(simd, 0.0); PAGE_VECTORS]; HEADS];
            for (dimension, (queries, strip)) in
                queries.iter().zip(self.lines.chunks_exact(Self::LINES)).enumerate()
            {
                for vector in 0..together {
                    let keys = self.load(simd, dimension, strip, first + vector);
                    for (sums, &query) in sums.iter_mut().zip(queries) {
                        sums[vector] = keys.mul_add_precise(query, sums[vector]);
                    }
                }
            }
            for (scores, sums) in scores.iter_mut().zip(sums) {
                scores[first..][..together].copy_from_slice(&sums[..together]);
            }
        }
        scores
    }

    /// Rescales `sums` by `decays`, and adds these values by their `weights`.
    #[inline(always)]
    pub fn accumulate<S: Simd, const HEADS: usize>(
        &self,
        simd: S,
        weights: &[Strip<S>; HEADS],
        decays: &[f32x16<S>; HEADS],
        sums: &mut [[Line; HEADS]],
    ) {
        for (dimension, (stored, strip)) in
            sums.iter_mut().zip(self.lines.chunks_exact(Self::LINES)).enumerate()
        {
            let mut sums = *decays;
            for (sum, stored) in sums.iter_mut().zip(&*stored) {
                *sum *= stored.load(simd);
            }
            for vector in 0..PAGE_VECTORS {
                let values = self.load(simd, dimension, strip, vector);
                for (sum, weights) in sums.iter_mut().zip(weights) {
                    *sum = weights[vector].mul_add_precise(values, *sum);
                }
            }
            for (sum, stored) in sums.into_iter().zip(stored) {
                stored.store(sum);
            }
        }
    }
}

/// One head's running softmax, lane by lane. Its weights, total and sums are in units of `2^peak`.
#[derive(Clone, Copy)]
struct Softmax<S: Simd> {
    peak: f32x16<S>,
    total: f32x16<S>,
}

/// Turns one page's `scores` into weights, which are zero outside `slots`. Returns what the weights of all
/// earlier pages must be multiplied by.
///
/// Each stage is a long chain of dependent operations. Taking all heads through one stage before the next
/// lets the CPU overlap them.
#[inline(always)]
fn weigh<S: Simd, const HEADS: usize>(
    softmaxes: &mut [Softmax<S>; HEADS],
    scores: &mut [Strip<S>; HEADS],
    scale: f32,
    slots: Range<usize>,
) -> [f32x16<S>; HEADS] {
    for score in scores.as_flattened_mut() {
        *score *= scale;
    }
    hide(scores, &slots, f32::NEG_INFINITY);
    let mut decays = [softmaxes[0].peak; HEADS];
    for ((softmax, scores), decay) in softmaxes.iter_mut().zip(&*scores).zip(&mut decays) {
        let old_peak = softmax.peak;
        for &score in scores {
            softmax.peak = softmax.peak.max(score);
        }
        *decay = exp2(old_peak - softmax.peak);
    }
    for (softmax, scores) in softmaxes.iter().zip(&mut *scores) {
        for score in scores {
            *score = exp2(*score - softmax.peak);
        }
    }
    hide(scores, &slots, 0.0);
    for ((softmax, weights), &decay) in softmaxes.iter_mut().zip(&*scores).zip(&decays) {
        softmax.total *= decay;
        for &weight in weights {
            softmax.total += weight;
        }
    }
    decays
}

/// Replaces what lies outside `slots` with `filler`.
#[inline(always)]
pub fn hide<S: Simd, const HEADS: usize>(strips: &mut [Strip<S>; HEADS], slots: &Range<usize>, filler: f32) {
    if slots.start == 0 && slots.end >= PAGE_POSITIONS {
        return;
    }
    let simd = strips[0][0].simd;
    for vector in 0..PAGE_VECTORS {
        let slot = f32x16::from_fn(simd, |lane| (vector * LANES + lane) as f32);
        let is_visible = slot.simd_ge(slots.start as f32) & slot.simd_lt(slots.end as f32);
        for strip in &mut *strips {
            strip[vector] = is_visible.select(strip[vector], f32x16::splat(simd, filler));
        }
    }
}

impl<S: Simd> Softmax<S> {
    #[inline(always)]
    fn new(simd: S) -> Self {
        // Finite, so that subtracting it gives no NaN in a lane that has no position yet.
        Self { peak: f32x16::splat(simd, f32::MIN), total: f32x16::splat(simd, 0.0) }
    }

    /// What each lane's sums are multiplied by, to bring them to one peak and a total weight of one.
    #[inline(always)]
    fn shares(&self, sink: Option<f32>) -> f32x16<S> {
        let sink = sink.map(|sink| bounded(sink) * LOG2_E);
        let peak = self.peak.reduce_max().max(sink.unwrap_or(f32::MIN));
        let decay = exp2(self.peak - peak);
        let mut total = (self.total * decay).reduce_sum();
        if let Some(sink) = sink {
            total += exp2(f32x16::splat(decay.simd, sink - peak))[0];
        }
        decay / total
    }
}
