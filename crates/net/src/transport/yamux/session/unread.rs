//! What all of a node's connections together have received, and nobody has read.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

/// Beyond this, a connection that adds to a heap of its own is dropped.
const MOST_BYTES: usize = 256 << 20;
/// Less is no heap, and is not counted, so that steps never touch the sum.
const HEAP_BYTES: usize = 64 << 10;

/// One connection's part in the sum. A clone starts with none.
#[derive(Default)]
pub struct Unread {
    sum: Arc<AtomicUsize>,
    part: usize,
}

impl Unread {
    pub fn is_heap(&self) -> bool {
        self.part > 0
    }

    /// False if that is more than the node can afford.
    pub fn set(&mut self, bytes: usize) -> bool {
        let part = if bytes < HEAP_BYTES { 0 } else { bytes };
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
