//! Scores against sums done by hand.

use relay_lab::history::{Copies, End, Kept, Spent, Stock};
use relay_lab::scenario::{Scenario, Turns};
use relay_lab::score::{Figure, idle_chain_ms};
use serde_json::json;

use crate::story::{END, Story};

#[test]
fn the_main_jobs_idle_chain_is_293_ms() {
    let scenario = Scenario::parse(include_str!("../../../../scenarios/lanternfish.toml"), &[]).unwrap();
    assert_eq!(idle_chain_ms(&scenario).round(), 293.0);
}

#[test]
fn pace_holds_every_wait() {
    let scores = Story::new().session(1_000, &[2_000, 2_100, 4_000, 4_200]).scores();
    assert_eq!(
        [scores.pace_p99, scores.pause_max, scores.first_token_p50],
        [800.0, 1_900.0, 1_000.0].map(Figure)
    );
}

#[test]
fn a_cancelled_session_is_extended_at_the_rate_that_it_kept() {
    // Two more tokens in the 12 s to the end: 6 s each, so the tenth would come 1 + 9 * 6 s after asking.
    let scores = Story::new().session(47_000, &[48_000, 49_000, 50_000]).ends(END, End::Cancelled).scores();
    assert_eq!([scores.pace_p50, scores.pause_max], [5_500.0, 10_000.0].map(Figure));
}

#[test]
fn a_cancelled_session_with_one_token_has_an_infinite_pace() {
    let scores = Story::new().session(49_000, &[59_000]).ends(END, End::Cancelled).scores();
    let line = serde_json::to_value(scores).unwrap();
    assert_eq!([&line["pace_p99"], &line["first_token_p99"]], [&json!("inf"), &json!(10_000.0)]);
}

#[test]
fn percentiles_are_by_nearest_rank() {
    let mut story = Story::new();
    (1..=150).for_each(|ms| _ = story.session(0, &[ms]));
    let scores = story.scores();
    assert_eq!([scores.pace_p50, scores.pace_p99], [75.0, 149.0].map(Figure));
}

#[test]
fn only_the_window_is_scored_but_all_its_tokens_are_throughput() {
    let mut story = Story::new();
    story.scenario.warmup_s = 10.0;
    story.scenario.measure_s = 10.0;
    story.session(9_999, &[9_999, 10_000, 11_000]).session(10_000, &[10_100]).session(20_000, &[20_000]);
    let scores = story.session(19_999, &[]).ends(20_500, End::Refused).scores();
    assert_eq!((scores.sessions, scores.refused_share, scores.violations), (2, 0.5, 1));
    assert_eq!([scores.tokens_per_s, scores.pace_p99], [0.3, 100.0].map(Figure));
}

#[test]
fn a_refusal_after_the_window_counts_only_for_the_whole_run() {
    let mut story = Story::new();
    story.scenario.measure_s = 10.0;
    let scores = story.session(20_000, &[]).ends(20_500, End::Refused).scores();
    assert_eq!((scores.refused_share, scores.refused_in_all), (0.0, 1));
}

#[test]
fn a_hole_lasts_while_some_block_has_no_holder_and_counts_from_time_0() {
    let mut story = Story::new();
    story.crashes(-4_000, "front").serves(3_000, "front", [0, 12]).cut(0, END, &["front"], &[]);
    assert_eq!(story.scores().hole_max, Figure(3_000.0));
    story.crashes(2_000, "back").crashes(2_500, "spare").serves(7_000, "heir", [12, 24]);
    assert_eq!(story.scores().hole_max, Figure(7_000.0));
}

#[test]
fn follow_ups_are_the_turns_after_the_first() {
    let mut story = Story::new();
    for (turn, first_token) in [(0, 9_000), (1, 300), (2, 500)] {
        story.session(0, &[first_token]).with(|session| session.turn = Some(turn));
    }
    assert_eq!(story.scores().follow_up_p50, None);
    story.scenario.load.turns = Some(Turns { count: [3, 3], think_s: [0.0, 0.0] });
    let scores = story.scores();
    assert_eq!([scores.follow_up_p50, scores.follow_up_p99], [300.0, 500.0].map(|ms| Some(Figure(ms))));
}

#[test]
fn a_heal_is_the_longest_wait_after_a_cut_of_a_session_that_it_held_up() {
    let heal = |tokens: &[i64]| {
        Story::new().cut(5_000, 20_000, &[], &["east"]).session(0, tokens).scores().heal_max.unwrap().0
    };
    assert_eq!(heal(&[4_000, 23_000, 24_000]), 3_000.0, "counted from the cut's end");
    assert_eq!(heal(&[19_000, 23_000, 29_999, 45_000]), 15_001.0, "a wait that begins within 10 s");
    assert_eq!(heal(&[19_000, 23_000, 30_000, 45_000]), 7_000.0);
    assert_eq!(heal(&[19_001, 29_000]), 0.0, "it had not waited 1 s");
    assert_eq!(heal(&[29_000]), 0.0, "it had had no token");

    let mut story = Story::new();
    assert_eq!(story.session(0, &[4_000, 31_000]).scores().heal_max, None);
    story.cut(5_000, 20_000, &[], &["west"]).cut(5_000, 30_000, &[], &["east"]);
    assert_eq!(story.scores().heal_max, Some(Figure(1_000.0)), "its own region was still cut off at 20 s");
}

#[test]
fn bytes_per_token_are_those_of_the_scored_window() {
    let mut story = Story::new();
    story.session(49_000, &[49_500, 49_900, 50_000]).history.run.scored_bytes = Some(3_000);
    assert_eq!(story.scores().bytes_per_token, Some(Figure(1_500.0)));
}

#[test]
fn sessions_that_lost_a_peer_and_peers_that_moved_are_counted() {
    let mut story = Story::new();
    story.serves(-1_000, "front", [0, 14]).serves(500, "front", [0, 13]).crashes(1_000, "back");
    let scores = story.session(0, &[400]).session(0, &[3_000]).scores();
    assert_eq!((scores.peer_moves, scores.harmed_sessions, scores.unharmed_pace_p99), (1, 1, Figure(400.0)));
}

#[test]
fn distance_is_what_the_other_parts_leave_over() {
    let spent = Spent { compute_ms: 100.0, queue_ms: 20.0, link_ms: 10.0, repair_ms: 70.0, price_ms: 0.0 };
    let scores = Story::new().session(0, &[300, 500]).with(|session| session.spent = Some(spent)).scores();
    let parts = scores.slowest_token_ms.unwrap();
    assert_eq!([parts.compute, parts.distance], [50.0, 150.0].map(Figure));
}

#[test]
fn a_long_run_holds_its_last_20_minutes_against_minutes_10_to_30() {
    let mut story = Story::new();
    assert_eq!(story.scores().wear, None);
    story.scenario.measure_s = 3_600.0;
    for (minute, pace, bytes) in [(9, 1, 1), (10, 200, 10), (29, 300, 30), (39, 2, 2), (40, 700, 90)] {
        let (ms, kept) = (minute * 60_000, Kept { mean: bytes, peak: 2 * bytes });
        story.session(ms, &[ms + pace]);
        story.history.stocks.push(Stock { ms, peer_table_bytes: kept, ..Stock::default() });
    }
    let wear = story.scores().wear.unwrap();
    assert_eq!([wear.early.pace_p50, wear.late.pace_p50], [200.0, 700.0].map(Figure));
    let kept = [wear.early, wear.late].map(|it| it.memory.unwrap().peer_table_bytes);
    assert_eq!(kept, [Kept { mean: 20, peak: 60 }, Kept { mean: 90, peak: 180 }]);
}

#[test]
fn copies_are_scored_over_all_hops_of_the_scored_window() {
    let mut story = Story::new();
    assert_eq!(story.scores().copied_share, None);
    let window = story.scenario.scored_ms();
    for (ms, hops, begun, current) in
        [(window.start, 10, 10, 10), (window.start + 1, 30, 24, 20), (window.end, 9, 0, 0)]
    {
        story.history.stocks.push(Stock { ms, copies: Copies { hops, begun, current }, ..Stock::default() });
    }
    assert_eq!((story.scores().copied_share, story.scores().filling_share), (Some(0.75), Some(0.1)));
}
