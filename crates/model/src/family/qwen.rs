//! Qwen2 and Qwen2.5 have biases on queries, keys and values. Qwen3 norms its heads instead, and may have experts.

use super::{Family, Settings};
use crate::decoder::{
    AttentionConfig, Config, ExpertsConfig, FeedForwardConfig, GroupedConfig, LayerConfig, Pairing,
    RouterConfig,
};

pub const QWEN_2: Family = Family {
    hugging_face: &["qwen2"],
    gguf: &["qwen2"],
    configure: |settings| {
        // It has its biases whatever this says.
        settings.optional::<bool>("attention_bias");
        dense(settings, GroupedConfig { biased: true, ..settings.grouped()? })
    },
};

pub const QWEN_3: Family = Family {
    hugging_face: &["qwen3"],
    gguf: &["qwen3"],
    configure: |settings| dense(settings, GroupedConfig { normed: true, ..settings.grouped()? }),
};

pub const QWEN_3_MOE: Family =
    Family { hugging_face: &["qwen3_moe"], gguf: &["qwen3moe"], configure: mixture };

fn dense(settings: &Settings<'_>, grouped: GroupedConfig) -> Result<Config, String> {
    let attention = settings.attention(grouped)?;
    let feed_forward = FeedForwardConfig::Dense(settings.count("intermediate_size")?);
    let (window, sliding) = (window(settings), settings.sliding_blocks());
    let first_sliding = settings.optional("max_window_layers").unwrap_or(0);
    settings.config(settings.rope(grouped.head_width, Pairing::Halves)?, |index| {
        let window = window.filter(|_| sliding.get(index).copied().unwrap_or(index >= first_sliding));
        LayerConfig { attention: AttentionConfig { window, ..attention }, feed_forward }
    })
}

fn mixture(settings: &Settings<'_>) -> Result<Config, String> {
    let grouped = GroupedConfig { normed: true, ..settings.grouped()? };
    let attention = AttentionConfig { window: window(settings), ..settings.attention(grouped)? };
    let normalised = settings.optional("norm_topk_prob").unwrap_or(true);
    let router = RouterConfig { normalised, ..settings.router()?.ok_or("it has no experts")? };
    let experts = ExpertsConfig::plain(router, settings.count("moe_intermediate_size")?);
    let dense = FeedForwardConfig::Dense(settings.count("intermediate_size")?);
    settings.config(settings.rope(grouped.head_width, Pairing::Halves)?, |index| {
        let has_experts = settings.has_tensor(index, "ffn_gate_inp.weight");
        LayerConfig {
            attention,
            feed_forward: if has_experts { FeedForwardConfig::Experts(experts) } else { dense },
        }
    })
}

/// Qwen's settings name a window even when it is not used.
fn window(settings: &Settings<'_>) -> Option<usize> {
    let is_used = settings.optional("use_sliding_window") == Some(true);
    settings.window().filter(|_| is_used)
}
