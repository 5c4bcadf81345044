//! What transformers takes for a field that a `config.json` leaves out.

use serde_json::{Value, json};

/// Only those whose lack the tensors' shapes would not betray.
pub fn of(model_type: &str) -> Value {
    match model_type {
        "mistral" => json!({"rms_norm_eps": 1e-6, "sliding_window": 4096}),
        "mixtral" => json!({"rms_norm_eps": 1e-5, "rope.rope_theta": 1e6}),
        "qwen2" | "qwen3" => json!({"rms_norm_eps": 1e-6, "sliding_window": 4096, "max_window_layers": 28}),
        "qwen3_moe" => json!({"rms_norm_eps": 1e-6, "sliding_window": 4096, "norm_topk_prob": false}),
        "qwen3_vl_text" | "qwen3_vl_moe_text" => json!({"rms_norm_eps": 1e-6, "rope.rope_theta": 500_000}),
        "qwen3_5_text" | "qwen3_5_moe_text" => {
            json!({"rms_norm_eps": 1e-6, "rope.partial_rotary_factor": 0.25})
        }
        "qwen4_text" | "qwen4_exp_text" | "qwen4_moe_text" => json!({
            "rms_norm_eps": 1e-6, "hc_count": 4, "hc_lowrank": 320, "ngram_size": 3, "heads_per_ngram": 8, "ple_conv_kernel_size": 4,
            "indexer_budget": 2048, "indexer_compress_ratio": 4,
        }),
        "deepseek_v4" => json!({
            "rms_norm_eps": 1e-6, "sliding_window": 128, "index_topk": 512, "routed_scaling_factor": 1.5, "swiglu_limit": 10,
            "compress_rope_theta": 160_000, "hc_mult": 4, "hc_sinkhorn_iters": 20, "hc_eps": 1e-6,
        }),
        "minimax_m2" => json!({"rms_norm_eps": 1e-6, "rope.rope_theta": 5e6}),
        "minimax_m3" | "minimax_m3_vl_text" => json!({
            "rms_norm_eps": 1e-6, "rope.rope_theta": 5e6, "rope.partial_rotary_factor": 1, "routed_scaling_factor": 2,
            "index_n_heads": 4, "index_head_dim": 128, "index_block_size": 128, "index_topk_blocks": 16, "index_local_blocks": 1,
        }),
        "gpt_oss" => json!({"rms_norm_eps": 1e-5, "sliding_window": 128, "rope.rope_theta": 150_000}),
        "gemma3_text" => json!({
            "rms_norm_eps": 1e-6, "sliding_window": 4096, "rope.rope_theta": 1e6, "query_pre_attn_scalar": 256,
            // The published folders that also see pictures leave these out.
            "vocab_size": 262_208, "num_attention_heads": 8, "num_key_value_heads": 4, "head_dim": 256,
            "max_position_embeddings": 131_072, "tie_word_embeddings": true,
        }),
        "gemma4_text" => json!({
            "rms_norm_eps": 1e-6, "sliding_window": 512, "hidden_size_per_layer_input": 256, "tie_word_embeddings": true,
            "head_dim": 256, "global_head_dim": 512, "num_key_value_heads": 4,
        }),
        "muse_glimmer_text" => json!({
            "rms_norm_eps": 1e-5, "sliding_window": 2048, "qk_scale_factor": 3.87, "output_multiplier": 0.196_116_135_138_184_04,
            "final_logit_softcapping": 20, "head_dim": 128, "num_key_value_heads": 2,
        }),
        "glm4_moe" => {
            json!({"rms_norm_eps": 1e-5, "rope.partial_rotary_factor": 0.5, "norm_topk_prob": true})
        }
        "glm_moe_dsa" => json!({
            "rms_norm_eps": 1e-5, "n_group": 1, "topk_group": 1, "norm_topk_prob": true, "routed_scaling_factor": 2.5,
        }),
        "deepseek_v3" | "deepseek_v32" | "kimi_k2" => json!({
            "rms_norm_eps": 1e-6, "n_group": 8, "topk_group": 4, "norm_topk_prob": true, "routed_scaling_factor": 2.5,
        }),
        _ => json!({"rms_norm_eps": 1e-6}),
    }
}
