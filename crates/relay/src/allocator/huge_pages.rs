//! Huge pages for the heap. In small ones, the address of a cold object takes as long to translate as the object takes to read.

use std::alloc::Layout;
use std::num::NonZeroUsize;
use std::ptr::{NonNull, null_mut};
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicPtr, AtomicU32};

use libmimalloc_sys::{mi_arena_id_t, mi_heap_malloc_aligned, mi_heap_new_in_arena, mi_heap_t};
use nix::sys::mman::{MapFlags, MmapAdvise, ProtFlags, madvise, mmap_anonymous};

use super::LARGEST_SMALL;

/// When all are full, the heap grows in small pages.
const ARENAS: usize = 8;
/// Addresses only: a page takes memory once it is used. The allocator refuses an arena of twice this size.
const ARENA_BYTES: NonZeroUsize = NonZeroUsize::new(8 << 30).unwrap();
/// Further small blocks lie in small pages. What has been used of this is never given back.
const SMALL_ARENA_BYTES: NonZeroUsize = NonZeroUsize::new(192 << 20).unwrap();
/// To find that arena full is slow, so this many blocks then do without it.
const SKIPPED_WHEN_FULL: u32 = 1 << 16;

static SMALL_HEAP: AtomicPtr<mi_heap_t> = AtomicPtr::new(null_mut());
static TO_SKIP: AtomicU32 = AtomicU32::new(0);

/// For the simulator, which visits gigabytes at random. Where the system has no huge pages to give, nothing changes.
pub fn use_for_all() {
    (0..ARENAS).for_each(|_| _ = add_arena(ARENA_BYTES, false));
}

/// For a peer, which pays some 6 MB for it. Larger blocks lie so sparsely that they would take 30 MB more.
#[allow(unsafe_code, reason = "mimalloc's heaps have no safe interface")]
pub fn use_for_small_blocks() {
    if let Some(arena) = add_arena(SMALL_ARENA_BYTES, true) {
        // SAFETY: mimalloc has just named this arena.
        SMALL_HEAP.store(unsafe { mi_heap_new_in_arena(arena) }, Release);
    }
}

#[inline]
#[allow(unsafe_code, reason = "mimalloc's heaps have no safe interface")]
pub(super) fn small_block(layout: Layout) -> Option<NonNull<u8>> {
    let heap = SMALL_HEAP.load(Acquire);
    let skip = || TO_SKIP.fetch_update(Relaxed, Relaxed, |count| count.checked_sub(1)).is_ok();
    // Each thread gets pages of its own for each size, and here all of such a page takes memory: half a megabyte a core.
    let is_computing = || rayon::current_thread_index().is_some();
    if heap.is_null() || layout.size() > LARGEST_SMALL || is_computing() || skip() {
        return None;
    }
    // SAFETY: the heap is never deleted, and in mimalloc 3.3 any thread may allocate from one.
    let block = unsafe { mi_heap_malloc_aligned(heap, layout.size(), layout.align()) };
    if block.is_null() {
        TO_SKIP.store(SKIPPED_WHEN_FULL, Relaxed);
    }
    NonNull::new(block.cast())
}

/// One that `is_exclusive` serves only the heaps that name it.
#[allow(unsafe_code, reason = "mimalloc has no safe way to be given memory")]
fn add_arena(bytes: NonZeroUsize, is_exclusive: bool) -> Option<mi_arena_id_t> {
    let access = ProtFlags::PROT_READ | ProtFlags::PROT_WRITE;
    let flags = MapFlags::MAP_PRIVATE | MapFlags::MAP_NORESERVE;
    // To give part of a huge page back would break it up, so the pages are pinned.
    let (is_committed, is_pinned, is_zero, any_node, mut arena) = (true, true, true, -1, null_mut());
    // SAFETY: the mapping is new and all zeros, is never unmapped, and is known to the allocator alone, which aligns it.
    let is_added = unsafe {
        let start = mmap_anonymous(None, bytes, access, flags).ok()?;
        madvise(start, bytes.get(), MmapAdvise::MADV_HUGEPAGE).ok()?;
        libmimalloc_sys::mi_manage_os_memory_ex(
            start.as_ptr(),
            bytes.get(),
            is_committed,
            is_pinned,
            is_zero,
            any_node,
            is_exclusive,
            &raw mut arena,
        )
    };
    is_added.then_some(arena)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn small_blocks_outgrow_their_arena_on_any_thread() {
        use_for_small_blocks();
        let count = SMALL_ARENA_BYTES.get() / LARGEST_SMALL / 2 + 1;
        let fill = move || Vec::from_iter((0..count).map(|index| vec![index as u8 | 1; LARGEST_SMALL]));
        for blocks in [fill; 2].map(std::thread::spawn).map(|thread| thread.join().unwrap()) {
            assert!(blocks.iter().enumerate().all(|(index, block)| block.last() == Some(&(index as u8 | 1))));
        }
    }
}
