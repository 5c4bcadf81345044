//! A tool's parameters, for models that write each argument in tags. A string has no quotes there, so only the schema
//! can tell the number 7 from the text "7".

use serde_json::Value;

/// Keywords that allow any value.
const ANNOTATIONS: [&str; 8] =
    ["description", "title", "default", "examples", "deprecated", "$comment", "$schema", "$id"];
/// How many references and unions deep a string is looked for. A deeper one is written as JSON.
const DEEPEST: usize = 3;
/// The same, for the choices of one union.
const MOST_CHOICES: usize = 8;

pub(crate) struct Parameter<'a> {
    pub schema: &'a Value,
    /// The schemas of which a value must follow one.
    pub choices: Vec<&'a Value>,
}

/// How a parameter's value is written.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum ValueKind {
    /// A string, as it is.
    Text,
    /// The same, or `null`.
    TextOrNull,
    /// JSON, or else a string as it is.
    Any,
    Json,
}

impl<'a> Parameter<'a> {
    /// `root` is the schema of all of a tool's arguments.
    pub fn named(name: &str, root: &'a Value) -> Option<Parameter<'a>> {
        let schema = root["properties"].get(name)?;
        Some(Parameter { schema, choices: choices(schema, root, DEEPEST) })
    }

    pub fn kind(&self) -> ValueKind {
        if keywords(self.schema).next().is_none() {
            return ValueKind::Any;
        }
        let types: Vec<&str> = self.choices.iter().flat_map(|choice| types(choice)).collect();
        match types.iter().all(|&name| name == "string" || name == "null") && types.contains(&"string") {
            true if types.contains(&"null") => ValueKind::TextOrNull,
            true => ValueKind::Text,
            false => ValueKind::Json,
        }
    }
}

/// The keywords of `schema` that rule some values out.
pub(crate) fn keywords(schema: &Value) -> impl Iterator<Item = &str> {
    let all = schema.as_object().into_iter().flat_map(|fields| fields.keys());
    all.map(String::as_str).filter(|keyword| !ANNOTATIONS.contains(keyword))
}

/// The values that `schema` lists, if it allows no others.
pub(crate) fn listed_values(schema: &Value) -> Option<&[Value]> {
    schema.get("const").map(std::slice::from_ref).or(schema["enum"].as_array().map(Vec::as_slice))
}

/// The types that `schema` allows. `other` stands for any that we need not tell apart.
pub(crate) fn types(schema: &Value) -> Vec<&str> {
    let named: Option<Vec<&str>> = match &schema["type"] {
        Value::String(name) => Some(vec![name]),
        names => names.as_array().map(|names| names.iter().filter_map(Value::as_str).collect()),
    };
    let Some(values) = listed_values(schema) else { return named.unwrap_or(vec!["other"]) };
    let type_of = |value: &Value| match value {
        Value::String(_) => "string",
        Value::Null => "null",
        _ => "other",
    };
    let is_named = |name: &&str| *name == "other" || named.as_ref().is_none_or(|named| named.contains(name));
    values.iter().map(type_of).filter(is_named).collect()
}

/// Opens references and unions, which is how Pydantic and Zod write enums and optional values.
fn choices<'a>(schema: &'a Value, root: &'a Value, depth: usize) -> Vec<&'a Value> {
    let target = || root.pointer(schema["$ref"].as_str()?.strip_prefix('#')?).map(std::slice::from_ref);
    let inner = match keywords(schema).take(2).collect::<Vec<_>>()[..] {
        ["$ref"] => target(),
        ["anyOf"] => schema["anyOf"].as_array().map(Vec::as_slice),
        _ => None,
    };
    match inner.filter(|inner| depth > 0 && inner.len() <= MOST_CHOICES) {
        Some(inner) => inner.iter().flat_map(|choice| choices(choice, root, depth - 1)).collect(),
        None => vec![schema],
    }
}
