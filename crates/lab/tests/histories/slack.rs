//! The scores of slack, and the count of broken promises by kind, against sums done by hand.

use relay_lab::history::{Mode, Ms, Reason, Shortage};
use relay_lab::score::Figure;
use serde_json::json;

use crate::story::Story;

fn near_misses(story: &Story) -> (usize, Figure) {
    let slack = story.scores().slack;
    (slack.near_misses, slack.near_miss_max)
}

#[test]
fn a_near_miss_is_over_half_of_the_limit_whether_or_not_it_breaks_it_or_is_scored() {
    let mut story = Story::new();
    assert_eq!(near_misses(story.session(0, &[9_000, 14_000])), (0, Figure(0.0)));
    assert_eq!(near_misses(story.session(50_000, &[51_000, 56_001])), (1, Figure(5_001.0)));
    assert_eq!(near_misses(story.session(0, &[1_000, 7_000, 19_000])), (3, Figure(12_000.0)));
    story.scenario.expect.resume_s = 20.0;
    assert_eq!(near_misses(&story), (1, Figure(12_000.0)));
}

#[test]
fn a_near_miss_is_counted_as_promise_3_counts_it() {
    let waiting =
        |story: &mut Story| near_misses(story.session(0, &[1_000, 10_000]).told(8_000, Reason::Capacity));
    assert_eq!(waiting(&mut Story::new()), (1, Figure(9_000.0)));
    assert_eq!(waiting(Story::new().crashes(4_000, "back")), (1, Figure(6_000.0)), "from the loss on");
    assert_eq!(waiting(Story::new().cut(3_000, 6_000, &["front"], &[])), (0, Figure(0.0)), "not in a hole");
    assert_eq!(waiting(Story::new().allowing_capacity_stalls()), (1, Figure(7_000.0)));
}

/// A session of four positions waits from 1 s until `resumed`, and is told `capacity` at `told`.
fn starved(told: Ms, resumed: Ms) -> Story {
    let mut story = Story::new();
    story.allowing_capacity_stalls().session(0, &[1_000, resumed]).told(told, Reason::Capacity);
    story.with(|session| session.client = "c0".into());
    story
}

#[test]
fn a_wait_is_excused_if_only_its_notice_keeps_it_within_the_limit() {
    let excused = |story: &Story| story.scores().slack.excused_waits;
    assert_eq!(excused(&starved(2_000, 11_001)), 1);
    assert_eq!(excused(&starved(2_000, 11_000)), 0, "it needs no excuse");
    assert_eq!(excused(&starved(11_001, 20_000)), 0, "it breaks the promise all the same");
    assert_eq!(excused(starved(2_000, 19_000).crashes(10_000, "back")), 0, "the clock started again");
}

#[test]
fn an_excused_wait_is_unfounded_if_nothing_that_it_needs_was_ever_short() {
    let unfounded = |ms, busy: &str, region: &str, room| {
        let mut story = starved(2_000, 20_000);
        story.history.shortages.push(Shortage {
            ms,
            busy: [busy.into()].into(),
            room: [(region.into(), room)].into(),
        });
        story.scores().slack.unfounded_waits.unwrap()
    };
    assert_eq!(["c0", "back", "c1", "spare"].map(|busy| unfounded(5_000, busy, "east", 4)), [0, 0, 1, 1]);
    assert_eq!(["east", "west"].map(|region| unfounded(5_000, "c1", region, 3)), [0, 1]);
    assert_eq!([999, 20_000].map(|ms| unfounded(ms, "c0", "east", 0)), [1, 1], "outside the wait");

    let mut story = starved(2_000, 20_000);
    story.history.run.mode = Mode::Processes;
    assert_eq!(story.scores().slack.unfounded_waits, None);
}

#[test]
fn the_last_line_counts_broken_promises_by_kind() {
    let mut story = Story::new();
    story.session(0, &[1_000, 12_000]).session(0, &[1_000, 7_000]).session(0, &[31_000]);
    let line = serde_json::to_value(story.session(0, &[1_000, 2_000]).told(1_500, Reason::NoHolder).scores())
        .unwrap();
    let kinds = json!({ "long_wait": 1, "silent_wait": 2, "late_answer": 1, "false_no_holder": 1 });
    assert_eq!([&line["violations_by_kind"], &line["near_misses"]], [&kinds, &json!(2)]);
}
