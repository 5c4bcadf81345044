//! One decoder layer: attention, then a gated feed-forward, each added to the residual stream.

use super::{Config, Tensor, rope::Rope};
use crate::Lane;
use relay_kernels::{AttentionScratch, Kernels, KvCache, Matrix};
use std::cell::RefCell;

/// The most rows that pass together: enough to share each read of the weights, few enough that the
/// scratch stays small however long a prompt is.
const PASS_ROWS: usize = 16;

/// One layer's weights.
#[derive(Debug)]
pub struct Layer {
    config: Config,
    kernels: Kernels,
    rope: Rope,
    attention_norm: Vec<f32>,
    query_key_value: Matrix,
    attention_output: Matrix,
    feed_forward_norm: Vec<f32>,
    gate_up: Matrix,
    down: Matrix,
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
    static SCRATCH: RefCell<Scratch> = RefCell::default();
}

impl Layer {
    pub fn load(config: Config, kernels: Kernels, index: u16, read: impl Fn(Tensor) -> Vec<f32>) -> Self {
        let [attention_norm, query, key, value, output, feed_forward_norm, gate, up, down] =
            config.layer_tensors(index).map(read);
        Self {
            config,
            kernels,
            rope: Rope::new(config.head_width, config.rope_theta),
            attention_norm,
            query_key_value: Matrix::new(&[query, key, value].concat(), config.width),
            attention_output: Matrix::new(&output, config.query_width()),
            feed_forward_norm,
            gate_up: Matrix::new(&[gate, up].concat(), config.width),
            down: Matrix::new(&down, config.feed_forward_width),
        }
    }

    pub fn new_cache(&self) -> KvCache {
        KvCache::new(self.config.kv_heads, self.config.head_width)
    }

    pub fn forward(&self, lanes: &mut [Lane<'_>]) {
        let width = self.config.width;
        SCRATCH.with_borrow_mut(|scratch| {
            scratch.origins.clear();
            for lane in 0..lanes.len() {
                assert!(lanes[lane].rows.len().is_multiple_of(width), "a lane holds whole rows");
                for start in (0..lanes[lane].rows.len()).step_by(width) {
                    if scratch.origins.len() == PASS_ROWS {
                        self.pass(lanes, scratch);
                    }
                    scratch.origins.push((lane, start));
                }
            }
            if !scratch.origins.is_empty() {
                self.pass(lanes, scratch);
            }
        });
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

        self.kernels.prefetch(lanes[origins[0].0].cache.keys_and_values());
        let normed = self.norm(&self.attention_norm, residual, input);
        // [rows][queries, keys, values]
        let projected = self.multiply(&self.query_key_value, rows, normed, product);
        // [rows][heads][head_width]
        let attended = first(input, rows * query_width);
        let projected = projected.chunks_exact_mut(self.query_key_value.outputs());
        for ((&(lane, _), row), output) in
            origins.iter().zip(projected).zip(attended.chunks_exact_mut(query_width))
        {
            let cache = lanes[lane].cache.keys_and_values();
            self.rope.rotate(cache.positions(), &mut row[..query_width + self.config.kv_width()]);
            let (queries, entry) = row.split_at(query_width);
            cache.push(entry);
            self.kernels.attend(cache, queries, attention, output);
        }
        add(residual, self.multiply(&self.attention_output, rows, attended, product));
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
        matrix: &Matrix,
        rows: usize,
        inputs: &[f32],
        buffer: &'a mut Vec<f32>,
    ) -> &'a mut [f32] {
        let product = first(buffer, rows * matrix.outputs());
        self.kernels.matmul(matrix, inputs, product);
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
