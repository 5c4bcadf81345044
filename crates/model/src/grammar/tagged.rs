//! The rules for a call's arguments, where each is written in tags and a string has no quotes.

use super::any_order::Members;
use super::lark::{any_of, literal};
use super::objects::{DEFINITIONS, is_definition, references};
use crate::chat::ArgumentTags;
use crate::chat::parameter::{Parameter, ValueKind, keywords, listed_values, types};
use serde_json::{Value, json};
use std::collections::HashSet;

/// Each parameter that refers to definitions is compiled with its own copy of them, so this bounds that work.
const MOST_COPIES: usize = 16;

/// How much of a schema to enforce.
#[derive(Clone, Copy, PartialEq)]
pub enum Rigour {
    /// All, or else refuse it.
    Strict,
    /// What can be enforced.
    Lax,
    /// The names of the parameters, and which are strings.
    Names,
}

/// Writes the rules for one tool.
pub struct TaggedRules<'a> {
    pub tags: &'a ArgumentTags,
    pub schema: &'a Value,
    pub rigour: Rigour,
    /// Gives the body of a rule for JSON that follows a schema.
    pub json_rule: &'a dyn Fn(&Value) -> Result<String, String>,
}

impl TaggedRules<'_> {
    /// Defines the rule `name`, and others that begin with it. They need the terminal `TEXT`.
    pub fn define(&self, name: &str) -> Result<String, String> {
        let root = ["type", "properties", "required", "additionalProperties", DEFINITIONS[0], DEFINITIONS[1]];
        self.refuse_others(self.schema, &root)?;
        let properties = &self.schema["properties"];
        let required = self.schema["required"].as_array().into_iter().flatten();
        let required: HashSet<&str> = required.filter_map(Value::as_str).collect();
        if required.iter().any(|key| properties.get(key).is_none()) {
            self.refuse("a required argument that is not among `properties`")?;
        }
        if properties.is_null() && self.schema["additionalProperties"] != false {
            return self.any_arguments(name);
        }
        let (mut members, mut rules, mut copies) = (Members::default(), String::new(), 0);
        for (index, key) in properties.as_object().into_iter().flat_map(|fields| fields.keys()).enumerate() {
            let parameter = Parameter::named(key, self.schema).expect("it is listed");
            let rule = format!("{name}_{index}");
            if parameter.schema == false || !self.is_whole_key(key) {
                self.refuse(&format!("the argument `{key}`"))?;
                continue;
            }
            let value = match parameter.kind() {
                ValueKind::Json => self.json_value(&rule, parameter.schema, &mut copies)?,
                ValueKind::Any => self.any_value(&rule),
                ValueKind::Text | ValueKind::TextOrNull => self.text_value(&rule, &parameter.choices)?,
            };
            let open = literal(&format!("{}{key}", self.tags.open));
            members.add(format!("{open} {rule}"), required.contains(key.as_str()));
            rules += &value;
        }
        Ok(members.define(name) + &rules)
    }

    /// For a schema that lists no parameters.
    fn any_arguments(&self, name: &str) -> Result<String, String> {
        if self.schema["additionalProperties"].is_object() {
            self.refuse("`additionalProperties`")?;
        }
        let (open, value) = (literal(&self.tags.open), format!("{name}_value"));
        Ok(format!("{name}: ({open} /[A-Za-z0-9_.-]{{1,64}}/ {value})*\n{}", self.any_value(&value)))
    }

    fn any_value(&self, name: &str) -> String {
        let ArgumentTags { before_string, before_json, .. } = self.tags;
        let before = any_of(&[before_string, before_json]);
        self.unquoted(name, &format!("{before} TEXT {}", literal(self.tags.close.trim())))
    }

    fn json_value(&self, name: &str, schema: &Value, copies: &mut usize) -> Result<String, String> {
        let (mut schema, mut targets) = (schema.clone(), Vec::new());
        references(&schema, &mut targets);
        if !targets.is_empty() {
            *copies += 1;
            DEFINITIONS.iter().for_each(|&key| references(&self.schema[key], &mut targets));
            if *copies > MOST_COPIES || !targets.iter().all(|target| is_definition(target)) {
                self.refuse("these uses of `$ref`")?;
                schema = json!({});
            } else {
                for (key, definitions) in
                    DEFINITIONS.into_iter().filter_map(|key| Some((key, self.schema.get(key)?)))
                {
                    schema[key] = definitions.clone();
                }
            }
        }
        let json = (self.json_rule)(&if self.rigour == Rigour::Names { json!({}) } else { schema })?;
        let (before, close) = (literal(&self.tags.before_json), literal(&self.tags.close));
        Ok(format!("{name}: {before} {name}_json {close}\n{name}_json: {json}\n"))
    }

    fn text_value(&self, name: &str, choices: &[&Value]) -> Result<String, String> {
        let ArgumentTags { before_string, before_json, close, .. } = self.tags;
        let mut ways = Vec::new();
        for choice in choices {
            let types = types(choice);
            if types.contains(&"string") {
                ways.push(format!("{} {}", literal(before_string), self.string(choice)?));
            }
            if types.contains(&"null") {
                ways.push(literal(&format!("{before_json}null{}", close.trim_end())));
            }
        }
        Ok(self.unquoted(name, &ways.join(" | ")))
    }

    /// A terminal for a string that follows `schema`, up to the end of its closing tag.
    fn string(&self, schema: &Value) -> Result<String, String> {
        let (tag, end) = (self.tags.close.trim(), literal(self.tags.close.trim_end()));
        let any = format!("TEXT {}", literal(tag));
        if self.rigour == Rigour::Names {
            return Ok(any);
        }
        if let Some(values) = listed_values(schema) {
            self.refuse_others(
                schema,
                &["type", if schema.get("const").is_some() { "const" } else { "enum" }],
            )?;
            let texts: Vec<_> =
                values.iter().filter_map(Value::as_str).filter(|text| !text.contains(tag)).collect();
            let ended: Vec<_> =
                texts.iter().map(|text| [text, self.tags.close.trim_end()].concat()).collect();
            return if ended.is_empty() {
                Err("no string that it lists can be written".into())
            } else {
                Ok(any_of(&ended))
            };
        }
        self.refuse_others(schema, &["type", "minLength", "maxLength"])?;
        Ok(match ["minLength", "maxLength"].map(|key| schema[key].as_u64()) {
            [None, None] => any,
            [least, most] => {
                let (least, most) =
                    (least.unwrap_or(0), most.map(|most| most.to_string()).unwrap_or_default());
                format!("(/(?s:.{{{least},{most}}})/ & ~({any} TEXT)) {end}")
            }
        })
    }

    /// Defines `name` as `terminal`, which ends at the first closing tag, and the blank space after that.
    fn unquoted(&self, name: &str, terminal: &str) -> String {
        let space = literal(&self.tags.close[self.tags.close.trim_end().len()..]);
        format!("{name}: {name}_text {space}\n{name}_text[lazy]: {terminal}\n")
    }

    /// Whether a reader would take all of `key` for the key.
    fn is_whole_key(&self, key: &str) -> bool {
        [&self.tags.before_string, &self.tags.before_json]
            .iter()
            .all(|end| format!("{key}{end}").find(*end) == Some(key.len()))
    }

    fn refuse_others(&self, schema: &Value, enforced: &[&str]) -> Result<(), String> {
        keywords(schema)
            .find(|key| !enforced.contains(key))
            .map_or(Ok(()), |key| self.refuse(&format!("`{key}`")))
    }

    fn refuse(&self, what: &str) -> Result<(), String> {
        match self.rigour {
            Rigour::Strict => {
                Err(format!("{what} cannot be enforced, since this model writes arguments in tags"))
            }
            Rigour::Lax | Rigour::Names => Ok(()),
        }
    }
}
