//! Refuses the JSON schemas that the grammar compiler would accept and then mishandle. They come from strangers.

use crate::Decimal;
use crate::chat::{Json, take_written};
use serde_json::Value;
use std::collections::BTreeSet;

/// The compiler follows each `$ref` by recursion, so the size of a schema bounds its stack. OpenAI allows 5,000
/// properties.
const MOST_OBJECTS: usize = 5000;
/// The compiler holds these keywords' numbers as 64-bit floats. Where those round, it would allow wrong answers.
const NUMERIC_KEYWORDS: [&str; 7] =
    ["minimum", "maximum", "exclusiveMinimum", "exclusiveMaximum", "multipleOf", "const", "enum"];
const EXACT_BELOW: f64 = (1u64 << 53) as f64;
/// `multipleOf` becomes an automaton with a state for each remainder, and several combine into their least common
/// multiple. This many states take about 0.1 s.
const MOST_REMAINDERS: u64 = 10_000;
/// A finer `multipleOf` overflows the automaton's arithmetic.
const MOST_STEP_DIGITS: usize = 8;

pub fn check(schema: &Value) -> Result<(), String> {
    Tally { objects: 0, remainders: 1, steps: BTreeSet::new() }.visit(schema, false)
}

/// Takes the schema's own text out of it, if it has kept that. It is refused if a number that binds has been rounded.
pub fn check_written(schema: &mut Value) -> Result<(), String> {
    fn visit(json: &Json, constrains: bool) -> Result<(), String> {
        match json {
            Json::Verbatim(raw) if constrains && is_rounded(raw.get()) => {
                Err(format!("{:.50} has too many digits for a 64-bit float", raw.get()))
            }
            Json::List(items) => items.iter().try_for_each(|item| visit(item, constrains)),
            Json::Object(fields) => fields
                .iter()
                .try_for_each(|(key, it)| visit(it, constrains || NUMERIC_KEYWORDS.contains(&key.as_str()))),
            _ => Ok(()),
        }
    }
    visit(&Json::Object(schema.as_object_mut().map(take_written).unwrap_or_default()), false)
}

/// Some libraries write each float with 17 digits, and so `0.10000000000000001` for 0.1.
fn is_rounded(number: &str) -> bool {
    let float = number.parse::<f64>().ok().filter(|float| float.is_finite());
    float.is_none_or(|float| Decimal::parse(&format!("{float:.16e}")) != Decimal::parse(number))
}

struct Tally {
    objects: usize,
    remainders: u64,
    /// Each `multipleOf` as its digits, and how many of them follow the point.
    steps: BTreeSet<(u64, u32)>,
}

impl Tally {
    /// `constrains` says that `json` lies under one of the numeric keywords.
    fn visit(&mut self, json: &Value, constrains: bool) -> Result<(), String> {
        match json {
            Value::Number(number) if constrains && number.as_f64().is_none_or(|n| n.abs() >= EXACT_BELOW) => {
                Err(format!("{number} is beyond ±2^53"))
            }
            Value::Array(items) => items.iter().try_for_each(|item| self.visit(item, constrains)),
            Value::Object(fields) => {
                self.objects += 1;
                if self.objects > MOST_OBJECTS {
                    return Err(format!("it has more than {MOST_OBJECTS} parts"));
                }
                json["multipleOf"].as_f64().map_or(Ok(()), |step| self.add_step(step))?;
                if counts_unnamed_keys(json) {
                    return Err(
                        "`minProperties` could be met by repeating a key; name them in `required`".into()
                    );
                }
                let is_numeric = |key: &str| constrains || NUMERIC_KEYWORDS.contains(&key);
                fields.iter().try_for_each(|(key, value)| self.visit(value, is_numeric(key)))
            }
            _ => Ok(()),
        }
    }

    fn add_step(&mut self, step: f64) -> Result<(), String> {
        let digits: String = step.to_string().chars().filter(char::is_ascii_digit).collect();
        let modulus =
            digits.parse::<u64>().ok().filter(|&modulus| modulus > 0 && digits.len() <= MOST_STEP_DIGITS);
        let mut multiples =
            modulus.into_iter().flat_map(|modulus| (modulus..=MOST_REMAINDERS).step_by(modulus as usize));
        let common = multiples.find(|multiple| multiple.is_multiple_of(self.remainders));
        let (modulus, common) =
            modulus.zip(common).ok_or_else(|| format!("`multipleOf` {step} is too costly to check"))?;
        let decimals = step.to_string().split_once('.').map_or(0, |(_, decimals)| decimals.len() as u32);
        // To combine two steps, the compiler brings them to one scale and multiplies them in 32 bits.
        let overflows = |&(other, scale): &(u64, u32)| {
            (other, scale) != (modulus, decimals)
                && modulus * other * 10u64.pow(decimals.abs_diff(scale)) > u32::MAX.into()
        };
        if self.steps.iter().any(overflows) {
            return Err(format!("`multipleOf` {step} is too far in scale from another"));
        }
        self.remainders = common;
        self.steps.insert((modulus, decimals));
        Ok(())
    }
}

/// Whether an object needs two or more keys that the schema does not name. No grammar can keep those distinct.
fn counts_unnamed_keys(schema: &Value) -> bool {
    let required = schema["required"].as_array().into_iter().flatten().filter_map(Value::as_str);
    let named = required.collect::<BTreeSet<_>>().len() as u64;
    schema["minProperties"].as_u64().is_some_and(|least| least > named + 1)
}
