//! The kind and the sizes of a block's attention.

use super::geometry::Geometry;
use super::indexer::keys_only;
use super::summary_indexer::Queries;
use super::{
    CompressedConfig, GroupedConfig, IndexerConfig, LatentConfig, RecurrentConfig, RelativeConfig, Rope,
    SummaryConfig, Tensor, Variation,
};
use crate::{CacheCost, PAGE_POSITIONS};
use relay_kernels::{KvFormat, KvShape};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct AttentionConfig {
    /// Query heads.
    pub heads: usize,
    pub projection: Projection,
    /// What each product of a query and a key is multiplied by.
    pub scale: f32,
    /// A sliding window: how many positions a row sees, its own included.
    pub window: Option<usize>,
    /// Whether each head has a learnt logit that takes part in the softmax, and has no value.
    pub sinks: bool,
    pub output_biased: bool,
}

/// How queries, keys and values are made.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Projection {
    Grouped(GroupedConfig),
    Latent(LatentConfig),
    /// Latent attention, to only those positions that an indexer chooses.
    Sparse(LatentConfig, IndexerConfig),
    /// Grouped, and each query head is followed by a gate for that head's result.
    Gated(GroupedConfig),
    /// No attention at all, but a state that each position updates.
    Recurrent(RecurrentConfig),
    /// Grouped, with one thing changed.
    Varied(GroupedConfig, Variation),
    /// As `Sparse`, to the so many positions that the block before it attended to.
    Following(LatentConfig, usize),
    /// As `Recurrent`, and its output's gates pass a sigmoid and not a SiLU.
    SigmoidRecurrent(RecurrentConfig),
    Compressed(CompressedConfig),
    Relative(RelativeConfig),
}

impl Projection {
    pub fn recurrent(self) -> Option<RecurrentConfig> {
        if let Projection::Recurrent(it) | Projection::SigmoidRecurrent(it) = self { Some(it) } else { None }
    }

    pub fn has_gates_in_queries(self) -> bool {
        matches!(self, Projection::Gated(_) | Projection::Varied(_, Variation::GatedWithIndexer(_)))
    }
}

impl AttentionConfig {
    /// With the usual scale, and no window, sinks or output bias.
    pub fn new(heads: usize, projection: Projection) -> AttentionConfig {
        let head_width = match projection {
            Projection::Grouped(grouped) | Projection::Gated(grouped) | Projection::Varied(grouped, _) => {
                grouped.head_width
            }
            Projection::Recurrent(recurrent) | Projection::SigmoidRecurrent(recurrent) => recurrent.key_width,
            Projection::Compressed(compressed) => compressed.head_width,
            Projection::Relative(relative) => relative.head_width,
            Projection::Latent(latent) | Projection::Sparse(latent, _) | Projection::Following(latent, _) => {
                latent.plain_width.saturating_add(latent.rotary_width)
            }
        };
        let scale = 1.0 / (head_width as f32).sqrt();
        AttentionConfig { heads, projection, scale, window: None, sinks: false, output_biased: false }
    }

    pub fn has_indexer(&self) -> bool {
        use {Projection::*, Variation::*};
        matches!(self.projection, Sparse(..) | Following(..) | Varied(_, Indexer(_) | GatedWithIndexer(_)))
    }

    pub fn check(&self, rope: &Rope) -> Result<(), String> {
        /// Keeps scores finite, as the kernel needs them. Real scales are below 1.
        const MOST_SCALE: f32 = 65_536.0;
        let turned = match self.projection {
            Projection::Gated(grouped) | Projection::Varied(grouped, _)
                if grouped.biased && self.projection.has_gates_in_queries() =>
            {
                return Err("its gated attention has biases".into());
            }
            Projection::Grouped(grouped) | Projection::Gated(grouped) | Projection::Varied(grouped, _) => {
                grouped.check(self.heads).map(|()| grouped.head_width)?
            }
            Projection::Recurrent(recurrent) | Projection::SigmoidRecurrent(recurrent) => {
                return recurrent.check(self.heads);
            }
            Projection::Relative(relative) => relative.check(self.heads).map(|()| 0)?,
            Projection::Compressed(_) if self.window.is_none() => {
                return Err("its attention lacks a window".into());
            }
            Projection::Compressed(compressed) => {
                compressed.check(self.heads, rope).map(|()| rope.width())?
            }
            Projection::Latent(latent) | Projection::Sparse(latent, _) | Projection::Following(latent, _) => {
                latent.check(self.heads).map(|()| latent.rotary_width)?
            }
        };
        match self.projection {
            Projection::Sparse(latent, indexer) => indexer.check(&latent)?,
            Projection::Varied(grouped, Variation::Indexer(indexer)) => {
                indexer.check(grouped.kv_heads, rope)?
            }
            Projection::Varied(_, Variation::GatedWithIndexer(indexer)) => indexer.check(rope)?,
            _ => {}
        }
        if self.has_indexer() && self.window.is_some() {
            return Err("it has both an indexer and a sliding window".into());
        }
        if rope.width() != turned {
            return Err("its RoPE factors do not fit its heads".into());
        }
        if !(-MOST_SCALE..=MOST_SCALE).contains(&self.scale) {
            return Err(format!("its settings scale attention by {}", self.scale));
        }
        if self.window == Some(0) {
            return Err("its sliding window is empty".into());
        }
        Ok(())
    }

    pub fn tensors(&self, width: usize) -> Vec<Tensor> {
        let mut tensors = match self.projection {
            Projection::Grouped(grouped) | Projection::Gated(grouped) | Projection::Varied(grouped, _) => {
                grouped.tensors(self.heads, width, self.projection)
            }
            Projection::Recurrent(recurrent) | Projection::SigmoidRecurrent(recurrent) => {
                return recurrent.tensors(self.heads, width);
            }
            Projection::Relative(relative) => relative.tensors(self, width),
            Projection::Compressed(compressed) => compressed.tensors(self.heads, width),
            Projection::Latent(latent) | Projection::Sparse(latent, _) | Projection::Following(latent, _) => {
                latent.tensors(self.heads, width)
            }
        };
        tensors.extend(match self.projection {
            Projection::Sparse(latent, indexer) => indexer.tensors(&latent, width),
            Projection::Varied(grouped, Variation::Indexer(indexer)) => {
                indexer.tensors(grouped.kv_heads, width)
            }
            Projection::Varied(_, Variation::GatedWithIndexer(indexer)) => {
                indexer.tensors(Queries::Normed, width)
            }
            _ => Vec::new(),
        });
        tensors.extend(self.sinks.then(|| Tensor::vector("attn_sinks", self.heads)));
        tensors.extend(Tensor::affine("attn_output", &[width, self.values_width()], self.output_biased));
        tensors
    }

    /// The memory that a session's cache takes.
    pub fn cache_cost(&self, width: usize, format: KvFormat) -> CacheCost {
        match self.projection.recurrent() {
            Some(it) => CacheCost::Recurrent(it.recurrence(self.heads, width, format.precision())),
            None => CacheCost::Position(self.cache_bytes(width, format)[0] as u64),
        }
    }

    /// What a session's summaries and trails take whatever its length, in positions of this block's cache. So does the rest of its last page.
    pub fn upkeep(&self, width: usize, format: KvFormat) -> u32 {
        let bytes = self.projection.recurrent().is_none().then(|| self.cache_bytes(width, format));
        let Some([each, once]) = bytes.filter(|&[_, once]| once > 0) else { return 0 };
        u32::try_from(once.div_ceil(each)).unwrap_or(u32::MAX).saturating_add(PAGE_POSITIONS)
    }

    /// For each position, and once.
    fn cache_bytes(&self, width: usize, format: KvFormat) -> [usize; 2] {
        let of_heads = [self.kv_shapes(format).map(KvShape::position_bytes).sum(), 0];
        let of_summaries =
            self.summaries(format).into_iter().map(|(config, shape)| config.cache_bytes(shape));
        let of_trails =
            if let Projection::Relative(it) = self.projection { it.trail_bytes(width) } else { [0; 2] };
        of_summaries.chain([of_trails]).fold(of_heads, |sum, bytes| [sum[0] + bytes[0], sum[1] + bytes[1]])
    }

    /// Those that it attends to, and then those of its indexer, as far as it has either.
    pub(super) fn summaries(&self, format: KvFormat) -> Vec<(SummaryConfig, KvShape)> {
        let (own, indexer) = match self.projection {
            Projection::Compressed(compressed) => (compressed.summaries, compressed.indexer),
            Projection::Varied(_, Variation::GatedWithIndexer(indexer)) => (None, Some(indexer)),
            _ => (None, None),
        };
        let own = own.map(|summaries| (summaries, self.geometry().kv_shape(format)));
        own.into_iter()
            .chain(indexer.map(|it| (it.summaries, keys_only(it.summaries.width, format.precision()))))
            .collect()
    }

    /// Of each key-value head, and then of the indexer's keys, which are always floats.
    pub fn kv_shapes(&self, format: KvFormat) -> impl Iterator<Item = KvShape> + use<> {
        let (geometry, precision) = (self.geometry(), format.precision());
        // Only floats take biases.
        let format = if let Projection::Relative(_) = self.projection { precision.into() } else { format };
        let of_indexer = match self.projection {
            Projection::Sparse(_, indexer) => Some(indexer.kv_shape(precision)),
            Projection::Varied(_, Variation::Indexer(indexer)) => Some(indexer.kv_shape(precision)),
            _ => None,
        };
        std::iter::repeat_n(geometry.kv_shape(format), geometry.kv_heads).chain(of_indexer)
    }

    /// Of all heads' values together.
    pub(super) fn values_width(&self) -> usize {
        match self.projection {
            Projection::Grouped(grouped) | Projection::Gated(grouped) | Projection::Varied(grouped, _) => {
                self.heads * grouped.head_width
            }
            Projection::Recurrent(recurrent) | Projection::SigmoidRecurrent(recurrent) => {
                self.heads * recurrent.value_width
            }
            Projection::Relative(relative) => self.heads * relative.head_width,
            Projection::Compressed(compressed) => compressed.output_groups * compressed.output_rank,
            Projection::Latent(latent) | Projection::Sparse(latent, _) | Projection::Following(latent, _) => {
                self.heads * latent.value_width
            }
        }
    }

    pub(super) fn geometry(&self) -> Geometry {
        match self.projection {
            Projection::Grouped(grouped) | Projection::Gated(grouped) | Projection::Varied(grouped, _) => {
                grouped.geometry(self.heads)
            }
            Projection::Recurrent(_) | Projection::SigmoidRecurrent(_) => {
                unreachable!("a recurrent part is no attention")
            }
            Projection::Relative(relative) => relative.geometry(self.heads),
            Projection::Compressed(compressed) => compressed.geometry(self.heads),
            Projection::Latent(latent) | Projection::Sparse(latent, _) | Projection::Following(latent, _) => {
                latent.geometry(self.heads)
            }
        }
    }
}
