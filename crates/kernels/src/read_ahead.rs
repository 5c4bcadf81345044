//! Fetching memory ahead of the kernels that will read it.
//!
//! A small layer's matrices and pages are a few kilobytes each, so a kernel that only looked ahead within its own
//! operand would begin each of them by waiting for memory. The caller therefore lists what is to come, and the kernels
//! fetch a line of that list for each line that they read: a burst would stall the arithmetic that it is meant to hide behind.
//!
//! The list is only a hint. Nothing is read through its addresses, so they may be wrong or stale.

use crate::line::{Line, prefetch_far};
use fearless_simd::{Level, dispatch, prelude::*};
use std::cell::RefCell;
use std::ops::Range;

/// How far the fetching is ahead of the arithmetic, at least: what memory delivers in a microsecond or two.
const LEAD_BYTES: usize = 16 << 10;

/// The first line of a later run is fetched early, so that its address is translated by the time of its turn.
const RUNS_AHEAD: usize = 2;

const LINE: usize = size_of::<Line>();

thread_local! {
    static READ_AHEAD: RefCell<ReadAhead> =
        const { RefCell::new(ReadAhead { current: 0..0, runs: Vec::new(), next: 0, latest_bytes: 0 }) };
}

/// The addresses that this thread's kernels will read next, in order.
#[derive(Debug)]
pub struct ReadAhead {
    /// What is left of the run that is being fetched.
    current: Range<usize>,
    /// Those from `next` on are still to be fetched.
    runs: Vec<Range<usize>>,
    next: usize,
    /// Of the stage that was announced last.
    latest_bytes: usize,
}

impl ReadAhead {
    /// Call it just before each stage of a computation, and once before that: `list` names what the *following* stage reads.
    #[inline]
    pub fn announce(list: impl FnOnce(&mut ReadAhead)) {
        READ_AHEAD.with_borrow_mut(|ahead| {
            ahead.begin_stage();
            list(ahead);
        })
    }

    /// Starts to fetch something small at once.
    #[inline]
    pub fn touch<T: ?Sized>(value: &T) {
        let start = std::ptr::from_ref(value).addr();
        (start / LINE * LINE..start + size_of_val(value)).step_by(LINE).for_each(fetch_line);
    }

    /// Lists an operand that a kernel will read from end to end.
    #[inline]
    pub(crate) fn push(&mut self, lines: &[Line]) {
        self.runs.push(addresses(lines));
        self.latest_bytes += size_of_val(lines);
    }

    /// Runs a kernel, which is to move a [`cursor`](Self::cursor) as it reads.
    #[inline(always)]
    pub(crate) fn follow(kernel: impl FnOnce(&mut ReadAhead)) {
        READ_AHEAD.with_borrow_mut(kernel)
    }

    #[inline(always)]
    pub(crate) fn cursor(&mut self) -> Cursor<'_> {
        Cursor { current: self.current.clone(), list: self }
    }

    /// Makes sure that the start of the latest stage is on its way.
    fn begin_stage(&mut self) {
        let left: usize = self.current.len() + self.runs[self.next..].iter().map(Range::len).sum::<usize>();
        let behind = left.saturating_sub(std::mem::take(&mut self.latest_bytes).saturating_sub(LEAD_BYTES));
        dispatch!(Level::baseline(), simd => {
            let mut cursor = self.cursor();
            (0..behind / LINE).for_each(|_| cursor.fetch(simd, 1));
        });
        self.runs.drain(..std::mem::take(&mut self.next));
    }
}

/// A kernel's place in the list, which it can keep in registers.
pub struct Cursor<'a> {
    current: Range<usize>,
    list: &'a mut ReadAhead,
}

impl Cursor<'_> {
    /// Where the next `lines` begin, if any are listed. The caller is to fetch them. They may reach beyond the end of a run.
    #[inline(always)]
    pub fn take<S: Simd>(&mut self, simd: S, lines: usize) -> Option<*const Line> {
        if self.current.is_empty() {
            self.current = self.list.runs.get(self.list.next)?.clone();
            self.list.next += 1;
            if let Some(later) = self.list.runs.get(self.list.next + RUNS_AHEAD) {
                prefetch_far(simd, std::ptr::without_provenance(later.start));
            }
        }
        let start = self.current.start;
        self.current.start += lines * LINE;
        Some(std::ptr::without_provenance(start))
    }

    /// Fetches the next few `lines` at once.
    #[inline(always)]
    pub fn fetch<S: Simd>(&mut self, simd: S, lines: usize) {
        if let Some(start) = self.take(simd, lines) {
            (0..lines).for_each(|line| prefetch_far(simd, start.wrapping_add(line)));
        }
    }

    /// Has `lines` fetched next, unless something is listed.
    #[inline(always)]
    pub fn suggest(&mut self, lines: &[Line]) {
        if self.current.is_empty() && self.list.next == self.list.runs.len() {
            self.current = addresses(lines);
        }
    }
}

impl Drop for Cursor<'_> {
    #[inline(always)]
    fn drop(&mut self) {
        self.list.current = self.current.clone();
    }
}

#[inline(always)]
fn addresses(lines: &[Line]) -> Range<usize> {
    let Range { start, end } = lines.as_ptr_range();
    start.addr()..end.addr()
}

#[inline(always)]
fn fetch_line(address: usize) {
    dispatch!(Level::baseline(), simd => prefetch_far(simd, std::ptr::without_provenance(address)))
}

#[cfg(test)]
mod tests {
    use super::*;

    const LEAD: usize = LEAD_BYTES / LINE;

    /// What a kernel is told to fetch when it has suggested `own` and reads `lines` lines.
    fn take(own: &[Line], lines: usize) -> Option<*const Line> {
        let mut taken = None;
        ReadAhead::follow(|ahead| {
            dispatch!(Level::baseline(), simd => {
                let mut cursor = ahead.cursor();
                cursor.suggest(own);
                taken = cursor.take(simd, lines);
            })
        });
        taken
    }

    #[test]
    fn kernels_fetch_what_was_announced_in_order_and_only_then_what_they_suggest() {
        let [first, second, own] = [LEAD + 8, 4, 4].map(|count| vec![Line::default(); count]);
        ReadAhead::announce(|ahead| ahead.push(&first));
        ReadAhead::announce(|ahead| ahead.push(&second));
        for expected in [&first[LEAD], &first[LEAD + 4], &second[0], &own[0]] {
            assert_eq!(take(&own, 4), Some(std::ptr::from_ref(expected)));
        }
        assert_eq!(take(&[], 4), None);
    }

    #[test]
    fn fetching_does_not_fall_behind_when_kernels_read_less_than_was_announced() {
        let stages = vec![vec![Line::default(); 2 * LEAD]; 50];
        stages.iter().for_each(|stage| ReadAhead::announce(|ahead| ahead.push(stage)));
        assert_eq!(take(&[], 1), Some(stages[48][LEAD..].as_ptr()));
        ReadAhead::follow(|ahead| assert!(ahead.runs.len() <= 2));
    }
}
