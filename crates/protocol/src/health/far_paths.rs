//! A client's estimate of how much slower than their links the paths between regions are.
//!
//! Where packets are lost, a TCP connection carries a fixed window in each round trip, however fast its links are. So a row
//! takes some share of a round trip. A few peers [measure](super::PathProber) that share, and put it in their adverts.
//! Without loss it is zero, and so is all that this module adds to a price.
//!
//! A client charges the median to each row that would cross between regions, so bulk stays at home. `journal/loss.md` has the
//! figures.

use std::time::Duration;

use rustc_hash::FxHashMap;

use crate::limits::{LEASE, PATH_SURVEY_PERIOD};
use crate::{Coordinates, NodeId, SessionId, Time};

/// No peer is believed that a round trip carries less than this, which would mean a loss of some 5%.
const LEAST_WINDOW_BYTES: f32 = 8192.0;
/// A connection's queue is priced as if it were never busier than this.
const MOST_BUSY: f32 = 0.9;
/// A client takes the median of what peers have measured of far paths anew at least this often.
const PATH_CENSUS_PERIOD: Duration = Duration::from_secs(12);

pub(crate) struct FarPaths {
    row_trips: f32,
    most_row_trips: f32,
    surveyed: Time,
    /// Whether enough peers had figures then.
    is_measured: bool,
    /// What a session's own bulk was last seen to take, and when. It stands in for those figures.
    seen: Option<(f32, Time)>,
    /// The peer that sends each session's outputs, and when the session last asked it to. Empty while no path is slow.
    last_hops: FxHashMap<SessionId, (NodeId, Time)>,
}

impl FarPaths {
    pub fn new(position_bytes: u32) -> FarPaths {
        FarPaths {
            row_trips: 0.0,
            most_row_trips: position_bytes as f32 / LEAST_WINDOW_BYTES,
            surveyed: Time::ZERO,
            is_measured: false,
            seen: None,
            last_hops: FxHashMap::default(),
        }
    }

    /// Takes the median of peers' figures, so that a minority which lies or has a thin link moves nothing. The highest never
    /// counts, since where no honest peer has a far path to measure, one liar would be the majority.
    pub fn survey(&mut self, now: Time, figures: impl Iterator<Item = f32>) {
        let mut figures: Vec<f32> = figures.collect();
        figures.sort_unstable_by(f32::total_cmp);
        let middle = figures.len().checked_sub(2).map(|second_highest| second_highest.min(figures.len() / 2));
        let seen = self.seen.filter(|&(_, at)| now - at < PATH_SURVEY_PERIOD).map(|(row_trips, _)| row_trips);
        self.row_trips =
            middle.map(|middle| figures[middle]).or(seen).unwrap_or(0.0).min(self.most_row_trips);
        (self.surveyed, self.is_measured) = (now, middle.is_some());
    }

    /// Notes that each row of a session's bulk took `excess_ms` more than its links do, on a path whose round trip is `far_ms`. That is
    /// one reader's word, so it counts only in a swarm too young to have figures. True if it raises the estimate much.
    pub fn observe(&mut self, now: Time, excess_ms: f32, far_ms: f32) -> bool {
        let row_trips = (excess_ms / far_ms).min(self.most_row_trips);
        let is_news = !self.is_measured && far_ms > 0.0 && row_trips > 2.0 * self.row_trips;
        if is_news {
            (self.row_trips, self.seen) = (row_trips, Some((row_trips, now)));
        }
        is_news
    }

    /// Whether figures may have come or gone since the last survey.
    pub fn is_stale(&self, now: Time) -> bool {
        now - self.surveyed > PATH_CENSUS_PERIOD
    }

    /// The round trips that a row takes between regions.
    pub fn row_trips(&self) -> f32 {
        self.row_trips
    }

    /// What the path between two places adds to the time of each row.
    pub fn row_ms(&self, from: Option<Coordinates>, to: Option<Coordinates>) -> f32 {
        self.row_trips * Coordinates::far_ms(from, to)
    }

    /// Notes that `session` has asked `peer` for its outputs, or has renewed that lease.
    pub fn on_last_hop(&mut self, now: Time, session: SessionId, peer: NodeId) {
        if self.row_trips > 0.0 {
            self.last_hops.insert(session, (peer, now));
        }
    }

    /// How much longer each output of `session` would queue on the connection from `peer`, for the client's other sessions
    /// that end there. They share one window, which two or three can fill. A row takes `row_ms` on that path.
    pub fn queue_ms(&self, session: SessionId, peer: NodeId, row_ms: f32, pace_ms: f32) -> f32 {
        let others = self.last_hops.iter().filter(|&(&id, &(at, _))| id != session && at == peer).count();
        let wait_ms = |sessions: usize| {
            let busy = sessions as f32 * row_ms / pace_ms;
            row_ms * busy * busy / (1.0 - busy.min(MOST_BUSY))
        };
        if others == 0 { 0.0 } else { wait_ms(others + 1) - wait_ms(1) }
    }

    /// Forgets the sessions that have missed a renewal, and so have ended.
    pub fn expire(&mut self, now: Time) {
        self.last_hops.retain(|_, (_, at)| now - *at < LEASE / 2);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PEER: NodeId = NodeId([1; 32]);

    fn told(figures: &[f32]) -> FarPaths {
        let mut paths = FarPaths::new(16384);
        paths.survey(Time::ZERO, figures.iter().copied());
        paths
    }

    fn place(x: f32, height: f32) -> Option<Coordinates> {
        Some(Coordinates { point: [x, 0.0, 0.0], height })
    }

    #[test]
    fn a_minority_of_liars_moves_nothing_and_a_majority_only_so_far() {
        assert_eq!(told(&[1e8]).row_trips(), 0.0);
        assert_eq!(told(&[1e8, 0.0]).row_trips(), 0.0);
        assert_eq!(told(&[0.0, 1e8, 0.0, 1e8, 0.0]).row_trips(), 0.0);
        assert_eq!(told(&[0.5, 0.0, 0.5, 0.0, 0.5]).row_trips(), 0.5);
        assert_eq!(told(&[1e8; 9]).row_trips(), 2.0);
    }

    #[test]
    fn only_paths_between_regions_are_charged() {
        let paths = told(&[0.5; 3]);
        assert_eq!(paths.row_ms(place(0.0, 10.0), place(5.0, 10.0)), 0.0);
        assert_eq!(paths.row_ms(place(0.0, 10.0), place(50.0, 10.0)), 35.0);
        // A peer that is far from everybody fits its round trips with a great height.
        assert_eq!(paths.row_ms(place(0.0, 10.0), place(10.0, 80.0)), 50.0);
    }

    #[test]
    fn a_last_hop_costs_more_for_each_other_session_that_ends_there() {
        let mut paths = told(&[0.5; 3]);
        let queue_ms = |paths: &FarPaths| paths.queue_ms(SessionId(0), PEER, 100.0, 330.0);
        paths.on_last_hop(Time::ZERO, SessionId(0), PEER);
        paths.on_last_hop(Time::ZERO, SessionId(1), NodeId([2; 32]));
        assert_eq!(queue_ms(&paths), 0.0);
        paths.on_last_hop(Time::ZERO, SessionId(1), PEER);
        assert!((10.0..330.0).contains(&queue_ms(&paths)));
        paths.on_last_hop(Time::ZERO, SessionId(2), PEER);
        assert!(queue_ms(&paths) > 330.0);
        paths.expire(Time::ZERO + LEASE);
        assert_eq!(queue_ms(&paths), 0.0);
    }
}
