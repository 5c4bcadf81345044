//! For sparse attention: how much each cached position is worth attending to, and a cache of only the chosen ones.

use crate::attention::Strips;
use crate::kv_cache::{KvCache, PAGE_POSITIONS, PAGE_VECTORS, bounded};
use crate::line::Line;
use crate::pool::Lines;
use crate::{Kernels, KvFormat, LARGE_TASK, Precision, ReadAhead, integers, share_out};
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
        let (width, precision) = (cache.shape.key_width, cache.shape.float_precision());
        assert!(positions <= cache.positions && queries.len() == weights.len() * width);
        assert!(weights.len().is_multiple_of(HEADS_TOGETHER));
        let columns = columns(queries, width);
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

    /// For each head of `queries[heads][key width]`, its product with each of the first `positions` keys of `cache`.
    ///
    /// Each is one chain of fused multiply-adds over the dimensions.
    pub fn key_products(self, cache: &KvCache, positions: usize, queries: &[f32]) -> Vec<Vec<f32>> {
        let (width, precision) = (cache.shape.key_width, cache.shape.float_precision());
        assert!(positions <= cache.positions && queries.len().is_multiple_of(width));
        let multiply =
            if precision == Precision::Half { multiply_page::<true> } else { multiply_page::<false> };
        let of_heads = |columns: &[[f32; HEADS_TOGETHER]]| {
            let mut pages = vec![[[0.0; PAGE_POSITIONS]; HEADS_TOGETHER]; positions.div_ceil(PAGE_POSITIONS)];
            share_out(&mut pages, PAGE_POSITIONS * width * precision.bytes(), |first, pages| {
                for (page, products) in cache.pages[first..].iter().zip(pages) {
                    multiply(self, page, columns, products);
                }
            });
            (0..HEADS_TOGETHER).map(move |head| {
                let mut products = Vec::from_iter(pages.iter().map(|page| page[head])).into_flattened();
                products.truncate(positions);
                products
            })
        };
        columns(queries, width).chunks_exact(width).flat_map(of_heads).take(queries.len() / width).collect()
    }
}

/// From `[heads][width]` to `[heads / 4][width][4]`. Zeros fill the last four.
fn columns(queries: &[f32], width: usize) -> Vec<[f32; HEADS_TOGETHER]> {
    Vec::from_iter(queries.chunks(HEADS_TOGETHER * width).flat_map(|heads| {
        let at = move |head: usize, dimension: usize| {
            heads.get(head * width + dimension).map_or(0.0, |&it| bounded(it))
        };
        (0..width).map(move |dimension| std::array::from_fn(|head| at(head, dimension)))
    }))
}

fn multiply_page<const HALF: bool>(
    kernels: Kernels,
    page: &Lines,
    columns: &[[f32; HEADS_TOGETHER]],
    products: &mut [[f32; PAGE_POSITIONS]; HEADS_TOGETHER],
) {
    ReadAhead::follow(|ahead| {
        dispatch!(kernels.0, simd => {
            let keys = Strips::<HALF>::new(simd, page, 0..columns.len(), &mut ahead.cursor());
            for (strip, products) in keys.scores(simd, columns).into_iter().zip(products) {
                for (vector, products) in strip.into_iter().zip(products.as_chunks_mut().0) {
                    // Zeros of either sign must rank alike.
                    (vector + 0.0).store_array(products);
                }
            }
        })
    })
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
    /// A cache that holds only these of its `positions`, in this order. A page that keeps its order is shared, and not copied.
    pub fn gather(&self, positions: &[usize]) -> KvCache {
        assert!(positions.iter().all(|&position| position < self.positions));
        let lines = self.pages.first().map_or(0, |page| page.get().len());
        let is_in_place = |page: &[usize]| {
            page[0].is_multiple_of(PAGE_POSITIONS) && page.iter().zip(page[0]..).all(|(&at, next)| at == next)
        };
        let mut pages = Vec::from_iter(positions.chunks(PAGE_POSITIONS).map(|page| {
            if is_in_place(page) {
                self.pages[page[0] / PAGE_POSITIONS].clone()
            } else {
                Lines::from_fn(lines, |_| Line::default())
            }
        }));
        let copy = match self.shape.format {
            KvFormat::Floats(Precision::Full) => copy_slots::<u32>,
            KvFormat::Floats(Precision::Half) => copy_slots::<u16>,
            KvFormat::Integers => integers::copy,
        };
        let copied =
            pages.iter_mut().zip(positions.chunks(PAGE_POSITIONS)).filter(|(_, page)| !is_in_place(page));
        share_out(&mut Vec::from_iter(copied), LARGE_TASK, |_, copied| {
            for (page, positions) in copied {
                copy(self, positions, page.make_mut());
            }
        });
        KvCache { shape: self.shape, positions: positions.len(), pages }
    }

    /// The same, followed by the `others`, in rising order, of `other`, which has the same shape.
    pub fn gather_with(&self, positions: &[usize], other: &KvCache, others: &[usize]) -> KvCache {
        assert_eq!(self.shape, other.shape);
        let [first, last] = [others[0], others[others.len() - 1]].map(|position| position / PAGE_POSITIONS);
        let pages = [&self.pages[..], &other.pages[first..=last]].concat();
        let moved = others
            .iter()
            .map(|position| position - first * PAGE_POSITIONS + self.pages.len() * PAGE_POSITIONS);
        let both = KvCache { shape: self.shape, positions: pages.len() * PAGE_POSITIONS, pages };
        both.gather(&Vec::from_iter(positions.iter().copied().chain(moved)))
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
