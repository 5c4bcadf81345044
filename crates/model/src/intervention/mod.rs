//! Steering and patching: changes that a session makes to the residual stream between two blocks.
//!
//! They are inputs of the session, as its tokens are. Whoever computes a block applies those that follow it, so a boundary's
//! rows do not depend on where a chain is cut.

mod json;

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

pub use self::json::InterventionJson;
use crate::{InputError, ModelInfo};

/// With these bounds, all that a peer must be told takes little more than half a frame.
const MOST_VALUES: usize = 1 << 17;
const MOST_VECTORS: usize = 1024;
const MOST_POSITIONS: usize = 16_384;
/// No real activation has all its magnitudes in this range.
const RESERVED_MAGNITUDES: Range<f32> = 2.125..2.625;

/// All of a session's changes, in the order in which they apply. Clones share them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "Vec<Intervention>", into = "Vec<Intervention>")]
pub struct Interventions(Option<Arc<Vec<Intervention>>>);

/// One change to a block's output.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Intervention {
    /// The block whose output it changes.
    pub block: u16,
    /// Where.
    pub positions: Positions,
    /// Whether `vector` takes the output's place. Otherwise it is added.
    pub replaces: bool,
    /// `[width]`. If the output has several residual streams, it applies to each.
    pub vector: Vec<f32>,
}

/// Some of a session's positions. The prompt's first token is at 0.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Positions {
    /// This one and all after it.
    From(u32),
    /// These, in rising order.
    At(Vec<u32>),
}

/// Whether a row with these floats is of the kind that peers challenge each other with. No session may have a block compute one.
pub fn is_reserved_row(row: &[f32]) -> bool {
    row.iter().all(|value| RESERVED_MAGNITUDES.contains(&value.abs()))
}

impl Interventions {
    /// Whether the model is left as it is.
    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    /// Each of them.
    pub fn iter(&self) -> std::slice::Iter<'_, Intervention> {
        self.0.as_deref().map_or(&[][..], Vec::as_slice).iter()
    }

    /// Those that change the output of one of `blocks`.
    pub fn within(&self, blocks: Range<u16>) -> Interventions {
        Vec::from_iter(self.iter().filter(|it| blocks.contains(&it.block)).cloned()).into()
    }

    /// How many activations would take as much memory.
    pub fn rows(&self) -> u32 {
        self.iter().map(|it| 1 + it.positions.listed().len() / it.vector.len().max(1)).sum::<usize>() as u32
    }

    /// Tells them from any others. There is none if they are empty.
    pub fn fingerprint(&self) -> Option<[u8; 32]> {
        let text = serde_json::to_vec(self.0.as_deref()?).expect("they have no map");
        Some(blake3::hash(&text).into())
    }

    /// Checks that they fit the model, and are few enough.
    pub fn check(&self, model: &ModelInfo) -> Result<(), InputError> {
        let (count, most) = (self.iter().len(), (MOST_VALUES / model.width).min(MOST_VECTORS));
        if count > most {
            return Err(bad(format!("there are {count} vectors; for this model give at most {most}")));
        }
        if self.iter().map(|it| it.positions.listed().len()).sum::<usize>() > MOST_POSITIONS {
            return Err(bad(format!("too many positions are listed; give at most {MOST_POSITIONS} in all")));
        }
        self.iter().try_for_each(|it| it.check(model).map_err(bad))
    }

    /// Changes `rows`, which are the outputs of `block` from position `start` on. Each changed row is then rounded once, as a
    /// block's output is. One that has become [reserved](is_reserved_row) turns into NaN.
    pub fn apply(&self, model: &ModelInfo, block: u16, start: u32, rows: &mut [f32]) {
        let here = Vec::from_iter(self.iter().filter(|it| it.block == block));
        if here.is_empty() {
            return;
        }
        let shape = model.row(block + 1);
        for (row, position) in rows.chunks_exact_mut(shape.len()).zip(start..) {
            let row = &mut row[..shape.floats];
            let mut changed: Option<Vec<f32>> = None;
            for change in here.iter().filter(|it| it.positions.contains(position)) {
                for (value, &given) in
                    changed.get_or_insert_with(|| row.to_vec()).iter_mut().zip(change.vector.iter().cycle())
                {
                    *value = if change.replaces { given } else { *value + given };
                }
            }
            let Some(changed) = changed else { continue };
            model.precision.round(&changed, row);
            if is_reserved_row(row) {
                row.fill(f32::NAN);
            }
        }
    }
}

impl Intervention {
    fn check(&self, model: &ModelInfo) -> Result<(), String> {
        let Intervention { block, positions, vector, .. } = self;
        Err(if *block >= model.blocks {
            format!("there is no block {block}; the model has blocks 0..{}", model.blocks)
        } else if *block + 1 == model.blocks && model.input(*block).floats > model.width {
            // Its output would be changed after the merge, which in Qwen4 is also the final norm.
            format!(
                "block {block} merges this model's residual streams, and so takes no intervention; use an earlier block"
            )
        } else if vector.len() != model.width {
            format!("a vector has {} numbers; give {}, the model's width", vector.len(), model.width)
        } else if !vector.iter().all(|value| value.is_finite()) {
            "a vector has a number that is not finite in 32 bits".into()
        } else if !positions.listed().is_sorted_by(|a, b| a < b) {
            "a position is listed twice; give each once".into()
        } else if self.replaces && is_reserved_row(vector) {
            let Range { start, end } = RESERVED_MAGNITUDES;
            format!(
                "peers test each other with rows whose magnitudes all lie from {start} to {end}; scale the vector"
            )
        } else {
            return Ok(());
        })
    }
}

/// To the bit: 0 and -0 differ.
impl PartialEq for Intervention {
    fn eq(&self, other: &Intervention) -> bool {
        let bits = |value: &f32| value.to_bits();
        (self.block, &self.positions, self.replaces) == (other.block, &other.positions, other.replaces)
            && self.vector.iter().map(bits).eq(other.vector.iter().map(bits))
    }
}

impl Positions {
    fn contains(&self, position: u32) -> bool {
        match self {
            Positions::From(first) => position >= *first,
            Positions::At(listed) => listed.binary_search(&position).is_ok(),
        }
    }

    fn listed(&self) -> &[u32] {
        match self {
            Positions::From(first) => std::slice::from_ref(first),
            Positions::At(listed) => listed,
        }
    }
}

impl From<Vec<Intervention>> for Interventions {
    fn from(list: Vec<Intervention>) -> Interventions {
        Interventions((!list.is_empty()).then(|| Arc::new(list)))
    }
}

impl From<Interventions> for Vec<Intervention> {
    fn from(interventions: Interventions) -> Vec<Intervention> {
        interventions.0.map(Arc::unwrap_or_clone).unwrap_or_default()
    }
}

fn bad(reason: String) -> InputError {
    InputError::Intervention { reason }
}

#[cfg(test)]
mod tests;
