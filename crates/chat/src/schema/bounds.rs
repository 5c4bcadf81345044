//! What a schema asks of a number.

use super::Choice;
use crate::Decimal;
use serde_json::Value;

#[derive(PartialEq, Eq, Hash)]
pub struct Bounds {
    pub lower: Option<Bound>,
    pub upper: Option<Bound>,
    /// The number is a multiple of each.
    pub steps: Vec<Decimal>,
}

#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Bound {
    pub limit: Decimal,
    pub is_exclusive: bool,
}

impl Bounds {
    pub fn of(choice: &Choice<'_>) -> Bounds {
        let all = |inclusive: &'static str, exclusive: &'static str| {
            // Draft 4 makes a bound exclusive by a flag beside it.
            let both = choice.0.iter().flat_map(move |part| {
                [(&part[inclusive], part[exclusive] == true), (&part[exclusive], true)]
            });
            both.filter_map(|(limit, is_exclusive)| {
                Some(Bound { limit: limit.as_number()?.into(), is_exclusive })
            })
        };
        let steps = choice.all("multipleOf").filter_map(Value::as_number).map(Decimal::from);
        let one = (!choice.types().contains(&"number")).then(|| Decimal::parse("1"));
        Bounds {
            lower: all("minimum", "exclusiveMinimum").max_by_key(|it| (it.limit.clone(), it.is_exclusive)),
            upper: all("maximum", "exclusiveMaximum").min_by_key(|it| (it.limit.clone(), !it.is_exclusive)),
            steps: steps.filter(|step| step.sign > 0).chain(one).collect(),
        }
    }

    pub fn allow(&self, number: &Decimal) -> bool {
        let is_on = |bound: &Bound| *number == bound.limit && !bound.is_exclusive;
        self.lower.iter().all(|lower| *number > lower.limit || is_on(lower))
            && self.upper.iter().all(|upper| *number < upper.limit || is_on(upper))
            && self.steps.iter().all(|step| number.is_multiple_of(step))
    }
}
