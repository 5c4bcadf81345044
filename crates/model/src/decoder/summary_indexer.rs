//! An indexer that scores the [summaries](super::summaries) of pools. Of two with equal scores the earlier is chosen.

use super::affine::{Affine, Norm};
use super::indexer::{Index, best};
use super::rope::Turns;
use super::summaries::{Stems, Summariser, SummaryCache, SummaryConfig};
use super::{Rope, Source, Tensor, check_sizes};
use crate::finite::are_within;
use relay_kernels::Kernels;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct SummaryIndexerConfig {
    pub heads: usize,
    pub summaries: SummaryConfig,
    /// How many pools a row attends to.
    pub chosen: usize,
}

/// Where the indexer's queries come from.
#[derive(Clone, Copy)]
pub enum Queries {
    /// From the row, through a norm, and all heads count alike. So Qwen4's do.
    Normed,
    /// From the attention's bottleneck of this width, and the row gives each head a weight. So DeepSeek V4's do.
    Narrowed(usize),
}

impl Queries {
    /// Of the matrix to the queries, and of their norm or of the matrix to their weights. Then those of the summariser.
    fn stems(self) -> ([&'static str; 2], Stems) {
        let [gate, biases] = ["indexer_compressor_gate", "indexer_compressor_ape"];
        match self {
            Queries::Normed => {
                (["indexer.q_proj", "indexer.q_norm"], ["indexer.k_proj", "indexer.k_norm", gate, biases])
            }
            Queries::Narrowed(_) => (
                ["indexer.attn_q_b", "indexer.proj"],
                ["indexer_compressor_kv", "indexer_compressor_norm", gate, biases],
            ),
        }
    }
}

impl SummaryIndexerConfig {
    pub fn check(&self, rope: &Rope) -> Result<(), String> {
        self.summaries.check(rope)?;
        check_sizes(&[
            ("number of indexer heads", self.heads, 4),
            ("width of all indexer heads", self.heads.saturating_mul(self.summaries.width), 1),
            ("number of attended pools", self.chosen, 1),
        ])
    }

    pub fn tensors(&self, queries: Queries, width: usize) -> Vec<Tensor> {
        let (([matrix, other], summariser), head_width) = (queries.stems(), self.summaries.width);
        let own = match queries {
            Queries::Normed => {
                [Tensor::matrix(matrix, &[self.heads * head_width, width]), Tensor::vector(other, head_width)]
            }
            Queries::Narrowed(rank) => [
                Tensor::matrix(matrix, &[self.heads * head_width, rank]),
                Tensor::matrix(other, &[self.heads, width]),
            ],
        };
        own.into_iter().chain(self.summaries.tensors(summariser, width)).collect()
    }
}

#[derive(Debug)]
pub struct SummaryIndexer {
    config: SummaryIndexerConfig,
    rope: Rope,
    queries: Affine,
    norm: Option<Norm>,
    weights: Option<Affine>,
    pub summariser: Summariser,
}

impl SummaryIndexer {
    /// `rope` is the attention's, and turns the same end of the indexer's heads.
    pub fn load(
        config: &SummaryIndexerConfig,
        queries: Queries,
        rope: &Rope,
        width: usize,
        epsilon: f32,
        source: &dyn Source,
    ) -> SummaryIndexer {
        let ([matrix, other], summariser) = queries.stems();
        let (inputs, unturned, norm, weights) = match queries {
            Queries::Normed => (
                width,
                config.summaries.width - 2 * rope.frequencies.len(),
                Some(Norm::load(source, other, epsilon)),
                None,
            ),
            Queries::Narrowed(rank) => (rank, 0, None, Some(Affine::load(source, &[other], width))),
        };
        let rope = Rope { unturned, ..rope.clone() };
        SummaryIndexer {
            config: *config,
            queries: Affine::load(source, &[matrix], inputs),
            summariser: Summariser::load(&config.summaries, summariser, rope.clone(), width, epsilon, source),
            rope,
            norm,
            weights,
        }
    }

    /// `narrowed` is the same `rows` in the attention's bottleneck, if it has one. Keys are the summariser's to make.
    pub fn project(&self, kernels: Kernels, rows: &[f32], narrowed: &[f32], turns: &Turns) -> Vec<Index> {
        let (heads, [queries, normed, weights]) = (self.config.heads, &mut <[Vec<f32>; 3]>::default());
        let queries = &*self.queries.apply(kernels, narrowed, queries);
        let queries = self.norm.as_ref().map_or(queries, |norm| norm.apply(kernels, queries, normed));
        let weights = self.weights.as_ref().map(|matrix| &*matrix.apply(kernels, rows, weights));
        let index = |(row, queries): (usize, &[f32])| {
            let mut queries = queries.to_vec();
            self.rope.rotate(turns.of_row(row), &mut queries, self.config.summaries.width);
            let weights =
                weights.map_or_else(|| vec![1.0; heads], |weights| weights[row * heads..][..heads].into());
            Index { queries, key: Vec::new(), weights }
        };
        queries.chunks_exact(self.queries.outputs()).enumerate().map(index).collect()
    }

    /// The whole pools that the row at `position` attends to, in order. `None` if a score is not finite.
    ///
    /// The originals scale all scores by a positive constant, which changes no choice.
    pub fn choose(
        &self,
        kernels: Kernels,
        index: &Index,
        cache: &SummaryCache,
        position: usize,
    ) -> Option<Vec<usize>> {
        let pools = cache.count_at(position);
        if pools <= self.config.chosen {
            return Some((0..pools).collect());
        }
        let scores = kernels.index_scores(&cache.summaries, pools, &index.queries, &index.weights);
        are_within(&scores, f32::MAX).then(|| best(&scores, self.config.chosen))
    }

    pub fn pool_positions(&self) -> usize {
        self.config.summaries.pool_positions
    }
}
