//! A second opinion on a finished answer, from a library that shares nothing with the grammar compiler.

use jsonschema::{Draft, Validator};
use serde::de::{DeserializeOwned, IgnoredAny};
use serde_json::Value;

use super::numbers::StandIns;

const LONGEST_MESSAGE: usize = 300;
/// Keywords that rule nothing out, or not for us. The validator refuses a schema in which one is malformed.
const IDLE_KEYWORDS: &str = "$schema $id id $anchor $comment title description examples deprecated readOnly writeOnly \
                             format contentEncoding contentMediaType";

/// How `text` breaks `schema`, or why that cannot be told. Only an answer that is known to follow it passes.
pub fn breach(schema: &Value, text: &str) -> Option<String> {
    judge(schema, text).err().map(|problem| problem.chars().take(LONGEST_MESSAGE).collect())
}

/// Why no answer could be checked against `schema`.
pub fn flaw(schema: &Value) -> Option<String> {
    let problem = lenient_validator(schema, &StandIns::put_into("").0).err()?;
    Some(problem.chars().take(LONGEST_MESSAGE).collect())
}

fn judge(schema: &Value, text: &str) -> Result<(), String> {
    let no_json = |error| format!("it is no JSON: {error}");
    serde_json::from_str::<IgnoredAny>(text).map_err(no_json)?;
    let (stand_ins, text) = StandIns::put_into(text);
    let answer: Value = read_deep(&text).map_err(no_json)?;
    let validator = lenient_validator(schema, &stand_ins)?;
    let verdict = validator.validate(&answer);
    verdict.map_err(|error| {
        stand_ins.explain(format!("at `{}`: {error}", error.instance_path()), error.instance())
    })
}

fn lenient_validator(schema: &Value, stand_ins: &StandIns) -> Result<Validator, String> {
    let schema = relay_chat::in_common_terms(schema);
    validator(&schema, stand_ins)
        .or_else(|_| validator(&tidied(&schema), stand_ins))
        .map_err(|problem| format!("it cannot be checked, since the schema is malformed: {problem}"))
}

fn validator(schema: &Value, stand_ins: &StandIns) -> Result<Validator, String> {
    let options = || stand_ins.options().should_validate_formats(false);
    // The compiler also takes the forms of older drafts from a schema that names none.
    let older = |draft| options().with_draft(draft).build(schema).ok();
    let build_older = || [Draft::Draft7, Draft::Draft4].into_iter().find_map(older);
    options().build(schema).or_else(|error| build_older().ok_or_else(|| error.to_string()))
}

/// The same schema, less the slips that the grammar compiler overlooks: idle keywords, and a name that is listed twice.
fn tidied(schema: &Value) -> Value {
    let keyword = |(name, value): (&String, &Value)| {
        let value = match (name.as_str(), value) {
            _ if IDLE_KEYWORDS.split(' ').any(|idle| idle == name) => return None,
            ("const" | "enum" | "default", _) => value.clone(),
            ("required" | "type", Value::Array(names)) => {
                let mut names = names.clone();
                names.sort_by_cached_key(Value::to_string);
                names.dedup();
                names.into()
            }
            ("properties" | "patternProperties" | "$defs" | "definitions", Value::Object(named)) => {
                named.iter().map(|(name, schema)| (name, tidied(schema))).collect()
            }
            _ => tidied(value),
        };
        Some((name.clone(), value))
    };
    match schema {
        Value::Object(keywords) => keywords.iter().filter_map(keyword).collect(),
        Value::Array(schemas) => schemas.iter().map(tidied).collect(),
        _ => schema.clone(),
    }
}

/// With no limit on nesting but the sandbox's.
pub fn read_deep<T: DeserializeOwned>(json: &str) -> serde_json::Result<T> {
    let mut reader = serde_json::Deserializer::from_str(json);
    reader.disable_recursion_limit();
    T::deserialize(&mut reader)
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn only_a_sure_breach_is_reported() {
        let sevens = json!({"anyOf": [{"type": "null"}, {"multipleOf": 7}]});
        let cases = [
            (json!({"minProperties": 2}), r#"{"a": 1, "b": 1}"#, r#"{"a": 1, "a": 1}"#),
            (json!({"multipleOf": 0.01}), "1234.07", "1234.075"),
            (sevens, "7777777777777777777777777777771400", "15"),
            (json!({"items": [{"const": 1}], "additionalItems": false}), "[1]", "[1, 1]"),
            (json!({"maximum": 1, "exclusiveMaximum": true}), "0.5", "1"),
            (json!({"type": "number"}), "1e999", "null"),
        ];
        for (schema, right, wrong) in cases {
            assert_eq!(breach(&schema, right), None, "{schema}");
            assert!(breach(&schema, wrong).is_some(), "{schema}");
        }
    }

    #[test]
    fn numbers_are_judged_exactly_however_long() {
        let cases = [
            (json!({"maximum": 10}), "-1e999", "1e999"),
            (json!({"minimum": 0}), "1e-999", "-1e-999"),
            (json!({"exclusiveMinimum": 0}), "1e-999", "0e999"),
            (json!({"maximum": 1}), "0.99999999999999999999", "1.00000000000000000001"),
            (json!({"type": "integer"}), "100000000000000000000001", "1.00000000000000000001"),
            (json!({"enum": [1, "1e999"]}), r#""1e999""#, "1.00000000000000000001"),
            (json!({"multipleOf": 7}), "7e999", "7777777777777777777777777777771401"),
            (json!({"multipleOf": 0.25}), "1e999", "10000000000000000000000.3"),
            (json!({"items": {"type": "number"}}), "[1e999, 2]", r#"[1e999, "\"2"]"#),
        ];
        for (schema, right, wrong) in cases {
            assert_eq!(breach(&schema, right), None, "{schema}");
            assert!(breach(&schema, wrong).is_some(), "{schema}");
        }
        assert!(breach(&json!({"type": "null"}), "1e999").unwrap().contains("1e999"));
    }

    #[test]
    fn no_answer_passes_unjudged() {
        let deep = |inner| ["[".repeat(130), inner, "]".repeat(130)].concat();
        let lists = json!({"type": "array", "items": {"$ref": "#"}});
        assert_eq!(breach(&lists, &deep("".into())), None);
        assert!(breach(&lists, &deep("1".into())).is_some());

        let sloppy = json!({
            "$schema": "https://example.org/own", "description": null, "required": ["title", "title"],
            "properties": {"title": {"type": "string", "examples": "a"}},
        });
        assert_eq!(breach(&sloppy, r#"{"title": "a"}"#), None);
        assert!(breach(&sloppy, r#"{"title": 1}"#).is_some());
        assert!(breach(&json!({"type": "nothing"}), "1").unwrap().contains("cannot be checked"));
        assert!(breach(&json!({}), "{").is_some());
    }
}
