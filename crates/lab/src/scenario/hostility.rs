//! Clients that mean harm.

use serde::{Deserialize, Serialize};

/// What a class of clients does in place of asking sessions.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Hostility {
    /// What.
    pub does: Vice,
    /// From when, until the run ends.
    pub from_s: f64,
}

/// A way to harm a swarm.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Vice {
    /// Asks the busiest peers and the bootstrap nodes question upon question.
    Flood,
    /// Reserves all the room that it can, uses none, and says that it starves.
    Hoard,
    /// Starts long sessions, asks for their rows again and again, and reads nothing.
    Deaf,
    /// Forges peers' adverts, and says that they are silent.
    Slander,
}
