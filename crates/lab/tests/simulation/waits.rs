//! A session resumes within 10 s wherever every block has a live holder.

use relay_lab::check::Breach;

use crate::known_issues::runs;

#[test]
fn a_repair_does_not_try_dead_holders_one_after_another() {
    for run in runs(include_str!("worlds/dead-among-live-holders.toml")).take(12) {
        run.must_not(Breach::LongWait, "a session waited too long");
    }
}
