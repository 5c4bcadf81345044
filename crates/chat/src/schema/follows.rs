//! Tells which of two readings of an argument its schema means. Unlike a validator, it has a budget and needs no sandbox.

use super::{Bounds, Choice, Schema, TooLarge, formats, type_of};
use crate::Decimal;
use serde_json::Value;

impl<'a> Schema<'a> {
    /// Whether `value` follows all `schemas`.
    pub fn follows(&mut self, value: &Value, schemas: &[&'a Value]) -> Result<bool, TooLarge> {
        for choice in self.choices(schemas)? {
            if choice.types().contains(&type_of(value))
                && choice.lists().all(|listed| listed.iter().any(|it| is_same(it, value)))
                && self.is_within(value, &choice)?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn is_within(&mut self, value: &Value, choice: &Choice<'a>) -> Result<bool, TooLarge> {
        let has_count = |count: usize, lower, upper| {
            let (fewest, most) = choice.counts(lower, upper);
            (fewest..=most.unwrap_or(u64::MAX)).contains(&(count as u64))
        };
        let mut holds = true;
        match value {
            Value::Null | Value::Bool(_) => {}
            Value::Number(number) => holds = Bounds::of(choice).allow(&number.into()),
            Value::String(text) => {
                self.spend(text.len())?;
                holds = has_count(text.chars().count(), "minLength", "maxLength");
                holds &= choice.all("format").filter_map(Value::as_str).all(|it| formats::allows(it, text));
                for pattern in choice.all("pattern").filter_map(Value::as_str) {
                    holds = holds && self.matches(pattern, text)? != Some(false);
                }
            }
            Value::Array(items) => {
                holds = has_count(items.len(), "minItems", "maxItems");
                for (place, item) in items.iter().enumerate() {
                    self.spend(choice.0.len())?;
                    holds = holds && self.follows(item, &choice.of_item(place))?;
                }
            }
            Value::Object(members) => {
                holds = has_count(members.len(), "minProperties", "maxProperties")
                    && choice.required().iter().all(|&key| members.contains_key(key));
                for (key, member) in members {
                    let schemas = self.of_key(choice, key)?;
                    holds = holds && self.follows(member, &schemas)?;
                }
            }
        }
        Ok(holds)
    }
}

fn is_same(one: &Value, other: &Value) -> bool {
    match (one, other) {
        (Value::Number(one), Value::Number(other)) => Decimal::from(one) == Decimal::from(other),
        (Value::Array(one), Value::Array(other)) => {
            one.len() == other.len() && one.iter().zip(other).all(|(one, other)| is_same(one, other))
        }
        (Value::Object(one), Value::Object(other)) => {
            one.len() == other.len()
                && one.iter().all(|(key, one)| other.get(key).is_some_and(|other| is_same(one, other)))
        }
        _ => one == other,
    }
}
