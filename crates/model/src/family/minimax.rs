//! MiniMax-M2 and its successors up to M2.7: one norm over all heads, RoPE on half of each, and experts that a sigmoid picks.

use super::{Dialect, Family, Settings};
use crate::decoder::{
    Config, ExpertsConfig, FeedForwardConfig, GroupedConfig, HeadNorms, LayerConfig, Pairing, RouterConfig,
    Scoring,
};

pub const MINIMAX_M2: Family = Family { hugging_face: &["minimax_m2"], gguf: &["minimax-m2"], configure };

fn configure(settings: &Settings<'_>) -> Result<Config, String> {
    check_restated(settings)?;
    let grouped = GroupedConfig { norms: HeadNorms::Joint, ..settings.grouped()? };
    let plain = settings.router()?.ok_or("it has no experts")?;
    let router = RouterConfig { scoring: Scoring::Sigmoid, corrected: true, ..plain };
    let experts = ExpertsConfig::plain(router, settings.count("intermediate_size")?);
    let layer = LayerConfig {
        attention: settings.attention(grouped)?,
        feed_forward: FeedForwardConfig::Experts(experts),
    };
    settings.config(settings.partial_rope(grouped.head_width, Pairing::Halves)?, |_| layer)
}

/// Its files have settings for other models of MiniMax's, which must say what this one does.
fn check_restated(settings: &Settings<'_>) -> Result<(), String> {
    /// In `attn_type_list`. 0 is linear attention.
    const FULL_ATTENTION: u8 = 1;
    /// In `expert_gating_func`.
    const SIGMOID: u8 = 2;
    if settings.dialect == Dialect::Gguf {
        settings.expect("norm_topk_prob", true)?;
        return settings.expect("expert_gating_func", SIGMOID);
    }
    settings.expect("use_qk_norm", true)?;
    settings.expect("qk_norm_type", "per_layer".to_owned())?;
    settings.expect("use_routing_bias", true)?;
    settings.expect("scoring_func", "sigmoid".to_owned())?;
    settings.expect("shared_intermediate_size", 0)?;
    for part in ["full_attention", "linear_attention", "mlp"] {
        settings.expect(&format!("layernorm_{part}_beta"), 1.0)?;
    }
    // It has no dense block and no shared expert.
    settings.optional::<usize>("mlp_intermediate_size");
    settings.optional::<String>("shared_moe_mode");
    settings.expect_each("attn_type_list", |_| FULL_ATTENTION)
}
