//! The chunks that a fetch still lacks, and who has been asked for them.
//!
//! Each goes to one source. But once all are given out, an idle source is also asked for one that is overdue, so that
//! a slow source holds nothing up. Not so while our own link is full, where a second copy only delays the first.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use relay_model::{Chunk, Part};

/// A source that takes longer over a chunk gives less than 2 Mbit/s.
pub const OVERDUE: Duration = Duration::from_secs(4);

pub struct Wanted {
    unasked: VecDeque<Chunk>,
    /// Oldest first.
    asked: Vec<Asked>,
    pub bytes: u64,
    pub total_bytes: u64,
    /// All that nodes have sent, whether it has made a whole chunk or not.
    pub carried_bytes: u64,
    pub is_link_full: bool,
}

struct Asked {
    chunk: Chunk,
    since: Instant,
    sources: usize,
    /// The most of it that one source has given.
    furthest_bytes: usize,
}

impl Wanted {
    pub fn new(chunks: VecDeque<Chunk>, total_bytes: u64) -> Wanted {
        Wanted {
            unasked: chunks,
            asked: Vec::new(),
            bytes: 0,
            total_bytes,
            carried_bytes: 0,
            is_link_full: false,
        }
    }

    /// Those that have not come, whether asked for or not.
    pub fn lacking(&self) -> impl Iterator<Item = Chunk> {
        self.unasked.iter().copied().chain(self.asked.iter().map(|asked| asked.chunk))
    }

    /// A chunk that no source is working on.
    pub fn take(&mut self, except: &[Part], now: Instant) -> Option<Chunk> {
        let chunk =
            self.unasked.remove(self.unasked.iter().position(|chunk| !except.contains(&chunk.part))?)?;
        self.asked.push(Asked { chunk, since: now, sources: 1, furthest_bytes: 0 });
        Some(chunk)
    }

    /// For an idle source: the overdue chunk that the fewest are working on.
    pub fn take_overdue(&mut self, except: &[Part], now: Instant) -> Option<Chunk> {
        if self.is_link_full {
            return None;
        }
        let fits = |asked: &&mut Asked| now >= asked.since + OVERDUE && !except.contains(&asked.chunk.part);
        let asked = self.asked.iter_mut().filter(fits).min_by_key(|asked| asked.sources)?;
        asked.sources += 1;
        Some(asked.chunk)
    }

    /// A source has given a piece of `chunk`, and so much in all. Says whether the rest is wanted from that source.
    pub fn on_piece(&mut self, chunk: Chunk, piece_bytes: usize, so_far_bytes: usize) -> bool {
        self.carried_bytes += piece_bytes as u64;
        let Some(index) = self.position(chunk) else { return false };
        let asked = &mut self.asked[index];
        asked.furthest_bytes = asked.furthest_bytes.max(so_far_bytes);
        !self.is_link_full || so_far_bytes == asked.furthest_bytes
    }

    /// A source that took the chunk will not give it.
    pub fn give_back(&mut self, chunk: Chunk) {
        let Some(index) = self.position(chunk) else { return };
        self.asked[index].sources -= 1;
        // If it was not the furthest, the next piece from the one that is says so again.
        self.asked[index].furthest_bytes = 0;
        if self.asked[index].sources == 0 {
            self.unasked.push_back(self.asked.remove(index).chunk);
        }
    }

    /// The chunk is on disk. It counts once, however many sources give it.
    pub fn arrived(&mut self, chunk: Chunk, bytes: u64) -> bool {
        let Some(index) = self.position(chunk) else { return false };
        self.asked.remove(index);
        self.bytes += bytes;
        true
    }

    fn position(&self, chunk: Chunk) -> Option<usize> {
        self.asked.iter().position(|asked| asked.chunk == chunk)
    }
}
