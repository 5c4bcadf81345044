//! Standbys, moves and replays. Each is held against the same story without it.

use relay_lab::scenario::Fault;
use relay_protocol::Strategy;

use crate::story::{Story, TWO_OF_EACH, pace_ms, pause_ms};

fn without_moves() -> Strategy {
    Strategy { moves: false, ..Strategy::default() }
}

#[test]
fn a_session_leaves_a_straggler_without_a_long_pause() {
    let through_a_slow_spell = |strategy| {
        let mut story = Story::following(strategy, TWO_OF_EACH, &["load.output_tokens=[400, 400]"]);
        story.run_until_delivered(100);
        story.strike_server_of(7, Fault::Slow { factor: 10.0, for_s: 200.0 });
        story.ends_well().tokens
    };
    let (moved, stayed) = (through_a_slow_spell(Strategy::default()), through_a_slow_spell(without_moves()));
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
