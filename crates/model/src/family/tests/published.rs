//! The settings with which large models are published, but for those that every file has and that change nothing.

use super::{config, joined};
use crate::decoder::{Config, Tensor};
use crate::family::Dialect;
use serde_json::{Value, json};

fn published(settings: &[Value]) -> Result<Config, String> {
    let json = Value::from(joined(settings));
    config(Dialect::HuggingFace, json["model_type"].as_str().unwrap(), &json)
}

/// The weights of all blocks, in billions.
fn billions(config: &Config) -> usize {
    let tensors = (0..config.blocks()).flat_map(|index| config.layer_tensors(index));
    tensors.map(|tensor| Tensor::weights(&tensor)).sum::<usize>() / 1_000_000_000
}

#[test]
fn qwen3_coder_480b() {
    let config = published(&[json!({
        "model_type": "qwen3_moe", "num_hidden_layers": 62, "hidden_size": 6144, "max_position_embeddings": 262_144,
        "num_attention_heads": 96, "num_key_value_heads": 8, "head_dim": 128, "qkv_bias": false, "use_qk_norm": true,
        "rope_theta": 10_000_000, "use_sliding_window": false, "max_window_layers": 62,
        "num_experts": 160, "num_experts_per_tok": 8, "norm_topk_prob": true, "moe_intermediate_size": 2560,
        "intermediate_size": 8192, "shared_expert_intermediate_size": 0, "decoder_sparse_step": 1, "mlp_only_layers": [],
    })]);
    assert_eq!(billions(&config.unwrap()), 478);
}

#[test]
fn minimax_m2_7() {
    let config = published(&[json!({
        "model_type": "minimax_m2", "auto_map": {"AutoConfig": "its own"},
        "num_hidden_layers": 62, "hidden_size": 3072, "max_position_embeddings": 204_800, "attn_type_list": vec![1; 62],
        "num_attention_heads": 48, "num_key_value_heads": 8, "head_dim": 128, "rotary_dim": 64, "rope_theta": 5_000_000,
        "use_qk_norm": true, "qk_norm_type": "per_layer",
        "num_local_experts": 256, "num_experts_per_tok": 8, "intermediate_size": 1536, "shared_intermediate_size": 0,
        "scoring_func": "sigmoid", "use_routing_bias": true, "use_mtp": true, "num_mtp_modules": 3, "mtp_transformer_layers": 1,
    })])
    .unwrap();
    assert_eq!((billions(&config), config.rope.unturned), (227, 64));
}

#[test]
fn gemma_3_4b_which_leaves_most_to_the_defaults() {
    let config = published(&[json!({
        "model_type": "gemma3_text", "num_hidden_layers": 34, "hidden_size": 2560, "intermediate_size": 10_240,
        "sliding_window": 1024, "rope_scaling": {"rope_type": "linear", "factor": 8.0},
    })])
    .unwrap();
    assert_eq!((billions(&config), config.context, config.rope.width()), (3, 131_072, 256));
}
