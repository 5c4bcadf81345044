//! The activations that cross one boundary in one session, chained by a running hash.
//!
//! A tape is a pure function of the session's tokens, so any node may supply any part of it, any number of
//! times. The hash is how a tape knows that what it is given continues what it has.

use std::collections::BTreeMap;

use relay_model::ModelInfo;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Floats, Footprint};

/// The rows of a boundary so far. A row is one position's activation, or its token id at boundary 0.
#[derive(Debug)]
pub(crate) struct Tape {
    width: usize,
    holds_tokens: bool,
    /// The hash before the first row. It names the model and the boundary.
    seed: u64,
    /// The first position. The last boundary leaves the prompt out, as nothing reads it.
    base: u32,
    limit: u32,
    marks: Vec<Mark>,
    /// The values of the last rows; earlier ones may have been forgotten.
    values: Vec<f32>,
    /// Rows that came ahead of their turn, by position. Beyond a whole tape's worth, they are dropped.
    parked: BTreeMap<u32, Rows>,
    parked_rows: u32,
}

#[derive(Clone, Copy, Debug)]
struct Mark {
    prefix: u64,
    hash: u64,
}

/// Consecutive rows of a tape, on their way to another node.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Rows {
    /// The first one's position.
    pub start: u32,
    /// For each, the hash of the tokens that it was computed from.
    pub prefixes: SmallVec<[u64; 1]>,
    /// `[rows][width]`.
    #[serde(with = "crate::wire_floats")]
    pub values: Floats,
    /// The tape's running hash, up to and including the last one.
    pub hash: u64,
}

fn chain(before: u64, row: &[f32]) -> u64 {
    xxh3_64_with_seed(bytemuck::cast_slice(row), before)
}

impl Rows {
    /// The row for `token` at `position`, after the tokens whose hash is `prefix`.
    pub(crate) fn token(position: u32, prefix: u64, token: u32) -> Rows {
        let values = Floats::from_slice(&[token as f32]);
        let hash = chain(prefix, &values);
        Rows { start: position, prefixes: SmallVec::from_buf([hash]), values, hash }
    }

    /// How many.
    pub fn count(&self) -> u32 {
        self.prefixes.len() as u32
    }

    /// The position after the last.
    pub fn end(&self) -> u32 {
        self.start.saturating_add(self.count())
    }

    /// The hash that they come to at `boundary`, after the hash `before` or at its start. Any liar can work
    /// that out, so a fuzzer must too.
    #[cfg(feature = "fuzz")]
    pub fn hash_after(&self, model: &ModelInfo, boundary: u16, before: Option<u64>) -> Option<u64> {
        let mut tape = Tape::new(model, boundary, 0..0);
        tape.seed = before.unwrap_or(tape.seed);
        let rows = self.prefixes.iter().zip(self.values.chunks(tape.width));
        rows.for_each(|(&prefix, row)| tape.push(prefix, row));
        tape.marks.last().map(|mark| mark.hash)
    }
}

/// Rows that do not belong on this tape.
#[derive(Debug, PartialEq)]
pub(crate) struct Mismatch;

impl Tape {
    /// An empty tape for the `positions` of `boundary`.
    pub fn new(model: &ModelInfo, boundary: u16, positions: std::ops::Range<u32>) -> Tape {
        Tape {
            width: if boundary == 0 { 1 } else { model.width },
            holds_tokens: boundary == 0,
            seed: xxh3_64_with_seed(&boundary.to_le_bytes(), model.id),
            base: positions.start,
            limit: positions.end,
            marks: Vec::new(),
            values: Vec::new(),
            parked: BTreeMap::new(),
            parked_rows: 0,
        }
    }

    pub fn base(&self) -> u32 {
        self.base
    }

    /// The position of the next row.
    pub fn end(&self) -> u32 {
        self.base + self.marks.len() as u32
    }

    /// The running hash through `position`, if the tape has it.
    pub fn hash_at(&self, position: u32) -> Option<u64> {
        self.marks.get(position.checked_sub(self.base)? as usize).map(|mark| mark.hash)
    }

    /// The hash of the tokens that the row at `position` came from.
    pub fn prefix_at(&self, position: u32) -> u64 {
        self.marks[(position - self.base) as usize].prefix
    }

    /// The values of `count` rows from `start`.
    pub fn values(&self, start: u32, count: u32) -> &[f32] {
        let from = self.values.len() - (self.end() - start) as usize * self.width;
        &self.values[from..from + count as usize * self.width]
    }

    /// `count` rows from `start`, for sending.
    pub fn rows(&self, start: u32, count: u32) -> Rows {
        let marks = &self.marks[(start - self.base) as usize..][..count as usize];
        Rows {
            start,
            prefixes: marks.iter().map(|mark| mark.prefix).collect(),
            values: Floats::from_slice(self.values(start, count)),
            hash: marks[marks.len() - 1].hash,
        }
    }

    /// Adds a row that this node computed.
    pub fn push(&mut self, prefix: u64, row: &[f32]) {
        let before = self.marks.last().map_or(self.seed, |mark| mark.hash);
        // The running hash of the tokens is what all other rows name as their prefix.
        let mark = match self.holds_tokens {
            true => Mark { prefix: chain(before, row), hash: chain(before, row) },
            false => Mark { prefix, hash: chain(before.rotate_left(1) ^ prefix, row) },
        };
        self.marks.push(mark);
        self.values.extend_from_slice(row);
    }

    /// Adds a token to the tape of boundary 0.
    pub fn push_token(&mut self, token: u32) {
        self.push(0, &[token as f32]);
    }

    /// Drops the rows from `position` on.
    pub fn truncate(&mut self, position: u32) {
        let dropped = self.end().saturating_sub(position.max(self.base)) as usize;
        self.marks.truncate(self.marks.len() - dropped);
        self.values.truncate(self.values.len().saturating_sub(dropped * self.width));
        (self.parked, self.parked_rows) = Default::default();
    }

    /// What a row takes on a link.
    pub fn row_bytes(&self, position_bytes: u32) -> u32 {
        if self.holds_tokens { 4 } else { position_bytes }
    }

    /// How many rows wait beyond a gap.
    pub fn parked(&self) -> u32 {
        self.parked_rows
    }

    /// How many rows' values it keeps.
    pub fn saved(&self) -> u32 {
        (self.values.len() / self.width) as u32 + self.parked_rows
    }

    pub fn footprint(&self) -> Footprint {
        let activations = if self.holds_tokens { 0 } else { self.saved().into() };
        Footprint { activations, ..Footprint::of::<Mark>(self.marks.capacity()) }
    }

    /// Takes rows from another node. Repeats are checked, and rows beyond a gap wait until it is filled.
    pub fn accept(&mut self, rows: Rows) -> Result<(), Mismatch> {
        let shaped = rows.count() > 0 && rows.values.len() == rows.prefixes.len() * self.width;
        let within = self.base <= rows.start && rows.end() <= self.limit;
        if !(shaped && within && rows.values.iter().all(|value| value.is_finite())) {
            return Err(Mismatch);
        }
        if rows.start > self.end() {
            self.park(rows);
            return Ok(());
        }
        self.join(&rows)?;
        while self.parked.first_key_value().is_some_and(|(&start, _)| start <= self.end()) {
            let (_, rows) = self.parked.pop_first().expect("just seen");
            self.parked_rows -= rows.count();
            self.join(&rows)?;
        }
        Ok(())
    }

    /// Frees the values before `position`. Their hashes stay, to check repeats.
    pub fn forget_before(&mut self, position: u32) {
        let kept = (self.end() - position) as usize * self.width;
        // Waiting until half can go keeps a long replay from being shifted over and over.
        if kept <= self.values.len() / 2 {
            self.values.drain(..self.values.len() - kept);
            self.values.shrink_to(2 * kept + 4 * self.width);
        }
    }

    fn park(&mut self, rows: Rows) {
        let replaced = self.parked.get(&rows.start).map_or(0, Rows::count);
        if rows.count() > replaced && self.parked_rows + rows.count() <= self.limit {
            self.parked_rows += rows.count() - replaced;
            self.parked.insert(rows.start, rows);
        }
    }

    fn join(&mut self, rows: &Rows) -> Result<(), Mismatch> {
        let (marks, values) = (self.marks.len(), self.values.len());
        let known = (self.end() - rows.start) as usize;
        for (&prefix, row) in rows.prefixes.iter().zip(rows.values.chunks(self.width)).skip(known) {
            self.push(prefix, row);
        }
        if self.hash_at(rows.end() - 1) == Some(rows.hash) {
            return Ok(());
        }
        self.marks.truncate(marks);
        self.values.truncate(values);
        Err(Mismatch)
    }
}

#[cfg(test)]
mod tests {
    use relay_model::{Model, ModelSpec};

    use super::*;

    fn tokens(ids: &[u32]) -> Tape {
        let mut tape = Tape::new(Model::open(&ModelSpec::Hashed(2)).unwrap().info(), 0, 0..8);
        ids.iter().for_each(|&id| tape.push_token(id));
        tape
    }

    #[test]
    fn rows_may_repeat_overlap_and_come_early() {
        let (source, mut copy) = (tokens(&[1, 2, 3, 4, 5, 6]), tokens(&[]));
        copy.accept(source.rows(4, 2)).unwrap();
        assert_eq!(copy.end(), 0, "nothing is taken across a gap");
        for (start, count) in [(0, 2), (0, 1), (1, 3)] {
            copy.accept(source.rows(start, count)).unwrap();
        }
        assert_eq!(copy.rows(0, 6), source.rows(0, 6));
    }

    #[test]
    fn rows_of_another_history_are_refused() {
        let (other, mut tape) = (tokens(&[9, 2, 3]), tokens(&[1, 2]));
        assert_eq!(tape.accept(other.rows(2, 1)), Err(Mismatch));
        assert_eq!(tape.accept(other.rows(1, 1)), Err(Mismatch));
        assert_eq!(tape.end(), 2);
    }

    #[test]
    fn misshapen_rows_are_refused() {
        let good = tokens(&[1, 2]).rows(0, 2);
        let short = Rows { values: Floats::from_slice(&[1.0]), ..good.clone() };
        let beyond = Rows { start: u32::MAX, ..good.clone() };
        let not_finite = Rows { values: Floats::from_slice(&[1.0, f32::NAN]), ..good };
        for rows in [short, beyond, not_finite] {
            assert_eq!(tokens(&[]).accept(rows), Err(Mismatch));
        }
    }
}
