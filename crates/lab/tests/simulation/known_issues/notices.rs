//! What a user is told is true, and is told in time.

use relay_lab::check::Breach;
use relay_lab::fuzz::Symptom;
use relay_lab::scenario::Fault;

use super::runs;
use crate::notices::{cut_between_peers_is_no_shortage, storms_lack};

// Known issue: journal/bugs/k14e-notices-in-rare-storms.md
#[test]
#[should_panic(expected = "a notice was false or late")]
fn notices_are_true_and_in_time_in_every_storm() {
    let seeds = [
        5741, 8835, 1_000_987, 1_007_701, 1_009_337, 1_012_582, 1_016_505, 1_017_595, 1_017_857, 2_112_168,
        2_118_552,
    ];
    storms_lack(&seeds, &[Symptom::NotExplicit, Symptom::HiddenHole], "a notice was false or late");
    for run in runs(include_str!("worlds/one-holder-is-spared.toml")) {
        run.must_not(Breach::FalseNoHolder, "a notice was false or late");
    }
}

// Known issue: journal/bugs/k14e-notices-in-rare-storms.md
#[test]
#[should_panic(expected = "a hole was not called no_holder")]
fn a_client_that_is_short_of_cpu_always_tells_a_hole_within_five_seconds() {
    // About one seed in two thousand shows it, so the one that last did comes first.
    super::runs_of_seeds(
        include_str!("../worlds/hole-and-late-clients.toml"),
        [1882].into_iter().chain(41..3001),
    )
    .for_each(|run| run.must_not(Breach::HiddenHole, "a hole was not called no_holder"));
}

// Known issue: journal/bugs/k14f-holes-on-the-worst-links.md
#[test]
#[should_panic(expected = "a hole was not called no_holder")]
fn a_hole_among_holders_that_are_a_second_away_is_told_within_five_seconds() {
    let world = include_str!("../worlds/second-hole.toml")
        .replace("[[20, 200], [200, 30]], jitter = 0.1", "[[20, 700], [700, 30]], jitter = 0.6")
        .replace("pin = [0, 8], regions = [1, 1]", "pin = [0, 8], regions = [1, 0]")
        .replace("  { at_s = 2, do = \"freeze\", who = { class = \"many\" }, for_s = 3.5 },\n", "")
        .replace("at_s = 8", "at_s = 10");
    super::runs_of_seeds(&world, 1..201)
        .for_each(|run| run.must_not(Breach::HiddenHole, "a hole was not called no_holder"));
}

// Known issue: journal/bugs/p9a3-a-verified-prompt-is-passed.md
#[test]
#[should_panic(expected = "a newcomer passed a starving session")]
fn no_newcomer_passes_a_verified_session_that_has_long_lacked_a_holder() {
    for run in runs(include_str!("worlds/shunned-witness.toml")) {
        run.must_not(Breach::Overtaken, "a newcomer passed a starving session");
    }
}

// Known issue: journal/bugs/k14g-a-slow-token-has-no-notice.md
#[test]
#[should_panic(expected = "a long wait had no notice")]
fn a_wait_of_six_seconds_has_a_notice_where_every_token_takes_five() {
    for run in runs(include_str!("../worlds/blinking-slow-holder.toml")) {
        run.must_not(Breach::SilentWait, "a long wait had no notice");
    }
}

// Known issue: journal/bugs/p9h5-a-cut-between-the-most-distant-peers.md
#[test]
#[should_panic(expected = "capacity was said of a cut between peers")]
fn a_cut_between_peers_that_are_most_of_a_second_apart_is_not_called_a_shortage() {
    let world = include_str!("../worlds/roomy.toml").replace("sessions = 30", "sessions = 8");
    cut_between_peers_is_no_shortage(&world.replace("[[20]]", "[[800]]"));
}

// Known issue: journal/bugs/notices-a-late-answer-passes-for-a-lacking-holder.md
#[test]
#[should_panic(expected = "said to lack a holder")]
fn a_full_swarm_lacks_no_holder_though_one_is_late_for_a_moment() {
    for mut run in runs(include_str!("../worlds/uneven-spans.toml")) {
        for second in 1..30 {
            run.run_to(second.into());
            let holder = run.simulation.director().holders_of(4).next().unwrap();
            run.simulation.strike(holder, Fault::Freeze { for_s: 0.3 });
        }
        let mut errors = run.finish().sessions.into_iter().filter_map(|session| session.error);
        let untrue = errors.find(|error| error.contains("one more holder"));
        assert!(untrue.is_none(), "a full swarm was said to lack a holder: {untrue:?}");
    }
}
