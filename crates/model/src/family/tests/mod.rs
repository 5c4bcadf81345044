//! Each setting that changes the arithmetic is obeyed, or refused by its name.

mod published;

use super::{Dialect, Family, Reader, Settings};
use crate::decoder::{Config, FeedForwardConfig, RouterConfig, Scoring};
use serde_json::{Value, json};

fn config(dialect: Dialect, architecture: &str, json: &Value) -> Result<Config, String> {
    let settings = Settings {
        dialect,
        reader: Reader::new(dialect, json),
        // Kimi K2's, or else DeepSeek-V3's.
        vocabulary: if json["deepseek2.expert_count"] == 384 { 163_840 } else { 129_280 },
        tied_head: false,
        rope_divisors: None,
        tensor_exists: &|_, name| !["attn_kv_b.weight", "ffn_gate_up_exps.weight"].contains(&name),
    };
    Family::named(dialect, architecture)?.config(&settings)
}

/// Joins objects. A later one's `"absent"` removes a key.
fn joined(objects: &[Value]) -> serde_json::Map<String, Value> {
    let mut all: serde_json::Map<_, _> =
        objects.iter().flat_map(|it| it.as_object().unwrap().clone()).collect();
    all.retain(|_, value| value != "absent");
    all
}

/// A family's recorded `config.json`, with `changes`.
fn folder(family: &str, changes: Value) -> Result<Config, String> {
    let path = format!("{}/tests/fixtures/families/{family}/folder/config.json", env!("CARGO_MANIFEST_DIR"));
    let json =
        Value::from(joined(&[serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap(), changes]));
    config(Dialect::HuggingFace, json["model_type"].as_str().unwrap(), &json)
}

fn gguf(architecture: &str, keys: &[Value]) -> Result<Config, String> {
    let usual = json!({
        "block_count": 2, "context_length": 512, "embedding_length": 64, "feed_forward_length": 64,
        "attention.head_count": 2, "attention.layer_norm_rms_epsilon": 1e-6,
    });
    let keys = joined(&[&[usual], keys].concat()).into_iter();
    let mut json: Value = keys.map(|(key, value)| (format!("{architecture}.{key}"), value)).collect();
    json["general.architecture"] = architecture.into();
    config(Dialect::Gguf, architecture, &json)
}

fn deepseek(changes: Value) -> Result<RouterConfig, String> {
    deepseek_config(&[changes]).map(router)
}

fn deepseek_config(changes: &[Value]) -> Result<Config, String> {
    let keys = json!({
        "attention.kv_lora_rank": 32, "attention.key_length_mla": 40, "attention.value_length_mla": 16,
        "rope.dimension_count": 8, "leading_dense_block_count": 1, "expert_feed_forward_length": 32, "expert_count": 256,
        "expert_used_count": 8, "expert_group_count": 4, "expert_group_used_count": 2, "expert_gating_func": 2,
    });
    gguf("deepseek2", &[&[keys], changes].concat())
}

fn router(config: Config) -> RouterConfig {
    let FeedForwardConfig::Experts(experts) = config.layers[1].feed_forward else { panic!("it is dense") };
    experts.router
}

#[track_caller]
fn assert_names<T: std::fmt::Debug>(result: Result<T, String>, key: &str) {
    let error = result.unwrap_err();
    assert!(error.contains(&format!("{key}`")), "{error}");
}

#[test]
fn yarn_attn_factor_never_replaces_the_gain() {
    let yarn = json!({"rope.scaling.type": "yarn", "rope.scaling.factor": 4.0, "rope.scaling.original_context_length": 128});
    let with =
        |factor: Value| gguf("qwen3", &[yarn.clone(), json!({"rope.scaling.yarn_attn_factor": factor})]);
    for harmless in [0.878_248_8, 1.138_629_4] {
        assert_eq!(with(harmless.into()).unwrap(), with("absent".into()).unwrap());
    }
    assert_names(with(1.5.into()), "qwen3.rope.scaling.yarn_attn_factor");
}

#[test]
fn a_stretch_of_a_known_length_lengthens_the_context() {
    let with = |stated: u32, kind: &str, original: Value| {
        let rope = joined(&[json!({
            "rope_type": kind, "factor": 4.0, "original_max_position_embeddings": original,
        })]);
        folder("qwen3", json!({"max_position_embeddings": stated, "rope_parameters": rope})).unwrap()
    };
    let raised = with(256, "yarn", 64.into());
    assert_eq!([&with(64, "yarn", 64.into()), &with(64, "yarn", "absent".into())], [&raised; 2]);
    let others =
        [with(300, "yarn", 64.into()), with(64, "linear", 64.into()), with(64, "linear", "absent".into())];
    assert_eq!((raised.context, others.map(|it| it.context)), (256, [300, 256, 64]));
    let yarn = json!({"rope.scaling.type": "yarn", "rope.scaling.factor": 4.0, "rope.scaling.original_context_length": 512});
    assert_eq!(gguf("qwen3", &[yarn]).unwrap().context, 2048);
}

#[test]
fn deepseek_s_router_is_never_guessed() {
    assert_eq!(deepseek(json!({"expert_gating_func": 1})).unwrap().scoring, Scoring::Softmax);
    assert_names(deepseek(json!({"expert_gating_func": 4})), "expert_gating_func");
    for key in ["expert_gating_func", "expert_group_count", "expert_group_used_count"] {
        assert_names(deepseek(json!({key: "absent"})), key);
    }
    let old = |width| {
        deepseek(
            json!({"embedding_length": width, "expert_group_count": "absent", "expert_group_used_count": "absent"}),
        )
    };
    assert_names(old(64), "expert_group_count");
    assert_eq!(old(7168).map(|router| (router.groups, router.chosen_groups)), Ok((8, 4)));
}

#[test]
fn a_gguf_key_that_is_not_obeyed_is_refused_unless_it_changes_nothing() {
    for (key, neutral, other) in [
        ("attention.causal", json!(true), json!(false)),
        ("rope.scaling.attn_factor", json!(1.0), json!(1.2)),
        ("rope.dimension_count", json!(32), json!(16)),
        ("rope.freq_base", json!(10_000), json!("high")),
        ("attention.head_count_kv", json!(2), json!([2, 1])),
        ("expert_group_count", json!(0), json!(2)),
        ("invented_next_year", json!("absent"), json!(1)),
    ] {
        assert_eq!(gguf("llama", &[json!({key: neutral})]).unwrap(), gguf("llama", &[]).unwrap(), "{key}");
        assert_names(gguf("llama", &[json!({key: other})]), key);
    }
    let [old, new] =
        ["rope.scale_linear", "rope.scaling.factor"].map(|key| gguf("llama", &[json!({key: 4.0})]).unwrap());
    assert_eq!(old, new);
}

#[test]
fn a_field_that_is_not_obeyed_is_refused_and_a_note_is_not() {
    for (family, key, value) in [
        ("llama-3", "is_causal", json!(false)),
        ("llama-3", "mlp_bias", json!(true)),
        ("llama-3", "sliding_window", json!(16)),
        ("llama-3", "final_logit_softcapping", json!(30)),
        ("llama-3", "partial_rotary_factor", json!(0.5)),
        ("llama-3", "rope_theta", json!(77)),
        ("qwen3", "layer_types", json!(["full_attention", "chunked_attention"])),
        ("qwen3-moe", "layer_types", json!(["full_attention", "sliding_attention"])),
        ("qwen3-moe", "qkv_bias", json!(true)),
        ("qwen3-moe", "use_qk_norm", json!(false)),
        ("minimax-m2", "qk_norm_type", json!("per_head")),
        ("minimax-m2", "attn_type_list", json!([1, 0])),
        ("minimax-m2", "use_routing_bias", json!(false)),
        ("minimax-m2", "shared_intermediate_size", json!(32)),
        ("minimax-m2", "rotary_dim", json!(16)),
        ("deepseek-v3", "scoring_func", json!("softmax")),
        ("deepseek-v3", "topk_method", json!("greedy")),
    ] {
        assert_names(folder(family, json!({key: value})), key);
    }
    assert_names(folder("mistral", json!({"rope_scaling": {"factor": 2}})), "rope_scaling.factor");
    let notes =
        json!({"_name_or_path": "x", "unsloth_fixed": true, "trained_by": "me", "rope_interleaved": false});
    assert_eq!(folder("llama-3", notes).unwrap(), folder("llama-3", json!({})).unwrap());
}

#[test]
fn fields_mean_what_they_do_in_transformers() {
    let without = |family, key: &str| folder(family, json!({key: "absent"})).unwrap();
    assert_eq!(without("llama-3", "rms_norm_eps").norm_epsilon, 1e-6);
    assert_eq!(without("mistral", "sliding_window").layers[0].attention.window, Some(4096));
    assert_eq!(without("mixtral", "rope_parameters"), folder("mixtral", json!({})).unwrap());
    assert!(!router(without("qwen3-moe", "norm_topk_prob")).normalised);
    assert_eq!(router(without("deepseek-v3", "routed_scaling_factor")).scale, 2.5);

    let alternating =
        folder("mistral", json!({"layer_types": ["full_attention", "sliding_attention"]})).unwrap();
    assert_eq!(Vec::from_iter(alternating.layers.iter().map(|it| it.attention.window)), [None, Some(24)]);
    let gain = |family, more: Value| {
        let yarn = json!({"type": "yarn", "factor": 8, "original_max_position_embeddings": 64, "mscale": 2, "mscale_all_dim": 2});
        folder(family, json!({"rope_parameters": joined(&[yarn, more])})).unwrap().rope.gain
    };
    assert_eq!(gain("qwen2", json!({})), 1.0);
    assert_eq!(gain("deepseek-v3", json!({"attention_factor": 1.5})), 1.5);
}

#[test]
fn an_older_file_of_kimi_k2_gets_its_published_ramp() {
    let yarn = json!({
        "embedding_length": 7168, "rope.dimension_count": 64, "attention.key_length_mla": 96, "rope.scaling.type": "yarn",
        "rope.scaling.factor": 32, "rope.scaling.original_context_length": 4096,
    });
    for (experts, published, other) in [(384, 1, 32), (256, 32, 1)] {
        let rope = |beta: Value| {
            let keys = json!({"expert_count": experts, "rope.scaling.yarn_beta_fast": beta});
            deepseek_config(&[yarn.clone(), keys]).unwrap().rope
        };
        assert_eq!(rope("absent".into()), rope(published.into()));
        assert_ne!(rope("absent".into()), rope(other.into()));
    }
}

#[test]
fn a_field_is_a_note_only_if_no_code_that_the_file_is_for_can_heed_it() {
    let own_code = json!({"auto_map": {"AutoModelForCausalLM": "modeling.Own"}});
    for unknown_code in [own_code, json!({"transformers_version": "5.28.0.dev0"})] {
        let with = |more| folder("llama-3", joined(&[unknown_code.clone(), more]).into());
        assert_names(with(json!({"use_parallel_block": true})), "use_parallel_block");
        // As some versions write them into every file.
        with(json!({"pruned_heads": {}, "num_beam_groups": 1, "top_k": 50, "is_encoder_decoder": false}))
            .unwrap();
    }
    for key in ["transformers_weights", "output_multiplier"] {
        assert_names(folder("llama-3", json!({key: "other"})), key);
    }
}

#[test]
fn only_text_that_calls_itself_a_note_is_let_in_under_an_arithmetic_name() {
    folder("llama-3", json!({"attention_notes": ["a", "b"], "layer_norm_comment": "a"})).unwrap();
    for setting in [
        json!({"rope_remark": 2}),
        json!({"rope_notes": {"factor": 2}}),
        json!({"remark_rope": "linear"}),
        json!({"attention_kind": "dual chunk"}),
        json!({"rope_remark": "a", "auto_map": {"AutoModel": "own.Model"}}),
    ] {
        assert!(folder("llama-3", setting.clone()).is_err(), "{setting}");
    }
}

#[test]
fn a_gguf_file_of_glm_5_says_which_blocks_have_an_indexer_or_its_context_does() {
    let keys = json!({
        "attention.kv_lora_rank": 32, "attention.q_lora_rank": 32, "attention.key_length_mla": 40, "attention.value_length_mla": 16,
        "rope.dimension_count": 8, "leading_dense_block_count": 1, "expert_feed_forward_length": 32, "expert_count": 4,
        "expert_used_count": 2, "expert_group_count": 1, "expert_gating_func": 2,
        "attention.indexer.head_count": 4, "attention.indexer.key_length": 16, "attention.indexer.top_k": 8,
    });
    let picks = |more| {
        let config = gguf("glm-dsa", &[keys.clone(), json!({"block_count": 8}), more])?;
        Ok::<_, String>(Vec::from_iter(config.boundaries().map(|boundary| boundary.picks)))
    };
    assert_eq!(picks(json!({})).unwrap(), [0; 9]);
    assert_eq!(picks(json!({"context_length": 1 << 20})).unwrap(), [0, 0, 0, 8, 8, 8, 0, 8, 0]);
    let listed =
        |types: Vec<bool>| picks(json!({"context_length": 1 << 20, "attention.indexer.types": types}));
    assert_eq!(listed([true, false].repeat(4)).unwrap(), [0, 8, 0, 8, 0, 8, 0, 8, 0]);
    assert!(listed(vec![true; 7]).unwrap_err().contains("indexer.types"));
    assert!(listed(vec![false; 8]).unwrap_err().contains("block 0 shares an indexer"));
}

#[test]
fn a_note_is_let_in_whatever_its_name() {
    folder("llama-3", json!({"remark": "tuned twice", "use_flash_attn": true})).unwrap();
    assert!(folder("llama-3", json!({"rope_remark": "tuned twice"})).is_ok(), "a note was refused");
}

#[test]
fn a_gguf_file_of_the_first_mistral_gets_the_window_that_its_converter_dropped() {
    let shape = json!({
        "block_count": 32, "embedding_length": 4096, "feed_forward_length": 14_336, "context_length": 32_768,
        "attention.head_count": 32, "attention.head_count_kv": 8, "rope.freq_base": 10_000.0,
    });
    let window = |changes| gguf("llama", &[shape.clone(), changes]).unwrap().layers[31].attention.window;
    // These are the defaults of transformers' `MistralConfig`.
    assert_eq!(window(json!({})), Some(4096));
    assert_eq!(window(json!({"attention.sliding_window": 512})), Some(512));
    for other in [
        json!({"rope.freq_base": 1e6}),
        json!({"feed_forward_length": 11_008}),
        json!({"expert_count": 8, "expert_used_count": 2}),
        json!({"attention.sliding_window": 0}),
    ] {
        assert_eq!(window(other), None);
    }
}
