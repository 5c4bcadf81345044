//! Runs a Jinja template as Hugging Face's transformers does. That happens in a sandbox, since fuel bounds neither
//! the stack, nor memory, nor what one comparison costs.

use super::json::Json;
use super::{lists, python};
use crate::sandbox::Service;
use minijinja::ErrorKind::{TooManyArguments, UnknownFilter, UnknownTest};
use minijinja::{Environment, Error, ErrorKind};
use serde::{Deserialize, Serialize};
use time::{OffsetDateTime, format_description::parse_strftime_borrowed};

/// Twice the text that a request and the stored responses that it names can have together.
const MOST_PROMPT_BYTES: usize = 8 << 20;
const LONGEST_OBJECTION: usize = 500;

#[derive(Default)]
pub struct Jinja;

#[derive(Clone, Serialize, Deserialize)]
pub struct Request {
    pub source: String,
    /// A JSON object. The arguments of its messages' calls are text.
    pub variables: String,
    /// Whether the template is to get those arguments as objects.
    pub parses_arguments: bool,
    pub unix_seconds: u64,
    pub fuel: u64,
}

#[derive(Serialize, Deserialize)]
pub enum Reply {
    Text(String),
    /// The template fails for this conversation, as it would in transformers.
    Objection(String),
    /// It needs something that our Jinja lacks.
    Lack(String),
    OutOfFuel,
    TooLong,
}

impl Service for Jinja {
    const NAME: &str = "template";
    type Request = Request;
    type Reply = Reply;

    fn handle(&mut self, request: Request) -> Reply {
        match render(request) {
            Ok(text) if text.len() > MOST_PROMPT_BYTES => Reply::TooLong,
            Ok(text) => Reply::Text(text),
            Err(error) if error.kind() == ErrorKind::OutOfFuel => Reply::OutOfFuel,
            Err(error) => {
                let reason = error.detail().map_or(error.to_string(), Into::into);
                let reason = reason.chars().take(LONGEST_OBJECTION).collect();
                match error.kind() {
                    UnknownFilter | UnknownTest | TooManyArguments => Reply::Lack(reason),
                    _ => Reply::Objection(reason),
                }
            }
        }
    }
}

fn render(
    Request { source, variables, parses_arguments, unix_seconds, fuel }: Request,
) -> Result<String, Error> {
    let mut jinja = Environment::new();
    jinja.set_fuel(Some(fuel));
    python::imitate(&mut jinja);
    jinja.add_function("namespace", lists::namespace);
    jinja.add_function("raise_exception", |reason: String| Err::<(), _>(invalid(reason)));
    jinja.add_function("strftime_now", move |format: &str| strftime(unix_seconds, format));
    // Our own nesting comes on top of the request's, whose depth has been limited.
    let mut reader = serde_json::Deserializer::from_str(&variables);
    reader.disable_recursion_limit();
    let mut variables = Json::from(serde_json::Value::deserialize(&mut reader).map_err(invalid)?);
    if parses_arguments {
        parse_at(&mut variables, &["messages", "tool_calls", "function", "arguments"]);
    }
    // Python's Jinja does this to a template that was saved on Windows.
    let source = source.replace("\r\n", "\n").replace('\r', "\n");
    python::render(&jinja, &without_generation_tags(&source), python::to_value(variables))
}

/// Reads the text at the end of `path` as JSON. The path leads through each item of a list.
fn parse_at(json: &mut Json, path: &[&str]) {
    match (&mut *json, path) {
        (Json::Plain(serde_json::Value::String(text)), []) => {
            if let Some(parsed) = Json::parse(text) {
                *json = parsed;
            }
        }
        (Json::List(items), _) => items.iter_mut().for_each(|item| parse_at(item, path)),
        (Json::Object(fields), [next, rest @ ..]) => {
            fields.get_mut(*next).into_iter().for_each(|field| parse_at(field, rest));
        }
        _ => {}
    }
}

/// transformers has a tag of its own, which marks the assistant's words for training and changes no text.
fn without_generation_tags(source: &str) -> String {
    let tags = [(" endgeneration ", " endif "), (" generation ", " if true ")];
    let replace = |source: String, (opening, (old, new)): (&str, (&str, &str))| {
        source.replace(&[opening, old].concat(), &[opening, new].concat())
    };
    ["{%", "{%-"].into_iter().flat_map(|opening| tags.map(|tag| (opening, tag))).fold(source.into(), replace)
}

/// The time of day is left at midnight, so that the turns of a conversation share a prefix and its KV cache.
fn strftime(unix_seconds: u64, format: &str) -> Result<String, Error> {
    let midnight = (unix_seconds - unix_seconds % 86_400) as i64;
    let date = OffsetDateTime::from_unix_timestamp(midnight).map_err(invalid)?;
    date.format(&parse_strftime_borrowed(format).map_err(|_| lacking(format!("the date `{format}`")))?)
        .map_err(invalid)
}

pub fn invalid(reason: impl ToString) -> Error {
    Error::new(ErrorKind::InvalidOperation, reason.to_string())
}

/// The error for what Python has, and we do not.
pub fn lacking(what: impl std::fmt::Display) -> Error {
    Error::new(UnknownFilter, format!("{what} is not supported"))
}
