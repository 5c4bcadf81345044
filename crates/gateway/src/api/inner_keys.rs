//! The keys inside messages, their parts and tools that no reader takes. Like a request's own fields, they are named or refused.

use std::collections::BTreeSet;

use serde_json::{Map, Value};

use super::Fields;
use super::fields::{is_spelling_of, says_nothing};
use crate::error::ApiError;

/// A header has room for no more.
const MOST_NAMES: usize = 100;

/// One kind of object. A key is known only where it is read, since one API's key may be missed in another's object.
#[derive(PartialEq)]
struct Kind {
    /// These are read, or only repeat what an answer said of itself.
    known: &'static str,
    /// The model would have to be shown these.
    refused: &'static str,
    /// A key, and what other formats call it. Without that key, those would leave the object empty.
    stand_ins: (&'static str, &'static str),
}

const MESSAGE: Kind = Kind {
    known: "role content name tool_calls tool_call_id tool_name reasoning_content reasoning thinking type id status \
            unverified_blocks overruled_tokens",
    refused: "image image_url",
    stand_ins: ("content", "text parts contents message prompt value output result arguments summary"),
};
const CALL_ITEM: Kind = Kind {
    known: "type id status call_id name namespace arguments",
    refused: "",
    stand_ins: ("arguments", "args input parameters content"),
};
const CUSTOM_CALL_ITEM: Kind = Kind {
    known: "type id status call_id name namespace input",
    refused: "",
    stand_ins: ("input", "arguments args content"),
};
/// Items and parts that an agent writes to change its tools or its settings, or to pass a message on.
const OF_AN_AGENT: Kind = Kind {
    known: "type id status call_id role execution arguments tools tool tool_name reasoning author content",
    refused: "",
    stand_ins: ("type", ""),
};
const RESULT_ITEM: Kind = Kind {
    known: "type id status call_id output",
    refused: "image image_url",
    stand_ins: ("output", "content text result value"),
};
const THOUGHTS_ITEM: Kind =
    Kind { known: "type id status content summary", refused: "", stand_ins: ("content", "") };
const PART: Kind = Kind {
    known: "type text annotations",
    refused: "image image_url input_audio file source",
    stand_ins: ("text", "content value"),
};
/// Anthropic's parts, other than text.
const THOUGHTS_PART: Kind =
    Kind { known: "type thinking signature", refused: "", stand_ins: ("thinking", "") };
const REDACTED_PART: Kind = Kind { known: "type data", refused: "", stand_ins: ("data", "") };
const CALL_PART: Kind =
    Kind { known: "type id name input", refused: "", stand_ins: ("input", "args arguments parameters") };
const RESULT_PART: Kind = Kind {
    known: "type tool_use_id content is_error",
    refused: PART.refused,
    stand_ins: ("content", "text output result value"),
};
/// Its `name` only repeats its function's.
const CALL: Kind = Kind { known: "type id index function name", refused: "", stand_ins: FUNCTION.stand_ins };
const FUNCTION: Kind =
    Kind { known: "index name arguments", refused: "", stand_ins: ("arguments", "args input parameters") };
const TOOL: Kind = Kind {
    known: "type function name description parameters input_schema strict tools external_web_access defer_loading execution",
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
    let kind = kind.by_type(object.get("type").and_then(Value::as_str).unwrap_or_default(), field);
    for (key, value) in object.iter().filter(|(_, value)| !says_nothing(value)) {
        let is_known = kind.known.split(' ').any(|known| known == key);
        let is_overruled = is_known && kind.passes_over(key, object);
        if is_overruled || !is_known {
            let name = format!("{field}.{key:.64}");
            // Which of two schemas beside each other counts would depend on the API.
            let is_refused =
                if is_overruled { key == "input_schema" } else { kind.would_be_missed(key, object) };
            if is_refused {
                return Err(ApiError::unsupported(&name));
            }
            names.extend((names.len() < MOST_NAMES).then_some(name));
            continue;
        }
        match key.as_str() {
            // A result becomes one message, which has no place for another result.
            "content" if *kind == RESULT_PART && has_result(value) => {
                return Err(ApiError::bad_field(field, "a `tool_result` cannot hold another"));
            }
            "content" | "output" | "summary" => walk(value, &PART, field, names)?,
            "tool_calls" => walk(value, &CALL, field, names)?,
            "function" if *kind == CALL => walk(value, &FUNCTION, field, names)?,
            "function" | "tools" => {
                if key == "function" && !says_nothing(&value[key]) {
                    names.insert(format!("{field}.{key}"));
                }
                walk(value, if *kind == OF_AN_AGENT { &TOOL } else { kind }, field, names)?
            }
            _ => {}
        }
    }
    Ok(())
}

fn has_result(content: &Value) -> bool {
    content.as_array().is_some_and(|parts| parts.iter().any(|part| part["type"] == "tool_result"))
}

/// Whether this known `key` of a tool is passed over, since the tool says something else in the place that is read.
fn is_overruled(key: &str, tool: &Map<String, Value>) -> bool {
    let inner = |key| tool.get("function").map(|function| &function[key]);
    let is = |name| tool.get("type").is_some_and(|kind| kind == name);
    let read = match key {
        "tools" => return !is("namespace"),
        "external_web_access" => return !is("web_search"),
        "execution" => return !is("tool_search"),
        "function" | "parameters" | "input_schema" | "strict" if is("namespace") => return true,
        "description" if is("namespace") => return !tool[key].is_string(),
        "name" if is("function") => inner(key),
        "description" | "parameters" | "strict" => inner(key),
        "input_schema" => inner("parameters").or(tool.get("parameters")),
        _ => None,
    };
    read.is_some_and(|read| !read.is_null() && *read != tool[key])
}

impl Kind {
    /// What an object in this kind's place is, if it says that it has this type.
    fn by_type(&self, name: &str, field: &str) -> &Kind {
        let is_item = *self == MESSAGE && field == "input";
        match name {
            "function_call" if is_item => &CALL_ITEM,
            "custom_tool_call" if is_item => &CUSTOM_CALL_ITEM,
            "function_call_output" | "custom_tool_call_output" if is_item => &RESULT_ITEM,
            "additional_tools" | "tool_search_call" | "tool_search_output" if is_item => &OF_AN_AGENT,
            "configuration_update" | "agent_message" if is_item => &OF_AN_AGENT,
            "tool_reference" | "tool_addition" | "tool_removal" if *self == PART => &OF_AN_AGENT,
            "reasoning" if is_item => &THOUGHTS_ITEM,
            "thinking" if *self == PART => &THOUGHTS_PART,
            "redacted_thinking" if *self == PART => &REDACTED_PART,
            "tool_use" if *self == PART => &CALL_PART,
            "tool_result" if *self == PART => &RESULT_PART,
            _ => self,
        }
    }

    /// Whether this known `key` of `object` goes unread: for its form, or since another says something else.
    fn passes_over(&self, key: &str, object: &Map<String, Value>) -> bool {
        let (value, text) = (&object[key], |key| object.get(key)?.as_str().filter(|text| !text.is_empty()));
        match key {
            _ if *self == TOOL => is_overruled(key, object),
            "reasoning" | "thinking" if *self == MESSAGE => {
                ["reasoning_content", "reasoning", "thinking"].into_iter().find_map(text) != value.as_str()
                    || !value.is_string()
            }
            "name" if *self == MESSAGE => text("tool_name").is_some_and(|name| value != name),
            "name" if *self == CALL => object.get("function").is_some_and(|it| it["name"] != *value),
            "tool_name" | "namespace" => !value.is_string(),
            "content" | "summary" if *self == THOUGHTS_ITEM => {
                !value.as_array().is_some_and(|parts| parts.iter().all(|part| part["text"].is_string()))
            }
            _ => false,
        }
    }

    /// Whether passing over this unknown `key` of `object` would change the prompt.
    fn would_be_missed(&self, key: &str, object: &Map<String, Value>) -> bool {
        let lacks = |name| object.get(name).is_none_or(says_nothing);
        let spelt = |names: &'static str| names.split_whitespace().find(|name| is_spelling_of(key, name));
        let (needed, stand_ins) = self.stand_ins;
        if *self == CALL && (key == needed || spelt(stand_ins).is_some()) {
            // Arguments are read only inside the function.
            return object.get("function").is_none_or(|function| says_nothing(&function[needed]));
        }
        let is_empty = lacks(needed) && lacks("function") && lacks("input_schema");
        // A program's own `_id` or `_type` says nothing to a model.
        let is_misspelt = !key.starts_with('_') && spelt(self.known).is_some_and(lacks);
        spelt(self.refused).is_some() || is_misspelt || is_empty && spelt(stand_ins).is_some()
    }
}
