//! Attention of one position's query heads over the cache that they share.

use crate::Kernels;
use crate::exp::exp2;
use crate::kv_cache::{HEAD_STRIDE, KvCache, PAGE_LINES, PAGE_POSITIONS, Strip};
use crate::line::{LANES, Line, prefetch};
use fearless_simd::{dispatch, f32x16, prelude::*};
use std::f32::consts::LOG2_E;

/// How far ahead of the arithmetic pages are fetched.
const PAGES_AHEAD: usize = 2;

/// Memory that [`Kernels::attend`] reuses, so as not to allocate. It carries nothing between calls.
#[derive(Debug, Default)]
pub struct AttentionScratch {
    softmaxes: Vec<Softmax>,
    /// `[query heads][head_width]`: each head's weighted values so far, lane by lane.
    sums: Vec<Line>,
}

impl Kernels {
    /// Starts to fetch the first pages of a cache that will soon be attended to.
    pub fn prefetch(self, cache: &KvCache) {
        dispatch!(self.0, simd => {
            for page in cache.pages.iter().take(PAGES_AHEAD) {
                Lookahead { strips: page.iter(), share: page.len() }.advance(simd);
            }
        })
    }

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
        assert!(cache.positions > 0, "there is nothing to attend to");
        assert!(queries.len().is_multiple_of(cache.head_width) && queries.len() == outputs.len());
        let AttentionScratch { softmaxes, sums } = scratch;
        softmaxes.resize_with(queries.len() / cache.head_width, Softmax::default);
        sums.resize_with(queries.len(), Line::default);
        dispatch!(self.0, simd => attend(simd, cache, queries, softmaxes, sums, outputs))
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
    let scale = LOG2_E / (width as f32).sqrt();
    // Each head advances the lookahead twice a page.
    let share = width.div_ceil(softmaxes.len());
    for softmax in softmaxes.iter_mut() {
        softmax.reset(simd);
    }
    for sum in sums.iter_mut() {
        sum.store(f32x16::splat(simd, 0.0));
    }

    for (index, page) in cache.pages.iter().enumerate() {
        let filled = cache.positions - index * PAGE_POSITIONS;
        let upcoming = cache.pages.get(index + PAGES_AHEAD).map_or(&[][..], |page| page);
        let mut lookahead = Lookahead { strips: upcoming.iter(), share };
        let (keys, values) = page.split_at(width);
        // Each stage is a long chain of dependent operations. Taking all heads through one stage
        // before the next lets the CPU overlap them.
        for (head, softmax) in softmaxes.iter_mut().enumerate() {
            lookahead.advance(simd);
            softmax.raise_peak(simd, scores(simd, &queries[head * width..][..width], keys, scale, filled));
        }
        for softmax in softmaxes.iter_mut() {
            softmax.exponentiate(simd);
        }
        for (head, softmax) in softmaxes.iter_mut().enumerate() {
            lookahead.advance(simd);
            softmax.weigh(simd, &values[..width], &mut sums[head * width..][..width]);
        }
    }

    for (head, softmax) in softmaxes.iter().enumerate() {
        softmax.finish(simd, &sums[head * width..][..width], &mut outputs[head * width..][..width]);
    }
}

/// Pages lie anywhere in memory, so the CPU cannot guess them. This fetches them ahead of their use,
/// a little at a time: a burst would stall the arithmetic that it is meant to hide behind.
struct Lookahead<'a> {
    strips: std::slice::Iter<'a, Strip>,
    share: usize,
}

impl Lookahead<'_> {
    #[inline(always)]
    fn advance<S: Simd>(&mut self, simd: S) {
        for strip in self.strips.by_ref().take(self.share) {
            for line in strip {
                prefetch(simd, line);
            }
        }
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
    for (query, keys) in query.as_chunks::<HEAD_STRIDE>().0.iter().zip(keys.as_chunks::<HEAD_STRIDE>().0) {
        for (&query, keys) in query.iter().zip(keys) {
            for (score, keys) in scores.iter_mut().zip(keys) {
                *score = keys.load(simd).mul_add_precise(query, *score);
            }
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

/// One head's running softmax, lane by lane. Its weights, total and sums are in units of `2^peak`.
#[derive(Debug, Default)]
struct Softmax {
    peak: Line,
    total: Line,
    /// The weights of this page's positions, and of all earlier ones together.
    /// Until `exponentiate`, their base-2 logarithms.
    weights: Strip,
    decay: Line,
}

impl Softmax {
    #[inline(always)]
    fn reset<S: Simd>(&mut self, simd: S) {
        // Finite, so that subtracting it gives no NaN in a lane that has no position yet.
        self.peak.store(f32x16::splat(simd, f32::MIN));
        self.total.store(f32x16::splat(simd, 0.0));
    }

    #[inline(always)]
    fn raise_peak<S: Simd>(&mut self, simd: S, scores: [f32x16<S>; PAGE_LINES]) {
        let old_peak = self.peak.load(simd);
        let mut peak = old_peak;
        for score in scores {
            peak = peak.max(score);
        }
        self.peak.store(peak);
        self.decay.store(old_peak - peak);
        for (weight, score) in self.weights.iter_mut().zip(scores) {
            weight.store(score - peak);
        }
    }

    #[inline(always)]
    fn exponentiate<S: Simd>(&mut self, simd: S) {
        self.decay.store(exp2(self.decay.load(simd)));
        for weight in &mut self.weights {
            weight.store(exp2(weight.load(simd)));
        }
    }

    /// Adds the page's weights to the total, and its weighted values to `sums`.
    #[inline(always)]
    fn weigh<S: Simd>(&mut self, simd: S, values: &[Strip], sums: &mut [Line]) {
        let decay = self.decay.load(simd);
        let mut total = self.total.load(simd) * decay;
        for weight in &self.weights {
            total += weight.load(simd);
        }
        self.total.store(total);
        for (sums, values) in
            sums.as_chunks_mut::<HEAD_STRIDE>().0.iter_mut().zip(values.as_chunks::<HEAD_STRIDE>().0)
        {
            for (stored, values) in sums.iter_mut().zip(values) {
                let mut sum = stored.load(simd) * decay;
                for (weight, values) in self.weights.iter().zip(values) {
                    sum = weight.load(simd).mul_add_precise(values.load(simd), sum);
                }
                stored.store(sum);
            }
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
