//! A session resumes within 10 s wherever every block has a live holder.

use relay_lab::check::Breach;

use super::{runs, runs_of_seeds};
use crate::cuts::{FLAPPING, heals_in_three_seconds};

const LONG_WAIT: &str = "a session waited too long";

// Known issue: journal/bugs/p6-long-waits-after-faults.md
#[test]
#[should_panic(expected = "a session waited too long")]
fn long_sessions_resume_in_time_when_their_holders_come_back_empty() {
    for run in runs(include_str!("worlds/heavy.toml")) {
        run.patient().must_not(Breach::LongWait, LONG_WAIT);
    }
}

// Known issue: journal/bugs/w1-k8-herds.md
#[test]
#[should_panic(expected = "a session waited too long")]
fn a_herd_resumes_in_time_when_two_peers_must_replace_one() {
    runs(include_str!("worlds/herd.toml")).for_each(|run| run.must_not(Breach::LongWait, LONG_WAIT));
}

// Known issue: journal/bugs/k7-cold-replay.md
#[test]
#[should_panic(expected = "a session waited too long")]
fn a_large_model_s_session_resumes_in_time_on_a_cold_holder() {
    runs(include_str!("worlds/large-model.toml")).for_each(|run| run.must_not(Breach::LongWait, LONG_WAIT));
}

// Known issue: journal/bugs/k10-real-cuts.md
#[test]
#[should_panic(expected = "a heal took")]
fn so_do_cuts_that_flap() {
    heals_in_three_seconds(FLAPPING);
}

// Known issue: journal/bugs/k11-late-clients.md
#[test]
#[should_panic(expected = "a session waited too long")]
fn a_client_that_is_short_of_cpu_replaces_a_dead_peer_in_time() {
    // Few seeds show it.
    runs_of_seeds(include_str!("worlds/late-clients.toml"), 1..1001)
        .for_each(|run| run.must_not(Breach::LongWait, LONG_WAIT));
}

// Known issue: journal/bugs/k12-stuck-batches-and-dead-neighbours.md
#[test]
#[should_panic(expected = "a session waited too long")]
fn a_slow_spell_that_is_over_holds_no_repair_up() {
    runs(include_str!("worlds/slow-spell.toml")).for_each(|run| run.must_not(Breach::LongWait, LONG_WAIT));
}

// Known issue: journal/bugs/k12-stuck-batches-and-dead-neighbours.md
#[test]
#[should_panic(expected = "a session waited too long")]
fn a_repair_gets_past_a_row_of_dead_peers_in_time() {
    runs(include_str!("worlds/row-of-dead-peers.toml"))
        .for_each(|run| run.must_not(Breach::LongWait, LONG_WAIT));
}
