//! Folders that also see pictures, and what Kimi K2.5's has besides: 4-bit integers, and a vocabulary for tiktoken.

use crate::refusals::assert_refused;
use crate::{configure, copy_of, open};
use base64::prelude::{BASE64_STANDARD, Engine};
use relay_chat::{ChatMessage, ChatModel};
use serde_json::{Value, json};
use std::fs;
use std::path::Path;
use tempfile::TempDir;

/// Sets a field of `config.json`, within the object at `pointer`.
fn configure_within(dir: &Path, pointer: &str, key: &str, value: Value) {
    let mut config: Value = serde_json::from_slice(&fs::read(dir.join("config.json")).unwrap()).unwrap();
    config.pointer_mut(pointer).unwrap()[key] = value;
    fs::write(dir.join("config.json"), config.to_string()).unwrap();
}

#[test]
fn what_kimi_k2_5_is_published_with_changes_nothing() {
    let dir = copy_of("kimi-k2.5-int4");
    let before = open(dir.path()).checkpoint().unwrap().hash();
    let fields = json!({
        "auto_map": {"AutoConfig": "its own"}, "ignore_index": -100, "media_placeholder_token_id": 40,
        "use_unified_vision_chunk": true, "video_placeholder": "<|video|>", "vision_config": {"anything": 1},
    });
    fields.as_object().unwrap().iter().for_each(|(key, value)| configure(dir.path(), key, value.clone()));
    assert_eq!(open(dir.path()).checkpoint().unwrap().hash(), before);
}

#[test]
fn a_setting_that_is_not_obeyed_is_refused_at_any_depth() {
    let (quantisation, scheme) =
        ("/text_config/quantization_config", "/text_config/quantization_config/config_groups/group_0");
    let weights = &format!("{scheme}/weights");
    for (pointer, key, value) in [
        ("", "final_logit_softcapping", json!(30)),
        ("", "rope_theta", json!(7)),
        ("/text_config", "final_logit_softcapping", json!(30)),
        (quantisation, "format", json!("nvfp4-pack-quantized")),
        (quantisation, "kv_cache_scheme", json!({"num_bits": 8})),
        (scheme, "input_activations", json!({"num_bits": 8})),
        (weights, "symmetric", json!(false)),
        (weights, "num_bits", json!(8)),
        (weights, "group_size", json!(16)),
    ] {
        let dir = copy_of("kimi-k2.5-int4");
        configure_within(dir.path(), pointer, key, value);
        assert_refused(dir.path(), &format!("`{key}`"));
    }
}

#[test]
fn a_wrapper_that_we_do_not_know_is_refused_though_its_text_model_is_known() {
    let dir = copy_of("gemma3-vision");
    configure(dir.path(), "model_type", "paligemma");
    assert_refused(dir.path(), "architecture is `paligemma`");
}

#[test]
fn the_template_may_be_among_the_processor_s_files() {
    let dir = copy_of("mistral3");
    fs::write(dir.path().join("chat_template.json"), r#"{"chat_template": "C{{ messages[0].content }}"}"#)
        .unwrap();
    let tokenizer = json!({"model": {"type": "BPE", "vocab": {"C": 0, "D": 1}, "merges": []}});
    fs::write(dir.path().join("tokenizer.json"), tokenizer.to_string()).unwrap();
    assert_eq!(open(dir.path()).chat_prompt(&[ChatMessage::new("user", "D")]).unwrap().0, [0, 1]);
}

/// A folder of 48 tokens, of which these are ranked and the rest are control tokens.
fn with_ranks(tokens: &[&[u8]], code: &str) -> TempDir {
    let dir = copy_of("kimi-k2.5-int4");
    fs::remove_file(dir.path().join("tokenizer.json")).unwrap();
    let lines =
        tokens.iter().zip(0..).map(|(token, rank)| format!("{} {rank}\n", BASE64_STANDARD.encode(token)));
    fs::write(dir.path().join("tiktoken.model"), lines.collect::<String>()).unwrap();
    let named = json!({"40": {"content": "<|im_end|>", "special": true}, "42": {"content": "<think>", "special": false}});
    let config = json!({"auto_map": {"AutoTokenizer": [code, null]}, "added_tokens_decoder": named});
    fs::write(dir.path().join("tokenizer_config.json"), config.to_string()).unwrap();
    dir
}

const KIMI: &str = "tokenization_kimi.TikTokenTokenizer";

#[test]
fn tiktoken_s_tokens_merge_by_their_ranks() {
    let tokens: [&[u8]; 9] = [b"a", b"b", b"c", b" ", b"\xc3", b"\xad", b"bc", b"ab", b" cab"];
    let dir = with_ranks(&tokens, KIMI);
    let model = open(dir.path());
    assert_eq!(model.encode("abc cab<|im_end|>í<think>"), [0, 6, 8, 40, 4, 5, 42]);
    let texts = [8, 5, 40, 41, 42].map(|token| model.token_bytes(token));
    assert_eq!(texts, [&b" cab"[..], b"\xad", b"", b"", b"<think>"]);
}

#[test]
fn a_vocabulary_for_tiktoken_that_is_broken_or_another_s_is_refused() {
    assert_refused(with_ranks(&[b"a"], "tokenization_other.Tokenizer").path(), "not Kimi's");
    assert_refused(with_ranks(&[b"a", b"a"], KIMI).path(), "a token twice");
    let dir = with_ranks(&[], KIMI);
    fs::write(dir.path().join("tiktoken.model"), "YQ== 0\nYg== 2\n").unwrap();
    assert_refused(dir.path(), "lacks the token of rank 1");
}
