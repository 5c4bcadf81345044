//! GLM-4.5, its Air and GLM-4.6: grouped-query attention with RoPE on half of each head, and DeepSeek-V3's experts.
//! GLM-5 and 5.1 are DeepSeek-V3.2 in other sizes.

use super::{Dialect, Family, Settings, deepseek};
use crate::decoder::{Config, FeedForwardConfig, GroupedConfig, HeadNorms, LayerConfig, Pairing};

pub const GLM_4_MOE: Family = Family { hugging_face: &["glm4_moe"], gguf: &["glm4moe"], configure };

pub const GLM_5: Family = Family {
    hugging_face: &["glm_moe_dsa"],
    gguf: &["glm-dsa"],
    configure: |settings| {
        check_own_indexers(settings).map_err(|problem| {
            problem + ": blocks that share an indexer, as in GLM-5.2, cannot be held by different peers"
        })?;
        deepseek::configure(settings, Some(deepseek::indexer(settings, Pairing::Neighbours)?))
    },
};

/// All that passes from one block to the next is a row, and no choice of positions.
fn check_own_indexers(settings: &Settings<'_>) -> Result<(), String> {
    /// A GGUF file that does not list its indexers is taken for GLM-5.2's from this context on, as llama.cpp takes it.
    const CONTEXT_OF_5_2: usize = 1 << 20;
    if settings.dialect == Dialect::HuggingFace {
        settings.expect_each("indexer_types", |_| "full".to_owned())?;
        return settings.expect("index_topk_freq", 1);
    }
    let is_listed = settings.optional::<Vec<bool>>("indexer_types").is_some();
    if !is_listed && settings.count("max_position_embeddings")? >= CONTEXT_OF_5_2 {
        return Err(settings.reader.unsupported("max_position_embeddings"));
    }
    settings.expect_each("indexer_types", |_| true)
}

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
