//! Long prompts: what their user sees meanwhile, and what they leave behind.

use crate::harness::Swarm;

/// A position takes 8 ms to pass the model, so a prompt of 1,000 takes 8 s on any machine.
fn slow_swarm() -> Swarm {
    Swarm::of("seeded:8", "--step-ms 1 --position-ms 1")
}

#[test]
fn a_long_prefill_reports_its_progress() {
    let mut swarm = slow_swarm();
    let _peer = swarm.pinned(&["0..8"]);
    let mut session = swarm.generate(1000, 3);
    let progress = session.process.until(|line| line.is("progress") && line.json["done"] != 0);
    assert_eq!(progress.json["total"], 1000);
    session.finish();
}

#[test]
fn an_abandoned_prompt_keeps_nobody_out() {
    let mut swarm = slow_swarm();
    let _peer = swarm.pinned(&["0..8"]);
    let mut abandoned = swarm.generate(4000, 3);
    abandoned.process.until(|line| line.is("progress") && line.json["done"] != 0);
    abandoned.process.kill();
    swarm.generate(5, 3).finish();
}

#[test]
fn a_request_that_can_never_fit_is_bad_input() {
    let mut swarm = Swarm::of("seeded:8", "--cache-positions 256");
    let _peer = swarm.pinned(&["0..8"]);
    swarm.generate(200, 100).process.expect_error(2, &["299 positions", "within 256 tokens"]);
    swarm.generate(200, 56).finish();
}
