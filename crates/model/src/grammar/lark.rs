//! What all writers of rules need: literals, and a way to refuse.

use serde_json::{Value, json};

/// Patterns. Free whitespace would let a weak model write nothing else, and each token costs a turn of the ring.
pub const ITEM_SEPARATOR: &str = ", ?";
pub const KEY_SEPARATOR: &str = ": ?";

/// A constraint cannot be compiled, or cannot be followed any further.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{problem}")]
pub struct GrammarError {
    /// The field of the [`Chat`](crate::Chat) that is at fault.
    pub field: &'static str,
    /// What is wrong with it.
    pub problem: String,
}

pub fn error(field: &'static str, problem: impl ToString) -> GrammarError {
    GrammarError { field, problem: problem.to_string() }
}

/// The library's own rule for JSON that follows `schema`. Unless `is_strict`, keywords that it cannot enforce are skipped.
pub fn library_json(mut schema: Value, is_strict: bool) -> String {
    schema["x-guidance"] = json!({
        "whitespace_flexible": false, "item_separator": ITEM_SEPARATOR, "key_separator": KEY_SEPARATOR,
        "lenient": !is_strict,
    });
    format!("%json {schema}")
}

/// Lark for any one of `texts`.
pub fn any_of(texts: &[impl AsRef<str>]) -> String {
    format!("({})", texts.iter().map(|text| literal(text.as_ref())).collect::<Vec<_>>().join(" | "))
}

/// Lark's strings are JSON's.
pub fn literal(text: &str) -> String {
    if text.is_empty() { String::new() } else { json!(text).to_string() }
}
