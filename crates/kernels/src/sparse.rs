//! For sparse attention: how much each cached position is worth attending to, and a cache of only the chosen ones.

use crate::attention::Strips;
use crate::kv_cache::{KvCache, PAGE_POSITIONS, PAGE_VECTORS, bounded};
use crate::line::Line;
use crate::pool::Lines;
use crate::{Kernels, LARGE_TASK, Precision, ReadAhead, share_out};
use fearless_simd::{dispatch, f32x16, prelude::*};

/// So many heads share each read of a page, as in attention.
const HEADS_TOGETHER: usize = 4;

impl Kernels {
    /// For each of the first `positions` of `cache`, the sum over heads of `weights[head] * max(query · key, 0)`, where
    /// `queries` is `[heads][key width]`. The heads must be a multiple of four.
    ///
    /// Each product is one chain of fused multiply-adds over the dimensions, and each sum one over the heads.
    pub fn index_scores(
        self,
        cache: &KvCache,
        positions: usize,
        queries: &[f32],
        weights: &[f32],
    ) -> Vec<f32> {
        let (width, precision) = (cache.shape.key_width, cache.shape.precision);
        assert!(positions <= cache.positions && queries.len() == weights.len() * width);
        assert!(weights.len().is_multiple_of(HEADS_TOGETHER));
        // `[heads / 4][key width][4]`
        let columns = Vec::from_iter(queries.chunks_exact(HEADS_TOGETHER * width).flat_map(|heads| {
            (0..width).map(|dimension| std::array::from_fn(|head| bounded(heads[head * width + dimension])))
        }));
        let score = if precision == Precision::Half { score_page::<true> } else { score_page::<false> };
        let mut scores = vec![[0.0; PAGE_POSITIONS]; positions.div_ceil(PAGE_POSITIONS)];
        let page_bytes = PAGE_POSITIONS * width * precision.bytes();
        share_out(&mut scores, page_bytes * weights.len() / HEADS_TOGETHER, |first, scores| {
            for (page, scores) in cache.pages[first..].iter().zip(scores) {
                score(self, page, width, &columns, weights, scores);
            }
        });
        let mut scores = scores.into_flattened();
        scores.truncate(positions);
        scores
    }
}

fn score_page<const HALF: bool>(
    kernels: Kernels,
    page: &Lines,
    width: usize,
    columns: &[[f32; HEADS_TOGETHER]],
    weights: &[f32],
    scores: &mut [f32; PAGE_POSITIONS],
) {
    ReadAhead::follow(|ahead| {
        dispatch!(kernels.0, simd => {
            let keys = Strips::<HALF>::new(simd, page, 0..width, &mut ahead.cursor());
            let mut sums = [f32x16::splat(simd, 0.0); PAGE_VECTORS];
            for (columns, weights) in columns.chunks_exact(width).zip(weights.chunks_exact(HEADS_TOGETHER)) {
                for (products, &weight) in keys.scores(simd, columns).into_iter().zip(weights) {
                    for (sum, product) in sums.iter_mut().zip(products) {
                        *sum = product.max(0.0).mul_add_precise(weight, *sum);
                    }
                }
            }
            for (sum, scores) in sums.into_iter().zip(scores.as_chunks_mut().0) {
                // CPUs differ in which zero is the greater. Adding zero leaves only the positive one.
                (sum + 0.0).store_array(scores);
            }
        })
    })
}

impl KvCache {
    /// A cache that holds only these of its `positions`, in this order.
    pub fn gather(&self, positions: &[usize]) -> KvCache {
        assert!(positions.iter().all(|&position| position < self.positions));
        let lines = self.pages.first().map_or(0, |page| page.get().len());
        let blank = |_| Lines::from_fn(lines, |_| Line::default());
        let mut pages = Vec::from_iter((0..positions.len().div_ceil(PAGE_POSITIONS)).map(blank));
        let copy =
            if self.shape.precision == Precision::Half { copy_slots::<u16> } else { copy_slots::<u32> };
        share_out(&mut pages, LARGE_TASK, |first, pages| {
            for (page, positions) in pages.iter_mut().zip(positions.chunks(PAGE_POSITIONS).skip(first)) {
                copy(self, positions, page.make_mut());
            }
        });
        KvCache { shape: self.shape, positions: positions.len(), pages }
    }
}

/// Fills the first slots of `page` from these `positions` of `cache`, whose numbers are as large as a `T`.
fn copy_slots<T: bytemuck::Pod>(cache: &KvCache, positions: &[usize], page: &mut [Line]) {
    let (per_line, lines) =
        (size_of::<Line>() / size_of::<T>(), PAGE_POSITIONS * size_of::<T>() / size_of::<Line>());
    let source = |position: &usize| {
        let slot = position % PAGE_POSITIONS;
        (&cache.pages[position / PAGE_POSITIONS].get()[slot / per_line..], slot % per_line)
    };
    let sources = Vec::from_iter(positions.iter().map(source));
    for (dimension, strip) in page.chunks_exact_mut(lines).enumerate() {
        for (line, sources) in strip.iter_mut().zip(sources.chunks(per_line)) {
            for (slot, &(from, at)) in bytemuck::cast_slice_mut::<_, T>(&mut line.0).iter_mut().zip(sources) {
                *slot = bytemuck::cast_slice(&from[dimension * lines].0)[at];
            }
        }
    }
}
