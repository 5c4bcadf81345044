//! The settings with which large models are published, but for those that every file has and that change nothing.

use super::{assert_names, config, joined};
use crate::decoder::{Config, Tensor};
use crate::family::Dialect;
use relay_kernels::Precision;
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

fn sparse() -> Value {
    json!({
        "kv_lora_rank": 512, "qk_rope_head_dim": 64, "index_head_dim": 128, "index_topk": 2048, "attention_bias": false,
        "first_k_dense_replace": 3, "n_routed_experts": 256, "n_shared_experts": 1, "num_experts_per_tok": 8,
        "moe_intermediate_size": 2048, "routed_scaling_factor": 2.5, "scoring_func": "sigmoid", "topk_method": "noaux_tc",
        "moe_layer_freq": 1, "ep_size": 1, "num_nextn_predict_layers": 1,
    })
}

#[test]
fn deepseek_v3_2() {
    let yarn = json!({
        "type": "yarn", "factor": 40, "original_max_position_embeddings": 4096, "beta_fast": 32, "beta_slow": 1,
        "mscale": 1.0, "mscale_all_dim": 1.0,
    });
    let own = json!({
        "model_type": "deepseek_v32", "num_hidden_layers": 61, "hidden_size": 7168, "max_position_embeddings": 163_840,
        "num_attention_heads": 128, "q_lora_rank": 1536, "qk_nope_head_dim": 128, "v_head_dim": 128, "index_n_heads": 64,
        "intermediate_size": 18_432, "n_group": 8, "topk_group": 4, "rope_theta": 10_000, "rope_scaling": yarn,
    });
    assert_eq!(billions(&published(&[sparse(), own]).unwrap()), 670);
}

#[test]
fn glm_5_and_5_2_whose_blocks_share_indexers() {
    let own = json!({
        "model_type": "glm_moe_dsa", "num_hidden_layers": 78, "hidden_size": 6144, "max_position_embeddings": 202_752,
        "num_attention_heads": 64, "q_lora_rank": 2048, "qk_nope_head_dim": 192, "v_head_dim": 256, "index_n_heads": 32,
        "head_dim": 64, "qk_head_dim": 256, "rope_interleave": true, "indexer_rope_interleave": true,
        "intermediate_size": 12_288, "n_group": 1, "topk_group": 1, "rope_parameters": {"rope_type": "default", "rope_theta": 1e6},
    });
    assert_eq!(billions(&published(&[sparse(), own.clone()]).unwrap()), 742);
    for (key, value) in [
        ("indexer_types", json!(["full", "full", "full", "shared"])),
        ("indexer_types", json!(vec!["half"; 78])),
        ("index_topk_pattern", json!("FFFS")),
        ("indexer_rope_interleave", json!(false)),
    ] {
        assert_names(published(&[sparse(), own.clone(), json!({key: value})]), key);
    }
    let periodic =
        json!({"index_topk_freq": 4, "index_skip_topk_offset": 3, "index_share_for_mtp_iteration": true});
    let config = published(&[sparse(), own.clone(), periodic.clone()]).unwrap();
    assert_eq!(lengths(&config)[..8], [6144, 6144, 6144, 8192, 8192, 8192, 6144, 8192]);
    let types =
        Vec::from_iter((0..78).map(|block| if block < 3 || block % 4 == 2 { "full" } else { "shared" }));
    assert_eq!(published(&[sparse(), own, periodic, json!({"indexer_types": types})]), Ok(config));
}

/// Of the rows that each block takes, and of those that the last gives.
fn lengths(config: &Config) -> Vec<usize> {
    config.boundaries().map(|boundary| boundary.shape().len()).collect()
}

#[test]
fn deepseek_v4_flash() {
    let ratios = [&[0, 0][..], &[4, 128].repeat(20), &[4, 0]].concat();
    let own = json!({
        "model_type": "deepseek_v4", "num_hidden_layers": 43, "hidden_size": 4096, "max_position_embeddings": 1_048_576,
        "num_attention_heads": 64, "num_key_value_heads": 1, "head_dim": 512, "qk_rope_head_dim": 64, "q_lora_rank": 1024,
        "o_groups": 8, "o_lora_rank": 1024, "sliding_window": 128, "compress_ratios": ratios, "attention_bias": false,
        "index_n_heads": 64, "index_head_dim": 128, "index_topk": 512, "hc_mult": 4, "hc_eps": 1e-6, "hc_sinkhorn_iters": 20,
        "rope_theta": 10_000, "compress_rope_theta": 160_000, "num_nextn_predict_layers": 1, "expert_dtype": "fp4",
        "rope_scaling": {"type": "yarn", "factor": 16, "original_max_position_embeddings": 65_536, "beta_fast": 32, "beta_slow": 1},
        "n_routed_experts": 256, "n_shared_experts": 1, "num_experts_per_tok": 6, "moe_intermediate_size": 2048, "num_hash_layers": 3,
        "norm_topk_prob": true, "routed_scaling_factor": 1.5, "scoring_func": "sqrtsoftplus", "topk_method": "noaux_tc", "swiglu_limit": 10.0,
    });
    let config = published(std::slice::from_ref(&own)).unwrap();
    assert_eq!((billions(&config), config.rope.gain), (283, 1.0));
    assert_eq!(lengths(&config), [&[4097, 16_385, 16_385][..], &[16_384; 40], &[4096]].concat());
    for (key, value) in [
        ("compress_ratios", json!(vec![2; 43])),
        ("compress_ratios", json!([0, 4])),
        ("scoring_func", json!("sigmoid")),
        ("norm_topk_prob", json!(false)),
        ("swiglu_limit", json!(0)),
    ] {
        assert_names(published(&[own.clone(), json!({key: value})]), key);
    }
}

#[test]
fn qwen3_8_flash_next() {
    let own = json!({
        "model_type": "qwen4_exp_text", "num_hidden_layers": 48, "hidden_size": 2560, "max_position_embeddings": 262_144,
        "num_attention_heads": 24, "num_key_value_heads": 2, "head_dim": 256, "output_gate_type": "sigmoid", "eos_token_id": 248_044,
        "rope_parameters": {"rope_type": "default", "rope_theta": 1e7, "partial_rotary_factor": 0.25}, "mtp_num_hidden_layers": 1,
        "linear_num_key_heads": 16, "linear_num_value_heads": 48, "linear_key_head_dim": 128, "linear_value_head_dim": 128,
        "linear_conv_kernel_dim": 4, "hc_count": 4, "hc_lowrank": 320, "indexer_n_heads": 4, "indexer_kv_heads": 1,
        "indexer_head_dim": 128, "indexer_budget": 2048, "indexer_compress_ratio": 4, "num_experts": 512, "num_experts_per_tok": 10,
        "moe_intermediate_size": 640, "shared_expert_intermediate_size": 640, "ple_layer_ids": [2], "ple_embed_dim": 2560,
        "ple_conv_kernel_size": 4, "ngram_size": 3, "heads_per_ngram": 8, "split_ngram_parts": 128,
        // These two stand for tensors.
        "ple.layer_multipliers": [3, 5, 7], "ple.head_vocab_sizes": vec![20_000_003; 16],
    });
    let config = published(std::slice::from_ref(&own)).unwrap();
    assert_eq!(billions(&config), 175);
    assert_eq!(lengths(&config), [&[2561, 10_241][..], &[10_240; 46], &[2560]].concat());
    for (key, value) in [
        ("ple_layer_ids", json!([2, 3])),
        ("output_gate_type", json!("tanh")),
        ("indexer_kv_heads", json!(2)),
    ] {
        assert_names(published(&[own.clone(), json!({key: value})]), key);
    }
    assert!(published(&[own, json!({"ple_layer_ids": [4]})]).unwrap_err().contains("no recurrent one"));
}

#[test]
fn inkling_2_small() {
    let own = json!({
        "model_type": "inkling2_text", "num_hidden_layers": 48, "hidden_size": 4608, "model_max_length": 1_048_576,
        "num_attention_heads": 48, "num_key_value_heads": 8, "head_dim": 128, "sconv_kernel_size": 4,
        "swa_num_attention_heads": 48, "swa_num_key_value_heads": 8, "swa_head_dim": 128, "sliding_window_size": 1024,
        "local_layer_ids": Vec::from_iter((0..48).filter(|block| block % 6 != 5)), "n_layers_per_attn_res_block": 6,
        "n_routed_experts": 384, "num_experts_per_tok": 8, "n_shared_experts": 0, "intermediate_size": 2304, "use_gate_bias": true,
        "q_bias": false, "o_bias": false, "use_value_norm_no_gamma": true, "attn_res_normalize_values": true,
    });
    let config = published(std::slice::from_ref(&own)).unwrap();
    assert_eq!(billions(&config), 591);
    let widths = Vec::from_iter(lengths(&config).into_iter().map(|length| length / 4608));
    assert_eq!((&widths[..8], &widths[47..]), (&[1, 2, 2, 2, 2, 2, 2, 3][..], &[9, 1][..]));
    let attention = config.layers[0].attention;
    assert_eq!(
        attention.cache_cost(4608, crate::KvFormat::Integers),
        crate::CacheCost::Position(4096 + 2112)
    );
    assert_eq!(published(&[own.clone(), json!({"local_layer_ids": "absent"})]), Ok(config));
    for (key, value) in
        [("q_bias", json!(true)), ("n_shared_experts", json!(1)), ("layer_types", json!(["hybrid"]))]
    {
        assert_names(published(&[own.clone(), json!({key: value})]), key);
    }
}

#[test]
fn qwen3_5_397b() {
    let types = Vec::from_iter(
        (1..=60).map(|block| if block % 4 == 0 { "full_attention" } else { "linear_attention" }),
    );
    let rope = json!({
        "rope_type": "default", "rope_theta": 1e7, "partial_rotary_factor": 0.25, "mrope_interleaved": true, "mrope_section": [11, 11, 10],
    });
    let own = json!({
        "model_type": "qwen3_5_moe_text", "num_hidden_layers": 60, "hidden_size": 4096, "max_position_embeddings": 262_144,
        "layer_types": types, "full_attention_interval": 4, "rope_parameters": rope,
        "num_attention_heads": 32, "num_key_value_heads": 2, "head_dim": 256, "attn_output_gate": true,
        "linear_num_key_heads": 16, "linear_num_value_heads": 64, "linear_key_head_dim": 128, "linear_value_head_dim": 128,
        "linear_conv_kernel_dim": 4, "mamba_ssm_dtype": "float32", "mtp_num_hidden_layers": 1, "mtp_use_dedicated_embeddings": false,
        "num_experts": 512, "num_experts_per_tok": 10, "moe_intermediate_size": 1024, "shared_expert_intermediate_size": 1024,
    });
    let config = published(std::slice::from_ref(&own)).unwrap();
    let cost = |block: usize| config.layers[block].attention.cache_cost(config.width, Precision::Half.into());
    let kept = cost(0).recurrence().map(|it| it.kept);
    assert_eq!((billions(&config), kept, cost(3)), (394, Some(2_146_304), crate::CacheCost::Position(2048)));
    assert_eq!(published(&[own.clone(), json!({"layer_types": "absent"})]), Ok(config));
    assert_names(published(&[own, json!({"output_gate_type": "sigmoid"})]), "output_gate_type");
}

#[test]
fn the_caches_of_qwen3_5_27b_take_24_gb_for_131_072_positions() {
    let own = json!({
        "model_type": "qwen3_5_text", "num_hidden_layers": 64, "hidden_size": 5120, "intermediate_size": 17_408,
        "max_position_embeddings": 262_144, "full_attention_interval": 4, "rope_theta": 1e7, "partial_rotary_factor": 0.25,
        "num_attention_heads": 24, "num_key_value_heads": 4, "head_dim": 256, "linear_conv_kernel_dim": 4,
        "linear_num_key_heads": 16, "linear_num_value_heads": 48, "linear_key_head_dim": 128, "linear_value_head_dim": 128,
    });
    let config = published(&[own]).unwrap();
    let costs = crate::CacheCost::of_blocks(&config, Precision::Half.into());
    assert_eq!(costs.map(|cost| cost.bytes(131_072, 147_456)).sum::<u64>().div_ceil(1_000_000_000), 24);
}

fn gemma_4_26b() -> Value {
    let types = Vec::from_iter(
        (1..=30).map(|block| if block % 6 == 0 { "full_attention" } else { "sliding_attention" }),
    );
    let rope = json!({
        "full_attention": {"rope_type": "proportional", "rope_theta": 1e6, "partial_rotary_factor": 0.25},
        "sliding_attention": {"rope_type": "default", "rope_theta": 1e4},
    });
    json!({
        "model_type": "gemma4_text", "num_hidden_layers": 30, "hidden_size": 2816, "max_position_embeddings": 262_144,
        "layer_types": types, "sliding_window": 1024, "rope_parameters": rope, "use_bidirectional_attention": "vision",
        "num_attention_heads": 16, "num_key_value_heads": 8, "head_dim": 256, "attention_bias": false,
        "num_global_key_value_heads": 2, "global_head_dim": 512, "attention_k_eq_v": true,
        "hidden_activation": "gelu_pytorch_tanh", "intermediate_size": 2112, "final_logit_softcapping": 30.0,
        "enable_moe_block": true, "num_experts": 128, "top_k_experts": 8, "moe_intermediate_size": 704,
        "hidden_size_per_layer_input": 0, "vocab_size_per_layer_input": 262_144, "num_kv_shared_layers": 0, "use_double_wide_mlp": false,
    })
}

#[test]
fn gemma_4_26b_as_published_and_as_transformers_saves_it() {
    let config = published(&[gemma_4_26b()]).unwrap();
    let turning = config.rope.frequencies.iter().filter(|&&frequency| frequency > 0.0).count();
    assert_eq!((billions(&config), config.rope.width(), turning), (24, 512, 64));
    let own = ["05", "11", "17", "23", "29"]
        .map(|block| (block, json!({"head_dim": 512, "num_key_value_heads": 2})));
    let saved = json!({"per_layer_config": Value::from_iter(own), "global_head_dim": "absent", "num_global_key_value_heads": "absent"});
    assert_eq!(published(&[gemma_4_26b(), saved]).as_ref(), Ok(&config));
    assert_eq!(
        published(&[gemma_4_26b(), json!({"layer_types": "absent", "rope_parameters": "absent"})]),
        Ok(config)
    );
}

#[test]
fn gemma_4_but_not_its_variants_whose_blocks_need_more_than_a_row() {
    for (key, value) in [
        ("hidden_size_per_layer_input", json!(256)),
        ("hidden_size_per_layer_input", json!("absent")),
        ("num_kv_shared_layers", json!(18)),
        ("use_bidirectional_attention", json!("all")),
        ("attention_bias", json!(true)),
        ("attn_logit_softcapping", json!(50)),
        ("final_logit_softcapping", json!(0)),
        ("rope_theta", json!(5)),
        ("layer_types", json!(vec!["sliding_attention"; 30])),
        ("per_layer_config", json!({"05": {"sliding_window": 9}})),
    ] {
        assert_names(published(&[gemma_4_26b(), json!({key: value})]), key);
    }
}

#[test]
fn muse_glimmer_30b() {
    let (types, thetas) = (
        ["sliding_attention", "sliding_attention", "sliding_attention", "full_attention"],
        [5e5, 5e5, 5e5, 0.0],
    );
    let own = json!({
        "model_type": "muse_glimmer_text", "num_hidden_layers": 52, "hidden_size": 6656, "max_position_embeddings": 131_072,
        "num_attention_heads": 32, "num_key_value_heads": 2, "head_dim": 128, "intermediate_size": 19_968, "hidden_activation": "silu",
        "layer_types": types.repeat(13), "layer_rope_theta": thetas.repeat(13), "rope_parameters": {"rope_type": "default", "rope_theta": 5e5},
        "sliding_window": 2048, "qk_scale_factor": 3.87, "post_norm_eps": 1e-8, "final_logit_softcapping": 20.0,
    });
    let config = published(std::slice::from_ref(&own)).unwrap();
    let pairs = |block: usize| config.rope_of(&config.layers[block].attention).frequencies.len();
    assert_eq!((billions(&config), pairs(2), pairs(3)), (25, 64, 0));
    assert_eq!(
        published(&[own.clone(), json!({"layer_types": "absent", "layer_rope_theta": "absent"})]),
        Ok(config)
    );
    for (key, value) in [
        ("layer_rope_theta", json!(vec![5e5; 52])),
        ("layer_rope_theta", json!([1e4, 5e5, 5e5, 0.0].repeat(13))),
        ("layer_types", json!(types)),
        ("sliding_window", json!(null)),
        ("attention_bias", json!(true)),
        ("hidden_activation", json!("gelu")),
    ] {
        assert_names(published(&[own.clone(), json!({key: value})]), key);
    }
}

#[test]
fn minimax_m3() {
    let later = Vec::from_iter((0..60).map(|block| u8::from(block >= 3)));
    let sparse = json!({
        "use_sparse_attention": true, "sparse_attention_freq": later, "sparse_disable_index_value": later, "sparse_score_type": "max",
        "sparse_num_index_heads": 4, "sparse_index_dim": 128, "sparse_block_size": 128, "sparse_topk_blocks": 16,
        "sparse_init_block": 0, "sparse_local_block": 1,
    });
    let own = json!({
        "model_type": "minimax_m3", "auto_map": {"AutoConfig": "its own"}, "sparse_attention_config": sparse,
        "num_hidden_layers": 60, "hidden_size": 6144, "max_position_embeddings": 1_048_576, "use_gemma_norm": true,
        "num_attention_heads": 64, "num_key_value_heads": 4, "head_dim": 128, "use_qk_norm": true, "qk_norm_type": "per_head",
        "rope_theta": 5_000_000, "rotary_dim": 64, "partial_rotary_factor": 0.5, "attention_output_gate": false,
        "hidden_act": "swigluoai", "swiglu_alpha": 1.702, "swiglu_limit": 7.0, "moe_layer_freq": later,
        "intermediate_size": 3072, "dense_intermediate_size": 12_288, "shared_intermediate_size": 3072, "n_shared_experts": 1,
        "num_local_experts": 128, "num_experts_per_tok": 4, "scoring_func": "sigmoid", "use_routing_bias": true,
        "routed_scaling_factor": 2.0, "num_mtp_modules": 7, "num_nextn_predict_layers": 1,
    });
    let config = published(std::slice::from_ref(&own)).unwrap();
    let indexers = config.layers.iter().filter(|layer| layer.attention.has_indexer()).count();
    assert_eq!((billions(&config), indexers, config.rope.unturned), (423, 57, 64));
    for (key, value) in [
        ("sparse_score_type", json!("mean")),
        ("sparse_init_block", json!(1)),
        ("sparse_local_block", json!(0)),
        ("sparse_num_index_heads", json!(1)),
        ("sparse_disable_index_value", json!(vec![0; 60])),
        ("sparse_attention_freq", json!([1])),
        ("use_sparse_attention", json!(false)),
        ("sparse_unheard_of", json!(1)),
    ] {
        let changed = json!({"sparse_attention_config": joined(&[sparse.clone(), json!({key: value})])});
        assert_names(published(&[own.clone(), changed]), key);
    }
    for (key, value) in [
        ("rotary_dim", json!(32)),
        ("hidden_act", json!("gelu")),
        ("use_gemma_norm", json!(false)),
        ("attention_output_gate", json!(true)),
        ("first_k_dense_replace", json!(1)),
        ("index_topk_blocks", json!(8)),
    ] {
        assert_names(published(&[own.clone(), json!({key: value})]), key);
    }
}
