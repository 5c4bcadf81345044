//! IQ2 and IQ3, whose codes are not weights but places in a *codebook* of four or eight magnitudes each.
//!
//! Written out in a [`Layout`](super::layout::Layout), they would take up to 1.6 times their size, and people choose
//! them because memory is short. So they stay as they are stored, a row to a lane, and each multiplication looks them up.

use super::layout::{GROUPS, PAIRS};
use super::tile::Tile;
use super::{Format, PANELS, Panels, fetch_ahead};
use crate::Kernels;
use crate::line::LANES;
use crate::line::widen;
use fearless_simd::{dispatch, i16x32, prelude::*, u32x16};

/// ggml's five codebooks, one after another, as `scripts/record-formats.py` writes them.
const QUADS: &[[u8; 4]] = include_bytes!("codebooks.bin").as_chunks().0;

/// The words of a superblock: one for its half float, and then the rest of its bytes.
pub const fn words(format: Format) -> usize {
    format.unit().1.div_ceil(size_of::<u32>())
}

/// Packs the stored `rows` of one slab.
pub fn pack(format: Format, rows: &[&[u8]], words: &mut [Panels]) {
    for (output, row) in rows.iter().enumerate() {
        let stored = row.chunks_exact(format.unit().1).flat_map(|superblock| {
            let (half, rest) = superblock.split_at(2);
            [[0, 0, half[0], half[1]]].into_iter().chain(rest.as_chunks().0.iter().copied())
        });
        for (panels, word) in words.iter_mut().zip(stored) {
            panels[output / LANES].0[output % LANES] = f32::from_le_bytes(word);
        }
    }
}

/// Fills `tile` with the weights and the scale of one superblock.
pub fn unpack(kernels: Kernels, format: Format, tile: &mut Tile, words: &[Panels]) {
    let step = match format {
        Format::IQ3_S => 1.0,
        Format::IQ3_XXS => 0.25,
        _ => 0.125,
    };
    dispatch!(kernels.0, simd => {
        fetch_ahead(simd, words);
        for panel in 0..PANELS {
            tile.scales[0][panel].store(widen(words[0][panel].load_words(simd)) * step);
            let stored = Stored { simd, words: &words[1..], panel };
            for group in 0..GROUPS {
                stored.group(format, group).write(&mut tile.weights[group], panel);
            }
        }
    })
}

/// The bits of a superblock that follow its half float, for the 16 outputs of a panel.
#[derive(Clone, Copy)]
struct Stored<'a, S> {
    simd: S,
    words: &'a [Panels],
    panel: usize,
}

/// 32 weights of each output.
struct Group<S: Simd> {
    /// A byte for each weight.
    magnitudes: [u32x16<S>; 8],
    /// A bit for each weight.
    signs: u32x16<S>,
    /// For its first and its second half. `s` stands for `2s + 1`.
    scales: [u32x16<S>; 2],
}

impl<S: Simd> Stored<'_, S> {
    #[inline(always)]
    fn group(self, format: Format, group: usize) -> Group<S> {
        let mut magnitudes = [u32x16::splat(self.simd, 0); 8];
        for (eighth, quads) in magnitudes.as_chunks_mut::<2>().0.iter_mut().enumerate() {
            let places = self.places(format, group, eighth);
            *quads = [look_up(places[0]), look_up(places[1])];
        }
        let (signs, scale_at, scale_step) = match format {
            Format::IQ2_XXS => (self.even_signs(64 * group + 32, 7), 64 * group + 60, 0),
            Format::IQ2_XS => (self.even_signs(64 * group + 9, 16), 512 + 8 * group, 4),
            Format::IQ2_S => (self.bits(256 + 32 * group, 32), 576 + 8 * group, 4),
            Format::IQ3_XXS => (self.even_signs(512 + 32 * group, 7), 540 + 32 * group, 0),
            _ => (self.bits(576 + 32 * group, 32), 832 + 4 * group, 0),
        };
        Group { magnitudes, signs, scales: [self.bits(scale_at, 4), self.bits(scale_at + scale_step, 4)] }
    }

    /// Where in [`QUADS`] the magnitudes of eight weights are.
    #[inline(always)]
    fn places(self, format: Format, group: usize, eighth: usize) -> [u32x16<S>; 2] {
        let at = 64 * group + 16 * eighth;
        let first = match format {
            Format::IQ2_XXS => self.bits(64 * group + 8 * eighth, 8) << 1,
            Format::IQ2_XS => (self.bits(at, 9) << 1) + 512,
            Format::IQ2_S => {
                let high = self.bits(512 + 8 * group + 2 * eighth, 2);
                ((self.bits(32 * group + 8 * eighth, 8) | high << 8) << 1) + 1536
            }
            Format::IQ3_XXS => return [self.bits(at, 8) + 3584, self.bits(at + 8, 8) + 3584],
            _ => {
                let high = 512 + 8 * group + 2 * eighth;
                return [
                    (self.bits(at, 8) | self.bits(high, 1) << 8) + 3840,
                    (self.bits(at + 8, 8) | self.bits(high + 1, 1) << 8) + 3840,
                ];
            }
        };
        [first, first + 1]
    }

    /// 32 signs from four fields of seven, `step` bits apart. Each eighth sign makes the number of minuses even.
    #[inline(always)]
    fn even_signs(self, at: usize, step: usize) -> u32x16<S> {
        let mut signs = self.bits(at, 7);
        for field in 1..4 {
            signs |= self.bits(at + field * step, 7) << (8 * field as u32);
        }
        let mut parities = signs ^ signs >> 4;
        parities ^= parities >> 2;
        parities ^= parities >> 1;
        signs | (parities & 0x0101_0101) << 7
    }

    /// No field lies across two words.
    #[inline(always)]
    fn bits(self, at: usize, count: u32) -> u32x16<S> {
        self.words[at / 32][self.panel].load_words(self.simd) >> (at as u32 % 32) & u32::MAX >> (32 - count)
    }
}

impl<S: Simd> Group<S> {
    #[inline(always)]
    fn write(self, weights: &mut [Panels; PAIRS], panel: usize) {
        let twice: i16x32<S> = (self.scales[0] << 1 | self.scales[1] << 17).bitcast();
        let multiplier = twice + 1;
        for (pair, weights) in weights.iter_mut().enumerate() {
            let shift = pair as u32 % 4 * 8;
            let low = self.magnitudes[pair / 4] >> shift & 0xff;
            let high = self.magnitudes[4 + pair / 4] >> shift & 0xff;
            let minus: i16x32<S> = (self.signs << (15 - pair as u32)).bitcast::<i16x32<S>>() >> 15;
            let unsigned = (low | high << 16).bitcast::<i16x32<S>>() * multiplier;
            weights[panel].store(((unsigned ^ minus) - minus).bitcast());
        }
    }
}

#[inline(always)]
fn look_up<S: Simd>(places: u32x16<S>) -> u32x16<S> {
    let mut quads: [u32; LANES] = places.into();
    for quad in &mut quads {
        *quad = u32::from_le_bytes(QUADS[(*quad as usize).min(QUADS.len() - 1)]);
    }
    u32x16::load_array(places.simd, quads)
}
