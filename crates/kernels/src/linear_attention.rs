//! Attention without a softmax: values are summed by the products of their keys with a query, and by how far they have decayed.

use crate::attention::Strips;
use crate::kv_cache::{KvCache, PAGE_POSITIONS, bounded};
use crate::line::{LANES, Line};
use crate::{Kernels, Precision, ReadAhead};
use fearless_simd::{dispatch, f32x16, prelude::*};
use std::ops::Range;

/// What two queries read of a cache.
#[derive(Clone, Debug)]
pub struct LinearAttention<'a> {
    /// Each as wide as a key.
    pub queries: [&'a [f32]; 2],
    /// The first position that is read.
    pub start: usize,
    /// A finite weight for that position, and for each later one that is read.
    pub weights: &'a [f32],
    /// The part of each value that is read.
    pub dimensions: Range<usize>,
}

impl Kernels {
    /// For each query, the sum over positions of `weight * (query · key) * value`: `[queries][dimensions]`.
    ///
    /// The order of summation is that of [`attend`](Self::attend), and so is fixed by absolute positions.
    pub fn attend_linearly(self, cache: &KvCache, attention: LinearAttention<'_>) -> Vec<f32> {
        let LinearAttention { queries, start, weights, ref dimensions } = attention;
        assert!(start + weights.len() <= cache.positions && dimensions.end <= cache.shape.value_width);
        assert!(queries.iter().all(|query| query.len() == cache.shape.key_width));
        let run =
            if cache.shape.float_precision() == Precision::Half { attend::<true> } else { attend::<false> };
        run(self, cache, attention)
    }
}

fn attend<const HALF: bool>(kernels: Kernels, cache: &KvCache, attention: LinearAttention<'_>) -> Vec<f32> {
    let LinearAttention { queries: [first, second], start, weights, dimensions } = attention;
    let columns =
        Vec::from_iter(first.iter().zip(second).map(|(&first, &second)| [first, second].map(bounded)));
    let values_at = cache.shape.value_dimensions().start;
    let dimensions = values_at + dimensions.start..values_at + dimensions.end;
    // The other slots of the first and the last page get zeros.
    let mut padded = [&[0.0; PAGE_POSITIONS][..start % PAGE_POSITIONS], weights].concat();
    padded.resize(padded.len().next_multiple_of(PAGE_POSITIONS), 0.0);
    let pages = cache.pages[start / PAGE_POSITIONS..].iter().zip(padded.as_chunks::<PAGE_POSITIONS>().0);
    let mut sums = vec![[Line::default(); 2]; dimensions.len()];
    let mut outputs = vec![0.0; 2 * sums.len()];
    ReadAhead::follow(|ahead| {
        dispatch!(kernels.0, simd => {
            let ahead = &mut ahead.cursor();
            for (page, weights) in pages {
                let mut scores = Strips::<HALF>::new(simd, page, 0..columns.len(), ahead).scores(simd, &columns);
                for scores in &mut scores {
                    for (score, weights) in scores.iter_mut().zip(weights.as_chunks::<LANES>().0) {
                        *score *= f32x16::load_array_ref(simd, weights);
                    }
                }
                let values = Strips::<HALF>::new(simd, page, dimensions.clone(), ahead);
                values.accumulate(simd, &scores, &[f32x16::splat(simd, 1.0); 2], &mut sums);
            }
            for (query, outputs) in outputs.chunks_exact_mut(sums.len().max(1)).enumerate() {
                for (output, sums) in outputs.iter_mut().zip(&sums) {
                    // Slots that are not read add zeros of either sign. Adding zero leaves only the positive one.
                    *output = sums[query].load(simd).reduce_sum() + 0.0;
                }
            }
        })
    });
    outputs
}

impl KvCache {
    /// One number of a position, as it was stored. The value's dimensions follow the key's.
    #[inline]
    pub fn stored(&self, position: usize, dimension: usize) -> f32 {
        assert!(position < self.positions);
        let lines = self.pages[position / PAGE_POSITIONS].get();
        let index = dimension * PAGE_POSITIONS + position % PAGE_POSITIONS;
        match self.shape.float_precision() {
            Precision::Full => lines[index / LANES].0[index % LANES],
            Precision::Half => {
                let halves: &[u16; 2 * LANES] = bytemuck::cast_ref(&lines[index / (2 * LANES)].0);
                half::f16::from_bits(halves[index % (2 * LANES)]).to_f32()
            }
        }
    }
}
