//! What belonging to the swarm costs each kind of node. None of it should grow with the swarm.

use std::collections::BTreeMap;

use serde::Serialize;

use super::{Figure, Ranked};
use crate::history::{History, Role, Upkeep};

/// Of the nodes of one role, over the scored window.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Costs {
    /// Sent and received: gossip, probes, asking for room, and the DHT.
    pub control_bytes_per_s: Spread,
    /// The DHT's part of those. The busiest node keeps a hot key.
    pub dht_bytes_per_s: Spread,
    /// The most that a node had open.
    pub connections: Spread,
    /// The most adverts that a node kept.
    pub adverts: Spread,
}

/// One figure, across nodes.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Spread {
    /// The median node's.
    pub p50: Figure,
    /// What one node in a hundred exceeds. Unlike the busiest's, it does not rise with the number of nodes by luck.
    pub p99: Figure,
    /// The busiest node's.
    pub max: Figure,
}

impl Costs {
    /// For each role that the history has lines of.
    pub(super) fn by_role(history: &History, seconds: f64) -> BTreeMap<Role, Costs> {
        let mut nodes: BTreeMap<Role, Vec<&Upkeep>> = BTreeMap::new();
        history.upkeep.iter().for_each(|line| nodes.entry(line.role).or_default().push(line));
        nodes.into_iter().map(|(role, lines)| (role, Costs::of(&lines, seconds))).collect()
    }

    fn of(lines: &[&Upkeep], seconds: f64) -> Costs {
        let spread = |figure: &dyn Fn(&Upkeep) -> f64| {
            let ranked: Ranked = lines.iter().map(|line| figure(line)).collect();
            Spread { p50: ranked.percentile(50), p99: ranked.percentile(99), max: ranked.percentile(100) }
        };
        Costs {
            control_bytes_per_s: spread(&|line| (line.control_bytes as f64 / seconds).round()),
            dht_bytes_per_s: spread(&|line| (line.dht_bytes as f64 / seconds).round()),
            connections: spread(&|line| line.connections.into()),
            adverts: spread(&|line| line.adverts.into()),
        }
    }
}
