//! Virtual time: the events to come, in order.
//!
//! Nearly all lie within a second of now, and there are hundreds of millions, so they go into a wheel of
//! short buckets, each sorted only when its turn comes. The rest wait in a tree.

use std::collections::BTreeMap;

use crate::link::Nanos;

/// A bucket is 131 µs, which holds a few dozen events of the main job.
const BUCKET_BITS: u32 = 17;
/// The wheel turns in about a second.
const BUCKETS: u64 = 8192;

/// Yields events by time, and those of one instant in the order pushed.
pub(super) struct Queue<E> {
    now: Nanos,
    /// The number, since time began, of the bucket that is in `current`.
    bucket: u64,
    /// Sorted, with the next event last.
    current: Vec<(Nanos, E)>,
    wheel: Vec<Vec<(Nanos, E)>>,
    /// A bit for each bucket of the wheel that holds something, so that a quiet world skips ahead.
    occupied: [u64; BUCKETS as usize / 64],
    /// Emptied buckets. The one used last is still in the processor's cache.
    spare: Vec<Vec<(Nanos, E)>>,
    /// By bucket. All were pushed before anything that the wheel has for the same bucket.
    far: BTreeMap<u64, Vec<(Nanos, E)>>,
}

impl<E> Queue<E> {
    pub fn new() -> Self {
        Queue {
            now: 0,
            bucket: 0,
            current: Vec::new(),
            wheel: (0..BUCKETS).map(|_| Vec::new()).collect(),
            occupied: [0; _],
            spare: Vec::new(),
            far: BTreeMap::new(),
        }
    }

    /// The time of the event popped last.
    pub fn now(&self) -> Nanos {
        self.now
    }

    /// A time in the past means now.
    pub fn push(&mut self, at: Nanos, event: impl Into<E>) {
        let entry = (at.max(self.now), event.into());
        let bucket = entry.0 >> BUCKET_BITS;
        if bucket == self.bucket {
            let place = self.current.partition_point(|later| later.0 > entry.0);
            self.current.insert(place, entry);
        } else if bucket < self.bucket + BUCKETS {
            let index = (bucket % BUCKETS) as usize;
            if self.wheel[index].is_empty() {
                self.wheel[index] = self.spare.pop().unwrap_or_default();
                self.occupied[index / 64] |= 1 << (index % 64);
            }
            self.wheel[index].push(entry);
        } else {
            self.far.entry(bucket).or_default().push(entry);
        }
    }

    /// Moves time on to the next event.
    pub fn pop(&mut self) -> Option<E> {
        if self.current.is_empty() {
            self.turn()?;
        }
        let (at, event) = self.current.pop()?;
        self.now = at;
        Some(event)
    }

    fn turn(&mut self) -> Option<()> {
        let (near, far) = (self.next_occupied(), self.far.first_key_value().map(|(&bucket, _)| bucket));
        self.bucket = near.into_iter().chain(far).min()?;
        if near == Some(self.bucket) {
            let index = (self.bucket % BUCKETS) as usize;
            self.occupied[index / 64] &= !(1 << (index % 64));
            let events = std::mem::take(&mut self.wheel[index]);
            self.spare.push(std::mem::replace(&mut self.current, events));
        }
        if far == Some(self.bucket) {
            self.current.splice(..0, self.far.pop_first()?.1);
        }
        self.current.sort_by_key(|entry| entry.0);
        self.current.reverse();
        Some(())
    }

    fn next_occupied(&self) -> Option<u64> {
        let mut bucket = self.bucket + 1;
        while bucket < self.bucket + BUCKETS {
            let bits = self.occupied[(bucket % BUCKETS / 64) as usize] >> (bucket % 64);
            if bits != 0 {
                return Some(bucket + u64::from(bits.trailing_zeros()));
            }
            bucket = (bucket / 64 + 1) * 64;
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::world::draw::Key;

    #[test]
    fn it_agrees_with_a_sorted_set() {
        let mut draws = Key(1).draws();
        let (mut queue, mut expected) = (Queue::<u32>::new(), BTreeSet::new());
        for serial in 0..200_000u32 {
            // Rounded, so that near and far events often fall on one instant.
            let grain = 1 << draws.whole([0, 28]);
            let at = (queue.now() + u64::from(draws.whole([0, 12])) * grain).next_multiple_of(grain);
            queue.push(at, serial);
            expected.insert((at, serial));
            for _ in 0..draws.whole([0, 2]) {
                assert_eq!(queue.pop().map(|serial| (queue.now(), serial)), expected.pop_first());
            }
        }
    }
}
