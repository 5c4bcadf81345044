//! How checkpoints store weights.

use super::groups::{GROUP, SUPERBLOCK};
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
    Q5_0,
    Q5_1,
    Q2_K,
    Q3_K,
    IQ4_NL,
    IQ4_XS,
    MXFP4,
    IQ2_XXS,
    IQ2_XS,
    IQ2_S,
    IQ3_XXS,
    IQ3_S,
    IQ1_S,
    IQ1_M,
    NVFP4,
}

impl Format {
    /// Every format. Their `Debug` names are ggml's.
    pub const ALL: [Format; 24] = {
        use Format::*;
        [
            F32, F16, BF16, Q8_0, Q4_0, Q4_1, Q4_K, Q6_K, Q5_K, Q5_0, Q5_1, Q2_K, Q3_K, IQ4_NL, IQ4_XS,
            MXFP4, IQ2_XXS, IQ2_XS, IQ2_S, IQ3_XXS, IQ3_S, IQ1_S, IQ1_M, NVFP4,
        ]
    };

    /// The bytes of a stored row of `inputs` weights, if the format allows such a row.
    pub fn row_bytes(self, inputs: usize) -> Option<usize> {
        let (weights, bytes) = self.unit();
        inputs.is_multiple_of(weights).then(|| inputs / weights * bytes)
    }

    pub(super) const fn has_codebook(self) -> bool {
        use Format::*;
        matches!(self, IQ1_S | IQ1_M | IQ2_XXS | IQ2_XS | IQ2_S | IQ3_XXS | IQ3_S)
    }

    /// Whether every half float of a stored row is finite, be it a weight or a scale, and no exponent of MXFP4 is its NaN.
    pub(super) fn is_finite(self, row: &[u8]) -> bool {
        const EXPONENT: u16 = 0x7c00;
        let bytes = self.unit().1;
        let halves = match self {
            Format::F32 | Format::BF16 | Format::NVFP4 => return true,
            // Its half float is the high nibbles of the last four pairs of bytes.
            Format::IQ1_M => {
                return row.chunks_exact(bytes).all(|it| it[53] >> 6 != 3 || it[55] >> 4 & 7 != 7);
            }
            Format::MXFP4 => return row.iter().step_by(bytes).all(|&exponent| exponent != u8::MAX),
            Format::F16 => 0..bytes,
            Format::Q8_0 | Format::Q4_0 | Format::Q5_0 | Format::IQ4_NL | Format::IQ4_XS | Format::IQ1_S => {
                0..2
            }
            Format::IQ2_XXS | Format::IQ2_XS | Format::IQ2_S | Format::IQ3_XXS | Format::IQ3_S => 0..2,
            Format::Q4_1 | Format::Q5_1 | Format::Q4_K | Format::Q5_K => 0..4,
            Format::Q3_K | Format::Q6_K => bytes - 2..bytes,
            Format::Q2_K => bytes - 4..bytes,
        };
        let halves = row.chunks_exact(bytes).flat_map(|unit| unit[halves.clone()].as_chunks().0);
        halves.fold(true, |all, &half| all & (u16::from_le_bytes(half) & EXPONENT != EXPONENT))
    }

    /// The weights and bytes of the smallest piece that can be read alone.
    pub(super) const fn unit(self) -> (usize, usize) {
        match self {
            Format::F32 => (GROUP, 128),
            Format::F16 | Format::BF16 => (GROUP, 64),
            Format::Q8_0 => (GROUP, 34),
            Format::Q4_0 | Format::IQ4_NL => (GROUP, 18),
            Format::Q4_1 => (GROUP, 20),
            Format::Q5_0 => (GROUP, 22),
            Format::Q5_1 => (GROUP, 24),
            Format::MXFP4 => (GROUP, 17),
            Format::NVFP4 => (2 * GROUP, 36),
            Format::IQ1_S => (SUPERBLOCK, 50),
            Format::IQ1_M => (SUPERBLOCK, 56),
            Format::Q2_K => (SUPERBLOCK, 84),
            Format::Q3_K | Format::IQ3_S => (SUPERBLOCK, 110),
            Format::Q4_K => (SUPERBLOCK, 144),
            Format::Q5_K => (SUPERBLOCK, 176),
            Format::Q6_K => (SUPERBLOCK, 210),
            Format::IQ4_XS => (SUPERBLOCK, 136),
            Format::IQ2_XXS => (SUPERBLOCK, 66),
            Format::IQ2_XS => (SUPERBLOCK, 74),
            Format::IQ2_S => (SUPERBLOCK, 82),
            Format::IQ3_XXS => (SUPERBLOCK, 98),
        }
    }
}

/// Calls `$function::<FORMAT>` for a format that has a [`Layout`](super::layout::Layout), where `FORMAT` is its place in [`Format::ALL`].
/// Each format so gets its own code, in which every shift and mask is a constant.
macro_rules! specialise {
    ($format:expr, $function:ident $arguments:tt) => {
        specialise!($format, $function $arguments, Q8_0 Q4_0 Q4_1 Q4_K Q6_K Q5_K Q5_0 Q5_1 Q2_K Q3_K IQ4_NL IQ4_XS MXFP4 NVFP4)
    };
    ($format:expr, $function:ident $arguments:tt, $($name:ident)*) => {
        match $format {
            $(Format::$name => $function::<{ Format::$name as usize }> $arguments,)*
            _ => unreachable!("the format has a layout"),
        }
    };
}
pub(super) use specialise;
