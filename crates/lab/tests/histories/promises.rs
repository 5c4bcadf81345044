//! Each promise, just kept and just broken.

use relay_lab::check::Promise::{Covered, Exact, ExistingFirst, Explicit, InOrder, Survives};
use relay_lab::check::check;
use relay_lab::history::Reason::{Capacity, NoHolder, Repairing};
use relay_lab::history::{End, Fault, FaultKind, PeerState, Route};

use crate::story::{END, Story};

fn three_tokens() -> Story {
    let mut story = Story::new();
    story.session(0, &[100, 200, 300]);
    story
}

/// A first token at 1 s, and the second at `ms`.
fn waits_until(ms: i64) -> Story {
    let mut story = Story::new();
    story.session(0, &[1_000, ms]);
    story
}

#[test]
fn tokens_and_digest_must_be_the_references() {
    three_tokens().keeps_all();
    three_tokens().with(|session| session.tokens[1].id ^= 1).breaks(Exact, 200);
    three_tokens().with(|session| session.digest = "0".repeat(16)).breaks(Exact, 300);
    three_tokens().with(|session| session.prompt.clear()).breaks(Exact, 100);
}

#[test]
fn a_done_session_has_all_its_tokens_and_a_cancelled_one_a_prefix() {
    three_tokens().with(|session| session.max_tokens = 4).breaks(Exact, 300);
    three_tokens().with(|session| session.max_tokens = 2).breaks(Exact, 300);
    let mut story = Story::new();
    story.session(58_000, &[58_500, 59_000]).ends(END, End::Cancelled).keeps_all();
    story.with(|session| _ = session.tokens.pop()).breaks(Exact, END);
}

#[test]
fn a_history_of_another_model_is_not_judged() {
    let mut story = three_tokens();
    story.history.run.model = "seeded:2".into();
    assert!(check(&story.scenario, &story.history).is_err());
}

#[test]
fn indices_have_no_gap_or_repeat() {
    three_tokens().with(|session| session.tokens[2].index = 3).breaks(InOrder, 300);
    three_tokens().with(|session| session.tokens[1].index = 0).breaks(InOrder, 200);
    three_tokens().with(|session| session.tokens[2].ms = 150).breaks(InOrder, 150);
}

#[test]
fn no_session_fails_by_any_name() {
    for end in [End::Failed, End::Refused, End::Cancelled] {
        let mut story = three_tokens();
        story.scenario.expect.refused_max = 1.0;
        story.ends(400, end).breaks(Survives, 400);
    }
}

#[test]
fn a_wait_may_last_ten_seconds() {
    waits_until(11_000).told(2_000, Capacity).keeps_all();
    waits_until(11_001).told(2_000, Capacity).breaks(Survives, 11_000);
}

#[test]
fn resume_s_sets_the_limit_on_a_wait() {
    let resumes_at = |ms| {
        let mut story = waits_until(ms);
        story.told(2_000, Capacity).scenario.expect.resume_s = 25.0;
        story
    };
    resumes_at(26_000).keeps_all();
    resumes_at(26_001).breaks(Survives, 26_000);
}

#[test]
fn the_wait_that_the_end_of_the_run_cuts_short_counts() {
    three_tokens().told(2_000, Capacity).ends(END, End::Cancelled).breaks(Survives, 10_300);
}

#[test]
fn the_clock_starts_again_when_a_peer_of_the_route_is_lost() {
    waits_until(14_000).crashes(4_000, "back").told(5_000, Repairing).keeps_all();
    waits_until(14_001).crashes(4_000, "back").told(5_000, Repairing).breaks(Survives, 14_000);
    waits_until(14_000).change(4_000, "back", PeerState::Frozen, [12, 24]).told(5_000, Repairing).keeps_all();
    waits_until(14_000).cut(4_000, 20_000, &["back"], &[]).told(5_000, Repairing).keeps_all();
}

#[test]
fn other_losses_leave_the_clock_running() {
    waits_until(14_000).crashes(4_000, "spare").told(5_000, Capacity).breaks(Survives, 11_000);
    waits_until(14_000)
        .routed(3_000, "spare")
        .crashes(4_000, "back")
        .told(5_000, Repairing)
        .breaks(Survives, 11_000);
    waits_until(14_000).cut(4_000, 20_000, &[], &["east"]).told(5_000, Capacity).breaks(Survives, 11_000);
    waits_until(14_000).crashes(12_000, "back").told(5_000, Repairing).breaks(Survives, 11_000);
}

#[test]
fn a_session_resumes_within_ten_seconds_of_coverage_returning() {
    let resumes_at = |ms| {
        let mut story = waits_until(ms);
        story.crashes(2_000, "front").told(5_000, NoHolder).serves(30_000, "heir", [0, 12]);
        story
    };
    resumes_at(40_000).keeps_all();
    resumes_at(40_001).breaks(Survives, 40_000);
}

#[test]
fn a_holder_out_of_reach_is_no_holder() {
    let mut story = waits_until(40_000);
    story.crashes(2_000, "back").cut(0, 30_000, &[], &["west"]).told(5_000, NoHolder).keeps_all();
    story.history.cuts[0].one_way = true;
    story.keeps_all();
}

#[test]
fn with_capacity_stalls_only_time_under_that_notice_is_free() {
    waits_until(40_000).allowing_capacity_stalls().told(5_000, Capacity).resumed(34_000).keeps_all();
    waits_until(40_000)
        .allowing_capacity_stalls()
        .told(5_000, Capacity)
        .resumed(33_000)
        .breaks(Survives, 39_000);
}

#[test]
fn a_wait_of_over_five_seconds_holds_a_notice_in_time() {
    waits_until(6_000).keeps_all();
    waits_until(6_001).breaks(Explicit, 6_000);
    waits_until(8_000).told(6_000, Capacity).keeps_all();
    waits_until(8_000).told(6_001, Capacity).breaks(Explicit, 6_000);
    waits_until(8_000).told(900, Capacity).breaks(Explicit, 6_000);
    waits_until(8_000).resumed(2_000).breaks(Explicit, 6_000);
}

#[test]
fn no_holder_needs_a_hole() {
    waits_until(4_000).crashes(2_000, "back").told(3_000, NoHolder).breaks(Explicit, 3_000);
    waits_until(4_000).cut(2_000, 2_500, &["front"], &[]).told(3_000, NoHolder).keeps_all();
    waits_until(9_000)
        .cut(2_000, 2_500, &["front"], &[])
        .told(3_000, Repairing)
        .told(8_000, NoHolder)
        .breaks(Explicit, 8_000);
}

#[test]
fn a_witness_that_freezes_makes_repairing_true_but_leaves_the_clock_running() {
    let witnessed = |ms| {
        let mut story = waits_until(ms);
        let chain = vec![("spare".into(), 12, 24).into()];
        story.with(|session| session.witnesses.push(Route { ms: 0, chain })).told(5_000, Repairing);
        story
    };
    witnessed(9_000).breaks(Explicit, 5_000);
    witnessed(9_000).change(4_000, "spare", PeerState::Frozen, [12, 24]).keeps_all();
    witnessed(14_000).change(4_000, "spare", PeerState::Frozen, [12, 24]).breaks(Survives, 11_000);
}

#[test]
fn a_lasting_hole_is_called_no_holder() {
    let in_a_hole = || {
        let mut story = waits_until(20_000);
        story.cut(2_000, 19_000, &["front"], &[]).told(3_000, Repairing);
        story
    };
    in_a_hole().told(7_000, NoHolder).keeps_all();
    in_a_hole().told(7_001, NoHolder).breaks(Explicit, 7_000);
    in_a_hole().told(4_000, NoHolder).told(9_000, Capacity).breaks(Explicit, 9_000);
}

#[test]
fn repairing_needs_something_to_repair() {
    waits_until(8_000).told(3_000, Repairing).breaks(Explicit, 3_000);
    waits_until(8_000).told(3_000, Repairing).routed(4_000, "spare").keeps_all();
    let mut story = waits_until(8_000);
    let kind = FaultKind::Slow { factor: 10.0 };
    story.history.faults.push(Fault { ms: 500, until_ms: 9_000, peer: "back".into(), kind });
    story.told(3_000, Repairing).keeps_all();
}

#[test]
fn an_answer_comes_within_thirty_seconds() {
    Story::new().session(0, &[30_000]).keeps_all();
    Story::new().session(0, &[30_001]).breaks(Explicit, 30_000);
    Story::new().session(30_000, &[]).ends(END, End::Cancelled).keeps_all();
    Story::new().session(29_999, &[]).ends(END, End::Cancelled).breaks(Explicit, 59_999);
}

/// A session of a world that allows 42 s for a first token.
fn slow_prefill(tokens: &[i64]) -> Story {
    let mut story = Story::new();
    (story.scenario.expect.first_token_s, story.scenario.expect.refused_max) = (42.0, 1.0);
    story.session(0, tokens);
    story
}

#[test]
fn first_token_s_allows_a_later_token_but_no_later_refusal() {
    slow_prefill(&[42_000]).progress(35_000, 1, 3).progress(40_000, 1, 3).keeps_all();
    slow_prefill(&[42_001]).progress(35_000, 1, 3).progress(40_000, 1, 3).breaks(Explicit, 42_000);
    slow_prefill(&[]).ends(30_000, End::Refused).keeps_all();
    slow_prefill(&[]).ends(30_001, End::Refused).breaks(Explicit, 30_000);
}

#[test]
fn from_thirty_seconds_to_the_first_token_a_notice_comes_every_five() {
    slow_prefill(&[35_000]).keeps_all();
    slow_prefill(&[35_001]).progress(29_000, 1, 3).breaks(Explicit, 35_000);
    slow_prefill(&[38_000]).told(33_000, Capacity).keeps_all();
    slow_prefill(&[38_001]).told(33_000, Capacity).breaks(Explicit, 38_000);
    slow_prefill(&[38_000]).resumed(33_000).breaks(Explicit, 35_000);
}

#[test]
fn progress_is_of_the_prompt_never_falls_and_ends_with_the_first_token() {
    slow_prefill(&[900]).progress(100, 2, 3).progress(200, 2, 3).progress(900, 3, 3).keeps_all();
    slow_prefill(&[900]).progress(100, 2, 3).progress(200, 1, 3).breaks(Explicit, 200);
    slow_prefill(&[900]).progress(100, 2, 4).breaks(Explicit, 100);
    slow_prefill(&[900]).progress(100, 4, 3).breaks(Explicit, 100);
    slow_prefill(&[900, 950]).progress(901, 3, 3).breaks(Explicit, 901);
}

#[test]
fn refusals_of_scored_sessions_stay_within_the_limit() {
    let mut story = three_tokens();
    story.session(50_000, &[]).ends(50_100, End::Refused).keeps_all();
    story.session(49_999, &[]).ends(50_100, End::Refused).breaks(ExistingFirst, 50_100);
    story.scenario.expect.refused_max = 0.5;
    story.keeps_all();
}

#[test]
fn nobody_is_admitted_past_a_starving_session() {
    // Under `capacity` for 4 s, and again from 8 s on: it starves from 14 s to 30 s.
    let starving = || {
        let mut story = waits_until(30_000);
        story.allowing_capacity_stalls().told(2_000, Capacity).resumed(6_000).told(8_000, Capacity);
        story
    };
    starving().session(14_000, &[15_000]).breaks(ExistingFirst, 15_000);
    starving().session(13_999, &[15_000]).keeps_all();
    starving().session(29_000, &[30_500]).keeps_all();

    let mut abroad = starving();
    abroad.session(14_000, &[15_000]).with(|session| session.region = "west".into());
    abroad.breaks(ExistingFirst, 15_000);
    abroad.cut(15_001, 20_000, &[], &["west"]).breaks(ExistingFirst, 15_000);
    abroad.cut(14_400, 14_500, &[], &["west"]).keeps_all();
}

#[test]
fn a_session_can_starve_before_its_first_token() {
    let starving = || {
        let mut story = slow_prefill(&[20_000]);
        story.told(2_000, Capacity);
        story
    };
    starving().session(12_000, &[13_000]).breaks(ExistingFirst, 13_000);
    starving().session(11_999, &[13_000]).keeps_all();
    starving().progress(12_500, 1, 3).session(12_000, &[13_000]).keeps_all();
}

#[test]
fn the_last_holder_does_not_move() {
    Story::new().serves(1_000, "back", [0, 12]).keeps_all();
    Story::new().serves(1_000, "front", [1, 13]).breaks(Covered, 1_000);
    Story::new().change(1_000, "front", PeerState::Loading, [0, 0]).breaks(Covered, 1_000);
    Story::new().change(1_000, "front", PeerState::Loading, [0, 12]).keeps_all();
    Story::new().serves(1_000, "back", [0, 12]).serves(1_001, "spare", [0, 12]).breaks(Covered, 1_001);
    Story::new().crashes(1_000, "front").keeps_all();
}

#[test]
fn a_mover_cannot_know_of_a_loss_two_seconds_old() {
    Story::new().crashes(1_000, "spare").serves(3_000, "back", [0, 12]).keeps_all();
    Story::new().crashes(1_000, "spare").serves(3_001, "back", [0, 12]).breaks(Covered, 3_001);
    Story::new()
        .change(1_000, "spare", PeerState::Frozen, [12, 24])
        .serves(3_001, "back", [0, 12])
        .breaks(Covered, 3_001);
}

#[test]
fn a_violation_tells_its_story_in_one_line() {
    let violations = waits_until(15_000).crashes(4_000, "back").told(5_000, Repairing).violations();
    assert_eq!(
        violations[0].to_string(),
        "promise 3 (survives) broken at 14.000 s for s0: it waited 14.000 s for token 1, over 10 s from \
         4.000 s on | 0.000 s route front:0..12 back:12..24 | 4.000 s back crashed | 5.000 s told repairing"
    );
}
