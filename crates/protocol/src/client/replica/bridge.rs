//! The rows that the client passes on to a hop that cannot hear its source.
//!
//! They go on just as they came, from the first that the hop lacks, and the hop checks them by its running hash. So the client needs
//! no earlier row, and a bridge costs the same in a session of any length. It carries no drafts.

use std::collections::VecDeque;

use crate::step::Step;
use crate::{Footprint, Rows};

pub(in crate::client) struct Bridge {
    /// The epoch of the hop whose rows it carries.
    pub source: u32,
    /// The next position that it wants of the source.
    end: u32,
    /// They wait for the client's uplink, or for the end of the client's own replay.
    waiting: VecDeque<Rows>,
    /// The end of the rows that it has passed on, or 0.
    passed: u32,
    /// Whether the source is being asked for a stream that begins at `end`.
    is_subscribed: bool,
}

impl Bridge {
    pub(super) fn new(source: u32, from: u32) -> Bridge {
        Bridge { source, end: from, waiting: VecDeque::new(), passed: 0, is_subscribed: false }
    }

    pub fn end(&self) -> u32 {
        self.end
    }

    pub(super) fn passed(&self) -> u32 {
        self.passed
    }

    /// Whether the client holds rows that the hop lacks.
    pub fn has_backlog(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// True once, when the source's stream must start anew.
    pub fn needs_subscription(&mut self) -> bool {
        !std::mem::replace(&mut self.is_subscribed, true)
    }

    /// Takes the source's next rows. Any others show that some were lost.
    pub fn accept(&mut self, rows: &Rows) {
        if rows.start == self.end {
            self.end = rows.end();
            self.waiting.push_back(rows.clone());
        } else if rows.end() > self.end {
            self.is_subscribed = false;
        }
    }

    /// The next rows, if the uplink `has_room` or they are a decode step of a session that is `length` long.
    pub(super) fn take(&mut self, length: u32, has_room: bool) -> Option<Rows> {
        let is_step = |rows: &Rows| Step::Single.covers(rows.count()) && rows.end() >= length;
        let rows = self.waiting.pop_front_if(|rows| has_room || is_step(rows))?;
        self.passed = rows.end();
        Some(rows)
    }

    pub fn footprint(&self) -> Footprint {
        let of_rows = |rows: &Rows| Footprint::of::<Rows>(1) + Footprint::of::<f32>(rows.values.len());
        self.waiting.iter().map(of_rows).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::activation_log::tests::tokens;

    #[test]
    fn only_a_gap_starts_the_stream_anew() {
        let (log, mut bridge) = (tokens(0..20), Bridge::new(1, 10));
        assert!(bridge.needs_subscription());
        let seen = [10, 10, 13].map(|start| {
            bridge.accept(&log.rows(start, 2));
            (bridge.end(), bridge.needs_subscription())
        });
        assert_eq!(seen, [(12, false), (12, false), (12, true)]);
    }

    #[test]
    fn old_rows_wait_for_the_uplink_however_few_they_are() {
        let (log, mut bridge) = (tokens(0..12), Bridge::new(1, 10));
        (10..12).for_each(|start| bridge.accept(&log.rows(start, 1)));
        let passed = [false, true, false].map(|has_room| bridge.take(12, has_room).map(|rows| rows.start));
        assert_eq!(passed, [None, Some(10), Some(11)]);
    }
}
