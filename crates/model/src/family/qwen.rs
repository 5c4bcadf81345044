//! Qwen2 and Qwen2.5 have biases on queries, keys and values. Qwen3 norms its heads instead, and may have experts.
//! Qwen3-VL's text model is Qwen3.

use super::{Dialect, Family, Settings};
use crate::decoder::{
    AttentionConfig, Config, ExpertsConfig, FeedForwardConfig, GateUp, GroupedConfig, HeadNorms, LayerConfig,
    Pairing, RouterConfig,
};

pub const QWEN_2: Family = Family {
    hugging_face: &["qwen2"],
    gguf: &["qwen2"],
    configure: |settings| {
        // It has its biases whatever this says.
        settings.optional::<bool>("attention_bias");
        settings.expect("qkv_bias", true)?;
        dense(settings, GroupedConfig { biased: true, ..settings.grouped()? })
    },
};

pub const QWEN_3: Family = Family {
    hugging_face: &["qwen3", "qwen3_vl_text"],
    gguf: &["qwen3", "qwen3vl"],
    configure: |settings| dense(settings, with_norms(settings)?),
};

pub const QWEN_3_MOE: Family = Family {
    hugging_face: &["qwen3_moe", "qwen3_vl_moe_text"],
    gguf: &["qwen3moe", "qwen3vlmoe"],
    configure: mixture,
};

/// Qwen3's heads.
pub fn with_norms(settings: &Settings<'_>) -> Result<GroupedConfig, String> {
    settings.expect("use_qk_norm", true)?;
    settings.expect("qkv_bias", false)?;
    pass_over_pictures(settings)?;
    Ok(GroupedConfig { norms: HeadNorms::Each, ..settings.grouped()? })
}

/// Qwen3-VL turns some pairs by a patch's row or column, and adds patches to its first blocks' outputs. A word's row and
/// column are both its position, so text gets plain RoPE.
fn pass_over_pictures(settings: &Settings<'_>) -> Result<(), String> {
    const SECTIONS: &str = "rope.mrope_section";
    settings.optional::<bool>("rope.mrope_interleaved");
    settings.optional::<usize>("n_deepstack_layers");
    match settings.optional::<Vec<usize>>(SECTIONS).as_deref() {
        None | Some([_, _, _]) => Ok(()),
        // llama.cpp has a fourth section, which is not turned by a word's position.
        Some([_, _, _, 0]) if settings.dialect == Dialect::Gguf => Ok(()),
        Some(_) => Err(settings.reader.unsupported(SECTIONS)),
    }
}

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
    let grouped = with_norms(settings)?;
    let attention = AttentionConfig { window: window(settings), ..settings.attention(grouped)? };
    let normalised = settings.optional("norm_topk_prob").unwrap_or(true);
    let router = RouterConfig { normalised, ..settings.router()?.ok_or("it has no experts")? };
    let plain = ExpertsConfig::plain(router, settings.count("moe_intermediate_size")?);
    let dense = FeedForwardConfig::Dense(settings.count("intermediate_size")?);
    settings.config(settings.rope(grouped.head_width, Pairing::Halves)?, |index| {
        let has_experts = settings.has_tensor(index, "ffn_gate_inp.weight");
        let experts = ExpertsConfig { gate_up: gate_up(settings, index), ..plain };
        LayerConfig {
            attention,
            feed_forward: if has_experts { FeedForwardConfig::Experts(experts) } else { dense },
        }
    })
}

/// How the experts of a block are stored.
pub fn gate_up(settings: &Settings<'_>, block: usize) -> GateUp {
    if settings.has_tensor(block, "ffn_gate_up_exps.weight") { GateUp::Halves } else { GateUp::Apart }
}

/// Qwen's settings name a window even when it is not used.
fn window(settings: &Settings<'_>) -> Option<usize> {
    let is_used = settings.optional("use_sliding_window") == Some(true);
    settings.window().filter(|_| is_used)
}
