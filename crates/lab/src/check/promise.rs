//! What the protocol promises.

use std::fmt;

use serde::Serialize;

/// The promises, in the order of `docs/SCENARIOS.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    /// Tokens and digest are the single-machine run's.
    Exact = 1,
    /// No gap or repeat.
    InOrder,
    /// No failure, and no wait of over `resume_s` that the world does not excuse.
    Survives,
    /// Long waits are announced, truthfully.
    Explicit,
    /// Few refusals, and no admissions past a starving session.
    ExistingFirst,
    /// No move leaves a hole.
    Covered,
}

impl Promise {
    /// All six.
    pub const ALL: [Promise; 6] =
        [Self::Exact, Self::InOrder, Self::Survives, Self::Explicit, Self::ExistingFirst, Self::Covered];
}

impl fmt::Display for Promise {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Exact => "exact",
            Self::InOrder => "in order",
            Self::Survives => "survives",
            Self::Explicit => "explicit",
            Self::ExistingFirst => "existing sessions first",
            Self::Covered => "covered",
        })
    }
}
