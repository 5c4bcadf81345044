//! Callers write schemas for JavaScript and for OpenAPI. The grammar and the validator must read them alike.

use super::formats;
use regex::{Captures, Regex};
use serde_json::{Map, Value, json};
use std::sync::LazyLock;

/// A class such as `\w` with the hyphens beside it, or any other escape. A doubled hyphen before a class is Rust's difference.
static ESCAPE: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"(?s)(-*)(\\[dswDSW]|\\[pP](?:\{[^}]*\}|\w))(--(?:\[|\\[pP])|-)?|\\.")
        .expect("it is well formed")
});

/// The same schema, in terms that every reader takes for the same.
pub fn in_common_terms(schema: &Value) -> Value {
    let mut schema = schema.clone();
    each_part(&mut schema, &|part| {
        if let Some(Value::String(pattern)) = part.get_mut("pattern") {
            *pattern = with_plain_signs(pattern);
        }
        // The grammar has its own patterns for formats, and the library refuses those that it does not know.
        part.retain(|keyword, value| {
            let is_ours = |format| {
                formats::IDLE.contains(&format)
                    || formats::pattern(format).is_some() && format.starts_with("uuid")
            };
            keyword != "format" || !value.as_str().is_some_and(is_ours)
        });
        // Null would follow several choices, so it gets one of its own.
        if let Some(Value::Array(choices)) = part.get_mut("oneOf") {
            let flags = choices.iter_mut().filter_map(|choice| choice.as_object_mut()?.remove("nullable"));
            let is_nullable = flags.filter(|flag| flag == true).count() > 0;
            let has_null = |choice: &Value| {
                choice["type"] == "null" || super::list(&choice["type"]).contains(&"null".into())
            };
            if is_nullable && !choices.iter().any(has_null) {
                choices.push(json!({"type": "null"}));
            }
        }
        if part.get("nullable") == Some(&Value::Bool(true)) {
            match part.get_mut("type") {
                Some(Value::Array(names)) if !names.contains(&"null".into()) => names.push("null".into()),
                Some(name @ Value::String(_)) if name != "null" => *name = json!([name, "null"]),
                _ => {}
            }
        }
        if let Some(Value::Object(named)) = part.get_mut("patternProperties") {
            *named = std::mem::take(named)
                .into_iter()
                .map(|(it, schema)| (with_plain_signs(&it), schema))
                .collect();
        }
    });
    schema
}

/// JavaScript takes a hyphen beside `\w` for itself, and `\<` for an angle. Rust would see a range, and the start of a word.
pub fn with_plain_signs(pattern: &str) -> String {
    let plain = |escape: &Captures<'_>| {
        let hyphens =
            |group| escape.get(group).map_or("", |it| if it.len() == 1 { r"\-" } else { it.as_str() });
        match escape.get(2) {
            Some(class) => [hyphens(1), class.as_str(), hyphens(3)].concat(),
            None if matches!(&escape[0], r"\<" | r"\>") => escape[0][1..].into(),
            None => escape[0].into(),
        }
    };
    ESCAPE.replace_all(pattern, plain).into()
}

/// Changes `schema` and each schema within it, but no value that it only lists.
fn each_part(schema: &mut Value, change: &impl Fn(&mut Map<String, Value>)) {
    let Value::Object(keywords) = schema else {
        return schema.as_array_mut().into_iter().flatten().for_each(|part| each_part(part, change));
    };
    change(keywords);
    for (keyword, value) in keywords {
        match (keyword.as_str(), value) {
            ("const" | "enum" | "default" | "examples", _) => {}
            ("properties" | "patternProperties" | "$defs" | "definitions", Value::Object(named)) => {
                named.values_mut().for_each(|part| each_part(part, change))
            }
            (_, value) => each_part(value, change),
        }
    }
}
