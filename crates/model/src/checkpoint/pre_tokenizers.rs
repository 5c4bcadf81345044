//! How byte-level tokenizers cut text into words. A GGUF file gives only a name for it, so the rules of each
//! model's `tokenizer.json` are repeated here.

use serde_json::{Value, json};

const CONTRACTION: &str = "(?i:'s|'t|'re|'ve|'m|'ll|'d)";
const BEFORE_WORD: &str = r"[^\r\n\p{L}\p{N}]?";
const UPPER: &str = r"[\p{Lu}\p{Lt}\p{Lm}\p{Lo}\p{M}]";
const LOWER: &str = r"[\p{Ll}\p{Lm}\p{Lo}\p{M}]";
const SPACES: &str = r"\s*[\r\n]+|\s+(?!\S)|\s+";
const ONE_DIGIT: &str = r"\p{N}";
const THREE_DIGITS: &str = r"\p{N}{1,3}";

#[derive(Default)]
pub struct PreTokenizer {
    steps: Vec<Value>,
    normalizer: Value,
    /// Whether a word that is in the vocabulary is one token, whatever the merges would make of it.
    ignores_merges: bool,
    /// Whether a text begins with a token of its own, if the file does not say.
    pub starts_with_bos: bool,
}

impl PreTokenizer {
    /// By its `tokenizer.ggml.pre`.
    pub fn named(name: &str) -> Result<PreTokenizer, String> {
        let of_steps = |steps| PreTokenizer { steps, ..PreTokenizer::default() };
        let splitting = |patterns: &[&str]| {
            of_steps(patterns.iter().map(|it| split(it)).chain([byte_level(false)]).collect())
        };
        Ok(match name {
            "gpt-2" => of_steps(vec![byte_level(true)]),
            "smollm" => {
                of_steps(vec![json!({"type": "Digits", "individual_digits": true}), byte_level(true)])
            }
            "llama3" | "llama-v3" | "llama-bpe" => PreTokenizer {
                ignores_merges: true,
                starts_with_bos: true,
                ..splitting(&[&words(THREE_DIGITS)])
            },
            "glm4" => PreTokenizer { ignores_merges: true, ..splitting(&[&words(THREE_DIGITS)]) },
            "kimi-k2" => {
                let cases = [UPPER, LOWER].map(|letters| format!(r"[{letters}&&[^\p{{Han}}]]"));
                let words = cased_letters(&cases[0], &cases[1], &format!("{CONTRACTION}?"));
                let pattern =
                    format!(r"\p{{Han}}+|{words}|{THREE_DIGITS}| ?[^\s\p{{L}}\p{{N}}]+[\r\n]*|{SPACES}");
                PreTokenizer { ignores_merges: true, ..splitting(&[&pattern]) }
            }
            "qwen2" | "deepseek-r1-qwen" => {
                PreTokenizer { normalizer: json!({"type": "NFC"}), ..splitting(&[&words(ONE_DIGIT)]) }
            }
            "qwen35" => {
                let words = format!(r"{CONTRACTION}|{BEFORE_WORD}[\p{{L}}\p{{M}}]+|{ONE_DIGIT}");
                let pattern = format!(r"{words}| ?[^\s\p{{L}}\p{{M}}\p{{N}}]+[\r\n]*|{SPACES}");
                PreTokenizer { normalizer: json!({"type": "NFC"}), ..splitting(&[&pattern]) }
            }
            "tekken" => PreTokenizer {
                ignores_merges: true,
                starts_with_bos: true,
                ..splitting(&[&cased_words("", ONE_DIGIT)])
            },
            "gpt-4o" | "llama4" => {
                let pattern = cased_words(&format!("{CONTRACTION}?"), THREE_DIGITS);
                PreTokenizer { ignores_merges: true, ..splitting(&[&pattern]) }
            }
            "minimax-m2" => {
                let pattern = cased_words(&format!("{CONTRACTION}?"), THREE_DIGITS);
                PreTokenizer { normalizer: json!({"type": "NFC"}), ..splitting(&[&pattern]) }
            }
            "deepseek-v3" | "joyai-llm" => {
                let words =
                    r"[!-/:-@\[-`{-~][A-Za-z]+|[^\r\n\p{L}\p{P}\p{S}]?[\p{L}\p{M}]+| ?[\p{P}\p{S}]+[\r\n]*";
                splitting(&[
                    THREE_DIGITS,
                    "[\u{4e00}-\u{9fa5}\u{3040}-\u{30ff}]+",
                    &format!("{words}|{SPACES}"),
                ])
            }
            other => return Err(format!("its way to cut text into words, `{other}`, is not supported")),
        })
    }

    /// A `tokenizer.json` that cuts words so. `ids` is an object, with the id of each token.
    pub fn tokenizer(&self, ids: Value, merges: Value) -> Value {
        json!({
            "normalizer": self.normalizer,
            "pre_tokenizer": {"type": "Sequence", "pretokenizers": self.steps},
            "model": {"type": "BPE", "vocab": ids, "merges": merges, "ignore_merges": self.ignores_merges},
            "decoder": byte_level(true),
        })
    }
}

/// The step that writes bytes as letters. It may also cut words as GPT-2 does.
fn byte_level(cuts_words: bool) -> Value {
    json!({"type": "ByteLevel", "add_prefix_space": false, "trim_offsets": false, "use_regex": cuts_words})
}

fn split(pattern: &str) -> Value {
    json!({"type": "Split", "pattern": {"Regex": pattern}, "behavior": "Isolated", "invert": false})
}

fn words(digits: &str) -> String {
    format!(r"{CONTRACTION}|{BEFORE_WORD}\p{{L}}+|{digits}| ?[^\s\p{{L}}\p{{N}}]+[\r\n]*|{SPACES}")
}

/// Also cuts where a capital follows a small letter.
fn cased_words(ending: &str, digits: &str) -> String {
    let words = cased_letters(UPPER, LOWER, ending);
    format!(r"{words}|{digits}| ?[^\s\p{{L}}\p{{N}}]+[\r\n/]*|{SPACES}")
}

fn cased_letters(upper: &str, lower: &str, ending: &str) -> String {
    format!("{BEFORE_WORD}{upper}*{lower}+{ending}|{BEFORE_WORD}{upper}+{lower}*{ending}")
}
