//! Refuses the JSON schemas that the grammar compiler would accept and then mishandle. They come from strangers.

use serde_json::Value;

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
    Tally { objects: 0, remainders: 1 }.visit(schema, false)
}

struct Tally {
    objects: usize,
    remainders: u64,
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
        self.remainders = common.ok_or_else(|| format!("`multipleOf` {step} is too costly to check"))?;
        Ok(())
    }
}
