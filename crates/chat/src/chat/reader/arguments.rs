//! Makes a JSON object of a call's arguments, where each is written in tags.

use super::json::JsonScanner;
use crate::chat::ArgumentTags;
use crate::chat::json::Json;
use crate::chat::parameter::{Parameters, ValueKind};
use serde_json::{Value, json};

/// Each way to read so many arguments is tried.
const MOST_HELD: usize = 6;

/// Each method gives the next piece of the object.
#[derive(Clone, Debug, Default)]
pub struct Arguments {
    given: String,
    /// Those whose types depend on the other arguments: each as its key, and its value as JSON and as a string.
    held: Vec<(String, [String; 2])>,
}

impl Arguments {
    pub fn begin(&mut self, key: &str) -> String {
        self.more(format!("{}{}: ", if self.given.is_empty() { "{" } else { ", " }, json!(key)))
    }

    pub fn more(&mut self, json: String) -> String {
        self.given += &json;
        json
    }

    /// Takes a whole argument that is not marked as a string.
    pub fn whole(
        &mut self,
        key: &str,
        text: &str,
        tags: &ArgumentTags,
        parameters: Parameters<'_>,
    ) -> String {
        let word = tags.words().find(|(spelling, _)| *spelling == text).map(|(_, word)| word.to_string());
        // A template writes no quotes around a string, and no blank space around a number.
        let may_be_json =
            text.trim_start().starts_with(['[', '{']) || text.trim() == text && !text.starts_with('"');
        let is_python = tags.has_python_lists && text.starts_with(['[', '{']);
        let spelt = if is_python { JsonScanner::without_python(text) } else { text.into() };
        let json = word.or_else(|| Json::parse(&spelt).filter(|_| may_be_json).map(|json| json.compact()));
        let string = json!(text).to_string();
        let Some(json) = json else { return self.begin(key) + &self.more(string) };
        let kind = match serde_json::from_str::<Value>(&json) {
            _ if tags.mark_strings() => ValueKind::Json,
            Ok(value) => parameters.kind_of(key, text, &value),
            Err(_) => parameters.kind_of_unheld(key, text),
        };
        match kind {
            ValueKind::Either if self.held.len() < MOST_HELD => {
                self.held.push((key.into(), [json, string]));
                String::new()
            }
            ValueKind::Text => self.begin(key) + &self.more(string),
            _ => self.begin(key) + &self.more(json),
        }
    }

    pub fn end(self, parameters: Parameters<'_>) -> String {
        // Each bit of `strings` makes one held argument a string.
        let whole = |strings: usize| {
            let mut all = self.clone();
            for (bit, (key, readings)) in self.held.iter().enumerate() {
                all.begin(key);
                all.given += &readings[strings >> bit & 1];
            }
            if all.given.is_empty() { "{}".into() } else { all.given + "}" }
        };
        let is_allowed = |json: &String| {
            self.held.is_empty() || serde_json::from_str(json).is_ok_and(|all| parameters.allow(&all))
        };
        (0..1 << self.held.len())
            .map(whole)
            .find(is_allowed)
            .unwrap_or_else(|| whole(0))
            .split_off(self.given.len())
    }
}
