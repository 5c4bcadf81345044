//! Qwen4 and Qwen3.8-Flash-Next: Qwen3.5 with several gated residual streams in the place of its norms, and an indexer over summaries.
//! Those with experts also have a table of n-grams in one block.

use super::settings::ForBlocks;
use super::{Dialect, Family, Settings, qwen, qwen3_5};
use crate::decoder::{
    Config, Ends, LayerConfig, Mixing, NgramConfig, NormsLackOne, Pairing, Projection, StreamsConfig, Style,
    SummaryConfig, SummaryIndexerConfig, Updates, Variation, Weighing,
};
use serde_json::Value;

pub const QWEN_4: Family = Family {
    hugging_face: &["qwen4_text", "qwen4_moe_text", "qwen4_exp_text"],
    gguf: &["qwen4exp"],
    configure,
};

fn configure(settings: &Settings<'_>) -> Result<Config, String> {
    settings.expect("hidden_act", "silu".to_owned())?;
    settings.expect("attn_output_gate", true)?;
    // It describes blocks for speculative decoding.
    settings.optional::<Value>("mtp");
    // A GGUF file does not say, and llama.cpp takes a sigmoid.
    let usual_gate = if settings.dialect == Dialect::Gguf { "sigmoid" } else { "silu" };
    let recurrent = match settings.optional::<String>("output_gate_type").as_deref().unwrap_or(usual_gate) {
        "sigmoid" => Projection::SigmoidRecurrent,
        "silu" | "swish" => Projection::Recurrent,
        _ => return Err(settings.reader.unsupported("output_gate_type")),
    };
    let (grouped, indexer) = (qwen::with_norms(settings)?, indexer(settings)?);
    let layers = qwen3_5::layers(
        settings,
        Projection::Varied(grouped, Variation::GatedWithIndexer(indexer)),
        recurrent,
    )?;
    check_kinds(settings, &layers, indexer.summaries.pool_positions)?;
    let streams = StreamsConfig {
        count: settings.count("hc_count")?,
        mixing: Mixing::Gated { rank: settings.count("hc_lowrank")? },
        ngrams: ngrams(settings)?,
    };
    let style = Style {
        ends: Ends::Unnormed,
        updates: Updates::Streams(streams.into()),
        norms_lack_one: settings.lacking_one(NormsLackOne::All),
        ..Style::default()
    };
    Ok(Config {
        style,
        ..settings.config_of(settings.partial_rope(grouped.head_width, Pairing::Halves)?, layers)?
    })
}

fn indexer(settings: &Settings<'_>) -> Result<SummaryIndexerConfig, String> {
    settings.expect("indexer_kv_heads", 1)?;
    let pool_positions = match settings.dialect {
        Dialect::HuggingFace => settings.count("indexer_compress_ratio")?,
        Dialect::Gguf => settings.required::<Vec<usize>>("compress_ratios")?.into_iter().max().unwrap_or(0),
    };
    let budget = settings.count("indexer_budget")?;
    if pool_positions == 0 || !budget.is_multiple_of(pool_positions) {
        return Err(format!("its indexer attends to {budget} positions, in pools of {pool_positions}"));
    }
    let summaries = SummaryConfig {
        pool_positions,
        width: settings.count("indexer_head_dim")?,
        weighing: Weighing::Even,
    };
    Ok(SummaryIndexerConfig {
        heads: settings.count("indexer_n_heads")?,
        summaries,
        chosen: budget / pool_positions,
    })
}

/// A block that is not recurrent has the indexer, even where a folder calls its attention full.
fn check_kinds(settings: &Settings<'_>, layers: &[LayerConfig], pool_positions: usize) -> Result<(), String> {
    let ratios: Vec<usize> = settings.optional("compress_ratios").unwrap_or_default();
    let fits = |(layer, &ratio): (&LayerConfig, &usize)| {
        ratio == if layer.attention.has_indexer() { pool_positions } else { 0 }
    };
    if !layers.iter().zip(&ratios).all(fits) {
        return Err(settings.reader.unsupported("compress_ratios"));
    }
    if settings.sliding_blocks().contains(&true) {
        Err(settings.reader.unsupported("layer_types"))
    } else {
        Ok(())
    }
}

fn ngrams(settings: &Settings<'_>) -> Result<Option<NgramConfig>, String> {
    // A folder has the hash's constants among its tensors, so what they were made from changes nothing. Nor does a picture's token.
    for name in [
        "seed",
        "ngram_vocab_size_base",
        "make_ngram_vocab_size_divisible_by",
        "split_ngram_parts",
        "number_of_conv_states",
        "ple.image_token_id",
    ] {
        settings.optional::<Value>(name);
    }
    let is_gguf = settings.dialect == Dialect::Gguf;
    let [longest, each, taps, all_width] =
        ["ngram_size", "heads_per_ngram", "ple_conv_kernel_size", "ple_embed_dim"]
            .map(|name| settings.count(name));
    // A folder counts blocks from 1.
    let (list, first, end_token) =
        if is_gguf { ("ple.layers", 0, "ple.eos_token_id") } else { ("ple_layer_ids", 1, "eos_token_id") };
    let block = match settings.optional::<Vec<u16>>(list).unwrap_or_default()[..] {
        [] => return Ok(None),
        [block] if block >= first => block - first,
        _ => return Err(settings.reader.unsupported(list) + ": only one block may have n-grams"),
    };
    let (multipliers, head_rows): (Vec<i64>, Vec<u32>) =
        (settings.required("ple.layer_multipliers")?, settings.required("ple.head_vocab_sizes")?);
    let starts = head_rows.iter().scan(0, |end, &rows| Some(std::mem::replace(end, *end + u64::from(rows))));
    settings.expect("ple.head_offsets", Vec::from_iter(starts))?;
    if multipliers.len() != longest?
        || head_rows.len() != multipliers.len().saturating_sub(1).saturating_mul(each?)
    {
        return Err("its constants for hashing do not fit its n-grams".into());
    }
    let head_width = match settings.dialect {
        Dialect::Gguf => settings.count("hidden_size_per_layer_input")?,
        Dialect::HuggingFace => {
            all_width.or_else(|_| settings.count("hidden_size"))? / head_rows.len().max(1)
        }
    };
    let end_token = settings
        .required::<ForBlocks<u32>>(end_token)?
        .of(0)
        .ok_or_else(|| settings.reader.unsupported(end_token))?;
    Ok(Some(NgramConfig { block, multipliers, head_rows, head_width, taps: taps?, end_token }))
}
