//! A session resumes within 10 s wherever every block has a live holder.

use relay_lab::check::Breach;

use crate::known_issues::runs;

const LONG_WAIT: &str = "a session waited too long";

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
