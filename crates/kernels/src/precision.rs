//! How many bits a model keeps of what it stores and sends.

use crate::detect::best_level;
use crate::kv_cache::bounded;
use fearless_simd::dispatch;
use half::f16;
use serde::{Deserialize, Serialize};

/// The largest query, key or value that attention takes as it is.
pub const MOST_ATTENDED: f32 = (1u64 << 40) as f32;

/// The size of a model's cached keys and values, and of the activations between its blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Precision {
    /// 32 bits.
    Full,
    /// 16 bits. Keys and values are IEEE half floats. Activations are [`ShortFloat`]s.
    Half,
}

impl Precision {
    /// The size of one value.
    pub const fn bytes(self) -> usize {
        match self {
            Precision::Full => 4,
            Precision::Half => 2,
        }
    }

    /// The largest key or value that a KV cache stores. It clamps any beyond.
    pub const fn largest_cached(self) -> f32 {
        match self {
            Precision::Full => MOST_ATTENDED,
            Precision::Half => f16::MAX.to_f32_const(),
        }
    }

    /// What a KV cache gives back for `float`.
    #[inline]
    pub fn as_cached(self, float: f32) -> f32 {
        let bounded = bounded(float).clamp(-self.largest_cached(), self.largest_cached());
        if self == Precision::Half { f16::from_f32(bounded).to_f32() } else { bounded }
    }

    /// Copies a block's `activations` to `outputs` in this precision. What it cannot hold becomes a NaN. CPUs differ in
    /// which NaN they produce, so all become the same one.
    #[inline]
    pub fn round(self, activations: &[f32], outputs: &mut [f32]) {
        let largest = if self == Precision::Half { ShortFloat(MAGNITUDE as u16).into() } else { f32::MAX };
        for (output, &value) in outputs.iter_mut().zip(activations) {
            let rounded = if self == Precision::Half { ShortFloat::nearest(value).into() } else { value };
            *output = if value.abs() <= largest { rounded } else { f32::NAN };
        }
    }
}

/// The bits of a 16-bit float with a sign, six bits of exponent and nine of fraction, from 2⁻³² to 2³².
///
/// A real model's residual stream has a few values so large that IEEE's half float, which ends at 65,504, has
/// little or no room to spare. bfloat16 has the range, but four times the rounding error.
///
/// ```
/// use relay_kernels::ShortFloat;
///
/// assert_eq!(f32::from(ShortFloat::nearest(1_000_001.0)), 1_000_448.0);
/// assert_eq!(ShortFloat::exactly(1_000_001.0), None);
/// ```
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ShortFloat(pub u16);

/// The bits of an `f32`'s fraction that are dropped.
const DROPPED: u32 = 14;
/// What an `f32`'s remaining bits exceed ours by, since its exponent has a larger bias.
const BIAS: u32 = (127 - 32) << 9;
const MAGNITUDE: u32 = 0x7fff;

impl ShortFloat {
    /// Ties go to the even one. What is too small becomes zero; what is too large, or a NaN, the largest.
    #[inline]
    pub fn nearest(value: f32) -> ShortFloat {
        let bits = value.abs().to_bits();
        let rounded = (bits + (1 << (DROPPED - 1)) - 1 + (bits >> DROPPED & 1)) >> DROPPED;
        ShortFloat((value.to_bits() >> 31 << 15 | rounded.saturating_sub(BIAS).min(MAGNITUDE)) as u16)
    }

    /// `None` unless every bit of `value` survives.
    #[inline]
    pub fn exactly(value: f32) -> Option<ShortFloat> {
        Some(ShortFloat::nearest(value)).filter(|&short| f32::from(short).to_bits() == value.to_bits())
    }

    /// The little-endian bytes of the first `values`, for as long as every bit survives.
    pub fn pack(values: &[f32]) -> Vec<u8> {
        /// A loop with no early exit runs on vectors, so one may do this much in vain.
        const STRIDE: usize = 256;
        let is_exact = |&&value: &&f32| ShortFloat::exactly(value).is_some();
        if values.first().filter(is_exact).is_none() {
            return Vec::new();
        }
        let (mut packed, all) = (Vec::new(), values.len());
        dispatch!(best_level(), _simd => {
            let mut shorts = [0_u16; STRIDE];
            for values in values.chunks(STRIDE) {
                let mut lost = 0;
                for (short, &value) in shorts.iter_mut().zip(values) {
                    let nearest = ShortFloat::nearest(value);
                    lost |= f32::from(nearest).to_bits() ^ value.to_bits();
                    *short = nearest.0.to_le();
                }
                let count = if lost == 0 { values.len() } else { values.iter().take_while(is_exact).count() };
                packed.reserve_exact(if lost == 0 { all - packed.len() } else { count });
                packed.extend_from_slice(bytemuck::cast_slice::<_, [u8; 2]>(&shorts[..count]));
                if lost != 0 {
                    break;
                }
            }
        });
        packed.shrink_to_fit();
        packed.into_flattened()
    }

    /// Appends the values of some that were packed.
    pub fn unpack(packed: &[[u8; 2]], values: &mut Vec<f32>) {
        dispatch!(best_level(), _simd => {
            values.extend(packed.iter().map(|&bytes| f32::from(ShortFloat(u16::from_le_bytes(bytes)))));
        });
    }
}

impl From<ShortFloat> for f32 {
    #[inline]
    fn from(short: ShortFloat) -> f32 {
        let (sign, magnitude) = (u32::from(short.0) >> 15 << 31, u32::from(short.0) & MAGNITUDE);
        f32::from_bits(sign | if magnitude == 0 { 0 } else { (magnitude + BIAS) << DROPPED })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_short_float_survives_the_trip_through_f32() {
        assert!((0..=u16::MAX).map(ShortFloat).all(|short| ShortFloat::exactly(short.into()) == Some(short)));
    }

    #[test]
    fn values_are_packed_up_to_the_first_that_would_lose_a_bit() {
        let all = Vec::from_iter((0..=u16::MAX).map(|bits| f32::from(ShortFloat(bits))));
        for (count, inexact) in [(0, 0.1), (1, f32::NAN), (255, 1e-12), (256, 1e12), (all.len(), 1025.0)] {
            let packed = ShortFloat::pack(&[&all[..count], &[inexact, 1.0]].concat());
            assert!(packed.iter().copied().eq((0..count).flat_map(|bits| (bits as u16).to_le_bytes())));
            let mut values = Vec::new();
            ShortFloat::unpack(packed.as_chunks().0, &mut values);
            assert!(values.iter().map(|it| it.to_bits()).eq(all[..count].iter().map(|it| it.to_bits())));
        }
    }

    #[test]
    fn rounding_goes_to_the_nearest_and_what_is_too_large_is_not_a_number() {
        let largest = 1023.0 * (1 << 22) as f32;
        let mut rounded = [0.0; 9];
        Precision::Half.round(
            &[1025.0, 1027.0, -1025.1, 1e-12, 0.0, -largest, 1e12, f32::NEG_INFINITY, -f32::NAN],
            &mut rounded,
        );
        let expected = [1024.0, 1028.0, -1026.0, 0.0, 0.0, -largest, f32::NAN, f32::NAN, f32::NAN];
        assert_eq!(rounded.map(f32::to_bits), expected.map(f32::to_bits));
    }
}
