//! The unit of storage and of arithmetic.

use fearless_simd::{f32x16, prelude::*, u16x16, u32x16};

pub const LANES: usize = 16;

/// One vector in memory, which is also one cache line.
#[derive(Clone, Copy, Debug, Default, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C, align(64))]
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

    /// The line as 16 words.
    #[inline(always)]
    pub fn load_words<S: Simd>(&self, simd: S) -> u32x16<S> {
        self.load(simd).to_bits()
    }

    /// The line as the bits of 32 half floats.
    pub fn halves_mut(&mut self) -> &mut [u16; 2 * LANES] {
        bytemuck::cast_mut(&mut self.0)
    }

    /// The first or the second 16 of those, which must be finite.
    #[inline(always)]
    pub fn load_halves<S: Simd>(&self, simd: S, side: usize) -> f32x16<S> {
        let sides: &[[u16; LANES]; 2] = bytemuck::cast_ref(&self.0);
        let halves = u16x16::load_array_ref(simd, &sides[side]);
        #[cfg(target_arch = "x86_64")]
        if let Some(avx512) = simd.level().as_avx512() {
            return f32x16::simd_from(simd, widen_avx512(avx512, halves.into()));
        } else if let Some(avx2) = simd.level().as_avx2() {
            return f32x16::simd_from(simd, widen_avx2(avx2, halves.into()));
        }
        let (low, high) = halves.widen();
        widen(low.combine(high) << 16)
    }
}

/// Whether a vector is one register, of which there are then 32. Kernels size their tiles by it.
#[inline(always)]
pub fn is_wide<S: Simd>(_: S) -> bool {
    S::f32s::LEN == LANES
}

/// Asks for a line to be brought from memory, without waiting for it. Any address is harmless.
#[inline(always)]
#[cfg_attr(
    not(target_arch = "x86_64"),
    expect(unused_variables, reason = "stable Rust has no portable prefetch")
)]
pub fn prefetch<S: Simd>(simd: S, line: *const Line) {
    #[cfg(target_arch = "x86_64")]
    if let Some(sse2) = simd.level().as_sse2() {
        prefetch_x86(sse2, line);
    }
}

#[cfg(target_arch = "x86_64")]
fearless_simd::kernel!(
    #[inline(always)]
    fn prefetch_x86(_sse2: Sse2, line: *const Line) {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T0>(line.cast());
    }
);

/// The same, but only as far as the second-level cache.
#[inline(always)]
#[cfg_attr(
    not(target_arch = "x86_64"),
    expect(unused_variables, reason = "stable Rust has no portable prefetch")
)]
pub fn prefetch_far<S: Simd>(simd: S, line: *const Line) {
    #[cfg(target_arch = "x86_64")]
    if let Some(sse2) = simd.level().as_sse2() {
        prefetch_far_x86(sse2, line);
    }
}

#[cfg(target_arch = "x86_64")]
fearless_simd::kernel!(
    #[inline(always)]
    fn prefetch_far_x86(_sse2: Sse2, line: *const Line) {
        use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T1>(line.cast());
    }
);

/// The finite `f16` in each word's upper half, without passing through subnormals, on which some CPUs crawl.
#[inline(always)]
pub fn widen<S: Simd>(words: u32x16<S>) -> f32x16<S> {
    const LEAST_NORMAL: f32 = 1.0 / (1 << 14) as f32;
    let as_normal = f32x16::from_bits((words >> 3 & 0x0fff_e000) + ((127 - 15) << 23));
    // A subnormal has no leading one. Taking that away makes it smaller, and any other number larger.
    let magnitude = as_normal.min(as_normal + as_normal - LEAST_NORMAL);
    f32x16::from_bits(magnitude.to_bits() | words & 0x8000_0000)
}

#[cfg(target_arch = "x86_64")]
fearless_simd::kernel!(
    #[inline(always)]
    fn widen_avx512(_avx512: Avx512, halves: [u16; LANES]) -> [f32; LANES] {
        bytemuck::cast(std::arch::x86_64::_mm512_cvtph_ps(bytemuck::cast(halves)))
    }
);

#[cfg(target_arch = "x86_64")]
fearless_simd::kernel!(
    #[inline(always)]
    fn widen_avx2(_avx2: Avx2, halves: [u16; LANES]) -> [f32; LANES] {
        use std::arch::x86_64::{__m128i, _mm256_cvtph_ps};
        let [low, high]: [__m128i; 2] = bytemuck::cast(halves);
        bytemuck::cast([_mm256_cvtph_ps(low), _mm256_cvtph_ps(high)])
    }
);
