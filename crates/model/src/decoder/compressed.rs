//! DeepSeek V4's attention. All heads share one key, which is also the value. A row sees the keys in a short window, and in most blocks
//! also [summaries](super::summaries) of all that came before.

use super::affine::{Affine, Norm};
use super::geometry::Geometry;
use super::latent::each_by_its_own;
use super::rope::Turns;
use super::summaries::{Stems, SummaryConfig};
use super::summary_indexer::{Queries, SummaryIndexerConfig};
use super::{Rope, Source, Tensor, check_sizes, first};
use relay_kernels::{Kernels, Linear};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct CompressedConfig {
    /// The width of a bottleneck on the way to the queries.
    pub query_rank: usize,
    /// RoPE turns the end of each head.
    pub head_width: usize,
    /// The heads form so many groups, and a matrix of its own narrows each group's results to `output_rank` numbers.
    pub output_groups: usize,
    pub output_rank: usize,
    pub summaries: Option<SummaryConfig>,
    /// Without one, a row sees all the summaries.
    pub indexer: Option<SummaryIndexerConfig>,
}

pub const SUMMARISER: Stems =
    ["attn_compressor_kv", "attn_compressor_norm", "attn_compressor_gate", "attn_compressor_ape"];

impl CompressedConfig {
    pub fn check(&self, heads: usize, rope: &Rope) -> Result<(), String> {
        check_sizes(&[
            ("query rank", self.query_rank, 32),
            ("head width", self.head_width, 16),
            ("number of output groups", self.output_groups, 1),
            ("number of heads", heads, self.output_groups.max(1)),
            (
                "width of all heads",
                heads.saturating_mul(self.head_width),
                self.output_groups.max(1).saturating_mul(32),
            ),
            ("width of all output groups", self.output_groups.saturating_mul(self.output_rank), 32),
        ])?;
        self.summaries.iter().try_for_each(|summaries| summaries.check(rope))?;
        self.indexer.iter().try_for_each(|indexer| indexer.check(rope))?;
        let pools = self.summaries.map(|summaries| summaries.pool_positions);
        if self.summaries.is_some_and(|summaries| summaries.width != self.head_width)
            || self.indexer.is_some_and(|indexer| Some(indexer.summaries.pool_positions) != pools)
        {
            return Err("its summaries do not fit its attention".into());
        }
        if rope.unturned > 0 || rope.width() > self.head_width {
            return Err("its RoPE factors do not fit its heads".into());
        }
        Ok(())
    }

    pub(super) fn geometry(&self, heads: usize) -> Geometry {
        let width = self.head_width;
        Geometry {
            heads,
            kv_heads: 1,
            key_width: width,
            value_width: width,
            values_at: heads * width,
            row_width: (heads + 1) * width,
        }
    }

    pub fn tensors(&self, heads: usize, width: usize) -> Vec<Tensor> {
        let Self { query_rank, head_width, output_groups, output_rank, .. } = *self;
        let mut tensors = vec![
            Tensor::matrix("attn_q_a", &[query_rank, width]),
            Tensor::vector("attn_q_a_norm", query_rank),
            Tensor::matrix("attn_q_b", &[heads * head_width, query_rank]),
            Tensor::matrix("attn_kv", &[head_width, width]),
            Tensor::vector("attn_kv_a_norm", head_width),
            Tensor::matrix(
                "attn_output_a",
                &[output_groups * output_rank, heads * head_width / output_groups],
            ),
        ];
        tensors.extend(self.summaries.iter().flat_map(|summaries| summaries.tensors(SUMMARISER, width)));
        tensors.extend(
            self.indexer.iter().flat_map(|indexer| indexer.tensors(Queries::Narrowed(query_rank), width)),
        );
        tensors
    }
}

#[derive(Debug)]
pub struct Compressed {
    config: CompressedConfig,
    heads: usize,
    bottleneck: (Affine, Norm),
    queries: (Affine, Norm),
    key: (Affine, Norm),
    /// For each group of heads.
    outputs: Vec<Linear>,
}

impl Compressed {
    pub fn load(
        config: &CompressedConfig,
        heads: usize,
        width: usize,
        epsilon: f32,
        source: &dyn Source,
    ) -> Compressed {
        let normed =
            |matrix, norm| (Affine::load(source, &[matrix], width), Norm::load(source, norm, epsilon));
        let (outputs, rank) = (source.table("attn_output_a"), config.output_rank);
        let of_group =
            |group: usize| source.pack(&[outputs.rows(group * rank..(group + 1) * rank)], outputs.inputs);
        Compressed {
            config: *config,
            heads,
            bottleneck: normed("attn_q_a", "attn_q_a_norm"),
            queries: (
                Affine::load(source, &["attn_q_b"], config.query_rank),
                Norm::weightless(config.head_width, epsilon),
            ),
            key: normed("attn_kv", "attn_kv_a_norm"),
            outputs: (0..config.output_groups).map(of_group).collect(),
        }
    }

    /// What the queries of `rows` are made from.
    pub fn narrow<'a>(&self, kernels: Kernels, rows: &[f32], buffer: &'a mut Vec<f32>) -> &'a [f32] {
        normed_product(kernels, &self.bottleneck, rows, buffer)
    }

    /// From `[rows][width]`, and the same [`narrow`](Self::narrow)ed, to `[rows][each query head, the key]`, at the start of `buffer`.
    pub fn project<'a>(
        &self,
        kernels: Kernels,
        rows: &[f32],
        narrowed: &[f32],
        buffer: &'a mut Vec<f32>,
    ) -> &'a mut [f32] {
        let (width, [queries, keys]) = (self.config.head_width, &mut <[Vec<f32>; 2]>::default());
        let queries = normed_product(kernels, &self.queries, narrowed, queries);
        let keys = normed_product(kernels, &self.key, rows, keys);
        let projected = first(buffer, queries.len() + keys.len());
        let parts = queries.chunks_exact(self.heads * width).zip(keys.chunks_exact(width));
        for (row, (queries, key)) in projected.chunks_exact_mut((self.heads + 1) * width).zip(parts) {
            row[..queries.len()].copy_from_slice(queries);
            row[queries.len()..].copy_from_slice(key);
        }
        projected
    }

    /// From `[rows][heads][head width]`, as attention gives it, to `[rows][groups][rank]`. The values were turned as keys, so each
    /// result is turned back by its own row's angles.
    pub fn values(&self, kernels: Kernels, attended: &mut [f32], rope: &Rope, turns: &Turns) -> Vec<f32> {
        let width = self.config.head_width;
        for (row, heads) in attended.chunks_exact_mut(self.heads * width).enumerate() {
            rope.rotate(
                &Vec::from_iter(turns.of_row(row).iter().map(|&(sin, cos)| (-sin, cos))),
                heads,
                width,
            );
        }
        each_by_its_own(kernels, &self.outputs, attended, self.heads * width / self.outputs.len())
    }
}

fn normed_product<'a>(
    kernels: Kernels,
    (matrix, norm): &(Affine, Norm),
    rows: &[f32],
    buffer: &'a mut Vec<f32>,
) -> &'a [f32] {
    norm.apply(kernels, matrix.apply(kernels, rows, &mut Vec::new()), buffer)
}
