//! Where a client has found peers to be worse than their adverts.

use std::time::Duration;

use rustc_hash::FxHashMap;

use super::table::MOST_ENTRIES;
use crate::{NodeId, Time};

/// Long enough that a liar is seldom tried, and short enough that a peer lives down a bad spell.
const MEMORY: Duration = Duration::from_secs(300);

/// When it is full, no more peers are marked until some are forgotten.
#[derive(Default)]
pub(crate) struct Record(FxHashMap<NodeId, Mark>);

#[derive(Default)]
struct Mark {
    drag_ms: f32,
    made: Time,
    /// When it was last found to be of no use at all.
    failed: Option<Time>,
}

impl Record {
    /// What to add to a peer's price.
    pub fn drag_ms(&self, peer: NodeId) -> f32 {
        self.0.get(&peer).map_or(0.0, |mark| mark.drag_ms)
    }

    pub fn has_failed_since(&self, peer: NodeId, time: Time) -> bool {
        self.0.get(&peer).is_some_and(|mark| mark.failed.is_some_and(|at| at > time))
    }

    /// Sets a peer's drag. If it `has_failed`, the hops that it has now are to be left at once.
    pub fn mark(&mut self, now: Time, peer: NodeId, drag_ms: f32, has_failed: bool) {
        if self.0.len() < MOST_ENTRIES || self.0.contains_key(&peer) {
            let mark = self.0.entry(peer).or_default();
            *mark = Mark { drag_ms, made: now, failed: has_failed.then_some(now).or(mark.failed) };
        }
    }

    pub fn expire(&mut self, now: Time) {
        self.0.retain(|_, mark| now - mark.made < MEMORY);
    }
}
