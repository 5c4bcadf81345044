//! Reading, changing and writing scenarios.

use relay_lab::scenario::Scenario;

const LANTERNFISH: &str = include_str!("../../../scenarios/lanternfish.toml");

fn with(settings: &[&str]) -> Result<Scenario, String> {
    let settings: Vec<_> = settings.iter().map(ToString::to_string).collect();
    Scenario::parse(LANTERNFISH, &settings).map_err(|error| error.to_string())
}

#[test]
fn every_scenario_survives_being_written_back() {
    let entries = std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios")).unwrap();
    for path in entries.map(|entry| entry.unwrap().path()).filter(|path| path.is_file()) {
        let scenario = Scenario::read(&path, &[]).unwrap();
        assert_eq!(Scenario::parse(&scenario.to_toml(), &[]).unwrap(), scenario);
    }
}

#[test]
fn settings_reach_into_tables_and_arrays() {
    let settings =
        ["tail_s=450", "peers.1.count=7", "peers.0.span=[3, 4]", "peers.2.class=phone", "events=[]"];
    let scenario = with(&settings).unwrap();
    assert_eq!((scenario.tail_s, scenario.peers[1].count, scenario.peers[0].span), (450.0, 7, Some([3, 4])));
    assert_eq!((scenario.peers[2].class.as_str(), scenario.events.len()), ("phone", 0));
}

#[test]
fn errors_name_the_field() {
    for (setting, expected) in [
        ("load.open_session=3", "`load.open_session`: unknown field"),
        ("peers.1.count=-1", "`peers.1.count`: invalid value"),
        ("peers.3.count=1", "`peers.3.count`: `3` is not an index below 3"),
        ("peers.0.pin=[0, 8]", "`peers.0.span`: give either"),
        ("peers.2.up_mbit=0", "`peers.2.up_mbit`: must be more than 0"),
        ("network.rtt_ms.0.1=71", "`network.rtt_ms.0.1`: must equal"),
        ("network.clients_per_core=0", "`network.clients_per_core`: must be 1 or more"),
        ("network.clients_per_core=2", "`network.clients_per_core`: needs real_transport"),
        ("churn.freeze.for_s=[9, 1]", "`churn.freeze.for_s`: must be [lo, hi]"),
        ("peers.0.context_ms=-1", "`peers.0.context_ms`: must be from 0"),
        ("load.turns={ count = [0, 2], think_s = [1, 2] }", "`load.turns.count`: must be [lo, hi]"),
        ("load.turns={ count = [1, 2], think_s = [3, 2] }", "`load.turns.think_s`: must be [lo, hi]"),
        ("expect.resume_s=0", "`expect.resume_s`: must be more than 0"),
        ("expect.first_token_s=-5", "`expect.first_token_s`: must be more than 0"),
        ("clients.0.regions=[1]", "`clients.0.regions`: needs 4 weights"),
        ("events.0.for_s=3", "`events.0`: \"vanish\" takes no field `for_s`"),
        ("events.0.do=freeze", "`events.0`: missing field `for_s`"),
        ("events.0.who.random=1", "`events.0.who`: needs exactly one"),
        ("events.0.who={ holders_of = 96 }", "`events.0.who.holders_of`: must be from 0 to 95"),
        ("expect.where_possible=true", "needs `expect.verified"),
        ("events.0={ at_s = 1, do = 'lie', for_s = 1, who = { random = 1 } }", "needs `expect.verified"),
    ] {
        let error = with(&[setting]).unwrap_err();
        assert!(error.contains(expected), "{setting} gave: {error}");
    }
}
