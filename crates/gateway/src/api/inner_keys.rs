//! The keys inside messages, their parts and tools that no reader takes. Like a request's own fields, they are named or refused.

use std::collections::BTreeSet;

use serde_json::{Map, Value};

use super::Fields;
use super::fields::{is_spelling_of, says_nothing};
use crate::error::ApiError;

/// A header has room for no more.
const MOST_NAMES: usize = 100;

/// One kind of object, in all the APIs.
struct Kind {
    /// These are read, or only repeat what an answer said of itself.
    known: &'static str,
    /// The model would have to be shown these.
    refused: &'static str,
    /// A key, and what other formats call it. Without that key, those would leave the object empty.
    stand_ins: (&'static str, &'static str),
}

const MESSAGE: Kind = Kind {
    known: "role content name tool_calls tool_call_id tool_name reasoning_content reasoning thinking type id status call_id \
            namespace arguments output summary",
    refused: "image image_url",
    stand_ins: ("content", "text parts contents message prompt value"),
};
const PART: Kind = Kind {
    known: "type text id name input tool_use_id content is_error thinking signature data annotations",
    refused: "image image_url input_audio file source",
    stand_ins: ("text", ""),
};
const CALL: Kind = Kind {
    known: "type id index function name arguments",
    refused: "",
    stand_ins: ("arguments", "args input parameters"),
};
const TOOL: Kind = Kind {
    known: "type function name description parameters input_schema strict tools external_web_access",
    refused: "input_examples",
    stand_ins: ("parameters", "schema json_schema parameters_json_schema params args arguments"),
};

/// Names such as `messages.colour`.
pub fn unknown(fields: &Fields) -> Result<BTreeSet<String>, ApiError> {
    let mut names = BTreeSet::new();
    for (field, kind) in [("messages", &MESSAGE), ("input", &MESSAGE), ("system", &PART), ("tools", &TOOL)] {
        fields.peek(field).into_iter().try_for_each(|value| walk(value, kind, field, &mut names))?;
    }
    Ok(names)
}

fn walk(value: &Value, kind: &Kind, field: &str, names: &mut BTreeSet<String>) -> Result<(), ApiError> {
    let object = match value {
        Value::Array(items) => return items.iter().try_for_each(|item| walk(item, kind, field, names)),
        Value::Object(object) => object,
        _ => return Ok(()),
    };
    for (key, value) in object.iter().filter(|(_, value)| !says_nothing(value)) {
        if !kind.known.split(' ').any(|known| known == key) {
            let name = format!("{field}.{key:.64}");
            if kind.would_be_missed(key, object) {
                return Err(ApiError::unsupported(&name));
            }
            names.extend((names.len() < MOST_NAMES).then_some(name));
            continue;
        }
        match key.as_str() {
            "content" | "output" | "summary" => walk(value, &PART, field, names)?,
            "tool_calls" => walk(value, &CALL, field, names)?,
            "function" | "tools" => walk(value, kind, field, names)?,
            _ => {}
        }
    }
    Ok(())
}

impl Kind {
    /// Whether passing over this unknown `key` of `object` would change the prompt.
    fn would_be_missed(&self, key: &str, object: &Map<String, Value>) -> bool {
        let lacks = |name| object.get(name).is_none_or(says_nothing);
        let spelt = |names: &'static str| names.split_whitespace().find(|name| is_spelling_of(key, name));
        let is_empty = lacks(self.stand_ins.0) && lacks("function") && lacks("input_schema");
        // A program's own `_id` or `_type` says nothing to a model.
        let is_misspelt = !key.starts_with('_') && spelt(self.known).is_some_and(lacks);
        spelt(self.refused).is_some() || is_misspelt || is_empty && spelt(self.stand_ins.1).is_some()
    }
}
