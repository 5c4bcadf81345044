//! Tools as Kimi K2.5 was trained to read them. Python code beside its checkpoint writes this, and its template only places it.

use super::json::Json;
use super::{Tool, python};
use serde_json::Value;
use std::collections::{BTreeMap, BTreeSet};

/// The template's name for the text.
pub const VARIABLE: &str = "tools_ts_str";

/// `None` if a schema has no such form. The template then lists all tools as JSON.
pub fn declare(tools: &[Tool]) -> Option<String> {
    let functions = tools.iter().map(function).collect::<Option<Vec<_>>>()?.concat();
    (!tools.is_empty()).then(|| format!("# Tools\n\n## functions\nnamespace functions {{\n{functions}}}\n"))
}

fn function(tool: &Tool) -> Option<String> {
    let mut schema = tool.parameters.clone();
    schema.sort_all_objects();
    let schema = Json::from(schema);
    let mut types = Types { definitions: sorted(field(&schema, "$defs")), is_recursive: false };
    let (mut text, mut argument) = (String::new(), types.object(&schema, "", true)?);
    if types.is_recursive {
        text = format!("interface parameters {}\n", types.object(&schema, "", false)?);
        argument = "parameters".into();
    }
    for (name, schema) in types.definitions.clone() {
        text +=
            &format!("{}interface {name} {}\n", comment(description(schema), ""), types.any(schema, "")?.1);
    }
    Some(format!("{text}{}type {} = (_: {argument}) => any;\n", comment(&tool.description, ""), tool.name))
}

struct Types<'a> {
    definitions: BTreeMap<&'a str, &'a Json>,
    /// Some part has referred to the whole.
    is_recursive: bool,
}

impl Types<'_> {
    /// The lines of a value's comment, and its type.
    fn any(&mut self, schema: &Json, indent: &str) -> Option<(String, String)> {
        let spelling = if let Some(reference) = field(schema, "$ref") {
            self.name_of(text(reference)?)?.into()
        } else if let Some(ways) = field(schema, "anyOf") {
            union(ways, |way| Some(self.any(way, indent)?.1))?
        } else if let Some(values) = field(schema, "enum") {
            union(values, |value| {
                text(value).map(|text| format!("\"{text}\"")).or_else(|| Some(literal(value)))
            })?
        } else {
            match (field(schema, "type"), schema) {
                (Some(names @ Json::List(_)), _) => union(names, |name| Some(bare(text(name)?).into()))?,
                (Some(name), _) => match (text(name)?, field(schema, "items")) {
                    ("object", _) => self.object(schema, indent, true)?,
                    ("array", Some(item)) if !matches!(item, Json::Plain(_)) => self.array(item, indent)?,
                    (name, _) => bare(name).into(),
                },
                (None, Json::Plain(Value::Bool(is_any))) => if *is_any { "any" } else { "null" }.into(),
                (None, Json::Object(keywords)) if keywords.is_empty() => "any".into(),
                (None, _) => return None,
            }
        };
        Some((remarks(schema, indent), spelling))
    }

    fn name_of<'r>(&mut self, reference: &'r str) -> Option<&'r str> {
        if reference == "#" {
            self.is_recursive = true;
            return Some("parameters");
        }
        reference.strip_prefix("#/$defs/").filter(|name| self.definitions.contains_key(name))
    }

    fn array(&mut self, item: &Json, indent: &str) -> Option<String> {
        if remarks(item, "").is_empty() {
            return Some(format!("Array<{}>", self.any(item, indent)?.1));
        }
        let (remarks, item) = self.any(item, &format!("{indent}  "))?;
        Some(format!("Array<\n{remarks}{indent}  {item}\n{indent}>"))
    }

    /// Only one that `is_inline` has its required keys first, and says what other keys may hold.
    fn object(&mut self, schema: &Json, indent: &str, is_inline: bool) -> Option<String> {
        let (inner, mut members) = (format!("{indent}  "), Vec::new());
        let required = BTreeSet::from_iter(
            field(schema, "required").and_then(list).into_iter().flatten().filter_map(text),
        );
        let mut properties = Vec::from_iter(sorted(field(schema, "properties")));
        properties.sort_by_key(|(key, _)| is_inline && !required.contains(key));
        for (key, property) in properties {
            let (mut remarks, spelling) = self.any(property, &inner)?;
            if let Some(default) =
                field(property, "default").filter(|it| !matches!(it, Json::Plain(Value::Null)))
            {
                let is_flag = matches!(default, Json::Plain(Value::Bool(_)));
                let default = if is_flag { literal(default) } else { default.spaced() };
                remarks += &format!("{inner}// Default: {default}\n");
            }
            members.push(format!(
                "{remarks}{inner}{key}{}: {spelling}",
                if required.contains(key) { "" } else { "?" }
            ));
        }
        if let Some(others) = field(schema, "additionalProperties").filter(|_| is_inline) {
            let is_closed = matches!(others, Json::Plain(Value::Bool(false)));
            let spelling = if is_closed { "never".into() } else { self.any(others, &inner)?.1 };
            members.push(format!("{inner}[k: string]: {spelling}"));
        }
        Some(if members.is_empty() {
            "{}".into()
        } else {
            format!("{{\n{}\n{indent}}}", members.join(",\n"))
        })
    }
}

/// A comment with the description and the limits of a value.
fn remarks(schema: &Json, indent: &str) -> String {
    let is_plain = ["$ref", "anyOf", "enum"].iter().all(|keyword| field(schema, keyword).is_none());
    let keywords: &[&str] = match field(schema, "type").and_then(text).filter(|_| is_plain) {
        Some("string") => &["maxLength", "minLength", "pattern"],
        Some("number" | "integer") => &["maximum", "minimum"],
        Some("array") => &["maxItems", "minItems"],
        _ => &[],
    };
    let limits = Vec::from_iter(keywords.iter().filter_map(|keyword| {
        let limit = field(schema, keyword)?;
        Some(format!("{keyword}: {}", literal(limit)))
    }));
    comment(description(schema), indent) + &comment(&limits.join(", "), indent)
}

fn comment(text: &str, indent: &str) -> String {
    let lines = text.split('\n').filter(|_| !text.is_empty());
    lines.map(|line| if line.is_empty() { "\n".into() } else { format!("{indent}// {line}\n") }).collect()
}

fn union(ways: &Json, spell: impl FnMut(&Json) -> Option<String>) -> Option<String> {
    Some(list(ways)?.iter().map(spell).collect::<Option<Vec<_>>>()?.join(" | "))
}

/// A type of which only the name is known.
fn bare(name: &str) -> &str {
    match name {
        "integer" => "number",
        "object" => "{}",
        "array" => "Array<any>",
        _ => name,
    }
}

/// Python's `str`.
fn literal(value: &Json) -> String {
    python::text(&python::to_value(value.clone()))
}

fn description(schema: &Json) -> &str {
    field(schema, "description").and_then(text).unwrap_or_default()
}

fn sorted(object: Option<&Json>) -> BTreeMap<&str, &Json> {
    let Some(Json::Object(fields)) = object else { return BTreeMap::new() };
    fields.iter().map(|(key, field)| (key.as_str(), field)).collect()
}

fn field<'a>(object: &'a Json, key: &str) -> Option<&'a Json> {
    if let Json::Object(fields) = object { fields.get(key) } else { None }
}

fn list(json: &Json) -> Option<&[Json]> {
    if let Json::List(items) = json { Some(items) } else { None }
}

fn text(json: &Json) -> Option<&str> {
    if let Json::Plain(plain) = json { plain.as_str() } else { None }
}
