//! A prompt that takes long is seen through, and one that can never fit is told so.

use std::sync::{Arc, Mutex};

use relay_lab::history::{End, NoticeKind, Session};
use relay_lab::scenario::Fault;
use relay_lab::sim::Tap;
use relay_protocol::SessionEvent;

use crate::story::{Story, TWO_OF_EACH};

/// Peers on which a position takes 10 ms a block, so 1,000 take 40 s to pass one of them.
fn slow(pins: &[[u16; 2]], prompt: u32, more: &[&str]) -> Story {
    let costs = (0..pins.len())
        .flat_map(|peer| ["step_ms=50", "position_ms=10"].map(|it| format!("peers.{peer}.{it}")));
    let mut settings: Vec<String> = costs.collect();
    settings.push(format!("load.prompt_tokens={{ median = {prompt}, sigma = 0, max = {prompt} }}"));
    settings.extend(["load.output_tokens=[5, 5]", "expect.first_token_s=200"].map(String::from));
    Story::with(pins, &settings.iter().map(String::as_str).chain(more.iter().copied()).collect::<Vec<_>>())
}

/// The positions that were done, at each report of progress.
fn progress(session: &Session) -> Vec<u32> {
    let done = |kind| if let NoticeKind::Progress { done, .. } = kind { Some(done) } else { None };
    session.notices.iter().filter_map(|notice| done(notice.kind)).collect()
}

#[test]
fn a_prompt_that_takes_a_minute_is_served_and_reports_its_progress() {
    let session = slow(&[[0, 4], [4, 8]], 1500, &[]).ends_well();
    let waited_ms = session.tokens[0].ms - session.asked_ms;
    assert!(waited_ms > 60_000, "the prompt took only {waited_ms} ms");

    let mut times = vec![session.asked_ms];
    times.extend(session.notices.iter().map(|notice| notice.ms).chain([session.tokens[0].ms]));
    assert!(times.windows(2).all(|pair| pair[1] - pair[0] <= 5_000), "a silence among {times:?}");
    let done = progress(&session);
    assert!(done.is_sorted() && done[0] < 200 && done[done.len() - 1] > 1300, "{done:?}");
}

#[test]
fn a_prefill_that_keeps_advancing_is_seen_through_though_the_adverts_make_it_look_short() {
    // Nearly all of the time goes into each batch's fixed cost, and a client does not know how large batches are.
    let costs = ["peers.0.step_ms=400", "peers.0.position_ms=0.05", "peers.0.cache_positions=32768"];
    let session = slow(&[[0, 8]], 20_000, &costs).ends_well();
    assert!(session.tokens[0].ms - session.asked_ms > 30_000);
}

#[test]
fn a_user_in_a_long_replay_sees_its_progress_and_a_true_estimate() {
    #[derive(Clone, Default)]
    struct Reports(Arc<Mutex<Vec<(u32, u64)>>>);
    impl Tap for Reports {
        fn event(&mut self, event: SessionEvent) -> Vec<SessionEvent> {
            if let SessionEvent::Replaying { done, left, .. } = event {
                self.0.lock().unwrap().push((done, left.as_secs()));
            }
            vec![event]
        }
    }
    let reports = Reports::default();
    let settings = ["load.output_tokens=[20, 20]", "expect.resume_s=100"];
    let mut story = slow(&[[0, 4], [4, 8]], 1000, &settings).tapped(reports.clone());
    story.run_until_delivered(5);
    story.strike_server_of(7, Fault::Restart { for_s: 0.1, wipe: false });
    story.ends_well();

    // A position takes 40 ms, and a little more for each batch's fixed cost.
    let reports = reports.0.lock().unwrap();
    assert!(reports.len() >= 10 && reports.is_sorted_by_key(|it| it.0), "{reports:?}");
    let is_true = |&(done, left_s): &(u32, u64)| left_s.abs_diff(u64::from(1005 - done) / 22) <= 10;
    assert!(reports.iter().all(is_true), "{reports:?}");
}

#[test]
fn a_long_prefill_outlives_the_loss_of_a_peer() {
    for (block, fault) in [(0, Fault::Crash), (7, Fault::Crash), (0, Fault::Vanish), (7, Fault::Vanish)] {
        let mut story = slow(TWO_OF_EACH, 1500, &[]);
        story.simulation.run_for(40.0);
        story.strike_server_of(block, fault);
        assert!(progress(&story.ends_well()).is_sorted());
    }
}

#[test]
fn a_long_prefill_waits_out_a_hole_and_is_not_refused_late() {
    let mut story = slow(&[[0, 4], [4, 8]], 1500, &[]);
    story.simulation.run_for(40.0);
    story.strike_server_of(7, Fault::Crash);
    assert_eq!(story.run_until_no_holder(), [4, 8]);
    story.simulation.run_for(15.0);
    story.add_peer([4, 8]);
    story.ends_well();
}

#[test]
fn a_peer_that_has_finished_a_long_prefill_takes_the_next_at_once() {
    let events = "events=[{ at_s = 0, do = 'surge', sessions = 1, for_s = 0 }, \
                  { at_s = 120, do = 'surge', sessions = 1, for_s = 0 }]";
    let mut story = slow(&[[0, 8]], 1200, &[events]);
    story.simulation.run_for(125.0);
    let (history, violations) = story.judge();
    assert_eq!(violations, []);
    assert!(history.sessions[0].ended_ms < history.sessions[1].asked_ms);
    assert_eq!(history.sessions[1].end, End::Done);
}

#[test]
fn a_request_larger_than_any_kv_cache_is_told_what_would_fit() {
    let settings = [
        "peers.0.cache_positions=8192",
        "load.prompt_tokens={ median = 5000, sigma = 0, max = 5000 }",
        "expect.refused_max=1",
    ];
    let mut story = Story::with(&[[0, 4], [4, 8]], &settings);
    story.simulation.run_for(30.0);
    let session = story.judge().0.sessions.swap_remove(0);
    let error = session.error.unwrap();
    assert_eq!(session.end, End::Refused);
    assert!(error.contains("4..8") && error.contains("within 4096") && !error.contains("retry"), "{error}");
}

#[test]
fn a_prefill_does_not_starve_behind_a_ring_that_lies_on_one_peer() {
    let ask = |at_s| format!("{{ at_s = {at_s}, do = 'surge', sessions = 1, for_s = 0 }}");
    // The first session keeps the peer busy for 200 s, and claims a pace that would leave gaps.
    let slow = ["peers.0.step_ms=100", &format!("events=[{}, {}]", ask(0), ask(20))];
    let mut story = Story::with(&[[0, 8]], &slow);
    story.simulation.run_for(21.0);
    let second = &story.judge().0.sessions[1];
    assert!(second.tokens.first().is_some_and(|token| token.ms < 25_000), "{:?}", second.notices);
}

/// The fuzzer allows a first token no time for a hole, and so lists such sessions among its failures.
#[test]
fn a_long_prefill_waits_through_a_hole_of_forty_seconds_and_breaks_no_promise_but_that_of_its_first_token() {
    let world = include_str!("worlds/hole-in-a-prefill.toml")
        .replace("measure_s = 25", "measure_s = 90")
        .replace("for_s = 100", "for_s = 40");
    for run in crate::known_issues::runs_of_seeds(&world, 1..6) {
        assert_eq!(run.breaches(), [relay_lab::check::Breach::LateAnswer]);
    }
}
