//! Llama, and its near relatives Mistral, which may have a sliding window, and Mixtral, which has experts.

use super::{Dialect, Family, Settings};
use crate::decoder::{AttentionConfig, Config, ExpertsConfig, FeedForwardConfig, LayerConfig, Pairing};

pub const LLAMA: Family =
    Family { hugging_face: &["llama"], gguf: &[], configure: |settings| configure(settings, None) };

/// GGUF calls all three `llama`, or `mistral3` if the original also sees pictures.
pub const MISTRAL: Family = Family {
    hugging_face: &["mistral", "mixtral"],
    gguf: &["llama", "mistral3"],
    configure: |settings| configure(settings, settings.window().or_else(|| published_window(settings))),
};

/// llama.cpp's converter drops the window. Of this family's published models, only Mistral 7B v0.1 and its fine-tunes have one that
/// is shorter than their context. Later versions have the same shape, and another base for RoPE.
fn published_window(settings: &Settings<'_>) -> Option<usize> {
    let shape = ["num_hidden_layers", "hidden_size", "intermediate_size", "num_key_value_heads"];
    let is_first_mistral = settings.dialect == Dialect::Gguf
        && settings.optional::<usize>("sliding_window").is_none()
        && shape.map(|name| settings.optional(name)) == [32, 4096, 14_336, 8].map(Some)
        && settings.optional("rope.rope_theta").is_none_or(|base: f32| base == 10_000.0)
        && matches!(settings.router(), Ok(None));
    is_first_mistral.then_some(4096)
}

fn configure(settings: &Settings<'_>, window: Option<usize>) -> Result<Config, String> {
    let grouped = settings.grouped()?;
    let (attention, sliding) = (settings.attention(grouped)?, settings.sliding_blocks());
    let inner_width = settings.count("intermediate_size")?;
    let feed_forward = match settings.router()? {
        Some(router) => FeedForwardConfig::Experts(ExpertsConfig::plain(router, inner_width)),
        None => FeedForwardConfig::Dense(inner_width),
    };
    // llama.cpp's converter reorders the rows of queries and keys.
    let pairing = if settings.dialect == Dialect::Gguf { Pairing::Neighbours } else { Pairing::Halves };
    settings.config(settings.rope(grouped.head_width, pairing)?, |index| {
        let window = window.filter(|_| sliding.get(index).copied().unwrap_or(true));
        LayerConfig { attention: AttentionConfig { window, ..attention }, feed_forward }
    })
}
