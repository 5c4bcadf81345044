//! Muse Glimmer: norms on both sides of each part, gated attention, and capped logits. Three blocks in four have a sliding window and
//! RoPE, and the fourth has neither.

use super::{Dialect, Family, Settings};
use crate::decoder::{
    AttentionConfig, Config, Ends, FeedForwardConfig, GroupedConfig, HeadNorms, LayerConfig, NormsLackOne,
    Pairing, Projection, Rope, Style, Updates, Variation,
};

pub const MUSE_GLIMMER: Family =
    Family { hugging_face: &["muse_glimmer_text"], gguf: &["muse-glimmer"], configure };

const PERIOD: usize = 4;

fn configure(settings: &Settings<'_>) -> Result<Config, String> {
    settings.expect("hidden_activation", "silu".to_owned())?;
    let theta = settings.optional("rope.rope_theta").unwrap_or(10_000.0);
    // llama.cpp's converter reorders the rows of queries and keys, and makes weights for their norms of the factor.
    let (pairing, norms, factor, slides) = match settings.dialect {
        Dialect::Gguf => {
            settings.expect("rope_local_base_freq", theta)?;
            (Pairing::Neighbours, HeadNorms::Each, 1.0, settings.sliding_pattern(PERIOD)?)
        }
        Dialect::HuggingFace => (
            Pairing::Halves,
            HeadNorms::Weightless,
            settings.required("qk_scale_factor")?,
            sliding_blocks(settings, theta)?,
        ),
    };
    let grouped = GroupedConfig { norms, ..settings.grouped()? };
    let usual = AttentionConfig::new(settings.heads()?, Projection::Varied(grouped, Variation::Gate));
    let window = settings.window().ok_or_else(|| settings.reader.unsupported("sliding_window"))?;
    let feed_forward = FeedForwardConfig::Dense(settings.count("intermediate_size")?);
    let unturned = Rope { frequencies: Vec::new(), gain: 1.0, pairing, unturned: grouped.head_width };
    let config = settings.config(unturned, |index| LayerConfig {
        attention: AttentionConfig {
            scale: factor * usual.scale,
            window: slides[index].then_some(window),
            ..usual
        },
        feed_forward,
    })?;
    let cap = settings.logit_cap(settings.required("output_multiplier")?)?;
    let style = Style {
        ends: Ends::NormedAndCapped(
            cap.ok_or_else(|| settings.reader.unsupported("final_logit_softcapping"))?,
        ),
        updates: Updates::NormedWith(settings.optional("post_norm_eps").unwrap_or(1e-8)),
        norms_lack_one: settings.lacking_one(NormsLackOne::InBlocks),
        window_rope: Some(settings.rope(grouped.head_width, pairing)?),
        ..Style::default()
    };
    Ok(Config { style, ..config })
}

/// A folder says apart which blocks have the window and which have RoPE, with this base. They must be the same.
fn sliding_blocks(settings: &Settings<'_>, theta: f32) -> Result<Vec<bool>, String> {
    let usual = Vec::from_iter((0..settings.blocks()?).rev().map(|later| !later.is_multiple_of(PERIOD)));
    let thetas = |turns: &[bool]| Vec::from_iter(turns.iter().map(|&turns| if turns { theta } else { 0.0 }));
    let slides = Some(settings.sliding_blocks()).filter(|listed| !listed.is_empty()).unwrap_or(usual.clone());
    if slides.len() != usual.len() {
        return Err(settings.reader.unsupported("layer_types"));
    }
    if settings.optional("layer_rope_theta").unwrap_or(thetas(&usual)) != thetas(&slides) {
        return Err(settings.reader.unsupported("layer_rope_theta")
            + ": just the blocks with a window must have RoPE");
    }
    Ok(slides)
}
