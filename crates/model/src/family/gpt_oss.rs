//! gpt-oss: biases everywhere, attention sinks, a sliding window in every other block, and experts with a clamped SwiGLU.

use super::rope::Ramp;
use super::{Dialect, Family, Settings};
use crate::decoder::{
    Activation, AttentionConfig, Config, ExpertsConfig, FeedForwardConfig, GateUp, GroupedConfig,
    LayerConfig, Pairing,
};

pub const GPT_OSS: Family = Family { hugging_face: &["gpt_oss"], gguf: &["gpt-oss"], configure };

fn configure(settings: &Settings<'_>) -> Result<Config, String> {
    settings.expect("attention_bias", true)?;
    settings.expect("attention.sliding_window_pattern", 2)?;
    // Without this, transformers takes the published model's YaRN, and llama.cpp none.
    settings.required::<String>("rope.rope_type")?;
    let grouped = GroupedConfig { biased: true, ..settings.grouped()? };
    let attention = AttentionConfig { sinks: true, output_biased: true, ..settings.attention(grouped)? };
    let feed_forward = FeedForwardConfig::Experts(ExpertsConfig {
        activation: Activation::ClampedSwiGlu {
            sharpness: settings.optional("swiglu_alpha").unwrap_or(1.702),
            limit: settings.optional("swiglu_limit").unwrap_or(7.0),
        },
        biased: true,
        gate_up: if settings.dialect == Dialect::HuggingFace { GateUp::Interleaved } else { GateUp::Apart },
        ..ExpertsConfig::plain(
            settings.router()?.ok_or("it has no experts")?,
            settings.count("intermediate_size")?,
        )
    });
    // It was trained with YaRN's ramp unrounded, which older GGUF files cannot say.
    let ramp = Ramp { whole_pairs: settings.dialect == Dialect::HuggingFace, ..Ramp::USUAL };
    let rope = settings.rope_with(grouped.head_width, Pairing::Halves, ramp)?;
    let (window, sliding) = (settings.window(), settings.sliding_blocks());
    settings.config(rope, |index| {
        let window = window.filter(|_| sliding.get(index).copied().unwrap_or(index % 2 == 0));
        LayerConfig { attention: AttentionConfig { window, ..attention }, feed_forward }
    })
}
