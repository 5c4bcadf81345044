//! Objects and arrays that a schema lists as values.

use serde_json::{Value, json};

/// Gives each object and array in a `const` or an `enum` a schema of its own, so that it can be written as any other.
pub fn describe(schema: &mut Value) {
    let Value::Object(keywords) = schema else {
        return schema.as_array_mut().into_iter().flatten().for_each(describe);
    };
    let mut unions = Vec::new();
    for (keyword, value) in keywords.iter_mut() {
        match (keyword.as_str(), value) {
            ("const", value) => unions.extend(union(std::slice::from_ref(value))),
            ("enum", Value::Array(values)) => unions.extend(union(values)),
            ("default" | "examples", _) => {}
            ("properties" | "patternProperties" | "$defs" | "definitions", Value::Object(named)) => {
                named.values_mut().for_each(describe)
            }
            (_, value) => describe(value),
        }
    }
    if !unions.is_empty()
        && let Value::Array(all) = keywords.entry("allOf").or_insert(json!([]))
    {
        all.extend(unions);
    }
}

fn union(values: &[Value]) -> Option<Value> {
    let mut ways = Vec::from_iter(values.iter().filter(|it| it.is_object() || it.is_array()).map(exactly));
    ways.push(json!({"type": ["string", "number", "boolean", "null"]}));
    (ways.len() > 1).then(|| json!({"anyOf": ways}))
}

fn exactly(value: &Value) -> Value {
    match value {
        Value::Object(members) => json!({
            "type": "object", "required": Vec::from_iter(members.keys()), "additionalProperties": false,
            "properties": Value::from_iter(members.iter().map(|(key, member)| (key, exactly(member)))),
        }),
        Value::Array(items) => json!({
            "type": "array", "minItems": items.len(), "items": false,
            "prefixItems": Value::from_iter(items.iter().map(exactly)),
        }),
        _ => json!({"const": value}),
    }
}
