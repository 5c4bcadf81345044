//! Sessions among peers that boast and clients that mean harm.

use relay_lab::check::check;
use relay_lab::history::End;
use relay_lab::scenario::{Fault, Scenario};
use relay_lab::sim::{Options, Simulation};

use crate::story::{Story, TWO_OF_EACH, pace_ms};

const HOSTILE: &str = include_str!("../../../../scenarios/hostile.toml");
const STUCK: Fault = Fault::Slow { factor: 1e6, for_s: 1e3 };

#[test]
fn a_peer_that_boasts_of_its_speed_loses_the_session_and_the_next_ones() {
    let later = "events=[{at_s=0,do='surge',sessions=1,for_s=0}, {at_s=40,do='surge',sessions=5,for_s=5}]";
    let mut story = Story::with(TWO_OF_EACH, &["peers.2.boasts=true", "peers.2.step_ms=30", later]);
    story.simulation.run_for(50.0);
    let (history, violations) = story.judge();
    assert!(violations.is_empty(), "{}", violations[0]);

    let (first, later) = history.sessions.split_first().unwrap();
    assert!(pace_ms(&first.tokens[..20]) > 150 && pace_ms(&first.tokens[150..]) < 50);
    assert!(later.len() == 5 && later.iter().all(|session| pace_ms(&session.tokens[..20]) < 50));
}

#[test]
fn a_peer_that_answers_and_never_computes_is_left() {
    for (block, delivered) in [(0, 0), (7, 0), (0, 50), (7, 50)] {
        let mut story = Story::with(TWO_OF_EACH, &["peers.0.boasts=true", "peers.2.boasts=true"]);
        story
            .simulation
            .run_until(|simulation| simulation.director().chain(relay_lab::world::Session(0)).len() > 1);
        story.run_until_delivered(delivered);
        story.strike_server_of(block, STUCK);
        story.ends_well();
    }
}

/// The scenario of that name, with a sixth of the nodes and blocks, and twice the share of hostile ones.
#[test]
fn honest_sessions_keep_every_promise_beside_clients_that_flood_hoard_slander_or_never_read() {
    let mut settings: Vec<String> =
        ["warmup_s=10", "measure_s=35", "tail_s=15", "model.blocks=16"].map(String::from).into();
    settings.extend(["load.open_sessions=60".into(), "load.output_tokens=[100, 200]".into()]);
    settings
        .extend([7, 28, 12].iter().enumerate().map(|(class, count)| format!("peers.{class}.count={count}")));
    settings.extend(
        [2, 198, 7, 7, 7, 3]
            .iter()
            .enumerate()
            .map(|(class, count)| format!("clients.{class}.count={count}")),
    );
    settings.extend((2..6).map(|class| format!("clients.{class}.hostile.from_s=12")));
    let scenario = Scenario::parse(HOSTILE, &settings).unwrap();

    let history = Simulation::new(&scenario, &Options::default()).unwrap().finish();
    let violations = check(&scenario, &history).unwrap();
    assert!(violations.is_empty(), "{}", violations[0]);
    assert!(history.sessions.iter().filter(|session| session.end == End::Done).count() > 100);
}
