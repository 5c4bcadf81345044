//! Nodes that wait for a core become slower, and do no more work for that.

use relay_lab::check::check;
use relay_lab::history::{History, PeerState};
use relay_lab::scenario::Scenario;
use relay_lab::sim::{Options, Simulation};

/// A small copy of the main job, in which nothing fails.
fn run(core_wait_ms: u32) -> History {
    let settings = [
        "model.blocks=32",
        "peers.0.count=9",
        "peers.1.count=35",
        "peers.2.count=15",
        "clients.0.count=1",
        "clients.1.count=39",
        "load.open_sessions=30",
        "events=[]",
        "warmup_s=10",
        "measure_s=20",
        "tail_s=0",
        &format!("network.core_wait_ms={core_wait_ms}"),
    ];
    let main_job = include_str!("../../../../scenarios/lanternfish.toml");
    let scenario =
        Scenario { churn: None, ..Scenario::parse(main_job, &settings.map(String::from)).unwrap() };
    let history = Simulation::new(&scenario, &Options::default()).unwrap().finish();
    assert_eq!(check(&scenario, &history).unwrap(), []);
    history
}

#[test]
fn waiting_for_a_core_makes_neither_peers_move_nor_sessions_migrate() {
    let [calm, busy, full] = [0, 3, 8].map(|core_wait_ms| {
        let history = run(core_wait_ms);
        let moves = history.peers.iter().filter(|it| it.ms >= 0 && it.state == PeerState::Loading).count();
        let migrations: usize = history.sessions.iter().map(|it| it.routes.len().saturating_sub(1)).sum();
        let tokens: usize = history.sessions.iter().map(|it| it.tokens.len()).sum();
        (moves, migrations, tokens)
    });
    assert!(full.2 < busy.2 && busy.2 < calm.2, "the waits cost no time: {calm:?} {busy:?} {full:?}");
    for (moves, migrations, _) in [busy, full] {
        assert!(moves <= calm.0 + 2 && migrations <= calm.1 + 30, "{calm:?} became {busy:?} and {full:?}");
    }
}
