//! Where the queries, keys and values lie in a projected row.

use relay_kernels::{KvFormat, KvShape};

/// Where things lie in a projected row. It begins with `[heads][key_width]` of queries and `[kv_heads][key_width]`
/// of keys. The values, `[kv_heads][value_width]`, follow those or else are the start of the only key.
#[derive(Clone, Copy, Debug)]
pub struct Geometry {
    pub heads: usize,
    pub kv_heads: usize,
    pub key_width: usize,
    pub value_width: usize,
    pub values_at: usize,
    pub row_width: usize,
}

impl Geometry {
    pub fn keys_at(&self) -> usize {
        self.heads * self.key_width
    }

    /// Heads that are too wide for integers keep floats.
    pub fn kv_shape(&self, format: KvFormat) -> KvShape {
        let Geometry { key_width, value_width, values_at, .. } = *self;
        let shape = KvShape { key_width, value_width, value_is_in_key: values_at == self.keys_at(), format };
        if shape.suits_integers() { shape } else { KvShape { format: format.precision().into(), ..shape } }
    }
}
