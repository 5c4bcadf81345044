//! What a user is told of a wait or a refusal is what is so.

use relay_lab::history::{End, NoticeKind, Reason, Session};
use relay_lab::scenario::Fault;

use crate::story::{Story, TWO_OF_EACH, pause_ms, without_standbys};

const ONE_OF_EACH: &[[u16; 2]] = &[[0, 4], [4, 8]];
/// One step then takes 12 s.
const STUCK: Fault = Fault::Slow { factor: 3000.0, for_s: 0.2 };
/// The bootstrap nodes lie in the first three regions, so the user is alone in the fourth.
const FAR_USER: [&str; 2] = [
    "network={ regions = ['a', 'b', 'c', 'far'], jitter = 0, rtt_ms = \
     [[20, 20, 20, 20], [20, 20, 20, 20], [20, 20, 20, 20], [20, 20, 20, 20]] }",
    "clients.0.regions=[0, 0, 0, 1]",
];

fn reasons(session: &Session) -> Vec<Reason> {
    let mut reasons: Vec<_> = session.notices.iter().filter_map(|notice| notice.reason()).collect();
    reasons.dedup();
    reasons
}

#[test]
fn a_sound_chain_that_crawls_is_short_of_capacity_and_is_not_being_repaired() {
    let mut story = Story::with(ONE_OF_EACH, &["expect.capacity_stalls=true"]);
    story.run_until_delivered(20);
    story.strike_server_of(0, STUCK);
    assert_eq!(reasons(&story.ends_well()), [Reason::Capacity]);
}

#[test]
fn a_stall_names_the_blocks_that_held_the_step_up_and_not_those_that_it_passes_next() {
    let mut story = Story::with(ONE_OF_EACH, &["expect.capacity_stalls=true"]);
    story.run_until_delivered(20);
    story.strike_server_of(0, STUCK);
    story.simulation.run_for(11.5);
    story.strike_server_of(4, Fault::Slow { factor: 400.0, for_s: 2.0 });
    let told: Vec<_> = story.ends_well().notices.iter().map(|notice| notice.kind).collect();
    let stalled = NoticeKind::Stalled { reason: Reason::Capacity, blocks: Some([0, 4]) };
    assert_eq!(told, [stalled, NoticeKind::Resumed]);
}

#[test]
fn a_peer_whose_batch_sticks_is_left_before_that_ends() {
    let mut story = Story::new(TWO_OF_EACH);
    story.run_until_delivered(20);
    story.strike_server_of(0, STUCK);
    assert!(pause_ms(&story.ends_well().tokens) < 4000);
}

#[test]
fn a_holder_that_comes_back_and_is_still_loading_does_not_end_a_hole() {
    let mut story = Story::with(ONE_OF_EACH, &["peers.1.load_s=3"]);
    story.run_until_delivered(20);
    story.strike_server_of(4, Fault::Restart { for_s: 1.0, wipe: false });
    let session = story.ends_well();
    assert_eq!(reasons(&session)[..2], [Reason::Repairing, Reason::NoHolder]);
}

/// What the user is told who asks just as `event` happens, with a fresh view of the swarm.
fn refusal_after(event: &str) -> String {
    let ask = |at_s| format!("{{ at_s = {at_s}, do = 'surge', sessions = 1, for_s = 0 }}");
    let events = format!("events=[{}, {}, {{ at_s = 2.001, {event} }}]", ask(0), ask(2));
    let places = ["peers.0.regions=[1, 0, 0, 0]", "peers.1.regions=[1, 0, 0, 0]"];
    let rest = [&events, "load.output_tokens=[2, 2]", "expect.refused_max=1"];
    let mut story = Story::with(ONE_OF_EACH, &[&FAR_USER[..], &places, &rest].concat());
    story.simulation.run_for(3.0);
    let (history, violations) = story.judge();
    assert_eq!((history.sessions[1].end, &violations[..]), (End::Refused, &[][..]));
    history.sessions[1].error.clone().expect("a refusal says why")
}

#[test]
fn a_client_that_is_cut_off_blames_its_network_and_no_blocks() {
    for one_way in [false, true] {
        let error = refusal_after(&format!(
            "do = 'cut', who = {{ region = 'far' }}, for_s = 40, one_way = {one_way}"
        ));
        assert!(error.starts_with("no node of the swarm answers"), "{error}");
    }
}

#[test]
fn a_client_that_is_in_touch_names_the_blocks_that_are_missing() {
    let error = refusal_after("do = 'vanish', who = { holders_of = 4 }");
    assert!(error.starts_with("no peer holds blocks 4..8"), "{error}");
}

#[test]
fn the_time_that_a_client_was_cut_off_does_not_make_its_repair_short_of_capacity() {
    let cut = "{ at_s = 9, do = 'cut', who = { region = 'far' }, for_s = 8, one_way = false }";
    let events = format!("events=[{{ at_s = 0, do = 'surge', sessions = 1, for_s = 0 }}, {cut}]");
    let peers = [0, 1, 2, 3].map(|peer| format!("peers.{peer}.regions=[1, 0, 0, 0]"));
    // The replay takes some 4 s.
    let load =
        ["load.prompt_tokens={ median = 3000, sigma = 0, max = 3000 }", "load.output_tokens=[300, 300]"];
    let settings = [&FAR_USER[..], &peers.each_ref().map(String::as_str), &load, &[&events]].concat();
    let mut story = Story::following(without_standbys(), TWO_OF_EACH, &settings);
    story.simulation.run_for(8.5);
    story.strike_server_of(4, Fault::Crash);
    story.simulation.run_for(1.0);
    assert_eq!(reasons(&story.ends_well()), [Reason::Repairing, Reason::NoHolder, Reason::Repairing]);
}
