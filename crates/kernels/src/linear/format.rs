//! How checkpoints store weights, and how that is repacked for the kernels. No weight is rounded again.

use super::group::GROUP;
use half::f16;
use serde::{Deserialize, Serialize};

/// A way to store a row of weights. The quantised ones are GGUF's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, non_camel_case_types, reason = "they go by the names that checkpoints use")]
pub enum Format {
    F32,
    F16,
    BF16,
    Q8_0,
    Q4_0,
    Q4_1,
    Q4_K,
    Q6_K,
    Q5_K,
}

impl Format {
    /// Every format. Their `Debug` names are ggml's.
    pub const ALL: [Format; 9] = {
        use Format::*;
        [F32, F16, BF16, Q8_0, Q4_0, Q4_1, Q4_K, Q6_K, Q5_K]
    };

    /// The bytes of a stored row of `inputs` weights, if the format allows such a row.
    pub fn row_bytes(self, inputs: usize) -> Option<usize> {
        let (weights, bytes) = self.unit();
        inputs.is_multiple_of(weights).then(|| inputs / weights * bytes)
    }

    /// The bytes that so many weights take in a [`Linear`](super::Linear).
    pub fn packed_bytes(self, weights: usize) -> usize {
        weights / GROUP * self.words() * size_of::<u32>()
    }

    /// The weights and bytes of the smallest piece that can be read alone.
    fn unit(self) -> (usize, usize) {
        match self {
            Format::F32 => (GROUP, 128),
            Format::F16 | Format::BF16 => (GROUP, 64),
            Format::Q8_0 => (GROUP, 34),
            Format::Q4_0 => (GROUP, 18),
            Format::Q4_1 => (GROUP, 20),
            Format::Q4_K => (8 * GROUP, 144),
            Format::Q5_K => (8 * GROUP, 176),
            Format::Q6_K => (8 * GROUP, 210),
        }
    }

    /// How many words a group takes once packed: its weights or codes, and then its factors.
    pub(super) const fn words(self) -> usize {
        match self {
            Format::F32 => 32,
            Format::F16 | Format::BF16 => 16,
            Format::Q8_0 => 8 + 1,
            Format::Q5_K | Format::Q6_K => 8 + 2,
            Format::Q4_0 | Format::Q4_1 => 4 + 1,
            Format::Q4_K => 4 + 2,
        }
    }

    /// Packs one group of a stored row.
    pub(super) fn pack(self, row: &[u8], group: usize, words: &mut [u32]) {
        let (weights, bytes) = self.unit();
        let (unit, part) = (&row[group * GROUP / weights * bytes..][..bytes], group % (weights / GROUP));
        let half = |at: usize| f16::from_le_bytes([unit[at], unit[at + 1]]);
        let halves = |low: f16, high: f16| u32::from(low.to_bits()) | u32::from(high.to_bits()) << 16;
        let nibble = |at: usize, i: usize| unit[at + i % 16] >> (i / 16 * 4) & 15;
        match self {
            Format::F32 | Format::F16 | Format::BF16 => {
                for (word, bytes) in words.iter_mut().zip(unit.as_chunks().0) {
                    *word = u32::from_le_bytes(*bytes);
                }
            }
            Format::Q8_0 => fill::<8>(words, |i| unit[2 + i], &[half(0).to_f32().to_bits()]),
            Format::Q4_0 => {
                let offset = f16::from_f32(-8.0 * half(0).to_f32());
                fill::<4>(words, |i| nibble(2, i), &[halves(half(0), offset)]);
            }
            Format::Q4_1 => fill::<4>(words, |i| nibble(4, i), &[halves(half(0), half(2))]),
            // Two halves, eight scales and eight offsets of six bits each, and the codes.
            // Q5_K has the codes' fifth bits before their low four.
            Format::Q4_K | Format::Q5_K => {
                let six_bits = |at: usize, shift: usize| match part {
                    ..4 => unit[at + part] & 63,
                    _ => unit[8 + part] >> shift & 15 | unit[at + part - 4] >> 6 << 4,
                };
                let scale = half(0).to_f32() * f32::from(six_bits(4, 0));
                let offset = -half(2).to_f32() * f32::from(six_bits(8, 4));
                let low = |i: usize| unit[bytes - 128 + part / 2 * 32 + i] >> (part % 2 * 4) & 15;
                let factors = [scale.to_bits(), offset.to_bits()];
                match self {
                    Format::Q4_K => fill::<4>(words, low, &factors),
                    _ => fill::<8>(words, |i| low(i) | (unit[16 + i] >> part & 1) << 4, &factors),
                }
            }
            // The codes' low four bits, their high two, a signed scale for every 16, and a half.
            Format::Q6_K => {
                let (side, quarter) = (part / 4, part % 4);
                let low = |i: usize| unit[side * 64 + quarter % 2 * 32 + i] >> (quarter / 2 * 4) & 15;
                let high = |i: usize| unit[128 + side * 32 + i] >> (quarter * 2) & 3;
                let scale = |at: usize| half(208).to_f32() * f32::from(unit[192 + 2 * part + at] as i8);
                let code = |i| (low(i) | high(i) << 4).wrapping_sub(32);
                fill::<8>(words, code, &[scale(0).to_bits(), scale(1).to_bits()]);
            }
        }
    }

    /// Weight `i` of a packed group.
    pub(super) fn weight(self, word: impl Fn(usize) -> u32, i: usize) -> f32 {
        let float = |at| f32::from_bits(word(at));
        let half = |at, side: usize| f16::from_bits((word(at) >> (side * 16)) as u16).to_f32();
        let code = |bits: usize| {
            let (at, shift) = place(bits, i);
            (word(at) >> shift & ((1 << bits) - 1)) as u8
        };
        match self {
            Format::F32 => float(i),
            Format::F16 => half(i / 2, i % 2),
            Format::BF16 => f32::from_bits(word(i / 2) >> (i % 2 * 16) << 16),
            Format::Q8_0 => float(8) * f32::from(code(8) as i8),
            Format::Q6_K => float(8 + i / 16) * f32::from(code(8) as i8),
            Format::Q4_0 | Format::Q4_1 => half(4, 0) * f32::from(code(4)) + half(4, 1),
            Format::Q4_K => float(4) * f32::from(code(4)) + float(5),
            Format::Q5_K => float(8) * f32::from(code(8)) + float(9),
        }
    }
}

/// The word and the shift of code `i`. Neighbours lie 16 bits apart, where one instruction multiplies both.
const fn place(bits: usize, i: usize) -> (usize, usize) {
    let (pair, pairs_a_word) = (i / 2, 16 / bits);
    (pair / pairs_a_word, pair % pairs_a_word * bits + i % 2 * 16)
}

fn fill<const BITS: usize>(words: &mut [u32], code: impl Fn(usize) -> u8, factors: &[u32]) {
    // 32 codes of so many bits take just as many words.
    let (codes, rest) = words.split_at_mut(BITS);
    codes.fill(0);
    for i in 0..GROUP {
        let (at, shift) = place(BITS, i);
        codes[at] |= u32::from(code(i)) << shift;
    }
    rest.copy_from_slice(factors);
}
