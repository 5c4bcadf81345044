//! What a running state needs in order to be cut back.

use crate::recurrence::FOLDED_POSITIONS;
use crate::{PAGE_POSITIONS, ROLLBACK_POSITIONS, Recurrence};
use std::collections::BTreeMap;
use std::sync::Arc;

/// Some numbers for each position. Only those stay that lie just before a position to which the cache can be cut back.
#[derive(Clone, Debug, Default)]
pub struct Trail {
    positions: usize,
    rows: BTreeMap<usize, Arc<[f32]>>,
    /// The rows before this position stay for good.
    judged: usize,
}

/// The pages to which a cache can be cut back.
#[derive(Clone, Copy, PartialEq)]
pub enum Cuts {
    All,
    /// Those that [`Recurrence::cut`] gives.
    Recurrent,
}

impl Trail {
    pub fn positions(&self) -> usize {
        self.positions
    }

    pub fn push(&mut self, row: Arc<[f32]>) {
        self.rows.insert(self.positions, row);
        self.positions += 1;
    }

    /// The row of a position that has not been forgotten.
    pub fn row(&self, position: usize) -> &[f32] {
        &self.rows[&position]
    }

    pub fn truncate(&mut self, positions: usize) {
        self.positions = self.positions.min(positions);
        self.judged = self.judged.min(positions);
        self.rows.split_off(&positions);
    }

    /// Forgets all rows but so many `before` each position to which it can still be cut back.
    pub fn forget(&mut self, before: usize, cuts: Cuts) {
        let settled = (self.positions as u32).saturating_sub(ROLLBACK_POSITIONS);
        let is_needed = |position: usize| {
            let (page, last_user) =
                ((position as u32 + 1).next_multiple_of(PAGE_POSITIONS), (position + before) as u32);
            last_user >= settled
                || last_user >= page && (cuts == Cuts::All || Recurrence::cut(page, settled) == page)
        };
        self.rows.extract_if(self.judged.., |&position, _| !is_needed(position)).for_each(drop);
        let live = if cuts == Cuts::All { 0 } else { settled % FOLDED_POSITIONS };
        self.judged = ((settled - live) as usize).saturating_sub(before);
    }

    /// The most rows that it has between two passes, beside those before each page or each kept state.
    pub fn most_recent(before: usize, cuts: Cuts) -> usize {
        let live_pages = if cuts == Cuts::All { 0 } else { FOLDED_POSITIONS / PAGE_POSITIONS };
        ROLLBACK_POSITIONS as usize + before * (1 + live_pages as usize)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::recurrence::KEPT_POSITIONS;

    #[test]
    fn it_has_what_any_cut_needs_and_no_more_than_is_charged() {
        for (before, cuts, apart) in [(1, Cuts::All, PAGE_POSITIONS), (9, Cuts::Recurrent, KEPT_POSITIONS)] {
            let mut trail = Trail::default();
            for (cut, count) in [(0, 1), (1024, 128), (2048, 7)] {
                trail.truncate(cut);
                while trail.positions < 3000 {
                    (0..count).for_each(|_| trail.push([].into()));
                    trail.forget(before, cuts);
                    let end = trail.positions;
                    let far = (0..=end).step_by(apart as usize);
                    assert!(
                        trail.rows.len()
                            <= Trail::most_recent(before, cuts) + before * (far.clone().count() - 1)
                    );
                    for cut in far.chain(end.saturating_sub(ROLLBACK_POSITIONS as usize).max(cut)..=end) {
                        assert!(
                            (cut.saturating_sub(before)..cut)
                                .all(|position| trail.rows.contains_key(&position))
                        );
                    }
                }
            }
        }
    }
}
