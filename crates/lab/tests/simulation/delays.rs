//! Peers behind a queue that grows: they answer every question, but seconds late.

use relay_lab::check::check;
use relay_lab::scenario::Scenario;
use relay_lab::sim::{Options, Simulation};

/// Sessions prefer the peers that will be delayed, and each chain has several of them.
const WORLD: &str = r#"
    seed = 1
    warmup_s = 4
    measure_s = 26
    tail_s = 0
    model = { blocks = 32, position_bytes = 16384 }
    network = { regions = ["near", "far"], rtt_ms = [[20, 150], [150, 20]], jitter = 0.1, dht_lag_s = 30, real_transport = true }
    peers = [
      { class = "queued", count = 6, span = [7, 9], step_ms = 2, position_ms = 0.03, cache_positions = 65536, load_s = 0.1, up_mbit = 500, down_mbit = 1000, regions = [1, 0] },
      { class = "sound", count = 24, span = [7, 9], step_ms = 3, position_ms = 0.05, cache_positions = 65536, load_s = 0.1, up_mbit = 200, down_mbit = 500, regions = [1, 0] },
    ]
    clients = [{ class = "user", count = 12, share = 1, regions = [0.5, 0.5], up_mbit = 50, down_mbit = 300 }]
    load = { open_sessions = 12, prompt_tokens = { median = 300, sigma = 0, max = 300 }, output_tokens = [1000, 1000], temperature = 0.8 }
    expect = { refused_max = 0 }
"#;

/// The longest wait for a token, if the delay grows to 3 s in the course of four.
fn longest_wait_ms(seed: u64) -> i64 {
    let event = |step: u32| {
        let (at_s, by_s) = (10.0 + f64::from(step) / 2.0, 3.0 * f64::from(step) / 8.0);
        format!("{{ at_s = {at_s}, do = 'delay', who = {{ class = 'queued' }}, by_s = {by_s}, for_s = 20 }}")
    };
    let events = format!("events=[{}]", Vec::from_iter((1..=8).map(event)).join(", "));
    let scenario = Scenario::parse(WORLD, &[format!("seed={seed}"), events]).unwrap();
    let history = Simulation::new(&scenario, &Options::default()).unwrap().finish();
    assert_eq!(check(&scenario, &history).unwrap(), []);
    let waits = history.sessions.iter().flat_map(|it| it.tokens.windows(2)).map(|it| it[1].ms - it[0].ms);
    waits.max().unwrap()
}

#[test]
fn sessions_leave_peers_that_answer_ever_later_and_do_not_go_back() {
    for seed in 1..=3 {
        let wait_ms = longest_wait_ms(seed);
        assert!((1000..10_000).contains(&wait_ms), "{wait_ms} ms, on seed {seed}");
    }
}
