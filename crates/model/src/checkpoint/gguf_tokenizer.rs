//! From a GGUF file's vocabulary to the `tokenizer.json` that it was made from.

use super::pre_tokenizers::PreTokenizer;
use super::{gguf_tokenizer_keys, merges};
use crate::recommended;
use crate::text::{TURN_ENDS, TextSettings, either_template};
use crate::tokenizer::between;
use serde_json::{Value, json};
use std::collections::BTreeMap;

/// Kinds of token.
const NORMAL: i64 = 1;
const UNKNOWN: i64 = 2;
const CONTROL: i64 = 3;
const USER_DEFINED: i64 = 4;

pub struct Vocabulary<'a> {
    metadata: &'a Value,
    /// Each with its kind.
    tokens: Vec<(&'a str, i64)>,
    ids: BTreeMap<&'a str, usize>,
}

impl<'a> Vocabulary<'a> {
    pub fn read(metadata: &'a Value) -> Result<Self, String> {
        gguf_tokenizer_keys::check(metadata)?;
        let kinds = list(metadata, "token_type").iter().filter_map(Value::as_i64);
        let texts = list(metadata, "tokens").iter().filter_map(Value::as_str);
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
        let listed = list(self.metadata, "eos_token_ids").iter().filter_map(|id| Some(id.as_u64()? as usize));
        let mut ends: Vec<u32> =
            named.chain(usual).chain(listed.filter(|&id| id < self.len())).map(|id| id as u32).collect();
        ends.sort_unstable();
        ends.dedup();
        ends
    }

    pub fn settings(&self) -> Result<TextSettings, String> {
        let (mut tokenizer, starts_with_bos) = match self.string("model") {
            "gpt2" => self.byte_level()?,
            "llama" => (self.sentence_piece()?, true),
            "gemma4" => (self.with_marked_spaces(self.merges(), false), true),
            other => return Err(format!("its tokenizer, `{other}`, is not supported")),
        };
        self.obey_newer_keys(&mut tokenizer);
        let added =
            self.tokens.iter().enumerate().filter(|(_, (_, kind))| (UNKNOWN..=USER_DEFINED).contains(kind));
        tokenizer["added_tokens"] = Value::from_iter(added.map(|(id, &(text, kind))| {
            json!({
                "id": id, "content": text, "special": matches!(kind, UNKNOWN | CONTROL),
                "single_word": false, "lstrip": false, "rstrip": false, "normalized": false,
            })
        }));
        let (first, last) = (self.added("bos", starts_with_bos)?, self.added("eos", false)?);
        if first.or(last).is_some() {
            tokenizer["post_processor"] = between(first, last);
        }
        let text = |role| self.special(role).map(|(_, text)| text.to_owned()).unwrap_or_default();
        let template =
            |name| self.metadata[format!("tokenizer.chat_template{name}")].as_str().map(str::to_owned);
        Ok(TextSettings {
            tokenizer: Some(tokenizer.to_string()),
            chat_template: either_template(template(""), template(".tool_use")),
            bos_token: text("bos"),
            eos_token: text("eos"),
            sampling: Some(recommended::in_gguf(self.metadata)),
            first_chat_token: first.map(|(id, _)| id as u32),
        })
    }

    /// Newer files repeat two steps of their `tokenizer.json`, which for older ones follow from the kind of tokenizer.
    fn obey_newer_keys(&self, tokenizer: &mut Value) {
        let scheme = self.metadata["tokenizer.ggml.metaspace.prepend_scheme"].as_str();
        if let Some(scheme) = scheme.filter(|_| self.string("model") == "llama") {
            let scheme = if self.flag("add_space_prefix", true) { scheme } else { "never" };
            tokenizer["normalizer"] = Value::Null;
            tokenizer["pre_tokenizer"] =
                json!({"type": "Metaspace", "replacement": "▁", "prepend_scheme": scheme, "split": false});
        }
        let (nfc, normalizer) = (json!({"type": "NFC"}), &mut tokenizer["normalizer"]);
        *normalizer = match (self.flag("normalizer.nfc", *normalizer == nfc), normalizer.take()) {
            (true, other) if other.is_null() || other == nfc => nfc,
            (true, other) => json!({"type": "Sequence", "normalizers": [nfc, other]}),
            (false, other) if other == nfc => Value::Null,
            (false, other) => other,
        };
    }

    /// GPT-2's kind, and whether such a model expects a first token of its own.
    fn byte_level(&self) -> Result<(Value, bool), String> {
        let pre = PreTokenizer::named(self.string("pre"))?;
        Ok((pre.tokenizer(json!(self.ids), self.merges()), pre.starts_with_bos))
    }

    fn merges(&self) -> Value {
        list(self.metadata, "merges").into()
    }

    /// Llama 2's kind. It has scores in place of merges: of all neighbours, those merge first whose
    /// result scores highest.
    fn sentence_piece(&self) -> Result<Value, String> {
        let scores = list(self.metadata, "scores").iter().map(|score| score.as_f64().unwrap_or(f64::MIN));
        let mut scored: Vec<_> =
            self.tokens.iter().zip(scores).filter(|((_, kind), _)| *kind == NORMAL).collect();
        scored.sort_by(|a, b| b.1.total_cmp(&a.1));
        let ranked = Vec::from_iter(scored.iter().map(|((text, _), _)| *text));
        let merges = merges::of_ranked(&ranked, |text| self.ids.contains_key(text))?;
        Ok(self.with_marked_spaces(json!(merges), true))
    }

    /// A tokenizer that writes spaces as `▁`, cuts no words, and spells unknown letters as bytes.
    fn with_marked_spaces(&self, merges: Value, usually_has_prefix: bool) -> Value {
        let prefix = self
            .flag("add_space_prefix", usually_has_prefix)
            .then(|| json!({"type": "Prepend", "prepend": "▁"}));
        let spaces = json!({"type": "Replace", "pattern": {"String": " "}, "content": "▁"});
        json!({
            "normalizer": {"type": "Sequence", "normalizers": Value::from_iter(prefix.into_iter().chain([spaces]))},
            "model": {"type": "BPE", "vocab": self.ids, "merges": merges, "byte_fallback": true},
        })
    }

    /// The token with this role, if it is to be added to each text.
    fn added(&self, role: &str, by_default: bool) -> Result<Option<(usize, &'a str)>, String> {
        let (key, token) = (format!("add_{role}_token"), self.special(role));
        if token.is_none() && self.flag(&key, false) {
            return Err(format!("its setting `tokenizer.ggml.{key}` asks for a token that it does not name"));
        }
        Ok(token.filter(|_| self.flag(&key, by_default)))
    }

    fn special(&self, role: &str) -> Option<(usize, &'a str)> {
        let named = self.metadata[format!("tokenizer.ggml.{role}_token_id")].as_u64();
        let id = named.map(|id| id as usize).or_else(|| self.usual(role))?;
        Some((id, self.tokens.get(id)?.0))
    }

    /// SentencePiece's own ids, which llama.cpp takes where a file names none. They never make a mark of ordinary text.
    fn usual(&self, role: &str) -> Option<usize> {
        let (id, spelling) = match (self.string("model"), role) {
            ("llama", "bos") => (1, "<s>"),
            ("llama", "eos") => (2, "</s>"),
            _ => return None,
        };
        self.tokens.get(id).filter(|&&(text, kind)| kind == CONTROL || text == spelling).map(|_| id)
    }

    fn string(&self, key: &str) -> &'a str {
        self.metadata[format!("tokenizer.ggml.{key}")].as_str().unwrap_or("unnamed")
    }

    fn flag(&self, key: &str, default: bool) -> bool {
        self.metadata[format!("tokenizer.ggml.{key}")].as_bool().unwrap_or(default)
    }
}

fn list<'a>(metadata: &'a Value, key: &str) -> &'a [Value] {
    metadata[format!("tokenizer.ggml.{key}")].as_array().map_or(&[], Vec::as_slice)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sampling_settings_are_stored_whole_and_the_usual_ones_in_the_bytes_of_earlier_releases() {
        for (last, added) in [(64, &[][..]), (8, &[8, 0, 0, 0, 1])] {
            let metadata = json!({
                "tokenizer.ggml.model": "llama", "tokenizer.ggml.tokens": ["a", "<s>"], "general.sampling.penalty_repeat": 1.5,
                "general.sampling.penalty_last_n": last,
            });
            let settings = Vocabulary::read(&metadata).unwrap().settings().unwrap();
            let (sampling, bytes) = (settings.sampling.clone(), settings.into_bytes());
            let [temperature, top_p, min_p] = [0.8, 0.95, 0.05].map(f32::to_le_bytes);
            assert!(
                bytes.ends_with(&[&temperature[..], &[40], &top_p, &min_p, &[1, 0, 0, 0], added].concat())
            );
            let stored = TextSettings::from_bytes(&bytes).unwrap();
            assert_eq!((stored.sampling, stored.first_chat_token), (sampling, Some(1)));
        }
    }

    #[test]
    fn sentence_piece_has_the_first_and_the_end_token_of_llama_cpp_unless_the_file_names_others() {
        let read = |metadata: &Value| {
            let vocabulary = Vocabulary::read(metadata).unwrap();
            let text = crate::text::Text::new(vocabulary.settings().unwrap(), 5).unwrap();
            (text.tokens("a", true, 9).unwrap(), vocabulary.end_tokens())
        };
        let mut metadata = json!({
            "tokenizer.ggml.model": "llama", "tokenizer.ggml.tokens": ["<unk>", "<s>", "</s>", "▁", "a"],
            "tokenizer.ggml.scores": vec![0; 5], "tokenizer.ggml.token_type": [2, 3, 3, 1, 1],
        });
        assert_eq!(read(&metadata), (vec![1, 3, 4], vec![2]));
        metadata["tokenizer.ggml.bos_token_id"] = 2.into();
        metadata["tokenizer.ggml.eos_token_id"] = 0.into();
        assert_eq!(read(&metadata), (vec![2, 3, 4], vec![0]));
    }

    #[test]
    fn gemma_4_merges_in_the_listed_order_and_adds_no_space() {
        let metadata = json!({
            "tokenizer.ggml.model": "gemma4", "tokenizer.ggml.bos_token_id": 0, "tokenizer.ggml.merges": ["a b", "▁ a", "\n \n"],
            "tokenizer.ggml.tokens": ["<bos>", "▁", "a", "b", "▁a", "ab", "\n", "\n\n", "<0x7A>", "<|channel>"],
            "tokenizer.ggml.token_type": [3, 1, 1, 1, 1, 1, 1, 1, 6, 4], "tokenizer.ggml.scores": vec![-1000; 10],
        });
        let text =
            crate::text::Text::new(Vocabulary::read(&metadata).unwrap().settings().unwrap(), 10).unwrap();
        assert_eq!(text.tokens("a ab a\n\nz<|channel>", true, 99).unwrap(), [0, 2, 1, 5, 4, 7, 8, 9]);
    }

    #[test]
    fn a_vocabulary_whose_merges_would_take_gigabytes_is_refused() {
        let settings = |longest: usize| {
            let tokens = Vec::from_iter((1..=longest).map(|length| "a".repeat(length)));
            let metadata = json!({
                "tokenizer.ggml.model": "llama", "tokenizer.ggml.tokens": tokens, "tokenizer.ggml.scores": vec![0; longest],
            });
            Vocabulary::read(&metadata).unwrap().settings().map(drop)
        };
        assert_eq!(
            (settings(100), settings(800)),
            (Ok(()), Err("its tokens can be cut in too many ways".into()))
        );
    }
}
