//! How quantised weights lie in memory: in about as many bits as in the file, but in one scheme for all
//! formats, which vector instructions can take apart. No weight is rounded again.
//!
//! A row is a sequence of 32-bit words. For each superblock come its scales, and then each group's codes.
//! Words hold *pairs* of fields, 16 bits apart, where one instruction multiplies both.

use super::Format;
use super::groups::{GROUP, GROUPS, PAIRS, SUPERBLOCK};
use super::stored::Fields;

/// What a quantised format's fields mean.
#[derive(Clone, Copy)]
pub struct Layout {
    pub codes: Packing,
    /// A code's *level* is its entry in this table, or without one the code itself. It stands for that less `zero`.
    pub table: Option<[u8; 16]>,
    pub zero: i16,
    pub scales: Scales,
    /// Whether weights also have an offset, which a second half float scales.
    pub has_offsets: bool,
}

#[derive(Clone, Copy)]
pub enum Scales {
    /// A half float for the superblock, and for each of its 8 or 16 `parts` an integer, less `zero`.
    /// With offsets, as many integer minimums follow.
    Nested { parts: usize, bits: usize, zero: i16 },
    /// A half float for each group.
    Halves,
    /// A power of two for each group.
    Exponents,
    /// An eight-bit float for each half of a group.
    Bytes,
}

/// IQ4's unevenly spaced values, plus 128.
const IQ4: [u8; 16] = [1, 24, 45, 63, 79, 93, 106, 118, 129, 141, 153, 166, 181, 197, 217, 241];
/// Twice the values of a four-bit float, plus 12.
const FP4: [u8; 16] = [12, 13, 14, 15, 16, 18, 20, 24, 12, 11, 10, 9, 8, 6, 4, 0];

impl Layout {
    /// `None` for floats, and for the formats that have a codebook.
    pub const fn of(format: Format) -> Option<Layout> {
        use Scales::*;
        let (bits, table, zero, scales, has_offsets) = match format {
            Format::F32 | Format::F16 | Format::BF16 | Format::IQ1_S | Format::IQ1_M => return None,
            Format::IQ2_XXS | Format::IQ2_XS | Format::IQ2_S | Format::IQ3_XXS | Format::IQ3_S => {
                return None;
            }
            Format::Q4_0 => (4, None, 8, Halves, false),
            Format::Q4_1 => (4, None, 0, Halves, true),
            Format::Q5_0 => (5, None, 16, Halves, false),
            Format::Q5_1 => (5, None, 0, Halves, true),
            Format::Q8_0 => (8, None, 128, Halves, false),
            Format::IQ4_NL => (4, Some(IQ4), 128, Halves, false),
            Format::MXFP4 => (4, Some(FP4), 12, Exponents, false),
            Format::NVFP4 => (4, Some(FP4), 12, Bytes, false),
            Format::Q2_K => (2, None, 0, Nested { parts: 16, bits: 4, zero: 0 }, true),
            Format::Q3_K => (3, None, 4, Nested { parts: 16, bits: 6, zero: 32 }, false),
            Format::Q4_K => (4, None, 0, Nested { parts: 8, bits: 6, zero: 0 }, true),
            Format::Q5_K => (5, None, 0, Nested { parts: 8, bits: 6, zero: 0 }, true),
            Format::Q6_K => (6, None, 32, Nested { parts: 16, bits: 8, zero: 128 }, false),
            Format::IQ4_XS => (4, Some(IQ4), 128, Nested { parts: 8, bits: 8, zero: 32 }, false),
        };
        Some(Layout { codes: Packing { pairs: PAIRS, bits }, table, zero, scales, has_offsets })
    }

    /// Of the quantised format at this place in [`Format::ALL`].
    pub const fn at(format: usize) -> Layout {
        Layout::of(Format::ALL[format]).expect("the format is quantised")
    }

    /// No level exceeds this.
    pub const fn most_level(self) -> usize {
        let Some(table) = self.table else { return (1 << self.codes.bits) - 1 };
        // One table ascends, and the other's positive half does.
        (if table[7] > table[15] { table[7] } else { table[15] }) as usize
    }

    pub const fn is_nested(self) -> bool {
        matches!(self.scales, Scales::Nested { .. })
    }

    /// Into how many runs a group falls. The two weights of a pair may have a scale each.
    pub const fn sides(self) -> usize {
        if matches!(self.scales, Scales::Bytes) { 2 } else { 1 }
    }

    /// How the integers of [`Scales::Nested`] are packed, after one word of half floats. Other scales have none.
    #[inline(always)]
    pub const fn nested(self) -> Packing {
        let Scales::Nested { parts, bits, .. } = self.scales else { return Packing { pairs: 0, bits: 8 } };
        Packing { pairs: if self.has_offsets { parts } else { parts / 2 }, bits }
    }

    /// The words before the codes, in a superblock of so many groups.
    #[inline(always)]
    pub const fn scale_words(self, groups: usize) -> usize {
        match self.scales {
            _ if groups == 0 => 0,
            Scales::Nested { .. } => 1 + self.nested().words(),
            Scales::Halves if self.has_offsets => groups,
            Scales::Halves | Scales::Bytes => groups.div_ceil(2),
            Scales::Exponents => groups.div_ceil(4),
        }
    }

    /// The words of a superblock. Only a row's last may have fewer than eight groups.
    #[inline(always)]
    pub const fn words(self, groups: usize) -> usize {
        self.scale_words(groups) + groups * self.codes.words()
    }

    pub const fn row_words(self, weights: usize) -> usize {
        weights / SUPERBLOCK * self.words(GROUPS) + self.words(weights % SUPERBLOCK / GROUP)
    }

    /// Writes the words of one superblock.
    #[inline(always)]
    pub fn pack(self, fields: &Fields, groups: usize, words: &mut [u32]) {
        let (head, codes) = words[..self.words(groups)].split_at_mut(self.scale_words(groups));
        let halves = |at: usize| pair(fields.halves[2 * at], fields.halves[2 * at + 1]);
        match self.scales {
            Scales::Nested { .. } => {
                head[0] = halves(0);
                self.nested()
                    .pack(&mut head[1..], |at| pair(fields.scales[2 * at], fields.scales[2 * at + 1]));
            }
            Scales::Halves => head.iter_mut().enumerate().for_each(|(at, word)| *word = halves(at)),
            Scales::Exponents | Scales::Bytes => {
                for (word, bytes) in head.iter_mut().zip(fields.scales.as_chunks().0) {
                    *word = u32::from_le_bytes(*bytes);
                }
            }
        }
        for (words, codes) in codes.chunks_exact_mut(self.codes.words()).zip(&fields.codes) {
            self.codes.pack(words, |at| pair(codes[at], codes[at + PAIRS]));
        }
    }
}

#[inline(always)]
fn pair<T: Into<u32>>(low: T, high: T) -> u32 {
    low.into() | high.into() << 16
}

/// So many pairs of fields, in words that waste no bit. A field whose width is no power of two is cut into
/// a low and a high piece, and all the low pieces come first.
///
/// Pieces are dealt out to their words in turn, from the lowest bits up.
#[derive(Clone, Copy)]
pub struct Packing {
    pairs: usize,
    bits: usize,
}

/// The low or the high pieces of a [`Packing`].
#[derive(Clone, Copy)]
pub struct Plane {
    pub first_word: usize,
    pub words: usize,
    pub bits: u32,
    /// The place of a piece's lowest bit in its field.
    pub significance: u32,
}

impl Packing {
    #[inline(always)]
    pub const fn words(self) -> usize {
        self.pairs * self.bits / 16
    }

    /// The low pieces, and the high ones, which may have no bits.
    #[inline(always)]
    pub const fn planes(self) -> [Plane; 2] {
        let (low, high) = (1 << self.bits.ilog2(), self.bits - (1 << self.bits.ilog2()));
        let low_words = self.pairs * low / 16;
        [
            Plane { first_word: 0, words: low_words, bits: low as u32, significance: 0 },
            Plane {
                first_word: low_words,
                words: self.words() - low_words,
                bits: high as u32,
                significance: low as u32,
            },
        ]
    }

    #[inline(always)]
    fn pack(self, words: &mut [u32], pair: impl Fn(usize) -> u32) {
        let pairs: [u32; PAIRS] = std::array::from_fn(pair);
        let [low, high] = self.planes();
        low.pack(words, &pairs[..self.pairs]);
        high.pack(words, &pairs[..self.pairs]);
    }
}

impl Plane {
    /// The lowest piece in both halves of a word.
    #[inline(always)]
    pub const fn mask(self) -> u32 {
        ((1 << self.bits) - 1) * 0x1_0001
    }

    #[inline(always)]
    fn pack(self, words: &mut [u32], pairs: &[u32]) {
        for (at, word) in words[self.first_word..][..self.words].iter_mut().enumerate() {
            let piece = |turn: u32| pairs[turn as usize * self.words + at] >> self.significance & self.mask();
            *word = (0..16 / self.bits).fold(0, |word, turn| word | piece(turn) << (turn * self.bits));
        }
    }
}
