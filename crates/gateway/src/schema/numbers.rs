//! Lets the validator judge numbers exactly. It reads them as 64-bit floats, and a grammar allows any length.
//!
//! Each number that it would round is replaced by a stand-in, which is an integer if the number is one, and equals no
//! other. The keywords that compare or divide are ours, and look up what a stand-in stands for.

use std::collections::HashMap;
use std::sync::Arc;

use jsonschema::{Keyword, ValidationError, ValidationOptions};
use relay_chat::Decimal;
use serde_json::{Map, Value};

/// Stand-ins are the floats just above these. An answer's own numbers of such sizes are replaced too.
const INTEGERS: f64 = 1e300;
const FRACTIONS: f64 = 1e-300;
const KEYWORDS: [&str; 5] = ["minimum", "maximum", "exclusiveMinimum", "exclusiveMaximum", "multipleOf"];

/// The numbers as they were written, by the bits of their stand-ins.
#[derive(Clone)]
pub struct StandIns(Arc<HashMap<u64, String>>);

impl StandIns {
    /// With `json`, in which they have taken their places.
    pub fn put_into(json: &str) -> (StandIns, String) {
        let (mut by_number, mut written, mut replaced) = (HashMap::new(), HashMap::new(), String::new());
        for (is_number, text) in Decimal::pieces(json) {
            let is_ordinary = |float: f64| float == 0.0 || (2.0 * FRACTIONS..INTEGERS).contains(&float.abs());
            if !is_number || Decimal::held_exactly(text).and_then(|it| it.as_f64()).is_some_and(is_ordinary) {
                replaced += text;
                continue;
            }
            let number = Decimal::parse(text);
            let next =
                (if number.is_integer() { INTEGERS } else { FRACTIONS }).to_bits() + by_number.len() as u64;
            let bits = *by_number.entry(number).or_insert(next);
            written.insert(bits, text.to_owned());
            replaced += &Value::from(f64::from_bits(bits)).to_string();
        }
        (StandIns(Arc::new(written)), replaced)
    }

    /// A message about `instance`, with its number in place of a stand-in.
    pub fn explain(&self, message: String, instance: &Value) -> String {
        match self.written(instance) {
            Some(text) => message.replace(&instance.to_string(), text),
            None => message,
        }
    }

    pub fn options(&self) -> ValidationOptions<'static> {
        KEYWORDS.into_iter().fold(jsonschema::options(), |options, name| {
            let stand_ins = self.clone();
            options.with_keyword(name, move |schema, limit, _| {
                let limit = limit.as_number().map(Decimal::from);
                Ok(Box::new(Exact { name: meaning(name, schema), limit, stand_ins: stand_ins.clone() }))
            })
        })
    }

    fn written(&self, instance: &Value) -> Option<&str> {
        self.0.get(&instance.as_f64()?.to_bits()).map(String::as_str)
    }
}

/// Draft 4 makes a bound exclusive by a flag beside it.
fn meaning(keyword: &'static str, schema: &Map<String, Value>) -> &'static str {
    let flag = match keyword {
        "minimum" => "exclusiveMinimum",
        "maximum" => "exclusiveMaximum",
        _ => return keyword,
    };
    if schema.get(flag) == Some(&Value::Bool(true)) { flag } else { keyword }
}

struct Exact {
    name: &'static str,
    /// `None` for such a flag.
    limit: Option<Decimal>,
    stand_ins: StandIns,
}

impl<'i> Keyword<'i> for Exact {
    fn validate(&self, instance: &'i Value) -> Result<(), ValidationError<'i>> {
        let breach = || ValidationError::custom(format!("{instance} breaks its `{}`", self.name));
        self.is_valid(instance).then_some(()).ok_or_else(breach)
    }

    fn is_valid(&self, instance: &'i Value) -> bool {
        let (Some(number), Some(limit)) = (instance.as_number(), &self.limit) else { return true };
        let number = &self.stand_ins.written(instance).map_or_else(|| number.into(), Decimal::parse);
        match self.name {
            "minimum" => number >= limit,
            "maximum" => number <= limit,
            "exclusiveMinimum" => number > limit,
            "exclusiveMaximum" => number < limit,
            _ => number.is_multiple_of(limit),
        }
    }
}
