//! Reads through many chunks in a few buffers.
//!
//! The allocator keeps a thread's freed memory for that thread. With a buffer for each chunk, a peer's memory would grow by a
//! megabyte for each core, which `--memory` does not count.

use super::CHUNK_BYTES;
use rayon::prelude::*;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// So many threads hash faster than a disk reads, and keep a web server's requests in flight.
const READERS: usize = super::PARALLEL_REQUESTS;

/// What `read` makes of each of `chunks`, in order, with [`CHUNK_BYTES`] to work in. It stops at an error.
pub fn scan<C: Copy + Sync, T: Send, E: Send>(
    chunks: &[C],
    read: impl Fn(C, &mut [u8]) -> Result<T, E> + Sync,
) -> Result<Vec<T>, E> {
    let mut buffers = vec![0; READERS.min(chunks.len()) * CHUNK_BYTES];
    let next = AtomicUsize::new(0);
    let reader = |buffer: &mut [u8]| {
        let places =
            std::iter::repeat_with(|| next.fetch_add(1, Relaxed)).take_while(|&at| at < chunks.len());
        let results: Result<Vec<_>, E> = places.map(|at| Ok((at, read(chunks[at], buffer)?))).collect();
        results.inspect_err(|_| next.store(chunks.len(), Relaxed))
    };
    let results: Vec<Vec<_>> = buffers.par_chunks_mut(CHUNK_BYTES).map(reader).collect::<Result<_, E>>()?;
    let mut results = Vec::from_iter(results.into_iter().flatten());
    results.sort_unstable_by_key(|&(at, _)| at);
    Ok(results.into_iter().map(|(_, result)| result).collect())
}
