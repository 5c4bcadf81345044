//! Interventions as users write them, for the gateway and for `relay reference` alike.

use serde::Deserialize;

use super::{Intervention, Interventions, Positions, bad};
use crate::{InputError, ModelInfo};

/// One item of a request's `interventions`, such as `{"block": 5, "add": [0.5, …], "from": 3}`.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct InterventionJson {
    block: u16,
    add: Option<Vectors>,
    replace: Option<Vectors>,
    positions: Option<Vec<u32>>,
    from: Option<u32>,
}

/// Numbers are read in 64 bits, so that every parser rounds them to the same 32.
#[derive(Clone, Debug, Deserialize)]
#[serde(untagged, expecting = "give a vector of numbers, or a list with one vector for each of `positions`")]
enum Vectors {
    One(Vec<f64>),
    Each(Vec<Vec<f64>>),
}

impl Interventions {
    /// Those that a user has written for a session in which at most `length` positions pass the blocks.
    pub fn read(items: Vec<InterventionJson>, model: &ModelInfo, length: u32) -> Result<Self, InputError> {
        let lists = items.into_iter().map(InterventionJson::expand).collect::<Result<Vec<_>, _>>();
        let all = Interventions::from(Vec::from_iter(lists.map_err(bad)?.into_iter().flatten()));
        all.check(model)?;
        match all.iter().flat_map(|it| it.positions.listed()).find(|&&position| position >= length) {
            Some(position) => Err(bad(format!("position {position} is never reached; use 0..{length}"))),
            None => Ok(all),
        }
    }
}

impl InterventionJson {
    fn expand(self) -> Result<Vec<Intervention>, String> {
        let (vectors, replaces) = match (self.add, self.replace) {
            (Some(vectors), None) => (vectors, false),
            (None, Some(vectors)) => (vectors, true),
            _ => return Err("give either `add` or `replace`".into()),
        };
        let change = |positions, vector: Vec<f64>| Intervention {
            block: self.block,
            positions,
            replaces,
            vector: vector.into_iter().map(|value| value as f32).collect(),
        };
        match (vectors, self.positions) {
            (_, Some(_)) if self.from.is_some() => Err("give `positions` or `from`, not both".into()),
            (_, Some(listed)) if listed.is_empty() => {
                Err("`positions` is empty; leave it out to mean all".into())
            }
            (Vectors::One(vector), None) => Ok(vec![change(Positions::From(self.from.unwrap_or(0)), vector)]),
            (Vectors::One(vector), Some(mut listed)) => {
                listed.sort_unstable();
                Ok(vec![change(Positions::At(listed), vector)])
            }
            (Vectors::Each(vectors), Some(listed)) if vectors.len() == listed.len() => Ok(listed
                .into_iter()
                .zip(vectors)
                .map(|(at, it)| change(Positions::At(vec![at]), it))
                .collect()),
            (Vectors::Each(vectors), _) => Err(format!("{} vectors need as many `positions`", vectors.len())),
        }
    }
}
