//! Reads GGUF's quantised blocks, each of which scatters its bits in a way of its own.

use super::Format;
use super::groups::{GROUP, GROUPS, SUPERBLOCK};

/// Up to 256 weights of one row, with every field in a whole number. What they mean is up to the format's
/// [`Layout`](super::layout::Layout).
#[derive(Default)]
pub struct Fields {
    pub codes: [[u8; GROUP]; GROUPS],
    /// The integer scales of a superblock's parts, then their minimums if it has any; or each group's exponent, or its two small floats.
    pub scales: [u8; 32],
    /// The bits of the half floats, in the order in which they are stored.
    pub halves: [u16; 2 * GROUPS],
}

impl Fields {
    /// Reads one superblock, or up to eight groups of a format that has no superblocks.
    #[inline(always)]
    pub fn read(format: Format, bytes: &[u8]) -> Fields {
        let mut fields = Fields::default();
        match format.unit() {
            (SUPERBLOCK, length) => fields.read_superblock(format, &bytes[..length]),
            (_, length) if format == Format::NVFP4 => {
                for (index, bytes) in bytes.chunks_exact(length).enumerate() {
                    fields.read_two_groups(2 * index, bytes);
                }
            }
            (_, length) => {
                for (group, bytes) in bytes.chunks_exact(length).enumerate() {
                    fields.read_group(format, group, bytes);
                }
            }
        }
        fields
    }

    /// A scale, perhaps an offset, perhaps the codes' fifth bits, and then the codes.
    #[inline(always)]
    fn read_group(&mut self, format: Format, group: usize, bytes: &[u8]) {
        match format {
            Format::MXFP4 => self.scales[group] = bytes[0],
            Format::Q4_1 | Format::Q5_1 => {
                (self.halves[2 * group], self.halves[2 * group + 1]) = (half(bytes, 0), half(bytes, 2));
            }
            _ => self.halves[group] = half(bytes, 0),
        }
        let (head, low) = bytes.split_at(bytes.len() - GROUP / 2);
        fill(&mut self.codes[group], |i| match format {
            Format::Q8_0 => unsigned(bytes[2 + i]),
            Format::Q5_0 | Format::Q5_1 => {
                nibble(low, i) | (head[head.len() - 4 + i / 8] >> (i % 8) & 1) << 4
            }
            _ => nibble(low, i),
        });
    }

    /// NVFP4's four scales, and then the 16 codes of each. Like llama.cpp, this ignores a scale's sign and takes its NaN for zero.
    #[inline(always)]
    fn read_two_groups(&mut self, first: usize, bytes: &[u8]) {
        fill(&mut self.scales[2 * first..][..4], |i| if bytes[i] == 0x7f { 0 } else { bytes[i] & 0x7f });
        let codes = self.codes[first..][..2].as_flattened_mut();
        fill(codes, |i| bytes[4 + i / 16 * 8 + i % 8] >> (i % 16 / 8 * 4) & 15);
    }

    #[inline(always)]
    fn read_superblock(&mut self, format: Format, bytes: &[u8]) {
        let Fields { codes, scales, halves } = self;
        // Two bits of each of 256 codes, from 64 bytes.
        let two_bits =
            |at: usize, group: usize, i: usize| bytes[at + group / 4 * 32 + i] >> (group % 4 * 2) & 3;
        match format {
            // A scale and a minimum of four bits for every 16 weights, the codes, and two halves.
            Format::Q2_K => {
                fill(scales, |i| nibble(bytes, i));
                fill_groups(codes, |group, i| two_bits(16, group, i));
                (halves[0], halves[1]) = (half(bytes, 80), half(bytes, 82));
            }
            // The codes' high bits, their low two, 16 scales of six bits, and a half.
            Format::Q3_K => {
                fill_groups(codes, |group, i| two_bits(32, group, i) | (bytes[i] >> group & 1) << 2);
                let low = |i: usize| bytes[96 + i % 8] >> (i / 8 * 4) & 15;
                fill(&mut scales[..16], |i| low(i) | (bytes[104 + i % 4] >> (i / 4 * 2) & 3) << 4);
                halves[0] = half(bytes, 108);
            }
            // Two halves, eight scales and eight minimums of six bits, Q5_K's fifth bits, and the low four.
            Format::Q4_K | Format::Q5_K => {
                (halves[0], halves[1]) = (half(bytes, 0), half(bytes, 2));
                fill(&mut scales[..16], |i| match (i / 8 * 4, i % 8) {
                    (side, part @ ..4) => bytes[4 + side + part] & 63,
                    (side, part) => bytes[8 + part] >> side & 15 | bytes[side + part] >> 6 << 4,
                });
                let low = &bytes[bytes.len() - SUPERBLOCK / 2..];
                fill_groups(codes, |group, i| {
                    let high = if format == Format::Q5_K { bytes[16 + i] >> group & 1 } else { 0 };
                    low[group / 2 * 32 + i] >> (group % 2 * 4) & 15 | high << 4
                });
            }
            // The codes' low four bits, their high two, a signed scale for every 16, and a half.
            Format::Q6_K => {
                fill_groups(codes, |group, i| {
                    let low = bytes[group / 4 * 64 + group % 2 * 32 + i] >> (group % 4 / 2 * 4) & 15;
                    low | two_bits(128, group, i) << 4
                });
                fill(&mut scales[..16], |i| unsigned(bytes[192 + i]));
                halves[0] = half(bytes, 208);
            }
            // A half, the high two bits of eight scales, their low four, and the codes.
            Format::IQ4_XS => {
                halves[0] = half(bytes, 0);
                let low = |i: usize| bytes[4 + i / 2] >> (i % 2 * 4) & 15;
                fill(&mut scales[..8], |i| low(i) | (bytes[2 + i / 4] >> (i % 4 * 2) & 3) << 4);
                fill_groups(codes, |group, i| nibble(&bytes[8 + 16 * group..], i));
            }
            _ => unreachable!("{format:?} has no superblocks"),
        }
    }
}

#[inline(always)]
fn half(bytes: &[u8], at: usize) -> u16 {
    u16::from_le_bytes([bytes[at], bytes[at + 1]])
}

/// One of 32 nibbles in 16 bytes, where all the low ones come first.
#[inline(always)]
fn nibble(bytes: &[u8], i: usize) -> u8 {
    bytes[i % 16] >> (i / 16 * 4) & 15
}

/// A signed byte plus 128.
#[inline(always)]
fn unsigned(byte: u8) -> u8 {
    byte ^ 0x80
}

#[inline(always)]
fn fill(fields: &mut [u8], field: impl Fn(usize) -> u8) {
    for (i, slot) in fields.iter_mut().enumerate() {
        *slot = field(i);
    }
}

#[inline(always)]
fn fill_groups(codes: &mut [[u8; GROUP]; GROUPS], code: impl Fn(usize, usize) -> u8) {
    for (group, codes) in codes.iter_mut().enumerate() {
        fill(codes, |i| code(group, i));
    }
}
