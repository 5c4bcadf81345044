//! Sharing work between rayon's threads.

use rayon::prelude::*;

/// Less than this is not worth handing to another thread: it takes a few microseconds to read.
const LEAST_SHARE_BYTES: usize = 64 << 10;

/// The fewest items that a thread should take at once, if each reads so many bytes.
pub fn share(item_bytes: usize) -> usize {
    LEAST_SHARE_BYTES.div_ceil(item_bytes)
}

/// Calls `work` with matching runs of whole rows, on several threads if they are large enough.
#[inline]
pub fn by_rows(
    (inputs, input_width): (&[f32], usize),
    (outputs, output_width): (&mut [f32], usize),
    work: impl Fn(&[f32], &mut [f32]) + Sync,
) {
    if size_of_val(inputs) <= LEAST_SHARE_BYTES {
        return work(inputs, outputs);
    }
    let rows = share(input_width * size_of::<f32>());
    let runs = inputs.par_chunks(rows * input_width).zip(outputs.par_chunks_mut(rows * output_width));
    runs.for_each(|(inputs, outputs)| work(inputs, outputs));
}
