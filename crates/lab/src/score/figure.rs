//! Numbers that may be infinite, and percentiles of them.

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// A score. It is written to three decimals, and infinity as `"inf"`.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub struct Figure(pub f64);

impl Serialize for Figure {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if self.0.is_finite() {
            serializer.serialize_f64((self.0 * 1e3).round() / 1e3)
        } else {
            serializer.serialize_str("inf")
        }
    }
}

impl<'de> Deserialize<'de> for Figure {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Figure, D::Error> {
        let value = serde_json::Value::deserialize(deserializer)?;
        let number = value.as_f64().or((value == "inf").then_some(f64::INFINITY));
        number.map(Figure).ok_or_else(|| D::Error::custom(format!("{value} is neither a number nor \"inf\"")))
    }
}

/// Values in rising order.
pub(crate) struct Ranked(Vec<f64>);

impl Ranked {
    /// By nearest rank. Of no values it is infinite: serving nobody must not score well.
    pub fn percentile(&self, percent: usize) -> Figure {
        let rank = (percent * self.0.len()).div_ceil(100).max(1);
        Figure(self.0.get(rank - 1).copied().unwrap_or(f64::INFINITY))
    }
}

impl FromIterator<f64> for Ranked {
    fn from_iter<I: IntoIterator<Item = f64>>(values: I) -> Ranked {
        let mut values: Vec<f64> = values.into_iter().collect();
        values.sort_unstable_by(f64::total_cmp);
        Ranked(values)
    }
}
