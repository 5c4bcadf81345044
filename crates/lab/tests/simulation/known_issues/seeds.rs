//! Seeds of the fuzzer that break a promise, for causes that have no world of their own yet.

use relay_lab::fuzz::{self, Forgery, Options, Symptom};

/// A world may show its bug in only one draw in ten, and any change of the protocol is a new draw.
const REDRAWS: u64 = 150;

fn real() -> Options {
    Options { drafts: true, real_transport: true, patient: true, ..Options::default() }
}

pub fn never_show(symptom: Symptom, seeds: &[(u64, Options)]) {
    for redraw in 0..REDRAWS {
        for (seed, options) in seeds {
            let problems = fuzz::trial(*seed, &Options { redraw, ..options.clone() }).unwrap().problems;
            assert!(
                problems.iter().all(|it| it.symptom != symptom),
                "seed {seed} shows {symptom:?} in draw {redraw}"
            );
        }
    }
}

// Known issue: journal/bugs/admission-a-newcomer-passes-a-starving-session-in-a-storm.md
#[test]
#[should_panic(expected = "shows Overtaken")]
fn no_newcomer_passes_a_starving_session_in_a_storm() {
    never_show(Symptom::Overtaken, &[(620443, real()), (621401, real())]);
}

fn liars_by_default() -> Options {
    Options { liars: true, where_possible: true, ..Options::default() }
}

// Known issue: journal/bugs/admission-a-newcomer-passes-a-verified-answer-that-lacks-a-holder.md
#[test]
#[should_panic(expected = "shows Overtaken")]
fn no_newcomer_passes_a_verified_answer_that_waits_for_a_holder() {
    never_show(Symptom::Overtaken, &[(1116, liars_by_default())]);
}

#[test]
fn an_answer_whose_successor_has_three_of_its_hops_goes_on() {
    never_show(Symptom::Stuck, &[(2072, Options { cache_ends: true, drafts: true, ..liars_by_default() })]);
}

#[test]
fn a_dispute_between_slow_holders_that_both_lie_is_not_called_a_repair_for_long() {
    never_show(Symptom::LongWait, &[(831365, liars_by_default())]);
}

// Known issue: journal/bugs/notices-a-dispute-passes-for-a-repair.md
#[test]
#[should_panic(expected = "shows NotExplicit")]
fn a_dispute_that_is_computed_again_on_the_same_peers_is_not_called_a_repair() {
    let liars = Options { liars: true, drafts: true, ..Options::default() };
    never_show(Symptom::NotExplicit, &[(121490, liars.clone()), (121550, liars)]);
}

// Known issue: journal/bugs/notices-a-verified-token-comes-through-a-hop-that-is-not-shown.md
#[test]
#[should_panic(expected = "shows FalseRoute")]
fn a_verified_token_comes_through_the_route_that_is_shown() {
    let forging = Options { forge: Some(Forgery::Receipts), drafts: true, ..Options::default() };
    never_show(Symptom::FalseRoute, &[(7702916, forging.clone()), (7703275, forging)]);
}

fn late() -> Options {
    Options { drafts: true, real_transport: true, late: true, ..Options::default() }
}

// Known issue: journal/bugs/notices-a-late-answer-passes-for-a-fault.md
#[test]
#[should_panic(expected = "shows NotExplicit")]
fn a_sound_chain_on_slow_connections_is_told_of_no_repair_and_no_hole() {
    never_show(
        Symptom::NotExplicit,
        &[(912169, real()), (941127, late()), (912113, real()), (941207, late())],
    );
}

// Known issue: journal/bugs/admission-a-prompt-that-moves-loses-its-turn.md
#[test]
#[should_panic(expected = "shows NotExplicit")]
fn a_long_prompt_on_very_slow_peers_has_its_first_token_in_time() {
    let drafts = Options { drafts: true, ..Options::default() };
    never_show(Symptom::NotExplicit, &[(910371, real()), (920026, drafts)]);
}

// Known issue: journal/bugs/notices-a-late-client-misjudges-a-cut.md
#[test]
#[should_panic(expected = "shows NotExplicit")]
fn a_late_client_in_a_cut_tells_of_no_hole_that_is_not_there() {
    let late = Options { late: true, ..Options::default() };
    never_show(Symptom::NotExplicit, &[(259, late.clone()), (479, late)]);
}

// Known issue: journal/bugs/notices-a-late-client-misjudges-a-cut.md
#[test]
#[should_panic(expected = "shows HiddenHole")]
fn a_late_client_in_a_cut_tells_of_a_hole_in_time() {
    let late = Options { late: true, ..Options::default() };
    never_show(Symptom::HiddenHole, &[(3391, late.clone()), (3122, late)]);
}
