//! A tool's parameters, for models that write each argument in tags. A string has no quotes there, so only the schema
//! can tell the number 7 from the text "7".

use crate::schema::{Choice, Schema, TooLarge};
use indexmap::IndexSet;
use serde_json::{Value, json};

/// Keywords by which a schema may speak of other keys than its `properties`.
const ALLOW_MORE_KEYS: &str = "additionalProperties patternProperties unevaluatedProperties propertyNames allOf anyOf oneOf \
                               $ref $dynamicRef then else dependentSchemas dependentRequired dependencies";

/// The schema of all of a tool's arguments.
#[derive(Clone, Copy)]
pub(crate) struct Parameters<'a>(pub &'a Value);

/// How a parameter's value is written.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum ValueKind {
    /// A string, as it is.
    Text,
    /// Anything but a string.
    Json,
    Either,
}

impl<'a> Parameters<'a> {
    /// What is known before the value has come.
    pub fn kind(self, key: &str) -> ValueKind {
        match self.types(key).unwrap_or_default()[..] {
            ["string"] => ValueKind::Text,
            ref types if types.is_empty() || types.contains(&"string") => ValueKind::Either,
            // Under an outline, nothing binds the other keys.
            _ if !self.keys().contains(key) => ValueKind::Either,
            _ => ValueKind::Json,
        }
    }

    /// What a whole `text` is, if it also spells `json`. That wins where both follow the schema. It is `Either` if the other arguments decide.
    pub fn kind_of(self, key: &str, text: &str, json: &Value) -> ValueKind {
        let mut schema = Schema::new(self.0);
        let mut judge = || {
            let (mut is_json, mut is_text) = (false, false);
            for choice in schema.choices(&[self.0])? {
                let schemas = schema.of_key(&choice, key)?;
                let mut ways = Vec::from_iter(
                    conditional(&choice, key).into_iter().filter(|_| schemas.is_empty()).map(|it| vec![it]),
                );
                if ways.is_empty() {
                    ways.push(schemas);
                }
                for schemas in ways {
                    match schema.follows(json, &schemas)? {
                        true => is_json = true,
                        false => is_text |= schema.follows(&text.into(), &schemas)?,
                    }
                }
            }
            Ok::<_, TooLarge>((is_json, is_text))
        };
        match judge() {
            Ok((true, true)) => ValueKind::Either,
            Ok((false, true)) => ValueKind::Text,
            _ => ValueKind::Json,
        }
    }

    /// The same where no `Value` holds the JSON that `text` spells. Such a number would reach the caller as infinity, so a string wins.
    pub fn kind_of_unheld(self, key: &str, text: &str) -> ValueKind {
        let types = self.types(key).unwrap_or_default();
        let may_be = |(bracket, name)| text.trim_start().starts_with(bracket) && types.contains(&name);
        let is_text = types.contains(&"string")
            && ![('[', "array"), ('{', "object")].into_iter().any(may_be)
            && self.may_be_text(key, text);
        if is_text { ValueKind::Text } else { ValueKind::Json }
    }

    /// Whether a grammar may have taken `text` for a bare string. Beside some strings, it so takes all that is in brackets.
    pub fn may_be_text(self, key: &str, text: &str) -> bool {
        let mut schema = Schema::new(self.0);
        let choices = schema.choices(&[self.0]).unwrap_or_default();
        let mut allows = |choice| schema.of_key(choice, key).and_then(|it| schema.follows(&text.into(), &it));
        text.ends_with([']', '}'])
            || choices.is_empty()
            || choices.iter().any(|choice| allows(choice).unwrap_or(true))
    }

    /// The schema that binds. A function takes no arguments but those that it lists, though its schema seldom says so.
    pub fn closed(self) -> Value {
        let Parameters(parameters) = self;
        let mut schema = parameters.clone();
        schema["type"] = "object".into();
        let mut required = parameters["required"].as_array().into_iter().flatten().filter_map(Value::as_str);
        if let Some(listed) = parameters["properties"].as_object()
            && ALLOW_MORE_KEYS.split(' ').all(|keyword| parameters.get(keyword).is_none_or(|it| it == false))
            && required.all(|key| listed.contains_key(key))
        {
            schema["additionalProperties"] = false.into();
        }
        schema
    }

    pub fn allow(self, arguments: &Value) -> bool {
        let schema = &self.closed();
        Schema::new(schema).follows(arguments, &[schema]).unwrap_or(false)
    }

    /// A schema with only the names and the types, which is all that a reader relies on.
    pub fn outline(self) -> Value {
        let typed = |key| {
            let types = self.types(key).unwrap_or_default();
            (key, if types.is_empty() { json!({}) } else { json!({"type": types}) })
        };
        json!({"type": "object", "properties": Value::from_iter(self.keys().into_iter().map(typed))})
    }

    fn keys(self) -> IndexSet<&'a str> {
        Schema::new(self.0).choices(&[self.0]).unwrap_or_default().iter().flat_map(Choice::keys).collect()
    }

    fn types(self, key: &str) -> Result<Vec<&'static str>, TooLarge> {
        let (mut schema, mut types) = (Schema::new(self.0), IndexSet::new());
        for choice in schema.choices(&[self.0])? {
            let schemas = schema.of_key(&choice, key)?;
            types.extend(schema.choices(&schemas)?.iter().flat_map(Choice::types));
        }
        Ok(types.into_iter().collect())
    }
}

/// What may bind the value of `key` under keywords that no grammar enforces.
fn conditional<'a>(choice: &Choice<'a>, key: &str) -> Vec<&'a Value> {
    let dependents =
        choice.all("dependentSchemas").chain(choice.all("dependencies")).filter_map(Value::as_object);
    let branches = choice.all("then").chain(choice.all("else")).chain(dependents.flat_map(|it| it.values()));
    let named = Vec::from_iter(branches.filter_map(|branch| branch["properties"].get(key)));
    if named.is_empty() { choice.all("unevaluatedProperties").collect() } else { named }
}
