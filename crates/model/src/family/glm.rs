//! GLM-4.5, its Air and GLM-4.6: grouped-query attention with RoPE on half of each head, and DeepSeek-V3's experts.

use super::{Family, Settings, deepseek};
use crate::decoder::{Config, FeedForwardConfig, GroupedConfig, HeadNorms, LayerConfig, Pairing};

pub const GLM_4_MOE: Family = Family { hugging_face: &["glm4_moe"], gguf: &["glm4moe"], configure };

fn configure(settings: &Settings<'_>) -> Result<Config, String> {
    // A GGUF file says these only by its tensors.
    let has = |setting, tensor| settings.optional(setting).unwrap_or(settings.has_tensor(0, tensor));
    let (biased, normed) = (has("attention_bias", "attn_q.bias"), has("use_qk_norm", "attn_q_norm.weight"));
    let norms = if normed { HeadNorms::Each } else { HeadNorms::None };
    let grouped = GroupedConfig { biased, norms, ..settings.grouped()? };
    let attention = settings.attention(grouped)?;
    let dense = FeedForwardConfig::Dense(settings.count("intermediate_size")?);
    let dense_blocks = settings.count("first_k_dense_replace")?;
    // No published model of the family groups its experts, and older GGUF files do not say so.
    let experts = FeedForwardConfig::Experts(deepseek::experts(settings, dense_blocks, Some((1, 1)))?);
    settings.config(settings.partial_rope(grouped.head_width, Pairing::Halves)?, |index| LayerConfig {
        attention,
        feed_forward: if index < dense_blocks { dense } else { experts },
    })
}
