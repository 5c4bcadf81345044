//! Standbys, migrations and replays. Each is held against the same story without it.

use relay_lab::history::Ms;
use relay_lab::scenario::Fault;
use relay_protocol::Strategy;

use crate::story::{LONG, Story, TWO_OF_EACH, pace_ms, pause_ms, without_standbys};

fn without_migration() -> Strategy {
    Strategy { migration: false, ..Strategy::default() }
}

/// A long session's longest pause, when its last hop is struck.
fn pause_for(fault: Fault, strategy: Strategy) -> Ms {
    let mut story = Story::following(strategy, TWO_OF_EACH, LONG);
    story.run_until_delivered(600);
    story.strike_server_of(7, fault);
    pause_ms(&story.ends_well().tokens)
}

#[test]
fn a_standby_shortens_a_long_session_s_pause() {
    // The time to compute 3,600 positions in four blocks, even if their inputs were there already.
    const RECOMPUTING_MS: Ms = 720;
    let [cold, warm] = [without_standbys(), Strategy::default()].map(|it| pause_for(Fault::Vanish, it));
    assert!(2 * warm < cold && 2 * warm < RECOMPUTING_MS, "{cold} ms without a standby, {warm} with one");
}

#[test]
fn a_session_is_off_a_leaving_peer_before_it_goes() {
    let [crashed, left] = [Fault::Crash, Fault::Leave].map(|fault| pause_for(fault, without_standbys()));
    assert!(left < 500 && crashed > 3000, "{left} ms for a peer that left, {crashed} for one that crashed");
}

#[test]
fn a_session_leaves_a_straggler_without_a_long_pause() {
    let through_a_slow_spell = |strategy| {
        let mut story = Story::following(strategy, TWO_OF_EACH, &["load.output_tokens=[400, 400]"]);
        story.run_until_delivered(100);
        story.strike_server_of(7, Fault::Slow { factor: 10.0, for_s: 200.0 });
        story.ends_well().tokens
    };
    let (moved, stayed) =
        (through_a_slow_spell(Strategy::default()), through_a_slow_spell(without_migration()));
    let [before, after, stuck] = [&moved[..100], &moved[200..], &stayed[200..]].map(pace_ms);
    assert!(
        after <= before + 2 && stuck > 2 * before,
        "{before} ms a token, then {after}; {stuck} if it stays"
    );
    assert!(pause_ms(&moved) < 500, "it paused for {} ms", pause_ms(&moved));
}

#[test]
fn a_slow_peer_that_has_recovered_is_used_again() {
    // The other holder of the last blocks is a third as fast.
    let settings = ["peers.1.step_ms=4", "peers.2.step_ms=12", "load.output_tokens=[2000, 2000]"];
    let mut story = Story::with(&[[0, 4], [4, 8], [4, 8]], &settings);
    story.run_until_delivered(20);
    let fast = story.server_of(7);

    story.simulation.strike(fast, Fault::Slow { factor: 10.0, for_s: 20.0 });
    story.simulation.run_for(19.0);
    assert_ne!(story.server_of(7), fast);
    story.simulation.run_for(60.0);
    assert_eq!(story.server_of(7), fast);
    story.ends_well();
}

#[test]
fn a_replacement_may_fail_in_mid_replay() {
    for fault in [Fault::Crash, Fault::Vanish, Fault::Freeze { for_s: 20.0 }] {
        let mut story = Story::following(without_standbys(), &[[0, 4], [4, 8], [4, 8], [4, 8]], LONG);
        story.run_until_delivered(600);
        let first = story.server_of(7);
        story.simulation.strike(first, Fault::Crash);
        story.simulation.run_for(0.5);
        let (second, delivered) = (story.server_of(7), story.session().tokens.len());
        story.simulation.run_for(1.5);
        assert!(second != first && story.session().tokens.len() == delivered, "no replay is under way");

        story.simulation.strike(second, fault);
        story.run_until_delivered(delivered + 1);
        assert!(![first, second].contains(&story.server_of(7)), "{fault:?}");
        story.ends_well();
    }
}

#[test]
fn a_replay_that_slows_down_every_peer_that_takes_it_is_not_begun_again_for_ever() {
    let pins = [vec![[0, 4]], vec![[4, 8]; 40]].concat();
    let mut story = Story::following(without_standbys(), &pins, LONG);
    story.run_until_delivered(20);
    story.strike_server_of(7, Fault::Crash);
    for _ in 0..30 {
        story.simulation.run_for(0.5);
        story.strike_server_of(7, Fault::Slow { factor: 3.0, for_s: 1.5 });
    }
    assert!(story.session().tokens.len() > 25, "no token came in {} routes", story.session().routes.len());
}

#[test]
fn a_far_peer_is_not_suspected_for_answering_behind_the_inputs_that_the_client_saves() {
    // Tokens come so seldom that TCP forgets its window between two batches of saved inputs, and each is overdue.
    let settings = [
        "network.real_transport=true",
        "network.rtt_ms=[[200]]",
        "peers.0.step_ms=250",
        "peers.1.step_ms=250",
        "load.output_tokens=[40, 40]",
    ];
    let session = Story::following(without_standbys(), TWO_OF_EACH, &settings).ends_well();
    assert_eq!(session.routes.len(), 1);
}
