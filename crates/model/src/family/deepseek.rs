//! DeepSeek-V3, R1 and Kimi K2: latent attention, a few dense blocks, and then routed experts in groups beside a shared one.
//! DeepSeek-V3.2 and GLM-5 add an indexer, which makes that attention sparse.

use super::rope::{Ramp, yarn_gain};
use super::{Dialect, Family, Settings};
use crate::decoder::{
    AttentionConfig, Config, ExpertsConfig, FeedForwardConfig, IndexerConfig, LatentConfig, LayerConfig,
    Pairing, Projection, RouterConfig, Scoring, Shared,
};

pub const DEEPSEEK_V3: Family = Family {
    hugging_face: &["deepseek_v3", "kimi_k2"],
    gguf: &["deepseek2"],
    configure: |settings| configure(settings, None, &[]),
};

pub const DEEPSEEK_V3_2: Family = Family {
    hugging_face: &["deepseek_v32"],
    gguf: &["deepseek32"],
    configure: |settings| configure(settings, Some(indexer(settings, Pairing::Halves)?), &[]),
};

/// The `followers` are true for each block that has no indexer of its own, and takes the picks of the block before it.
pub fn configure(
    settings: &Settings<'_>,
    indexer: Option<IndexerConfig>,
    followers: &[bool],
) -> Result<Config, String> {
    let latent = latent(settings)?;
    let projection =
        indexer.map_or(Projection::Latent(latent), |indexer| Projection::Sparse(latent, indexer));
    let mut attention = AttentionConfig::new(settings.heads()?, projection);
    let neighbours = settings.optional("rope_interleave").unwrap_or(true);
    let pairing = if neighbours { Pairing::Neighbours } else { Pairing::Halves };
    let (groups, ramp) = published(settings)?;
    let mut rope = settings.rope_with(latent.rotary_width, pairing, ramp)?;
    // YaRN's gain goes to whole heads, through the scale of the scores, and not only to their rotary parts.
    if let Some(strength) = yarn_strength(settings) {
        let gain = yarn_gain(settings.required("rope.factor")?, strength);
        attention.scale *= gain * gain;
        // GGUF has no `mscale`. In every published model it is `mscale_all_dim`, which cancels it.
        if settings.dialect == Dialect::Gguf {
            rope.gain = 1.0;
        }
    }
    let dense = FeedForwardConfig::Dense(settings.count("intermediate_size")?);
    let dense_blocks = settings.count("first_k_dense_replace")?;
    settings.expect_each("mlp_layer_types", |index| {
        String::from(if index < dense_blocks { "dense" } else { "sparse" })
    })?;
    let experts = FeedForwardConfig::Experts(experts(settings, dense_blocks, groups)?);
    settings.config(rope, |index| LayerConfig {
        attention: match indexer.filter(|_| followers.get(index) == Some(&true)) {
            Some(indexer) => {
                AttentionConfig { projection: Projection::Following(latent, indexer.chosen), ..attention }
            }
            None => attention,
        },
        feed_forward: if index < dense_blocks { dense } else { experts },
    })
}

/// The indexer of a family in which it pairs its dimensions so.
pub fn indexer(settings: &Settings<'_>, pairing: Pairing) -> Result<IndexerConfig, String> {
    // transformers heeds neither for these families, and other engines both.
    settings.expect("rope_interleave", true)?;
    settings.expect("indexer_rope_interleave", pairing == Pairing::Neighbours)?;
    Ok(IndexerConfig {
        heads: settings.count("index_n_heads")?,
        head_width: settings.count("index_head_dim")?,
        pairing,
        chosen: settings.count("index_topk")?,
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
    settings.optional("rope.rope_type").filter(|kind: &String| kind == "yarn")?;
    let in_gguf = || settings.nonzero("rope.scaling.yarn_log_multiplier").map(|tenth| 10.0 * tenth);
    settings.nonzero("rope.mscale_all_dim").or_else(in_gguf)
}

/// `usual_groups` stand in where the settings name none.
pub fn experts(
    settings: &Settings<'_>,
    first_block: usize,
    usual_groups: Option<(usize, usize)>,
) -> Result<ExpertsConfig, String> {
    // GGUF's `deepseek2` is also DeepSeek-V2, whose router differs and has no corrections.
    if !settings.has_tensor(first_block, "exp_probs_b.bias") {
        return Err("its router is DeepSeek-V2's, and only DeepSeek-V3's is supported".into());
    }
    settings.expect("topk_method", "noaux_tc".to_owned())?;
    let plain = settings.router()?.ok_or("it has no experts")?;
    let (groups, chosen_groups) = groups(settings, usual_groups)?;
    let router = RouterConfig {
        scoring: scoring(settings)?,
        corrected: true,
        groups,
        chosen_groups,
        normalised: settings.optional("norm_topk_prob").unwrap_or(false),
        scale: settings.nonzero("routed_scaling_factor").unwrap_or(1.0),
        ..plain
    };
    let inner_width = settings.count("moe_intermediate_size")?;
    let shared = settings.optional("n_shared_experts").filter(|&count: &usize| count > 0);
    let shared = shared.map_or(Shared::None, |count| Shared::Plain(count.saturating_mul(inner_width)));
    Ok(ExpertsConfig { shared, ..ExpertsConfig::plain(router, inner_width) })
}

fn scoring(settings: &Settings<'_>) -> Result<Scoring, String> {
    const KEY: &str = "expert_gating_func";
    if settings.dialect == Dialect::HuggingFace {
        return settings.expect("scoring_func", "sigmoid".to_owned()).map(|()| Scoring::Sigmoid);
    }
    // Without the key llama.cpp takes a softmax, although the file's original had a sigmoid.
    match settings.count(KEY)? {
        1 => Ok(Scoring::Softmax),
        2 => Ok(Scoring::Sigmoid),
        _ => Err(settings.reader.unsupported(KEY)),
    }
}

/// The best-known GGUF files are older than the keys for groups and for YaRN's ramp. Of any other model we cannot know
/// what was dropped.
fn published(settings: &Settings<'_>) -> Result<(Option<(usize, usize)>, Ramp), String> {
    let experts = settings.router()?.map(|router| router.experts);
    Ok(match (experts, settings.count("hidden_size")?, settings.vocabulary) {
        // DeepSeek-V3, R1 and V3.2.
        (Some(256), 7168, 129_280) => (Some((8, 4)), Ramp::USUAL),
        // Kimi K2.
        (Some(384), 7168, 163_840) if settings.dialect == Dialect::Gguf => {
            (Some((1, 1)), Ramp { beta_fast: 1.0, ..Ramp::USUAL })
        }
        _ => (None, Ramp::USUAL),
    })
}

/// How many groups the experts form, and how many of those a row may use.
fn groups(settings: &Settings<'_>, usual: Option<(usize, usize)>) -> Result<(usize, usize), String> {
    match (settings.optional::<usize>("n_group"), settings.optional("topk_group"), usual) {
        (None, None, Some(usual)) => Ok(usual),
        (Some(0 | 1), None | Some(0 | 1), _) => Ok((1, 1)),
        _ => Ok((settings.count("n_group")?, settings.count("topk_group")?)),
    }
}
