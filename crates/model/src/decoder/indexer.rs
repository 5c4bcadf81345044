//! Sparse attention, as in DeepSeek-V3.2: a small *indexer* scores every earlier position, and a row attends only to the best.
//!
//! The indexer's keys are one more head of the KV cache, so they are cut back and shared as the others are. A row's choice
//! depends only on the session's positions so far, and of two with equal scores the earlier is chosen.

use super::affine::{Affine, Norm};
use super::rope::Turns;
use super::{LatentConfig, Pairing, Rope, Source, Tensor, add, check_sizes};
use crate::finite::are_within;
use relay_kernels::{Kernels, KvCache, KvShape, MOST_ATTENDED, Precision};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct IndexerConfig {
    pub heads: usize,
    /// RoPE turns the start of each head, as far as it turns the attention's.
    pub head_width: usize,
    pub pairing: Pairing,
    /// How many positions a row attends to.
    pub chosen: usize,
}

const QUERY: &str = "indexer.attn_q_b";
const KEY: &str = "indexer.attn_k";
const KEY_NORM: &str = "indexer.k_norm";
const WEIGHTS: &str = "indexer.proj";

impl IndexerConfig {
    pub fn check(&self, latent: &LatentConfig) -> Result<(), String> {
        if latent.query_rank.is_none() || latent.rotary_width > self.head_width {
            return Err("its indexer does not fit its attention".into());
        }
        check_sizes(&[
            ("number of indexer heads", self.heads, 4),
            ("indexer's head width", self.head_width, 16),
            ("width of all indexer heads", self.heads.saturating_mul(self.head_width), 1),
            ("number of attended positions", self.chosen, 1),
        ])
    }

    pub fn tensors(&self, latent: &LatentConfig, width: usize) -> Vec<Tensor> {
        vec![
            Tensor::matrix(QUERY, &[self.heads * self.head_width, latent.query_rank.unwrap_or_default()]),
            Tensor::matrix(KEY, &[self.head_width, width]),
            Tensor::vector(KEY_NORM, self.head_width),
            Tensor::bias(KEY_NORM, &[self.head_width]),
            Tensor::matrix(WEIGHTS, &[self.heads, width]),
        ]
    }

    pub fn kv_shape(&self, precision: Precision) -> KvShape {
        keys_only(self.head_width, precision)
    }
}

/// An indexer has only keys, so the value is said to lie within the key.
pub fn keys_only(key_width: usize, precision: Precision) -> KvShape {
    KvShape { key_width, value_width: 1, value_is_in_key: true, format: precision.into() }
}

#[derive(Debug)]
pub struct Indexer {
    config: IndexerConfig,
    rope: Rope,
    query: Affine,
    /// To the key, and a weight for each head.
    key_and_weights: Affine,
    key_norm: Norm,
    key_bias: Vec<f32>,
}

/// What the indexer makes of one row.
#[derive(Clone, Default)]
pub struct Index {
    /// `[heads][head width]`
    pub queries: Vec<f32>,
    /// Empty if the indexer has none for each position.
    pub key: Vec<f32>,
    /// For each head, if the heads' scores are summed.
    pub weights: Vec<f32>,
}

impl Index {
    /// False if a number is not finite, or would be clamped.
    pub fn is_sound(&self, precision: Precision) -> bool {
        are_within(&self.queries, MOST_ATTENDED)
            && are_within(&self.key, precision.largest_cached())
            && are_within(&self.weights, f32::MAX)
    }
}

impl Indexer {
    pub fn load(
        config: &IndexerConfig,
        latent: &LatentConfig,
        rope: &Rope,
        width: usize,
        source: &dyn Source,
    ) -> Indexer {
        /// DeepSeek's own code and transformers use this, whatever the model's other norms have.
        const EPSILON: f32 = 1e-6;
        let unturned = config.head_width - 2 * rope.frequencies.len();
        Indexer {
            config: *config,
            rope: Rope { pairing: config.pairing, unturned, ..rope.clone() },
            query: Affine::load(source, &[QUERY], latent.query_rank.expect("the config was checked")),
            key_and_weights: Affine::load(source, &[KEY, WEIGHTS], width),
            key_norm: Norm::load(source, KEY_NORM, EPSILON),
            key_bias: source.bias(KEY_NORM),
        }
    }

    /// `narrowed` is the same `rows` in the bottleneck on the way to the attention's queries.
    pub fn project(&self, kernels: Kernels, rows: &[f32], narrowed: &[f32], turns: &Turns) -> Vec<Index> {
        let IndexerConfig { heads, head_width, .. } = self.config;
        let [queries, others, normed] = &mut <[Vec<f32>; 3]>::default();
        let queries = self.query.apply(kernels, narrowed, queries).chunks_exact(heads * head_width);
        let others = self.key_and_weights.apply(kernels, rows, others).chunks_exact_mut(head_width + heads);
        let index = |(row, (queries, others)): (usize, (&[f32], &mut [f32]))| {
            // A LayerNorm is an RMSNorm of what lies above the mean.
            let (key, weights) = others.split_at_mut(head_width);
            let mean = key.iter().sum::<f32>() / head_width as f32;
            key.iter_mut().for_each(|value| *value -= mean);
            let (mut key, mut queries) =
                (self.key_norm.apply(kernels, key, normed).to_vec(), queries.to_vec());
            add(&mut key, &self.key_bias);
            for heads in [&mut key, &mut queries] {
                self.rope.rotate(turns.of_row(row), heads, head_width);
            }
            Index { queries, key, weights: weights.into() }
        };
        queries.zip(others).enumerate().map(index).collect()
    }

    /// What the row at `position` attends to. `keys` are the indexer's, and have that row's already.
    ///
    /// The original scales all scores by a positive constant, which changes no choice.
    pub fn choose(&self, kernels: Kernels, index: &Index, keys: &KvCache, position: usize) -> Choice {
        if position < self.config.chosen {
            return Choice::All;
        }
        let scores = kernels.index_scores(keys, position + 1, &index.queries, &index.weights);
        if are_within(&scores, f32::MAX) {
            Choice::Only(vec![best(&scores, self.config.chosen)])
        } else {
            Choice::Spoilt
        }
    }
}

pub enum Choice {
    All,
    /// For each key-value head, equally many positions, in order.
    Only(Vec<Vec<usize>>),
    /// A number was not finite, or was clamped, so there is no right choice.
    Spoilt,
}

/// The indices of the `count` greatest of more than so many scores, in order. Ties go to the lower index.
pub fn best(scores: &[f32], count: usize) -> Vec<usize> {
    let mut indices = Vec::from_iter(0..scores.len());
    indices.select_nth_unstable_by(count, |&a, &b| scores[b].total_cmp(&scores[a]).then(a.cmp(&b)));
    indices.truncate(count);
    indices.sort_unstable();
    indices
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ties_go_to_the_earlier_position() {
        assert_eq!(best(&[0.0, -1.0, 0.0, 0.0, 2.0, 0.0], 3), [0, 2, 4]);
    }
}
