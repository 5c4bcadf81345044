//! Inputs rounded to integers, whose sums are exact in any order.

use super::groups::{GROUP, GROUPS, PAIRS, SUPERBLOCK};
use crate::Kernels;
use crate::threads::share_out;
use fearless_simd::{dispatch, f32x16, i32x16, prelude::*, u32x16};

/// The largest integer of 12 bits. No weight exceeds 2¹², so 256 products fit in 32 bits; and 16 inputs, in 16.
const MOST: f32 = 2047.0;
/// Keeps the division finite.
const LEAST_PEAK: f32 = 1.0 / (1u64 << 60) as f32;

/// Up to 256 consecutive inputs of one row, which share a scale.
#[derive(Clone, Default)]
pub struct Rounded {
    /// Two 16-bit integers each: inputs `i` and `i + 16` of a group.
    pub pairs: [[u32; PAIRS]; GROUPS],
    /// Likewise, the sums of each group's first and second 16.
    pub sums: [u32; GROUPS],
    /// What 1 stands for.
    pub scale: f32,
}

/// Rounds `inputs[rows][depth]` into `[superblocks][rows]`, which is the order of their use.
pub fn round(kernels: Kernels, inputs: &[f32], depth: usize) -> Vec<Rounded> {
    let rows = inputs.len() / depth;
    let mut rounded = vec![Rounded::default(); depth.div_ceil(SUPERBLOCK) * rows];
    share_out(&mut rounded, SUPERBLOCK * size_of::<f32>(), |first, run| {
        for (index, rounded) in (first..).zip(run) {
            let (start, row) = (index / rows * SUPERBLOCK, &inputs[index % rows * depth..][..depth]);
            let floats = &row[start..depth.min(start + SUPERBLOCK)];
            *rounded = dispatch!(kernels.0, simd => Rounded::new(simd, floats.as_chunks().0));
        }
    });
    rounded
}

impl Rounded {
    #[inline(always)]
    fn new<S: Simd>(simd: S, groups: &[[f32; GROUP]]) -> Rounded {
        // Magnitudes order as their bits do, and CPUs agree on that even for a NaN.
        let mut peaks = u32x16::splat(simd, LEAST_PEAK.to_bits());
        for floats in groups.as_flattened().as_chunks().0 {
            peaks = peaks.max(f32x16::load_array_ref(simd, floats).abs().to_bits());
        }
        let peak = f32::from_bits(peaks.reduce_max());
        let mut rounded = Rounded { scale: f32::NAN, ..Rounded::default() };
        if !peak.is_finite() {
            return rounded;
        }
        rounded.scale = peak / MOST;
        for ((group, pairs), sums) in groups.iter().zip(&mut rounded.pairs).zip(&mut rounded.sums) {
            let low = nearest(f32x16::from_slice(simd, &group[..PAIRS]) * (MOST / peak));
            let high = nearest(f32x16::from_slice(simd, &group[PAIRS..]) * (MOST / peak));
            (low & 0xffff | high << 16).bitcast::<u32x16<S>>().store_array(pairs);
            *sums = (low.reduce_sum() & 0xffff | high.reduce_sum() << 16) as u32;
        }
        rounded
    }
}

#[inline(always)]
fn nearest<S: Simd>(floats: f32x16<S>) -> i32x16<S> {
    floats.round_ties_even().to_int()
}
