//! A Llama's dimensions, and the tensors that follow from them.

use relay_kernels::Format;
use serde::{Deserialize, Serialize};

/// The shape of a Llama's layers and ends.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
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
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Role {
    Embedding,
    Norm,
    QueryOrKey,
    Linear,
    Head,
}

impl Tensor {
    pub fn weights(&self) -> usize {
        self.shape.iter().product()
    }

    /// The length of a row. A vector is one row.
    pub fn inputs(&self) -> usize {
        self.shape[self.shape.len() - 1]
    }

    pub fn outputs(&self) -> usize {
        self.weights() / self.inputs()
    }

    /// `None` if the format has no rows of that length.
    pub fn stored_bytes(&self, format: Format) -> Option<usize> {
        Some(format.row_bytes(self.inputs())? * self.outputs())
    }
}

impl Config {
    /// Whether the kernels can run such a model.
    pub fn check(&self) -> Result<(), String> {
        /// Far above any real model, and far below overflow. Token ids travel as floats.
        const MOST: usize = 1 << 20;
        let steps = [
            ("width", self.width, 32),
            ("feed-forward width", self.feed_forward_width, 32),
            ("head width", self.head_width, 8),
            ("number of key-value heads", self.kv_heads, 1),
            ("number of heads", self.heads, self.kv_heads),
            ("width of all heads", self.heads.saturating_mul(self.head_width), 32),
            ("vocabulary", self.vocabulary, 1),
        ];
        match steps
            .into_iter()
            .find(|&(_, size, step)| !(1..=MOST).contains(&size) || !size.is_multiple_of(step))
        {
            Some((name, size, step)) => {
                Err(format!("its {name} is {size}, and must be a multiple of {step} up to {MOST}"))
            }
            None => Ok(()),
        }
    }

    /// The width of all query heads together.
    pub fn query_width(&self) -> usize {
        self.heads * self.head_width
    }

    /// The width of all key heads, or of all value heads, together.
    pub fn kv_width(&self) -> usize {
        self.kv_heads * self.head_width
    }

    /// The width of the query heads that share one key-value head.
    pub fn group_width(&self) -> usize {
        self.query_width() / self.kv_heads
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
