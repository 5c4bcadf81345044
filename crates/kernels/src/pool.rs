//! Memory for KV pages and small matrices.
//!
//! A step visits thousands of them, each of a few kilobytes. On the heap each would lie in a page of its own, whose address
//! takes as long to translate as its contents take to read. So they are packed into huge pages, where the system gives them.

use crate::ReadAhead;
use crate::line::Line;
use memmap2::{MmapOptions, MmapRaw};
use std::alloc::{Layout, handle_alloc_error};
use std::collections::{BTreeMap, BTreeSet};
use std::ptr::NonNull;
use std::sync::atomic::{Ordering::Acquire, fence};
use std::sync::{Arc, Mutex, MutexGuard};

pub const HUGE_PAGE_BYTES: usize = 2 << 20;

/// Memory that is zero, and taken only as it is touched.
pub fn map_huge_pages(bytes: usize) -> Option<MmapRaw> {
    let mapping = MmapOptions::new().len(bytes).map_anon().ok()?;
    // A refusal leaves small pages.
    #[cfg(target_os = "linux")]
    let _ = mapping.advise(memmap2::Advice::HugePage);
    Some(mapping.into())
}

/// Lines in the pool. A clone shares them, and whichever writes first copies them.
#[derive(Clone, Debug)]
pub struct Lines {
    /// Beside the reference count and not behind it, so that reading takes one trip to memory.
    lines: NonNull<[Line]>,
    lease: Arc<Lease>,
}

/// Keeps a slot taken, and so its chunk mapped.
#[derive(Debug)]
struct Lease(Slot);

// SAFETY: a pool hands out each slot once at a time, within a mapping that lasts until the slot's lease is dropped. Slots are
// whole lines from the start of a page, so they are aligned, and any bytes are floats. Only a lease's sole holder writes.
#[allow(unsafe_code, reason = "no library lends out owned, mutable parts of one mapping")]
const _: () = {
    unsafe impl Send for Lines {}
    unsafe impl Sync for Lines {}

    impl Lines {
        #[inline(always)]
        pub fn get(&self) -> &[Line] {
            unsafe { self.lines.as_ref() }
        }

        #[inline]
        pub fn make_mut(&mut self) -> &mut [Line] {
            // `Arc::get_mut` would look for weak references, which a lease never has, by an exchange that stalls the core.
            if Arc::strong_count(&self.lease) > 1 {
                *self = Lines::from_fn(self.lines.len(), |index| self.get()[index]);
            }
            // Whoever dropped a clone has finished reading.
            fence(Acquire);
            unsafe { self.lines.as_mut() }
        }
    }
};

impl Lines {
    pub fn from_fn(count: usize, line: impl Fn(usize) -> Line) -> Lines {
        let (slot, start) = pool().take(count);
        let mut new =
            Lines { lines: NonNull::slice_from_raw_parts(start, count), lease: Arc::new(Lease(slot)) };
        new.make_mut().iter_mut().zip(0..).for_each(|(slot, index)| *slot = line(index));
        new
    }

    /// Starts to fetch what [`make_mut`](Self::make_mut) looks at.
    #[inline]
    pub fn prepare_to_write(&self) {
        ReadAhead::touch(&*self.lease);
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        pool().give_back(self.0);
    }
}

fn pool() -> MutexGuard<'static, Pool> {
    static POOL: Mutex<Pool> = Mutex::new(Pool::new());
    POOL.lock().expect("the pool does not panic")
}

/// Cuts slots from the newest chunk, and uses them again for the same size. A model has only a few sizes.
#[derive(Debug)]
struct Pool {
    /// By age. Any but the newest is unmapped when its last slot comes back.
    chunks: BTreeMap<u64, Chunk>,
    /// The oldest chunks are filled first, so that the others can drain.
    free: BTreeSet<Slot>,
}

#[derive(Debug)]
struct Chunk {
    mapping: MmapRaw,
    /// From its start on, and whether free or not.
    slots: Vec<Slot>,
    taken: usize,
}

/// Its size and its offset are in lines.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Slot {
    size: usize,
    chunk: u64,
    offset: usize,
}

impl Pool {
    const fn new() -> Pool {
        Pool { chunks: BTreeMap::new(), free: BTreeSet::new() }
    }

    fn take(&mut self, size: usize) -> (Slot, NonNull<Line>) {
        let free =
            self.free.range(Slot { size, chunk: 0, offset: 0 }..).next().filter(|slot| slot.size == size);
        let slot = free.copied().unwrap_or_else(|| self.cut(size));
        self.free.remove(&slot);
        let chunk = self.chunks.get_mut(&slot.chunk).expect("a slot has its chunk");
        chunk.taken += 1;
        let start = chunk.mapping.as_mut_ptr().cast::<Line>().wrapping_add(slot.offset);
        (slot, NonNull::new(start).expect("nothing is mapped at zero"))
    }

    fn cut(&mut self, size: usize) -> Slot {
        let newest = self.chunks.last_key_value().map(|(&age, _)| age);
        if let Some(slot) = newest.and_then(|age| self.chunks.get_mut(&age)?.cut(age, size)) {
            return slot;
        }
        let (mut chunk, age) = (Chunk::new(size), newest.map_or(0, |age| age + 1));
        let slot = chunk.cut(age, size).expect("a new chunk is large enough");
        self.chunks.insert(age, chunk);
        newest.into_iter().for_each(|age| self.unmap_if_unused(age));
        slot
    }

    fn give_back(&mut self, slot: Slot) {
        self.free.insert(slot);
        self.chunks.get_mut(&slot.chunk).expect("a slot has its chunk").taken -= 1;
        self.unmap_if_unused(slot.chunk);
    }

    fn unmap_if_unused(&mut self, age: u64) {
        if self.chunks[&age].taken == 0 && self.chunks.keys().next_back() != Some(&age) {
            let chunk = self.chunks.remove(&age).expect("it was just seen");
            chunk.slots.iter().for_each(|slot| _ = self.free.remove(slot));
        }
    }
}

impl Chunk {
    fn new(least_size: usize) -> Chunk {
        let layout = Layout::array::<Line>(least_size).expect("sizes are far below overflow");
        let mapping = map_huge_pages(layout.size().max(HUGE_PAGE_BYTES));
        Chunk { mapping: mapping.unwrap_or_else(|| handle_alloc_error(layout)), slots: Vec::new(), taken: 0 }
    }

    fn cut(&mut self, age: u64, size: usize) -> Option<Slot> {
        let offset = self.slots.last().map_or(0, |last| last.offset + last.size);
        let slot = (size <= self.mapping.len() / size_of::<Line>() - offset).then_some(Slot {
            size,
            chunk: age,
            offset,
        })?;
        self.slots.push(slot);
        Some(slot)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CHUNK: usize = HUGE_PAGE_BYTES / size_of::<Line>();

    #[test]
    fn a_slot_is_used_again_for_its_own_size_from_the_oldest_chunk_on() {
        let mut pool = Pool::new();
        let [old, small, _kept, new] = [CHUNK / 2, 1, 1, CHUNK / 2].map(|size| pool.take(size).0);
        [new, small, old].into_iter().for_each(|slot| pool.give_back(slot));
        assert_eq!(pool.take(2).0, Slot { size: 2, chunk: 1, offset: CHUNK / 2 });
        assert_eq!([CHUNK / 2, CHUNK / 2, 1].map(|size| pool.take(size).0), [old, new, small]);
    }

    #[test]
    fn memory_goes_back_to_the_system_but_for_the_newest_chunk() {
        let mut pool = Pool::new();
        let slots = Vec::from_iter((0..10).map(|_| pool.take(CHUNK / 4).0));
        slots.into_iter().for_each(|slot| pool.give_back(slot));
        assert_eq!((pool.chunks.len(), pool.free.len()), (1, 2));
        pool.take(2 * CHUNK);
        assert_eq!((pool.chunks.len(), pool.free.len()), (1, 0));
    }

    #[test]
    fn no_thread_sees_what_another_writes_or_what_was_written_to_a_clone() {
        let holds = |lines: &Lines, mark: f32| lines.get().iter().all(|line| line.0 == [mark; 16]);
        let churn = |thread: usize| {
            let mut held = std::collections::VecDeque::new();
            for round in 0..300 {
                let mark = (1000 * thread + round + 1) as f32;
                let original = Lines::from_fn([64, 999, CHUNK / 8][round % 3], |_| Line([mark; 16]));
                let mut clone = original.clone();
                clone.make_mut().iter_mut().for_each(|line| line.0 = line.0.map(|float| -float));
                held.extend([(original, mark), (clone, -mark)]);
                assert!(held.drain(..held.len().saturating_sub(21)).all(|(lines, mark)| holds(&lines, mark)));
            }
        };
        std::thread::scope(|scope| (0..3).for_each(|thread| _ = scope.spawn(move || churn(thread))));
    }
}
