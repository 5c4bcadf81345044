//! The unit of storage and of arithmetic.

use fearless_simd::{f32x16, prelude::*};

pub const LANES: usize = 16;

/// One vector in memory, which is also one cache line.
#[derive(Clone, Copy, Debug, Default)]
#[repr(align(64))]
pub struct Line(pub [f32; LANES]);

impl Line {
    #[inline(always)]
    pub fn load<S: Simd>(&self, simd: S) -> f32x16<S> {
        f32x16::load_array_ref(simd, &self.0)
    }

    #[inline(always)]
    pub fn store<S: Simd>(&mut self, vector: f32x16<S>) {
        vector.store_array(&mut self.0);
    }

    /// Asks for the line to be brought from memory, without waiting for it.
    #[inline(always)]
    pub fn prefetch<S: Simd>(&self, _simd: S) {
        #[cfg(target_arch = "x86_64")]
        if let Some(sse2) = _simd.level().as_sse2() {
            prefetch_x86(sse2, self);
        }
    }
}

#[cfg(target_arch = "x86_64")]
fearless_simd::kernel!(
    #[inline(always)]
    fn prefetch_x86(_sse2: Sse2, line: &Line) {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T0>(line.0.as_ptr().cast());
    }
);

/// The greater of each pair, or `a` if either is NaN. (The plain `max` leaves that case to the CPU.)
#[inline(always)]
pub fn max<S: Simd>(a: f32x16<S>, b: f32x16<S>) -> f32x16<S> {
    a.simd_lt(b).select(b, a)
}
