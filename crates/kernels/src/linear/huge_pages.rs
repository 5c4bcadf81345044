//! Memory for weights. A decode step streams gigabytes, and with small pages it waits for an address to be translated
//! every 4 KB, which in a virtual machine costs a third of the memory's speed.

/// `count` defaults, in huge pages where the system gives them on request.
pub fn filled<T: Clone + Default>(count: usize) -> Vec<T> {
    let mut items = Vec::with_capacity(count);
    #[cfg(target_os = "linux")]
    ask_for_huge_pages(items.spare_capacity_mut());
    items.resize(count, T::default());
    items
}

/// It asks for all the huge pages that `memory` touches, since one expert's weights may fill only part of one. It must
/// be asked before the memory is first written.
#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "no library gives this advice for memory that it did not map")]
fn ask_for_huge_pages<T>(memory: &mut [T]) {
    const HUGE_PAGE: usize = 2 << 20;
    /// Smaller tensors would turn a small model's heap into huge pages that are mostly empty.
    const LEAST_BYTES: usize = HUGE_PAGE / 4;
    if size_of_val(memory) < LEAST_BYTES {
        return;
    }
    let start = memory.as_mut_ptr().map_addr(|address| address - address % HUGE_PAGE);
    let length = (memory.as_ptr_range().end.addr() - start.addr()).next_multiple_of(HUGE_PAGE);
    // SAFETY: this advice changes no contents and no mapping, whatever the range. A refusal leaves small pages.
    unsafe { libc::madvise(start.cast(), length, libc::MADV_HUGEPAGE) };
}
