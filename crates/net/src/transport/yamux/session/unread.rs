//! The limit on bytes that all of a node's connections together have received and nobody has read.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

/// Above this total, a connection that adds to its counted bytes is dropped.
const MOST_BYTES: usize = 256 << 20;
/// A connection with fewer unread bytes is not counted, so that ordinary decode steps never touch the shared total.
const UNCOUNTED_BYTES: usize = 64 << 10;

/// One connection's part in the sum. A clone starts with none.
#[derive(Default)]
pub struct Unread {
    sum: Arc<AtomicUsize>,
    part: usize,
}

impl Unread {
    pub fn is_counted(&self) -> bool {
        self.part > 0
    }

    /// False if that is more than the node can afford.
    pub fn set(&mut self, bytes: usize) -> bool {
        let part = if bytes < UNCOUNTED_BYTES { 0 } else { bytes };
        let change = part.wrapping_sub(std::mem::replace(&mut self.part, part));
        change == 0
            || self.sum.fetch_add(change, Ordering::Relaxed).wrapping_add(change) <= MOST_BYTES
            || part == 0
    }
}

impl Clone for Unread {
    fn clone(&self) -> Unread {
        Unread { sum: self.sum.clone(), part: 0 }
    }
}

impl Drop for Unread {
    fn drop(&mut self) {
        self.set(0);
    }
}
