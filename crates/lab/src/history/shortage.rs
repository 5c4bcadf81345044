//! What was short, by the simulator's own accounts.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::Ms;

/// One sample. The simulator writes one each second, where the scenario lets `capacity` excuse a wait.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Shortage {
    /// When.
    pub ms: Ms,
    /// The peers and clients whose compute, uplink or downlink was 80% used over the last 5 s.
    pub busy: BTreeSet<String>,
    /// By region, the most positions for which every block has room on a holder that is in reach and not busy.
    pub room: BTreeMap<String, u64>,
}
