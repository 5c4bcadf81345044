//! How near a run came to breaking promise 3, and how much it leaned on `capacity`.
//!
//! An excused wait is *unfounded* if nothing was ever short during it, by the simulator's own accounts, which are sampled each
//! second. A node is *busy* if its compute, or its link in either direction, was 80% used over the last 5 s. Something is
//! *short* if the client is busy, or a peer of a route that was in force during the wait. So it is if every reachable holder of
//! some block is busy or lacks the cache for the session's positions. Cache that is kept for ended sessions counts as free.

use serde::Serialize;

use super::Figure;
use crate::check::{Clock, clocks};
use crate::history::{History, Mode, Shortage, Wait};
use crate::scenario::{Scenario, to_ms};

/// The scores of slack, over all sessions, scored or not.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Slack {
    /// The waits that promise 3 counts at over half of `resume_s`, those that break it included.
    pub near_misses: usize,
    /// The longest of them, as it is counted, or 0.
    pub near_miss_max: Figure,
    /// The waits that would have broken promise 3 but for a `capacity` notice.
    pub excused_waits: usize,
    /// In a simulation, those of them during which nothing was ever short.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unfounded_waits: Option<usize>,
}

impl Slack {
    pub(super) fn of(scenario: &Scenario, history: &History) -> Slack {
        let limit = to_ms(scenario.expect.resume_s);
        let clocks = clocks(scenario, history, limit / 2);
        let near_misses = clocks.iter().map(|(_, clock)| clock.counted()).filter(|&ms| ms > limit / 2);
        let is_excused = |clock: &Clock| clock.counted() <= limit && limit < clock.unexcused();
        let excused = clocks.iter().filter(|(_, clock)| is_excused(clock)).map(|&(wait, _)| wait);
        let is_founded = |wait: Wait| history.shortages.iter().any(|shortage| explains(shortage, wait));
        Slack {
            near_misses: near_misses.clone().count(),
            near_miss_max: Figure(near_misses.max().unwrap_or(0) as f64),
            excused_waits: excused.clone().count(),
            unfounded_waits: (history.run.mode == Mode::Simulated)
                .then(|| excused.filter(|&wait| !is_founded(wait)).count()),
        }
    }
}

/// Whether `shortage` was sampled during `wait`, and is of something that the session needs.
fn explains(shortage: &Shortage, wait: Wait) -> bool {
    let session = wait.session;
    let positions = (session.prompt.len() + wait.index) as u64;
    let mut hops = session.routes_in(wait.period()).flat_map(|(route, _)| &route.chain);
    wait.period().contains(&shortage.ms)
        && (shortage.room.get(&session.region).is_some_and(|&room| room < positions)
            || shortage.busy.contains(&session.client)
            || hops.any(|hop| shortage.busy.contains(&hop.peer)))
}
