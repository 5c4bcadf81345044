//! GLM-4.5, its Air and GLM-4.6: grouped-query attention with RoPE on half of each head, and DeepSeek-V3's experts.
//! GLM-5 and 5.1 are DeepSeek-V3.2 in other sizes. In 5.2 and 5.3 most blocks follow an earlier block's indexer.

use super::{Dialect, Family, Settings, deepseek};
use crate::decoder::{Config, FeedForwardConfig, GroupedConfig, HeadNorms, LayerConfig, Pairing};
use serde_json::Value;

pub const GLM_4_MOE: Family = Family { hugging_face: &["glm4_moe"], gguf: &["glm4moe"], configure };

pub const GLM_5: Family = Family {
    hugging_face: &["glm_moe_dsa"],
    gguf: &["glm-dsa"],
    configure: |settings| {
        // It is about blocks for speculative decoding.
        settings.optional::<bool>("index_share_for_mtp_iteration");
        deepseek::configure(
            settings,
            Some(deepseek::indexer(settings, Pairing::Neighbours)?),
            &followers(settings)?,
        )
    },
};

/// Whether each block lacks an indexer of its own.
fn followers(settings: &Settings<'_>) -> Result<Vec<bool>, String> {
    /// A GGUF file that does not list its indexers is taken for GLM-5.2's from this context on, as llama.cpp takes it.
    const CONTEXT_OF_5_2: usize = 1 << 20;
    let blocks = settings.blocks()?;
    // The `first` few blocks have one, and then the last of each `period`.
    let periodic = |first: usize, period: usize| {
        Vec::from_iter((1..=blocks).map(|count| !count.saturating_sub(first).is_multiple_of(period.max(1))))
    };
    let listed = |name: &str| {
        let kinds = match settings.optional(name)? {
            Value::String(letters) => letters.chars().map(|letter| letter.to_string().into()).collect(),
            Value::Null => return None,
            kinds => kinds.as_array().cloned().unwrap_or_default(),
        };
        let follows = |kind: &Value| match kind.to_string().trim_matches('"') {
            "full" | "F" | "true" | "1" => Some(false),
            "shared" | "S" | "false" | "0" => Some(true),
            _ => None,
        };
        let followers =
            kinds.iter().map(follows).collect::<Option<Vec<_>>>().filter(|listed| listed.len() >= blocks);
        Some(followers.ok_or_else(|| settings.reader.unsupported(name)))
    };
    let usual = match settings.dialect {
        Dialect::Gguf if settings.count("max_position_embeddings")? >= CONTEXT_OF_5_2 => periodic(3, 4),
        _ => periodic(
            settings.optional("index_skip_topk_offset").unwrap_or(2),
            settings.optional("index_topk_freq").unwrap_or(1),
        ),
    };
    listed("indexer_types").or(listed("index_topk_pattern")).unwrap_or(Ok(usual))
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
