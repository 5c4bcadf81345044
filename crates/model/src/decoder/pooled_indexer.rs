//! Sparse attention, as in MiniMax-M3: positions form *pools* of a fixed length, and each key-value head attends only to its best pools.
//!
//! The indexer has a query for each key-value head, and one key for all. A pool is as good as its best position. Of two with equal
//! scores the earlier is chosen.

use super::affine::{Affine, Norm};
use super::indexer::{Choice, Index, best, keys_only};
use super::rope::Turns;
use super::{Rope, Source, Tensor, check_sizes};
use relay_kernels::{Kernels, KvCache, KvShape, Precision};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct PooledIndexerConfig {
    /// RoPE turns the start of each head, as far as it turns the attention's.
    pub head_width: usize,
    pub pool_positions: usize,
    /// How many pools a head attends to.
    pub chosen: usize,
    /// So many of those are the latest, whatever their scores. A row's own is always one, so all its heads see equally many positions.
    pub latest: usize,
}

const MATRICES: [&str; 2] = ["indexer.q_proj", "indexer.k_proj"];
const NORMS: [&str; 2] = ["indexer.q_norm", "indexer.k_norm"];

impl PooledIndexerConfig {
    pub fn check(&self, kv_heads: usize, rope: &Rope) -> Result<(), String> {
        if 2 * rope.frequencies.len() > self.head_width || self.latest > self.chosen {
            return Err("its indexer does not fit its attention".into());
        }
        check_sizes(&[
            ("indexer's head width", self.head_width, 16),
            ("width of all indexer heads", kv_heads.saturating_mul(self.head_width), 1),
            ("length of the indexer's pools", self.pool_positions, 1),
            ("number of attended pools", self.chosen, 1),
            ("number of latest pools that are attended", self.latest, 1),
        ])
    }

    pub fn tensors(&self, kv_heads: usize, width: usize) -> Vec<Tensor> {
        let matrices = MATRICES.into_iter().zip([kv_heads, 1]);
        let matrices = matrices.map(|(stem, heads)| Tensor::matrix(stem, &[heads * self.head_width, width]));
        matrices.chain(NORMS.map(|stem| Tensor::vector(stem, self.head_width))).collect()
    }

    pub fn kv_shape(&self, precision: Precision) -> KvShape {
        keys_only(self.head_width, precision)
    }
}

#[derive(Debug)]
pub struct PooledIndexer {
    config: PooledIndexerConfig,
    rope: Rope,
    queries_and_key: Affine,
    norms: [Norm; 2],
}

impl PooledIndexer {
    pub fn load(
        config: &PooledIndexerConfig,
        rope: &Rope,
        width: usize,
        epsilon: f32,
        source: &dyn Source,
    ) -> PooledIndexer {
        PooledIndexer {
            config: *config,
            rope: Rope { unturned: config.head_width - 2 * rope.frequencies.len(), ..rope.clone() },
            queries_and_key: Affine::load(source, &MATRICES, width),
            norms: NORMS.map(|stem| Norm::load(source, stem, epsilon)),
        }
    }

    pub fn project(&self, kernels: Kernels, rows: &[f32], turns: &Turns) -> Vec<Index> {
        let (head_width, outputs, buffer) =
            (self.config.head_width, self.queries_and_key.outputs(), &mut Vec::new());
        let index = |(row, projected): (usize, &[f32])| {
            let finish = |norm: &Norm, heads: &[f32]| {
                let mut normed = Vec::new();
                norm.apply(kernels, heads, &mut normed);
                self.rope.rotate(turns.of_row(row), &mut normed, head_width);
                normed
            };
            let (queries, key) = projected.split_at(outputs - head_width);
            Index {
                queries: finish(&self.norms[0], queries),
                key: finish(&self.norms[1], key),
                weights: Vec::new(),
            }
        };
        self.queries_and_key
            .apply(kernels, rows, buffer)
            .chunks_exact(outputs)
            .enumerate()
            .map(index)
            .collect()
    }

    /// What the row at `position` attends to. `keys` are the indexer's, and have that row's already.
    pub fn choose(&self, kernels: Kernels, index: &Index, keys: &KvCache, position: usize) -> Choice {
        let PooledIndexerConfig { pool_positions, chosen, latest, .. } = self.config;
        let pools = position / pool_positions + 1;
        if pools <= chosen {
            return Choice::All;
        }
        let first_latest = (pools - latest) * pool_positions;
        let of_head = |products: Vec<f32>| {
            let peak = |pool: &[f32]| pool.iter().copied().fold(f32::NEG_INFINITY, f32::max);
            let scores = Vec::from_iter(products.chunks_exact(pool_positions).map(peak));
            let starts = best(&scores, chosen - latest).into_iter().map(|pool| pool * pool_positions);
            starts.flat_map(|start| start..start + pool_positions).chain(first_latest..=position).collect()
        };
        Choice::Only(
            kernels.key_products(keys, first_latest, &index.queries).into_iter().map(of_head).collect(),
        )
    }
}
