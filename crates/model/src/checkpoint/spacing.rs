//! Where a folder's tokenizer puts a space before a text. For some classes transformers builds that step anew from
//! `tokenizer_config.json`, whatever `tokenizer.json` says.

use crate::family::unsupported;
use crate::tokenizer::objects;
use serde::Deserialize;
use serde_json::{Map, Value, json};

/// For these transformers goes by `tokenizer.json` alone, whichever class is named.
const AS_WRITTEN: [&str; 6] = ["mistral", "mistral3", "mixtral", "glm4_moe", "glm_moe_dsa", "minimax_m2"];

#[derive(Deserialize)]
struct Steps {
    #[serde(default)]
    normalizer: Value,
    #[serde(default)]
    pre_tokenizer: Value,
}

/// The `tokenizer` with the spaces that its `config` asks for. One that has them already stays as it is, and its model keeps its identity.
pub fn as_configured(
    tokenizer: String,
    config: &Map<String, Value>,
    model_type: &str,
) -> Result<String, String> {
    let flag = |name: &str| match config.get(name) {
        None | Some(Value::Null) => Ok(None),
        Some(value) => value.as_bool().map(Some).ok_or_else(|| unsupported(name, value)),
    };
    let class =
        config.get("tokenizer_class").and_then(Value::as_str).filter(|_| !AS_WRITTEN.contains(&model_type));
    let (Some(class), Ok(mut steps)) = (class, serde_json::from_str::<Steps>(&tokenizer)) else {
        return Ok(tokenizer);
    };
    let is_changed = match class.trim_end_matches("Fast") {
        "LlamaTokenizer" | "CodeLlamaTokenizer" if steps.find("ByteLevel").is_none() => {
            let is_legacy = class.starts_with("Llama") && flag("legacy")? == Some(true);
            steps.set_scheme(match flag("add_prefix_space")? {
                Some(false) => "never",
                _ if is_legacy => "always",
                _ => "first",
            })
        }
        "GPT2Tokenizer" | "Qwen2Tokenizer" | "Qwen3_5Tokenizer" => {
            set_byte_level(&mut steps.pre_tokenizer, flag("add_prefix_space")? == Some(true))
        }
        _ => false,
    };
    let Some(Value::Object(mut whole)) = is_changed.then(|| serde_json::from_str(&tokenizer).ok()).flatten()
    else {
        return Ok(tokenizer);
    };
    whole.extend([("normalizer".into(), steps.normalizer), ("pre_tokenizer".into(), steps.pre_tokenizer)]);
    Ok(Value::Object(whole).to_string())
}

impl Steps {
    fn find(&self, kind: &str) -> Option<&Value> {
        [&self.normalizer, &self.pre_tokenizer]
            .into_iter()
            .flat_map(objects)
            .find(|step| step["type"] == kind)
    }

    /// Has SentencePiece put a space before the `first` piece of text, `always` or `never`, and says whether that is a change.
    fn set_scheme(&mut self, scheme: &str) -> bool {
        let own = match self.find("Metaspace") {
            _ if self.find("Prepend").is_some() => "always",
            Some(step) if step["add_prefix_space"] != false => {
                step["prepend_scheme"].as_str().unwrap_or("always")
            }
            _ => "never",
        };
        let is_change = own != scheme;
        self.normalizer = Value::Null;
        self.pre_tokenizer =
            json!({"type": "Metaspace", "replacement": "▁", "prepend_scheme": scheme, "split": false});
        is_change
    }
}

/// Says whether that is a change.
fn set_byte_level(step: &mut Value, adds_space: bool) -> bool {
    if step["type"] == "ByteLevel" {
        return std::mem::replace(&mut step["add_prefix_space"], adds_space.into()) == !adds_space;
    }
    let mut inner = step.get_mut("pretokenizers").and_then(Value::as_array_mut).into_iter().flatten();
    inner.any(|step| set_byte_level(step, adds_space))
}
