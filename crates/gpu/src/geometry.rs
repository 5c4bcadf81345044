//! The sizes of attention's heads.

use relay_model::device::{
    AttentionConfig, Config, GroupedConfig, IndexerConfig, LatentConfig, Projection, Variation,
};
use relay_model::{KvFormat, PAGE_POSITIONS};

/// Integers come in so many dimensions at a time, as in kernels/integer_pages.h.
pub const SLICE: usize = 64;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Geometry {
    pub heads: usize,
    pub kv_heads: usize,
    /// As many as `kv_heads`, or none if a value is the start of its key.
    pub value_heads: usize,
    pub key_width: usize,
    pub value_width: usize,
    pub indexer: Option<IndexerConfig>,
    pub has_integers: bool,
}

impl Geometry {
    /// `None` if no kernel computes such attention.
    pub fn of(config: &AttentionConfig, format: KvFormat) -> Option<Geometry> {
        let AttentionConfig { heads, projection, .. } = *config;
        let (kv_heads, value_heads, key_width, value_width) = match projection {
            Projection::Grouped(GroupedConfig { kv_heads, head_width, .. })
            | Projection::Gated(GroupedConfig { kv_heads, head_width, .. })
            | Projection::Varied(
                GroupedConfig { kv_heads, head_width, .. },
                Variation::KeysAsValues | Variation::Gate,
            ) => (kv_heads, kv_heads, head_width, head_width),
            Projection::Latent(LatentConfig { latent_width, rotary_width, .. })
            | Projection::Sparse(LatentConfig { latent_width, rotary_width, .. }, _) => {
                (1, 0, latent_width + rotary_width, latent_width)
            }
            _ => return None,
        };
        let indexer = if let Projection::Sparse(_, indexer) = projection { Some(indexer) } else { None };
        let has_integers = config.kv_shapes(format).any(|shape| shape.format == KvFormat::Integers);
        Some(Geometry { heads, kv_heads, value_heads, key_width, value_width, indexer, has_integers })
    }

    /// Each that a model has, once.
    pub fn all(config: &Config, format: KvFormat) -> Vec<Geometry> {
        let mut all = Vec::new();
        for geometry in config.layers.iter().filter_map(|layer| Geometry::of(&layer.attention, format)) {
            if !all.contains(&geometry) {
                all.push(geometry);
            }
        }
        all
    }

    pub fn page_bytes(self) -> usize {
        let of_indexer = self.indexer.map_or(0, |indexer| indexer.head_width);
        self.attended_page_bytes() + PAGE_POSITIONS as usize * of_indexer * size_of::<u16>()
    }

    /// Without the indexer's keys, which follow.
    pub fn attended_page_bytes(self) -> usize {
        let of_position = if self.has_integers {
            let [keys, values] = [self.key_slices(), self.value_slices()].map(|slices| slices * SLICE);
            self.kv_heads * (keys * 3 / 2 + 2 * size_of::<f32>()) + self.value_heads * values
        } else {
            (self.kv_heads + self.value_heads) * self.key_width * size_of::<u16>()
        };
        PAGE_POSITIONS as usize * of_position
    }

    pub fn value_slices(self) -> usize {
        self.value_width.div_ceil(SLICE)
    }

    pub fn key_slices(self) -> usize {
        self.value_slices() + (self.key_width - self.value_width).div_ceil(SLICE)
    }

    /// The query heads that share a key-value head.
    pub fn group(self) -> usize {
        self.heads / self.kv_heads
    }

    /// Of queries, keys and values.
    pub fn all_heads(self) -> usize {
        self.heads + self.kv_heads + self.value_heads
    }

    pub fn projected_width(self) -> usize {
        self.all_heads() * self.key_width
    }

    pub fn attended_width(self) -> usize {
        self.heads * self.value_width
    }
}
