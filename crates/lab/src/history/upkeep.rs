//! What belonging to the swarm cost one node.

use serde::{Deserialize, Serialize};

/// Over the scored window. Only a simulation writes these.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Upkeep {
    /// Its name, as in `p17`.
    pub node: String,
    /// What it is there for.
    pub role: Role,
    /// Sent and received: gossip, probes, asking for room, and the DHT.
    pub control_bytes: u64,
    /// The DHT's part of those.
    pub dht_bytes: u64,
    /// The most that it had open.
    pub connections: u32,
    /// The most that it kept of other nodes.
    pub adverts: u32,
    /// The share of the time in which it computed.
    #[serde(default)]
    pub computing: f32,
    /// The share in which its uplink was sending.
    #[serde(default)]
    pub sending: f32,
}

/// What a node is there for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// It holds blocks.
    Peer,
    /// It runs sessions.
    Client,
    /// It is the address that newcomers know.
    Bootstrap,
}

impl Upkeep {
    pub(crate) fn new(node: String, role: Role) -> Upkeep {
        Upkeep {
            node,
            role,
            control_bytes: 0,
            dht_bytes: 0,
            connections: 0,
            adverts: 0,
            computing: 0.0,
            sending: 0.0,
        }
    }
}
