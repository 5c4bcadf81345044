//! The fuzzer's random storms.

use std::ops::Range;

use relay_lab::fuzz::{self, Options, Symptom};
use relay_lab::scenario::Scenario;

pub fn ordinary() -> Options {
    Options { ordinary: true, ..Options::default() }
}

/// No seed has any problem.
pub fn are_outlived(seeds: Range<u64>, options: &Options) {
    let failures = fuzz::run(seeds, options).unwrap().failures;
    assert!(failures.is_empty(), "{failures:#?}");
}

#[test]
fn every_session_whose_caller_chooses_the_tokens_outlives_random_storms() {
    are_outlived(0..150, &Options { caller_chooses: true, ..ordinary() });
}

#[test]
fn every_session_outlives_random_storms_where_rows_differ_in_size() {
    let ragged = Options { ragged: true, ..ordinary() };
    are_outlived(0..60, &ragged);
    are_outlived(60..100, &Options { drafts: true, ..ragged.clone() });
    are_outlived(100..140, &Options { drafts: true, liars: true, ..ragged });
}

#[test]
fn every_session_outlives_random_storms_with_any_one_optimisation_off() {
    for setting in ["standbys=false", "migration=false", "place_by_region=false"] {
        are_outlived(0..60, &Options { strategy: vec![setting.into()], ..ordinary() });
    }
}

#[test]
fn every_promise_holds_in_a_few_hundred_extreme_worlds() {
    are_outlived(0..200, &Options::default());
}

/// The first ordinary worlds keep every promise. In more and harder ones, about one seed in 400 still meets one of the known issues
/// of time and notice, and which seeds do changes with every change of the protocol. So a few may fail, in those ways alone.
fn are_outlived_in_a_mode(mode: Options) {
    are_outlived(0..40, &Options { ordinary: true, ..mode.clone() });
    let failures = fuzz::run(0..150u64, &mode).unwrap().failures;
    let is_known = |symptom| {
        use Symptom::*;
        matches!(symptom, Overtaken | NotExplicit | HiddenHole | LongWait | NeedlessRefusal)
    };
    let mut problems = failures.iter().flat_map(|failure| &failure.problems);
    assert!(failures.len() <= 3 && problems.all(|problem| is_known(problem.symptom)), "{failures:#?}");
}

#[test]
fn sessions_outlive_random_storms_on_the_real_transport() {
    are_outlived_in_a_mode(Options { real_transport: true, ..Options::default() });
}

#[test]
fn sessions_outlive_random_storms_without_gossip() {
    are_outlived_in_a_mode(Options { strategy: vec!["gossip=false".into()], ..Options::default() });
}

#[test]
fn sessions_that_ask_as_the_gateway_does_outlive_random_storms() {
    are_outlived_in_a_mode(Options { patient: true, ..Options::default() });
}

/// Specs and statuses chased each other on the first three's thin links. The others are verified sessions, of which one
/// never looked at the blocks that it did not lack, and one had been refused too often to ask again.
#[test]
fn no_session_sticks_in_the_worlds_where_some_once_did() {
    let failures =
        fuzz::run(vec![75_744, 91_750, 98_600, 64_254, 3_620], &Options::default()).unwrap().failures;
    let mut problems = failures.iter().flat_map(|failure| &failure.problems);
    assert_eq!(problems.find(|problem| problem.symptom == Symptom::Stuck), None);
}

/// In this world a prefill starts again after 30 s, and reports of a replay once took the place of its own.
#[test]
fn a_prefill_that_starts_again_goes_on_reporting_its_progress() {
    are_outlived(324_821..324_822, &Options::default());
}

#[test]
fn a_thousand_seeds_reach_every_extreme() {
    let worlds: Vec<_> = (0..1000).map(|seed| fuzz::world(seed, &Options::default())).collect();
    let some = |is_extreme: &dyn Fn(&Scenario) -> bool| worlds.iter().any(is_extreme);
    let peers = |world: &Scenario| world.peers.iter().map(|class| class.count).sum::<u32>();
    assert!(some(&|world| world.peers[1].step_ms == 0.01) && some(&|world| world.peers[1].step_ms == 100.0));
    assert!(some(&|world| world.load.prompt_tokens.max == 32_000 && world.load.turns.is_some()));
    assert!(some(&|world| world.clients.iter().any(|class| class.down_mbit <= 2.0) && world.expect.verified));
    assert!(some(&|world| peers(world) == 2) && some(&|world| peers(world) > 55));
    assert!(!some(&|world| !(2..=60).contains(&peers(world))));
}
