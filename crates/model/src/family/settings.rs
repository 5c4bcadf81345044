//! A checkpoint's settings, asked for by their names in Hugging Face's `config.json` whichever kind of file they are in.

use crate::decoder::{AttentionConfig, Config, GroupedConfig, LayerConfig, Projection, Rope, RouterConfig};
use serde::de::DeserializeOwned;
use serde_json::Value;

/// Whose names for settings and tensors a checkpoint uses.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Dialect {
    Gguf,
    HuggingFace,
}

/// Each setting's name in `config.json`, and in a GGUF file after the architecture. Ours for those among RoPE's
/// parameters begin with `rope.`. A name that is not listed is the same in both.
const GGUF_NAMES: &[(&str, &str)] = &[
    ("num_hidden_layers", "block_count"),
    ("num_nextn_predict_layers", "nextn_predict_layers"),
    ("max_position_embeddings", "context_length"),
    ("hidden_size", "embedding_length"),
    ("intermediate_size", "feed_forward_length"),
    ("rms_norm_eps", "attention.layer_norm_rms_epsilon"),
    ("num_attention_heads", "attention.head_count"),
    ("num_key_value_heads", "attention.head_count_kv"),
    ("head_dim", "attention.key_length"),
    ("sliding_window", "attention.sliding_window"),
    ("q_lora_rank", "attention.q_lora_rank"),
    ("kv_lora_rank", "attention.kv_lora_rank"),
    ("qk_rope_head_dim", "rope.dimension_count"),
    ("num_local_experts", "expert_count"),
    ("num_experts_per_tok", "expert_used_count"),
    ("moe_intermediate_size", "expert_feed_forward_length"),
    ("first_k_dense_replace", "leading_dense_block_count"),
    ("n_shared_experts", "expert_shared_count"),
    ("n_group", "expert_group_count"),
    ("topk_group", "expert_group_used_count"),
    ("norm_topk_prob", "expert_weights_norm"),
    ("routed_scaling_factor", "expert_weights_scale"),
    ("rope.rope_theta", "rope.freq_base"),
    ("rope.rope_type", "rope.scaling.type"),
    ("rope.factor", "rope.scaling.factor"),
    ("rope.original_max_position_embeddings", "rope.scaling.original_context_length"),
    ("rope.attention_factor", "rope.scaling.yarn_attn_factor"),
    ("rope.beta_fast", "rope.scaling.yarn_beta_fast"),
    ("rope.beta_slow", "rope.scaling.yarn_beta_slow"),
    ("rope.truncate", "rope.scaling.yarn_truncate"),
];

pub struct Settings<'a> {
    pub dialect: Dialect,
    /// `config.json`, or a GGUF file's metadata.
    pub json: &'a Value,
    pub vocabulary: usize,
    pub tied_head: bool,
    /// What each of RoPE's frequencies is divided by. A GGUF file has these in place of Llama 3's RoPE settings.
    pub rope_divisors: Option<&'a [f32]>,
    /// Whether the block with this index has the tensor with this name.
    pub tensor_exists: &'a dyn Fn(usize, &str) -> bool,
}

impl Settings<'_> {
    /// `None` if the setting is absent, null or of another type.
    pub fn optional<T: DeserializeOwned>(&self, name: &str) -> Option<T> {
        let places = match (self.dialect, name.strip_prefix("rope.")) {
            // Version 5 of transformers moved RoPE's settings.
            (Dialect::HuggingFace, Some(key)) => {
                vec![&self.json["rope_parameters"][key], &self.json["rope_scaling"][key], &self.json[key]]
            }
            _ => vec![&self.json[self.key(name)]],
        };
        places.into_iter().find_map(|value| T::deserialize(value).ok())
    }

    pub fn required<T: DeserializeOwned>(&self, name: &str) -> Result<T, String> {
        self.optional(name).ok_or_else(|| format!("it lacks the setting `{}`", self.key(name)))
    }

    pub fn count(&self, name: &str) -> Result<usize, String> {
        self.required(name)
    }

    pub fn has_tensor(&self, block: usize, name: &str) -> bool {
        (self.tensor_exists)(block, name)
    }

    pub fn heads(&self) -> Result<usize, String> {
        self.count("num_attention_heads")
    }

    /// Grouped-query attention without biases or norms.
    pub fn grouped(&self) -> Result<GroupedConfig, String> {
        let heads = self.heads()?;
        let head_width = self.optional("head_dim").unwrap_or(self.count("hidden_size")? / heads.max(1));
        let kv_heads = self.optional("num_key_value_heads").unwrap_or(heads);
        Ok(GroupedConfig { kv_heads, head_width, biased: false, normed: false })
    }

    /// Attention to every position, without sinks.
    pub fn attention(&self, grouped: GroupedConfig) -> Result<AttentionConfig, String> {
        Ok(AttentionConfig::new(self.heads()?, Projection::Grouped(grouped)))
    }

    pub fn window(&self) -> Option<usize> {
        self.optional("sliding_window").filter(|&window| window > 0)
    }

    /// Whether a block has the sliding window, if the settings say so block by block.
    pub fn slides(&self, block: usize) -> Option<bool> {
        Some(self.json["layer_types"].get(block)? == "sliding_attention")
    }

    /// The usual router, if the model has experts.
    pub fn router(&self) -> Result<Option<RouterConfig>, String> {
        let names = ["num_local_experts", "num_experts", "n_routed_experts"];
        let experts = names.into_iter().find_map(|name| self.optional(name)).filter(|&experts| experts > 0);
        experts.map(|experts| Ok(RouterConfig::top(experts, self.count("num_experts_per_tok")?))).transpose()
    }

    /// How many blocks of a checkpoint's tensors follow the model's own. They predict further tokens, for
    /// speculative decoding, and we do not use them.
    pub fn draft_blocks(&self) -> usize {
        self.optional("num_nextn_predict_layers").unwrap_or(0)
    }

    /// The whole model, whose block with each index is made of `layer(index)`.
    pub fn config(&self, rope: Rope, layer: impl Fn(usize) -> LayerConfig) -> Result<Config, String> {
        if let Some(other) = self.optional::<String>("hidden_act").filter(|activation| activation != "silu") {
            return Err(format!("its activation is `{other}`, and only `silu` is supported"));
        }
        let uncounted = if self.dialect == Dialect::Gguf { self.draft_blocks() } else { 0 };
        let blocks = self.count("num_hidden_layers")?.saturating_sub(uncounted);
        if blocks > u16::MAX.into() {
            return Err(format!("it has {blocks} blocks"));
        }
        Ok(Config {
            width: self.count("hidden_size")?,
            vocabulary: self.vocabulary,
            context: self.count("max_position_embeddings")?.try_into().unwrap_or(u32::MAX),
            norm_epsilon: self.optional("rms_norm_eps").unwrap_or(1e-5),
            tied_head: self.tied_head,
            rope,
            layers: (0..blocks).map(layer).collect(),
        })
    }

    /// The setting's name in the file.
    fn key(&self, name: &str) -> String {
        match (self.dialect, self.json["general.architecture"].as_str()) {
            (Dialect::Gguf, Some(architecture)) => {
                let renamed = GGUF_NAMES.iter().find(|(ours, _)| *ours == name);
                format!("{architecture}.{}", renamed.map_or(name, |(_, theirs)| theirs))
            }
            _ => name.into(),
        }
    }
}
