//! What all writers of rules need: literals, and a way to refuse.

use crate::chat::{ArgumentTags, Nesting};
use crate::controls::Controls;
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

/// Lark's strings are JSON's, but take no bare DEL.
pub fn literal(text: &str) -> String {
    if text.is_empty() { String::new() } else { json!(text).to_string().replace('\x7F', r"\u007f") }
}

/// Writes an answer's markup so that only a marker's own token matches it.
#[derive(Clone, Copy)]
pub struct Markup<'a>(pub &'a Controls);

impl Markup<'_> {
    pub fn literal(self, text: &str) -> String {
        literal(&self.0.flagged(text))
    }

    pub fn any_of(self, texts: &[impl AsRef<str>]) -> String {
        any_of(&Vec::from_iter(texts.iter().map(|text| self.0.flagged(text.as_ref()))))
    }

    pub fn nesting(self, nesting: &Nesting) -> Nesting {
        match nesting {
            Nesting::Quoted(mark) => Nesting::Quoted(self.0.flagged(mark)),
            Nesting::Elements(mark) => Nesting::Elements(self.0.flagged(mark)),
        }
    }

    pub fn tags(self, tags: &ArgumentTags) -> ArgumentTags {
        let [open, before_string, before_json, close] =
            [&tags.open, &tags.before_string, &tags.before_json, &tags.close].map(|tag| self.0.flagged(tag));
        let wrapper = tags.wrapper.as_ref().map(|ends| ends.each_ref().map(|end| self.0.flagged(end)));
        ArgumentTags { open, before_string, before_json, close, wrapper, ..tags.clone() }
    }
}
