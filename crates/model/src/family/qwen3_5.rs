//! Qwen3.5 and 3.6: three blocks in four are recurrent, and the fourth has gated attention. Experts have a shared one beside them.

use super::{Dialect, Family, Settings, qwen};
use crate::decoder::{
    AttentionConfig, Config, ExpertsConfig, FeedForwardConfig, LayerConfig, NormsLackOne, Pairing,
    Projection, RecurrentConfig, Shared, Style,
};

pub const QWEN_3_5: Family =
    Family { hugging_face: &["qwen3_5_text", "qwen3_5_moe_text"], gguf: &["qwen35", "qwen35moe"], configure };

fn configure(settings: &Settings<'_>) -> Result<Config, String> {
    settings.expect("attn_output_gate", true)?;
    settings.expect("output_gate_type", "swish".to_owned())?;
    let grouped = qwen::with_norms(settings)?;
    let layers = layers(settings, Projection::Gated(grouped), Projection::Recurrent)?;
    let config = settings
        .config(settings.partial_rope(grouped.head_width, Pairing::Halves)?, |index| layers[index])?;
    Ok(Config {
        style: Style { norms_lack_one: settings.lacking_one(NormsLackOne::All), ..Style::default() },
        ..config
    })
}

/// Each block, with the `full` attention or with a recurrent part of this `kind`.
pub fn layers(
    settings: &Settings<'_>,
    full: Projection,
    kind: fn(RecurrentConfig) -> Projection,
) -> Result<Vec<LayerConfig>, String> {
    let (full, recurrent) = (AttentionConfig::new(settings.heads()?, full), recurrent(settings, kind)?);
    let (feed_forward, listed) = (feed_forward(settings)?, settings.recurrent_blocks());
    let period = settings.optional("full_attention_interval").unwrap_or(4);
    let layer = |index: usize| {
        let is_recurrent = listed.get(index).copied().unwrap_or(!(index + 1).is_multiple_of(period));
        LayerConfig { attention: if is_recurrent { recurrent } else { full }, feed_forward }
    };
    Ok((0..settings.blocks()?).map(layer).collect())
}

fn recurrent(
    settings: &Settings<'_>,
    kind: fn(RecurrentConfig) -> Projection,
) -> Result<AttentionConfig, String> {
    let (heads, is_converted) =
        (settings.count("linear_num_value_heads")?, settings.dialect == Dialect::Gguf);
    let config = RecurrentConfig {
        key_heads: settings.count("linear_num_key_heads")?,
        key_width: settings.count("linear_key_head_dim")?,
        value_width: match settings.dialect {
            Dialect::HuggingFace => settings.count("linear_value_head_dim")?,
            Dialect::Gguf => settings.count("ssm.inner_size")? / heads.max(1),
        },
        taps: settings.count("linear_conv_kernel_dim")?,
        is_converted,
    };
    Ok(AttentionConfig::new(heads, kind(config)))
}

fn feed_forward(settings: &Settings<'_>) -> Result<FeedForwardConfig, String> {
    let dense_width = settings.count("intermediate_size");
    let Some(router) = settings.router()? else { return dense_width.map(FeedForwardConfig::Dense) };
    settings.expect("norm_topk_prob", true)?;
    Ok(FeedForwardConfig::Experts(ExpertsConfig {
        shared: Shared::Gated(settings.count("shared_expert_intermediate_size")?),
        gate_up: qwen::gate_up(settings, 0),
        ..ExpertsConfig::plain(router, settings.count("moe_intermediate_size")?)
    }))
}
