//! One thread's copies to shared memory that are under way, from `cp.async`.
//!
//! A GPU may finish a copy at any time before the wait. Here the bytes that it will change are spoilt from its start until then,
//! which shows both a read that comes too soon for the new bytes, and one that comes too late for the old.

use crate::memory::FRESH;
use std::collections::VecDeque;

const BYTES: usize = 16;

#[derive(Default)]
pub struct Copies {
    /// The oldest first.
    pending: VecDeque<Pending>,
    ended_groups: usize,
}

struct Pending {
    bytes: [u8; BYTES],
    to: usize,
    group: usize,
}

impl Copies {
    pub fn start(&mut self, bytes: [u8; BYTES], to: u32, shared: &mut [u8]) {
        let to = to as usize;
        shared[to..]
            .iter_mut()
            .zip(bytes)
            .filter(|(old, new)| **old != *new)
            .for_each(|(old, _)| *old = FRESH);
        self.pending.push_back(Pending { bytes, to, group: self.ended_groups });
    }

    pub fn end_group(&mut self) {
        self.ended_groups += 1;
    }

    /// Finishes the groups that have ended, but for the `latest`.
    pub fn await_all_but(&mut self, latest: usize, shared: &mut [u8]) {
        let due = self.pending.partition_point(|copy| copy.group + latest < self.ended_groups);
        self.pending.drain(..due).for_each(|copy| shared[copy.to..][..BYTES].copy_from_slice(&copy.bytes));
    }
}
