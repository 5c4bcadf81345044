//! The ways in which a promise can be broken.

use serde::{Deserialize, Serialize};

use super::Promise;

/// One way to break a promise. A run's last line counts each, since each points to another part of the protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Breach {
    /// A token, the number of tokens or the digest is not the reference's.
    WrongToken,
    /// A token was skipped or repeated.
    OutOfOrder,
    /// A session ended with an error.
    Failed,
    /// A wait between tokens passed `resume_s`.
    LongWait,
    /// Neither a first token nor a refusal came in time.
    LateAnswer,
    /// A wait between tokens had no notice in its first 5 s.
    SilentWait,
    /// A long wait for a first token had no notice for 5 s.
    SilentPrefill,
    /// A `progress` notice cannot have been true.
    FalseProgress,
    /// `no_holder` was said with no hole behind it.
    FalseNoHolder,
    /// A lasting hole was not called `no_holder`.
    HiddenHole,
    /// `repairing` was said of a sound chain.
    FalseRepairing,
    /// A route did not name the peers that tokens came through.
    FalseRoute,
    /// More sessions were refused than `refused_max` allows.
    Refusals,
    /// A newcomer was served past a session that starved.
    Overtaken,
    /// A peer moved away from a block that had no other holder.
    Uncovered,
}

impl Breach {
    /// The promise that it breaks.
    pub fn promise(self) -> Promise {
        match self {
            Self::WrongToken => Promise::Exact,
            Self::OutOfOrder => Promise::InOrder,
            Self::Failed | Self::LongWait => Promise::Survives,
            Self::LateAnswer
            | Self::SilentWait
            | Self::SilentPrefill
            | Self::FalseProgress
            | Self::FalseNoHolder
            | Self::HiddenHole
            | Self::FalseRepairing
            | Self::FalseRoute => Promise::Explicit,
            Self::Refusals | Self::Overtaken => Promise::ExistingFirst,
            Self::Uncovered => Promise::Covered,
        }
    }
}
