//! The activations that cross one boundary in one session, chained by a running hash.
//!
//! A log is a pure function of the session's tokens, so any node may supply any part of it, any number of times.
//! The running hash is how a log knows that the rows it is given continue the rows it has. The hash is
//! BLAKE3 cut to 64 bits, so a peer cannot find other rows that end in a given hash. SECURITY.md says what it can do.

use std::ops::Range;

use relay_model::{ModelInfo, PAGE_POSITIONS};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{Floats, Footprint};

/// The rows of a boundary so far. A row is one position's activation, or its token id at boundary 0.
#[derive(Clone, Debug)]
pub(crate) struct ActivationLog {
    width: usize,
    holds_tokens: bool,
    /// The positions that the log may ever hold. The last boundary leaves the prompt out, as nothing reads it.
    bounds: Range<u32>,
    /// The first position that is still in memory.
    first: u32,
    /// The running hash of all rows before `first`. It starts from the model and the boundary.
    hash_before_first: u64,
    marks: Vec<Mark>,
    values: Vec<f32>,
    /// The running hash after each row before `first`.
    forgotten: Vec<u64>,
}

#[derive(Clone, Copy, Debug)]
struct Mark {
    /// The running hash of the tokens that the row was computed from.
    prefix: u64,
    /// The running hash of this log, up to and including the row.
    hash: u64,
}

/// Consecutive rows of a log, on their way to another node.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Rows {
    /// The first row's position.
    pub start: u32,
    /// For each row, the running hash of the tokens that it was computed from.
    pub prefixes: SmallVec<[u64; 1]>,
    /// `[rows][width]`.
    #[serde(with = "crate::wire_floats")]
    pub values: Floats,
    /// The log's running hash, up to and including the last row.
    pub hash: u64,
}

/// Why a log did not take some rows.
#[derive(Debug, PartialEq)]
pub(crate) enum Rejected {
    /// Earlier rows are missing, so the sender must start further back.
    Gap,
    /// The rows are malformed, or belong to another history.
    Mismatch,
}

fn chain(before: u64, prefix: u64, row: &[f32]) -> u64 {
    let key: [u8; 32] = bytemuck::cast([before, prefix, 0, 0]);
    let hash = blake3::keyed_hash(&key, bytemuck::cast_slice(row));
    bytemuck::cast::<_, [u64; 4]>(*hash.as_bytes())[0]
}

impl Rows {
    /// The row for `token` at `position`, after the tokens whose running hash is `prefix`.
    pub(crate) fn token(position: u32, prefix: u64, token: u32) -> Rows {
        let values = Floats::from_slice(&[token as f32]);
        let hash = chain(prefix, 0, &values);
        Rows { start: position, prefixes: SmallVec::from_buf([hash]), values, hash }
    }

    /// No rows. It tells a receiver how far a stream has come, so that the receiver can notice a loss.
    pub(crate) fn marker(position: u32) -> Rows {
        Rows { start: position, prefixes: SmallVec::new(), values: Floats::new(), hash: 0 }
    }

    /// How many rows there are.
    pub fn count(&self) -> u32 {
        self.prefixes.len() as u32
    }

    /// The position after the last row.
    pub fn end(&self) -> u32 {
        self.start.saturating_add(self.count())
    }

    /// The running hash that these rows come to at `boundary`, after the hash `before` or at the log's start.
    /// Any liar can work that out, so a fuzzer must too.
    #[cfg(feature = "fuzz")]
    pub fn hash_after(&self, model: &ModelInfo, boundary: u16, before: Option<u64>) -> Option<u64> {
        let mut log = ActivationLog::new(model, boundary, 0..0);
        log.hash_before_first = before.unwrap_or(log.hash_before_first);
        let rows = self.prefixes.iter().zip(self.values.chunks(log.width));
        rows.for_each(|(&prefix, row)| log.push(prefix, row));
        log.marks.last().map(|mark| mark.hash)
    }
}

impl ActivationLog {
    /// An empty log for the `positions` of `boundary`.
    pub fn new(model: &ModelInfo, boundary: u16, positions: Range<u32>) -> ActivationLog {
        ActivationLog {
            width: if boundary == 0 { 1 } else { model.width },
            holds_tokens: boundary == 0,
            first: positions.start,
            bounds: positions,
            hash_before_first: chain(model.id, boundary.into(), &[]),
            marks: Vec::new(),
            values: Vec::new(),
            forgotten: Vec::new(),
        }
    }

    /// The first position that the log ever holds.
    pub fn base(&self) -> u32 {
        self.bounds.start
    }

    /// The first position that is still in memory.
    pub fn first(&self) -> u32 {
        self.first
    }

    /// The position of the next row.
    pub fn end(&self) -> u32 {
        self.first + self.marks.len() as u32
    }

    /// The position before which the log must end.
    pub fn limit(&self) -> u32 {
        self.bounds.end
    }

    /// The running hash of the tokens that the row at `position` came from.
    pub fn prefix_at(&self, position: u32) -> u64 {
        self.marks[(position - self.first) as usize].prefix
    }

    /// The values of `count` rows from `start`.
    pub fn values(&self, start: u32, count: u32) -> &[f32] {
        &self.values[(start - self.first) as usize * self.width..][..count as usize * self.width]
    }

    /// `count` rows from `start`, for sending.
    pub fn rows(&self, start: u32, count: u32) -> Rows {
        let marks = &self.marks[(start - self.first) as usize..][..count as usize];
        Rows {
            start,
            prefixes: marks.iter().map(|mark| mark.prefix).collect(),
            values: Floats::from_slice(self.values(start, count)),
            hash: marks[marks.len() - 1].hash,
        }
    }

    /// Adds a row that this node computed from the tokens whose running hash is `prefix`.
    pub fn push(&mut self, prefix: u64, row: &[f32]) {
        let before = self.marks.last().map_or(self.hash_before_first, |mark| mark.hash);
        // The running hash of the tokens is what the rows of all other boundaries name as their prefix.
        let hash = chain(before, if self.holds_tokens { 0 } else { prefix }, row);
        if self.marks.len() == self.marks.capacity() {
            // Logs are most of a client's memory, so they grow by a quarter where a `Vec` would double. A peer
            // counts only their rows, so a short one has little room to spare too.
            let rows = self.marks.len() / 4 + (self.marks.len() + 1).min(8);
            self.marks.reserve_exact(rows);
            self.values.reserve_exact(rows * self.width);
        }
        self.marks.push(Mark { prefix: if self.holds_tokens { hash } else { prefix }, hash });
        self.values.extend_from_slice(row);
    }

    /// Adds a token to the log of boundary 0.
    pub fn push_token(&mut self, token: u32) {
        self.push(0, &[token as f32]);
    }

    /// Takes rows from another node. Rows that it has already are checked against the running hash.
    pub fn accept(&mut self, rows: &Rows) -> Result<(), Rejected> {
        let is_shaped = rows.values.len() == rows.prefixes.len() * self.width;
        let is_within = self.bounds.start <= rows.start && rows.end() <= self.bounds.end;
        // An honest block may give a NaN. It is passed on like any row, and the client judges it at the chain's end.
        let is_valid = !self.holds_tokens || rows.values.iter().all(|token| token.is_finite());
        if !(is_shaped && is_within && is_valid) {
            return Err(Rejected::Mismatch);
        }
        let end = self.end();
        if rows.start > end {
            return Err(Rejected::Gap);
        }
        if rows.count() == 0 {
            return Ok(());
        }
        let known = (end - rows.start) as usize;
        for (&prefix, row) in rows.prefixes.iter().zip(rows.values.chunks(self.width)).skip(known) {
            self.push(prefix, row);
        }
        if self.hash_after(rows.end() - 1) != rows.hash {
            self.truncate(end);
            self.shrink();
            return Err(Rejected::Mismatch);
        }
        Ok(())
    }

    /// The running hash up to and including the row at `position`.
    fn hash_after(&self, position: u32) -> u64 {
        match position.checked_sub(self.first) {
            Some(index) => self.marks[index as usize].hash,
            None => self.forgotten[(position - self.base()) as usize],
        }
    }

    /// Drops the rows from `position` on. If that row was forgotten, `position` must start a page.
    pub fn truncate(&mut self, position: u32) {
        let position = position.max(self.base());
        if position < self.first {
            assert!(self.base() == 0 && position > 0 && position.is_multiple_of(PAGE_POSITIONS));
            self.hash_before_first = self.hash_after(position - 1);
            self.forgotten.truncate(position as usize);
            self.first = position;
        }
        let kept = (position - self.first) as usize;
        self.marks.truncate(kept);
        self.values.truncate(kept * self.width);
        self.trim();
    }

    /// Lets the log grow up to `limit`, for a session that continues an earlier one.
    pub fn set_limit(&mut self, limit: u32) {
        self.bounds.end = limit;
    }

    /// Frees the rows before `position`, or puts that off until half of all rows can go, which keeps a long replay
    /// from being shifted over and over.
    pub fn forget_before(&mut self, position: u32) {
        let count = position.saturating_sub(self.first) as usize;
        if count == 0 || 2 * count < self.marks.len() {
            return;
        }
        self.hash_before_first = self.marks[count - 1].hash;
        self.forgotten.extend(self.marks.drain(..count).map(|mark| mark.hash));
        self.values.drain(..count * self.width);
        self.first = position;
        self.trim();
    }

    /// Keeps its memory in proportion to its rows, which are all that a peer counts.
    fn trim(&mut self) {
        let rows = 2 * self.marks.len() + 1;
        self.marks.shrink_to(rows);
        self.values.shrink_to(rows * self.width);
    }

    /// Gives back spare memory, for a log that will not grow for a while.
    pub fn shrink(&mut self) {
        self.marks.shrink_to_fit();
        self.values.shrink_to_fit();
    }

    /// What one of its rows takes on a link.
    pub fn row_bytes(&self, position_bytes: u32) -> u32 {
        if self.holds_tokens { size_of::<u32>() + size_of::<u64>() } else { position_bytes as usize }
            .try_into()
            .expect("it came from a u32")
    }

    /// How many rows it keeps in memory.
    pub fn saved(&self) -> u32 {
        self.marks.len() as u32
    }

    pub fn footprint(&self) -> Footprint {
        let activations = if self.holds_tokens { 0 } else { self.saved().into() };
        Footprint { activations, ..Footprint::of::<Mark>(self.marks.capacity()) }
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use relay_model::{Model, ModelSpec};

    use super::*;

    pub fn tokens(ids: impl IntoIterator<Item = u32>) -> ActivationLog {
        let mut log = ActivationLog::new(Model::open(&ModelSpec::Hashed(2)).unwrap().info(), 0, 0..256);
        ids.into_iter().for_each(|id| log.push_token(id));
        log
    }

    #[test]
    fn rows_may_repeat_and_overlap_but_not_skip() {
        let (source, mut copy) = (tokens(1..7), tokens([]));
        assert_eq!(copy.accept(&source.rows(4, 2)), Err(Rejected::Gap));
        assert_eq!(copy.accept(&Rows::marker(1)), Err(Rejected::Gap));
        for (start, count) in [(0, 2), (0, 1), (1, 3), (4, 2)] {
            copy.accept(&source.rows(start, count)).unwrap();
        }
        assert_eq!(copy.rows(0, 6), source.rows(0, 6));
    }

    #[test]
    fn rows_of_another_history_are_refused() {
        let (other, mut log) = (tokens([9, 2, 3]), tokens([1, 2]));
        assert_eq!(log.accept(&other.rows(2, 1)), Err(Rejected::Mismatch));
        assert_eq!(log.accept(&other.rows(1, 1)), Err(Rejected::Mismatch));
        assert_eq!(log.end(), 2);
    }

    #[test]
    fn a_log_never_keeps_room_for_many_more_rows_than_it_has() {
        for count in 0..100 {
            let mut log = tokens(0..count);
            assert!(log.marks.capacity() <= 2 * count as usize);
            log.forget_before(count);
            assert!(log.marks.capacity() <= 1 && log.values.capacity() <= 1);
        }
    }

    #[test]
    fn malformed_rows_are_refused() {
        let good = tokens([1, 2]).rows(0, 2);
        let short = Rows { values: Floats::from_slice(&[1.0]), ..good.clone() };
        let beyond = Rows { start: u32::MAX, ..good.clone() };
        let not_finite = Rows { values: Floats::from_slice(&[1.0, f32::NAN]), ..good };
        for rows in [short, beyond, not_finite] {
            assert_eq!(tokens([]).accept(&rows), Err(Rejected::Mismatch));
        }
    }

    #[test]
    fn a_log_that_forgot_its_rows_can_be_cut_back_to_a_page_and_then_takes_only_that_prefix() {
        let mut log = tokens(0..200);
        log.forget_before(200);
        log.truncate(128);
        assert_eq!((log.end(), log.saved()), (128, 0));
        let (edited, unrelated) = (tokens((0..128).chain([7])), tokens(1..130));
        assert_eq!(log.accept(&unrelated.rows(128, 1)), Err(Rejected::Mismatch));
        assert_eq!(log.accept(&edited.rows(128, 1)), Ok(()));
    }
}
