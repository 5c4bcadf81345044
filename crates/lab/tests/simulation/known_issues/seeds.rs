//! Seeds of the fuzzer that break a promise, for causes that have no world of their own yet.

use relay_lab::fuzz::{self, Options, Symptom};

fn real() -> Options {
    Options { drafts: true, real_transport: true, patient: true, ..Options::default() }
}

fn never_show(symptom: Symptom, seeds: &[(u64, Options)]) {
    for (seed, options) in seeds {
        let problems = fuzz::trial(*seed, options).unwrap().problems;
        assert!(problems.iter().all(|it| it.symptom != symptom), "seed {seed} shows {symptom:?}");
    }
}

// Known issue: journal/bugs/admission-a-first-token-after-minutes.md
#[test]
#[should_panic(expected = "shows NotExplicit")]
fn a_newcomer_in_a_storm_is_served_or_refused_in_time() {
    never_show(Symptom::NotExplicit, &[(610149, Options::default())]);
}

// Known issue: journal/bugs/admission-a-newcomer-passes-a-starving-session-in-a-storm.md
#[test]
#[should_panic(expected = "shows Overtaken")]
fn no_newcomer_passes_a_starving_session_in_a_storm() {
    never_show(Symptom::Overtaken, &[(620443, real()), (621401, real())]);
}

// Known issue: journal/bugs/notices-a-hole-goes-unnamed-in-a-cut.md
#[test]
#[should_panic(expected = "shows HiddenHole")]
fn a_hole_that_a_cut_makes_is_named_within_five_seconds() {
    never_show(Symptom::HiddenHole, &[(611867, Options::default())]);
}

// Known issue: journal/bugs/admission-prefills-begun-in-vain.md
#[test]
#[should_panic(expected = "shows NeedlessRefusal")]
fn no_sound_prefill_is_refused_in_a_storm() {
    never_show(Symptom::NeedlessRefusal, &[(611643, Options::default()), (620828, real())]);
}
