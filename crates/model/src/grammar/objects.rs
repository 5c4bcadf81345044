//! The rules for JSON whose keys may come in any order.
//!
//! The library's own rules hold keys to the schema's order, so a model that writes a later key first can never write the
//! earlier one. We write the rules for objects and for the arrays around them, and leave all other values to the library.

use super::any_order::{MOST_TRACKED, Members};
use super::lark::{ITEM_SEPARATOR, KEY_SEPARATOR, any_of, library_json, literal};
use indexmap::IndexSet;
use serde_json::{Value, json};
use std::collections::HashMap;
use std::ptr;

const TYPES: [&str; 7] = ["object", "array", "string", "number", "integer", "boolean", "null"];
/// Keywords whose schemas bind the same value as the schema that has them.
const COMBINERS: [&str; 4] = ["$ref", "allOf", "anyOf", "oneOf"];
/// Keywords that say what an object or an array holds.
const STRUCTURE: [&str; 7] = [
    "properties",
    "required",
    "additionalProperties",
    "patternProperties",
    "items",
    "prefixItems",
    "additionalItems",
];
pub const DEFINITIONS: [&str; 2] = ["$defs", "definitions"];
/// Keywords that bind nothing, and may be long.
const PROSE: [&str; 5] = ["description", "title", "default", "examples", "$id"];
/// A key that cannot spell another by an escape.
const KEY: &str = r#"/"([^"\\\x00-\x1F]|\\["\\bfnrt])*"/"#;

/// Unions multiply, and schemas come from strangers. These bound the stack, and the bytes of schema that are visited or written.
const DEEPEST: usize = 200;
const MOST_WORK: usize = 4 << 20;

/// A rule's body for `schema`, which the library must have accepted. `None` if the library's own rule has to do.
///
/// With `keeps_order`, required keys keep their order among themselves.
pub fn rule(schema: &Value, is_strict: bool, keeps_order: bool) -> Option<String> {
    let (rules, by_parts, by_body, count, depth, work) = Default::default();
    let mut writer =
        Writer { root: schema, is_strict, keeps_order, rules, by_parts, by_body, count, depth, work };
    let start = writer.value(vec![schema]).ok()??;
    Some(format!(
        "%lark {{\nstart: {start}\nCOMMA: /{ITEM_SEPARATOR}/\nCOLON: /{KEY_SEPARATOR}/\n{}}}",
        writer.rules
    ))
}

struct Writer<'a> {
    root: &'a Value,
    is_strict: bool,
    keeps_order: bool,
    rules: String,
    /// The rules for values, finished or not, by the addresses of their schemas. This ends a recursive schema.
    by_parts: HashMap<Vec<*const Value>, Option<String>>,
    by_body: HashMap<String, String>,
    count: usize,
    depth: usize,
    work: usize,
}

struct Unsupported;

/// `None` if no value follows the schemas.
type Lark = Result<Option<String>, Unsupported>;

impl<'a> Writer<'a> {
    /// The name of a rule for a value that follows all `schemas`.
    fn value(&mut self, schemas: Vec<&'a Value>) -> Lark {
        let key = Vec::from_iter(schemas.iter().map(|&schema| ptr::from_ref(schema)));
        if let Some(name) = self.by_parts.get(&key) {
            return Ok(name.clone());
        }
        let name = self.new_name();
        self.by_parts.insert(key.clone(), Some(name.clone()));
        let Some(body) = self.choices(Vec::new(), schemas, Vec::new())? else {
            self.by_parts.insert(key, None);
            return Ok(None);
        };
        self.write(&format!("{name}: {body}\n"))?;
        Ok(Some(name))
    }

    /// Adds the `unopened` schemas and all that they refer to to `parts`, once for each way to choose among their `unions`.
    fn choices(
        &mut self,
        mut parts: Vec<&'a Value>,
        mut unopened: Vec<&'a Value>,
        mut unions: Vec<&'a Vec<Value>>,
    ) -> Lark {
        unopened.reverse();
        while let Some(schema) = unopened.pop() {
            self.spend(1 + parts.len() + unions.len())?;
            if parts.iter().any(|&part| ptr::eq(part, schema)) {
                continue;
            }
            parts.push(schema);
            unopened.extend(list(&schema["allOf"]).iter().rev());
            if let Some(reference) = schema["$ref"].as_str() {
                unopened.push(
                    reference
                        .strip_prefix('#')
                        .and_then(|path| self.root.pointer(path))
                        .ok_or(Unsupported)?,
                );
            }
            // For a strict schema, the library has shown that no value follows two choices of a `oneOf`.
            unions.extend(["anyOf", "oneOf"].iter().filter_map(|&key| schema[key].as_array()));
        }
        self.depth += 1;
        self.spend(1)?;
        let mut ways = Vec::new();
        match unions.pop() {
            Some(union) => {
                for choice in union {
                    ways.extend(self.choices(parts.clone(), vec![choice], unions.clone())?);
                }
            }
            None => ways = self.each_type(&parts)?,
        }
        self.depth -= 1;
        Ok((!ways.is_empty()).then(|| ways.join(" | ")))
    }

    fn each_type(&mut self, parts: &[&'a Value]) -> Result<Vec<String>, Unsupported> {
        self.spend(parts.iter().map(|part| list(&part["type"]).len()).sum())?;
        let mut types =
            Vec::from_iter(TYPES.into_iter().filter(|name| parts.iter().all(|part| allows(part, name))));
        if types.is_empty() {
            return Ok(Vec::new());
        }
        if !has_any(parts, &STRUCTURE) || has_any(parts, &["const", "enum", "patternProperties"]) {
            return Ok(vec![self.by_library(parts, &types)?]);
        }
        let mut ways = Vec::new();
        for name in types.extract_if(.., |name| ["object", "array"].contains(name)) {
            ways.extend(if name == "object" { self.object(parts)? } else { self.array(parts)? });
        }
        if !types.is_empty() {
            ways.push(self.by_library(parts, &types)?);
        }
        Ok(ways)
    }

    fn object(&mut self, parts: &[&'a Value]) -> Lark {
        self.spend(parts.iter().map(|part| list(&part["required"]).len()).sum())?;
        let required = parts.iter().flat_map(|part| list(&part["required"])).filter_map(Value::as_str);
        let required: IndexSet<&str> = required.collect();
        let listed =
            parts.iter().filter_map(|part| part["properties"].as_object()).flat_map(|all| all.keys());
        let keys: IndexSet<&str> = listed.map(String::as_str).chain(required.iter().copied()).collect();
        let (fewest, most) = bounds(parts, "minProperties", "maxProperties");
        let other = self.value(parts.iter().filter_map(|part| part.get("additionalProperties")).collect())?;
        if fewest.or(most).is_some() && (other.is_some() || keys.len() > MOST_TRACKED) {
            return self.by_library(parts, &["object"]).map(Some);
        }

        let mut members =
            Members { separator: "COMMA", keeps_order: self.keeps_order, fewest, most, ..Members::default() };
        let quoted = Vec::from_iter(keys.iter().map(|key| json!(key).to_string()));
        for (key, quoted) in keys.iter().zip(&quoted) {
            self.spend(parts.len() * quoted.len())?;
            let schema = |part: &&'a Value| part["properties"].get(key).or(part.get("additionalProperties"));
            match self.value(parts.iter().filter_map(schema).collect())? {
                Some(value) => {
                    members.add(format!("{} COLON {value}", literal(quoted)), required.contains(key))
                }
                None if required.contains(key) => return Ok(None),
                None => {}
            }
        }
        let name = self.new_name();
        if let Some(value) = other {
            let terminal = name.to_uppercase();
            let but_listed =
                if quoted.is_empty() { String::new() } else { format!(" & ~{}", any_of(&quoted)) };
            self.write(&format!("{terminal}: {KEY}{but_listed}\n"))?;
            members.other = Some(format!("{terminal} COLON {value}"));
        }
        self.write(&members.define(&name))?;
        Ok(Some(format!("\"{{\" {name} \"}}\"")))
    }

    fn array(&mut self, parts: &[&'a Value]) -> Lark {
        // Older drafts have other names for a tuple's items, and for those that follow them.
        let layouts = Vec::from_iter(parts.iter().map(|&part| match part["items"].as_array() {
            Some(first) => (&first[..], part.get("additionalItems")),
            None => (list(&part["prefixItems"]), part.get("items")),
        }));
        let (fewest, most) = bounds(parts, "minItems", "maxItems");
        let fewest = fewest.unwrap_or(0);
        // The item at this place stands for all further ones.
        let rest = layouts.iter().map(|(first, _)| first.len() as u64).fold(1, u64::max);
        let mut items = Vec::new();
        for place in (0..=rest).take_while(|&place| most.is_none_or(|most| place < most)) {
            self.spend(parts.len())?;
            let schemas = layouts.iter().filter_map(|&(first, rest)| first.get(place as usize).or(rest));
            items.push(match self.value(schemas.collect())? {
                None if place < fewest => return Ok(None),
                None => break,
                Some(item) if place == 0 => item,
                Some(item) if place < rest => format!("COMMA {item}"),
                Some(item) => {
                    let most = most.map(|most| (most - rest).to_string()).unwrap_or_default();
                    format!("(COMMA {item}){{{},{most}}}", fewest.saturating_sub(rest).max(1))
                }
            });
        }
        let mut tail = String::new();
        for (place, item) in items.iter().enumerate().rev() {
            tail = self.named(format!("{item} {tail}"))? + if (place as u64) < fewest { "" } else { "?" };
        }
        Ok(most.is_none_or(|most| fewest <= most).then(|| format!("\"[\" {tail} \"]\"")))
    }

    /// The name of the library's rule for a value of one of these `types`.
    fn by_library(&mut self, parts: &[&'a Value], types: &[&str]) -> Result<String, Unsupported> {
        let has_structure =
            has_any(parts, &STRUCTURE) && (types.contains(&"object") || types.contains(&"array"));
        let dropped = [
            &COMBINERS[..],
            &DEFINITIONS,
            &PROSE,
            &["$schema"],
            if has_structure { &[] } else { &STRUCTURE },
        ]
        .concat();
        let bare = parts.iter().filter_map(|part| part.as_object()).map(|part| {
            let kept = part.iter().filter(|(key, _)| !dropped.contains(&key.as_str()));
            Value::from_iter(kept.map(|(key, value)| (key, value.clone())))
        });
        let mut schema = json!({"allOf": Value::from_iter(bare.chain([json!({"type": types})]))});
        if has_structure {
            for (key, definitions) in
                DEFINITIONS.into_iter().filter_map(|key| Some((key, self.root.get(key)?)))
            {
                schema[key] = definitions.clone();
            }
            // Any other reference would point elsewhere from this new root.
            let mut targets = Vec::new();
            references(&schema, &mut targets);
            if !targets.iter().all(|target| is_definition(target)) {
                return Err(Unsupported);
            }
        }
        self.named(library_json(schema, self.is_strict))
    }

    fn named(&mut self, body: String) -> Result<String, Unsupported> {
        self.spend(body.len())?;
        if let Some(name) = self.by_body.get(&body) {
            return Ok(name.clone());
        }
        let name = self.new_name();
        self.rules += &format!("{name}: {body}\n");
        self.by_body.insert(body, name.clone());
        Ok(name)
    }

    fn new_name(&mut self) -> String {
        self.count += 1;
        format!("json_{}", self.count)
    }

    fn write(&mut self, rules: &str) -> Result<(), Unsupported> {
        self.rules += rules;
        self.spend(rules.len())
    }

    fn spend(&mut self, work: usize) -> Result<(), Unsupported> {
        self.work += work;
        if self.work > MOST_WORK || self.depth > DEEPEST { Err(Unsupported) } else { Ok(()) }
    }
}

/// Collects what each `$ref` in `json` points to.
pub fn references(json: &Value, targets: &mut Vec<String>) {
    targets.extend(json["$ref"].as_str().map(Into::into));
    match json {
        Value::Object(fields) => fields.values().for_each(|field| references(field, targets)),
        Value::Array(items) => items.iter().for_each(|item| references(item, targets)),
        _ => {}
    }
}

pub fn is_definition(target: &str) -> bool {
    DEFINITIONS.iter().any(|key| target.starts_with(&format!("#/{key}/")))
}

fn allows(schema: &Value, name: &str) -> bool {
    let covers = |listed: &Value| listed == name || listed == "number" && name == "integer";
    let listed = &schema["type"];
    schema != false && (listed.is_null() || covers(listed) || list(listed).iter().any(covers))
}

fn has_any(parts: &[&Value], keywords: &[&str]) -> bool {
    parts.iter().any(|part| keywords.iter().any(|&key| part.get(key).is_some()))
}

fn bounds(parts: &[&Value], lower: &str, upper: &str) -> (Option<u64>, Option<u64>) {
    let all = |key| Vec::from_iter(parts.iter().filter_map(|part| part.get::<&str>(key)?.as_u64()));
    (all(lower).into_iter().max(), all(upper).into_iter().min())
}

fn list(json: &Value) -> &[Value] {
    json.as_array().map_or(&[], Vec::as_slice)
}
