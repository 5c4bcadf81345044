//! What a JSON schema asks of a value. A grammar is written from this, and a reader of tags takes its types from it.
//!
//! A keyword that is unknown or malformed asks for nothing.

mod bounds;
mod dialects;
mod follows;
pub mod formats;

pub use bounds::{Bound, Bounds};
pub use dialects::{in_common_terms, with_plain_signs};
use indexmap::{IndexMap, IndexSet};
use percent_encoding::percent_decode_str;
use regex::{Regex, RegexBuilder};
use serde_json::Value;
use std::collections::HashMap;
use std::ptr;

const TYPES: [&str; 7] = ["object", "array", "string", "number", "integer", "boolean", "null"];
/// Unions multiply, and schemas come from strangers. This bounds the parts that are visited and the bytes that are written.
const MOST_WORK: usize = 4 << 20;
const MOST_BYTES_OF_PATTERN: usize = 1 << 20;
const WORK_OF_PATTERN: usize = MOST_WORK / 256;

/// Opens the parts of one schema, within a budget.
pub struct Schema<'a> {
    pub root: &'a Value,
    patterns: HashMap<&'a str, Option<Regex>>,
    work: usize,
}

/// The budget is spent.
pub struct TooLarge;

/// Schemas that all bind one value. Their references and unions have been opened, and add nothing more.
pub struct Choice<'a>(Vec<&'a Value>);

impl<'a> Schema<'a> {
    pub fn new(root: &'a Value) -> Schema<'a> {
        Schema { root, patterns: HashMap::new(), work: 0 }
    }

    /// Each way to follow all `schemas`. A `oneOf` counts as an `anyOf`.
    pub fn choices(&mut self, schemas: &[&'a Value]) -> Result<Vec<Choice<'a>>, TooLarge> {
        let unopened = Vec::from_iter(schemas.iter().rev().copied());
        let (mut choices, mut pending) = (Vec::new(), vec![(IndexMap::new(), unopened, Vec::new())]);
        while let Some((mut parts, mut unopened, mut unions)) = pending.pop() {
            while let Some(schema) = unopened.pop() {
                self.spend(1)?;
                if parts.insert(ptr::from_ref(schema), schema).is_none() {
                    unopened.extend(list(&schema["allOf"]).iter().rev());
                    unopened.extend(self.target(schema)?);
                    unions.extend(["anyOf", "oneOf"].iter().filter_map(|&key| schema[key].as_array()));
                }
            }
            let Some(union) = unions.pop() else {
                choices.push(Choice(parts.into_values().collect()));
                continue;
            };
            for branch in union.iter().rev() {
                self.spend(8 * (parts.len() + unions.len()))?;
                pending.push((parts.clone(), vec![branch], unions.clone()));
            }
        }
        let lists = |part: &&Value| ["type", "enum", "required"].map(|key| list(&part[key]).len());
        self.spend(choices.iter().flat_map(|choice| &choice.0).flat_map(lists).sum())?;
        Ok(choices)
    }

    /// What binds the value of `key` in an object.
    pub fn of_key(&mut self, choice: &Choice<'a>, key: &str) -> Result<Vec<&'a Value>, TooLarge> {
        self.spend(choice.0.len() * (1 + key.len()))?;
        let mut verdicts = HashMap::new();
        for pattern in choice.key_patterns() {
            verdicts.extend(self.matches(pattern, key)?.map(|is_match| (pattern, is_match)));
        }
        Ok(choice.of_member(Some(key), &verdicts))
    }

    pub fn spend(&mut self, work: usize) -> Result<(), TooLarge> {
        self.work = self.work.saturating_add(work);
        if self.work > MOST_WORK { Err(TooLarge) } else { Ok(()) }
    }

    /// `None` if the pattern cannot be read.
    fn matches(&mut self, pattern: &'a str, text: &str) -> Result<Option<bool>, TooLarge> {
        let to_compile = if self.patterns.contains_key(pattern) { 0 } else { WORK_OF_PATTERN };
        self.spend(to_compile + pattern.len() * (1 + text.len()))?;
        let compile = || RegexBuilder::new(&in_rust(pattern)).size_limit(MOST_BYTES_OF_PATTERN).build().ok();
        Ok(self.patterns.entry(pattern).or_insert_with(compile).as_ref().map(|regex| regex.is_match(text)))
    }

    /// What the `$ref` of `schema` points to, by its path, its `$anchor` or its `$id`.
    fn target(&mut self, schema: &Value) -> Result<Option<&'a Value>, TooLarge> {
        let Some(reference) = schema["$ref"].as_str() else { return Ok(None) };
        let fragment = reference.strip_prefix('#').map(|path| if path == "/" { "" } else { path });
        let decoded = |path| self.root.pointer(&percent_decode_str(path).decode_utf8_lossy());
        if let Some(target) = fragment.and_then(|path| decoded(path).or_else(|| self.root.pointer(path))) {
            return Ok(Some(target));
        }
        let mut unseen = vec![self.root];
        while let Some(json) = unseen.pop() {
            if json["$id"] == reference || fragment.is_some_and(|name| json["$anchor"] == name) {
                return Ok(Some(json));
            }
            let before = unseen.len();
            unseen.extend(fields(json).map(|(_, field)| field).chain(list(json)));
            self.spend(unseen.len() - before)?;
        }
        Ok(None)
    }
}

impl<'a> Choice<'a> {
    /// Each part's value for `keyword`.
    pub fn all(&self, keyword: &'static str) -> impl Iterator<Item = &'a Value> {
        self.0.iter().filter_map(move |part| part.get(keyword))
    }

    /// The types that a value may have. `number` stands for those that need not be integers.
    pub fn types(&self) -> Vec<&'static str> {
        let is_listed = |name| self.lists().all(|values| values.iter().any(|value| type_of(value) == name));
        let is_allowed =
            |name: &&'static str| self.0.iter().all(|part| allows(part, name)) && is_listed(*name);
        TYPES.into_iter().filter(is_allowed).collect()
    }

    /// Whether its `default` or one of its `examples` has this type.
    pub fn has_example_of(&self, name: &str) -> bool {
        self.all("default").chain(self.all("examples").flat_map(list)).any(|value| type_of(value) == name)
    }

    /// A value must be in each of these.
    pub fn lists(&self) -> impl Iterator<Item = &'a [Value]> {
        let enums = self.all("enum").filter_map(Value::as_array).map(Vec::as_slice);
        self.all("const").map(std::slice::from_ref).chain(enums)
    }

    /// The tightest bounds under a pair of keywords such as `minItems` and `maxItems`.
    pub fn counts(&self, lower: &'static str, upper: &'static str) -> (u64, Option<u64>) {
        let all = |keyword| self.all(keyword).filter_map(Value::as_u64);
        (all(lower).max().unwrap_or(0), all(upper).min())
    }

    pub fn required(&self) -> IndexSet<&'a str> {
        self.all("required").flat_map(list).filter_map(Value::as_str).collect()
    }

    /// The keys that have a name in the schema.
    pub fn keys(&self) -> IndexSet<&'a str> {
        self.all("properties").flat_map(fields).map(|(key, _)| key).chain(self.required()).collect()
    }

    pub fn key_patterns(&self) -> IndexSet<&'a str> {
        self.all("patternProperties").flat_map(fields).map(|(pattern, _)| pattern).collect()
    }

    /// What binds the value of a member, given whether its key matches each pattern that can be read.
    pub fn of_member(&self, key: Option<&str>, verdicts: &HashMap<&str, bool>) -> Vec<&'a Value> {
        let mut schemas = Vec::new();
        for &part in &self.0 {
            let named = key.and_then(|key| part["properties"].get(key));
            let mut is_additional = named.is_none();
            schemas.extend(named);
            for (pattern, schema) in fields(&part["patternProperties"]) {
                is_additional &= verdicts.get(pattern) == Some(&false);
                schemas.extend((verdicts.get(pattern) == Some(&true)).then_some(schema));
            }
            schemas.extend(part.get("additionalProperties").filter(|_| is_additional));
        }
        schemas
    }

    /// How many of an array's first items have schemas of their own.
    pub fn tuple_length(&self) -> usize {
        self.layouts().map(|(first, _)| first.len()).max().unwrap_or(0)
    }

    /// What binds the item at `place`.
    pub fn of_item(&self, place: usize) -> Vec<&'a Value> {
        self.layouts().filter_map(|(first, rest)| first.get(place).or(rest)).collect()
    }

    /// Older drafts have other names for a tuple's items, and for those that follow them.
    fn layouts(&self) -> impl Iterator<Item = (&'a [Value], Option<&'a Value>)> {
        self.0.iter().map(|&part| match part["items"].as_array() {
            Some(first) => (&first[..], part.get("additionalItems")),
            None => (list(&part["prefixItems"]), part.get("items")),
        })
    }
}

/// A schema's pattern in the syntax of the `regex` crate, where `\d` and `\w` would reach beyond ASCII. There `&&`, `--` and `~~` also
/// combine classes, which they may here only if a class follows.
pub fn in_rust(pattern: &str) -> String {
    let (pattern, mut plain, mut previous) = (with_plain_signs(pattern), String::new(), None);
    for (at, letter) in pattern.char_indices() {
        let is_before_class = || ["[", r"\p", r"\P"].iter().any(|it| pattern[at + 1..].starts_with(it));
        let is_doubled = previous == Some(letter) && "&-~".contains(letter) && !is_before_class();
        plain.extend(is_doubled.then_some('\\').into_iter().chain([letter]));
        previous = (previous != Some('\\') && !is_doubled).then_some(letter);
    }
    llguidance::regex_to_lark(&plain, "dw")
}

fn type_of(value: &Value) -> &'static str {
    match value {
        Value::Null => "null",
        Value::Bool(_) => "boolean",
        Value::Number(number) if crate::Decimal::from(number).is_integer() => "integer",
        Value::Number(_) => "number",
        Value::String(_) => "string",
        Value::Array(_) => "array",
        Value::Object(_) => "object",
    }
}

fn allows(schema: &Value, name: &str) -> bool {
    let covers = |listed: &Value| {
        listed == name || listed == "number" && name == "integer" || TYPES.iter().all(|known| listed != known)
    };
    let listed = &schema["type"];
    // zod writes this for a value that is left out.
    let is_nothing = schema["not"] == true || schema["not"].as_object().is_some_and(|not| not.is_empty());
    schema != false
        && !is_nothing
        && (name == "null" && schema["nullable"] == true
            || listed.as_array().map_or_else(|| covers(listed), |names| names.iter().any(covers)))
}

fn list(json: &Value) -> &[Value] {
    json.as_array().map_or(&[], Vec::as_slice)
}

fn fields(json: &Value) -> impl Iterator<Item = (&str, &Value)> {
    json.as_object().into_iter().flatten().map(|(key, field)| (key.as_str(), field))
}
