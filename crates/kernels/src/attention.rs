//! Grouped-query attention of one position over a cache.

use crate::Kernels;
use crate::exp::exp2;
use crate::kv_cache::{KvCache, PAGE_LINES, PAGE_POSITIONS, Strip};
use crate::line::{LANES, Line, max};
use fearless_simd::{dispatch, f32x16, prelude::*};
use std::f32::consts::LOG2_E;

/// Memory that [`Kernels::attend`] reuses, so as not to allocate. It carries nothing between calls.
#[derive(Debug, Default)]
pub struct AttentionScratch {
    softmaxes: Vec<Softmax>,
    /// `[query heads][head_width]`
    sums: Vec<Line>,
}

impl Kernels {
    /// Attends with `queries[query heads][head_width]` to every position in `cache`.
    ///
    /// The cache is read once, page by page. Lane `l` runs its own softmax over positions `l`, `l + 16`, …
    /// in order, rescaling at each page; the lanes are then added by halves. All of that is fixed by
    /// absolute positions, so it does not matter in which chunks they came.
    pub fn attend(
        self,
        cache: &KvCache,
        queries: &[f32],
        scratch: &mut AttentionScratch,
        outputs: &mut [f32],
    ) {
        let kv_width = cache.heads * cache.head_width;
        assert!(
            cache.positions > 0 && queries.len().is_multiple_of(kv_width) && queries.len() == outputs.len()
        );
        scratch.softmaxes.clear();
        scratch.softmaxes.resize(queries.len() / cache.head_width, Softmax::EMPTY);
        scratch.sums.clear();
        scratch.sums.resize(queries.len(), Line::default());
        dispatch!(self.0, simd => attend(simd, cache, queries, &mut scratch.softmaxes, &mut scratch.sums, outputs))
    }
}

#[inline(always)]
fn attend<S: Simd>(
    simd: S,
    cache: &KvCache,
    queries: &[f32],
    softmaxes: &mut [Softmax],
    sums: &mut [Line],
    outputs: &mut [f32],
) {
    let width = cache.head_width;
    let group = softmaxes.len() / cache.heads;
    let scale = LOG2_E / (width as f32).sqrt();
    for (index, page) in cache.pages.iter().enumerate() {
        if let Some(next) = cache.pages.get(index + 1) {
            for line in next.as_flattened() {
                line.prefetch(simd);
            }
        }
        let filled = cache.positions - index * PAGE_POSITIONS;
        for kv_head in 0..cache.heads {
            let keys = &page[kv_head * width..][..width];
            let values = &page[(cache.heads + kv_head) * width..][..width];
            for head in kv_head * group..(kv_head + 1) * group {
                let scores = scores(simd, &queries[head * width..][..width], keys, scale, filled);
                softmaxes[head].absorb(simd, scores, values, &mut sums[head * width..][..width]);
            }
        }
    }
    for (head, softmax) in softmaxes.iter().enumerate() {
        softmax.finish(simd, &sums[head * width..][..width], &mut outputs[head * width..][..width]);
    }
}

/// One page's scores, as powers of two; minus infinity from position `filled` of the page on.
#[inline(always)]
fn scores<S: Simd>(
    simd: S,
    query: &[f32],
    keys: &[Strip],
    scale: f32,
    filled: usize,
) -> [f32x16<S>; PAGE_LINES] {
    let mut scores = [f32x16::splat(simd, 0.0); PAGE_LINES];
    for (&query, keys) in query.iter().zip(keys) {
        for (score, keys) in scores.iter_mut().zip(keys) {
            *score = keys.load(simd).mul_add_precise(query, *score);
        }
    }
    for (line, score) in scores.iter_mut().enumerate() {
        *score *= scale;
        if filled < PAGE_POSITIONS {
            let slots = f32x16::from_fn(simd, |lane| (line * LANES + lane) as f32);
            *score = slots.simd_lt(filled as f32).select(*score, f32x16::splat(simd, f32::NEG_INFINITY));
        }
    }
    scores
}

/// One head's running softmax, lane by lane. Its total and its sums are in units of `2^peak`.
#[derive(Clone, Copy, Debug)]
struct Softmax {
    peak: Line,
    total: Line,
}

impl Softmax {
    /// The peak is finite so that, in a lane with no position yet, subtracting it gives no NaN.
    const EMPTY: Self = Self { peak: Line([f32::MIN; LANES]), total: Line([0.0; LANES]) };

    /// Adds one page's values to `sums`, weighted by its scores.
    #[inline(always)]
    fn absorb<S: Simd>(
        &mut self,
        simd: S,
        mut scores: [f32x16<S>; PAGE_LINES],
        values: &[Strip],
        sums: &mut [Line],
    ) {
        let mut peak = self.peak.load(simd);
        for score in scores {
            peak = max(peak, score);
        }
        let decay = exp2(self.peak.load(simd) - peak);
        let mut total = self.total.load(simd) * decay;
        for score in &mut scores {
            *score = exp2(*score - peak);
            total += *score;
        }
        self.peak.store(peak);
        self.total.store(total);
        for (stored, values) in sums.iter_mut().zip(values) {
            let mut sum = stored.load(simd) * decay;
            for (weight, values) in scores.iter().zip(values) {
                sum = weight.mul_add_precise(values.load(simd), sum);
            }
            stored.store(sum);
        }
    }

    /// Brings the lanes to one peak and adds them up.
    #[inline(always)]
    fn finish<S: Simd>(&self, simd: S, sums: &[Line], outputs: &mut [f32]) {
        let peaks = self.peak.load(simd);
        let decay = exp2(peaks - peaks.reduce_max());
        let shares = decay / (self.total.load(simd) * decay).reduce_sum();
        for (output, sum) in outputs.iter_mut().zip(sums) {
            *output = (sum.load(simd) * shares).reduce_sum();
        }
    }
}
