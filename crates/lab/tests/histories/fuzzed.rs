//! What the fuzzer excuses, and what it does not.

use relay_lab::fuzz::Symptom::{self, LongWait, NeedlessRefusal, NotExplicit};
use relay_lab::fuzz::{excused_waits, judge};
use relay_lab::history::Reason::{Capacity, Repairing};
use relay_lab::history::{End, Fault, FaultKind, Ms};

use crate::story::Story;

fn symptoms(story: &Story) -> Vec<Symptom> {
    judge(&story.scenario, &story.history, &Default::default())
        .iter()
        .map(|problem| problem.symptom)
        .collect()
}

/// `back` crashes after the first token, and the second comes so long afterwards.
fn repair_of(ms: Ms) -> Story {
    let mut story = Story::new();
    story
        .session(0, &[5_000, 5_000 + ms])
        .crashes(5_000, "back")
        .routed(5_100, "spare")
        .told(6_000, Repairing);
    story
}

#[test]
fn a_world_of_ordinary_costs_excuses_no_long_repair() {
    assert_eq!(symptoms(&repair_of(10_000)), []);
    assert_eq!(symptoms(&repair_of(10_001)), [LongWait]);
}

#[test]
fn a_slow_world_excuses_twice_what_a_cold_start_costs_there() {
    let slow_repair_of = |ms| {
        let mut story = repair_of(ms);
        story.scenario.peers[0].position_ms = 100.0;
        symptoms(&story)
    };
    // Five positions pass 12 blocks in 6,000 ms, and a step passes 24 and the head in 2,525 ms. Four and a half
    // round trips take 297 ms, and three links 3 ms.
    assert_eq!(slow_repair_of(2 * 8_825), []);
    assert_eq!(slow_repair_of(2 * 8_825 + 1), [LongWait]);
}

#[test]
fn the_waits_that_only_the_allowance_lets_pass_are_counted() {
    let excused = |mut story: Story| {
        story.scenario.peers[0].position_ms = 300.0;
        excused_waits(&story.scenario, &story.history, &Default::default())
    };
    assert_eq!([10_000, 10_001, 54_000].map(|ms| excused(repair_of(ms))), [0, 1, 0]);
    let mut story = Story::new();
    story.session(0, &[34_000]);
    assert_eq!(excused(story), 1);
}

#[test]
fn a_slow_spell_is_an_excuse_only_where_a_block_has_no_healthy_holder() {
    let while_slow = |peer: &str| {
        let mut story = Story::new();
        let kind = FaultKind::Slow { factor: 100.0 };
        story.history.faults.push(Fault { ms: 1_000, until_ms: 16_000, peer: peer.into(), kind });
        symptoms(story.session(0, &[1_000, 17_000]).told(2_000, Capacity))
    };
    assert_eq!((while_slow("front"), while_slow("back")), (vec![], vec![LongWait]));
}

#[test]
fn a_first_token_may_be_late_only_where_the_prefill_is_slow() {
    let mut story = Story::new();
    story.session(0, &[34_000]);
    assert_eq!(symptoms(&story), [NotExplicit]);
    story.scenario.peers[0].position_ms = 300.0;
    assert_eq!(symptoms(&story), []);
}

#[test]
fn a_refusal_needs_a_cause() {
    let refused = || {
        let mut story = Story::new();
        story.session(0, &[]).ends(9_000, End::Refused).scenario.expect.refused_max = 1.0;
        story
    };
    assert_eq!(symptoms(refused().crashes(1_000, "spare")), [NeedlessRefusal], "its chain stayed sound");
    assert_eq!(symptoms(refused().crashes(1_000, "back")), []);
    assert_eq!(symptoms(refused().allowing_capacity_stalls()), []);

    let mut turned_away = refused();
    assert_eq!(symptoms(turned_away.with(|session| session.routes.clear())), [NeedlessRefusal]);
    assert_eq!(symptoms(turned_away.crashes(1_000, "spare")), []);
}
