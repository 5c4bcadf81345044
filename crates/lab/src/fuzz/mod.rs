//! The fault fuzzer. A seed makes a small world, a mix of designs and a storm of faults. Then the faults
//! stop, every block gets a holder again, and every session must finish with exactly the right tokens.

mod ambush;
mod distance;
mod liars;
mod world;

use std::cell::Cell;
use std::ops::Range;
use std::panic;
use std::sync::Once;

use rayon::prelude::*;
use relay_protocol::{Path, Span, Strategy};

use self::ambush::Ambushes;
use self::liars::Sleights;
use crate::check::check;
use crate::history::{End, History};
use crate::scenario::{Scenario, ScenarioError, with_settings};
use crate::sim::{self, Simulation};
use crate::world::RunOptions;
use crate::world::draw::Key;

/// By then peers have reacted to those that restored coverage.
const MOVES_END_S: f64 = 120.0;

/// How to fuzz.
#[derive(Clone, Debug, Default)]
pub struct Options {
    /// Hold runs even to the limits that some worlds leave no way to keep.
    pub all_promises: bool,
    /// Have all sessions verified, and add liars to the storm.
    pub liars: bool,
    /// See [`sim::Options::late`].
    pub late: bool,
    /// `KEY=VALUE` settings that override each seed's random strategy.
    pub strategy: Vec<String>,
    /// See [`sim::Options::trace`].
    pub trace: Vec<String>,
}

/// One seed's world, and how it went.
pub struct Trial {
    /// The world, but for the ambushes and the peers that restore coverage.
    pub scenario: Scenario,
    /// What happened.
    pub history: History,
    /// What went wrong.
    pub problems: Vec<String>,
}

/// A seed that went wrong.
#[derive(Debug)]
pub struct Failure {
    /// Which.
    pub seed: u64,
    /// How.
    pub problems: Vec<String>,
    /// The command that runs it again.
    pub replay: String,
}

impl Options {
    fn replay(&self, seed: u64) -> String {
        let promises = if self.all_promises { " --all-promises" } else { "" };
        let liars = if self.liars { " --liars" } else { "" };
        let late = if self.late { " --late" } else { "" };
        let settings: String =
            self.strategy.iter().map(|setting| format!(" --strategy '{setting}'")).collect();
        format!("relay lab fuzz --seeds {seed}{promises}{liars}{late}{settings}")
    }
}

thread_local! {
    /// The command for the seed that this thread is on. A release build aborts on a panic, so the panic
    /// itself has to print it.
    static REPLAY: Cell<Option<String>> = const { Cell::new(None) };
}

/// Tries every seed, on all cores, and returns the failures in order.
pub fn run(seeds: Range<u64>, options: &Options) -> Result<Vec<Failure>, ScenarioError> {
    let outcome = |seed| {
        let problems = trial(seed, options)?.problems;
        Ok((!problems.is_empty()).then(|| Failure { seed, problems, replay: options.replay(seed) }))
    };
    seeds.into_par_iter().map(outcome).filter_map(Result::transpose).collect()
}

/// Tries one seed. Only a bad strategy setting is an error.
pub fn trial(seed: u64, options: &Options) -> Result<Trial, ScenarioError> {
    let key = Key(seed).child("fuzz", 0);
    let strategy =
        with_settings(&Strategy::random(&mut key.child("strategy", 0).draws().0), &options.strategy)?;
    let mut scenario = world::draw(seed, &mut key.child("world", 0).draws());
    if options.liars {
        liars::infiltrate(&mut scenario, &mut key.child("liars", 0).draws());
    }
    let run = RunOptions { strategy, settle_s: None };
    let sim_options = sim::Options { run, seeded: false, late: options.late, trace: options.trace.clone() };

    name_replay_on_panic(Some(options.replay(seed)));
    let history = weather(&scenario, &sim_options, key);
    name_replay_on_panic(None);

    // A verified session that lacks a second holder is told `capacity`, and waits for one.
    scenario.expect.capacity_stalls |= options.liars;
    let problems = judge(&scenario, &history, sim_options.run.strategy.path, options.all_promises);
    Ok(Trial { scenario, history, problems })
}

fn weather(scenario: &Scenario, options: &sim::Options, key: Key) -> History {
    let mut simulation = Simulation::new(scenario, options).expect("the hashed model always opens");
    simulation.run_until(|simulation| simulation.seconds().is_some());
    let ambushes = Ambushes::draw(simulation.director(), key.child("ambushes", 0).draws());
    simulation.set_tap(Some(match scenario.expect.verified {
        true => Box::new(Sleights::draw(ambushes, &mut key.child("sleights", 0).draws())),
        false => Box::new(ambushes),
    }));
    simulation.run_for(scenario.warmup_s + scenario.measure_s);

    simulation.set_tap(None);
    simulation.calm();
    if simulation.run_for(world::LONGEST_FAULT_S + 1.0) {
        let holders = 1 + usize::from(scenario.expect.verified);
        (0..holders).rev().for_each(|beyond| restore_coverage(&mut simulation, scenario, beyond));
        // A peer that moves meanwhile leaves each of its blocks one holder, but need not leave two.
        if scenario.expect.verified && !scenario.expect.capacity_stalls && simulation.run_for(MOVES_END_S) {
            restore_coverage(&mut simulation, scenario, 1);
        }
    }
    simulation.finish()
}

/// Adds only the peers that are needed, since a newcomer could shake loose a session that is stuck. Each
/// block with no holder `beyond` so many gets one more.
fn restore_coverage(simulation: &mut Simulation, scenario: &Scenario, beyond: usize) {
    let lacks = |block| {
        scenario.expect.capacity_stalls || simulation.director().holders_of(block).nth(beyond).is_none()
    };
    let lacking: Vec<u16> = (0..scenario.model.blocks).filter(|&block| lacks(block)).collect();
    for hole in lacking.chunk_by(|block, next| block + 1 == *next) {
        simulation.add_peer(Span::new(hole[0], hole[hole.len() - 1] + 1));
    }
}

fn judge(scenario: &Scenario, history: &History, path: Path, all_promises: bool) -> Vec<String> {
    let violations = check(scenario, history).expect("the history is this scenario's");
    let broken = violations
        .iter()
        .filter(|violation| all_promises || !violation.may_be_forced)
        .map(ToString::to_string);
    let unfinished = history.sessions.iter().filter_map(|session| {
        let how = match session.end {
            End::Done | End::Refused => return None,
            End::Failed => format!("failed ({})", session.error.as_deref().unwrap_or_default()),
            End::Cancelled if path == Path::Client && distance::is_held_back(scenario, history, session) => {
                return None;
            }
            End::Cancelled => format!("is stuck (last told {:?})", session.notices.last()),
        };
        let (got, asked) = (session.tokens.len(), session.max_tokens);
        let since = session.tokens.last().map_or(session.asked_ms, |token| token.ms);
        Some(format!(
            "{} of {} {how} with {got} of {asked} tokens since {since} ms",
            session.id, session.client
        ))
    });
    broken
        .chain(unfinished)
        .chain(history.sessions.iter().filter_map(|session| liars::double_agent(history, session)))
        .collect()
}

fn name_replay_on_panic(replay: Option<String>) {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let usual = panic::take_hook();
        panic::set_hook(Box::new(move |info| {
            usual(info);
            if let Some(replay) = REPLAY.take() {
                eprintln!("replay with: {replay}");
            }
        }));
    });
    REPLAY.set(replay);
}
