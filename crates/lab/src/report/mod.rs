//! `report.html`: one file that needs no network. This side works out the numbers; its scripts draw them.

mod marks;
mod peers;
mod series;

use serde::Serialize;
use serde_json::json;

use crate::check::{Promise, Violation};
use crate::history::{History, Timeline};
use crate::scenario::Scenario;
use crate::score::{Figure, Parts, Scored, Scores, slowest};

/// More than these nobody reads; `relay lab check --all` lists all.
const MOST_OF_EACH_PROMISE: usize = 10;
const MOST_SLOW_SESSIONS: usize = 20;

/// The page for a run.
pub fn html(scenario: &Scenario, history: &History, violations: &[Violation], scores: &Scores) -> String {
    let timeline = Timeline::new(history, scenario.model.blocks);
    let scored = Scored::all(scenario, history);
    let figures =
        |of: fn(&Scored) -> Option<f64>| scored.iter().filter_map(of).map(Figure).collect::<Vec<_>>();
    let promises =
        Promise::ALL.map(|it| json!({ "name": it.to_string(), "broken": scores.violations_by_promise[&it] }));
    let first_few =
        |promise| violations.iter().filter(move |it| it.promise == promise).take(MOST_OF_EACH_PROMISE);
    let data = json!({
        "run": history.run,
        "scenario": scenario,
        "scores": scores,
        "promises": promises,
        "violations": Promise::ALL.into_iter().flat_map(first_few).map(Violation::to_string).collect::<Vec<_>>(),
        "series": series::Series::of(&timeline, scenario.model.blocks),
        "marks": marks::all(&timeline),
        "peers": peers::loads(&timeline, scenario.scored_ms()),
        "pace": figures(|it| Some(it.pace)),
        "pause": figures(|it| it.pause),
        "first_token": figures(|it| Some(it.first_token)),
        "slowest": slowest(&scored).iter().take(MOST_SLOW_SESSIONS).map(SlowSession::of).collect::<Vec<_>>(),
    });
    // Names come from the scenario, and none may close the script that holds them.
    let data = data.to_string().replace('<', "\\u003c");
    include_str!("page.html")
        .replacen("/* style */", include_str!("style.css"), 1)
        .replacen("/* scripts */", concat!(include_str!("draw.js"), include_str!("sections.js")), 1)
        .replacen("/* data */", &data, 1)
}

#[derive(Serialize)]
struct SlowSession<'a> {
    id: &'a str,
    region: &'a str,
    pace: Figure,
    tokens: usize,
    routes: usize,
    parts: Option<Parts>,
}

impl<'a> SlowSession<'a> {
    fn of(scored: &Scored<'a>) -> SlowSession<'a> {
        let session = scored.session;
        SlowSession {
            id: &session.id,
            region: &session.region,
            pace: Figure(scored.pace),
            tokens: session.tokens.len(),
            routes: session.routes.len(),
            parts: Parts::of(std::slice::from_ref(scored)),
        }
    }
}
