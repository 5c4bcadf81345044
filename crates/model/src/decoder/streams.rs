//! Several residual streams. Attention and the network each read one mixture of them, and write to each with a weight of its own.
//!
//! The first block makes them of copies of its input, and the last merges them as a part would read them.

use super::affine::{Affine, Norm};
use super::{NgramConfig, Source, Tensor, check_sizes, finite_or_nan, first, sigmoid, sigmoids};
use relay_kernels::Kernels;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StreamsConfig {
    pub count: usize,
    pub mixing: Mixing,
    pub ngrams: Option<NgramConfig>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Mixing {
    /// As in Qwen4. Each number of each normed stream has a gate, from a bottleneck of this width. No other norm follows.
    Gated { rank: usize },
    /// As in DeepSeek V4. Each stream has one weight, and a write also mixes the streams with each other, by a matrix whose
    /// columns and rows are scaled to a sum of 1 so many times.
    Sinkhorn { rounds: usize, epsilon: f32 },
}

/// Where a block reads its streams.
#[derive(Clone, Copy, PartialEq)]
pub enum Place {
    Attention,
    Network,
    /// After the last block. Nothing is written here.
    Output,
}

impl Place {
    fn stems<const N: usize>(self, endings: [&str; N]) -> [String; N] {
        let start = match self {
            Place::Attention => "hc_attn",
            Place::Network => "hc_ffn",
            Place::Output => "output_hc",
        };
        endings.map(|ending| format!("{start}_{ending}"))
    }
}

const GATED: [&str; 4] = ["norm", "up", "down", "inject"];
const SINKHORN: [&str; 3] = ["fn", "base", "scale"];

impl StreamsConfig {
    pub fn check(&self, width: usize) -> Result<(), String> {
        /// A write's work grows with the square of their number, and with the rounds. Real models have 4 and 20.
        const MOST_STREAMS: usize = 16;
        const MOST_ROUNDS: usize = 100;
        if !(2..=MOST_STREAMS).contains(&self.count) {
            return Err(format!("it has {} residual streams", self.count));
        }
        check_sizes(&[("width of all residual streams", self.count * width, 32)])?;
        match self.mixing {
            Mixing::Gated { rank } => check_sizes(&[("rank of its streams' gates", rank, 32)]),
            Mixing::Sinkhorn { rounds: 1..=MOST_ROUNDS, .. } => Ok(()),
            Mixing::Sinkhorn { rounds, .. } => {
                Err(format!("it mixes its residual streams in {rounds} rounds"))
            }
        }
    }

    pub fn tensors(&self, place: Place, width: usize) -> Vec<Tensor> {
        let (count, all, writes) = (self.count, self.count * width, place != Place::Output);
        match self.mixing {
            Mixing::Gated { rank } => {
                let [norm, up, down, inject] = place.stems(GATED);
                let tensors = [
                    Tensor::vector(&norm, all),
                    Tensor::matrix(&up, &[all, rank]),
                    Tensor::matrix(&down, &[rank, all]),
                ];
                tensors.into_iter().chain(writes.then(|| Tensor::matrix(&inject, &[count, all]))).collect()
            }
            Mixing::Sinkhorn { .. } => {
                let [matrix, biases, scales] = place.stems(SINKHORN);
                let (logits, kinds) = if writes { ((2 + count) * count, 3) } else { (count, 1) };
                vec![
                    Tensor::matrix(&matrix, &[logits, all]),
                    Tensor::vector(&biases, logits),
                    Tensor::vector(&scales, kinds),
                ]
            }
        }
    }
}

/// An RMSNorm of each stream by itself, with weights of its own.
#[derive(Debug)]
pub struct StreamNorm {
    unit: Norm,
    weights: Vec<f32>,
}

impl StreamNorm {
    pub fn load(source: &dyn Source, stem: &str, width: usize, epsilon: f32) -> StreamNorm {
        StreamNorm { unit: Norm::weightless(width, epsilon), weights: source.vector(stem) }
    }

    /// For `[rows][streams][width]`.
    pub fn apply(&self, kernels: Kernels, rows: &[f32]) -> Vec<f32> {
        let mut normed = Vec::new();
        self.unit.apply(kernels, rows, &mut normed);
        for row in normed.chunks_exact_mut(self.weights.len()) {
            row.iter_mut().zip(&self.weights).for_each(|(value, weight)| *value *= weight);
        }
        normed
    }
}

/// The weights of one [`Place`].
#[derive(Debug)]
pub struct Junction {
    streams: usize,
    width: usize,
    kind: Kind,
}

#[derive(Debug)]
enum Kind {
    /// `down` gives the bottleneck, and then a logit for each stream that is written to.
    Gated { norm: StreamNorm, down: Affine, up: Affine, rank: usize },
    /// `logits` are for reading each stream, then for writing to each, and then for each pair.
    Sinkhorn { norm: Norm, logits: Affine, scales: Vec<f32>, biases: Vec<f32>, rounds: usize, epsilon: f32 },
}

/// How the write that follows a read treats each row's streams.
#[derive(Default)]
pub struct Writing {
    /// `[rows][streams]`: the update's weight.
    shares: Vec<f32>,
    /// `[rows][from][to]`, or empty if each stream stays itself.
    mixtures: Vec<f32>,
}

impl Junction {
    pub fn load(
        config: &StreamsConfig,
        place: Place,
        width: usize,
        epsilon: f32,
        source: &dyn Source,
    ) -> Junction {
        let (streams, all) = (config.count, config.count * width);
        let kind = match config.mixing {
            Mixing::Gated { rank } => {
                let [norm, up, down, inject] = place.stems(GATED);
                Kind::Gated {
                    norm: StreamNorm::load(source, &norm, width, epsilon),
                    down: Affine::load(
                        source,
                        &[down.as_str(), &inject][..1 + usize::from(place != Place::Output)],
                        all,
                    ),
                    up: Affine::load(source, &[&up], rank),
                    rank,
                }
            }
            Mixing::Sinkhorn { rounds, epsilon: least } => {
                let [matrix, biases, scales] = place.stems(SINKHORN);
                let scales = source.vector(&scales).into_iter().zip([streams, streams, streams * streams]);
                Kind::Sinkhorn {
                    norm: Norm::weightless(all, epsilon),
                    logits: Affine::load(source, &[&matrix], all),
                    scales: scales.flat_map(|(scale, count)| std::iter::repeat_n(scale, count)).collect(),
                    biases: source.vector(&biases),
                    rounds,
                    epsilon: least,
                }
            }
        };
        Junction { streams, width, kind }
    }

    /// From `[rows][streams][width]` to `[rows][width]`, at the start of `buffer`. Each sum runs over the streams in order.
    pub fn read<'a>(
        &self,
        kernels: Kernels,
        rows: &[f32],
        writing: &mut Writing,
        buffer: &'a mut Vec<f32>,
    ) -> &'a [f32] {
        let (streams, width) = (self.streams, self.width);
        let (read, [normed, logits]) = (first(buffer, rows.len() / streams), &mut <[Vec<f32>; 2]>::default());
        read.fill(0.0);
        writing.shares.clear();
        writing.mixtures.clear();
        match &self.kind {
            Kind::Gated { norm, down, up, rank } => {
                let (normed, mut inner) = (norm.apply(kernels, rows), Vec::new());
                for row in down.apply(kernels, &normed, logits).chunks_exact(down.outputs()) {
                    let mut row = row.iter().map(|logit| logit / streams as f32);
                    inner.extend(row.by_ref().take(*rank).map(|logit| logit * sigmoid(logit)));
                    writing.shares.extend(row.map(|logit| 2.0 * sigmoid(logit)));
                }
                let gates = sigmoids(kernels, up.apply(kernels, &inner, logits));
                for (index, (gates, stream)) in
                    gates.chunks_exact(width).zip(normed.chunks_exact(width)).enumerate()
                {
                    let terms = gates.iter().zip(stream).map(|(gate, value)| gate * value / streams as f32);
                    read[index / streams * width..]
                        .iter_mut()
                        .zip(terms)
                        .for_each(|(sum, term)| *sum += term);
                }
            }
            Kind::Sinkhorn { norm, logits: matrix, scales, biases, rounds, epsilon } => {
                let logits = matrix
                    .apply(kernels, norm.apply(kernels, rows, normed), logits)
                    .chunks_exact(matrix.outputs());
                for ((logits, row), read) in
                    logits.zip(rows.chunks_exact(streams * width)).zip(read.chunks_exact_mut(width))
                {
                    let mut logits = logits
                        .iter()
                        .zip(scales)
                        .zip(biases)
                        .map(|((logit, scale), bias)| logit * scale + bias);
                    for (stream, logit) in row.chunks_exact(width).zip(logits.by_ref()) {
                        add_scaled(read, sigmoid(logit) + epsilon, stream);
                    }
                    writing.shares.extend(logits.by_ref().take(streams).map(|logit| 2.0 * sigmoid(logit)));
                    writing.mixtures.extend(balanced(logits.collect(), streams, *rounds, *epsilon));
                }
            }
        }
        read
    }

    /// Adds `updates[rows][width]` to the `rows` that were last [read](Self::read).
    pub fn write(&self, updates: &[f32], writing: &Writing, rows: &mut [f32]) {
        let (streams, width) = (self.streams, self.width);
        for (row, mixture) in
            rows.chunks_exact_mut(streams * width).zip(writing.mixtures.chunks_exact(streams * streams))
        {
            let before = row.to_vec();
            row.fill(0.0);
            for (from, weights) in before.chunks_exact(width).zip(mixture.chunks_exact(streams)) {
                row.chunks_exact_mut(width)
                    .zip(weights)
                    .for_each(|(to, &weight)| add_scaled(to, weight, from));
            }
        }
        for (index, (stream, &share)) in rows.chunks_exact_mut(width).zip(&writing.shares).enumerate() {
            add_scaled(stream, share, &updates[index / streams * width..]);
        }
    }
}

fn add_scaled(sums: &mut [f32], weight: f32, terms: &[f32]) {
    sums.iter_mut().zip(terms).for_each(|(sum, term)| *sum += weight * term);
}

/// A square matrix of logits, or none, with a softmax over each row, and then with its columns and its rows scaled in turn.
fn balanced(mut matrix: Vec<f32>, side: usize, rounds: usize, epsilon: f32) -> Vec<f32> {
    for row in matrix.chunks_exact_mut(side) {
        let peak = row.iter().copied().fold(f32::MIN, f32::max);
        row.iter_mut().for_each(|logit| *logit = libm::expf(finite_or_nan(*logit) - peak));
        let sum: f32 = row.iter().sum();
        row.iter_mut().for_each(|power| *power = *power / sum + epsilon);
    }
    // Columns come first and last.
    for (apart, step) in [(1, side), (side, 1)].into_iter().cycle().take(2 * rounds - 1) {
        for start in (0..matrix.len() / side).map(|line| line * apart) {
            let divisor = matrix[start..].iter().step_by(step).take(side).sum::<f32>() + epsilon;
            matrix[start..].iter_mut().step_by(step).take(side).for_each(|weight| *weight /= divisor);
        }
    }
    matrix
}
