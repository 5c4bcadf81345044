//! What a user is told is true, and is told in time.

use relay_lab::fuzz::Symptom;

use crate::notices::storms_lack;

// Known issue: journal/bugs/k14e-notices-in-rare-storms.md
#[test]
#[should_panic(expected = "a notice was false or late")]
fn notices_are_true_and_in_time_in_every_storm() {
    let seeds = [
        5741, 8835, 1_000_987, 1_007_701, 1_009_337, 1_012_582, 1_016_505, 1_017_595, 1_017_857, 2_112_168,
        2_118_552,
    ];
    storms_lack(&seeds, &[Symptom::NotExplicit, Symptom::HiddenHole], "a notice was false or late");
}
