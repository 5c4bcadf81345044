//! Has a template's values behave as Python's do, where minijinja's differ. Models were trained on what Python writes.

use super::jinja::{invalid, lacking};
use super::json::Json;
use super::methods::{self, is_space};
use minijinja::machinery::{self, CodeGenerator, Instruction};
use minijinja::syntax::SyntaxConfig;
use minijinja::value::{
    Kwargs, Object, ObjectRepr, Rest, Serde, StringInput, Value, ValueKind, ValueOrKwargs, from_args,
};
use minijinja::{AutoEscape, Environment, Error, State, filters};
use std::fmt;
use std::sync::Arc;

/// The functions that stand for these operators. No template can name them.
const JOIN: &str = "~";
const REMAINDER: &str = "%";

pub fn imitate(jinja: &mut Environment<'_>) {
    jinja.add_function(JOIN, |left: &Value, right: &Value| text(left) + &text(right));
    jinja.set_formatter(|out, _, value| Ok(out.write_str(&text(value))?));
    jinja.set_unknown_method_callback(methods::call);
    jinja.add_function(REMAINDER, remainder);
    for name in ["cycler", "joiner", "lipsum"] {
        jinja.add_function(name, move |_: Rest<ValueOrKwargs>| {
            Err::<(), _>(lacking(format!("the function `{name}`")))
        });
    }
    // The library's write other text than Jinja's.
    for name in ["groupby", "pprint"] {
        jinja.remove_filter(name);
    }
    jinja.add_filter("indent", indent);
    jinja.add_filter("escape", escape);
    jinja.add_filter("e", escape);
    jinja.add_filter("tojson", tojson);
    jinja.add_filter("string", |value: &Value| text(value));
    jinja.add_filter("trim", trim);
    jinja.add_filter("join", join);
    // Python fails at this, but templates for llama.cpp count the tools of a chat that has none.
    jinja.add_filter("length", |value: &Value| if value.is_none() { Ok(0) } else { filters::length(value) });
    jinja.add_test("iterable", |value: &Value| !value.is_none() && value.try_iter().is_ok());
    jinja.add_test("sequence", |value: &Value| {
        matches!(value.kind(), ValueKind::Undefined | ValueKind::String | ValueKind::Seq | ValueKind::Map)
    });
}

/// The library has no hook for what `~` and `%` do, so those instructions are replaced.
pub fn render<'a>(jinja: &'a Environment<'a>, source: &'a str, variables: Value) -> Result<String, Error> {
    let syntax = SyntaxConfig::builder().trim_blocks(true).lstrip_blocks(true).build()?;
    let mut compiler = CodeGenerator::new("template", source);
    compiler.compile_stmt(&machinery::parse(source, "template", syntax)?);
    let (mut main, mut blocks) = compiler.finish();
    for code in blocks.values_mut().chain([&mut main]) {
        for index in 0.. {
            match code.get_mut(index) {
                Some(step @ Instruction::StringConcat) => *step = Instruction::CallFunction(JOIN, Some(2)),
                Some(step @ Instruction::Rem) => *step = Instruction::CallFunction(REMAINDER, Some(2)),
                Some(_) => {}
                None => break,
            }
        }
    }
    let mut text = String::new();
    machinery::eval(
        jinja,
        &main,
        variables,
        &blocks,
        &mut machinery::make_string_output(&mut text),
        AutoEscape::None,
    )?;
    Ok(text)
}

/// What Jinja has no value for, such as a number of 50 digits. It is written as it was given.
#[derive(Debug)]
struct Verbatim(Json);

impl Object for Verbatim {
    fn repr(self: &Arc<Self>) -> ObjectRepr {
        ObjectRepr::Plain
    }

    fn render(self: &Arc<Self>, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0.spaced())
    }
}

pub fn to_value(json: Json) -> Value {
    match json {
        Json::Plain(plain) => Serde(plain).into(),
        Json::List(items) => items.into_iter().map(to_value).collect(),
        Json::Object(fields) => Value::from_pairs(fields.into_iter().map(|(key, it)| (key, to_value(it)))),
        Json::Verbatim(ref text) => match text.get().parse::<i128>() {
            Ok(integer) => integer.into(),
            Err(_) => Value::from_object(Verbatim(json)),
        },
    }
}

/// Python's `str`.
pub fn text(value: &Value) -> String {
    let repr = |it: &Value| if it.kind() == ValueKind::String { format!("{it:?}") } else { text(it) };
    let field = |key: &Value| format!("{}: {}", repr(key), repr(&value.get_item(key).unwrap_or_default()));
    let each = |write: &dyn Fn(&Value) -> String| {
        Vec::from_iter(value.try_iter().into_iter().flatten().map(|it| write(&it))).join(", ")
    };
    match value.kind() {
        ValueKind::Number if !value.is_integer() => match f64::try_from(value.clone()) {
            Ok(float) if float.is_finite() => Json::Plain(float.into()).compact(),
            _ => value.to_string().to_lowercase(),
        },
        ValueKind::Seq if value.is_tuple() => {
            format!("({}{})", each(&repr), if value.len() == Some(1) { "," } else { "" })
        }
        ValueKind::Seq => format!("[{}]", each(&repr)),
        ValueKind::Map => format!("{{{}}}", each(&field)),
        _ => value.to_string(),
    }
}

fn trim(value: &Value, letters: Option<&str>) -> String {
    text(value).trim_matches(|it| letters.map_or(is_space(it), |letters| letters.contains(it))).into()
}

/// The string's `%`, or the number's.
fn remainder(state: &mut State<'_, '_>, left: &Value, right: &Value) -> Result<Value, Error> {
    if left.kind() != ValueKind::String {
        let operands = Value::from_pairs([("left", left.clone()), ("right", right.clone())]);
        return state.env().compile_expression("left % right")?.eval(operands);
    }
    let values = if right.is_tuple() { right.try_iter()?.collect() } else { vec![right.clone()] };
    state
        .apply_filter("format", &[vec![left.clone()], values].concat())
        .map_err(|_| lacking("`%` with this format"))
}

/// Jinja keeps a last line break.
fn indent(state: &mut State<'_, '_>, value: &Value, args: Rest<ValueOrKwargs>) -> Result<Value, Error> {
    let (lines, args) = (Value::from(text(value) + "\n"), args.into_values());
    let (width, first, blank, options) = from_args(&args)?;
    filters::indent(StringInput::new(state, &lines)?, width, first, blank, options)
}

fn escape(value: &Value) -> String {
    let entities = [('&', "&amp;"), ('<', "&lt;"), ('>', "&gt;"), ('"', "&#34;"), ('\'', "&#39;")];
    entities.into_iter().fold(text(value), |text, (letter, entity)| text.replace(letter, entity))
}

fn join(
    state: &mut State<'_, '_>,
    items: &Value,
    joiner: Option<StringInput<'_>>,
    attribute: Option<&str>,
    options: Kwargs,
) -> Result<Value, Error> {
    let spell = |it: Value| if it.kind() == ValueKind::Number { text(&it).into() } else { it };
    filters::join(state, &items.try_iter()?.map(spell).collect(), joiner, attribute, options)
}

/// `json.dumps`, with its arguments in transformers' order. Jinja's own filter escapes HTML, and omits spaces.
fn tojson(value: &Value, args: Rest<ValueOrKwargs>) -> Result<String, Error> {
    let args = Vec::from_iter(args.0.into_iter().map(|it| it.into_value()));
    let (unnamed, named): (&[Value], Kwargs) = from_args(&args)?;
    let option = |index: usize, name| {
        let given = named.get::<Option<Value>>(name)?.or(unnamed.get(index).cloned());
        Ok::<_, Error>(given.filter(|it| !it.is_none()))
    };
    let indent = option(1, "indent")?.map(|indent| match indent.as_str() {
        Some(text) => Ok(text.to_owned()),
        None => u8::try_from(indent).map(|spaces| " ".repeat(spaces.into())),
    });
    let [comma, colon] = match option(2, "separators")? {
        Some(pair) => [pair.get_item_by_index(0)?, pair.get_item_by_index(1)?].map(|it| it.to_string()),
        None => [if indent.is_some() { "," } else { ", " }, ": "].map(Into::into),
    };
    let dump = Dump {
        is_ascii: option(0, "ensure_ascii")?.is_some_and(|it| it.is_true()),
        is_sorted: option(3, "sort_keys")?.is_some_and(|it| it.is_true()),
        indent: indent.transpose()?,
        comma,
        colon,
    };
    named.assert_all_used()?;
    dump.write(value, 0)
}

struct Dump {
    is_ascii: bool,
    is_sorted: bool,
    indent: Option<String>,
    comma: String,
    colon: String,
}

impl Dump {
    fn write(&self, value: &Value, depth: usize) -> Result<String, Error> {
        let (open, close) = match value.kind() {
            ValueKind::Map => ('{', '}'),
            ValueKind::Seq | ValueKind::Iterable => ('[', ']'),
            _ => return self.scalar(value),
        };
        let (is_map, mut items) = (open == '{', Vec::from_iter(value.try_iter()?));
        if items.is_empty() {
            return Ok(format!("{open}{close}"));
        }
        if is_map && self.is_sorted {
            items.sort();
        }
        let write_item = |item: &Value| {
            if !is_map {
                return self.write(item, depth + 1);
            }
            let (key, field) = (self.scalar(item)?, self.write(&value.get_item(item)?, depth + 1)?);
            let quote = if key.starts_with('"') { "" } else { "\"" };
            Ok([quote, &key, quote, &self.colon, &field].concat())
        };
        let line = |depth| self.indent.as_ref().map_or(String::new(), |it| format!("\n{}", it.repeat(depth)));
        let (items, inner) = (items.iter().map(write_item).collect::<Result<Vec<_>, _>>()?, line(depth + 1));
        Ok(format!("{open}{inner}{}{}{close}", items.join(&format!("{}{inner}", self.comma)), line(depth)))
    }

    fn scalar(&self, value: &Value) -> Result<String, Error> {
        if value.is_integer() || value.downcast_object_ref::<Verbatim>().is_some() {
            return Ok(value.to_string());
        }
        let json = Json::Plain(serde_json::to_value(value).map_err(invalid)?).compact();
        let escape = |unit: u16| match u8::try_from(unit) {
            Ok(byte @ ..0x7f) => char::from(byte).to_string(),
            _ => format!("\\u{unit:04x}"),
        };
        Ok(if self.is_ascii { json.encode_utf16().map(escape).collect() } else { json })
    }
}
