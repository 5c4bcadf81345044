//! Grouped-query attention's way from an activation to queries, keys and values.

use super::affine::{Affine, Norm};
use super::geometry::Geometry;
use super::{
    PooledIndexerConfig, Projection, Source, SummaryIndexerConfig, Tensor, check_sizes, first, sigmoid,
};
use relay_kernels::{Kernels, ReadAhead, share_out};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct GroupedConfig {
    pub kv_heads: usize,
    pub head_width: usize,
    /// Whether queries, keys and values have biases.
    pub biased: bool,
    pub norms: HeadNorms,
}

/// The RMSNorms that queries and keys pass before RoPE.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum HeadNorms {
    None,
    /// Each head by itself, all with the same weights.
    Each,
    /// One over all query heads, and one over all key heads.
    Joint,
    /// As `Each`, and each value head passes one without weights.
    WithValues,
    /// As `Each`, without weights.
    Weightless,
}

/// What a family adds to grouped-query attention, or leaves out.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Variation {
    /// Values have no matrix. They are the keys, before those are normed and turned.
    KeysAsValues,
    /// A matrix of its own gives a gate for each number of each head's result.
    Gate,
    /// A row attends only to the positions that this chooses.
    Indexer(PooledIndexerConfig),
    /// As [`Projection::Gated`], and a row attends only to the pools that this chooses.
    GatedWithIndexer(SummaryIndexerConfig),
}

impl GroupedConfig {
    pub fn check(&self, heads: usize) -> Result<(), String> {
        check_sizes(&[
            ("head width", self.head_width, if self.norms == HeadNorms::None { 8 } else { 16 }),
            ("number of key-value heads", self.kv_heads, 1),
            ("number of heads", heads, self.kv_heads),
            ("width of all heads", heads.saturating_mul(self.head_width), 32),
        ])
    }

    pub(super) fn geometry(&self, heads: usize) -> Geometry {
        let Self { kv_heads, head_width, .. } = *self;
        let values_at = (heads + kv_heads) * head_width;
        let row_width = values_at + kv_heads * head_width;
        Geometry { heads, kv_heads, key_width: head_width, value_width: head_width, values_at, row_width }
    }

    pub fn tensors(&self, heads: usize, width: usize, projection: Projection) -> Vec<Tensor> {
        let query_heads = if projection.has_gates_in_queries() { 2 * heads } else { heads };
        let matrices = matrices(projection)
            .iter()
            .zip([query_heads, self.kv_heads, self.kv_heads])
            .map(|(stem, heads)| Tensor::affine(stem, &[heads * self.head_width, width], self.biased));
        let norms =
            NORMS.into_iter().zip([heads, self.kv_heads]).filter_map(|(stem, heads)| match self.norms {
                HeadNorms::None | HeadNorms::Weightless => None,
                HeadNorms::Each | HeadNorms::WithValues => Some(Tensor::vector(stem, self.head_width)),
                HeadNorms::Joint => Some(Tensor::vector(stem, heads * self.head_width)),
            });
        let gate = matches!(projection, Projection::Varied(_, Variation::Gate))
            .then(|| Tensor::matrix(GATE, &[heads * self.head_width, width]));
        matrices.flatten().chain(norms).chain(gate).collect()
    }
}

/// The stems of the matrices for queries, for keys and, if there is one, for values.
fn matrices(projection: Projection) -> &'static [&'static str] {
    match projection {
        Projection::Varied(_, Variation::KeysAsValues) => &["attn_q", "attn_k"],
        _ => &["attn_q", "attn_k", "attn_v"],
    }
}

/// Memory delivers about so much in the time of one sigmoid.
const SIGMOID_BYTES: usize = 64;

const NORMS: [&str; 2] = ["attn_q_norm", "attn_k_norm"];
const GATE: &str = "attn_gate";

#[derive(Debug)]
pub struct Grouped {
    geometry: Geometry,
    query_key_value: Affine,
    /// For queries, keys and values, as far as they have one.
    norms: Vec<Norm>,
    /// To a gate for each number of each head's result.
    gate: Option<Box<Affine>>,
}

impl Grouped {
    pub fn load(
        config: &GroupedConfig,
        heads: usize,
        width: usize,
        epsilon: f32,
        projection: Projection,
        source: &dyn Source,
    ) -> Grouped {
        let (query_key_value, gate) = if projection.has_gates_in_queries() {
            let [both, keys, values] = ["attn_q", "attn_k", "attn_v"].map(|stem| source.table(stem));
            let rows = 0..2 * heads * config.head_width;
            let [queries, gates] =
                [0, 1].map(|side| both.rows(rows.clone().filter(|row| row / config.head_width % 2 == side)));
            let affine = |rows: &[_]| Affine::new(source.pack(rows, width), width, Vec::new());
            (affine(&[queries, keys.all_rows(), values.all_rows()]), Some(affine(&[gates]).into()))
        } else {
            let has_gate = matches!(projection, Projection::Varied(_, Variation::Gate));
            (
                Affine::load(source, matrices(projection), width),
                has_gate.then(|| Affine::load(source, &[GATE], width).into()),
            )
        };
        let learnt = || NORMS.into_iter().map(|stem| Norm::load(source, stem, epsilon));
        let norms = match config.norms {
            HeadNorms::None => Vec::new(),
            HeadNorms::Weightless => NORMS.map(|_| Norm::weightless(config.head_width, epsilon)).into(),
            HeadNorms::Each | HeadNorms::Joint => learnt().collect(),
            HeadNorms::WithValues => learnt().chain([Norm::weightless(config.head_width, epsilon)]).collect(),
        };
        Grouped { geometry: config.geometry(heads), query_key_value, gate, norms }
    }

    #[inline]
    pub fn announce(&self, ahead: &mut ReadAhead) {
        self.query_key_value.announce(ahead);
    }

    /// From `[rows][width]` to `[rows][queries, keys, values]`, at the start of `buffer`.
    #[inline]
    pub fn project<'a>(&self, kernels: Kernels, rows: &[f32], buffer: &'a mut Vec<f32>) -> &'a mut [f32] {
        let projected = if self.query_key_value.outputs() == self.geometry.row_width {
            self.query_key_value.apply(kernels, rows, buffer)
        } else {
            self.with_keys_as_values(self.query_key_value.apply(kernels, rows, &mut Vec::new()), buffer)
        };
        if !self.norms.is_empty() {
            let mut normed = Vec::new();
            for row in projected.chunks_exact_mut(self.geometry.row_width) {
                let (row, values) = row.split_at_mut(self.geometry.values_at);
                let (queries, keys) = row.split_at_mut(self.geometry.keys_at());
                for (norm, heads) in self.norms.iter().zip([queries, keys, values]) {
                    heads.copy_from_slice(norm.apply(kernels, heads, &mut normed));
                }
            }
        }
        projected
    }

    /// From `[rows][queries, keys]` to `[rows][queries, keys, keys]`, at the start of `buffer`.
    fn with_keys_as_values<'a>(&self, short: &[f32], buffer: &'a mut Vec<f32>) -> &'a mut [f32] {
        let Geometry { values_at, row_width, .. } = self.geometry;
        let projected = first(buffer, short.len() / values_at * row_width);
        for (row, short) in projected.chunks_exact_mut(row_width).zip(short.chunks_exact(values_at)) {
            row[..values_at].copy_from_slice(short);
            row[values_at..].copy_from_slice(&short[self.geometry.keys_at()..]);
        }
        projected
    }

    /// Multiplies what `rows` have `attended` by their gates, if they have any.
    #[inline]
    pub fn gate(&self, kernels: Kernels, rows: &[f32], attended: &mut [f32], buffer: &mut Vec<f32>) {
        let Some(gate) = &self.gate else { return };
        let gates = &*gate.apply(kernels, rows, buffer);
        share_out(attended, SIGMOID_BYTES, |first, attended| {
            attended.iter_mut().zip(&gates[first..]).for_each(|(value, &gate)| *value *= sigmoid(gate));
        });
    }
}
