//! What all writers of rules need: literals, and a way to refuse.

use serde_json::{Value, json};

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

/// The library's own rule for JSON that follows `schema`. It does not compile if a keyword cannot be enforced.
pub fn library_json(mut schema: Value) -> String {
    schema["x-guidance"] = json!({"whitespace_flexible": false});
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
