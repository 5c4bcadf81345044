//! The state of the gated delta rule for one key head, kept as a log that only grows, so that it can be cut back anywhere.
//!
//! Each value head's state is a matrix `S`. At each position it decays, and then gains `key ⊗ update`, where the update is
//! a share of `value - S·key`. So `S` is a sum over positions, and reading it is linear attention over their keys and updates.
//! Every [`FOLDED`] positions that sum is *folded*: the rows of `S` are logged, each under a unit key, and reads start there.
//! [Why](../../../../journal/recurrent-state.md).

use super::finite_or_nan;
use crate::finite::are_within;
use relay_kernels::{Kernels, KvCache, KvShape, LinearAttention, Precision};

/// A fold takes the room of 128 positions in Qwen3.5, and a read passes over the last fold and all since.
const FOLDED: usize = 256;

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
    /// An entry's value is each value head's update, and then each one's log decay.
    entries: KvCache,
}

impl DeltaShape {
    /// The memory that one position takes, with its share of a fold. A fold comes only after its positions.
    pub fn position_bytes(self, precision: Precision) -> usize {
        (self.kv_shape(precision).position_bytes() * self.entries_of(FOLDED)).div_ceil(FOLDED)
    }

    fn kv_shape(self, precision: Precision) -> KvShape {
        let value_width = self.group * (self.value_width + 1);
        KvShape { key_width: self.key_width, value_width, value_is_in_key: false, precision }
    }

    /// How many entries a log of so many positions has.
    fn entries_of(self, positions: usize) -> usize {
        positions + positions / FOLDED * self.key_width
    }
}

impl DeltaLog {
    pub fn new(shape: DeltaShape, precision: Precision) -> DeltaLog {
        DeltaLog { shape, entries: KvCache::new(shape.kv_shape(precision)) }
    }

    pub fn truncate(&mut self, positions: usize) {
        self.entries.truncate(self.shape.entries_of(positions));
    }

    /// Takes the next position, and gives `S·query` for each value head. That is NaN if a number could not be logged.
    pub fn step(&mut self, kernels: Kernels, step: DeltaStep<'_>) -> Vec<f32> {
        let DeltaShape { key_width, value_width, .. } = self.shape;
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
        if self.entries.positions() % (FOLDED + key_width) == FOLDED {
            is_sound &= self.fold(kernels);
        }
        if !is_sound {
            outputs.fill(f32::NAN);
        }
        outputs
    }

    /// Row `i` of a state is what the unit query `i` reads.
    fn fold(&mut self, kernels: Kernels) -> bool {
        let DeltaShape { key_width, value_width, group } = self.shape;
        let unit = |index| Vec::from_iter((0..key_width).map(|other| f32::from(other == index)));
        let units = Vec::from_iter((0..key_width).map(unit));
        let mut rows = vec![vec![0.0; group * (value_width + 1)]; key_width];
        for head in 0..group {
            let weights = self.weights(kernels, head, 0.0);
            for (rows, [first, second]) in rows.chunks_exact_mut(2).zip(units.as_chunks().0) {
                let read = self.read(kernels, head, &weights, [first, second]);
                for (row, read) in rows.iter_mut().zip(read.chunks_exact(value_width)) {
                    row[head * value_width..][..value_width].copy_from_slice(read);
                }
            }
        }
        units.iter().zip(&rows).fold(true, |is_sound, (unit, row)| is_sound & self.push(unit, row))
    }

    /// Says whether it could be stored without clamping.
    fn push(&mut self, key: &[f32], value: &[f32]) -> bool {
        self.entries.push(key, value);
        [key, value].iter().all(|numbers| are_within(numbers, self.entries.precision().largest_cached()))
    }

    /// How much is left of each entry from the last whole fold on, after one more decay.
    fn weights(&self, kernels: Kernels, head: usize, log_decay: f32) -> Vec<f32> {
        let (DeltaShape { key_width, value_width, group }, end) = (self.shape, self.entries.positions());
        let start = (end / (FOLDED + key_width) * (FOLDED + key_width)).saturating_sub(key_width);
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
