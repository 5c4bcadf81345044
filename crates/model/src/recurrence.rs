//! What a recurrent block's cache keeps, and what that costs. [Why](../../../journal/recurrent-state.md).
//!
//! A session has a *live* state, which takes as much memory as thousands of positions. Of its past it has only a *kept* state for
//! each [`KEPT_POSITIONS`], and a position between two of those is reached by computing again.

use crate::{PAGE_POSITIONS, ROLLBACK_POSITIONS};

/// The live state is a log, which is folded after so many positions. A read passes over the last fold and all since.
/// Every bit of a model's outputs depends on this.
pub(crate) const FOLDED_POSITIONS: u32 = 256;
/// At this distance the kept states of Qwen3.5-27B take about as much memory as its keys and values.
pub(crate) const KEPT_POSITIONS: u32 = 4 * FOLDED_POSITIONS;
/// A cache has memory for the live states of so many sessions that share its positions evenly.
const LIVE_STATES: u32 = 8;

/// The memory of one session's cache in one recurrent block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Recurrence {
    /// For a page of the log.
    pub(crate) page: u64,
    /// How many of the log's entries a fold takes, at most.
    pub(crate) fold_entries: u32,
    /// For what the convolution needs.
    pub(crate) window: u64,
    /// For a kept state.
    pub(crate) kept: u64,
}

impl Recurrence {
    /// The most bytes that a session takes on its way to so many positions.
    pub fn session_bytes(self, positions: u32) -> u64 {
        let pages = |entries: u32| entries.div_ceil(PAGE_POSITIONS);
        // The log before a fold stays for as long as drafts may be taken back into it.
        let pages = match positions / FOLDED_POSITIONS {
            0 => pages(positions),
            1 => pages(FOLDED_POSITIONS) + pages(self.fold_entries + ROLLBACK_POSITIONS),
            _ => pages(self.fold_entries + FOLDED_POSITIONS) + pages(self.fold_entries + ROLLBACK_POSITIONS),
        };
        u64::from(pages) * self.page
            + u64::from(positions > 0) * self.window
            + u64::from(positions / KEPT_POSITIONS) * self.kept
    }

    /// The bytes of a cache of `capacity` positions, for all its sessions. See [`CacheRoom`].
    pub fn cache_bytes(self, capacity: u32) -> u64 {
        let shared = u64::from(LIVE_STATES) * self.session_bytes(capacity.div_ceil(LIVE_STATES));
        shared.max(self.session_bytes(capacity))
    }

    /// The last position up to `wanted` to which a cache that has `reached` so far can be cut back for a prefix.
    pub fn cut(wanted: u32, reached: u32) -> u32 {
        let is_live = wanted / FOLDED_POSITIONS >= reached / FOLDED_POSITIONS;
        wanted - wanted % if is_live { PAGE_POSITIONS } else { KEPT_POSITIONS }
    }

    /// One that covers both.
    pub(crate) fn max(self, other: Recurrence) -> Recurrence {
        Recurrence {
            page: self.page.max(other.page),
            fold_entries: self.fold_entries.max(other.fold_entries),
            window: self.window.max(other.window),
            kept: self.kept.max(other.kept),
        }
    }
}

/// Counts a cache's room in positions, though a recurrent block's memory is not proportional to them. A session takes its share
/// of whichever is scarcer: the attention blocks' positions, or the recurrent blocks' [bytes](Recurrence::cache_bytes).
#[derive(Clone, Copy, Debug, Default)]
pub struct CacheRoom {
    /// In positions.
    pub capacity: u32,
    /// The model's.
    pub recurrence: Option<Recurrence>,
    /// The [model's](crate::ModelInfo::upkeep).
    pub upkeep: u32,
}

impl CacheRoom {
    /// The room that a session of so many positions takes. One that fits by its positions always fits alone.
    #[inline]
    pub fn taken_by(self, positions: u32) -> u32 {
        let with_upkeep = positions
            .saturating_add(self.upkeep * u32::from(positions > 0))
            .min(self.capacity)
            .max(positions);
        let Some(recurrence) = self.recurrence else { return with_upkeep };
        let scaled = u128::from(recurrence.session_bytes(positions)) * u128::from(self.capacity);
        let share = scaled.div_ceil(recurrence.cache_bytes(self.capacity).max(1).into());
        with_upkeep.max(share.min(self.capacity.into()) as u32)
    }

    /// By how many positions a session that has so many can grow in that much more `room`, and no more than `room`.
    #[inline]
    pub fn growth_within(self, positions: u32, room: u32) -> u32 {
        if self.recurrence.is_none() && self.upkeep == 0 {
            return room;
        }
        let most = self.taken_by(positions).saturating_add(room);
        last_that(positions..=positions.saturating_add(room), |length| self.taken_by(length) <= most)
            .map_or(0, |it| it - positions)
    }
}

/// The last number of `range` that `fits`, where all before one that fits do too.
pub fn last_that(range: std::ops::RangeInclusive<u32>, fits: impl Fn(u32) -> bool) -> Option<u32> {
    let (mut low, mut high) = range.into_inner();
    if low > high || !fits(low) {
        return None;
    }
    while low < high {
        let middle = high - (high - low) / 2;
        if fits(middle) { low = middle } else { high = middle - 1 }
    }
    Some(low)
}

#[cfg(test)]
mod tests {
    use super::*;

    const QWEN_27B: Recurrence =
        Recurrence { page: 1_054_720, fold_entries: 128, window: 1_208_320, kept: 1_634_304 };

    #[test]
    fn sessions_of_any_length_that_have_room_fit_in_the_cache_s_bytes() {
        for capacity in [1, 70, 1024, 2049, 16_384, 131_072] {
            let room = CacheRoom { capacity, recurrence: Some(QWEN_27B), upkeep: 0 };
            for length in 1..=capacity {
                let count = capacity / room.taken_by(length);
                assert!(
                    count >= 1 && count >= LIVE_STATES.min(capacity / length) - 1,
                    "{length} in {capacity}"
                );
                assert!(u64::from(count) * QWEN_27B.session_bytes(length) <= QWEN_27B.cache_bytes(capacity));
            }
        }
    }

    #[test]
    fn a_session_pays_its_upkeep_once_and_still_fits_alone() {
        let room = CacheRoom { capacity: 1000, recurrence: None, upkeep: 300 };
        assert_eq!(
            [0, 1, 600, 900, 1000].map(|positions| room.taken_by(positions)),
            [0, 301, 900, 1000, 1000]
        );
        assert_eq!(
            [(0, 100), (0, 400), (1, 100)].map(|(positions, more)| room.growth_within(positions, more)),
            [0, 100, 100]
        );
    }

    #[test]
    fn a_session_does_not_grow_into_a_page_or_a_fold_that_has_no_room() {
        let room = CacheRoom { capacity: 16_384, recurrence: Some(QWEN_27B), upkeep: 0 };
        let growths = [(0, 100), (1, 100), (200, 100), (600, 100), (8000, 100)];
        assert_eq!(
            growths.map(|(positions, more)| room.growth_within(positions, more)),
            [0, 63, 55, 100, 100]
        );
    }
}
