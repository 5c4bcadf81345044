//! Memory for weights.
//!
//! A decode step streams gigabytes. With small pages it waits for an address to be translated every 4 KB, which in a
//! virtual machine costs a third of the memory's speed. One expert's weights may fill only part of a huge page, so
//! layers that are loaded and dropped together share one mapping.

use super::Panels;
use crate::pool::{HUGE_PAGE_BYTES, map_huge_pages};
use memmap2::MmapRaw;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// Room for the weights of several layers, in huge pages where the system gives them. It is freed with the last of those
/// layers. What does not fit goes on the heap, as everything does in the default arena.
#[derive(Debug, Default)]
pub struct Arena {
    mapping: Option<Arc<MmapRaw>>,
    taken_bytes: AtomicUsize,
}

/// Words that nothing else refers to, and that start as zeros.
#[derive(Debug)]
pub struct Words(Place);

#[derive(Debug)]
enum Place {
    Heap(Box<[Panels]>),
    Mapped { mapping: Arc<MmapRaw>, offset: usize, count: usize },
}

impl Arena {
    /// It takes memory only as it is filled.
    pub fn new(bytes: usize) -> Arena {
        let mapping = (bytes >= HUGE_PAGE_BYTES).then(|| map_huge_pages(bytes)).flatten();
        Arena { mapping: mapping.map(Arc::new), taken_bytes: AtomicUsize::new(0) }
    }

    pub(super) fn take(&self, count: usize) -> Words {
        let bytes = count.strict_mul(size_of::<Panels>());
        let mapped = self.mapping.as_ref().and_then(|mapping| {
            let end = |offset: usize| offset.checked_add(bytes).filter(|&end| end <= mapping.len());
            let offset = self.taken_bytes.fetch_update(Relaxed, Relaxed, end).ok()?;
            Some(Place::Mapped { mapping: mapping.clone(), offset, count })
        });
        Words(mapped.unwrap_or_else(|| Place::Heap(vec![Panels::default(); count].into())))
    }
}

// SAFETY: `Arena::take` hands out each range of a mapping once, and only within its length. A mapping starts on a page
// and offsets are whole `Panels`, so they are aligned; any bytes are floats; and the `Arc` keeps them mapped.
#[allow(unsafe_code, reason = "no library lends out owned, mutable parts of one mapping")]
impl Words {
    pub fn get(&self) -> &[Panels] {
        match &self.0 {
            Place::Heap(words) => words,
            Place::Mapped { mapping, offset, count } => unsafe {
                std::slice::from_raw_parts(mapping.as_ptr().add(*offset).cast(), *count)
            },
        }
    }

    pub fn get_mut(&mut self) -> &mut [Panels] {
        match &mut self.0 {
            Place::Heap(words) => words,
            Place::Mapped { mapping, offset, count } => unsafe {
                std::slice::from_raw_parts_mut(mapping.as_mut_ptr().add(*offset).cast(), *count)
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn words_start_as_zeros_never_overlap_and_outlive_their_arena_even_if_it_was_too_small() {
        let arena = Arena::new(HUGE_PAGE_BYTES);
        let quarter = HUGE_PAGE_BYTES / size_of::<Panels>() / 4;
        let mut taken = [quarter, 2 * quarter, quarter + 1, quarter, 1].map(|count| arena.take(count));
        drop(arena);
        let is_mapped = taken.each_ref().map(|words| matches!(words.0, Place::Mapped { .. }));
        assert_eq!(is_mapped, [true, true, false, true, false]);
        for (words, mark) in taken.iter_mut().zip(1_u8..) {
            words
                .get_mut()
                .as_flattened_mut()
                .iter_mut()
                .flat_map(|line| &mut line.0)
                .for_each(|float| *float += f32::from(mark));
        }
        for (words, mark) in taken.iter().zip(1_u8..) {
            assert!(
                words
                    .get()
                    .as_flattened()
                    .iter()
                    .flat_map(|line| line.0)
                    .all(|float| float == f32::from(mark))
            );
        }
    }
}
