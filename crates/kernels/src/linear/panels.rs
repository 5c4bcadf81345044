//! The unit in which weights are laid out, and how they are fetched ahead of their use.

use crate::line::{LANES, Line, prefetch, prefetch_far};
use fearless_simd::Simd;

/// A *panel* is 16 outputs, one to a lane, and a *slab* is the panels that one thread computes at a time.
pub const PANELS: usize = 2;
pub const SLAB: usize = PANELS * LANES;

/// How far ahead of the arithmetic weights are fetched: into the second-level cache, which can wait for more lines at
/// once, and from there into the first. The CPU's own guesses stop every 4 KB.
const BYTES_AHEAD: [usize; 2] = [8192, 1024];

/// A word or a float for each output of a slab.
pub type Panels = [Line; PANELS];

/// Copies each row's `sums` to its column, which is narrower than a slab only at a tensor's end.
pub fn write(sums: &[Panels], columns: &mut [&mut [f32]]) {
    for ([low, high], column) in sums.iter().zip(columns) {
        match column.as_chunks_mut().0 {
            [first, second] => (*first, *second) = (low.0, high.0),
            _ => column.copy_from_slice(&[low.0, high.0].as_flattened()[..column.len()]),
        }
    }
}

/// Starts to fetch the weights that will be needed some time after these.
#[inline(always)]
pub fn fetch_ahead<S: Simd, T>(simd: S, weights: &[T]) {
    for offset in (0..size_of_val(weights)).step_by(size_of::<Line>()) {
        let [far, near] = BYTES_AHEAD.map(|ahead| weights.as_ptr().wrapping_byte_add(ahead + offset).cast());
        prefetch_far(simd, far);
        prefetch(simd, near);
    }
}
