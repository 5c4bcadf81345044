//! A session resumes within 10 s wherever every block has a live holder.

use relay_lab::check::Breach;

use crate::known_issues::{Run, runs, runs_of_seeds};

const LONG_WAIT: &str = "a session waited too long";
const HEAVY: &str = include_str!("known_issues/worlds/heavy.toml");

#[test]
fn a_herd_resumes_in_time_when_two_peers_must_replace_one() {
    runs(include_str!("known_issues/worlds/herd.toml"))
        .for_each(|run| run.must_not(Breach::LongWait, LONG_WAIT));
}

#[test]
fn a_repair_does_not_try_dead_holders_one_after_another() {
    for run in runs(include_str!("worlds/dead-among-live-holders.toml")).take(12) {
        run.must_not(Breach::LongWait, LONG_WAIT);
    }
}

#[test]
fn a_short_cut_costs_a_slow_session_no_kv_cache() {
    for run in runs(include_str!("worlds/blinking-slow-holder.toml")).take(10) {
        run.must_not(Breach::LongWait, LONG_WAIT);
    }
}

#[test]
fn of_two_long_replays_on_one_holder_the_first_ends_in_time() {
    let world = HEAVY
        .replace("sessions = 6", "sessions = 2")
        .replace(r#""tile1", count = 3"#, r#""tile1", count = 1"#);
    runs(&world).take(10).for_each(|run| assert!(run.count(Breach::LongWait) <= 1, "both waited too long"));
}

#[test]
fn a_repair_does_not_wait_behind_newcomers_overdue_prefills() {
    for run in runs(include_str!("worlds/crash-among-prefills.toml")).take(6) {
        run.must_not(Breach::LongWait, LONG_WAIT);
    }
}

#[test]
fn a_queued_replay_moves_to_a_holder_that_is_idle() {
    let world = HEAVY.replace("sessions = 6", "sessions = 3").replace("bytes = 16384", "bytes = 1024");
    runs(&world).for_each(|run| run.must_not(Breach::LongWait, LONG_WAIT));
}

#[test]
fn a_repair_gets_past_twenty_dead_holders_in_time_on_real_connections() {
    let world = include_str!("worlds/dead-among-live-holders.toml")
        .replace("dht_lag_s = 30", "dht_lag_s = 30, real_transport = true");
    // About one seed in eight showed it.
    runs_of_seeds(&world, 1..201).for_each(|run| run.must_not(Breach::LongWait, LONG_WAIT));
}

#[test]
fn a_young_swarm_keeps_a_long_prompt_off_a_lossy_path() {
    for history in runs(include_str!("worlds/young-lossy-swarm.toml")).map(Run::finish) {
        // It takes 7 s in a swarm that is a minute older.
        let first_ms = history.sessions[0].tokens.first().map_or(i64::MAX, |token| token.ms);
        assert!(first_ms < 14_000, "a prompt was sent over a lossy path, and took {first_ms} ms");
    }
}

#[test]
fn a_peer_that_waits_for_a_core_replays_beside_steps_in_time() {
    for run in runs(include_str!("worlds/late-source.toml")).take(12) {
        run.must_not(Breach::LongWait, LONG_WAIT);
    }
}
