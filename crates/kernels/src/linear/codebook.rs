//! IQ1, IQ2 and IQ3, whose codes are not weights but places in a *codebook* of four or eight magnitudes each.
//!
//! Written out in a [`Layout`](super::layout::Layout), they would take up to 1.6 times their size, and people choose
//! them because memory is short. So they stay as they are stored, a row to a lane, and each multiplication looks them up.

use super::groups::{GROUPS, PAIRS};
use super::tile::Tile;
use super::{Format, PANELS, Panels, fetch_ahead};
use crate::Kernels;
use crate::line::{LANES, Line, widen};
use fearless_simd::{dispatch, i16x32, prelude::*, u8x64, u32x16};

/// ggml's six codebooks, one after another, as `scripts/record-formats.py` writes them. An entry has a byte for each magnitude.
const CODEBOOKS: &[u8] = include_bytes!("codebooks.bin");
/// IQ2's three come first. Their entries have eight magnitudes, and IQ3's four.
const IQ2_ENTRIES: usize = 256 + 512 + 1024;
const IQ2_LEVELS: [u8; 3] = [8, 25, 43];
/// IQ1's comes last. Its entries have eight levels, 0 to 2, which stand for -1 to 1.
const IQ1_START: usize = IQ2_ENTRIES + 256 + 512;
/// An IQ1 weight is eight times -1, 0 or 1, and then one more or one less. Its magnitude is that plus this, so it needs no sign.
const IQ1_ZERO: i16 = 9;

/// Each entry as one word, so that it takes one look-up. The low halves of an IQ1 or IQ2 entry's bytes name the levels of its first
/// four magnitudes, and the high halves those of the rest. The length spares a check of each index.
pub static ENTRIES: [u32; 8192] = {
    let (mut entries, mut at) = ([0; 8192], 0);
    while at < CODEBOOKS.len() {
        let magnitude = CODEBOOKS[at] as u32;
        if at < 8 * IQ2_ENTRIES {
            entries[at / 8] |= (magnitude / 16) << (at % 4 * 8 + at % 8 / 4 * 4);
        } else if at / 4 - IQ2_ENTRIES < IQ1_START {
            entries[at / 4 - IQ2_ENTRIES] |= magnitude << (at % 4 * 8);
        } else {
            entries[(at / 4 - IQ2_ENTRIES + IQ1_START) / 2] |= magnitude << (at % 4 * 8 + at % 8 / 4 * 4);
        }
        at += 1;
    }
    entries
};

/// The words of a superblock: one for a half float that comes first, and then the rest of its bytes.
pub const fn words(format: Format) -> usize {
    format.unit().1.div_ceil(size_of::<u32>())
}

/// Packs the stored `rows` of one slab.
pub fn pack(format: Format, rows: &[&[u8]], words: &mut [Panels]) {
    for (output, row) in rows.iter().enumerate() {
        let stored = row.chunks_exact(format.unit().1).flat_map(|superblock| {
            let (half, rest) = superblock.split_at(superblock.len() % size_of::<u32>());
            half.as_array()
                .map(|&[low, high]| [0, 0, low, high])
                .into_iter()
                .chain(rest.as_chunks().0.iter().copied())
        });
        for (panels, word) in words.iter_mut().zip(stored) {
            panels[output / LANES].0[output % LANES] = f32::from_le_bytes(word);
        }
    }
}

/// Fills `tile` with the weights and the scale of one superblock.
pub fn unpack(kernels: Kernels, format: Format, tile: &mut Tile, words: &[Panels]) {
    let unpack = match format {
        Format::IQ1_S => unpack_as::<{ Format::IQ1_S as usize }>,
        Format::IQ1_M => unpack_as::<{ Format::IQ1_M as usize }>,
        Format::IQ2_XXS => unpack_as::<{ Format::IQ2_XXS as usize }>,
        Format::IQ2_XS => unpack_as::<{ Format::IQ2_XS as usize }>,
        Format::IQ2_S => unpack_as::<{ Format::IQ2_S as usize }>,
        Format::IQ3_XXS => unpack_as::<{ Format::IQ3_XXS as usize }>,
        _ => unpack_as::<{ Format::IQ3_S as usize }>,
    };
    unpack(kernels, tile, words)
}

fn unpack_as<const FORMAT: usize>(kernels: Kernels, tile: &mut Tile, words: &[Panels]) {
    dispatch!(kernels.0, simd => {
        let format = const { Format::ALL[FORMAT] };
        let (step, entries_a_group) = match format {
            Format::IQ3_S => (1.0, 8),
            Format::IQ3_XXS => (0.25, 8),
            _ => (0.125, 4),
        };
        fetch_ahead(simd, words);
        for panel in 0..PANELS {
            let first = usize::from(format != Format::IQ1_M);
            let stored = Stored { simd, words: &words[first..const { self::words(Format::ALL[FORMAT]) }], panel };
            let half = if first == 0 { stored.scattered_half() } else { words[0][panel].load_words(simd) };
            tile.scales[0][panel].store(widen(half) * step);
            let entries = &mut tile.entries.as_flattened_mut()[..GROUPS * entries_a_group];
            for (group, places) in entries.chunks_exact_mut(entries_a_group).enumerate() {
                for (entry, line) in places.iter_mut().enumerate() {
                    line.store(stored.place(format, group, entry).bitcast());
                }
            }
            look_up(entries);
            for (group, entries) in entries.chunks_exact(entries_a_group).enumerate() {
                stored.group(format, group, entries).write(&mut tile.weights[group], panel);
            }
        }
    })
}

/// Replaces places with what is there. It is kept apart from the vector code, so that it stays plain loads.
#[inline(never)]
fn look_up(lines: &mut [Line]) {
    for line in lines {
        for word in &mut line.0 {
            *word = f32::from_bits(ENTRIES[word.to_bits() as usize % ENTRIES.len()]);
        }
    }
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
    /// What is taken off each.
    zero: i16,
    /// A bit for each weight.
    signs: u32x16<S>,
    /// For its first and its second half. `s` stands for `2s + 1`.
    scales: [u32x16<S>; 2],
}

impl<S: Simd> Stored<'_, S> {
    #[inline(always)]
    fn group(self, format: Format, group: usize, entries: &[Line]) -> Group<S> {
        let is_iq1 = matches!(format, Format::IQ1_S | Format::IQ1_M);
        let [low, middle, high] = if is_iq1 { [2, 10, 18] } else { IQ2_LEVELS };
        let levels = u32::from_le_bytes([low, middle, high, 0]);
        let levels: u8x64<S> = u32x16::splat(self.simd, levels).bitcast();
        let mut magnitudes = [u32x16::splat(self.simd, 0); 8];
        for (quad, magnitudes) in magnitudes.iter_mut().enumerate() {
            *magnitudes = if entries.len() == 8 {
                entries[quad].load_words(self.simd)
            } else {
                let codes = entries[quad / 2].load_words(self.simd) >> (quad as u32 % 2 * 4) & 0x0303_0303;
                levels.swizzle_dyn_within_blocks(codes.bitcast::<u8x64<S>>()).bitcast()
            };
        }
        if is_iq1 {
            return self.iq1_group(format, group, magnitudes);
        }
        let (signs, scale_at, scale_step) = match format {
            Format::IQ2_XXS => (self.even_signs(64 * group + 32, 7), 64 * group + 60, 0),
            Format::IQ2_XS => (self.even_signs(64 * group + 9, 16), 512 + 8 * group, 4),
            Format::IQ2_S => (self.bits(256 + 32 * group, 32), 576 + 8 * group, 4),
            Format::IQ3_XXS => (self.even_signs(512 + 32 * group, 7), 540 + 32 * group, 0),
            _ => (self.bits(576 + 32 * group, 32), 832 + 4 * group, 0),
        };
        Group {
            magnitudes,
            zero: 0,
            signs,
            scales: [self.bits(scale_at, 4), self.bits(scale_at + scale_step, 4)],
        }
    }

    /// From `magnitudes` that are all one more. A bit for the group, or in IQ1_M for each entry, makes them one less.
    #[inline(always)]
    fn iq1_group(self, format: Format, group: usize, mut magnitudes: [u32x16<S>; 8]) -> Group<S> {
        for (quad, magnitudes) in magnitudes.iter_mut().enumerate() {
            let at = 256 + 16 * group + if format == Format::IQ1_S { 15 } else { quad / 2 * 4 + 3 };
            *magnitudes -= self.bits(at, 1) * 0x0202_0202;
        }
        let (at, step) = match format {
            Format::IQ1_S => (256 + 16 * group + 12, 0),
            _ => (384 + group / 2 * 16 + group % 2 * 6, 3),
        };
        let (signs, scales) = (u32x16::splat(self.simd, 0), [self.bits(at, 3), self.bits(at + step, 3)]);
        Group { magnitudes, zero: IQ1_ZERO, signs, scales }
    }

    /// IQ1_M's half float, in the high half of a word. It has a nibble after each four scales.
    #[inline(always)]
    fn scattered_half(self) -> u32x16<S> {
        self.bits(396, 4) << 16 | self.bits(412, 4) << 20 | self.bits(428, 4) << 24 | self.bits(444, 4) << 28
    }

    /// Where in [`ENTRIES`] one of a group's four or eight is.
    #[inline(always)]
    fn place(self, format: Format, group: usize, entry: usize) -> u32x16<S> {
        if matches!(format, Format::IQ1_S | Format::IQ1_M) {
            let high_at = 256 + 16 * group + entry * if format == Format::IQ1_S { 3 } else { 4 };
            return (self.bits(32 * group + 8 * entry, 8) | self.bits(high_at, 3) << 8) + IQ1_START as u32;
        }
        let low = self.bits(64 * group + 8 * entry, 8);
        match format {
            Format::IQ2_XXS => low,
            Format::IQ2_XS => self.bits(64 * group + 16 * entry, 9) + 256,
            Format::IQ2_S => {
                (self.bits(32 * group + 8 * entry, 8) | self.bits(512 + 8 * group + 2 * entry, 2) << 8) + 768
            }
            Format::IQ3_XXS => low + 1792,
            _ => (low | self.bits(512 + 8 * group + entry, 1) << 8) + 2048,
        }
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
            let unsigned = ((low | high << 16).bitcast::<i16x32<S>>() - self.zero) * multiplier;
            weights[panel].store(((unsigned ^ minus) - minus).bitcast());
        }
    }
}
