//! Qwen4's memory of n-grams. Before one block, each row's last few tokens are hashed to rows of a huge table, and what those say is added
//! to each residual stream as far as it agrees with that stream.

use super::affine::Affine;
use super::streams::StreamNorm;
use super::trail::{Cuts, Trail};
use super::{Lookup, Source, Tensor, add, check_sizes, sigmoid, sigmoids};
use crate::{Lane, ModelError, Recurrence};
use relay_kernels::Kernels;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NgramConfig {
    /// The block that begins with it. It is a recurrent one.
    pub block: u16,
    /// What the row's token and each earlier one of the longest n-gram are multiplied by, for the hash.
    pub multipliers: Vec<i64>,
    /// How many rows of the table each head has. The pairs' heads come first, and each longer n-gram has as many.
    pub head_rows: Vec<u32>,
    pub head_width: usize,
    /// The convolution takes so many positions, each the longest n-gram's length after the last.
    pub taps: usize,
    /// An n-gram has this token in the place of all that came before one, or before the first position.
    pub end_token: u32,
}

const NORMS: [&str; 3] = ["ple_key_norm", "ple_query_norm", "ple_conv_norm"];

impl NgramConfig {
    pub fn check(&self) -> Result<(), String> {
        /// Real models have 3, 16 and 4. The convolution must not reach across a whole page.
        const LONGEST: usize = 8;
        const MOST_HEADS: usize = 256;
        const MOST_TAPS: usize = 8;
        let (longest, heads) = (self.multipliers.len(), self.head_rows.len());
        if !(2..=LONGEST).contains(&longest) || heads > MOST_HEADS || !(1..=MOST_TAPS).contains(&self.taps) {
            return Err(format!(
                "it has n-grams of up to {longest} tokens, with {heads} heads and {} taps",
                self.taps
            ));
        }
        if self.head_rows.contains(&0) {
            return Err("one of its n-grams' heads has no rows".into());
        }
        check_sizes(&[
            ("number of n-gram heads", heads, longest - 1),
            ("width of all n-gram heads", heads.saturating_mul(self.head_width), 32),
        ])
    }

    pub fn tensors(&self, streams: usize, width: usize) -> Vec<Tensor> {
        let (rows, found) =
            (self.head_rows.iter().map(|&rows| rows as usize).sum(), self.head_rows.len() * self.head_width);
        let mut tensors = vec![
            Tensor::matrix("ple_key", &[streams * width, found]),
            Tensor::matrix("ple_value", &[width, found]),
            Tensor::array("ple_conv1d", &[streams * width, self.taps]),
        ];
        tensors.extend(NORMS.map(|stem| Tensor::vector(stem, streams * width)));
        // No quantisation has shorter rows.
        let is_matrix = self.head_width.is_multiple_of(32);
        tensors.push(Tensor { is_matrix, ..Tensor::matrix(Tensor::LOOKED_UP, &[rows, self.head_width]) });
        tensors
    }

    /// The memory of its block's cache, which is otherwise `recurrence`.
    pub fn add_to(&self, recurrence: Recurrence, streams: usize, width: usize) -> Recurrence {
        let bytes = |rows: usize| (rows * (1 + streams + width) * size_of::<f32>()) as u64;
        Recurrence {
            window: recurrence.window + bytes(Trail::most_recent(self.reach(), Cuts::Recurrent)),
            kept: recurrence.kept + bytes(self.reach()),
            ..recurrence
        }
    }

    /// How many positions before its own a row looks.
    fn reach(&self) -> usize {
        ((self.taps - 1) * self.multipliers.len()).max(self.multipliers.len() - 1)
    }

    /// Each head's row of the table, for a `token` after the `earlier` ones, the latest first.
    fn table_rows(&self, token: u32, earlier: impl Iterator<Item = u32>) -> Vec<usize> {
        let earlier =
            earlier.take_while(|&token| token != self.end_token).chain(std::iter::repeat(self.end_token));
        let (mut hash, mut start, mut rows) = (self.multipliers[0].wrapping_mul(token.into()), 0, Vec::new());
        let heads = self.head_rows.chunks_exact(self.head_rows.len() / (self.multipliers.len() - 1));
        for ((multiplier, token), heads) in self.multipliers[1..].iter().zip(earlier).zip(heads) {
            hash ^= multiplier.wrapping_mul(token.into());
            for &count in heads {
                rows.push(start + hash.rem_euclid(count.into()) as usize);
                start += count as usize;
            }
        }
        rows
    }
}

#[derive(Debug)]
pub struct Ngrams {
    config: NgramConfig,
    streams: usize,
    width: usize,
    table: Box<dyn Lookup>,
    /// To a key for each stream, and one value.
    keys: Affine,
    value: Affine,
    /// Of the keys, of the streams that they are compared with, and of what is convolved.
    norms: [StreamNorm; 3],
    /// `[taps][streams][width]`, the latest position's first.
    taps: Vec<Vec<f32>>,
}

impl Ngrams {
    pub fn load(
        config: &NgramConfig,
        streams: usize,
        width: usize,
        epsilon: f32,
        source: &dyn Source,
    ) -> Ngrams {
        let (found, taps) = (config.head_rows.len() * config.head_width, source.vector("ple_conv1d"));
        Ngrams {
            config: config.clone(),
            streams,
            width,
            keys: Affine::load(source, &["ple_key"], found),
            value: Affine::load(source, &["ple_value"], found),
            norms: NORMS.map(|stem| StreamNorm::load(source, stem, width, epsilon)),
            taps: (0..config.taps)
                .rev()
                .map(|tap| taps[tap..].iter().step_by(config.taps).copied().collect())
                .collect(),
            table: source.lookup(),
        }
    }

    /// Fails once a row of the table could not be read.
    pub fn check(&self) -> Result<(), ModelError> {
        self.table.check()
    }

    /// Adds to `rows[rows][streams][width]`. Each lane's trail gets a position's token, its gate for each stream, and its value.
    pub fn apply(
        &self,
        kernels: Kernels,
        rows: &mut [f32],
        tokens: &[usize],
        lanes: &mut [Lane<'_>],
        row_lanes: &[usize],
    ) {
        let (all, found) = (self.streams * self.width, self.look_up(tokens, lanes, row_lanes));
        let [keys, values] = &mut <[Vec<f32>; 2]>::default();
        let keys = self.norms[0].apply(kernels, self.keys.apply(kernels, &found, keys));
        let (queries, values) =
            (self.norms[1].apply(kernels, rows), self.value.apply(kernels, &found, values));
        let pairs = keys.chunks_exact(self.width).zip(queries.chunks_exact(self.width));
        let gates = Vec::from_iter(pairs.map(|(key, query)| gate(key, query)));
        let own = gates.chunks_exact(self.streams).zip(values.chunks_exact(self.width));
        for (((row, (gates, value)), &token), &lane) in
            rows.chunks_exact_mut(all).zip(own).zip(tokens).zip(row_lanes)
        {
            let trail = lanes[lane].cache.ngrams();
            trail.push([&[token as f32], gates, value].concat().into());
            add(row, &self.update(kernels, trail));
            trail.forget(self.config.reach(), Cuts::Recurrent);
        }
    }

    /// `[rows][heads][head width]`
    fn look_up(&self, tokens: &[usize], lanes: &mut [Lane<'_>], row_lanes: &[usize]) -> Vec<f32> {
        let mut rows = Vec::new();
        for (row, (&token, &lane)) in tokens.iter().zip(row_lanes).enumerate() {
            // A lane's rows follow each other, and none of them is in its trail yet.
            let in_pass = (0..row)
                .rev()
                .take_while(|&other| row_lanes[other] == lane)
                .map(|other| tokens[other] as u32);
            let trail = &*lanes[lane].cache.ngrams();
            let before = (0..trail.positions()).rev().map(|position| trail.row(position)[0] as u32);
            rows.extend(self.config.table_rows(token as u32, in_pass.chain(before)));
        }
        self.table.rows(&rows)
    }

    /// For the trail's last position: its gated value, and the SiLU of a convolution over such values, summed from the latest on.
    fn update(&self, kernels: Kernels, trail: &Trail) -> Vec<f32> {
        let gated = |position: usize| {
            let (gates, value) = trail.row(position)[1..].split_at(self.streams);
            Vec::from_iter(gates.iter().flat_map(|gate| value.iter().map(move |number| gate * number)))
        };
        let (mut update, mut sums) = (gated(trail.positions() - 1), vec![0.0; self.streams * self.width]);
        for (taps, position) in
            self.taps.iter().zip((0..trail.positions()).rev().step_by(self.config.multipliers.len()))
        {
            let terms = self.norms[2].apply(kernels, &gated(position));
            sums.iter_mut().zip(taps.iter().zip(terms)).for_each(|(sum, (tap, term))| *sum += tap * term);
        }
        let activated = sums.iter().zip(sigmoids(kernels, &sums)).map(|(sum, gate)| sum * gate);
        update.iter_mut().zip(activated).for_each(|(update, term)| *update += term);
        update
    }
}

/// The sigmoid of the signed root of how well the two agree.
fn gate(key: &[f32], query: &[f32]) -> f32 {
    const LEAST: f32 = 1e-6;
    let agreement =
        key.iter().zip(query).map(|(key, query)| key * query).sum::<f32>() / (key.len() as f32).sqrt();
    sigmoid(if agreement == 0.0 { 0.0 } else { agreement.abs().max(LEAST).sqrt() * agreement.signum() })
}
