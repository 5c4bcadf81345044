//! How long a failover takes where the client is far, an uplink is slow, or a peer comes back.

use std::time::Duration;

use relay_lab::history::End;
use relay_lab::scenario::Fault;
use relay_lab::sim::Tap;
use relay_lab::world::Session;
use relay_protocol::{Request, Strategy};

use crate::story::{LONG, Story, TWO_OF_EACH, pause_ms, without_standbys};

#[test]
fn the_next_peer_warns_a_far_client_sooner_than_it_could_ask() {
    const ROUND_TRIP_MS: i64 = 400;
    let mut settings = LONG.iter().map(ToString::to_string).collect::<Vec<_>>();
    settings.push(format!(
        "network={{ regions = ['near', 'far'], rtt_ms = [[20, {ROUND_TRIP_MS}], [{ROUND_TRIP_MS}, 20]], jitter = 0 }}"
    ));
    settings.extend((0..4).map(|peer| format!("peers.{peer}.regions=[1, 0]")));
    settings.extend(["clients.0.regions=[0, 1]".into(), "load.output_tokens=[1090, 1090]".into()]);
    let mut story = Story::with(TWO_OF_EACH, &settings.iter().map(String::as_str).collect::<Vec<_>>());
    story.run_until_delivered(1000);
    story.strike_server_of(0, Fault::Vanish);
    let session = story.ends_well();

    let switched = session.routes.last().unwrap().ms;
    let last_token = session.tokens.iter().rfind(|token| token.ms <= switched).unwrap().ms;
    assert!(session.routes.len() > 1 && switched - last_token < ROUND_TRIP_MS, "{last_token}, {switched}");
    assert!(pause_ms(&session.tokens[900..]) < 3 * ROUND_TRIP_MS);
}

#[test]
fn a_replay_goes_round_a_slow_uplink_by_starting_further_upstream() {
    let slow_links = ["peers.1.up_mbit=30", "clients.0.up_mbit=5"];
    let mut story = Story::following(
        Strategy { migration: false, ..without_standbys() },
        &[[0, 2], [2, 4], [4, 8]],
        &[LONG, &slow_links].concat(),
    );
    story.run_until_delivered(10);
    [[2, 4], [4, 8], [4, 8]].into_iter().for_each(|pin| story.add_peer(pin));
    story.run_until_delivered(900);
    story.strike_server_of(7, Fault::Crash);
    // The slow peer would take 17 s to send 3,900 positions.
    let pause = pause_ms(&story.judge().0.sessions[0].tokens);
    assert!(pause < 9_500, "it paused for {pause} ms");
}

#[test]
fn a_peer_that_wakes_still_has_its_kv_cache_and_covers_the_next_failure() {
    let mut story = Story::with(TWO_OF_EACH, LONG);
    story.run_until_delivered(400);
    let frozen = story.server_of(7);
    story.simulation.strike(frozen, Fault::Freeze { for_s: 5.0 });
    story.simulation.run_for(4.0);
    assert_ne!(story.server_of(7), frozen);

    // Too soon for all the activations to have crossed a link again.
    story.simulation.run_for(3.0);
    story.strike_server_of(7, Fault::Vanish);
    let pause = pause_ms(&story.ends_well().tokens);
    assert!(pause < 1000, "it paused for {pause} ms");
}

#[test]
fn a_session_goes_back_to_a_peer_that_wakes_and_keeps_the_stand_in_ready() {
    let mut story = Story::with(TWO_OF_EACH, LONG);
    story.run_until_delivered(400);
    let home = story.server_of(7);
    story.simulation.strike(home, Fault::Freeze { for_s: 5.0 });
    story.simulation.run_for(4.0);
    assert_ne!(story.server_of(7), home);

    // Too soon for all the activations to have crossed a link, either time.
    story.simulation.run_for(3.0);
    assert_eq!(story.server_of(7), home);
    story.simulation.run_for(2.0);
    story.simulation.strike(home, Fault::Vanish);
    let pause = pause_ms(&story.ends_well().tokens);
    assert!(pause < 1000, "it paused for {pause} ms");
}

#[test]
fn a_replacement_is_not_given_up_for_answers_that_wait_behind_its_own_replay() {
    let mut story = Story::following(without_standbys(), TWO_OF_EACH, LONG);
    // The client's copy of the prompt is not in yet, so the hop upstream sends too, and the two overrun the downlink.
    story.run_until_delivered(80);
    story.strike_server_of(7, Fault::Crash);
    // The replay takes 4 s, if it is begun only once.
    assert!(pause_ms(&story.ends_well().tokens) < 6000);
}

/// Users who would sit out any queue of prefills, but only 15 s of a stall.
struct Impatient;

impl Tap for Impatient {
    fn request(&mut self, request: &mut Request) {
        (request.max_queue, request.stall_timeout) = (Duration::from_secs(600), Duration::from_secs(15));
    }
}

#[test]
fn a_replay_that_advances_or_queues_behind_one_that_does_outlasts_the_stall_timeout() {
    // Each replay takes 20 s.
    let prompts = "load.prompt_tokens={ median = 500, sigma = 0, max = 500 }";
    let settings = ["peers.0.position_ms=5", "events.0.sessions=2", prompts];
    let mut story = Story::unstarted(Strategy::default(), &[[0, 8]], &settings).tapped(Impatient).started();
    story.simulation.run_until(|it| {
        (0..2).all(|nth| it.director().session(Session(nth)).is_some_and(|it| it.tokens.len() > 1))
    });
    story.strike_server_of(0, Fault::Crash);
    story.add_peer([0, 8]);
    for session in story.judge().0.sessions {
        assert_eq!((session.end, session.error), (End::Done, None));
        assert!(pause_ms(&session.tokens) > 20_000);
    }
}

#[test]
fn without_gossip_a_new_holder_is_found_although_the_dht_shows_it_only_dead_neighbours() {
    let strategy = Strategy { gossip: false, ..Strategy::default() };
    let mut story = Story::following(strategy, &[[0, 4], [4, 8]], &[]);
    story.run_until_delivered(20);
    story.strike_server_of(4, Fault::Vanish);
    story.simulation.run_for(3.0);
    story.add_peer([0, 4]);
    story.simulation.run_for(9.0);
    story.strike_server_of(0, Fault::Vanish);
    story.simulation.run_for(1.0);
    story.add_peer([4, 8]);
    story.ends_well();
}
