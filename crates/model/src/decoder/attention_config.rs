//! The kind and the sizes of a block's attention.

use super::geometry::Geometry;
use super::{GroupedConfig, LatentConfig, Rope, Tensor};
use relay_kernels::Precision;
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
}

impl AttentionConfig {
    /// With the usual scale, and no window, sinks or output bias.
    pub fn new(heads: usize, projection: Projection) -> AttentionConfig {
        let head_width = match projection {
            Projection::Grouped(grouped) => grouped.head_width,
            Projection::Latent(latent) => latent.plain_width.saturating_add(latent.rotary_width),
        };
        let scale = 1.0 / (head_width as f32).sqrt();
        AttentionConfig { heads, projection, scale, window: None, sinks: false, output_biased: false }
    }

    pub fn check(&self, rope: &Rope) -> Result<(), String> {
        /// Keeps scores finite, as the kernel needs them. Real scales are below 1.
        const MOST_SCALE: f32 = 65_536.0;
        let turned = match self.projection {
            Projection::Grouped(grouped) => grouped.check(self.heads).map(|()| grouped.head_width)?,
            Projection::Latent(latent) => latent.check(self.heads).map(|()| latent.rotary_width)?,
        };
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
            Projection::Grouped(grouped) => grouped.tensors(self.heads, width),
            Projection::Latent(latent) => latent.tensors(self.heads, width),
        };
        tensors.extend(self.sinks.then(|| Tensor::vector("attn_sinks", self.heads)));
        tensors.extend(Tensor::affine("attn_output", &[width, self.values_width()], self.output_biased));
        tensors
    }

    /// The memory that one position takes in a session's KV cache.
    pub fn position_bytes(&self, precision: Precision) -> usize {
        let geometry = self.geometry();
        geometry.kv_heads * geometry.kv_shape(precision).position_bytes()
    }

    /// Of all heads' values together.
    pub(super) fn values_width(&self) -> usize {
        match self.projection {
            Projection::Grouped(grouped) => self.heads * grouped.head_width,
            Projection::Latent(latent) => self.heads * latent.value_width,
        }
    }

    pub(super) fn geometry(&self) -> Geometry {
        match self.projection {
            Projection::Grouped(grouped) => grouped.geometry(self.heads),
            Projection::Latent(latent) => latent.geometry(self.heads),
        }
    }
}
