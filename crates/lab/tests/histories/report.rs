//! The numbers that the report's page is given to draw.

use relay_lab::report;
use serde_json::{Value, json};

use crate::story::Story;

fn data(story: &Story) -> Value {
    let page = report::html(&story.scenario, &story.history, &story.violations(), &story.scores());
    let (_, rest) = page.split_once("const DATA = ").unwrap();
    serde_json::from_str(rest.split_once(";</script>").unwrap().0).unwrap()
}

#[test]
fn even_the_briefest_hole_shows() {
    let data = data(Story::new().crashes(1_100, "front").serves(1_200, "front", [0, 12]));
    let first_steps = |block: usize| data["series"]["holders"][block].as_array().unwrap()[..4].to_vec();
    assert_eq!(first_steps(0), [1, 1, 0, 1]);
    assert_eq!(first_steps(12), [2, 2, 2, 2]);
}

#[test]
fn a_peers_load_is_its_time_in_chains_over_its_time_serving() {
    let data = data(Story::new().session(0, &[25_000]).routed(10_000, "spare").crashes(8_000, "back"));
    let loads: Vec<_> =
        data["peers"].as_array().unwrap().iter().map(|it| [&it["peer"], &it["chains"]]).collect();
    assert_eq!(json!(loads), json!([["back", 1.0], ["front", 0.5], ["spare", 0.3]]));
}

#[test]
fn no_name_can_break_the_page() {
    let name = ";</script>/* scripts */";
    assert_eq!(data(Story::new().serves(0, name, [0, 1]))["peers"][0]["peer"], name);
}
