//! How many sources a fetch calls at once.
//!
//! When no chunk comes, the sources may be slow, or our own link. More sources mend the first and worsen the second, and only a
//! *trial* tells the two apart: the sources are doubled, and stay if more bytes then come. If not, the link is *full*. The newcomers are
//! hung up on, no chunk is fetched twice, and the next trial waits.

use super::roster::MOST_SOURCES;
use super::wanted::OVERDUE;

/// How many nodes are fetched from at first. Homes download several times faster than they upload.
pub const SOURCES: usize = 4;

/// Calls that each bring less in a period say nothing about the link. That is 32 kbit/s.
const TRICKLE_BYTES: u64 = 16 << 10;

/// The period after a change has the new calls' handshakes, so the next one is measured.
const SETTLED: u32 = 2;

/// The periods between trials on a full link, at first and at most. A trial wastes about one.
const RESTS: (u32, u32) = (8, 32);

#[derive(Default)]
pub struct Pace {
    /// How many are called beyond the first ones.
    extra: usize,
    /// What `--bandwidth` lets through in a period.
    limit_bytes: Option<u64>,
    /// What the link was last found to carry.
    ceiling: Option<Level>,
    /// During a trial, how things stood before it.
    trial: Option<Level>,
    /// The periods since `extra` last changed.
    age: u32,
    rest: u32,
    is_full: bool,
}

#[derive(Clone, Copy)]
struct Level {
    /// In a period.
    bytes: u64,
    extra: usize,
}

/// What a fetch has seen in a period of [`OVERDUE`].
pub struct Period {
    pub bytes: u64,
    pub has_chunk: bool,
    pub calls: usize,
}

#[derive(Debug, PartialEq)]
pub enum Change {
    Widen,
    /// Calls beyond so many extra ones end at once. Those beyond [`Pace::extra`] first finish their chunks.
    Narrow {
        kept: usize,
    },
}

impl Pace {
    pub fn new(limit_mbit: Option<f32>) -> Pace {
        Pace {
            limit_bytes: limit_mbit.map(|mbit| (mbit * 125e3 * OVERDUE.as_secs_f32()) as u64),
            ..Pace::default()
        }
    }

    pub fn extra(&self) -> usize {
        self.extra
    }

    pub fn is_full(&self) -> bool {
        self.is_full
    }

    pub fn review(&mut self, Period { bytes, has_chunk, calls }: Period) -> Option<Change> {
        self.age += 1;
        if let Some(before) = self.trial {
            if self.age < SETTLED {
                return None;
            }
            self.trial = None;
            if 4 * bytes < 5 * before.bytes {
                // One step further back, or chance successes would add up.
                let extra = before.extra.saturating_sub(SOURCES) / 2;
                (self.ceiling, self.is_full) = (Some(Level { extra, ..before }), true);
                (self.extra, self.age, self.rest) = (extra, 0, (2 * self.rest).clamp(RESTS.0, RESTS.1));
                return Some(Change::Narrow { kept: before.extra });
            }
            self.ceiling = self.ceiling.map(|old| Level { bytes: bytes.max(old.bytes), extra: self.extra });
        }
        let fills = |most: u64| 3 * bytes >= 2 * most;
        let is_at_limit = self.limit_bytes.is_some_and(fills);
        if is_at_limit {
            self.ceiling.get_or_insert(Level { bytes, extra: self.extra });
        }
        let ceiling = self.ceiling.filter(|ceiling| is_at_limit || fills(ceiling.bytes));
        self.is_full = ceiling.is_some();
        // Sources were added while the link was down.
        if let Some(Level { extra, .. }) = ceiling.filter(|ceiling| ceiling.extra < self.extra) {
            (self.extra, self.age) = (extra, 0);
            return Some(Change::Narrow { kept: extra });
        }
        let is_trickle = bytes < calls.max(1) as u64 * TRICKLE_BYTES;
        let wait = if self.is_full {
            self.rest.max(SETTLED)
        } else if is_trickle {
            0
        } else {
            SETTLED
        };
        if has_chunk || is_at_limit || self.age < wait {
            return None;
        }
        self.trial = (self.is_full || !is_trickle).then_some(Level { bytes, extra: self.extra });
        (self.extra, self.age, self.is_full) = ((2 * self.extra + SOURCES).min(MOST_SOURCES), 0, false);
        Some(Change::Widen)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MBIT: u64 = 125_000 * OVERDUE.as_secs();

    /// How many sources are called in each period, if no chunk is ever finished.
    fn widths(pace: &mut Pace, periods: usize, link: u64, each: u64) -> Vec<usize> {
        let period = |_| {
            let calls = (SOURCES + pace.extra()).min(MOST_SOURCES);
            pace.review(Period { bytes: link.min(each * calls as u64), has_chunk: false, calls });
            calls
        };
        (0..periods).map(period).collect()
    }

    #[test]
    fn a_slow_link_keeps_to_the_first_sources_but_for_rare_trials() {
        let widths = widths(&mut Pace::new(None), 200, MBIT, 100 * MBIT);
        assert_eq!(widths.iter().max(), Some(&(2 * SOURCES)));
        assert!(widths.iter().filter(|&&width| width > SOURCES).count() <= 20);
    }

    #[test]
    fn the_owner_s_limit_needs_no_trial() {
        assert_eq!(widths(&mut Pace::new(Some(1.0)), 100, MBIT, 100 * MBIT), [SOURCES; 100]);
    }

    #[test]
    fn slow_sources_are_joined_by_others_for_as_long_as_that_helps() {
        for each in [0, TRICKLE_BYTES / 4, MBIT / 10] {
            assert_eq!(widths(&mut Pace::new(None), 9, 100 * MBIT, each).last(), Some(&MOST_SOURCES));
        }
    }

    #[test]
    fn sources_that_were_added_in_a_cut_go_when_the_slow_link_is_back() {
        let mut pace = Pace::new(None);
        widths(&mut pace, 6, MBIT, 100 * MBIT);
        assert_eq!(widths(&mut pace, 6, 0, 0).last(), Some(&MOST_SOURCES));
        assert_eq!(widths(&mut pace, 3, MBIT, 100 * MBIT), [MOST_SOURCES, SOURCES, SOURCES]);
    }
}
