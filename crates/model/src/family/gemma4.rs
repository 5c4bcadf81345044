//! Gemma 4 26B and 31B: Gemma 3 with normed values, a scale after each block, and capped logits. The blocks without a window have wider
//! and fewer heads, whose keys are also their values. The 26B has experts beside each dense network.

use super::block_rope::BlockRope;
use super::settings::ForBlocks;
use super::{Dialect, Family, Settings, qwen, unsupported};
use crate::decoder::{
    Activation, AttentionConfig, Config, Ends, ExpertsConfig, FeedForwardConfig, GroupedConfig, HeadNorms,
    LayerConfig, Pairing, Projection, Rope, RouterConfig, Style, Updates, Variation,
};
use serde::Deserialize;
use std::collections::BTreeMap;

pub const GEMMA_4: Family = Family { hugging_face: &["gemma4_text"], gguf: &["gemma4"], configure };

/// A block's key-value heads.
#[derive(Clone, Copy)]
struct Heads {
    count: usize,
    width: usize,
    are_keys_values: bool,
}

fn configure(settings: &Settings<'_>) -> Result<Config, String> {
    check_rows_suffice(settings)?;
    settings.expect("hidden_activation", "gelu_pytorch_tanh".to_owned())?;
    // Only pictures are then seen from both sides.
    settings.expect("use_bidirectional_attention", "vision".to_owned())?;
    let (blocks, listed) = (settings.blocks()?, settings.sliding_blocks());
    let window = settings.window().ok_or_else(|| settings.reader.unsupported("sliding_window"))?;
    let slides = match settings.dialect {
        Dialect::Gguf => settings.sliding_pattern(6)?,
        // transformers gives the last block no window, whatever the file says.
        Dialect::HuggingFace => (0..blocks)
            .map(|index| listed.get(index).copied().unwrap_or(index % 6 != 5) && index + 1 < blocks)
            .collect(),
    };
    let heads = match settings.dialect {
        Dialect::Gguf => heads_in_gguf(settings, &slides)?,
        Dialect::HuggingFace => heads_in_folder(settings, &slides)?,
    };
    let width_if = |kind: bool| heads.iter().zip(&slides).find(|it| *it.1 == kind).map(|it| it.0.width);
    let (rope, window_rope) = ropes(settings, width_if(false), width_if(true))?;

    let (query_heads, feed_forward) = (settings.heads()?, feed_forward(settings)?);
    let config = settings.config(rope, |index| {
        let Heads { count: kv_heads, width: head_width, are_keys_values } = heads[index];
        let grouped = GroupedConfig { kv_heads, head_width, biased: false, norms: HeadNorms::WithValues };
        let projection = if are_keys_values {
            Projection::Varied(grouped, Variation::KeysAsValues)
        } else {
            Projection::Grouped(grouped)
        };
        let (usual, window) =
            (AttentionConfig::new(query_heads, projection), slides[index].then_some(window));
        LayerConfig { attention: AttentionConfig { scale: 1.0, window, ..usual }, feed_forward }
    })?;
    let style = Style {
        ends: settings.logit_cap(1.0)?.map_or(Ends::Scaled, Ends::ScaledAndCapped),
        updates: Updates::NormedAndScaled,
        activation: Activation::GatedGelu,
        window_rope: Some(window_rope),
        ..Style::default()
    };
    Ok(Config { style, ..config })
}

/// All that passes from one block to the next is a row.
fn check_rows_suffice(settings: &Settings<'_>) -> Result<(), String> {
    for (name, need) in [
        ("hidden_size_per_layer_input", "each block needs an embedding of its own"),
        ("num_kv_shared_layers", "blocks read each other's KV caches"),
    ] {
        if let Some(count @ 1..) = settings.optional::<usize>(name) {
            let problem = unsupported(&settings.reader.key(name), &count.into());
            return Err(format!(
                "{problem}: {need}, as in Gemma 4 E2B and E4B, and peers pass on only one row"
            ));
        }
    }
    // These then change nothing.
    settings.optional::<usize>("vocab_size_per_layer_input");
    settings.optional::<bool>("use_double_wide_mlp");
    Ok(())
}

fn heads_in_folder(settings: &Settings<'_>, slides: &[bool]) -> Result<Vec<Heads>, String> {
    /// transformers saves these by the block's number, in place of the two `global` settings.
    #[derive(PartialEq, Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Own {
        head_dim: Option<usize>,
        num_key_value_heads: Option<usize>,
    }
    let (usual, are_keys_values) =
        (settings.grouped()?, settings.optional("attention_k_eq_v").unwrap_or(false));
    let global = Own {
        head_dim: settings.optional("global_head_dim"),
        num_key_value_heads: settings.optional("num_global_key_value_heads").filter(|_| are_keys_values),
    };
    let listed: Option<BTreeMap<String, Own>> = settings.optional("per_layer_config");
    let numbered = |listed: BTreeMap<String, Own>| -> Option<BTreeMap<usize, Own>> {
        listed.into_iter().map(|(number, own)| Some((number.parse().ok()?, own))).collect()
    };
    let listed = listed
        .map(|it| numbered(it).ok_or_else(|| settings.reader.unsupported("per_layer_config")))
        .transpose()?;
    let of_block = |(index, &slides): (usize, &bool)| {
        let own = listed.as_ref().map_or((!slides).then_some(&global), |listed| listed.get(&index));
        Heads {
            count: own.and_then(|own| own.num_key_value_heads).unwrap_or(usual.kv_heads),
            width: own.and_then(|own| own.head_dim).unwrap_or(usual.head_width),
            are_keys_values: are_keys_values && !slides,
        }
    };
    Ok(slides.iter().enumerate().map(of_block).collect())
}

fn heads_in_gguf(settings: &Settings<'_>, slides: &[bool]) -> Result<Vec<Heads>, String> {
    let widths = [settings.count("head_dim")?, settings.count("attention.key_length_swa")?];
    settings.expect("attention.value_length_swa", widths[1])?;
    settings.expect("rope.dimension_count_swa", widths[1])?;
    let counts: ForBlocks<usize> = settings.required("num_key_value_heads")?;
    let of_block = |(index, &slides): (usize, &bool)| {
        Ok(Heads {
            count: counts.of(index).ok_or_else(|| settings.reader.unsupported("num_key_value_heads"))?,
            width: widths[usize::from(slides)],
            are_keys_values: !["attn_v.weight", "attn_qkv.weight"]
                .iter()
                .any(|it| settings.has_tensor(index, it)),
        })
    };
    slides.iter().enumerate().map(of_block).collect()
}

/// For the blocks that see every position and for the others, whose heads have these widths if there are any.
fn ropes(
    settings: &Settings<'_>,
    full: Option<usize>,
    sliding: Option<usize>,
) -> Result<(Rope, Rope), String> {
    /// A GGUF file stops a pair by dividing its frequency by 10³⁰. What is left would only make slow, subnormal numbers.
    const LEAST_FREQUENCY: f32 = 1e-25;
    let (full, sliding) = (full.ok_or("all its blocks have a sliding window")?, sliding.unwrap_or(0));
    let plain = |rope_theta| BlockRope::Default { rope_theta };
    if settings.dialect == Dialect::HuggingFace {
        let usual =
            BlockRope::Proportional { rope_theta: 1e6, partial_rotary_factor: Some(0.25), factor: None };
        return Ok((
            settings.optional("rope.full_attention").unwrap_or(usual).rope(full)?,
            settings.optional("rope.sliding_attention").unwrap_or(plain(1e4)).rope(sliding)?,
        ));
    }
    if settings.rope_divisors.is_none() {
        return Err("it lacks the tensor `rope_freqs.weight`".into());
    }
    let mut rope = settings.rope(full, Pairing::Halves)?;
    rope.frequencies
        .iter_mut()
        .filter(|it| it.abs() < LEAST_FREQUENCY)
        .for_each(|frequency| *frequency = 0.0);
    Ok((rope, plain(settings.optional("rope_local_base_freq").unwrap_or(1e4)).rope(sliding)?))
}

fn feed_forward(settings: &Settings<'_>) -> Result<FeedForwardConfig, String> {
    let dense_width = settings.count("intermediate_size")?;
    let (has_experts, names) = match settings.dialect {
        Dialect::Gguf => {
            (settings.has_tensor(0, "ffn_gate_inp.weight"), ["num_local_experts", "num_experts_per_tok"])
        }
        Dialect::HuggingFace => {
            (settings.optional("enable_moe_block") == Some(true), ["num_experts", "top_k_experts"])
        }
    };
    let [experts, chosen, inner_width] =
        [names[0], names[1], "moe_intermediate_size"].map(|name| settings.count(name));
    if !has_experts {
        return Ok(FeedForwardConfig::Dense(dense_width));
    }
    let plain = ExpertsConfig::plain(RouterConfig::top(experts?, chosen?), inner_width?);
    let experts =
        ExpertsConfig { activation: Activation::GatedGelu, gate_up: qwen::gate_up(settings, 0), ..plain };
    Ok(FeedForwardConfig::SideBySide(dense_width, experts))
}
