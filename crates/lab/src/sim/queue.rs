//! Virtual time: the events to come, in order.
//!
//! Nearly all lie within a second of now, and there are hundreds of millions, so they go into a wheel of
//! short buckets, each sorted only when its turn comes. The rest wait in a tree.

use std::collections::BTreeMap;

use crate::link::Nanos;

/// A bucket is about 1 ms, which holds a few dozen events of one shard of the main job.
const BUCKET_BITS: u32 = 20;
/// The wheel turns in about a second.
const BUCKETS: u64 = 1024;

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

    /// How far time has come.
    pub fn now(&self) -> Nanos {
        self.now
    }

    /// A time in the past means now.
    pub fn push(&mut self, at: Nanos, event: E) {
        let entry = (at.max(self.now), event);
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

    /// Makes the event that has just been taken the next one again.
    pub fn put_back(&mut self, event: E) {
        self.current.push((self.now, event));
    }

    /// Moves time on to the next event if that comes before `limit`, and otherwise to `limit`.
    pub fn pop_before(&mut self, limit: Nanos) -> Option<E> {
        if self.current.is_empty() {
            self.turn(limit);
        }
        let next = self.current.pop_if(|(at, _)| *at < limit);
        self.now = next.as_ref().map_or(limit, |(at, _)| *at);
        next.map(|(_, event)| event)
    }

    /// No event comes before this.
    pub fn earliest(&self) -> Nanos {
        let later = || self.next_buckets().into_iter().flatten().min().map(|bucket| bucket << BUCKET_BITS);
        self.current.last().map(|(at, _)| *at).or_else(later).unwrap_or(Nanos::MAX)
    }

    /// The next in the wheel, and the next in the tree.
    fn next_buckets(&self) -> [Option<u64>; 2] {
        [self.next_occupied(), self.far.first_key_value().map(|(&bucket, _)| bucket)]
    }

    /// Never turns past `limit`, since events may yet be pushed for any time from there on.
    fn turn(&mut self, limit: Nanos) {
        let [near, far] = self.next_buckets();
        let Some(next) = near.into_iter().chain(far).min().filter(|next| next << BUCKET_BITS < limit) else {
            return;
        };
        self.bucket = next;
        if near == Some(self.bucket) {
            let index = (self.bucket % BUCKETS) as usize;
            self.occupied[index / 64] &= !(1 << (index % 64));
            let events = std::mem::take(&mut self.wheel[index]);
            self.spare.push(std::mem::replace(&mut self.current, events));
        }
        if far == Some(self.bucket) {
            self.current.splice(..0, self.far.remove(&next).unwrap_or_default());
        }
        self.current.sort_by_key(|entry| entry.0);
        self.current.reverse();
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
                let limit = queue.now() + (1 << draws.whole([0, 33]));
                assert!(queue.earliest() <= expected.first().map_or(Nanos::MAX, |next| next.0));
                let due = expected.first().copied().filter(|next| next.0 < limit && expected.remove(next));
                assert_eq!(queue.pop_before(limit).map(|serial| (queue.now(), serial)), due);
            }
        }
    }
}
