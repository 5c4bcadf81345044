//! A region that is cut off from its sessions' chains, and cannot replay them itself.

use std::collections::BTreeSet;

use relay_lab::check::check;
use relay_lab::history::{History, PeerState};
use relay_lab::scenario::Scenario;
use relay_lab::score::Scores;
use relay_lab::sim::{Options, Simulation};

const WORLD: &str = r#"
    seed = 1
    warmup_s = 15
    measure_s = 60
    tail_s = 0
    model = { blocks = 24, position_bytes = 16384 }
    network = { regions = ["abroad", "home"], rtt_ms = [[20, 200], [200, 30]], jitter = 0.1, dht_lag_s = 30 }
    clients = [{ class = "user", count = 40, share = 1, regions = [0, 1], up_mbit = 20, down_mbit = 300 }]
    expect = { refused_max = 1, capacity_stalls = true }
    [load]
    open_sessions = 40
    prompt_tokens = { median = 600, sigma = 0, max = 600 }
    output_tokens = [4000, 4000]
    temperature = 0.8
"#;

pub const FLAPPING: &[(u32, u32)] = &[(20, 4), (36, 2), (50, 9)];

/// Peers that choose their own blocks. Those at home hold every block too, but their uplinks would take a minute to replay all.
fn free_peers() -> String {
    let shared = "span = [3, 5], position_ms = 0.05, cache_positions = 65536, load_s = 0.1";
    format!(
        "peers=[{{ class = 'abroad', count = 24, regions = [1, 0], step_ms = 6, up_mbit = 200, down_mbit = 500, {shared} }}, \
         {{ class = 'home', count = 16, regions = [0, 1], step_ms = 24, up_mbit = 25, down_mbit = 100, {shared} }}]"
    )
}

/// Sessions prefer the faster peers abroad. Those at home hold every block too, but would take a minute to replay all.
pub fn pinned_peers() -> String {
    let classes = |start: u16| {
        let shared = format!(
            "pin = [{start}, {}], position_ms = 0.05, cache_positions = 65536, load_s = 0.1, down_mbit = 500",
            start + 4
        );
        [
            format!(
                "{{ class = 'abroad{start}', count = 4, regions = [1, 0], step_ms = 6, up_mbit = 200, {shared} }}"
            ),
            format!(
                "{{ class = 'home{start}', count = 2, regions = [0, 1], step_ms = 24, up_mbit = 25, {shared} }}"
            ),
        ]
    };
    format!("peers=[{}]", (0..24).step_by(4).flat_map(classes).collect::<Vec<_>>().join(", "))
}

/// The longest that a session waited after a heal. The cuts are given by their beginnings and lengths in seconds.
fn heal_ms(peers: fn() -> String, cuts: &[(u32, u32)], is_one_way: bool, is_real: bool) -> f64 {
    heal_ms_of_seed(1, peers, cuts, is_one_way, is_real)
}

pub fn heal_ms_of_seed(
    seed: u64,
    peers: fn() -> String,
    cuts: &[(u32, u32)],
    is_one_way: bool,
    is_real: bool,
) -> f64 {
    let (scenario, history) = run(seed, peers, cuts, is_one_way, is_real);
    let violations = check(&scenario, &history).unwrap();
    assert!(violations.is_empty(), "{}", violations[0]);
    Scores::of(&scenario, &history, &violations).heal_max.expect("there was a cut").0
}

fn run(
    seed: u64,
    peers: fn() -> String,
    cuts: &[(u32, u32)],
    is_one_way: bool,
    is_real: bool,
) -> (Scenario, History) {
    let event = |(at_s, for_s): &(u32, u32)| {
        format!(
            "{{ at_s = {at_s}, do = 'cut', who = {{ region = 'home' }}, for_s = {for_s}, one_way = {is_one_way} }}"
        )
    };
    let (last_at_s, last_for_s) = cuts[cuts.len() - 1];
    let settings = [
        format!("seed={seed}"),
        peers(),
        format!("events=[{}]", cuts.iter().map(event).collect::<Vec<_>>().join(", ")),
        format!("measure_s={}", last_at_s + last_for_s + 10),
        format!("network.real_transport={is_real}"),
    ];
    let scenario = Scenario::parse(WORLD, &settings).unwrap();
    let history = Simulation::new(&scenario, &Options::default()).unwrap().finish();
    (scenario, history)
}

#[test]
fn a_cut_costs_its_own_length_and_three_seconds() {
    for (for_s, is_one_way, is_real) in [
        (5, false, false),
        (30, false, false),
        (30, false, true),
        (30, true, false),
        (30, true, true),
        (180, false, true),
    ] {
        let heal_ms = heal_ms(pinned_peers, &[(20, for_s)], is_one_way, is_real);
        assert!(heal_ms <= 3000.0, "{heal_ms} ms after a cut of {for_s} s");
    }
    assert!(heal_ms(pinned_peers, FLAPPING, false, false) <= 3000.0);
}

#[test]
fn so_does_it_where_peers_choose_their_blocks() {
    for (cuts, is_one_way, is_real) in [
        (&[(20, 30)][..], false, false),
        (&[(20, 30)], false, true),
        (&[(20, 30)], true, false),
        (FLAPPING, false, false),
        (&[(20, 180)], false, true),
    ] {
        let heal_ms = heal_ms(free_peers, cuts, is_one_way, is_real);
        assert!(heal_ms <= 3000.0, "{heal_ms} ms after {cuts:?}");
    }
}

/// Real connections break some seconds into a cut, and the leases of their replicas then end early.
#[test]
fn a_peer_keeps_its_blocks_for_sessions_that_are_beyond_a_cut() {
    for seed in 1..=6 {
        let (_, history) = run(seed, free_peers, &[(20, 30)], false, true);
        // The peers abroad have no hole to close. A move that began before the cut is over by 30 s.
        let moves = history.peers.iter().filter(|line| {
            line.class == "abroad" && line.state == PeerState::Loading && (30_000..50_000).contains(&line.ms)
        });
        for line in moves {
            let sessions = history.sessions.iter().filter(|session| {
                let route = session.routes.iter().rfind(|route| route.ms < 20_000);
                route.is_some_and(|route| route.chain.iter().any(|hop| hop.peer == line.peer))
            });
            let clients: BTreeSet<_> = sessions.map(|session| &session.client).collect();
            assert!(clients.len() < 3, "{} left {} clients, on seed {seed}", line.peer, clients.len());
        }
    }
}

/// Connections outlive a short cut, and come out of it with full buffers and a congestion window of one segment.
#[test]
fn short_cuts_of_real_connections_heal_in_the_time_that_is_promised() {
    for cuts in [&[(20, 5)], FLAPPING] {
        let heal_ms = heal_ms(pinned_peers, cuts, false, true);
        assert!(heal_ms <= 10_000.0, "{heal_ms} ms after {cuts:?}");
    }
}

#[test]
fn a_short_cut_of_real_connections_costs_its_own_length_and_three_seconds() {
    heals_in_three_seconds(&[(20, 5)]);
}

pub fn heals_in_three_seconds(cuts: &[(u32, u32)]) {
    for seed in 1..=10 {
        let heal_ms = heal_ms_of_seed(seed, pinned_peers, cuts, false, true);
        assert!(heal_ms <= 3000.0, "a heal took {heal_ms} ms, on seed {seed}");
    }
}

#[test]
fn after_a_cut_tokens_come_through_the_peers_that_the_route_names() {
    // No row can get from the spare through the cut and back so soon after the heal.
    const TOO_SOON: std::ops::Range<i64> = 15_000..15_040;
    let scenario = Scenario::parse(include_str!("worlds/ring-beyond-a-cut.toml"), &[]).unwrap();
    let history = Simulation::new(&scenario, &Options::default()).unwrap().finish();
    let spare = &history.peers.iter().find(|line| line.class == "spare").unwrap().peer;
    for session in &history.sessions {
        let named =
            |ms| session.routes.iter().rfind(|route| route.ms <= ms).map(|route| &route.chain[0].peer);
        let early =
            session.tokens.iter().filter(|it| TOO_SOON.contains(&it.ms) && named(it.ms) == Some(spare));
        // A few may have been under way when the route changed.
        let count = early.count();
        assert!(count <= 8, "{count} tokens came from a peer that had left the route");
    }
}
