//! Inkling 2: attention over depth in the place of a residual stream, biases by distance in the place of RoPE, short convolutions, and
//! experts in every block. Its publisher and transformers name several settings differently.

use super::{Family, Settings};
use crate::decoder::{
    Activation, AttentionConfig, Config, Ends, ExpertsConfig, FeedForwardConfig, GateUp, LayerConfig,
    Pairing, Projection, RelativeConfig, Rope, RouterConfig, Scoring, Style, Updates,
};
use serde::de::DeserializeOwned;

pub const INKLING_2: Family = Family { hugging_face: &["inkling2_text"], gguf: &[], configure };

/// Unless the settings list them, the last of so many blocks has no window.
const PERIOD: usize = 6;

fn configure(settings: &Settings<'_>) -> Result<Config, String> {
    for name in ["use_gate_bias", "use_value_norm_no_gamma", "attn_res_normalize_values"] {
        settings.expect(name, true)?;
    }
    for name in ["q_bias", "o_bias", "pre_norm_pre_affine", "final_norm_pre_affine"] {
        settings.expect(name, false)?;
    }
    settings.expect("n_shared_experts", 0)?;
    settings.expect("scoring_func", "sigmoid".to_owned())?;
    settings.expect("hidden_act", "silu".to_owned())?;
    let router = RouterConfig {
        scoring: Scoring::Sigmoid,
        corrected: true,
        scale: either(settings, "routed_scaling_factor", "route_scale")?,
        ..settings.router()?.ok_or("it has no experts")?
    };
    let feed_forward = FeedForwardConfig::Experts(ExpertsConfig {
        activation: Activation::SoftCappedSwiGlu {
            limits: [settings.required("mlp_gate_softcap")?, settings.required("mlp_up_softcap")?],
        },
        gate_up: GateUp::Interleaved,
        ..ExpertsConfig::plain(router, either(settings, "intermediate_size", "moe_intermediate_size")?)
    });
    let kinds = [attention(settings, false)?, attention(settings, true)?];
    let layer = |slides: bool| LayerConfig { attention: kinds[usize::from(slides)], feed_forward };
    let layers = sliding_blocks(settings)?.into_iter().map(layer).collect();
    let no_rope = Rope { frequencies: Vec::new(), gain: 1.0, pairing: Pairing::Halves, unturned: 0 };
    let style = Style {
        ends: settings.logit_cap(1.0)?.map_or(Ends::Plain, Ends::Capped),
        updates: Updates::Depth { group: settings.count("n_layers_per_attn_res_block")? },
        ..Style::default()
    };
    let context = either(settings, "model_max_length", "max_position_embeddings")?;
    Ok(Config { style, context, ..settings.config_of(no_rope, layers)? })
}

fn attention(settings: &Settings<'_>, slides: bool) -> Result<AttentionConfig, String> {
    let count = |name: &str| settings.count(&[if slides { "swa_" } else { "" }, name].concat());
    let window = slides.then(|| either(settings, "sliding_window", "sliding_window_size")).transpose()?;
    let relative = RelativeConfig {
        kv_heads: count("num_key_value_heads")?,
        head_width: count("head_dim")?,
        profiles: settings.count("d_rel")?,
        distances: window.unwrap_or(settings.count("rel_extent")?),
        taps: either(settings, "sconv_kernel_size", "conv_kernel_size")?,
        longest: settings.required("qk_l2_clip_threshold")?,
        longest_weights: settings.required("rel_l2_clip_threshold")?,
        grows_from: settings.required("log_scaling_n_floor")?,
        growth: if slides { 0.0 } else { settings.required("log_scaling_alpha")? },
    };
    Ok(AttentionConfig {
        window,
        ..AttentionConfig::new(count("num_attention_heads")?, Projection::Relative(relative))
    })
}

/// The tensors' names differ between the two kinds, and so betray a wrong list.
fn sliding_blocks(settings: &Settings<'_>) -> Result<Vec<bool>, String> {
    let (kinds, listed) =
        (settings.optional::<Vec<String>>("layer_types"), settings.optional::<Vec<usize>>("local_layer_ids"));
    let slides = |block: usize| match (&kinds, &listed) {
        (Some(kinds), _) => match kinds.get(block).map(String::as_str) {
            Some(kind @ ("hybrid" | "hybrid_sliding")) => Ok(kind != "hybrid"),
            _ => Err(settings.reader.unsupported("layer_types")),
        },
        (None, Some(listed)) => Ok(listed.contains(&block)),
        (None, None) => Ok(!(block + 1).is_multiple_of(PERIOD)),
    };
    (0..settings.blocks()?).map(slides).collect()
}

/// As in transformers, a setting's `alias` goes before its `name`.
fn either<T: DeserializeOwned + PartialEq>(
    settings: &Settings<'_>,
    alias: &str,
    name: &str,
) -> Result<T, String> {
    let own = settings.required(name);
    settings.optional(alias).map_or(own, Ok)
}
