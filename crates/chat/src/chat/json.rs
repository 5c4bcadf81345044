//! JSON whose numbers are never rounded, written as Python writes it. A `serde_json::Value` makes a float of an
//! integer of 20 digits, and cannot hold `1e999`.

use crate::Decimal;
use indexmap::IndexMap;
use serde::Serialize;
use serde_json::ser::{CompactFormatter, Formatter};
use serde_json::value::RawValue;
use serde_json::{Map, Serializer, Value};
use std::borrow::Cow;
use std::io::{self, Write};

/// Each level reads its text again. What lies deeper is kept as it was written.
const DEEPEST: usize = 32;
/// `serde_json` refuses a request that is deeper.
const DEEPEST_REQUEST: usize = 128;
/// An object whose numbers a `Value` would round carries its own text under this key, which no schema has by chance.
const AS_WRITTEN: &str = "\0as written";

#[derive(Clone, Debug)]
pub enum Json {
    Plain(Value),
    /// What a `Value` cannot hold exactly.
    Verbatim(Box<RawValue>),
    List(Vec<Json>),
    Object(IndexMap<String, Json>),
}

impl Json {
    pub fn parse(text: &str) -> Option<Json> {
        serde_json::from_str(text).ok().map(|raw| Json::read(raw, DEEPEST))
    }

    fn read(raw: &RawValue, depth: usize) -> Json {
        let (text, inner) = (raw.get(), |raw| Json::read(raw, depth - 1));
        let json = match text.as_bytes()[0] {
            b'[' | b'{' if depth == 0 => None,
            b'[' => serde_json::from_str::<Vec<&RawValue>>(text)
                .ok()
                .map(|items| Json::List(items.into_iter().map(inner).collect())),
            b'{' => serde_json::from_str::<IndexMap<String, &RawValue>>(text)
                .ok()
                .map(|fields| Json::Object(fields.into_iter().map(|(key, it)| (key, inner(it))).collect())),
            b'-' | b'0'..=b'9' => Decimal::held_exactly(text).map(|number| Json::Plain(number.into())),
            _ => serde_json::from_str(text).ok().map(Json::Plain),
        };
        json.unwrap_or_else(|| Json::Verbatim(raw.to_owned()))
    }

    /// The same after a `change` to each string and each key, which may only add digits.
    pub fn with_texts(self, change: &impl Fn(&mut String)) -> Json {
        let changed = |mut text: String| {
            change(&mut text);
            text
        };
        match self {
            Json::Plain(Value::String(text)) => Json::Plain(changed(text).into()),
            Json::Plain(_) => self,
            Json::Verbatim(raw) => {
                Json::Verbatim(RawValue::from_string(changed(raw.get().into())).unwrap_or(raw))
            }
            Json::List(items) => Json::List(items.into_iter().map(|it| it.with_texts(change)).collect()),
            Json::Object(fields) => Json::Object(
                fields.into_iter().map(|(key, it)| (changed(key), it.with_texts(change))).collect(),
            ),
        }
    }

    /// On one line, with a space after each comma and colon.
    pub fn spaced(&self) -> String {
        self.write(Spaced)
    }

    pub fn compact(&self) -> String {
        self.write(CompactFormatter)
    }

    fn write(&self, formatter: impl Formatter) -> String {
        let mut bytes = Vec::new();
        self.serialize(&mut Serializer::with_formatter(&mut bytes, formatter))
            .expect("any value can be written");
        String::from_utf8(bytes).expect("JSON is UTF-8")
    }
}

impl From<Value> for Json {
    fn from(value: Value) -> Json {
        match value {
            Value::Array(items) => Json::List(items.into_iter().map(Json::from).collect()),
            Value::Object(mut fields) => {
                let mut written = take_written(&mut fields);
                let exact = |(key, value): (String, Value)| {
                    // A field that has been set since, as `enable_thinking` may be, keeps its new value.
                    let is_same =
                        |it: &Json| serde_json::from_str::<Value>(&it.compact()).is_ok_and(|it| it == value);
                    let json = written.swap_remove(&key).filter(is_same).unwrap_or_else(|| value.into());
                    (key, json)
                };
                Json::Object(fields.into_iter().map(exact).collect())
            }
            plain => Json::Plain(plain),
        }
    }
}

/// The fields of an object as they were written, if [`keep_numbers`] has kept them.
pub fn take_written(fields: &mut Map<String, Value>) -> IndexMap<String, Json> {
    let read = |text: Value| Some(Json::read(serde_json::from_str(text.as_str()?).ok()?, DEEPEST_REQUEST));
    match fields.shift_remove(AS_WRITTEN).and_then(read) {
        Some(Json::Object(written)) => written,
        _ => IndexMap::new(),
    }
}

/// Does to an object what [`Json::with_texts`] does, and to the text that [`keep_numbers`] has kept of it.
pub fn change_texts(fields: &mut Map<String, Value>, change: &impl Fn(&mut String)) {
    fn within(value: &mut Value, change: &impl Fn(&mut String)) {
        match value {
            Value::String(text) => change(text),
            Value::Array(items) => items.iter_mut().for_each(|item| within(item, change)),
            Value::Object(fields) => change_texts(fields, change),
            _ => {}
        }
    }
    let written = take_written(fields);
    for (mut key, mut value) in std::mem::take(fields) {
        change(&mut key);
        within(&mut value, change);
        fields.insert(key, value);
    }
    if !written.is_empty() {
        fields.insert(AS_WRITTEN.into(), Json::Object(written).with_texts(change).compact().into());
    }
}

impl Serialize for Json {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            Json::Plain(Value::Number(number)) if number.is_f64() => {
                let text = as_python_writes(number.as_f64().expect("it is a float"));
                RawValue::from_string(text).expect("it is finite").serialize(serializer)
            }
            Json::Plain(plain) => plain.serialize(serializer),
            Json::Verbatim(text) => text.serialize(serializer),
            Json::List(items) => items.serialize(serializer),
            Json::Object(fields) => fields.serialize(serializer),
        }
    }
}

/// Rust changes to an exponent at the same sizes, but gives it no sign and no second digit.
fn as_python_writes(float: f64) -> String {
    let text = format!("{float:?}");
    let Some((digits, exponent)) = text.split_once('e') else { return text };
    format!("{digits}e{:+03}", exponent.parse::<i32>().expect("Rust wrote it"))
}

struct Spaced;

impl Formatter for Spaced {
    fn begin_array_value<W: ?Sized + Write>(&mut self, writer: &mut W, first: bool) -> io::Result<()> {
        writer.write_all(if first { b"" } else { b", " })
    }

    fn begin_object_key<W: ?Sized + Write>(&mut self, writer: &mut W, first: bool) -> io::Result<()> {
        self.begin_array_value(writer, first)
    }

    fn begin_object_value<W: ?Sized + Write>(&mut self, writer: &mut W) -> io::Result<()> {
        writer.write_all(b": ")
    }
}

/// The same request, which can now be read as a `Value` and still give the model each number as it was written.
///
/// A call's arguments become text, as OpenAI has them. Schemas and the template's variables stay objects, and
/// get their own text as one more field if they need it. The conversation is in `messages`, `prompt` or `input`.
pub fn keep_numbers(request: &[u8]) -> Cow<'_, [u8]> {
    type Fields<'a> = IndexMap<String, &'a RawValue>;
    fn fields<'a>(object: Option<&&'a RawValue>) -> Fields<'a> {
        object.and_then(|raw| serde_json::from_str(raw.get()).ok()).unwrap_or_default()
    }
    fn each<'a>(list: Option<&&'a RawValue>) -> impl Iterator<Item = Fields<'a>> + use<'a> {
        let items: Option<Vec<&RawValue>> = list.and_then(|list| serde_json::from_str(list.get()).ok());
        items.into_iter().flatten().map(|item| fields(Some(&item)))
    }

    let top: Fields<'_> = serde_json::from_slice(request).unwrap_or_default();
    let (mut arguments, mut added_tools) = (Vec::new(), Vec::new());
    for message in ["messages", "prompt", "input"].into_iter().flat_map(|key| each(top.get(key))) {
        arguments.push(message.get("arguments").copied());
        for block in each(message.get("content")) {
            arguments.push(block.get("input").copied());
            let blocks = each(block.get("content")).chain([block]);
            added_tools.extend(blocks.filter_map(|it| fields(it.get("tool")).get("definition").copied()));
        }
        let functions = each(message.get("tool_calls")).map(|call| fields(call.get("function")));
        arguments.extend(functions.map(|function| function.get("arguments").copied()));
    }
    // Ollama's `format` is a schema itself.
    let mut objects = Vec::from(["chat_template_kwargs", "format"].map(|key| top.get(key).copied()));
    let nested = ["text", "output_config"].map(|key| fields(fields(top.get(key)).get("format")));
    for format in
        ["response_format", "output_format"].map(|key| fields(top.get(key))).into_iter().chain(nested)
    {
        objects.extend([fields(format.get("json_schema")), format].map(|it| it.get("schema").copied()));
    }
    let later_tools = each(top.get("input")).flat_map(|item| each(item.get("tools")));
    let later_tools = later_tools.chain(added_tools.iter().map(|tool| fields(Some(tool))));
    for tool in each(top.get("tools")).chain(each(top.get("loaded_tools"))).chain(later_tools) {
        for function in each(tool.get("tools")).chain([fields(tool.get("function")), tool]) {
            objects.extend(["parameters", "input_schema"].map(|key| function.get(key).copied()));
        }
    }

    let quote = |text: &str| Value::from(text).to_string();
    let arguments = arguments.into_iter().flatten().map(RawValue::get);
    let arguments = arguments.filter(|text| !text.starts_with(['"', 'n'])).map(|text| (text, quote(text)));
    let would_round = |(is_number, text)| is_number && Decimal::held_exactly(text).is_none();
    let objects = objects.into_iter().flatten().map(RawValue::get);
    let objects = objects.filter(|text| Decimal::pieces(text).any(would_round)).filter_map(|text| {
        Some((text, format!("{},{}:{}}}", text.strip_suffix('}')?, quote(AS_WRITTEN), quote(text))))
    });
    let mut changes: Vec<(&str, String)> = arguments.chain(objects).collect();
    if changes.is_empty() {
        return request.into();
    }
    changes.sort_by_key(|(old, _)| old.as_ptr());
    let (mut changed, mut done) = (Vec::with_capacity(request.len()), 0);
    for (old, new) in changes {
        let start = old.as_ptr().addr() - request.as_ptr().addr();
        changed.extend(&request[done..start]);
        changed.extend(new.bytes());
        done = start + old.len();
    }
    changed.extend(&request[done..]);
    changed.into()
}

/// Takes out the fields that [`keep_numbers`] has added.
pub fn drop_kept_text(json: &mut Value) {
    match json {
        Value::Array(items) => items.iter_mut().for_each(drop_kept_text),
        Value::Object(fields) => {
            fields.shift_remove(AS_WRITTEN);
            fields.values_mut().for_each(drop_kept_text);
        }
        _ => {}
    }
}

/// The other way for arguments: `answer` as JSON, in which each text under the key `field` is written as the object that it spells.
pub fn unquote_arguments(answer: &Value, field: &str) -> String {
    struct Unquoted<'a>(&'a Value, &'a str, bool);

    impl Serialize for Unquoted<'_> {
        fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
            let &Unquoted(json, field, is_under_field) = self;
            match json {
                Value::String(text) if is_under_field => {
                    // JSON has line breaks only between its values, and they would end a line of a stream.
                    let object = RawValue::from_string(text.replace(['\n', '\r'], " "));
                    object.map_err(serde::ser::Error::custom)?.serialize(serializer)
                }
                Value::Array(items) => {
                    serializer.collect_seq(items.iter().map(|it| Unquoted(it, field, false)))
                }
                Value::Object(fields) => serializer
                    .collect_map(fields.iter().map(|(key, it)| (key, Unquoted(it, field, key == field)))),
                _ => json.serialize(serializer),
            }
        }
    }
    serde_json::to_string(&Unquoted(answer, field, false))
        .expect("only whole arguments are put under that key")
}

#[cfg(test)]
mod tests {
    use super::*;
    use serde_json::json;

    #[test]
    fn no_number_is_rounded_and_floats_are_spelt_as_python_spells_them() {
        let exact =
            r#"{"a": [94001118992231974228490, 100000000000000000000, 1e999, 0.10000000000000000001]}"#;
        assert_eq!(Json::parse(exact).unwrap().spaced(), exact);
        let floats = Json::parse("[1e-7, 0.00001, 0.0001, 1.50, 1e2, 1E16]").unwrap();
        assert_eq!(floats.compact(), "[1e-07,1e-05,0.0001,1.5,100.0,1e+16]");
    }

    #[test]
    fn arguments_pass_through_a_request_and_an_answer_as_they_were_written() {
        let request = br#"{"input": {}, "messages": [{"content": "a"}, 7,
            {"tool_calls": [{"function": {"arguments": {"n": 1e999}}}], "content": [{"input": {"input": {}}}]}]}"#;
        let request: Value = serde_json::from_slice(&keep_numbers(request)).unwrap();
        let turn = &request["messages"][2];
        assert_eq!(
            (&request["input"], &turn["content"][0]["input"]),
            (&json!({}), &json!(r#"{"input": {}}"#))
        );
        let call = &turn["tool_calls"][0];
        assert_eq!(unquote_arguments(call, "arguments"), r#"{"function":{"arguments":{"n": 1e999}}}"#);
    }
}
