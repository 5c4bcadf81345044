//! Bounds the KV caches of a small model, and keeps those of finished sessions for their conversations' next turns.

use super::shared_prefix;
use crate::{Cache, CacheRoom, ROLLBACK_POSITIONS};
use std::collections::VecDeque;

/// Each new session compares its prompt with all of them. The oldest gives way.
const MOST_KEPT: usize = 64;

/// The tokens that a small model has read, and its KV caches of them.
#[derive(Clone)]
pub struct Read {
    pub tokens: Vec<u32>,
    pub caches: Vec<Cache>,
    /// Further back than this, a cache can be cut only to whole pages.
    pub earliest: usize,
}

pub struct Shelf {
    room: CacheRoom,
    /// The positions that neither a live session nor a kept one has. Shared pages count for each.
    free: usize,
    /// Each with its scope, oldest first.
    kept: VecDeque<(u64, Read)>,
}

impl Read {
    /// Notes that the caches have been given `tokens`.
    pub fn extend(&mut self, tokens: &[u32]) {
        self.tokens.extend(tokens);
        self.earliest = self.earliest.max(self.tokens.len().saturating_sub(ROLLBACK_POSITIONS as usize));
    }

    /// Keeps at most `kept` tokens.
    pub fn truncate(&mut self, mut kept: usize) {
        if kept < self.earliest {
            kept = self.caches.iter().fold(kept as u32, |kept, cache| cache.cut(kept)) as usize;
            self.earliest = kept;
        }
        self.tokens.truncate(kept);
        self.caches.iter_mut().for_each(|cache| cache.truncate(kept as u32));
    }
}

impl Shelf {
    pub fn new(room: CacheRoom) -> Shelf {
        Shelf { room, free: room.capacity as usize, kept: VecDeque::new() }
    }

    /// The positions that are counted for a cache of this `length`.
    pub fn charge(&self, length: usize) -> usize {
        self.room.taken_by(length as u32) as usize
    }

    /// Gives a live session so many more positions, if need be those of kept ones.
    pub fn take(&mut self, positions: usize) -> bool {
        if positions
            > self.free + self.kept.iter().map(|(_, read)| self.charge(read.tokens.len())).sum::<usize>()
        {
            return false;
        }
        while self.free < positions {
            self.drop_oldest();
        }
        self.free -= positions;
        true
    }

    /// Takes back all the `positions` of a session that has ended, and keeps what it has read in them.
    pub fn give_back(&mut self, positions: usize, scope: u64, read: Option<Read>) {
        self.free += positions;
        if let Some(read) = read {
            self.free -= self.charge(read.tokens.len());
            self.kept.push_back((scope, read));
        }
        if self.kept.len() > MOST_KEPT {
            self.drop_oldest();
        }
    }

    /// As much of `text` as has been read before in this scope. Other scopes must not show by a session's speed.
    pub fn find(&self, scope: u64, text: &[u32]) -> Option<Read> {
        let own = self.kept.iter().filter(|(other, _)| *other == scope);
        let (shared, read) =
            own.map(|(_, read)| (shared_prefix(&read.tokens, text), read)).max_by_key(|it| it.0)?;
        let mut read = read.clone();
        read.truncate(shared);
        Some(read)
    }

    fn drop_oldest(&mut self) {
        self.free += self.kept.pop_front().map_or(0, |(_, read)| self.charge(read.tokens.len()));
    }
}
