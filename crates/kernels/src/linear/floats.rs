//! Weights that are floats, times inputs as they are.

use super::{Format, PANELS, Panels, SLAB, fetch_ahead, most_rows, write};
use crate::Kernels;
use crate::line::{LANES, Line};
use fearless_simd::{dispatch, f32x16, prelude::*};
use half::f16;

/// The lines that hold a slab's weights for one input.
#[inline(always)]
const fn input_lines(format: Format) -> usize {
    if matches!(format, Format::F32) { PANELS } else { 1 }
}

/// Packs the stored `rows` of one slab as `[inputs][outputs]`.
pub fn pack(format: Format, rows: &[&[u8]], words: &mut [Panels]) {
    for (input, lines) in words.as_flattened_mut().chunks_exact_mut(input_lines(format)).enumerate() {
        for (output, row) in rows.iter().enumerate() {
            let (panel, lane) = (output / LANES, output % LANES);
            let half = || u16::from_le_bytes(row.as_chunks().0[input]);
            match format {
                Format::F32 => lines[panel].0[lane] = f32::from_le_bytes(row.as_chunks().0[input]),
                // Instruction sets widen only finite numbers alike, so the others become the largest.
                Format::F16 => {
                    lines[0].halves_mut()[output] =
                        half() & 0x8000 | (half() & 0x7fff).min(f16::MAX.to_bits())
                }
                _ => lines[0].halves_mut()[2 * lane + panel] = half(),
            }
        }
    }
}

/// Writes the weights of one of the slab's outputs.
pub fn row(kernels: Kernels, format: Format, lines: &[Line], output: usize, weights: &mut [f32]) {
    dispatch!(kernels.0, simd => {
        for (lines, weight) in lines.chunks_exact(input_lines(format)).zip(weights) {
            *weight = load(simd, format, lines)[output / LANES][output % LANES];
        }
    })
}

/// Writes the slab's products with `inputs[rows][depth]` to `columns[rows][outputs]`.
pub fn multiply(
    kernels: Kernels,
    format: Format,
    lines: &[Line],
    inputs: &[f32],
    columns: &mut [&mut [f32]],
) {
    let multiply = match format {
        Format::F32 => multiply_as::<{ Format::F32 as usize }>,
        Format::F16 => multiply_as::<{ Format::F16 as usize }>,
        _ => multiply_as::<{ Format::BF16 as usize }>,
    };
    multiply(kernels, lines, inputs, columns);
}

fn multiply_as<const FORMAT: usize>(
    kernels: Kernels,
    lines: &[Line],
    mut inputs: &[f32],
    mut columns: &mut [&mut [f32]],
) {
    dispatch!(kernels.0, simd => {
        multiply_rows::<_, FORMAT, 8>(simd, lines, &mut inputs, &mut columns);
        multiply_rows::<_, FORMAT, 4>(simd, lines, &mut inputs, &mut columns);
        multiply_rows::<_, FORMAT, 2>(simd, lines, &mut inputs, &mut columns);
        multiply_rows::<_, FORMAT, 1>(simd, lines, &mut inputs, &mut columns);
    })
}

/// Takes `ROWS` rows at a time off the front of `inputs` and `columns`, while there are so many.
#[inline(always)]
fn multiply_rows<S: Simd, const FORMAT: usize, const ROWS: usize>(
    simd: S,
    lines: &[Line],
    inputs: &mut &[f32],
    columns: &mut &mut [&mut [f32]],
) {
    if const { ROWS > most_rows::<S>() } {
        return;
    }
    let format = const { Format::ALL[FORMAT] };
    let depth = lines.len() / input_lines(format);
    while let Some(columns) = columns.split_off_mut(..ROWS) {
        let rows: [&[f32]; ROWS] = std::array::from_fn(|row| &inputs[row * depth..][..depth]);
        *inputs = &inputs[ROWS * depth..];
        let mut sums = [[f32x16::splat(simd, 0.0); PANELS]; ROWS];
        for (input, lines) in (0..depth).zip(lines.chunks_exact(input_lines(format))) {
            fetch_ahead(simd, lines);
            let weights = load(simd, format, lines);
            for (sums, row) in sums.iter_mut().zip(rows) {
                for (sum, weights) in sums.iter_mut().zip(weights) {
                    *sum = weights.mul_add_precise(row[input], *sum);
                }
            }
        }
        if columns[0].len() == SLAB {
            // These writes miss the caches. Straight from the registers they are few enough to wait beside the next rows' arithmetic.
            for (column, sums) in columns.iter_mut().zip(&sums) {
                for (outputs, sum) in column[..SLAB].as_chunks_mut().0.iter_mut().zip(sums) {
                    sum.store_array(outputs);
                }
            }
        } else {
            let mut stored = [Panels::default(); ROWS];
            for (stored, &sum) in stored.as_flattened_mut().iter_mut().zip(sums.as_flattened()) {
                stored.store(sum);
            }
            write(&stored, columns);
        }
    }
}

/// The slab's weights for one input.
#[inline(always)]
fn load<S: Simd>(simd: S, format: Format, lines: &[Line]) -> [f32x16<S>; PANELS] {
    match format {
        Format::F32 => [lines[0].load(simd), lines[1].load(simd)],
        Format::F16 => [lines[0].load_halves(simd, 0), lines[0].load_halves(simd, 1)],
        _ => {
            let words = lines[0].load_words(simd);
            [f32x16::from_bits(words << 16), f32x16::from_bits(words & 0xffff_0000)]
        }
    }
}
