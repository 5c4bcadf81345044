//! Seeds of the fuzzer that break a promise, for causes that have no world of their own yet.

use relay_lab::fuzz::{self, Options, Symptom};

/// A world may show its bug in only one draw in ten, and any change of the protocol is a new draw.
const REDRAWS: u64 = 150;

fn real() -> Options {
    Options { drafts: true, real_transport: true, patient: true, ..Options::default() }
}

fn never_show(symptom: Symptom, seeds: &[(u64, Options)]) {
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

// Known issue: journal/bugs/notices-a-hole-goes-unnamed-in-a-cut.md
#[test]
#[should_panic(expected = "shows HiddenHole")]
fn a_hole_that_a_cut_makes_is_named_within_five_seconds() {
    never_show(Symptom::HiddenHole, &[(611867, Options::default())]);
}
