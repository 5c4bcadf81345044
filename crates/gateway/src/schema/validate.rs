//! A second opinion on a finished answer, from a library that shares nothing with the grammar compiler.

use jsonschema::error::ValidationErrorKind::{AnyOf, MultipleOf, OneOfNotValid};
use jsonschema::{Draft, ValidationError};
use serde_json::Value;

/// A 64-bit float holds every decimal of so many digits.
const EXACT_DIGITS: usize = 15;
const LONGEST_MESSAGE: usize = 300;

/// How `text` breaks `schema`, if it does. Where the validator cannot judge, the grammar's word stands.
pub fn breach(schema: &Value, text: &str) -> Option<String> {
    // The grammar allows what `serde_json` cannot hold, such as `1e999`.
    let answer: Value = serde_json::from_str(text).ok()?;
    let options = || jsonschema::options().should_validate_formats(false);
    // The compiler also takes the forms of older drafts from a schema that names none.
    let older = |draft| options().with_draft(draft).build(schema).ok();
    let validator = options()
        .build(schema)
        .ok()
        .or_else(|| [Draft::Draft7, Draft::Draft4].into_iter().find_map(older))?;
    let error = validator.iter_errors(&answer).find(|error| !may_be_rounding(error))?;
    Some(format!("at `{}`: {error}", error.instance_path()).chars().take(LONGEST_MESSAGE).collect())
}

/// A multiple with many digits is no longer one after it has been read as a float.
fn may_be_rounding(error: &ValidationError) -> bool {
    match error.kind() {
        MultipleOf { .. } => {
            let written = error.instance().as_f64().unwrap_or_default().to_string();
            written.trim_start_matches(['-', '0', '.']).replace('.', "").len() > EXACT_DIGITS
        }
        AnyOf { context } | OneOfNotValid { context } => {
            context.iter().any(|errors| errors.iter().all(may_be_rounding))
        }
        _ => false,
    }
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
}
