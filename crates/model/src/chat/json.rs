//! JSON whose numbers are never rounded, written as Python writes it. A `serde_json::Value` makes a float of an
//! integer of 20 digits, and cannot hold `1e999`.

use crate::Decimal;
use indexmap::IndexMap;
use serde::{Deserialize, Serialize};
use serde_json::ser::{CompactFormatter, Formatter, PrettyFormatter};
use serde_json::value::RawValue;
use serde_json::{Serializer, Value};
use std::borrow::Cow;
use std::io::{self, Write};

/// Each level reads its text again. What lies deeper is kept as it was written.
const DEEPEST: usize = 32;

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

    /// On one line, with a space after each comma and colon.
    pub fn spaced(&self) -> String {
        self.write(Spaced)
    }

    pub fn compact(&self) -> String {
        self.write(CompactFormatter)
    }

    pub fn indented(&self, spaces: usize) -> String {
        self.write(PrettyFormatter::with_indent(&vec![b' '; spaces]))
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
            Value::Object(fields) => {
                Json::Object(fields.into_iter().map(|(key, it)| (key, it.into())).collect())
            }
            plain => Json::Plain(plain),
        }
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

/// The same request, in which each call's arguments that were an object are text, as OpenAI has them. Reading the
/// request then rounds none of their numbers. Its conversation is in the field `messages` or `prompt`.
pub fn quote_arguments(request: &[u8]) -> Cow<'_, [u8]> {
    /// All places where a call's arguments can be, in Anthropic's API and in the others.
    #[derive(Default, Deserialize)]
    struct Places<'a> {
        #[serde(borrow)]
        messages: Option<&'a RawValue>,
        prompt: Option<&'a RawValue>,
        content: Option<&'a RawValue>,
        input: Option<&'a RawValue>,
        tool_calls: Option<&'a RawValue>,
        function: Option<&'a RawValue>,
        arguments: Option<&'a RawValue>,
    }
    let is_object = |raw: &&RawValue| raw.get().starts_with('{');
    fn places(raw: &RawValue) -> Places<'_> {
        serde_json::from_str(raw.get()).unwrap_or_default()
    }
    fn each(list: Option<&RawValue>) -> impl Iterator<Item = Places<'_>> {
        let items: Option<Vec<&RawValue>> = list.and_then(|list| serde_json::from_str(list.get()).ok());
        items.into_iter().flatten().filter(|item| item.get().starts_with('{')).map(places)
    }

    let top: Places<'_> = serde_json::from_slice(request).unwrap_or_default();
    let mut found = Vec::new();
    for message in each(top.messages).chain(each(top.prompt)) {
        found.extend(each(message.content).filter_map(|block| block.input).filter(is_object));
        let calls = each(message.tool_calls);
        found.extend(calls.filter_map(|call| places(call.function?).arguments).filter(is_object));
    }
    if found.is_empty() {
        return request.into();
    }
    found.sort_by_key(|raw| raw.get().as_ptr());
    let (mut quoted, mut done) = (Vec::with_capacity(request.len()), 0);
    for text in found.into_iter().map(RawValue::get) {
        let start = text.as_ptr().addr() - request.as_ptr().addr();
        quoted.extend(&request[done..start]);
        serde_json::to_writer(&mut quoted, text).expect("any text can be written");
        done = start + text.len();
    }
    quoted.extend(&request[done..]);
    quoted.into()
}

/// The other way: `answer` as JSON, in which each text under the key `field` is written as the object that it spells.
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
        let request: Value = serde_json::from_slice(&quote_arguments(request)).unwrap();
        let turn = &request["messages"][2];
        assert_eq!(
            (&request["input"], &turn["content"][0]["input"]),
            (&json!({}), &json!(r#"{"input": {}}"#))
        );
        let call = &turn["tool_calls"][0];
        assert_eq!(unquote_arguments(call, "arguments"), r#"{"function":{"arguments":{"n": 1e999}}}"#);
    }
}
