//! What the software itself costs: 12 peers of 8 blocks on loopback, with no compute delay.
//!
//! Run it with `cargo bench -p relay --bench loopback`, on Linux: it reads CPU time and memory from /proc.

#[allow(dead_code, unused_imports, reason = "the tests use the rest")]
#[path = "../tests/swarm/harness/mod.rs"]
mod harness;
mod usage;

use std::time::Duration;

use harness::{Line, Node, Swarm};
use usage::{cpu_time, resident_mb};

const PROMPT: u32 = 16;
const TOKENS: usize = 500;
const RUNS: usize = 5;

fn main() {
    let mut swarm = Swarm::of("seeded:96", "");
    let spans: Vec<String> = (0..12).map(|n| format!("{}..{}", 8 * n, 8 * n + 8)).collect();
    let mut peers = swarm.pinned(&spans.iter().map(String::as_str).collect::<Vec<_>>());
    let idle_mb = peers.iter().map(|peer| resident_mb(&peer.process)).fold(0.0, f64::max);
    println!("largest idle peer: {idle_mb:.1} MB");
    println!("{RUNS} sessions of {TOKENS} tokens for each row, all equal to the reference: median (range)");

    let calm: Vec<_> = (0..RUNS).map(|_| session(&mut swarm, &mut peers, false)).collect();
    report("nothing fails", &calm);

    let killed = (0..RUNS).map(|_| {
        peers.extend(swarm.pinned(&["40..48"]));
        session(&mut swarm, &mut peers, true)
    });
    report("a peer is killed", &killed.collect::<Vec<_>>());
}

/// Returns, in ms: the time for a token from start to end, the CPU for a token over all processes, and the
/// longest pause. With `kill`, the holder of blocks 40..48 dies halfway, while another stands by.
fn session(swarm: &mut Swarm, peers: &mut Vec<Node>, kill: bool) -> [f64; 3] {
    let cpu = |swarm: &Swarm, peers: &[Node]| -> Duration {
        peers.iter().chain([&swarm.bootstrap]).map(|node| cpu_time(&node.process)).sum()
    };
    let cpu_before = cpu(swarm, peers);
    let start = std::time::Instant::now();
    let mut session = swarm.generate(PROMPT, TOKENS as u32);
    session.take_tokens(TOKENS / 2);
    let victim = kill.then(|| {
        let holds = |peer: &Node| peer.process.lines.iter().any(|line| line.json["blocks"][0] == 40);
        let victim = peers.iter().position(|peer| holds(peer) && session.uses(peer)).unwrap();
        peers[victim].process.signal(nix::sys::signal::SIGKILL);
        session.until_rid_of(&peers[victim]);
        victim
    });
    session.process.until_event("done");
    // Neither the client nor the victim has been reaped, so /proc still has their times.
    let cpu = cpu(swarm, peers) - cpu_before + cpu_time(&session.process);
    let tokens: Vec<Line> = session.finish();
    if let Some(victim) = victim {
        peers.remove(victim);
    }
    let pause = tokens.windows(2).map(|pair| pair[1].at - pair[0].at).max().unwrap();
    [(tokens[TOKENS - 1].at - start) / TOKENS as u32, cpu / TOKENS as u32, pause]
        .map(|t| t.as_secs_f64() * 1e3)
}

fn report(name: &str, runs: &[[f64; 3]]) {
    let [pace, cpu, pause] = [0, 1, 2].map(|column| {
        let mut values: Vec<f64> = runs.iter().map(|run| run[column]).collect();
        values.sort_by(f64::total_cmp);
        format!("{:.2} ({:.2} to {:.2})", values[values.len() / 2], values[0], values[values.len() - 1])
    });
    println!("{name:>16}: {pace} ms a token, {cpu} ms of CPU a token, longest pause {pause} ms");
}
