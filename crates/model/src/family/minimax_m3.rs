//! MiniMax-M3: normed heads with RoPE on half of each, and gpt-oss's clamped SwiGLU. After the first few, blocks have an indexer over
//! pools of positions, and experts with a shared one beside them.

use super::{Dialect, Family, Settings, qwen};
use crate::decoder::{
    Activation, AttentionConfig, Config, ExpertsConfig, FeedForwardConfig, GroupedConfig, HeadNorms,
    LayerConfig, NormsLackOne, Pairing, PooledIndexerConfig, Projection, Rope, RouterConfig, Scoring, Shared,
    Style, Variation,
};

pub const MINIMAX_M3: Family =
    Family { hugging_face: &["minimax_m3", AS_SAVED], gguf: &["minimax-m3"], configure };

/// Its `model_type` once transformers has saved it.
const AS_SAVED: &str = "minimax_m3_vl_text";

/// Which blocks have experts, and which have an indexer.
struct Blocks {
    have_experts: Vec<bool>,
    have_indexer: Vec<bool>,
}

fn configure(settings: &Settings<'_>) -> Result<Config, String> {
    check_restated(settings)?;
    let grouped = GroupedConfig { norms: HeadNorms::Each, ..settings.grouped()? };
    let activation = Activation::ClampedSwiGlu {
        sharpness: settings.optional("swiglu_alpha").unwrap_or(1.702),
        limit: settings.optional("swiglu_limit").unwrap_or(7.0),
    };
    let (Blocks { have_experts, have_indexer }, [dense_width, inner_width, shared_width]) =
        match settings.dialect {
            Dialect::Gguf => in_gguf(settings)?,
            Dialect::HuggingFace => in_folder(settings)?,
        };
    let router = RouterConfig {
        scoring: Scoring::Sigmoid,
        corrected: true,
        scale: settings.required("routed_scaling_factor")?,
        ..settings.router()?.ok_or("it has no experts")?
    };
    let experts = ExpertsConfig {
        activation,
        shared: Shared::Plain(shared_width),
        ..ExpertsConfig::plain(router, inner_width)
    };
    let indexer = indexer(settings, grouped, have_indexer.contains(&true))?;
    let (full, sparse) =
        (settings.attention(grouped)?, Projection::Varied(grouped, Variation::Indexer(indexer)));
    let config =
        settings.config_with_any_activation(rope(settings, grouped.head_width)?, |index| LayerConfig {
            attention: if have_indexer[index] {
                AttentionConfig { projection: sparse, ..full }
            } else {
                full
            },
            feed_forward: if have_experts[index] {
                FeedForwardConfig::Experts(ExpertsConfig {
                    gate_up: qwen::gate_up(settings, index),
                    ..experts
                })
            } else {
                FeedForwardConfig::Dense(dense_width)
            },
        })?;
    let style =
        Style { activation, norms_lack_one: settings.lacking_one(NormsLackOne::All), ..Style::default() };
    Ok(Config { style, ..config })
}

/// With the inner widths of a dense network, of an expert and of the shared one.
fn in_gguf(settings: &Settings<'_>) -> Result<(Blocks, [usize; 3]), String> {
    let dense_blocks = settings.optional("first_k_dense_replace").unwrap_or(0);
    let have_experts = Vec::from_iter((0..settings.blocks()?).map(|index| index >= dense_blocks));
    let inner_width = settings.count("moe_intermediate_size")?;
    let widths = [settings.count("intermediate_size")?, inner_width, inner_width];
    Ok((Blocks { have_indexer: have_experts.clone(), have_experts }, widths))
}

/// The same.
fn in_folder(settings: &Settings<'_>) -> Result<(Blocks, [usize; 3]), String> {
    const INDEXERS: &str = "sparse_attention_config.sparse_attention_freq";
    const NO_VALUES: &str = "sparse_attention_config.sparse_disable_index_value";
    let have_experts = marked_blocks(settings, ["mlp_layer_types", "moe_layer_freq"], "dense", true)?;
    let mut kinds = settings.optional::<Vec<String>>("mlp_layer_types").into_iter().flatten();
    if kinds.any(|kind| kind != "dense" && kind != "sparse") {
        return Err(settings.reader.unsupported("mlp_layer_types"));
    }
    let have_indexer = marked_blocks(settings, ["layer_types", INDEXERS], "full_attention", false)?;
    settings.expect("first_k_dense_replace", have_experts.iter().take_while(|has| !**has).count())?;
    let no_values: Vec<u8> = settings.optional(NO_VALUES).unwrap_or_default();
    if have_indexer
        .iter()
        .zip(no_values)
        .any(|(&has_indexer, has_no_values)| has_indexer && has_no_values == 0)
    {
        return Err(settings.reader.unsupported(NO_VALUES));
    }
    let inner_width = settings.count("intermediate_size")?;
    // Some files repeat it, and the tensors' shapes show which of the two is right.
    settings.optional::<usize>("moe_intermediate_size");
    let widths = [
        settings.count("dense_intermediate_size")?,
        inner_width,
        settings.count("shared_intermediate_size")?,
    ];
    Ok((Blocks { have_experts, have_indexer }, widths))
}

/// transformers names the kind of each block, where `unmarked` is one of two. MiniMax lists a 0 or a 1.
fn marked_blocks(
    settings: &Settings<'_>,
    names: [&str; 2],
    unmarked: &str,
    usual: bool,
) -> Result<Vec<bool>, String> {
    let blocks = settings.blocks()?;
    let by_name = settings
        .optional(names[0])
        .map(|kinds: Vec<String>| Vec::from_iter(kinds.iter().map(|it| it != unmarked)));
    let by_number =
        settings.optional(names[1]).map(|flags: Vec<u8>| Vec::from_iter(flags.iter().map(|&it| it != 0)));
    let marked = by_name.clone().or(by_number.clone()).unwrap_or(vec![usual; blocks]);
    for (name, listed) in names.into_iter().zip([by_name, by_number]) {
        if listed.is_some_and(|listed| listed.len() < blocks || listed[..blocks] != marked[..blocks]) {
            return Err(settings.reader.unsupported(name));
        }
    }
    Ok(marked[..blocks].into())
}

/// transformers saves these settings even if no block has an indexer.
fn indexer(
    settings: &Settings<'_>,
    grouped: GroupedConfig,
    is_used: bool,
) -> Result<PooledIndexerConfig, String> {
    let indexer = PooledIndexerConfig {
        head_width: settings.count("index_head_dim")?,
        pool_positions: settings.count("index_block_size")?,
        chosen: settings.count("index_topk_blocks")?,
        latest: settings.count("index_local_blocks")?,
    };
    for (name, is_supported) in [
        ("index_n_heads", settings.count("index_n_heads")? == grouped.kv_heads),
        ("index_local_blocks", (1..=indexer.chosen).contains(&indexer.latest)),
    ] {
        if is_used && !is_supported {
            return Err(settings.reader.unsupported(name));
        }
    }
    settings.expect("sparse_attention_config.use_sparse_attention", is_used)?;
    settings.expect("sparse_attention_config.sparse_score_type", "max".to_owned())?;
    settings.expect("sparse_attention_config.sparse_init_block", 0)?;
    Ok(indexer)
}

/// transformers saves a `rotary_dim` that it does not heed. In any other file, that must agree with the share that is turned.
fn rope(settings: &Settings<'_>, head_width: usize) -> Result<Rope, String> {
    if settings.optional("model_type") != Some(AS_SAVED.to_owned()) {
        return settings.partial_rope(head_width, Pairing::Halves);
    }
    settings.optional::<usize>("rotary_dim");
    let share: f32 = settings.required("rope.partial_rotary_factor")?;
    settings.rope_on_first((share * head_width as f32) as usize, head_width, Pairing::Halves)
}

/// Its files have settings for other models of MiniMax's, which must say what this one does.
fn check_restated(settings: &Settings<'_>) -> Result<(), String> {
    /// In `expert_gating_func`.
    const SIGMOID: u8 = 2;
    settings.expect("n_shared_experts", 1)?;
    settings.expect("norm_topk_prob", true)?;
    if settings.dialect == Dialect::Gguf {
        return settings.expect("expert_gating_func", SIGMOID);
    }
    // transformers saves the one as the other.
    settings
        .expect("hidden_act", "swigluoai".to_owned())
        .or_else(|_| settings.expect("hidden_act", "silu".to_owned()))?;
    for name in ["use_qk_norm", "use_gemma_norm", "use_routing_bias"] {
        settings.expect(name, true)?;
    }
    settings.expect("attention_output_gate", false)?;
    settings.expect("qk_norm_type", "per_head".to_owned())?;
    settings.expect("scoring_func", "sigmoid".to_owned())
}
