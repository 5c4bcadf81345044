//! What a replica does between its blocks: it may change their outputs, and record them for its client.

use relay_model::{Interventions, ModelInfo};
use serde::{Deserialize, Serialize};

use super::ReplicaSpec;
use crate::ReplicaId;

/// A [`Subscribe`](crate::Subscribe) to this boundary asks for the replica's recording.
pub const RECORDING: u16 = u16::MAX;

/// They are given when a replica is opened, and last as long as it does.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Hooks {
    /// The changes to its blocks' outputs.
    pub interventions: Interventions,
    /// Boundaries after its first, in rising order. Its *recording* is one log with a row for each of them, position after position.
    pub recorded: Vec<u16>,
}

impl Hooks {
    /// Whether they suit the replica that `spec` opens. A recording takes the place of a tap.
    pub(crate) fn are_valid(&self, spec: &ReplicaSpec, model: &ModelInfo) -> bool {
        let may_record = |&it: &u16| {
            spec.open.is_some_and(|open| open.tap.is_none() && open.span.start < it && it <= open.span.end)
        };
        self.interventions.check(model).is_ok()
            && self.recorded.is_sorted_by(|a, b| a < b)
            && self.recorded.iter().all(may_record)
    }
}

impl ReplicaId {
    /// The name under which a client reads this replica's recording.
    pub fn of_recording(self) -> ReplicaId {
        ReplicaId { nonce: !self.nonce, ..self }
    }
}
