//! Qwen3.5's recurrent part, in the place of attention: a short convolution over positions, and then the gated delta rule.

use super::affine::{Affine, Norm};
use super::delta_log::{DeltaLog, DeltaShape, DeltaStep};
use super::trail::{Cuts, Trail};
use super::{
    AttentionConfig, Config, Projection, RecurrentConfig, Source, finite_or_nan, sigmoid, sigmoids, softplus,
};
use crate::Lane;
use crate::finite::are_within;
use relay_kernels::{Kernels, LARGE_TASK, Precision, share_out};
use std::convert::Infallible;
use std::ops::Range;

#[derive(Debug)]
pub struct Recurrent {
    /// See [`RecurrentConfig::MATRICES`].
    channels: Affine,
    controls: Affine,
    output: Affine,
    rule: Rule,
}

/// All of a recurrent part but its matrices.
#[derive(Debug)]
pub struct Rule {
    config: RecurrentConfig,
    heads: usize,
    width: usize,
    /// `[taps][channels]`, the oldest position's first.
    taps: Vec<Vec<f32>>,
    /// For each value head: its log decay in a step of 1, and what is added to its step.
    rates: Vec<f32>,
    step_biases: Vec<f32>,
    /// They scale a query to the attention's scale, and a key to a length of 1.
    unit_norms: [Norm; 2],
    output_norm: Norm,
    /// Otherwise the gates pass a SiLU.
    has_sigmoid_gates: bool,
}

/// A session's state in a recurrent part.
#[derive(Clone, Debug)]
pub struct RecurrentCache {
    precision: Precision,
    /// The rounded inputs. The convolution needs them, and they are narrower than its channels.
    inputs: Trail,
    /// `[taps - 1][channels]`: the latest positions' channels, which follow from `inputs`. Empty after a cut.
    recent: Vec<f32>,
    /// For each key head.
    logs: Vec<DeltaLog>,
}

impl RecurrentCache {
    pub fn positions(&self) -> usize {
        self.inputs.positions()
    }

    /// `positions` is fewer than it holds, and one that [`Cache::truncate`](crate::Cache::truncate) allows.
    pub fn truncate(&mut self, positions: usize) {
        self.inputs.truncate(positions);
        self.recent.clear();
        self.logs.iter_mut().for_each(|log| log.truncate(positions));
    }
}

/// One key head's work on one lane's rows.
struct Task<'a> {
    log: &'a mut DeltaLog,
    key_head: usize,
    /// In the pass.
    rows: Range<usize>,
    /// `[taps - 1 + rows][channels]`
    window: &'a [f32],
    /// `[rows][group][value width]`
    outputs: Vec<f32>,
}

impl Recurrent {
    pub fn load(
        config: &RecurrentConfig,
        attention: &AttentionConfig,
        model: &Config,
        source: &dyn Source,
    ) -> Recurrent {
        let [channels, controls, output] = RecurrentConfig::MATRICES;
        Recurrent {
            channels: Affine::load(source, channels, model.width),
            controls: Affine::load(source, controls, model.width),
            rule: Rule::load(config, attention, model, source),
            output: Affine::load(source, output, attention.heads * config.value_width),
        }
    }

    pub fn new_cache(&self, precision: Precision) -> RecurrentCache {
        self.rule.new_cache(precision)
    }

    /// From `[rows][width]` to the same shape, at the start of `product`. Each row goes on from the state of the lane that
    /// `row_lanes` names for it.
    pub fn apply<'a>(
        &self,
        kernels: Kernels,
        rows: &[f32],
        lanes: &mut [Lane<'_>],
        row_lanes: &[usize],
        product: &'a mut Vec<f32>,
    ) -> &'a mut [f32] {
        // A lane's rows follow each other.
        let rows_of =
            |lane| row_lanes.partition_point(|&it| it < lane)..row_lanes.partition_point(|&it| it <= lane);
        let runs = lanes.iter_mut().enumerate().map(|(lane, it)| (rows_of(lane), it.cache.recurrent()));
        let mut runs = Vec::from_iter(runs.filter(|(rows, _)| !rows.is_empty()));
        let to_channels = |inputs: &[f32]| {
            let mut channels = Vec::new();
            self.channels.apply(kernels, inputs, &mut channels);
            Ok::<_, Infallible>(channels)
        };
        let controls = self.controls.apply(kernels, rows, product);
        let Ok(gated) = self.rule.advance(kernels, rows, &mut runs, controls, to_channels);
        self.output.apply(kernels, &gated, product)
    }
}

impl Rule {
    pub fn load(
        config: &RecurrentConfig,
        attention: &AttentionConfig,
        model: &Config,
        source: &dyn Source,
    ) -> Rule {
        /// Added to the square of a query's or a key's length.
        const EPSILON: f32 = 1e-6;
        let (heads, width, key_width) = (attention.heads, model.width, config.key_width as f32);
        let (taps, rates) = (source.vector("ssm_conv1d"), source.vector("ssm_a").into_iter());
        let unit_norm =
            |length: f32| Norm::new(vec![length / key_width.sqrt(); config.key_width], EPSILON / key_width);
        Rule {
            config: *config,
            heads,
            width,
            taps: (0..config.taps)
                .map(|tap| taps[tap..].iter().step_by(config.taps).copied().collect())
                .collect(),
            rates: rates
                .map(|rate| if config.is_converted { rate } else { -libm::expf(finite_or_nan(rate)) })
                .collect(),
            step_biases: source.bias("ssm_dt"),
            unit_norms: [attention.scale, 1.0].map(unit_norm),
            output_norm: Norm::load(source, "ssm_norm", model.norm_epsilon),
            has_sigmoid_gates: matches!(attention.projection, Projection::SigmoidRecurrent(_)),
        }
    }

    pub fn new_cache(&self, precision: Precision) -> RecurrentCache {
        RecurrentCache {
            precision,
            inputs: Trail::default(),
            recent: Vec::new(),
            logs: vec![DeltaLog::new(self.config.delta_shape(self.heads), precision); self.config.key_heads],
        }
    }

    /// From `[rows][width]` and their `controls` to the inputs of the last matrix. Each run of rows goes on from its cache, and
    /// `to_channels` multiplies by the first matrix.
    pub fn advance<E>(
        &self,
        kernels: Kernels,
        rows: &[f32],
        runs: &mut [(Range<usize>, &mut RecurrentCache)],
        controls: &[f32],
        to_channels: impl FnOnce(&[f32]) -> Result<Vec<f32>, E>,
    ) -> Result<Vec<f32>, E> {
        let windows = self.append(rows, runs, to_channels)?;
        let mut tasks = Vec::new();
        for ((rows, cache), window) in runs.iter_mut().zip(&windows) {
            let task =
                |(key_head, log)| Task { log, key_head, rows: rows.clone(), window, outputs: Vec::new() };
            tasks.extend(cache.logs.iter_mut().enumerate().map(task));
        }
        share_out(&mut tasks, LARGE_TASK, |_, tasks| {
            tasks.iter_mut().for_each(|task| self.run(kernels, task, controls))
        });

        let DeltaShape { value_width, group, .. } = self.config.delta_shape(self.heads);
        let mut gated = vec![0.0; rows.len() / self.width * self.heads * value_width];
        for Task { key_head, rows, outputs, .. } in tasks {
            for (index, output) in outputs.chunks_exact(value_width).enumerate() {
                let place =
                    (rows.start + index / group) * self.heads + self.value_head(key_head, index % group);
                gated[place * value_width..][..value_width].copy_from_slice(output);
            }
        }
        // The cache clamps what it cannot hold. Such a row's result is wrong, and must show it.
        let largest = runs[0].1.precision.largest_cached();
        for (row, gated) in
            rows.chunks_exact(self.width).zip(gated.chunks_exact_mut(self.heads * value_width))
        {
            if !are_within(row, largest) {
                gated.fill(f32::NAN);
            }
        }
        Ok(gated)
    }

    /// Caches each run's `rows`, and gives their channels after those of the positions just before. Channels are made of
    /// the inputs as they were stored, so that they come out the same after a cut.
    fn append<E>(
        &self,
        rows: &[f32],
        runs: &mut [(Range<usize>, &mut RecurrentCache)],
        to_channels: impl FnOnce(&[f32]) -> Result<Vec<f32>, E>,
    ) -> Result<Vec<Vec<f32>>, E> {
        let (width, channels, before) = (self.width, self.config.channels(self.heads), self.config.taps - 1);
        let (mut inputs, mut counts) = (Vec::new(), Vec::new());
        for (run, cache) in runs.iter_mut() {
            let start = cache.positions().saturating_sub(if cache.recent.is_empty() { before } else { 0 });
            for row in rows[run.start * width..run.end * width].chunks_exact(width) {
                let rounded = row.iter().map(|&float| cache.precision.as_cached(float)).collect();
                cache.inputs.push(rounded);
            }
            (start..cache.positions())
                .for_each(|position| inputs.extend_from_slice(cache.inputs.row(position)));
            counts.push(cache.positions() - start);
            cache.inputs.forget(before, Cuts::Recurrent);
        }
        let all = to_channels(&inputs)?;
        let mut rest = &all[..];
        let window = |((run, cache), count): (&mut (Range<usize>, &mut RecurrentCache), usize)| {
            // Zeros come before the first position.
            let mut window = std::mem::take(&mut cache.recent);
            window.resize((before + run.len() - count) * channels, 0.0);
            window.extend(rest.split_off(..count * channels).expect("each input has its channels"));
            cache.recent = window[run.len() * channels..].into();
            window
        };
        Ok(runs.iter_mut().zip(counts).map(window).collect())
    }

    fn run(&self, kernels: Kernels, task: &mut Task<'_>, controls: &[f32]) {
        let (RecurrentConfig { key_heads, key_width, value_width, .. }, key_head) =
            (self.config, task.key_head);
        let heads =
            Vec::from_iter((0..self.heads / key_heads).map(|member| self.value_head(key_head, member)));
        let of_keys = [key_head, key_heads + key_head].map(|head| head * key_width..(head + 1) * key_width);
        let of_value = |head: &usize| {
            let start = 2 * key_heads * key_width + head * value_width;
            start..start + value_width
        };
        let channels = Vec::from_iter(of_keys.into_iter().chain(heads.iter().map(of_value)));
        let [query, key, normed] = &mut <[Vec<f32>; 3]>::default();
        for (index, controls) in controls
            .chunks_exact(self.heads * (value_width + 2))
            .skip(task.rows.start)
            .take(task.rows.len())
            .enumerate()
        {
            let convolved =
                self.convolve(kernels, &task.window[index * self.config.channels(self.heads)..], &channels);
            let (gates, rest) = controls.split_at(self.heads * value_width);
            let log_decay =
                |&head: &usize| self.rates[head] * softplus(rest[self.heads + head] + self.step_biases[head]);
            let step = DeltaStep {
                query: self.unit_norms[0].apply(kernels, &convolved[..key_width], query),
                key: self.unit_norms[1].apply(kernels, &convolved[key_width..2 * key_width], key),
                values: &convolved[2 * key_width..],
                log_decays: &Vec::from_iter(heads.iter().map(log_decay)),
                shares: &Vec::from_iter(heads.iter().map(|&head| sigmoid(rest[head]))),
            };
            let read = task.log.step(kernels, step);
            let gates = heads.iter().flat_map(|head| &gates[head * value_width..][..value_width]);
            let pairs = Vec::from_iter(gates.chain(self.output_norm.apply(kernels, &read, normed)).copied());
            if self.has_sigmoid_gates {
                let (gates, values) = pairs.split_at(read.len());
                task.outputs
                    .extend(sigmoids(kernels, gates).iter().zip(values).map(|(gate, value)| gate * value));
            } else {
                task.outputs.extend(swiglu(kernels, &pairs));
            }
        }
    }

    /// These `channels` of the position with which the first rows of `window` end, one range after another. Each is summed
    /// from the oldest position on, and passes a SiLU.
    fn convolve(&self, kernels: Kernels, window: &[f32], channels: &[Range<usize>]) -> Vec<f32> {
        let mut sums = Vec::new();
        for range in channels {
            let start = sums.len();
            sums.resize(start + range.len(), 0.0);
            for (taps, row) in self.taps.iter().zip(window.chunks_exact(self.config.channels(self.heads))) {
                let terms = taps[range.clone()].iter().zip(&row[range.clone()]);
                sums[start..].iter_mut().zip(terms).for_each(|(sum, (tap, value))| *sum += tap * value);
            }
        }
        sums.resize(2 * sums.len(), 1.0);
        swiglu(kernels, &sums)
    }

    /// One of the value heads that share a key head.
    fn value_head(&self, key_head: usize, member: usize) -> usize {
        let RecurrentConfig { key_heads, is_converted, .. } = self.config;
        if is_converted {
            member * key_heads + key_head
        } else {
            key_head * (self.heads / key_heads) + member
        }
    }
}

/// The SiLU of the first half of `pairs`, times the second.
fn swiglu(kernels: Kernels, pairs: &[f32]) -> Vec<f32> {
    let mut outputs = vec![0.0; pairs.len() / 2];
    kernels.swiglu(outputs.len(), pairs, &mut outputs);
    outputs
}
