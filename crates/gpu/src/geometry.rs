//! The sizes of attention's heads, which are the same in every block that a GPU takes.

use relay_model::PAGE_POSITIONS;
use relay_model::device::{AttentionConfig, GroupedConfig, IndexerConfig, LatentConfig, Projection};

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Geometry {
    pub heads: usize,
    pub kv_heads: usize,
    /// As many as `kv_heads`, or none if a value is the start of its key.
    pub value_heads: usize,
    pub key_width: usize,
    pub value_width: usize,
    pub indexer: Option<IndexerConfig>,
}

impl Geometry {
    /// `None` if no kernel computes such attention.
    pub fn of(&AttentionConfig { heads, projection, .. }: &AttentionConfig) -> Option<Geometry> {
        let (kv_heads, value_heads, key_width, value_width) = match projection {
            Projection::Grouped(GroupedConfig { kv_heads, head_width, .. }) => {
                (kv_heads, kv_heads, head_width, head_width)
            }
            Projection::Latent(LatentConfig { latent_width, rotary_width, .. })
            | Projection::Sparse(LatentConfig { latent_width, rotary_width, .. }, _) => {
                (1, 0, latent_width + rotary_width, latent_width)
            }
            _ => return None,
        };
        let indexer = if let Projection::Sparse(_, indexer) = projection { Some(indexer) } else { None };
        Some(Geometry { heads, kv_heads, value_heads, key_width, value_width, indexer })
    }

    pub fn page_bytes(self) -> usize {
        let of_indexer = self.indexer.map_or(0, |indexer| indexer.head_width);
        PAGE_POSITIONS as usize
            * ((self.kv_heads + self.value_heads) * self.key_width + of_indexer)
            * size_of::<u16>()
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
