//! Quantised weights times a single row, which must keep up with memory.
//!
//! Unpacking to 16 bits would cost more than the multiplying. So the codes stay bytes, and each input is cut into
//! two bytes instead. The integer sums, and so the results, are the same as for a row in a batch.

use super::format::specialise;
use super::groups::{GROUPS, PAIRS};
use super::inputs::Rounded;
use super::layout::Layout;
use super::quantised::{QuantisedSlab, Run, products, side_mask};
use super::tile::{Tile, look_up, piece};
use super::{Format, PANELS, Panels, fetch_ahead};
use crate::Kernels;
use fearless_simd::{dispatch, i16x32, i32x16, prelude::*, u16x32, u32x16};

/// A *quad* is pairs `i` and `i + 8` of a group. In every [`Packing`](super::layout::Packing) they lie a byte apart.
const QUADS: usize = PAIRS / 2;

/// An input is `(high << LOW_BITS) + low`, where neither exceeds 32 in magnitude.
const LOW_BITS: u32 = 6;
const MOST_DIGIT: usize = 1 << (LOW_BITS - 1);

/// One superblock of inputs, `[groups][low, high][quads]`, with a signed byte for each input of a quad.
pub type Digits = [[[u32; QUADS]; 2]; GROUPS];

pub fn digits(kernels: Kernels, inputs: &[Rounded]) -> Vec<Digits> {
    let mut digits = vec![Digits::default(); inputs.len()];
    dispatch!(kernels.0, simd => {
        for (pairs, digits) in inputs.iter().flat_map(|inputs| &inputs.pairs).zip(digits.as_flattened_mut()) {
            let integers: i16x32<_> = u32x16::load_array_ref(simd, pairs).bitcast();
            let high = (integers + MOST_DIGIT as i16) >> LOW_BITS;
            for (quads, digit) in digits.iter_mut().zip([integers - (high << LOW_BITS), high]) {
                let (first, second) = (digit & 0xff).bitcast::<u32x16<_>>().split();
                (first | second << 8).store_array(quads);
            }
        }
    });
    digits
}

/// Adds the products of `slab` with one row's superblocks to `sums`.
pub fn multiply(
    kernels: Kernels,
    slab: QuantisedSlab<'_>,
    tile: &mut Tile,
    inputs: (&[Rounded], &[Digits]),
    sums: &mut Panels,
) {
    specialise!(slab.format, multiply_as(kernels, slab, tile, inputs, sums))
}

fn multiply_as<const FORMAT: usize>(
    kernels: Kernels,
    slab: QuantisedSlab<'_>,
    tile: &mut Tile,
    (inputs, digits): (&[Rounded], &[Digits]),
    sums: &mut Panels,
) {
    dispatch!(kernels.0, simd => {
        let layout = const { Layout::at(FORMAT) };
        let run_groups = if layout.is_nested() { GROUPS } else { 1 };
        for (((groups, words), inputs), digits) in slab.superblocks().zip(inputs).zip(digits) {
            let codes = tile.unpack_scales::<_, FORMAT>(simd, groups, words);
            let mut dots = [i32x16::splat(simd, 0); PANELS];
            for (group, (codes, digits)) in codes.chunks_exact(layout.codes.words()).zip(digits).enumerate() {
                fetch_ahead(simd, codes);
                for side in 0..layout.sides() {
                    for (panel, dot) in dots.iter_mut().enumerate() {
                        let multiplier = match layout.is_nested() {
                            true => tile.multipliers[group][panel].load(simd).bitcast(),
                            false => u32x16::splat(simd, 0x1_0001 & side_mask(side, layout.sides())).bitcast(),
                        };
                        *dot += group_dot::<_, FORMAT>(codes, panel, multiplier, digits);
                        if const { Layout::at(FORMAT).zero != 0 } {
                            *dot -= products(multiplier * layout.zero, inputs.sums[group]);
                        }
                    }
                    if (group + 1).is_multiple_of(run_groups) {
                        let index = group / run_groups * layout.sides() + side;
                        let run = Run { index, groups: run_groups, has_offsets: layout.has_offsets };
                        run.add(tile, [dots], std::array::from_ref(inputs), std::array::from_mut(sums));
                        dots = [i32x16::splat(simd, 0); PANELS];
                    }
                }
            }
        }
    })
}

/// The sum of a group's inputs times its levels, before their zero is taken off. It may wrap around until then.
#[inline(always)]
fn group_dot<S: Simd, const FORMAT: usize>(
    codes: &[Panels],
    panel: usize,
    multiplier: i16x32<S>,
    [low_digits, high_digits]: &[[u32; QUADS]; 2],
) -> i32x16<S> {
    let (simd, [low_plane, high_plane]) = (multiplier.simd, const { Layout::at(FORMAT).codes.planes() });
    // So many quads' products fit in 16 bits.
    let together =
        const { i16::MAX as usize / (2 * MOST_DIGIT * Layout::at(FORMAT).most_level()) }.min(QUADS);
    let mut dot = i32x16::splat(simd, 0);
    for first in 0..QUADS / together {
        let [mut low, mut high] = [i16x32::splat(simd, 0); 2];
        for quad in first * together..(first + 1) * together {
            let codes = piece::<_, true>(simd, low_plane, codes, panel, quad)
                | piece::<_, true>(simd, high_plane, codes, panel, quad);
            let levels = look_up::<_, FORMAT>(codes);
            low += byte_products(levels, low_digits[quad]);
            high += byte_products(levels, high_digits[quad]);
        }
        dot += low.pairwise_dot_product(multiplier) + high.pairwise_dot_product(multiplier << LOW_BITS);
    }
    dot
}

/// Unsigned bytes times four signed ones, with neighbours added.
#[inline(always)]
fn byte_products<S: Simd>(levels: u32x16<S>, quad: u32) -> i16x32<S> {
    let simd = levels.simd;
    #[cfg(target_arch = "x86_64")]
    if let Some(avx512) = simd.level().as_avx512() {
        return i16x32::simd_from(simd, byte_products_avx512(avx512, levels.into(), quad));
    } else if let Some(avx2) = simd.level().as_avx2() {
        return i16x32::simd_from(simd, byte_products_avx2(avx2, levels.into(), quad));
    }
    let (levels, digits): (u16x32<S>, i16x32<S>) = (levels.bitcast(), u32x16::splat(simd, quad).bitcast());
    (levels & 0xff).bitcast::<i16x32<S>>() * (digits << 8 >> 8)
        + (levels >> 8).bitcast::<i16x32<S>>() * (digits >> 8)
}

#[cfg(target_arch = "x86_64")]
fearless_simd::kernel!(
    #[inline(always)]
    fn byte_products_avx512(_avx512: Avx512, levels: [u32; 16], quad: u32) -> [i16; 32] {
        use std::arch::x86_64::{_mm512_maddubs_epi16, _mm512_set1_epi32};
        bytemuck::cast(_mm512_maddubs_epi16(bytemuck::cast(levels), _mm512_set1_epi32(quad as i32)))
    }
);

#[cfg(target_arch = "x86_64")]
fearless_simd::kernel!(
    #[inline(always)]
    fn byte_products_avx2(_avx2: Avx2, levels: [u32; 16], quad: u32) -> [i16; 32] {
        use std::arch::x86_64::{__m256i, _mm256_maddubs_epi16, _mm256_set1_epi32};
        let ([first, second], quad): ([__m256i; 2], _) =
            (bytemuck::cast(levels), _mm256_set1_epi32(quad as i32));
        bytemuck::cast([_mm256_maddubs_epi16(first, quad), _mm256_maddubs_epi16(second, quad)])
    }
);
