//! From a GGUF file's vocabulary to the `tokenizer.json` that it was made from.

use crate::text::TextSettings;
use gguf_rs_lib::prelude::{Metadata, MetadataValue};
use serde_json::{Value, json};
use std::collections::BTreeMap;

/// Kinds of token.
const NORMAL: i64 = 1;
const UNKNOWN: i64 = 2;
const CONTROL: i64 = 3;
const USER_DEFINED: i64 = 4;

/// Chat models end their turn with one of these, which their files often fail to say.
const TURN_ENDS: [&str; 4] = ["<|eot_id|>", "<|eom_id|>", "<|im_end|>", "<|end_of_text|>"];

/// Where Llama 3 cuts text into words.
const LLAMA_3_WORDS: &str = r"(?i:'s|'t|'re|'ve|'m|'ll|'d)|[^\r\n\p{L}\p{N}]?\p{L}+|\p{N}{1,3}| ?[^\s\p{L}\p{N}]+[\r\n]*|\s*[\r\n]+|\s+(?!\S)|\s+";

pub struct Vocabulary<'a> {
    metadata: &'a Metadata,
    /// Each with its kind.
    tokens: Vec<(&'a str, i64)>,
    ids: BTreeMap<&'a str, usize>,
}

impl<'a> Vocabulary<'a> {
    pub fn read(metadata: &'a Metadata) -> Result<Self, String> {
        let kinds = list(metadata, "token_type").iter().filter_map(MetadataValue::as_i64);
        let texts = list(metadata, "tokens").iter().filter_map(MetadataValue::as_str);
        let tokens: Vec<_> = texts.zip(kinds.chain(std::iter::repeat(NORMAL))).collect();
        if tokens.is_empty() {
            return Err("it has no vocabulary".into());
        }
        let ids = tokens.iter().enumerate().map(|(id, &(text, _))| (text, id)).collect();
        Ok(Self { metadata, tokens, ids })
    }

    pub fn len(&self) -> usize {
        self.tokens.len()
    }

    pub fn end_tokens(&self) -> Vec<u32> {
        let named = ["eos", "eot", "eom"].into_iter().filter_map(|role| Some(self.special(role)?.0));
        let usual = TURN_ENDS.iter().filter_map(|text| self.ids.get(text).copied());
        let mut ends: Vec<u32> = named.chain(usual).map(|id| id as u32).collect();
        ends.sort_unstable();
        ends.dedup();
        ends
    }

    pub fn settings(&self) -> Result<TextSettings, String> {
        let (mut tokenizer, starts_with_bos) = match self.string("model") {
            "gpt2" => self.byte_level()?,
            "llama" => (self.sentence_piece(), true),
            other => return Err(format!("its tokenizer, `{other}`, is not supported")),
        };
        let added =
            self.tokens.iter().enumerate().filter(|(_, (_, kind))| (UNKNOWN..=USER_DEFINED).contains(kind));
        tokenizer["added_tokens"] = Value::from_iter(added.map(|(id, &(text, kind))| {
            json!({
                "id": id, "content": text, "special": matches!(kind, UNKNOWN | CONTROL),
                "single_word": false, "lstrip": false, "rstrip": false, "normalized": false,
            })
        }));
        if let Some((id, bos)) = self.special("bos").filter(|_| self.flag("add_bos_token", starts_with_bos)) {
            let start = json!({"SpecialToken": {"id": bos, "type_id": 0}});
            let text = |id| json!({"Sequence": {"id": id, "type_id": 0}});
            tokenizer["post_processor"] = json!({
                "type": "TemplateProcessing",
                "single": [start, text("A")],
                "pair": [start, text("A"), text("B")],
                "special_tokens": {bos: {"id": bos, "ids": [id], "tokens": [bos]}},
            });
        }
        let text = |role| self.special(role).map(|(_, text)| text.to_owned()).unwrap_or_default();
        Ok(TextSettings {
            tokenizer: Some(tokenizer.to_string()),
            chat_template: self.metadata.get_string("tokenizer.chat_template").map(str::to_owned),
            bos_token: text("bos"),
            eos_token: text("eos"),
        })
    }

    /// GPT-2's kind, and whether such a model expects a first token of its own.
    fn byte_level(&self) -> Result<(Value, bool), String> {
        let bytes = |words: bool| json!({"type": "ByteLevel", "add_prefix_space": false, "trim_offsets": false, "use_regex": words});
        let (steps, is_llama_3) = match self.string("pre") {
            "gpt-2" => (json!([bytes(true)]), false),
            "smollm" => (json!([{"type": "Digits", "individual_digits": true}, bytes(true)]), false),
            "llama3" | "llama-v3" | "llama-bpe" => {
                let pattern = json!({"Regex": LLAMA_3_WORDS});
                let words =
                    json!({"type": "Split", "pattern": pattern, "behavior": "Isolated", "invert": false});
                (json!([words, bytes(false)]), true)
            }
            other => return Err(format!("its way to cut text into words, `{other}`, is not supported")),
        };
        let merges: Vec<_> = list(self.metadata, "merges").iter().filter_map(MetadataValue::as_str).collect();
        let tokenizer = json!({
            "pre_tokenizer": {"type": "Sequence", "pretokenizers": steps},
            "model": {"type": "BPE", "vocab": self.ids, "merges": merges, "ignore_merges": is_llama_3},
            "decoder": bytes(true),
        });
        Ok((tokenizer, is_llama_3))
    }

    /// Llama 2's kind. It has scores in place of merges: of all neighbours, those merge first whose
    /// result scores highest.
    fn sentence_piece(&self) -> Value {
        let scores = list(self.metadata, "scores").iter().filter_map(MetadataValue::as_f64);
        let mut scored: Vec<_> =
            self.tokens.iter().zip(scores).filter(|((_, kind), _)| *kind == NORMAL).collect();
        scored.sort_by(|a, b| b.1.total_cmp(&a.1));
        let cuts = scored
            .iter()
            .flat_map(|((text, _), _)| text.char_indices().skip(1).map(|(at, _)| text.split_at(at)));
        let merges: Vec<_> = cuts
            .filter(|(left, right)| self.ids.contains_key(left) && self.ids.contains_key(right))
            .collect();

        let prefix = self.flag("add_space_prefix", true).then(|| json!({"type": "Prepend", "prepend": "▁"}));
        let spaces = json!({"type": "Replace", "pattern": {"String": " "}, "content": "▁"});
        json!({
            "normalizer": {"type": "Sequence", "normalizers": Value::from_iter(prefix.into_iter().chain([spaces]))},
            "model": {"type": "BPE", "vocab": self.ids, "merges": merges, "byte_fallback": true},
        })
    }

    fn special(&self, role: &str) -> Option<(usize, &'a str)> {
        let id = self.metadata.get_u64(&format!("tokenizer.ggml.{role}_token_id"))? as usize;
        Some((id, self.tokens.get(id)?.0))
    }

    fn string(&self, key: &str) -> &'a str {
        self.metadata.get_string(&format!("tokenizer.ggml.{key}")).unwrap_or("unnamed")
    }

    fn flag(&self, key: &str, default: bool) -> bool {
        self.metadata.get_bool(&format!("tokenizer.ggml.{key}")).unwrap_or(default)
    }
}

fn list<'a>(metadata: &'a Metadata, key: &str) -> &'a [MetadataValue] {
    match metadata.get(&format!("tokenizer.ggml.{key}")) {
        Some(MetadataValue::Array(array)) => &array.values,
        _ => &[],
    }
}
