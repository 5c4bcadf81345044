//! Network coordinates: a client cannot measure the distance between two peers, but it can compute it.

use std::collections::VecDeque;

use rand::RngExt;
use serde::{Deserialize, Serialize};

use crate::{NodeId, Rng};

/// For a node that has no place yet: a round trip across a continent.
const UNKNOWN_ROUND_TRIP_MS: f32 = 100.0;
/// When full, the oldest sounding is dropped.
const MOST_SOUNDINGS: usize = 32;
const DESCENT_STEPS: usize = 40;

/// Where a node is, in ms of round trip.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Coordinates {
    /// In the core of the network.
    pub point: [f32; 3],
    /// From there to the node: what it pays even to reach its neighbours.
    pub height: f32,
}

impl Coordinates {
    /// The round trip between two nodes.
    #[inline]
    pub(crate) fn round_trip_ms(a: Option<Coordinates>, b: Option<Coordinates>) -> f32 {
        a.zip(b).map_or(UNKNOWN_ROUND_TRIP_MS, |(a, b)| a.apart(&b) + a.height + b.height)
    }

    /// The part of the round trip that is spent in the core.
    #[inline]
    pub(crate) fn apart(&self, other: &Coordinates) -> f32 {
        let [x, y, z] = self.offset(other);
        (x * x + y * y + z * z).sqrt()
    }

    pub(crate) fn is_sane(&self) -> bool {
        self.point.iter().all(|axis| axis.abs() < 1e6) && (0.0..1e6).contains(&self.height)
    }

    fn offset(&self, from: &Coordinates) -> [f32; 3] {
        std::array::from_fn(|axis| self.point[axis] - from.point[axis])
    }
}

/// A node's own place, and the round trips that it was worked out from.
#[derive(Default)]
pub(crate) struct Locator {
    pub coordinates: Option<Coordinates>,
    soundings: VecDeque<(NodeId, f32)>,
}

impl Locator {
    pub fn soundings(&self) -> usize {
        self.soundings.len()
    }

    pub fn has_sounded(&self, id: NodeId) -> bool {
        self.soundings.iter().any(|&(other, _)| other == id)
    }

    /// Notes a round trip. Queues only ever add to one, so a longer one counts for little.
    pub fn sound(&mut self, id: NodeId, ms: f32) {
        let old = self
            .soundings
            .iter()
            .position(|&(other, _)| other == id)
            .and_then(|at| self.soundings.remove(at));
        if self.soundings.len() == MOST_SOUNDINGS {
            self.soundings.pop_front();
        }
        self.soundings.push_back((id, old.map_or(ms, |(_, old)| ms.min(old * 1.02))));
    }

    /// Moves to the place that best fits the soundings, given where the others say that they are.
    pub fn settle(&mut self, place_of: impl Fn(NodeId) -> Option<Coordinates>, rng: &mut Rng) {
        let marks: Vec<(Coordinates, f32)> =
            self.soundings.iter().filter_map(|&(id, ms)| Some((place_of(id)?, ms))).collect();
        let Some(&(nearest, ms)) = marks.iter().min_by(|a, b| a.1.total_cmp(&b.1)) else { return };
        // Starting afresh beside the nearest node gets a node out of a mirror image of its true place.
        let point = nearest.point.map(|axis| axis + ms * rng.random_range(-0.05..0.05));
        let afresh = descend(Coordinates { point, height: ms / 2.0 }, &marks);
        let onward = self.coordinates.map(|place| descend(place, &marks));
        self.coordinates =
            onward.filter(|&onward| strain(onward, &marks) < 1.2 * strain(afresh, &marks)).or(Some(afresh));
    }
}

/// Short round trips count most, since those are the ones that chains are made of.
fn weight(ms: f32) -> f32 {
    1.0 / (ms + 1.0)
}

fn strain(place: Coordinates, marks: &[(Coordinates, f32)]) -> f32 {
    marks
        .iter()
        .map(|&(mark, ms)| weight(ms) * (ms - Coordinates::round_trip_ms(Some(place), Some(mark))).powi(2))
        .sum()
}

fn descend(mut place: Coordinates, marks: &[(Coordinates, f32)]) -> Coordinates {
    let total: f32 = marks.iter().map(|&(_, ms)| weight(ms)).sum();
    // A node's own share of its shortest round trip is about half. Without the bounds, whole regions drift
    // into being all height or none.
    let shortest = marks.iter().map(|&(_, ms)| ms).fold(f32::INFINITY, f32::min);
    for _ in 0..DESCENT_STEPS {
        let mut next = place;
        for (mark, ms) in marks {
            let apart = place.apart(mark);
            let push = weight(*ms) / total * (ms - apart - place.height - mark.height);
            for (axis, offset) in next.point.iter_mut().zip(place.offset(mark)) {
                *axis += push * offset / (apart + 1.0);
            }
            next.height += push / 2.0;
        }
        place = Coordinates { height: next.height.clamp(0.4 * shortest, 0.6 * shortest), ..next };
    }
    place
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn nodes_that_never_met_know_how_far_apart_they_are() {
        const ROUND_TRIPS: [[f32; 3]; 3] = [[10.0, 80.0, 150.0], [80.0, 30.0, 120.0], [150.0, 120.0, 20.0]];
        let truth = |a: usize, b: usize| ROUND_TRIPS[a % 3][b % 3];
        let mut rng = Rng::seed_from_u64(1);
        let mut nodes: Vec<Locator> = (0..90).map(|_| Locator::default()).collect();
        nodes[0].coordinates = Some(Coordinates::default());
        for me in (0..20).flat_map(|_| 0..90) {
            let other = (me + rng.random_range(1..90)) % 90;
            nodes[me].sound(NodeId([other as u8; 32]), truth(me, other));
            let places: Vec<_> = nodes.iter().map(|node| node.coordinates).collect();
            nodes[me].settle(|id| places[usize::from(id.0[0])], &mut rng);
        }
        for (a, b) in (0..90).flat_map(|a| (0..a).map(move |b| (a, b))) {
            let guess = Coordinates::round_trip_ms(nodes[a].coordinates, nodes[b].coordinates);
            assert!((guess - truth(a, b)).abs() < 8.0 + 0.1 * truth(a, b), "{a} to {b}: {guess}");
        }
    }
}
