//! One key for several positions, as in DeepSeek V4 and Qwen4: positions form pools of a fixed length, and each whole pool gets a *summary*.
//!
//! A summary is a weighted mean, number by number, with a softmax over the pool for its weights. The softmax runs from position to
//! position, so a pool that is under way is three numbers for each of the summary's, however long it is.

use super::affine::{Affine, Norm};
use super::trail::{Cuts, Trail};
use super::{Rope, Source, Tensor, add, check_sizes};
use crate::PAGE_POSITIONS;
use crate::finite::are_within;
use relay_kernels::{Kernels, KvCache, KvShape, MOST_ATTENDED};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct SummaryConfig {
    pub pool_positions: usize,
    pub width: usize,
    pub weighing: Weighing,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Weighing {
    Even,
    /// Each number has a logit, to which a bias for its place in the pool is added.
    Gated,
    /// The same, and each position also gives as many other numbers to the next pool's summary. Those come first.
    Overlapping,
}

/// The stems of a summariser's tensors: the matrix to its numbers, their norm, and if it is gated, the matrix to its logits and their biases.
pub type Stems = [&'static str; 4];

impl SummaryConfig {
    pub fn check(&self, rope: &Rope) -> Result<(), String> {
        if 2 * rope.frequencies.len() > self.width {
            return Err("its RoPE factors do not fit its summaries".into());
        }
        check_sizes(&[
            ("length of its pools", self.pool_positions, 1),
            ("width of a pool's summary", self.width, 16),
        ])
    }

    pub fn tensors(&self, [numbers, norm, logits, biases]: Stems, width: usize) -> Vec<Tensor> {
        let mut tensors =
            vec![Tensor::matrix(numbers, &[self.channels(), width]), Tensor::vector(norm, self.width)];
        if self.weighing != Weighing::Even {
            tensors.push(Tensor::matrix(logits, &[self.channels(), width]));
            tensors.push(Tensor::array(biases, &[self.pool_positions, self.channels()]));
        }
        tensors
    }

    /// The most bytes that a cache of summaries of this `shape` takes: for each position, and once.
    pub fn cache_bytes(&self, shape: KvShape) -> [usize; 2] {
        let (softmax, page) = (3 * self.channels() * size_of::<f32>(), PAGE_POSITIONS as usize);
        [
            shape.position_bytes().div_ceil(self.pool_positions) + softmax.div_ceil(page),
            page * shape.position_bytes() + Trail::most_recent(1, Cuts::All) * softmax,
        ]
    }

    fn channels(&self) -> usize {
        if self.weighing == Weighing::Overlapping { 2 * self.width } else { self.width }
    }
}

#[derive(Debug)]
pub struct Summariser {
    config: SummaryConfig,
    rope: Rope,
    /// To each channel's number, and then to each one's logit, if they have any.
    matrix: Affine,
    /// `[pool positions][channels]`
    biases: Vec<f32>,
    norm: Norm,
}

/// One session's summaries in one summariser.
#[derive(Clone, Debug)]
pub struct SummaryCache {
    pool_positions: usize,
    pub summaries: KvCache,
    /// After each position, `[greatest logit, sum of weights, weighted sum][channels]` of its pool so far.
    softmaxes: Trail,
}

impl SummaryCache {
    pub fn new(config: &SummaryConfig, shape: KvShape) -> SummaryCache {
        SummaryCache {
            pool_positions: config.pool_positions,
            summaries: KvCache::new(shape),
            softmaxes: Trail::default(),
        }
    }

    pub fn truncate(&mut self, positions: usize) {
        self.summaries.truncate(positions / self.pool_positions);
        self.softmaxes.truncate(positions);
    }

    /// How many pools are whole with the row at `position`.
    pub fn count_at(&self, position: usize) -> usize {
        (position + 1) / self.pool_positions
    }
}

impl Summariser {
    pub fn load(
        config: &SummaryConfig,
        stems: Stems,
        rope: Rope,
        width: usize,
        epsilon: f32,
        source: &dyn Source,
    ) -> Summariser {
        let ([numbers, norm, logits, biases], is_gated) = (stems, config.weighing != Weighing::Even);
        Summariser {
            config: *config,
            rope,
            matrix: Affine::load(source, &[numbers, logits][..1 + usize::from(is_gated)], width),
            biases: if is_gated { source.vector(biases) } else { Vec::new() },
            norm: Norm::load(source, norm, epsilon),
        }
    }

    /// What [`push`](Self::push) takes for each of `rows`.
    pub fn project(&self, kernels: Kernels, rows: &[f32]) -> Vec<Vec<f32>> {
        self.matrix
            .apply(kernels, rows, &mut Vec::new())
            .chunks_exact(self.matrix.outputs())
            .map(<[f32]>::to_vec)
            .collect()
    }

    /// Takes a session's next position. False if a number was not finite, or had to be clamped.
    pub fn push(&self, kernels: Kernels, cache: &mut SummaryCache, mut projected: Vec<f32>) -> bool {
        let (position, channels) = (cache.softmaxes.positions(), self.config.channels());
        let place = position % self.config.pool_positions;
        projected.resize(2 * channels, 0.0);
        add(&mut projected[channels..], self.biases.get(place * channels..).unwrap_or_default());
        let mut is_sound = are_within(&projected, MOST_ATTENDED);
        if !is_sound {
            projected.fill(0.0);
        }
        let mut softmax = self.softmax_before(cache);
        weigh(kernels, &mut softmax, &projected);
        if place + 1 == self.config.pool_positions {
            let summary = self.summary(kernels, &softmax, position - place);
            is_sound &= are_within(&summary, cache.summaries.precision().largest_cached());
            cache.summaries.push(&summary, &[]);
        }
        cache.softmaxes.push(softmax.into());
        cache.softmaxes.forget(1, Cuts::All);
        is_sound
    }

    /// The softmax that the next position joins.
    fn softmax_before(&self, cache: &SummaryCache) -> Vec<f32> {
        let (position, width, channels) =
            (cache.softmaxes.positions(), self.config.width, self.config.channels());
        let last = position.checked_sub(1).map(|last| cache.softmaxes.row(last));
        if let Some(last) = last.filter(|_| !position.is_multiple_of(self.config.pool_positions)) {
            return last.into();
        }
        let mut softmax = vec![0.0; 3 * channels];
        softmax[..channels].fill(-MOST_ATTENDED);
        // What the last pool gave to this one, if pools overlap.
        for (new, old) in
            softmax.chunks_exact_mut(channels).zip(last.unwrap_or_default().chunks_exact(channels))
        {
            new[width..].copy_from_slice(&old[..channels - width]);
        }
        softmax
    }

    /// Of a whole pool, turned as its `first` position is.
    fn summary(&self, kernels: Kernels, softmax: &[f32], first: usize) -> Vec<f32> {
        let (width, channels) = (self.config.width, self.config.channels());
        let [weights, sums] = [2, 3].map(|end| &softmax[end * channels - width..end * channels]);
        let (means, mut summary) =
            (Vec::from_iter(sums.iter().zip(weights).map(|(sum, weight)| sum / weight)), Vec::new());
        self.norm.apply(kernels, &means, &mut summary);
        self.rope.rotate(&Vec::from_iter(self.rope.turns(first)), &mut summary, width);
        summary
    }
}

/// Adds a position's `[numbers, logits][channels]` to a running softmax.
fn weigh(kernels: Kernels, softmax: &mut [f32], projected: &[f32]) {
    let (numbers, logits) = projected.split_at(projected.len() / 2);
    let (peaks, rest) = softmax.split_at_mut(numbers.len());
    let (weights, sums) = rest.split_at_mut(numbers.len());
    let mut powers = Vec::from_iter(peaks.iter_mut().zip(logits).map(|(peak, &logit)| {
        // `max` may take either of two zeros.
        let before = std::mem::replace(peak, if logit > *peak { logit } else { *peak });
        [before - *peak, logit - *peak]
    }));
    kernels.exp(powers.as_flattened_mut());
    for (((weight, sum), number), [decay, new]) in weights.iter_mut().zip(sums).zip(numbers).zip(powers) {
        (*weight, *sum) = (*weight * decay + new, *sum * decay + number * new);
    }
}
