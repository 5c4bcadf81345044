//! Llama, and its near relatives Mistral, which may have a sliding window, and Mixtral, which has experts.

use super::{Dialect, Family, Settings};
use crate::decoder::{AttentionConfig, Config, ExpertsConfig, FeedForwardConfig, LayerConfig, Pairing};

pub const LLAMA: Family =
    Family { hugging_face: &["llama"], gguf: &[], configure: |settings| configure(settings, None) };

/// GGUF calls all three `llama`, or `mistral3` if the original also sees pictures.
pub const MISTRAL: Family = Family {
    hugging_face: &["mistral", "mixtral"],
    gguf: &["llama", "mistral3"],
    configure: |settings| configure(settings, settings.window()),
};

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
