//! One decoder layer: attention, then a gated feed-forward, each added to the residual stream.

use super::{Config, Rope, Source};
use crate::Lane;
use rayon::prelude::*;
use relay_kernels::{Attention, AttentionScratch, Kernels, KvCache, KvShape, Linear, Precision};
use std::cell::Cell;

/// The most rows that pass together: enough to share each read of the weights, few enough that the
/// scratch stays small however long a prompt is.
const PASS_ROWS: usize = 16;

/// Threads fall asleep between the matrices of a pass, so they need longer passes to be worth waking.
const THREADED_PASS_ROWS: usize = 128;

/// A narrower model attends in less time than another thread takes to begin.
const THREADED_WIDTH: usize = 256;

/// One layer's weights.
#[derive(Debug)]
pub struct Layer {
    config: Config,
    kernels: Kernels,
    rope: Rope,
    attention_norm: Vec<f32>,
    query_key_value: Linear,
    attention_output: Linear,
    feed_forward_norm: Vec<f32>,
    gate_up: Linear,
    down: Linear,
}

/// The rows of one pass and what is computed from them, kept so that a step allocates nothing.
#[derive(Default)]
struct Scratch {
    /// For each row, its lane and where it starts in the lane's rows.
    origins: Vec<(usize, usize)>,
    /// `[rows][width]`
    residual: Vec<f32>,
    /// The input and output of the latest matrix.
    input: Vec<f32>,
    product: Vec<f32>,
    attention: AttentionScratch,
}

thread_local! {
    /// Taken and put back, not borrowed: a thread that waits for its helpers may compute another layer.
    static SCRATCH: Cell<Option<Box<Scratch>>> = const { Cell::new(None) };
}

impl Layer {
    pub fn load(config: Config, kernels: Kernels, index: u16, source: &impl Source) -> Self {
        let [attention_norm, query, key, value, output, feed_forward_norm, gate, up, down] =
            config.layer_tensors(index);
        Self {
            config,
            kernels,
            rope: Rope::new(&config, source),
            attention_norm: source.vector(attention_norm),
            query_key_value: source.linear(&[query, key, value]),
            attention_output: source.linear(&[output]),
            feed_forward_norm: source.vector(feed_forward_norm),
            gate_up: source.linear(&[gate, up]),
            down: source.linear(&[down]),
        }
    }

    pub fn new_caches(&self) -> impl Iterator<Item = KvCache> {
        (0..self.config.kv_heads).map(|_| KvCache::new(KvShape::new(self.config.head_width, Precision::Full)))
    }

    pub fn forward(&self, lanes: &mut [Lane<'_>]) {
        let width = self.config.width;
        let pass_rows = if width < THREADED_WIDTH { PASS_ROWS } else { THREADED_PASS_ROWS };
        let mut scratch = SCRATCH.take().unwrap_or_default();
        for lane in 0..lanes.len() {
            assert!(lanes[lane].rows.len().is_multiple_of(width), "a lane holds whole rows");
            for start in (0..lanes[lane].rows.len()).step_by(width) {
                if scratch.origins.len() == pass_rows {
                    self.pass(lanes, &mut scratch);
                }
                scratch.origins.push((lane, start));
            }
        }
        if !scratch.origins.is_empty() {
            self.pass(lanes, &mut scratch);
        }
        SCRATCH.set(Some(scratch));
    }

    /// Computes the rows that `scratch.origins` names, and empties it.
    fn pass(&self, lanes: &mut [Lane<'_>], scratch: &mut Scratch) {
        let width = self.config.width;
        scratch.residual.clear();
        for &(lane, start) in &scratch.origins {
            scratch.residual.extend_from_slice(&lanes[lane].rows[start..][..width]);
        }
        self.attention(lanes, scratch);
        self.feed_forward(scratch);
        for ((lane, start), row) in scratch.origins.drain(..).zip(scratch.residual.chunks_exact(width)) {
            for (output, &value) in lanes[lane].rows[start..][..width].iter_mut().zip(row) {
                // CPUs differ in which NaN they produce.
                *output = if value.is_nan() { f32::NAN } else { value };
            }
        }
    }

    fn attention(&self, lanes: &mut [Lane<'_>], scratch: &mut Scratch) {
        let Scratch { origins, residual, input, product, attention } = scratch;
        let (rows, query_width) = (origins.len(), self.config.query_width());

        self.kernels.prefetch(&lanes[origins[0].0].cache.keys_and_values()[0]);
        let normed = self.norm(&self.attention_norm, residual, input);
        // [rows][queries, keys, values]
        let projected = self.multiply(&self.query_key_value, rows, normed, product);
        // [rows][heads][head_width]
        let attended = first(input, rows * query_width);
        if self.config.width < THREADED_WIDTH {
            let projected = projected.chunks_exact_mut(self.query_key_value.outputs());
            for ((&(lane, _), row), output) in
                origins.iter().zip(projected).zip(attended.chunks_exact_mut(query_width))
            {
                let caches = lanes[lane].cache.keys_and_values();
                self.rotate(caches[0].positions(), row);
                let outputs = output.chunks_exact_mut(self.config.group_width());
                for (head, (cache, output)) in caches.iter_mut().zip(outputs).enumerate() {
                    self.attend(cache, head, row, attention, output);
                }
            }
        } else {
            self.attend_on_threads(lanes, origins, projected, attended);
        }
        add(residual, self.multiply(&self.attention_output, rows, attended, product));
    }

    /// Gives each key-value head of each lane to one thread, which takes the lane's rows in order.
    fn attend_on_threads(
        &self,
        lanes: &mut [Lane<'_>],
        origins: &[(usize, usize)],
        mut projected: &mut [f32],
        attended: &mut [f32],
    ) {
        let row_width = self.query_key_value.outputs();
        let mut outputs = attended.chunks_exact_mut(self.config.group_width());
        let mut shares = Vec::new();
        for (index, lane) in lanes.iter_mut().enumerate() {
            let count @ 1.. = origins.iter().filter(|origin| origin.0 == index).count() else { continue };
            let rows = projected.split_off_mut(..count * row_width).expect("each origin has a row");
            let caches = lane.cache.keys_and_values();
            for (position, row) in (caches[0].positions()..).zip(rows.chunks_exact_mut(row_width)) {
                self.rotate(position, row);
            }
            let (rows, first) = (&*rows, shares.len());
            shares.extend(caches.iter_mut().enumerate().map(|(head, cache)| (cache, head, rows, Vec::new())));
            for _ in 0..count {
                shares[first..].iter_mut().zip(&mut outputs).for_each(|(share, output)| share.3.push(output));
            }
        }
        shares.into_par_iter().for_each_init(
            AttentionScratch::default,
            |scratch, (cache, head, rows, outputs)| {
                for (row, output) in rows.chunks_exact(row_width).zip(outputs) {
                    self.attend(cache, head, row, scratch, output);
                }
            },
        );
    }

    /// Turns the queries and keys of a projected row.
    fn rotate(&self, position: usize, row: &mut [f32]) {
        self.rope.rotate(position, &mut row[..self.config.query_width() + self.config.kv_width()]);
    }

    /// Caches one head's key and value from a projected row, and attends with the queries that share it.
    fn attend(
        &self,
        cache: &mut KvCache,
        head: usize,
        row: &[f32],
        scratch: &mut AttentionScratch,
        output: &mut [f32],
    ) {
        let width = self.config.head_width;
        let key = self.config.query_width() + head * width;
        cache.push(&row[key..][..width], &row[key + self.config.kv_width()..][..width]);
        let scale = 1.0 / (width as f32).sqrt();
        let attention = Attention { position: cache.positions() - 1, scale, window: None, sinks: &[] };
        self.kernels.attend(cache, attention, &row[head * output.len()..][..output.len()], scratch, output);
    }

    fn feed_forward(&self, scratch: &mut Scratch) {
        let Scratch { origins, residual, input, product, .. } = scratch;
        let (rows, inner_width) = (origins.len(), self.config.feed_forward_width);

        let normed = self.norm(&self.feed_forward_norm, residual, input);
        // [rows][gate, up][inner_width]
        let projected = self.multiply(&self.gate_up, rows, normed, product);
        let gated = first(input, rows * inner_width);
        self.kernels.swiglu(inner_width, projected, gated);
        add(residual, self.multiply(&self.down, rows, gated, product));
    }

    fn norm<'a>(&self, weights: &[f32], rows: &[f32], buffer: &'a mut Vec<f32>) -> &'a [f32] {
        let normed = first(buffer, rows.len());
        self.kernels.rms_norm(weights, self.config.norm_epsilon, rows, normed);
        normed
    }

    fn multiply<'a>(
        &self,
        matrix: &Linear,
        rows: usize,
        inputs: &[f32],
        buffer: &'a mut Vec<f32>,
    ) -> &'a mut [f32] {
        let product = first(buffer, rows * matrix.outputs());
        self.kernels.linear(matrix, inputs, product);
        product
    }
}

/// The first `len` floats of a buffer that only ever grows.
fn first(buffer: &mut Vec<f32>, len: usize) -> &mut [f32] {
    if buffer.len() < len {
        buffer.resize(len, 0.0);
    }
    &mut buffer[..len]
}

fn add(residual: &mut [f32], update: &[f32]) {
    for (value, update) in residual.iter_mut().zip(update) {
        *value += update;
    }
}
