//! A run's scores, as `docs/SCENARIOS.md` defines them, and a few that help to explain those.

mod copies;
mod drafts;
mod figure;
mod heal;
mod idle_chain;
mod session;
mod slack;
mod upkeep;
mod wear;

use std::collections::BTreeMap;

use serde::Serialize;

use crate::check::{Breach, Promise, Violation, false_routes};
use crate::history::{End, History, Role, Session, Timeline};
use crate::scenario::Scenario;
pub use figure::Figure;
pub(crate) use figure::Ranked;
pub use idle_chain::idle_chain_ms;
pub use session::Parts;
pub(crate) use session::{Scored, slowest};
pub use slack::Slack;
pub use upkeep::{Costs, Spread};
pub use wear::{Memory, Stretch, Wear};

/// With emulated delays later than this, the machine was too busy for scores to count.
const LATE_P99_MAX_MS: f64 = 5.0;

/// A run's last line of output. Times are in ms; percentiles are of the scored sessions not refused.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Scores {
    /// How often a promise was broken.
    pub violations: usize,
    /// How many sessions had a route that did not name the peers which their tokens came through.
    pub false_routes: usize,
    /// How many were asked in the scored window.
    pub sessions: usize,
    /// The share of those that was refused.
    pub refused_share: f64,
    /// How many sessions were refused in the whole run, its warm-up and its tail included.
    pub refused_in_all: usize,
    /// Of all sessions, in the scored window.
    pub tokens_per_s: Figure,
    /// The yardstick for pace.
    pub idle_chain_ms: Figure,
    /// The median time a token, all waits included.
    pub pace_p50: Figure,
    /// The number that matters most.
    pub pace_p99: Figure,
    /// With `[drafts]`, how many tokens a trip through the chain yielded. All scores of such a run are replayed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub tokens_per_trip: Option<Figure>,
    /// And how many rows went down the chain for each token.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub rows_per_token: Option<Figure>,
    /// The median of each session's longest wait between tokens.
    pub pause_p50: Figure,
    /// Its 99th percentile.
    pub pause_p99: Figure,
    /// Its worst.
    pub pause_max: Figure,
    /// The median time from asking to the first token.
    pub first_token_p50: Figure,
    /// Its 99th percentile.
    pub first_token_p99: Figure,
    /// The median of the same, for sessions whose `turn` is over 0.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub follow_up_p50: Option<Figure>,
    /// Its 99th percentile.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub follow_up_p99: Option<Figure>,
    /// The longest that a session which a cut held up still had to wait after the cut.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub heal_max: Option<Figure>,
    /// How near promise 3 came to breaking.
    #[serde(flatten)]
    pub slack: Slack,
    /// The median time from asking to a whole chain, granted.
    pub pick_chain_p50: Figure,
    /// Its 99th percentile.
    pub pick_chain_p99: Figure,
    /// The longest time on end in which some block had no serving holder.
    pub hole_max: Figure,
    /// The same count as `violations`, for each promise.
    pub violations_by_promise: BTreeMap<Promise, usize>,
    /// And for each way in which one was broken.
    pub violations_by_kind: BTreeMap<Breach, usize>,
    /// The mean length of a session's last chain.
    pub hops_mean: Option<Figure>,
    /// Where a token's time went.
    pub token_ms: Option<Parts>,
    /// The same for the slowest 1% of sessions.
    pub slowest_token_ms: Option<Parts>,
    /// How many sessions had a peer of their chain go down, freeze or be cut off.
    pub harmed_sessions: usize,
    /// The median pace of the others.
    pub unharmed_pace_p50: Figure,
    /// Its 99th percentile.
    pub unharmed_pace_p99: Figure,
    /// How often a peer gave up blocks, from time 0 on.
    pub peer_moves: usize,
    /// The share of hops that had a current copy, over the scored window of a simulation.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub copied_share: Option<f64>,
    /// The share whose copy was still filling, or had fallen behind.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub filling_share: Option<f64>,
    /// What a simulated node kept in the scored window.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub memory: Option<Memory>,
    /// How a run of 50 minutes or more aged.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub wear: Option<Wear>,
    /// How late the emulated delays fired.
    pub late_p99_ms: Figure,
    /// False if they were so late that the scores do not count.
    pub scores_count: bool,
    /// CPU time of all nodes, over all tokens.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cpu_ms_per_token: Option<Figure>,
    /// The most memory that all nodes together had in use.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub peak_memory_mb: Option<Figure>,
    /// Messages of all nodes, over all tokens.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub messages_per_token: Option<Figure>,
    /// What all simulated nodes sent in the scored window, over its tokens.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub bytes_per_token: Option<Figure>,
    /// What belonging to the swarm costs each kind of node.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub upkeep: BTreeMap<Role, Costs>,
}

impl Scores {
    /// Scores a history in which the checker found `violations`.
    pub fn of(scenario: &Scenario, history: &History, violations: &[Violation]) -> Scores {
        let (run, window) = (&history.run, scenario.scored_ms());
        let timeline = Timeline::new(history, scenario.model.blocks);
        let asked = history.sessions.iter().filter(|session| window.contains(&session.asked_ms));
        let (sessions, refused) = (asked.clone().count(), asked.filter(|it| it.end == End::Refused).count());
        let tokens = history.sessions.iter().flat_map(|session| &session.tokens);
        let in_window = tokens.clone().filter(|token| window.contains(&token.ms)).count();
        let all_tokens = tokens.count();
        let per_token = |total: f64| Figure(total / all_tokens as f64);
        let traffic = (!run.traffic.is_empty()).then(|| run.traffic.values());

        let scored = Scored::all(scenario, history);
        let pace: Ranked = scored.iter().map(|it| it.pace).collect();
        let pause: Ranked = scored.iter().filter_map(|it| it.pause).collect();
        let first_token: Ranked = scored.iter().map(|it| it.first_token).collect();
        let follow_up: Option<Ranked> =
            scenario.load.turns.as_ref().map(|_| {
                scored.iter().filter(|it| it.session.turn > Some(0)).map(|it| it.first_token).collect()
            });
        let picked = |session: &Session| Some((session.routes.first()?.ms - session.asked_ms) as f64);
        let pick_chain: Ranked = scored.iter().filter_map(|it| picked(it.session)).collect();
        let lost_none =
            |session: &Session| timeline.losses(session, session.asked_ms..session.ended_ms).is_empty();
        let unharmed: Vec<_> = scored.iter().filter(|it| lost_none(it.session)).map(|it| it.pace).collect();
        let harmed_sessions = scored.len() - unharmed.len();
        let unharmed = Ranked::from_iter(unharmed);
        let hops: Vec<_> =
            scored.iter().filter_map(|it| Some(it.session.routes.last()?.chain.len())).collect();
        let drafted = drafts::Yield::of(&scored);
        let holes = timeline.holes(None).any;
        let broken = |promise| violations.iter().filter(|violation| violation.promise == promise).count();
        let mut violations_by_kind = BTreeMap::new();
        violations.iter().for_each(|violation| *violations_by_kind.entry(violation.kind).or_default() += 1);

        Scores {
            violations: violations.len(),
            false_routes: false_routes(scenario, history).len(),
            sessions,
            refused_share: refused as f64 / sessions.max(1) as f64,
            refused_in_all: history.sessions.iter().filter(|it| it.end == End::Refused).count(),
            tokens_per_s: Figure(in_window as f64 / scenario.measure_s),
            idle_chain_ms: Figure(idle_chain_ms(scenario)),
            pace_p50: pace.percentile(50),
            pace_p99: pace.percentile(99),
            tokens_per_trip: drafted.map(|it| Figure(it.tokens_per_trip)),
            rows_per_token: drafted.map(|it| Figure(it.rows_per_token)),
            pause_p50: pause.percentile(50),
            pause_p99: pause.percentile(99),
            pause_max: pause.percentile(100),
            first_token_p50: first_token.percentile(50),
            first_token_p99: first_token.percentile(99),
            follow_up_p50: follow_up.as_ref().map(|waits| waits.percentile(50)),
            follow_up_p99: follow_up.as_ref().map(|waits| waits.percentile(99)),
            heal_max: heal::heal_max(history).map(|ms| Figure(ms as f64)),
            slack: Slack::of(scenario, history),
            pick_chain_p50: pick_chain.percentile(50),
            pick_chain_p99: pick_chain.percentile(99),
            hole_max: Figure(
                holes.within(0..run.end_ms).map(|hole| hole.end - hole.start).fold(0, i64::max) as f64
            ),
            violations_by_promise: Promise::ALL
                .into_iter()
                .map(|promise| (promise, broken(promise)))
                .collect(),
            violations_by_kind,
            hops_mean: (!hops.is_empty())
                .then(|| Figure(hops.iter().sum::<usize>() as f64 / hops.len() as f64)),
            token_ms: Parts::of(&scored),
            slowest_token_ms: Parts::of(slowest(&scored)),
            harmed_sessions,
            unharmed_pace_p50: unharmed.percentile(50),
            unharmed_pace_p99: unharmed.percentile(99),
            peer_moves: timeline.moves().filter(|(_, moved)| moved.ms >= 0).count(),
            copied_share: copies::share(history, &window, |it| it.current),
            filling_share: copies::share(history, &window, |it| it.begun.saturating_sub(it.current)),
            memory: Memory::of(history, window.clone()),
            wear: Wear::of(history, &scored, window.end),
            late_p99_ms: Figure(run.late_p99_ms),
            scores_count: run.late_p99_ms <= LATE_P99_MAX_MS,
            cpu_ms_per_token: run.cpu_s.map(|seconds| per_token(seconds * 1e3)),
            peak_memory_mb: run.peak_memory_bytes.map(|bytes| Figure(bytes as f64 / 1e6)),
            messages_per_token: traffic.map(|kinds| per_token(kinds.map(|it| it.messages as f64).sum())),
            bytes_per_token: run.scored_bytes.map(|bytes| Figure(bytes as f64 / in_window as f64)),
            upkeep: Costs::by_role(history, scenario.measure_s),
        }
    }
}
