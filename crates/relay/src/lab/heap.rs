//! A heap of huge pages for the simulator, which visits gigabytes at random. The nodes of a real swarm do without,
//! since each would pay megabytes for them.

use std::num::NonZeroUsize;

use nix::sys::mman::{MapFlags, MmapAdvise, ProtFlags, madvise, mmap_anonymous};

/// When all are full, the heap grows in small pages.
const ARENAS: usize = 8;
/// Addresses only: a page takes memory once it is used. The allocator refuses an arena of twice this size.
const BYTES: NonZeroUsize = NonZeroUsize::new(8 << 30).unwrap();

/// Lets the heap grow in huge pages from now on. Where the system has none to give, it stays as it is.
pub(super) fn grow_in_huge_pages() {
    (0..ARENAS).for_each(|_| add_arena());
}

#[allow(unsafe_code, reason = "mimalloc has no safe way to be given memory")]
fn add_arena() {
    let access = ProtFlags::PROT_READ | ProtFlags::PROT_WRITE;
    let flags = MapFlags::MAP_PRIVATE | MapFlags::MAP_NORESERVE;
    // To give part of a huge page back would break it up, so the pages are pinned.
    let (is_committed, is_pinned, is_zero, any_node, is_exclusive) = (true, true, true, -1, false);
    // SAFETY: the mapping is new and all zeros, is never unmapped, and is known to the allocator alone, which aligns it.
    unsafe {
        let Ok(start) = mmap_anonymous(None, BYTES, access, flags) else { return };
        if madvise(start, BYTES.get(), MmapAdvise::MADV_HUGEPAGE).is_ok() {
            libmimalloc_sys::mi_manage_os_memory_ex(
                start.as_ptr(),
                BYTES.get(),
                is_committed,
                is_pinned,
                is_zero,
                any_node,
                is_exclusive,
                std::ptr::null_mut(),
            );
        }
    }
}
