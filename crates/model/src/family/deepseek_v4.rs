//! DeepSeek V4: several residual streams that mix, attention to a window and to summaries, and experts that go by the token in the first
//! few blocks. DeepSeek and transformers name several settings differently, and a GGUF file has DeepSeek's.

use super::rope::{Ramp, check_width};
use super::settings::ForBlocks;
use super::{Dialect, Family, Reader, Settings, qwen};
use crate::decoder::{
    Activation, AttentionConfig, CompressedConfig, Config, ExpertsConfig, FeedForwardConfig, LayerConfig,
    Mixing, Pairing, Projection, Rope, RouterConfig, Scoring, Shared, StreamsConfig, Style, SummaryConfig,
    SummaryIndexerConfig, Updates, Weighing,
};
use serde::Deserialize;
use serde_json::{Map, Value, json};

pub const DEEPSEEK_V4: Family = Family { hugging_face: &["deepseek_v4"], gguf: &["deepseek4"], configure };

/// What a block sees beyond its window.
#[derive(Clone, Copy, PartialEq, Deserialize)]
enum Kind {
    #[serde(rename = "sliding_attention")]
    Nothing,
    #[serde(rename = "compressed_sparse_attention")]
    BestSummaries,
    #[serde(rename = "heavily_compressed_attention")]
    AllSummaries,
}

/// The lengths of the pools of the two kinds.
#[derive(PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
struct Pools {
    compressed_sparse_attention: usize,
    heavily_compressed_attention: usize,
}

/// DeepSeek names each kind by the length of its pools.
const PUBLISHED_POOLS: Pools = Pools { compressed_sparse_attention: 4, heavily_compressed_attention: 128 };

#[derive(PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Routing {
    HashMoe,
    Moe,
}

fn configure(settings: &Settings<'_>) -> Result<Config, String> {
    settings.expect("hidden_act", "silu".to_owned())?;
    settings.expect("num_key_value_heads", 1)?;
    let (blocks, experts) = (blocks(settings)?, experts(settings)?);
    let (kinds, by_token) = (kinds(settings, blocks)?, blocks_by_token(settings, blocks)?);
    let attentions =
        [Kind::Nothing, Kind::BestSummaries, Kind::AllSummaries].map(|kind| attention(settings, kind));
    let layer = |(index, (kind, is_by_token)): (usize, (Kind, bool))| {
        let by_token =
            RouterConfig { scoring: Scoring::RootOfSoftplusByToken, corrected: false, ..experts.router };
        let (router, gate_up) =
            (if is_by_token { by_token } else { experts.router }, qwen::gate_up(settings, index));
        let feed_forward = FeedForwardConfig::Experts(ExpertsConfig { router, gate_up, ..experts });
        Ok(LayerConfig { attention: attentions[kind as usize].clone()?, feed_forward })
    };
    let layers = kinds.into_iter().zip(by_token).enumerate().map(layer).collect::<Result<_, String>>()?;
    let mixing = Mixing::Sinkhorn {
        rounds: settings.count("hc_sinkhorn_iters")?,
        epsilon: settings.required("hc_eps")?,
    };
    let streams = StreamsConfig { count: settings.count("hc_mult")?, mixing, ngrams: None };
    let [window_rope, rope] = ropes(settings)?;
    let style = Style {
        updates: Updates::Streams(streams.into()),
        window_rope: Some(window_rope),
        ..Style::default()
    };
    Ok(Config { style, ..settings.config_of(rope, layers)? })
}

/// Some GGUF files name a block for speculative decoding, and neither have it nor count it.
fn blocks(settings: &Settings<'_>) -> Result<usize, String> {
    let own = settings.blocks()?;
    let is_counted = settings.has_tensor(own, "nextn.eh_proj.weight");
    Ok(if is_counted { own } else { settings.count("num_hidden_layers")?.min(u16::MAX.into()) })
}

fn kinds(settings: &Settings<'_>, blocks: usize) -> Result<Vec<Kind>, String> {
    let of_ratio = |ratio: usize| match ratio {
        0 => Ok(Kind::Nothing),
        _ if ratio == PUBLISHED_POOLS.compressed_sparse_attention => Ok(Kind::BestSummaries),
        _ if ratio == PUBLISHED_POOLS.heavily_compressed_attention => Ok(Kind::AllSummaries),
        _ => Err(settings.reader.unsupported("compress_ratios")),
    };
    let (name, mut kinds): (_, Vec<Kind>) = match settings.optional("layer_types") {
        Some(kinds) => ("layer_types", kinds),
        None => {
            let ratios: Vec<usize> = settings.required("compress_ratios")?;
            ("compress_ratios", ratios.into_iter().take(blocks).map(of_ratio).collect::<Result<_, _>>()?)
        }
    };
    kinds.truncate(blocks);
    if kinds.len() == blocks { Ok(kinds) } else { Err(settings.reader.unsupported(name)) }
}

/// Whether each block's experts go by the token.
fn blocks_by_token(settings: &Settings<'_>, blocks: usize) -> Result<Vec<bool>, String> {
    const USUAL: usize = 3;
    match settings.optional::<Vec<Routing>>("mlp_layer_types") {
        Some(listed) if listed.len() < blocks => Err(settings.reader.unsupported("mlp_layer_types")),
        Some(listed) => Ok(listed.into_iter().map(|routing| routing == Routing::HashMoe).collect()),
        None => {
            let count = settings.optional("num_hash_layers").unwrap_or(USUAL);
            Ok((0..blocks).map(|index| index < count).collect())
        }
    }
}

fn attention(settings: &Settings<'_>, kind: Kind) -> Result<AttentionConfig, String> {
    let (pools, head_width) =
        (settings.optional("compress_rates").unwrap_or(PUBLISHED_POOLS), settings.count("head_dim")?);
    let overlapping = |width| SummaryConfig {
        pool_positions: pools.compressed_sparse_attention,
        width,
        weighing: Weighing::Overlapping,
    };
    let (summaries, indexer) = match kind {
        Kind::Nothing => (None, None),
        Kind::BestSummaries => {
            let (heads, chosen) = (settings.count("index_n_heads")?, settings.count("index_topk")?);
            let summaries = overlapping(settings.count("index_head_dim")?);
            (Some(overlapping(head_width)), Some(SummaryIndexerConfig { heads, summaries, chosen }))
        }
        Kind::AllSummaries => {
            let pool_positions = pools.heavily_compressed_attention;
            (Some(SummaryConfig { pool_positions, width: head_width, weighing: Weighing::Gated }), None)
        }
    };
    let compressed = CompressedConfig {
        query_rank: settings.count("q_lora_rank")?,
        head_width,
        output_groups: settings.count("o_groups")?,
        output_rank: settings.count("o_lora_rank")?,
        summaries,
        indexer,
    };
    let usual = AttentionConfig::new(settings.heads()?, Projection::Compressed(compressed));
    Ok(AttentionConfig { window: Some(settings.count("sliding_window")?), sinks: true, ..usual })
}

/// Those of a block whose router chooses.
fn experts(settings: &Settings<'_>) -> Result<ExpertsConfig, String> {
    /// In `expert_gating_func`.
    const ROOT_OF_SOFTPLUS: u8 = 4;
    settings.expect("scoring_func", "sqrtsoftplus".to_owned())?;
    settings.expect("expert_gating_func", ROOT_OF_SOFTPLUS)?;
    settings.expect("topk_method", "noaux_tc".to_owned())?;
    settings.expect("norm_topk_prob", true)?;
    settings.expect("n_shared_experts", 1)?;
    let router = RouterConfig {
        scoring: Scoring::RootOfSoftplus,
        corrected: true,
        scale: settings.required("routed_scaling_factor")?,
        ..settings.router()?.ok_or("it has no experts")?
    };
    let inner_width = settings.count("moe_intermediate_size")?;
    settings.expect("intermediate_size", inner_width)?;
    let activation = Activation::CappedSwiGlu { limit: limit(settings)? };
    Ok(ExpertsConfig {
        activation,
        shared: Shared::Plain(inner_width),
        ..ExpertsConfig::plain(router, inner_width)
    })
}

/// A GGUF file has one for each block's experts and one for its shared expert, and all must be the same.
fn limit(settings: &Settings<'_>) -> Result<f32, String> {
    let name = if settings.dialect == Dialect::Gguf { "swiglu_clamp_exp" } else { "swiglu_limit" };
    let limit = settings.required::<ForBlocks<f32>>(name)?.of(0).filter(|&limit| limit > 0.0);
    let limit = limit.ok_or_else(|| settings.reader.unsupported(name))?;
    for name in [name, "swiglu_clamp_shexp"] {
        match settings.optional::<ForBlocks<f32>>(name) {
            Some(ForBlocks::Each(_)) => settings.expect_each(name, |_| limit)?,
            _ => settings.expect(name, limit)?,
        }
    }
    Ok(limit)
}

/// For the blocks that see only their window, and for the others.
fn ropes(settings: &Settings<'_>) -> Result<[Rope; 2], String> {
    const USUAL_SHARE: f32 = 0.125;
    let head_width = settings.count("head_dim")?;
    let width_of = |share: f32| (share * head_width as f32) as usize;
    let by_share = settings.optional("rope.partial_rotary_factor").map(width_of);
    let width = by_share.or(settings.optional("qk_rope_head_dim")).unwrap_or(width_of(USUAL_SHARE));
    settings.expect("qk_rope_head_dim", width)?;
    check_width(width)?;
    let (theta, far_theta) =
        (settings.optional("rope.rope_theta").unwrap_or(10_000.0), settings.required("compress_rope_theta")?);
    let Some((main, far)) =
        settings.optional::<Map<_, _>>("rope.main").zip(settings.optional("rope.compress"))
    else {
        let far = settings.rope_at(far_theta, width, Pairing::Neighbours, Ramp::USUAL)?;
        // Its YaRN has no gain.
        let gain = settings.optional("rope.attention_factor").unwrap_or(1.0);
        return Ok([Rope::plain(theta, width, Pairing::Neighbours), Rope { gain, ..far }]);
    };
    // transformers saves the parameters of each, and then heeds only those.
    let saved = |parameters: Map<String, Value>| {
        let json = json!({"rope_parameters": parameters, "max_position_embeddings": settings.count("max_position_embeddings")?});
        let own = Settings { reader: Reader::new(Dialect::HuggingFace, &json), ..*settings };
        let width = width_of(own.optional("rope.partial_rotary_factor").unwrap_or(1.0));
        let rope = own.rope_at(own.required("rope.rope_theta")?, width, Pairing::Neighbours, Ramp::USUAL);
        own.context()?;
        own.reader.problem().map_or(own.reader.check_unread(), Err).and(rope)
    };
    Ok([saved(main)?, saved(far)?])
}
