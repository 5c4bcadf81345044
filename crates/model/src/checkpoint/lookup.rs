//! A table that stays on disk, and is read by rows.
//!
//! A chunk's hash takes a millisecond, and a position needs rows from 16 chunks. So the table is checked once, when its block is
//! loaded, and a checksum of each small piece is kept. A piece that no longer has its checksum is read again with its whole chunk.

use super::encoding::Encoding;
use super::{CHUNK_BYTES, Checkpoint, Chunk, Part, scan};
use crate::ModelError;
use crate::decoder::{Lookup, Table, Tensor};
use relay_kernels::{LARGE_TASK, Linear, share_out};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use xxhash_rust::xxh3::xxh3_64;

/// The checksums of a table of 100 GB then take 50 MB.
const PIECE_BYTES: usize = 16 << 10;

#[derive(Debug)]
pub struct DiskTable {
    /// `None` if zeros stand in for the table.
    checkpoint: Option<Arc<Checkpoint>>,
    part: Part,
    encoding: Encoding,
    /// One of its rows.
    row: Tensor,
    /// Where it starts in its part.
    start: usize,
    /// Of each piece, from the start of the chunk in which the table starts.
    checksums: Vec<u64>,
    has_failed: AtomicBool,
}

impl DiskTable {
    /// The most memory that a table of so many bytes takes.
    pub fn memory(bytes: usize) -> usize {
        (bytes + 2 * CHUNK_BYTES) / PIECE_BYTES * size_of::<u64>()
    }

    /// Zeros in the shape of a `tensor` that lies at `place`.
    pub fn blank(part: Part, tensor: &Tensor, encoding: Encoding, place: &Range<usize>) -> DiskTable {
        let row = Tensor { shape: vec![1, tensor.inputs()], ..tensor.clone() };
        DiskTable {
            checkpoint: None,
            part,
            encoding,
            row,
            start: place.start,
            checksums: Vec::new(),
            has_failed: false.into(),
        }
    }

    /// Reads the table through, up to its `end`, and from then on gives its rows.
    pub fn open(&mut self, checkpoint: &Arc<Checkpoint>, end: usize) -> Result<(), ModelError> {
        let chunks = (self.start / CHUNK_BYTES..end.div_ceil(CHUNK_BYTES)).map(|index| self.chunk(index));
        let checksums = scan::scan(&Vec::from_iter(chunks), |chunk, buffer| {
            let bytes = &mut buffer[..checkpoint.chunk_bytes(chunk).expect("the manifest lists it")];
            checkpoint
                .read_into(chunk, bytes)
                .map(|()| Vec::from_iter(bytes.chunks(PIECE_BYTES).map(xxh3_64)))
        })?;
        (self.checksums, self.checkpoint) = (checksums.concat(), Some(checkpoint.clone()));
        Ok(())
    }

    fn chunk(&self, index: usize) -> Chunk {
        Chunk { part: self.part, index: index as u32 }
    }

    /// The piece of the part with this index.
    fn piece(&self, checkpoint: &Checkpoint, index: usize) -> Option<Vec<u8>> {
        let (offset, checksum) = (
            index * PIECE_BYTES,
            self.checksums[index - self.start / CHUNK_BYTES * (CHUNK_BYTES / PIECE_BYTES)],
        );
        let (chunk, within) = (self.chunk(offset / CHUNK_BYTES), offset % CHUNK_BYTES);
        let length = checkpoint.chunk_bytes(chunk)?;
        let mut bytes = vec![0; PIECE_BYTES.min(length - within)];
        if checkpoint.read_unchecked(self.part, offset as u64, &mut bytes, |bytes| xxh3_64(bytes) == checksum)
        {
            return Some(bytes);
        }
        let mut whole = vec![0; length];
        checkpoint.read_into(chunk, &mut whole).ok().map(|()| whole[within..][..bytes.len()].into())
    }

    fn read(&self, checkpoint: &Checkpoint, index: usize) -> Option<Vec<f32>> {
        let length = self.encoding.stored_bytes(&self.row).expect("the manifest was checked");
        let start = self.start + index * length;
        let pieces = (start / PIECE_BYTES..(start + length).div_ceil(PIECE_BYTES))
            .map(|piece| self.piece(checkpoint, piece));
        let stored = pieces.collect::<Option<Vec<_>>>()?.concat()[start % PIECE_BYTES..][..length].to_vec();
        if self.encoding.has_floats() {
            return Some(self.encoding.floats(&stored));
        }
        let table: Table = self.encoding.table(&self.row, stored);
        let mut row = vec![0.0; table.inputs];
        Linear::new(&[table.all_rows()], table.inputs).row(0, &mut row);
        Some(row)
    }
}

impl Lookup for DiskTable {
    fn rows(&self, indices: &[usize]) -> Vec<f32> {
        let mut rows = vec![vec![0.0; self.row.inputs()]; indices.len()];
        let Some(checkpoint) = &self.checkpoint else { return rows.concat() };
        // Several threads keep several reads in flight.
        share_out(&mut rows, LARGE_TASK, |first, rows| {
            for (row, &index) in rows.iter_mut().zip(&indices[first..]) {
                *row = self.read(checkpoint, index).unwrap_or_else(|| {
                    self.has_failed.store(true, Relaxed);
                    vec![f32::NAN; row.len()]
                });
            }
        });
        rows.concat()
    }

    fn check(&self) -> Result<(), ModelError> {
        self.checkpoint
            .as_ref()
            .filter(|_| self.has_failed.load(Relaxed))
            .map_or(Ok(()), |it| Err(it.damaged(it.origin.get(), self.part)))
    }
}
