//! Contiguous blocks.

use std::fmt;
use std::ops::Range;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// The blocks `start..end`. The *boundary* `b` is the input of block `b`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Span {
    /// The first block.
    pub start: u16,
    /// One past the last block.
    pub end: u16,
}

impl Span {
    /// The blocks on either side of a boundary inside it.
    pub(crate) fn split(self, boundary: u16) -> [Span; 2] {
        [Span::new(self.start, boundary), Span::new(boundary, self.end)]
    }

    /// No blocks.
    pub const EMPTY: Span = Span::new(0, 0);

    /// The blocks `start..end`.
    pub const fn new(start: u16, end: u16) -> Span {
        Span { start, end }
    }

    /// How many blocks.
    pub fn len(self) -> u16 {
        self.end.saturating_sub(self.start)
    }

    /// Whether there are none.
    pub fn is_empty(self) -> bool {
        self.len() == 0
    }

    /// Each block in turn.
    pub fn blocks(self) -> Range<u16> {
        self.start..self.end
    }

    /// Whether `block` is one of these.
    pub fn contains(self, block: u16) -> bool {
        self.blocks().contains(&block)
    }

    /// Whether all of `other` lies within.
    pub fn covers(self, other: Span) -> bool {
        self.start <= other.start && other.end <= self.end
    }

    /// The blocks in both.
    pub fn intersect(self, other: Span) -> Span {
        let start = self.start.max(other.start);
        Span::new(start, self.end.min(other.end).max(start))
    }

    /// The shortest span that covers both.
    pub fn hull(self, other: Span) -> Span {
        Span::new(self.start.min(other.start), self.end.max(other.end))
    }

    /// Whether some block is in both.
    pub fn overlaps(self, other: Span) -> bool {
        !self.intersect(other).is_empty()
    }

    /// The same blocks, for slicing a table that has an entry for each.
    pub fn indices(self) -> Range<usize> {
        // An empty span may lie beyond the table's end.
        if self.is_empty() { 0..0 } else { usize::from(self.start)..usize::from(self.end) }
    }
}

impl From<Range<u16>> for Span {
    fn from(range: Range<u16>) -> Span {
        Span::new(range.start, range.end)
    }
}

impl fmt::Display for Span {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}..{}", self.start, self.end)
    }
}

/// Text that names no blocks.
#[derive(Debug, thiserror::Error)]
#[error("`{0}` is not a range of blocks; write FIRST..END with FIRST below END, as in 40..48")]
pub struct BadSpan(String);

impl FromStr for Span {
    type Err = BadSpan;

    fn from_str(text: &str) -> Result<Span, BadSpan> {
        text.split_once("..")
            .and_then(|(start, end)| Some(Span::new(start.parse().ok()?, end.parse().ok()?)))
            .filter(|span| !span.is_empty())
            .ok_or_else(|| BadSpan(text.into()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spans_that_have_nothing_in_common_slice_any_table() {
        let table = [0; 4];
        assert!(table[Span::new(100, 104).intersect(Span::new(0, 4)).indices()].is_empty());
    }
}
