//! A Llama's dimensions, and the tensors that follow from them.

/// The shape of a Llama's layers and ends.
#[derive(Clone, Copy, Debug)]
pub struct Config {
    pub width: usize,
    pub heads: usize,
    pub kv_heads: usize,
    pub head_width: usize,
    pub feed_forward_width: usize,
    pub vocabulary: usize,
    pub context: u32,
    pub norm_epsilon: f32,
    pub rope_theta: f32,
}

/// One array of weights, named and shaped as in a Hugging Face checkpoint.
#[derive(Debug)]
pub struct Tensor {
    pub name: String,
    pub role: Role,
    /// A matrix is `[outputs, inputs]`.
    pub shape: Vec<usize>,
}

/// What a tensor is for.
#[derive(Clone, Copy, Debug)]
pub enum Role {
    Embedding,
    Norm,
    QueryOrKey,
    Linear,
    Head,
}

impl Config {
    /// The width of all query heads together.
    pub fn query_width(&self) -> usize {
        self.heads * self.head_width
    }

    /// The width of all key heads, or of all value heads, together.
    pub fn kv_width(&self) -> usize {
        self.kv_heads * self.head_width
    }

    /// The tensors of layer `index`, in the order of their use.
    pub fn layer_tensors(&self, index: u16) -> [Tensor; 9] {
        [
            ("input_layernorm", Role::Norm, vec![self.width]),
            ("self_attn.q_proj", Role::QueryOrKey, vec![self.query_width(), self.width]),
            ("self_attn.k_proj", Role::QueryOrKey, vec![self.kv_width(), self.width]),
            ("self_attn.v_proj", Role::Linear, vec![self.kv_width(), self.width]),
            ("self_attn.o_proj", Role::Linear, vec![self.width, self.query_width()]),
            ("post_attention_layernorm", Role::Norm, vec![self.width]),
            ("mlp.gate_proj", Role::Linear, vec![self.feed_forward_width, self.width]),
            ("mlp.up_proj", Role::Linear, vec![self.feed_forward_width, self.width]),
            ("mlp.down_proj", Role::Linear, vec![self.width, self.feed_forward_width]),
        ]
        .map(|(name, role, shape)| Tensor {
            name: format!("model.layers.{index}.{name}.weight"),
            role,
            shape,
        })
    }

    /// The tensors outside the layers, in the order of their use.
    pub fn end_tensors(&self) -> [Tensor; 3] {
        [
            ("model.embed_tokens", Role::Embedding, vec![self.vocabulary, self.width]),
            ("model.norm", Role::Norm, vec![self.width]),
            ("lm_head", Role::Head, vec![self.vocabulary, self.width]),
        ]
        .map(|(name, role, shape)| Tensor { name: format!("{name}.weight"), role, shape })
    }
}
