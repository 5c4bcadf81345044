//! The `[drafts]` table.

use serde::{Deserialize, Serialize};

/// The drafter that every client has. Scores of a run with one are *replayed*.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Drafts {
    /// What it takes for each draft of a session, and once more to take in a correction.
    pub draft_ms: f64,
    /// What it takes for each token of a prompt that it has not read before.
    pub prompt_ms: f64,
    /// How it guesses.
    #[serde(default)]
    pub guesser: Guesser,
}

/// How a simulated drafter guesses.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Guesser {
    /// As a trained pair did.
    #[default]
    Recorded,
    /// It is sure, and right.
    Right,
    /// It is sure, and wrong.
    Wrong,
    /// It gives no guess, no token of the model, or no number for its confidence.
    Wild,
}
