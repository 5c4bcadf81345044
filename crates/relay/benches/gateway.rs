//! One gateway with 1,000 streams open at once, on six peers with no compute delay. Every stream is held to
//! the reference.
//!
//! Run it with `cargo bench -p relay --bench gateway`, on Linux: it reads CPU time and memory from /proc.

#[allow(dead_code, unused_imports, reason = "the tests use the rest")]
#[path = "../tests/swarm/harness/mod.rs"]
mod harness;
mod usage;

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use harness::{PATIENCE, Process, Swarm, relay};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use serde_json::{Value, json};
use usage::{cpu_time, resident_mb};

const MODEL: &str = "seeded:12";
const STREAMS: usize = 1000;
const TOKENS: usize = 200;

/// What one caller saw.
#[derive(Default)]
struct Stream {
    arrivals: Vec<Instant>,
    tokens: Vec<Value>,
    digest: Value,
    routes: usize,
}

fn main() {
    let (_, most) = getrlimit(Resource::RLIMIT_NOFILE).unwrap();
    setrlimit(Resource::RLIMIT_NOFILE, most, most).unwrap();
    let questions: String = (0..STREAMS).map(|number| format!("{}\n", question(number))).collect();
    let mut reference = Process::start(&mut relay(&format!("reference --model {MODEL}"))).fed(&questions);
    let expected: Vec<Value> = reference.expect_exit(0).iter().map(|line| line.json.clone()).collect();

    println!("{STREAMS} streams of {TOKENS} tokens at once, all equal to the reference");
    run("nothing fails", false, &expected);
    run("a peer is killed", true, &expected);
}

fn run(name: &str, kill: bool, expected: &[Value]) {
    let swarm = Swarm::of(MODEL, "--cache-positions 500000");
    let mut peers = swarm.pinned(&["0..4", "0..4", "4..8", "4..8", "8..12", "8..12"]);
    let mut gateway =
        Process::start(&mut relay(&format!("gateway --http 127.0.0.1:0 --join {}", swarm.join)));
    let host = gateway.until_event("ready").text("http").replace("http://", "");

    let (start, delivered) = (Instant::now(), AtomicUsize::new(0));
    let (streams, memory_mb) = thread::scope(|scope| {
        let (host, delivered) = (&host, &delivered);
        let callers: Vec<_> =
            (0..STREAMS).map(|number| scope.spawn(move || call(host, number, delivered))).collect();
        while delivered.load(Ordering::Relaxed) < STREAMS * TOKENS / 2
            && !callers.iter().all(|c| c.is_finished())
        {
            thread::sleep(Duration::from_millis(10));
        }
        let memory_mb = resident_mb(&gateway);
        if kill {
            // The busier of two holders, so that there is something to repair.
            peers[2..4].iter_mut().max_by_key(|peer| cpu_time(&peer.process)).unwrap().process.kill();
        }
        (callers.into_iter().map(|caller| caller.join().unwrap()).collect::<Vec<_>>(), memory_mb)
    });
    let (took, cpu) = (start.elapsed(), cpu_time(&gateway));

    for (stream, expected) in streams.iter().zip(expected) {
        assert_eq!(json!({"tokens": stream.tokens, "digest": stream.digest}), *expected);
    }
    let last_began = streams.iter().map(|stream| stream.arrivals[0]).max().unwrap();
    assert!(
        streams.iter().all(|stream| stream.arrivals[TOKENS - 1] > last_began),
        "they were never all open"
    );
    let repaired = streams.iter().filter(|stream| stream.routes > 1).count();
    assert!(!kill || repaired > 0, "the kill hit nobody");

    let mut waits: Vec<_> =
        streams.iter().flat_map(|s| s.arrivals.windows(2).map(|pair| pair[1] - pair[0])).collect();
    waits.sort();
    let [p50, p99, longest] = [50, 99, 100].map(|percent| waits[(waits.len() - 1) * percent / 100]);
    let tokens = (STREAMS * TOKENS) as u32;
    println!("{name}: {:.0} tokens/s, {repaired} streams repaired", f64::from(tokens) / took.as_secs_f64());
    println!(
        "  all had begun after {:.1?}; waits: p50 {p50:.0?}, p99 {p99:.0?}, longest {longest:.1?}",
        last_began - start
    );
    println!("  the gateway: {:.0?} of CPU a token, {memory_mb:.0} MB halfway", cpu / tokens);
}

/// Both a request to the gateway and a line for `relay reference`.
fn question(number: usize) -> Value {
    let prompt = format!("stream {number:09}").into_bytes();
    json!({"prompt": prompt, "seed": number, "temperature": 0.8, "max_tokens": TOKENS, "stream": true})
}

/// By HTTP/1.0, whose body comes without chunk headers.
fn call(host: &str, number: usize, delivered: &AtomicUsize) -> Stream {
    let (mut socket, body) = (TcpStream::connect(host).unwrap(), question(number).to_string());
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    let request = format!("POST /v1/completions HTTP/1.0\r\nContent-Length: {}\r\n\r\n{body}", body.len());
    socket.write_all(request.as_bytes()).unwrap();

    let mut stream = Stream::default();
    for line in BufReader::new(socket).lines().map(Result::unwrap) {
        assert!(!line.contains(r#""error""#), "stream {number}: {line}");
        stream.routes += usize::from(line.contains(r#""route""#));
        let Some(Ok(mut chunk)) = line.strip_prefix("data: ").map(serde_json::from_str::<Value>) else {
            continue;
        };
        stream.digest = chunk["digest"].take();
        for token in chunk["choices"][0]["token_ids"].as_array().unwrap() {
            stream.arrivals.push(Instant::now());
            stream.tokens.push(token.clone());
            delivered.fetch_add(1, Ordering::Relaxed);
        }
    }
    stream
}
