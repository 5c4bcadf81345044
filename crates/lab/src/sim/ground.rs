//! The part of a simulation that its shards share.

use std::sync::Arc;

use relay_model::{Model, Reference};

use super::dht::Directory;
use super::network::Terrain;
use super::trace::Trace;
use crate::prices::Tariff;
use crate::scenario::Drafts;
use crate::world::draw::Key;
use crate::world::{Director, Swarm};

/// What every shard reads during a window, and none changes.
pub(super) struct Ground {
    pub director: Director,
    pub terrain: Terrain,
    pub directory: Directory,
    pub model: Arc<Model>,
    /// Where clients have drafters, what those are like, and what tells them the true tokens.
    pub drafts: Option<(Drafts, Reference)>,
    pub swarm: Swarm,
    pub tariff: Tariff,
    /// Of all that the simulator draws. The world's draws are the director's.
    pub key: Key,
    /// Of what the nodes' own software draws.
    pub nodes_key: Key,
    pub trace: Option<Trace>,
    pub has_late_timers: bool,
    /// See [`core_wait`](super::lateness::core_wait).
    pub core_wait_ms: Option<f64>,
    /// Whether the scored window is under way.
    pub is_scored: bool,
}
