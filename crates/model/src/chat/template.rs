//! Runs a checkpoint's Jinja template as Hugging Face's transformers does.

use minijinja::value::{Kwargs, Serde};
use minijinja::{Environment, ErrorKind, syntax::SyntaxConfig};
use serde::Serialize;
use serde_json::ser::{Formatter, PrettyFormatter};
use serde_json::{Map, Serializer, Value};
use std::io::{self, Write};
use time::{OffsetDateTime, format_description::parse_strftime_borrowed};

/// A template is a stranger's program, so it is not let run for ever. Real ones take dozens of steps a turn.
const MOST_STEPS: u64 = 5_000_000;

/// For models without a template: a script whose next line is the assistant's.
const PLAIN: &str = "{% for message in messages %}{{ message.role }}: {{ message.content }}\n{% endfor %}\
                     {% if add_generation_prompt %}assistant:{% endif %}";

/// How a model expects a conversation to be written.
#[derive(Clone, Debug)]
pub struct ChatTemplate {
    /// In Jinja.
    pub source: String,
    /// The token that starts a text, spelt out. May be empty.
    pub bos_token: String,
    /// The token that ends a text, spelt out. May be empty.
    pub eos_token: String,
    /// All tokens that end a session, spelt out.
    pub(crate) end_tokens: Vec<String>,
}

impl ChatTemplate {
    pub(crate) fn new(
        source: Option<&str>,
        bos_token: &str,
        eos_token: &str,
        end_tokens: Vec<String>,
    ) -> Self {
        let (source, bos_token, eos_token) =
            (source.unwrap_or(PLAIN).into(), bos_token.into(), eos_token.into());
        ChatTemplate { source, bos_token, eos_token, end_tokens }
    }

    /// The text for these `variables` at `unix_seconds`, or the template's objection.
    pub(super) fn render(
        &self,
        mut variables: Map<String, Value>,
        unix_seconds: u64,
    ) -> Result<String, String> {
        variables.insert("bos_token".into(), self.bos_token.as_str().into());
        variables.insert("eos_token".into(), self.eos_token.as_str().into());
        let run = || {
            let mut jinja = Environment::new();
            jinja.set_syntax(SyntaxConfig::builder().trim_blocks(true).lstrip_blocks(true).build()?);
            jinja.set_fuel(Some(MOST_STEPS));
            jinja.set_unknown_method_callback(minijinja_contrib::pycompat::unknown_method_callback);
            jinja.add_filter("tojson", tojson);
            jinja.add_function("raise_exception", |reason: String| Err::<(), _>(invalid(reason)));
            jinja.add_function("strftime_now", move |format: &str| strftime(unix_seconds, format));
            jinja.render_str(&without_generation_tags(&self.source), Serde(&variables))
        };
        run().map_err(|error| error.detail().map_or(error.to_string(), Into::into))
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
fn strftime(unix_seconds: u64, format: &str) -> Result<String, minijinja::Error> {
    let midnight = (unix_seconds - unix_seconds % 86_400) as i64;
    let date = OffsetDateTime::from_unix_timestamp(midnight).map_err(invalid)?;
    date.format(&parse_strftime_borrowed(format).map_err(invalid)?).map_err(invalid)
}

/// Python's `json.dumps`, which models were trained on. Jinja's own filter escapes HTML, and omits spaces.
fn tojson(value: minijinja::Value, options: Kwargs) -> Result<String, minijinja::Error> {
    let value = serde_json::to_value(value).map_err(invalid)?;
    let is_compact =
        options.get::<Option<Vec<String>>>("separators")?.is_some_and(|given| given == [",", ":"]);
    Ok(match options.get::<Option<u8>>("indent")? {
        Some(indent) => write_json(&value, PrettyFormatter::with_indent(&vec![b' '; indent.into()])),
        None if is_compact => value.to_string(),
        None => dumps(&value),
    })
}

/// JSON on one line, with a space after each comma and colon.
pub(super) fn dumps(value: &Value) -> String {
    write_json(value, Spaced)
}

fn write_json(value: &Value, formatter: impl Formatter) -> String {
    let mut bytes = Vec::new();
    value
        .serialize(&mut Serializer::with_formatter(&mut bytes, formatter))
        .expect("any value can be written");
    String::from_utf8(bytes).expect("JSON is UTF-8")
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

fn invalid(reason: impl ToString) -> minijinja::Error {
    minijinja::Error::new(ErrorKind::InvalidOperation, reason.to_string())
}

#[cfg(test)]
mod tests {
    use super::*;
    use serde_json::json;

    fn render(source: &str) -> String {
        let variables = Map::from_iter([("x".to_owned(), json!({"b": ["<é>", 1], "a": {}}))]);
        ChatTemplate::new(Some(source), "", "", Vec::new()).render(variables, 1_798_843_055).unwrap()
    }

    #[test]
    fn json_is_written_as_python_writes_it() {
        assert_eq!(render("{{ x | tojson }}"), r#"{"b": ["<é>", 1], "a": {}}"#);
        assert_eq!(render("{{ x | tojson(separators=(',', ':')) }}"), r#"{"b":["<é>",1],"a":{}}"#);
        assert_eq!(render("{{ x.b | tojson(indent=1, ensure_ascii=False) }}"), "[\n \"<é>\",\n 1\n]");
    }

    #[test]
    fn the_date_is_the_requests_and_generation_tags_change_nothing() {
        let source = "{% generation %}{{ strftime_now('%d %b %Y %H:%M') }} {%- endgeneration -%}";
        assert_eq!(render(source), "01 Jan 2027 00:00");
    }
}
