//! From a query, a key or a value to integers under one scale.
//!
//! It is first *turned* by a Hadamard matrix, which spreads its few large dimensions over all the others. That changes no product
//! of a query and a key but for a constant factor, and attention's result is turned back.

use crate::kv_cache::bounded;
use crate::line::{LANES, Line};
use fearless_simd::{f32x16, i32x16, prelude::*};

/// Vectors are filled up with zeros to whole slices.
pub const SLICE: usize = 64;
/// The largest integer of a value.
pub const MOST_VALUE: f32 = 127.0;
/// Of a query or a key: 12 bits, whose top eight are such a value.
pub const MOST_KEY: f32 = 16.0 * MOST_VALUE;
/// So many products of queries and keys fit in 32 bits.
pub const MOST_WIDTH: usize = 512;
/// Keeps divisions by a peak finite.
pub const LEAST_PEAK: f32 = 1.0 / (1u64 << 60) as f32;

/// So many dimensions are turned together. Turning twice multiplies by this.
pub fn turned_together(slices: usize) -> usize {
    SLICE << slices.trailing_zeros()
}

/// Replaces dimensions `i` and `i + stride` by their sum and their difference, for strides of 1, 2, 4 and so on.
#[inline(always)]
pub fn turn<S: Simd>(simd: S, lines: &mut [Line]) {
    for [first, second] in lines.as_chunks_mut().0 {
        let (mut low, mut high) = (first.load(simd), second.load(simd));
        // Each round moves the next stride's partners side by side, and the fifth brings all back to their places.
        for _ in 0..5 {
            let (even, odd) = low.deinterleave(high);
            (low, high) = (even + odd, even - odd);
        }
        first.store(low);
        second.store(high);
    }
    let mut stride = 2;
    while stride < turned_together(lines.len() * LANES / SLICE) / LANES {
        for both in lines.chunks_exact_mut(2 * stride) {
            let (firsts, seconds) = both.split_at_mut(stride);
            for (first, second) in firsts.iter_mut().zip(seconds) {
                let (a, b) = (first.load(simd), second.load(simd));
                first.store(a + b);
                second.store(a - b);
            }
        }
        stride *= 2;
    }
}

/// What a vector is rounded as.
#[derive(Clone, Copy, PartialEq)]
pub enum Role {
    /// Or a query.
    Key,
    Value,
    /// A key whose top eight bits, to the nearest and ties upwards, are the value. So it is never rounded up to such a tie, which
    /// would make all values a little too large.
    Both,
}

/// Room to round one vector after another.
pub struct Rounder {
    lines: [Line; MOST_WIDTH / LANES],
    integers: [i32; MOST_WIDTH],
}

impl Rounder {
    #[inline(always)]
    pub fn new() -> Rounder {
        Rounder { lines: Default::default(), integers: [0; _] }
    }

    /// Turns `floats`, and gives whole slices of integers, and what 1 stands for.
    #[inline(always)]
    pub fn round<S: Simd>(&mut self, simd: S, floats: &[f32], role: Role) -> (&[i32], f32) {
        let most = if role == Role::Value { MOST_VALUE } else { MOST_KEY };
        let width = floats.len().next_multiple_of(SLICE);
        let lines = &mut self.lines[..width / LANES];
        lines[floats.len() / LANES..].fill(Line::default());
        for (line, floats) in lines.iter_mut().zip(floats.chunks(LANES)) {
            line.0.iter_mut().zip(floats).for_each(|(slot, &float)| *slot = bounded(float));
        }
        turn(simd, lines);
        let mut peaks = f32x16::splat(simd, LEAST_PEAK);
        for line in &*lines {
            peaks = peaks.max(line.load(simd).abs());
        }
        let peak = peaks.reduce_max();
        for (line, integers) in lines.iter().zip(self.integers.as_chunks_mut().0) {
            let scaled = line.load(simd) * (most / peak);
            let nearest = scaled.round_ties_even();
            let mut rounded: i32x16<S> = nearest.to_int();
            if role == Role::Both {
                rounded = ((rounded & 15).simd_eq(8) & scaled.simd_lt(nearest)).select(rounded - 1, rounded);
            }
            rounded.store_array(integers);
        }
        (&self.integers[..width], peak / most)
    }
}

/// Two 16-bit integers in one word.
#[inline(always)]
pub fn pair([first, second]: [i32; 2]) -> u32 {
    (first & 0xffff | second << 16) as u32
}
