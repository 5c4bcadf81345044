//! How a tensor's bytes lie in its part. They are the very bytes of the checkpoint's files, so that any range of
//! them can be read from there, and are rearranged for the kernels only when a block is loaded.

use super::lookup::DiskTable;
use crate::decoder::{Table, Tensor};
use half::{bf16, f16};
use rayon::prelude::*;
use relay_kernels::Format;
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// Weights that share a scale in MXFP4 and Q4_0, and the bytes that their codes take.
pub const MXFP4_GROUP: usize = 32;
const CODE_BYTES: usize = MXFP4_GROUP / 2;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Encoding {
    /// Row after row.
    Rows(Format),
    /// Each matrix of a stack transposed, in floats. So gpt-oss's unquantised experts are stored, and Qwen3-VL's.
    Columns(Format),
    /// The codes of the whole stack and then its scales, as in gpt-oss's safetensors.
    SplitMxfp4,
    /// For each matrix, 8-bit floats (E4M3) and then a scale, itself a float, for each tile of this many outputs and inputs,
    /// as in DeepSeek-V3's safetensors. It is loaded as BF16, as DeepSeek's own conversion does. DeepSeek V4's scales
    /// are those of `MXFP4`: a power of two in a byte.
    Fp8 { tile: [u16; 2], scales: Format },
    /// For each matrix, 4-bit integers that are 8 too large, and then a 16-bit scale for each group of this many inputs, as
    /// `compressed-tensors` stores Kimi K2.5's experts. It is loaded as Q4_0, which has the same codes.
    Int4 { group: u16, scales: Format },
    /// No matrix, but integers of 32 bits, or of 64 if it `is_long`. Each is loaded as the float of its value.
    Integers { is_long: bool },
}

impl Encoding {
    /// `None` if the tensor cannot be stored so.
    pub fn stored_bytes(self, tensor: &Tensor) -> Option<usize> {
        let (weights, inputs) = (tensor.weights(), tensor.inputs());
        match self {
            Encoding::Rows(format) if !tensor.is_matrix => return Some(float_bytes(format)? * weights),
            Encoding::Rows(_) => {}
            _ if tensor.is_looked_up() => return None,
            Encoding::Integers { is_long } if !tensor.is_matrix => {
                return Some(weights * if is_long { 8 } else { 4 });
            }
            _ if !tensor.is_matrix => return None,
            _ => {}
        }
        let as_rows = self.format().row_bytes(inputs)? * (weights / inputs);
        match self {
            Encoding::Rows(_) | Encoding::SplitMxfp4 => Some(as_rows),
            Encoding::Columns(format) => float_bytes(format).map(|_| as_rows),
            Encoding::Integers { .. } => None,
            Encoding::Fp8 { tile, .. } if tile.contains(&0) => None,
            Encoding::Fp8 { tile, scales } => {
                let scale_bytes = tiles(tensor, tile).iter().product::<usize>() * scale_bytes_in(scales)?;
                Some(weights + weights / (outputs(tensor) * inputs) * scale_bytes)
            }
            Encoding::Int4 { group, scales } => {
                let group = usize::from(group);
                let fits = group.is_multiple_of(2 * CODE_BYTES) && inputs.is_multiple_of(group);
                (fits && float_bytes(scales) == Some(2)).then(|| weights / 2 + weights / group * 2)
            }
        }
    }

    /// The memory that the tensor takes once it is loaded.
    pub fn loaded_bytes(self, tensor: &Tensor) -> usize {
        if tensor.is_looked_up() {
            DiskTable::memory(self.stored_bytes(tensor).unwrap_or(0))
        } else if tensor.is_matrix {
            self.format().packed_bytes(tensor.weights())
        } else {
            tensor.weights() * size_of::<f32>()
        }
    }

    /// Where one matrix of a stack lies among its `stored_bytes`. Joined, these ranges are that matrix in this encoding.
    pub fn ranges_of(self, index: usize, count: usize, stored_bytes: usize) -> Vec<Range<usize>> {
        let share =
            |start: usize, bytes: usize| start + bytes / count * index..start + bytes / count * (index + 1);
        let codes = stored_bytes / (1 + CODE_BYTES) * CODE_BYTES;
        match self {
            Encoding::SplitMxfp4 => vec![share(0, codes), share(codes, stored_bytes - codes)],
            _ => vec![share(0, stored_bytes)],
        }
    }

    /// A matrix or a stack, as rows.
    pub fn table(self, tensor: &Tensor, stored: Vec<u8>) -> Table {
        let bytes = match self {
            Encoding::Rows(_) | Encoding::Integers { .. } => stored,
            Encoding::Columns(format) => {
                transpose(tensor, &stored, float_bytes(format).expect("it was checked"))
            }
            Encoding::SplitMxfp4 => join_mxfp4(&stored),
            Encoding::Fp8 { tile, scales } => widen_fp8(tensor, &stored, tile, scales),
            Encoding::Int4 { group, scales } => join_int4(tensor, &stored, group.into(), scales),
        };
        Table { format: self.format(), inputs: tensor.inputs(), bytes }
    }

    /// Some `rows` of one matrix's [`table`](Self::table), for which it will `read` only their own share of the stored bytes.
    pub fn rows(
        self,
        matrix: &Tensor,
        rows: Range<usize>,
        read: &impl Fn(Range<usize>) -> Vec<u8>,
    ) -> Vec<u8> {
        let (inputs, weights) = (matrix.inputs(), matrix.weights());
        let share = |start: usize, each: usize, of: &Range<usize>| {
            read(start + of.start * each..start + of.end * each)
        };
        let stored = match self {
            Encoding::Rows(format) => {
                return share(0, format.row_bytes(inputs).expect("it was checked"), &rows);
            }
            Encoding::Fp8 { tile, scales } => {
                let down = usize::from(tile[0]);
                // A piece must begin where a tile does, or lie within one.
                let edge = rows.start.next_multiple_of(down);
                if rows.start < edge && edge < rows.end {
                    return [rows.start..edge, edge..rows.end].map(|it| self.rows(matrix, it, read)).concat();
                }
                let each = tiles(matrix, tile)[1] * scale_bytes_in(scales).expect("it was checked");
                [share(0, inputs, &rows), share(weights, each, &(rows.start / down..rows.end.div_ceil(down)))]
            }
            Encoding::Int4 { group, .. } => {
                [share(0, inputs / 2, &rows), share(weights / 2, inputs / usize::from(group) * 2, &rows)]
            }
            Encoding::SplitMxfp4 => {
                [share(0, inputs / 2, &rows), share(weights / 2, inputs / MXFP4_GROUP, &rows)]
            }
            Encoding::Columns(_) | Encoding::Integers { .. } => unreachable!("it has no rows"),
        };
        self.table(&Tensor::matrix("rows", &[rows.len(), inputs]), stored.concat()).bytes
    }

    /// Whether it can give [`rows`](Self::rows).
    pub fn has_rows(self) -> bool {
        !matches!(self, Encoding::Columns(_) | Encoding::Integers { .. })
    }

    /// Whether [`floats`](Self::floats) can read a matrix's rows too.
    pub fn has_floats(self) -> bool {
        matches!(self, Encoding::Rows(format) if float_bytes(format).is_some())
    }

    /// A norm's weights, or biases.
    pub fn floats(self, stored: &[u8]) -> Vec<f32> {
        if let Encoding::Integers { is_long } = self {
            return integers(stored, is_long).into_iter().map(|integer| integer as f32).collect();
        }
        let halves = stored.as_chunks().0.iter().copied();
        match self.format() {
            Format::F16 => halves.map(|bytes| f16::from_le_bytes(bytes).to_f32()).collect(),
            Format::BF16 => halves.map(|bytes| bf16::from_le_bytes(bytes).to_f32()).collect(),
            _ => stored.as_chunks().0.iter().copied().map(f32::from_le_bytes).collect(),
        }
    }

    /// Of its [`table`](Self::table).
    pub fn format(self) -> Format {
        match self {
            Encoding::Rows(format) | Encoding::Columns(format) => format,
            Encoding::SplitMxfp4 => Format::MXFP4,
            Encoding::Fp8 { .. } => Format::BF16,
            Encoding::Int4 { .. } => Format::Q4_0,
            Encoding::Integers { .. } => Format::F32,
        }
    }
}

/// How many FP8 tiles cover one matrix, down and across.
pub fn tiles(tensor: &Tensor, [down, across]: [u16; 2]) -> [usize; 2] {
    [outputs(tensor).div_ceil(down.into()), tensor.inputs().div_ceil(across.into())]
}

/// Of one matrix.
fn outputs(tensor: &Tensor) -> usize {
    tensor.shape[tensor.shape.len() - 2]
}

fn float_bytes(format: Format) -> Option<usize> {
    match format {
        Format::F32 => Some(4),
        Format::F16 | Format::BF16 => Some(2),
        _ => None,
    }
}

/// Of one of an FP8 matrix's scales.
pub fn scale_bytes_in(format: Format) -> Option<usize> {
    if format == Format::MXFP4 { Some(1) } else { float_bytes(format) }
}

pub fn integers(stored: &[u8], is_long: bool) -> Vec<i64> {
    if is_long {
        stored.as_chunks().0.iter().copied().map(i64::from_le_bytes).collect()
    } else {
        stored.as_chunks().0.iter().map(|&bytes| i32::from_le_bytes(bytes).into()).collect()
    }
}

fn transpose(tensor: &Tensor, stored: &[u8], size: usize) -> Vec<u8> {
    let (outputs, inputs) = (outputs(tensor), tensor.inputs());
    let mut rows = vec![0; stored.len()];
    rows.par_chunks_exact_mut(inputs * size).enumerate().for_each(|(index, row)| {
        let column = &stored[(index / outputs * outputs * inputs + index % outputs) * size..];
        for (weight, from) in row.chunks_exact_mut(size).zip(column.chunks(outputs * size)) {
            weight.copy_from_slice(&from[..size]);
        }
    });
    rows
}

/// To GGML's units: a scale, and then its codes.
fn join_mxfp4(stored: &[u8]) -> Vec<u8> {
    let (codes, scales) = stored.split_at(stored.len() / (1 + CODE_BYTES) * CODE_BYTES);
    let mut units = vec![0; stored.len()];
    let groups = codes.par_chunks_exact(CODE_BYTES).zip(scales);
    units.par_chunks_exact_mut(1 + CODE_BYTES).zip(groups).for_each(|(unit, (codes, &scale))| {
        unit[0] = scale;
        pair_halves(codes, &mut unit[1..]);
    });
    units
}

/// Likewise. Q4_0's scales are F16, which holds any BF16 from 2⁻¹⁷ to 65,504 exactly.
fn join_int4(tensor: &Tensor, stored: &[u8], group: usize, scales: Format) -> Vec<u8> {
    const UNIT_BYTES: usize = size_of::<f16>() + CODE_BYTES;
    let weights = outputs(tensor) * tensor.inputs();
    let matrices = stored.chunks_exact(weights / 2 + weights / group * 2);
    let mut units = vec![0; tensor.weights() / (2 * CODE_BYTES) * UNIT_BYTES];
    for (units, matrix) in units.chunks_exact_mut(weights / (2 * CODE_BYTES) * UNIT_BYTES).zip(matrices) {
        let (codes, stored_scales) = matrix.split_at(weights / 2);
        let scales = Encoding::Rows(scales).floats(stored_scales);
        let pairs = units.par_chunks_exact_mut(UNIT_BYTES).zip(codes.par_chunks_exact(CODE_BYTES));
        pairs.enumerate().for_each(|(index, (unit, codes))| {
            let (scale, unit) = unit.split_at_mut(size_of::<f16>());
            scale.copy_from_slice(&f16::from_f32(scales[index * 2 * CODE_BYTES / group]).to_le_bytes());
            pair_halves(codes, unit);
        });
    }
    units
}

/// From bytes that hold the codes `2i` and `2i + 1` to GGML's, which hold `i` and `i + 16`.
fn pair_halves(neighbours: &[u8], halves: &mut [u8]) {
    let code = |i: usize| neighbours[i / 2] >> (i % 2 * 4) & 15;
    halves.iter_mut().enumerate().for_each(|(i, byte)| *byte = code(i) | code(i + CODE_BYTES) << 4);
}

fn widen_fp8(tensor: &Tensor, stored: &[u8], tile: [u16; 2], scales: Format) -> Vec<u8> {
    let (outputs, inputs, [down, across]) = (outputs(tensor), tensor.inputs(), tiles(tensor, tile));
    let matrix_bytes = outputs * inputs + down * across * scale_bytes_in(scales).expect("it was checked");
    let scales_of = |matrix: &[u8]| match &matrix[outputs * inputs..] {
        exponents if scales == Format::MXFP4 => exponents.iter().copied().map(e8m0).collect(),
        floats => Encoding::Rows(scales).floats(floats),
    };
    let scales = Vec::from_iter(stored.chunks_exact(matrix_bytes).map(scales_of));
    let mut rows = vec![0; tensor.weights() * size_of::<bf16>()];
    rows.par_chunks_exact_mut(inputs * size_of::<bf16>()).enumerate().for_each(|(index, row)| {
        let (matrix, output) = (index / outputs, index % outputs);
        let (codes, scales) = (&stored[matrix * matrix_bytes..], &scales[matrix]);
        for (input, (weight, &code)) in
            row.as_chunks_mut().0.iter_mut().zip(&codes[output * inputs..]).enumerate()
        {
            let scale = scales[output / usize::from(tile[0]) * across + input / usize::from(tile[1])];
            *weight = bf16::from_f32(e4m3(code) * scale).to_le_bytes();
        }
    });
    rows
}

/// An exponent alone, with the bias of an `f32`'s. The last code is a NaN.
fn e8m0(code: u8) -> f32 {
    if code == u8::MAX { f32::NAN } else { libm::ldexpf(1.0, i32::from(code) - 127) }
}

/// Its sign, exponent and mantissa, placed in an `f16`, give the same number divided by 256. The last code is a NaN.
fn e4m3(code: u8) -> f32 {
    if code & 0x7f == 0x7f {
        return f32::NAN;
    }
    256.0 * f16::from_bits(u16::from(code & 0x80) << 8 | u16::from(code & 0x7f) << 7).to_f32()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_rows_are_those_of_the_whole_table_and_are_read_by_themselves() {
        let matrix = Tensor::matrix("output", &[70, 64]);
        let fp8 = |tile, scales| Encoding::Fp8 { tile, scales };
        let encodings = [
            Encoding::Rows(Format::BF16),
            Encoding::SplitMxfp4,
            Encoding::Int4 { group: 32, scales: Format::BF16 },
            fp8([16, 48], Format::F32),
            fp8([1, 64], Format::BF16),
            fp8([128, 128], Format::MXFP4),
        ];
        for encoding in encodings {
            let length = encoding.stored_bytes(&matrix).unwrap();
            let stored = Vec::from_iter((0..length).map(|at| (at * at / 7 % 67) as u8));
            let whole = encoding.table(&matrix, stored.clone()).bytes;
            let read = |range: Range<usize>| {
                assert!(range.len() < length / 2);
                stored[range].to_vec()
            };
            for at_once in [1, 16, 23] {
                let pieces = (0..70).step_by(at_once).map(|first| first..70.min(first + at_once));
                let joined = Vec::from_iter(pieces.flat_map(|rows| encoding.rows(&matrix, rows, &read)));
                assert!(joined == whole, "{encoding:?}, {at_once} at once");
            }
        }
    }
}
