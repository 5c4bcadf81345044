//! Unpacks one superblock of a slab.

use super::format::specialise;
use super::groups::{GROUPS, PAIRS};
use super::layout::{Layout, Plane, Scales};
use super::{Format, PANELS, Panels, codebook, fetch_ahead};
use crate::Kernels;
use crate::line::{Line, widen};
use fearless_simd::{dispatch, i16x32, i32x16, prelude::*, u8x64, u32x16};

/// One superblock of a slab. A weight is `weights * scales + minimums * offsets`, where a *run* of groups
/// shares the two floats: the whole superblock if its scales are nested, and otherwise each group, or each half of one.
#[derive(Default)]
pub struct Tile {
    /// Pairs of 16-bit integers: a level, times its multiplier.
    pub weights: [[Panels; PAIRS]; GROUPS],
    /// Pairs of 16-bit integers, for a group's first and second 16 weights.
    pub multipliers: [Panels; GROUPS],
    pub minimums: [Panels; GROUPS],
    /// Floats, for each run.
    pub scales: [Panels; 2 * GROUPS],
    pub offsets: [Panels; GROUPS],
    /// Where [`codebook::unpack`] looks up one panel's entries.
    pub entries: [[Line; 8]; GROUPS],
}

impl Tile {
    pub fn unpack(&mut self, kernels: Kernels, format: Format, groups: usize, words: &[Panels]) {
        if format.has_codebook() {
            return codebook::unpack(kernels, format, self, words);
        }
        specialise!(format, unpack(kernels, self, groups, words))
    }

    /// Fills in all but the weights, and returns the words of the codes.
    ///
    /// Here and below, `if const` keeps the compiler from spending minutes on other formats' branches.
    #[inline(always)]
    pub fn unpack_scales<'a, S: Simd, const FORMAT: usize>(
        &mut self,
        simd: S,
        groups: usize,
        words: &'a [Panels],
    ) -> &'a [Panels] {
        let (head, codes) = words.split_at(const { Layout::at(FORMAT) }.scale_words(groups));
        fetch_ahead(simd, head);
        for panel in 0..PANELS {
            if const { Layout::at(FORMAT).is_nested() } {
                self.unpack_nested::<S, FORMAT>(simd, head, panel);
            } else if const { matches!(Layout::at(FORMAT).scales, Scales::Exponents) } {
                for (group, scales) in self.scales.iter_mut().take(groups).enumerate() {
                    let bytes = head[group / 4][panel].load_words(simd);
                    let exponent: i32x16<S> = (bytes >> (group as u32 % 4 * 8) & 0xff).bitcast();
                    // 2 to the power of the exponent less 128. The two smallest are subnormal.
                    scales[panel].store(((exponent - 1) << 23).max((exponent + 1) << 21).bitcast());
                }
            } else if const { matches!(Layout::at(FORMAT).scales, Scales::Bytes) } {
                for (run, scales) in self.scales.iter_mut().take(2 * groups).enumerate() {
                    let byte = head[run / 4][panel].load_words(simd) >> (run as u32 % 4 * 8) & 0xff;
                    // As a half float it is 256 times too small, and the levels are twice too large.
                    scales[panel].store(widen(byte << 23) * 128.0);
                }
            } else if const { Layout::at(FORMAT).has_offsets } {
                for (group, halves) in head.iter().take(GROUPS).enumerate() {
                    self.scales[group][panel].store(widen(halves[panel].load_words(simd) << 16));
                    self.offsets[group][panel].store(widen(halves[panel].load_words(simd)));
                    self.minimums[group][panel].store(i16x32::splat(simd, 1).bitcast());
                }
            } else {
                for (scales, halves) in self.scales.as_chunks_mut::<2>().0.iter_mut().zip(head) {
                    scales[0][panel].store(widen(halves[panel].load_words(simd) << 16));
                    scales[1][panel].store(widen(halves[panel].load_words(simd)));
                }
            }
        }
        codes
    }

    #[inline(always)]
    fn unpack_nested<S: Simd, const FORMAT: usize>(&mut self, simd: S, head: &[Panels], panel: usize) {
        let layout = const { Layout::at(FORMAT) };
        let Scales::Nested { parts, zero, .. } = layout.scales else { return };
        let (halves, integers) = (head[0][panel].load_words(simd), &head[1..][..layout.nested().words()]);
        self.scales[0][panel].store(widen(halves << 16));
        self.offsets[0][panel].store(-widen(halves));
        let [low, high] = layout.nested().planes();
        // The multipliers, and then the minimums.
        for (kind, groups) in [&mut self.multipliers, &mut self.minimums].into_iter().enumerate() {
            for pair in 0..if kind == 0 || layout.has_offsets { parts / 2 } else { 0 } {
                let at = kind * parts / 2 + pair;
                let fields = piece::<_, false>(simd, low, integers, panel, at)
                    | piece::<_, false>(simd, high, integers, panel, at);
                let fields: u32x16<S> = (fields.bitcast::<i16x32<S>>() - zero).bitcast();
                if parts == GROUPS {
                    groups[2 * pair][panel].store((fields & 0xffff | fields << 16).bitcast());
                    groups[2 * pair + 1][panel].store((fields & 0xffff_0000 | fields >> 16).bitcast());
                } else {
                    groups[pair][panel].store(fields.bitcast());
                }
            }
        }
    }
}

/// One pair's pieces in `plane`, at their place in their fields. `WITH_BYTE_ABOVE` adds those that lie a byte higher.
#[inline(always)]
pub fn piece<S: Simd, const WITH_BYTE_ABOVE: bool>(
    simd: S,
    plane: Plane,
    words: &[Panels],
    panel: usize,
    pair: usize,
) -> u32x16<S> {
    let Some(turn) = pair.checked_div(plane.words) else { return u32x16::splat(simd, 0) };
    let word = words[plane.first_word + pair % plane.words][panel].load_words(simd);
    let mask = if WITH_BYTE_ABOVE { plane.mask() * 0x101 } else { plane.mask() };
    (word >> (turn as u32 * plane.bits) & mask) << plane.significance
}

fn unpack<const FORMAT: usize>(kernels: Kernels, tile: &mut Tile, groups: usize, words: &[Panels]) {
    dispatch!(kernels.0, simd => {
        let codes = tile.unpack_scales::<_, FORMAT>(simd, groups, words);
        let codes = codes.chunks_exact(const { Layout::at(FORMAT).codes.words() });
        for ((codes, multipliers), weights) in codes.zip(&tile.multipliers).zip(&mut tile.weights) {
            fetch_ahead(simd, codes);
            for (panel, multiplier) in multipliers.iter().enumerate() {
                unpack_group::<_, FORMAT>(codes, panel, multiplier.load(simd).bitcast::<i16x32<_>>(), weights);
            }
        }
    })
}

#[inline(always)]
fn unpack_group<S: Simd, const FORMAT: usize>(
    codes: &[Panels],
    panel: usize,
    multiplier: i16x32<S>,
    weights: &mut [Panels; PAIRS],
) {
    let (simd, layout) = (multiplier.simd, const { Layout::at(FORMAT) });
    let [low, high] = const { Layout::at(FORMAT).codes.planes() };
    // Each word is shifted down as its pieces are used up, so that all shifts are constants.
    let mut words = [u32x16::splat(simd, 0); 8];
    for (word, codes) in words.iter_mut().zip(&codes[..layout.codes.words()]) {
        *word = codes[panel].load_words(simd);
    }
    for turn in 0..PAIRS / low.words {
        for word in 0..low.words {
            let mut codes = words[word] & low.mask();
            words[word] >>= low.bits;
            if const { Layout::at(FORMAT).codes.planes()[1].bits > 0 } {
                let word = high.first_word + word % high.words;
                codes |= words[word] << high.significance & high.mask() << high.significance;
                words[word] >>= high.bits;
            }
            let mut integers =
                (look_up::<S, FORMAT>(codes) & 0x00ff_00ff).bitcast::<i16x32<S>>() - layout.zero;
            if const { Layout::at(FORMAT).is_nested() } {
                integers *= multiplier;
            }
            weights[turn * low.words + word][panel].store(integers.bitcast());
        }
    }
}

/// The level of the code in each byte.
#[inline(always)]
pub fn look_up<S: Simd, const FORMAT: usize>(codes: u32x16<S>) -> u32x16<S> {
    if const { Layout::at(FORMAT).table.is_none() } {
        return codes;
    }
    let table = const { Layout::at(FORMAT).table }.unwrap_or_default();
    let table = u8x64::load_array(codes.simd, bytemuck::cast([table; 4]));
    table.swizzle_dyn_within_blocks(codes.bitcast::<u8x64<S>>()).bitcast()
}
