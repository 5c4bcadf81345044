//! The score gate: every scenario, simulated on five seeds or more, with and without `real_transport`, against the scores
//! that were recorded for an earlier commit. This module plans the jobs and compares their scores;
//! `relay lab gate` runs them.

mod comparison;

use std::collections::BTreeMap;
use std::fmt;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

pub use self::comparison::{Comparison, Row, Verdict};
use crate::scenario::Scenario;
use crate::score::{Figure, idle_chain_ms};

/// Every scenario is run on these, in place of its own.
const SEEDS: RangeInclusive<u64> = 1..=5;
/// The scenarios that take about a second a run. They have so few sessions that a median of five runs is largely luck.
pub const SMALL: [&str; 2] = ["smoke", "return"];
const SEEDS_OF_SMALL: RangeInclusive<u64> = 1..=25;

/// The scores that the gate records and holds, as a run's last line names them.
pub const HELD_SCORES: [&str; 15] = [
    "violations",
    "false_routes",
    "refused_share",
    "tokens_per_s",
    "pace_p50",
    "pace_p99",
    "pause_p50",
    "pause_p99",
    "first_token_p50",
    "first_token_p99",
    "follow_up_p50",
    "follow_up_p99",
    "heal_max",
    "hole_max",
    "bytes_per_token",
];

/// One simulation. It displays as `smoke:real:3`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Job {
    /// The name of the scenario's file, without `.toml`.
    pub scenario: String,
    /// Replaces the scenario's `network.real_transport`.
    pub real_transport: bool,
    /// Replaces the scenario's.
    pub seed: u64,
}

/// What a job scored. A file of results, or of recorded scores, has one of these on each line.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Outcome {
    /// Which job.
    #[serde(flatten)]
    pub job: Job,
    /// Those of [`HELD_SCORES`] that the scenario has.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub scores: BTreeMap<String, Figure>,
    /// Why there are no scores.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error: Option<String>,
}

impl Job {
    /// All the jobs of one scenario.
    pub fn all_of(scenario: &str) -> impl Iterator<Item = Job> {
        let seeds = if SMALL.contains(&scenario) { SEEDS_OF_SMALL } else { SEEDS };
        [false, true].into_iter().flat_map(move |real_transport| {
            seeds.clone().map(move |seed| Job { scenario: scenario.into(), real_transport, seed })
        })
    }

    /// What `--set` must be given, to run the scenario as this job does.
    pub fn settings(&self) -> Vec<String> {
        let mut settings =
            vec![format!("seed={}", self.seed), format!("network.real_transport={}", self.real_transport)];
        if !self.real_transport {
            // Only the real transport loses packets, and takes CPU time.
            settings.extend(["network.loss=0".into(), "network.clients_per_core=1".into()]);
        }
        settings
    }

    /// Whether `pattern` is this job's name or a beginning of it, as in `smoke:real`. `*` stands for any one part.
    pub fn matches(&self, pattern: &str) -> bool {
        let name = self.to_string();
        let mut parts = name.split(':');
        pattern.split(':').all(|wanted| parts.next().is_some_and(|part| wanted == part || wanted == "*"))
    }

    fn transport(&self) -> &'static str {
        if self.real_transport { "real" } else { "ideal" }
    }
}

impl fmt::Display for Job {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}:{}", self.scenario, self.transport(), self.seed)
    }
}

impl Outcome {
    /// From the last line of the job's run.
    pub fn of(job: Job, last_line: &str) -> Result<Outcome, serde_json::Error> {
        let mut all: BTreeMap<String, serde_json::Value> = serde_json::from_str(last_line)?;
        let held = HELD_SCORES.iter().filter_map(|&name| all.remove_entry(name));
        let scores = held.map(|(name, value)| Ok((name, serde_json::from_value(value)?)));
        Ok(Outcome { job, scores: scores.collect::<Result<_, serde_json::Error>>()?, error: None })
    }
}

/// A rough count of the messages in a run, which is what simulating it costs: tokens, and each peer's gossip.
pub fn effort(scenario: &Scenario) -> u64 {
    const MESSAGES_A_TOKEN: f64 = 20.0;
    const MESSAGES_A_PEER_SECOND: f64 = 10.0;
    let tokens_per_s = f64::from(scenario.load.open_sessions) * 1e3 / idle_chain_ms(scenario).max(1.0);
    let peers: f64 = scenario.peers.iter().map(|class| f64::from(class.count)).sum();
    ((MESSAGES_A_TOKEN * tokens_per_s + MESSAGES_A_PEER_SECOND * peers) * scenario.end_s()) as u64
}

/// Deals jobs, each with its [`effort`], into parts of about equal effort. Each part begins with its largest job.
pub fn deal(mut jobs: Vec<(u64, Job)>, parts: usize) -> Vec<Vec<Job>> {
    jobs.sort_by(|one, other| other.0.cmp(&one.0).then_with(|| one.1.cmp(&other.1)));
    let mut dealt = vec![(0, Vec::new()); parts];
    for (effort, job) in jobs {
        let (total, lightest) = dealt.iter_mut().min_by_key(|part| part.0).expect("there is a part");
        *total += effort;
        lightest.push(job);
    }
    dealt.into_iter().map(|(_, jobs)| jobs).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn patterns_name_scenarios_transports_and_seeds() {
        let count = |pattern| Job::all_of("lanternfish").filter(|job| job.matches(pattern)).count();
        assert_eq!(
            ["lanternfish", "*:real", "*:*:2", "lanternfish:ideal:5", "lan"].map(count),
            [10, 5, 2, 1, 0]
        );
        assert_eq!(Job::all_of("smoke").count(), 50);
    }

    #[test]
    fn parts_hold_every_job_once_and_share_the_effort() {
        let jobs = Job::all_of("large").map(|job| (10, job)).chain(Job::all_of("small").map(|job| (1, job)));
        let parts = deal(jobs.collect(), 11);
        assert!(parts[..10].iter().all(|part| part.len() == 1 && part[0].scenario == "large"));
        assert_eq!(parts[10], Job::all_of("small").collect::<Vec<_>>());
    }
}
