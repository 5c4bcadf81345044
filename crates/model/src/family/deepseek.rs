//! DeepSeek-V3 and R1: latent attention, a few dense blocks, and then routed experts in groups beside a shared one.

use super::rope::yarn_gain;
use super::{Dialect, Family, Settings};
use crate::decoder::{
    AttentionConfig, Config, ExpertsConfig, FeedForwardConfig, LatentConfig, LayerConfig, Pairing,
    Projection, RouterConfig, Scoring,
};

pub const DEEPSEEK_V3: Family = Family { hugging_face: &["deepseek_v3"], gguf: &["deepseek2"], configure };

fn configure(settings: &Settings<'_>) -> Result<Config, String> {
    let latent = latent(settings)?;
    let mut attention = AttentionConfig::new(settings.heads()?, Projection::Latent(latent));
    let neighbours = settings.optional("rope_interleave").unwrap_or(true);
    let mut rope =
        settings.rope(latent.rotary_width, if neighbours { Pairing::Neighbours } else { Pairing::Halves })?;
    // YaRN's gain goes to whole heads, through the scale of the scores, and not only to their rotary parts.
    if let Some((factor, strength)) = settings.optional("rope.factor").zip(yarn_strength(settings)) {
        let gain = yarn_gain(factor, strength);
        attention.scale *= gain * gain;
        rope.gain = yarn_gain(factor, settings.optional("rope.mscale").unwrap_or(strength)) / gain;
    }
    let dense = FeedForwardConfig::Dense(settings.count("intermediate_size")?);
    let dense_blocks = settings.count("first_k_dense_replace")?;
    let experts = FeedForwardConfig::Experts(experts(settings, dense_blocks)?);
    settings.config(rope, |index| LayerConfig {
        attention,
        feed_forward: if index < dense_blocks { dense } else { experts },
    })
}

fn latent(settings: &Settings<'_>) -> Result<LatentConfig, String> {
    let (rotary_width, joined) =
        (settings.count("qk_rope_head_dim")?, settings.has_tensor(0, "attn_kv_b.weight"));
    let (plain_width, value_width) = match settings.dialect {
        Dialect::HuggingFace => (settings.count("qk_nope_head_dim")?, settings.count("v_head_dim")?),
        Dialect::Gguf => {
            // Files that llama.cpp wrote before it split `attn_kv_b` have these under the usual names.
            let length =
                |key| settings.count(&format!("attention.{key}_length{}", if joined { "" } else { "_mla" }));
            (length("key")?.saturating_sub(rotary_width), length("value")?)
        }
    };
    let (query_rank, latent_width) = (settings.optional("q_lora_rank"), settings.count("kv_lora_rank")?);
    Ok(LatentConfig { query_rank, latent_width, plain_width, rotary_width, value_width, joined })
}

fn yarn_strength(settings: &Settings<'_>) -> Option<f32> {
    let in_gguf = || settings.optional("rope.scaling.yarn_log_multiplier").map(|tenth: f32| 10.0 * tenth);
    settings.optional("rope.mscale_all_dim").or_else(in_gguf).filter(|&strength| strength != 0.0)
}

fn experts(settings: &Settings<'_>, first_block: usize) -> Result<ExpertsConfig, String> {
    // GGUF's `deepseek2` is also DeepSeek-V2, whose router differs and has no corrections.
    if !settings.has_tensor(first_block, "exp_probs_b.bias") {
        return Err("its router is DeepSeek-V2's, and only DeepSeek-V3's is supported".into());
    }
    let router = RouterConfig {
        scoring: Scoring::Sigmoid,
        corrected: true,
        groups: settings.optional("n_group").unwrap_or(1),
        chosen_groups: settings.optional("topk_group").unwrap_or(1),
        normalised: settings.optional("norm_topk_prob").unwrap_or(false),
        scale: settings.optional("routed_scaling_factor").unwrap_or(1.0),
        ..settings.router()?.ok_or("it has no experts")?
    };
    let inner_width = settings.count("moe_intermediate_size")?;
    let shared = settings.optional("n_shared_experts").filter(|&count: &usize| count > 0);
    let shared_width = shared.map(|count| count.saturating_mul(inner_width));
    Ok(ExpertsConfig { shared_width, ..ExpertsConfig::plain(router, inner_width) })
}
