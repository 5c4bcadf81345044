//! The state of the gated delta rule for one key head, kept as a log, so that drafts can be taken back.
//!
//! Each value head's state is a matrix `S`. At each position it decays, and then gains `key ⊗ update`, where the update is
//! a share of `value - S·key`. So `S` is a sum over positions, and reading it is linear attention over their keys and updates.
//! Every [`FOLDED`] positions that sum is *folded*: the rows of `S` are logged, each under a unit key, and a new log starts there.
//! [Why](../../../../journal/recurrent-state.md).

use super::finite_or_nan;
use crate::finite::are_within;
use crate::recurrence::{FOLDED_POSITIONS, KEPT_POSITIONS};
use crate::{PAGE_POSITIONS, ROLLBACK_POSITIONS};
use relay_kernels::{Kernels, KvCache, KvShape, LinearAttention, Precision};

const FOLDED: usize = FOLDED_POSITIONS as usize;
const KEPT: usize = KEPT_POSITIONS as usize;
const PAGE: usize = PAGE_POSITIONS as usize;

/// A greater fall leaves nothing of the state either, and this one can be stored in 16 bits.
const LEAST_LOG_DECAY: f32 = -100.0;

#[derive(Clone, Copy, Debug)]
pub struct DeltaShape {
    pub key_width: usize,
    pub value_width: usize,
    /// How many value heads share the key.
    pub group: usize,
}

/// What one position brings.
pub struct DeltaStep<'a> {
    pub query: &'a [f32],
    pub key: &'a [f32],
    /// `[group][value width]`
    pub values: &'a [f32],
    /// For each value head: the logarithm of the state's decay, and the share of the value that is written.
    pub log_decays: &'a [f32],
    pub shares: &'a [f32],
}

#[derive(Clone, Debug)]
pub struct DeltaLog {
    shape: DeltaShape,
    positions: usize,
    /// [Padding](DeltaShape::padding), the last fold, and the positions since. An entry's value is each value head's update, and
    /// then each one's log decay. After a cut to a kept state it is empty until the next step.
    entries: KvCache,
    /// The same before the last fold, while drafts may be taken back to there.
    earlier: Option<KvCache>,
    /// The rows of the fold at each multiple of [`KEPT`], without their keys and decays.
    kept: Vec<KvCache>,
}

impl DeltaShape {
    /// The memory of a page of the log.
    pub fn page_bytes(self, precision: Precision) -> usize {
        PAGE * self.kv_shape(precision).position_bytes()
    }

    /// The memory of a kept state.
    pub fn kept_bytes(self, precision: Precision) -> usize {
        self.key_width.next_multiple_of(PAGE) * self.kept_shape(precision).position_bytes()
    }

    /// The most entries that a fold takes, with its padding.
    pub fn fold_entries(self) -> usize {
        self.key_width + (1..=PAGE).map(|folds| self.padding(folds * FOLDED)).max().unwrap_or(0)
    }

    fn kv_shape(self, precision: Precision) -> KvShape {
        let value_width = self.group * (self.value_width + 1);
        KvShape { key_width: self.key_width, value_width, value_is_in_key: false, format: precision.into() }
    }

    fn kept_shape(self, precision: Precision) -> KvShape {
        KvShape {
            key_width: self.group * self.value_width,
            value_width: 1,
            value_is_in_key: true,
            format: precision.into(),
        }
    }

    /// How many entries that are never read come before the last fold. An entry's place in its page fixes the order of sums, and
    /// is the place that it would have in one unbroken log.
    fn padding(self, positions: usize) -> usize {
        (positions / FOLDED).saturating_sub(1) * self.key_width % PAGE
    }

    /// How many entries a log has at so many positions.
    fn entries_of(self, positions: usize) -> usize {
        self.padding(positions) + usize::from(positions >= FOLDED) * self.key_width + positions % FOLDED
    }

    fn unit(self, index: usize) -> Vec<f32> {
        Vec::from_iter((0..self.key_width).map(|other| f32::from(other == index)))
    }
}

impl DeltaLog {
    pub fn new(shape: DeltaShape, precision: Precision) -> DeltaLog {
        let entries = KvCache::new(shape.kv_shape(precision));
        DeltaLog { shape, positions: 0, entries, earlier: None, kept: Vec::new() }
    }

    /// `positions` is fewer than it holds, and one that [`Cache::truncate`](crate::Cache::truncate) allows.
    pub fn truncate(&mut self, positions: usize) {
        let folds_back = self.positions / FOLDED - positions / FOLDED;
        if folds_back > 0 {
            match self.earlier.take().filter(|_| folds_back == 1) {
                Some(earlier) => self.entries = earlier,
                None => {
                    assert!(positions.is_multiple_of(KEPT), "a log is cut far back only to a kept state");
                    self.entries.truncate(0);
                }
            }
        }
        self.entries.truncate(self.shape.entries_of(positions));
        self.kept.truncate(positions / KEPT);
        self.positions = positions;
    }

    /// Takes the next position, and gives `S·query` for each value head. That is NaN if a number could not be logged.
    pub fn step(&mut self, kernels: Kernels, step: DeltaStep<'_>) -> Vec<f32> {
        if self.entries.positions() == 0 {
            self.restore();
        }
        let value_width = self.shape.value_width;
        let overlap: f32 = step.query.iter().zip(step.key).map(|(query, key)| query * key).sum();
        let log_decays =
            Vec::from_iter(step.log_decays.iter().map(|&it| finite_or_nan(it).clamp(LEAST_LOG_DECAY, 0.0)));
        let (mut entry, mut outputs) = (Vec::new(), Vec::new());
        for (head, values) in step.values.chunks_exact(value_width).enumerate() {
            let weights = self.weights(kernels, head, log_decays[head]);
            let read = self.read(kernels, head, &weights, [step.key, step.query]);
            let (by_key, by_query) = read.split_at(value_width);
            for ((value, by_key), by_query) in values.iter().zip(by_key).zip(by_query) {
                let update = step.shares[head] * (value - by_key);
                entry.push(update);
                outputs.push(by_query + overlap * update);
            }
        }
        entry.extend(log_decays);
        let mut is_sound = self.push(step.key, &entry);
        if (self.positions + 1).is_multiple_of(FOLDED) {
            is_sound &= self.fold(kernels);
        } else {
            self.positions += 1;
            self.earlier.take_if(|_| self.positions % FOLDED >= ROLLBACK_POSITIONS as usize);
        }
        if !is_sound {
            outputs.fill(f32::NAN);
        }
        outputs
    }

    /// Counts the position that was just logged, and begins a new log. Row `i` of a state is what the unit query `i` reads.
    fn fold(&mut self, kernels: Kernels) -> bool {
        let DeltaShape { key_width, value_width, group } = self.shape;
        let units = Vec::from_iter((0..key_width).map(|index| self.shape.unit(index)));
        let mut rows = vec![vec![0.0; group * value_width]; key_width];
        for head in 0..group {
            let weights = self.weights(kernels, head, 0.0);
            for (rows, [first, second]) in rows.chunks_exact_mut(2).zip(units.as_chunks().0) {
                let read = self.read(kernels, head, &weights, [first, second]);
                for (row, read) in rows.iter_mut().zip(read.chunks_exact(value_width)) {
                    row[head * value_width..][..value_width].copy_from_slice(read);
                }
            }
        }
        self.positions += 1;
        let precision = self.entries.precision();
        if self.positions.is_multiple_of(KEPT) {
            let mut kept = KvCache::new(self.shape.kept_shape(precision));
            rows.iter().for_each(|row| kept.push(row, &[]));
            self.kept.push(kept);
        }
        self.earlier =
            Some(std::mem::replace(&mut self.entries, KvCache::new(self.shape.kv_shape(precision))));
        self.begin(rows)
    }

    /// Begins the log from the last kept state, if there is one.
    fn restore(&mut self) {
        let DeltaShape { key_width, value_width, group } = self.shape;
        if let Some(kept) = self.kept.last() {
            let row = |row| Vec::from_iter((0..group * value_width).map(|index| kept.stored(row, index)));
            self.begin(Vec::from_iter((0..key_width).map(row)));
        }
    }

    /// Begins the log with a state's `rows`, and says whether they could be stored without clamping.
    fn begin(&mut self, rows: Vec<Vec<f32>>) -> bool {
        let shape = self.shape;
        let value_width = shape.kv_shape(self.entries.precision()).value_width;
        for _ in 0..shape.padding(self.positions) {
            self.entries.push(&vec![0.0; shape.key_width], &vec![0.0; value_width]);
        }
        rows.into_iter().enumerate().fold(true, |is_sound, (index, mut row)| {
            row.resize(value_width, 0.0);
            is_sound & self.push(&shape.unit(index), &row)
        })
    }

    /// Says whether it could be stored without clamping.
    fn push(&mut self, key: &[f32], value: &[f32]) -> bool {
        self.entries.push(key, value);
        [key, value].iter().all(|numbers| are_within(numbers, self.entries.precision().largest_cached()))
    }

    /// How much is left of each entry from the last fold on, after one more decay.
    fn weights(&self, kernels: Kernels, head: usize, log_decay: f32) -> Vec<f32> {
        let (DeltaShape { key_width, value_width, group }, end) = (self.shape, self.entries.positions());
        let start = self.shape.padding(self.positions);
        // CPUs disagree on the maximum of a NaN. The entry that has it is not sound.
        let mut sum = if log_decay.is_nan() { 0.0 } else { log_decay };
        let mut weights = vec![0.0; end - start];
        for (weight, entry) in weights.iter_mut().zip(start..end).rev() {
            *weight = sum;
            sum += self.entries.stored(entry, key_width + group * value_width + head);
        }
        kernels.exp(&mut weights);
        weights
    }

    fn read(&self, kernels: Kernels, head: usize, weights: &[f32], queries: [&[f32]; 2]) -> Vec<f32> {
        let (start, width) = (self.entries.positions() - weights.len(), self.shape.value_width);
        let dimensions = head * width..(head + 1) * width;
        kernels.attend_linearly(&self.entries, LinearAttention { queries, start, weights, dimensions })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_log_takes_no_more_memory_than_is_charged() {
        for key_width in [16, 48, 128] {
            let config = super::super::RecurrentConfig {
                key_heads: 1,
                key_width,
                value_width: 16,
                taps: 1,
                is_converted: false,
            };
            let (shape, charged) = (config.delta_shape(1), config.recurrence(1, 0, Precision::Half));
            let (mut log, zeros) = (DeltaLog::new(shape, Precision::Half), &vec![0.0; key_width]);
            for position in 1..=2 * KEPT as u32 {
                let step = DeltaStep {
                    query: zeros,
                    key: zeros,
                    values: &[0.0; 16],
                    log_decays: &[0.0],
                    shares: &[0.0],
                };
                log.step(Kernels::best(), step);
                let pages = log.earlier.iter().chain([&log.entries]).map(|it| it.positions().div_ceil(PAGE));
                let bytes = pages.sum::<usize>() * shape.page_bytes(Precision::Half)
                    + log.kept.len() * shape.kept_bytes(Precision::Half);
                assert!(bytes as u64 <= charged.session_bytes(position), "{key_width} at {position}");
            }
        }
    }

    #[test]
    fn the_log_is_the_recurrence_through_several_folds() {
        const SHAPE: DeltaShape = DeltaShape { key_width: 16, value_width: 3, group: 2 };
        let wave = |seed: usize, length| {
            Vec::from_iter((0..length).map(|i| libm::sinf((seed * 31 + i * i) as f32) / 4.0))
        };
        let (mut log, mut state) = (DeltaLog::new(SHAPE, Precision::Full), [[0.0f32; 16]; 6]);
        for position in 0..3 * FOLDED + 5 {
            let (query, key, values) =
                (wave(3 * position, 16), wave(3 * position + 1, 16), wave(3 * position + 2, 6));
            // The first head forgets little, and so needs its folds.
            let (log_decays, shares) = (&[-0.001, -0.3], &[0.02, 0.9]);
            let outputs = log.step(
                Kernels::best(),
                DeltaStep { query: &query, key: &key, values: &values, log_decays, shares },
            );
            for (index, column) in state.iter_mut().enumerate() {
                let read =
                    |column: &[f32; 16], by: &[f32]| column.iter().zip(by).map(|(a, b)| a * b).sum::<f32>();
                column.iter_mut().for_each(|number| *number *= log_decays[index / 3].exp());
                let update = shares[index / 3] * (values[index] - read(column, &key));
                column.iter_mut().zip(&key).for_each(|(number, key)| *number += key * update);
                assert!((outputs[index] - read(column, &query)).abs() < 1e-5, "at {position}");
            }
        }
    }
}
