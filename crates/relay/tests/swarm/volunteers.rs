//! A volunteer needs only an address: it sizes itself, fetches and checks its weights, and finds its way back.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use nix::sys::signal::Signal;
use relay_clock::Age;
use relay_disk::seal::{self, Opened};
use serde_json::{Value, json};
use tempfile::{TempDir, tempdir};

use crate::harness::{Line, Machine, Node, Port, Process, Swarm, relay, status};
use crate::tiny::Gguf;

const CHUNK: u64 = relay_model::CHUNK_BYTES as u64;

/// A swarm whose founder has a checkpoint of four blocks and serves none, and a folder for everyone's disks.
fn founded() -> (Swarm, TempDir) {
    let dir = tempdir().unwrap();
    (Swarm::of(Gguf::tiny(4).write(dir.path(), "tiny.gguf").display().to_string().leak(), "--step-ms 2"), dir)
}

fn data(dir: &TempDir, name: &str) -> String {
    format!("--data {}", dir.path().join(name).display())
}

/// The one model's folder in `weights`.
fn folder(weights: &Path) -> PathBuf {
    fs::read_dir(weights).unwrap().next().unwrap().unwrap().path()
}

fn files(weights: &Path) -> Vec<String> {
    let files =
        fs::read_dir(folder(weights)).unwrap().map(|file| file.unwrap().file_name().into_string().unwrap());
    let mut files: Vec<_> = files.collect();
    files.sort();
    files
}

fn said<'a>(node: &'a Node, event: &'a str) -> impl Iterator<Item = &'a Value> {
    node.process.lines.iter().filter(move |line| line.is(event)).map(|line| &line.json)
}

fn number(line: &Line, field: &str) -> u64 {
    line.json[field].as_u64().unwrap()
}

#[test]
fn a_model_spreads_in_parts_and_outlives_the_only_whole_copy() {
    let (mut swarm, dir) = founded();
    let [first, mut middle, last] = [("0..2", "a"), ("2..3", "b"), ("3..4", "c")]
        .map(|(blocks, name)| swarm.serve(&format!("--blocks {blocks} {}", data(&dir, name))));
    assert_eq!(files(&dir.path().join("a/weights")), ["block-0", "block-1", "embedding"]);
    assert_eq!(files(&dir.path().join("b/weights")), ["block-2"]);
    swarm.bootstrap.process.kill();
    swarm.join = first.address.clone();
    [&middle, &last].into_iter().for_each(|node| swarm.until_listed(node));

    let weights = dir.path().join("client");
    let mut chat = relay(&format!("generate --join {} --chat hi --max-tokens 9", swarm.join));
    let chat =
        Process::start(chat.arg("--weights").arg(&weights)).expect_exit(0).last().unwrap().json.clone();
    let mut reference = relay("reference --model");
    let mut reference = Process::start(reference.arg(dir.path().join("tiny.gguf")))
        .fed(r#"{"prompt":[{"role":"user","content":"hi"}],"max_tokens":9}"#);
    assert_eq!(chat["digest"], reference.expect_exit(0)[0].json["digest"]);
    assert_eq!(files(&weights), ["ends"]);

    // The heir can have block 2 only from the peer that it replaces, which it did not join by.
    let mut session = swarm.generate(20, 1000);
    session.take_tokens(1);
    let heir = swarm.serve(&format!("--blocks 2..3 {}", data(&dir, "d")));
    middle.process.kill();
    session.until_through(&heir);
    session.finish();
}

#[test]
fn damaged_and_outdated_weights_are_fetched_again_before_anything_is_served() {
    let (mut swarm, dir) = founded();
    let args = format!("--blocks 0..4 {}", data(&dir, "peer"));
    drop(swarm.serve(&args));
    assert_eq!(said(&swarm.serve(&args), "fetching").count(), 0, "a sound disk needs nothing");

    let folder = folder(&dir.path().join("peer/weights"));
    let mut bytes = fs::read(folder.join("block-1")).unwrap();
    bytes[77] ^= 1;
    fs::write(folder.join("block-1"), &bytes).unwrap();
    fs::copy(folder.join("block-0"), folder.join("block-3")).unwrap();

    let peer = swarm.serve(&args);
    assert_eq!(Vec::from_iter(said(&peer, "incomplete").map(|event| &event["part"])), ["block 1", "block 3"]);
    let fetched = CHUNK + bytes.len() as u64;
    assert_eq!(
        said(&peer, "fetching").last(),
        Some(&json!({"event": "fetching", "bytes": fetched, "total_bytes": fetched}))
    );
    swarm.until_listed(&peer);
    swarm.generate(20, 20).finish();
}

#[test]
fn weights_that_nobody_has_are_waited_for_aloud() {
    let (mut swarm, dir) = founded();
    let other = swarm.serve(&format!("--blocks 1..2 {}", data(&dir, "other")));
    swarm.bootstrap.process.kill();
    let mut client = relay(&format!("generate --join {} hi --weights", other.address));
    Process::start(client.arg(dir.path().join("client")))
        .expect_error(4, &["no peer has the head", "--model"]);

    let mut peer = Node::start(&format!("--join {} --blocks 2..3 {}", other.address, data(&dir, "peer")));
    assert_eq!(peer.process.until_event("waiting").text("part"), "block 2");
    let model = dir.path().join("tiny.gguf");
    let _seed = Node::start(&format!("--join {} --span 0 --model {}", other.address, model.display()));
    peer.process.until_event("serving");
}

#[test]
fn a_fetch_keeps_within_either_side_s_bandwidth_and_resumes_after_a_crash() {
    const BYTES_A_SECOND: f64 = 16e6 / 8.0;
    for (giver, taker) in [("--bandwidth 16", ""), ("", "--bandwidth 16")] {
        let dir = tempdir().unwrap();
        let model = Gguf::tiny(6).write(dir.path(), "tiny.gguf");
        let founder = Node::start(&format!("--model {} --span 0 {giver}", model.display()));
        let args = format!("--join {} --blocks 0..6 {taker} {}", founder.address, data(&dir, "peer"));

        let started = std::time::Instant::now();
        let mut peer = Node::start(&args);
        let some = peer.process.until(|line| line.is("fetching") && number(line, "bytes") > 4 * CHUNK);
        peer.process.kill();
        let rate = number(&some, "bytes") as f64 / (some.at - started).as_secs_f64();
        assert!(rate < 1.05 * BYTES_A_SECOND, "{rate} bytes a second with {giver}{taker}");

        let mut peer = Node::start(&args);
        let rest = number(&peer.process.until_event("fetching"), "total_bytes");
        assert!(
            rest <= number(&some, "total_bytes") - number(&some, "bytes"),
            "it fetches {rest} bytes again"
        );
        peer.process.until_event("serving");
    }
}

#[test]
fn a_fetch_goes_on_elsewhere_when_its_source_freezes() {
    let (swarm, dir) = founded();
    let holder = swarm.serve(&format!("--blocks 0..4 --bandwidth 16 {}", data(&dir, "holder")));
    swarm.until_listed(&holder);
    let mut peer =
        Node::start(&format!("--join {} --blocks 0..4 --bandwidth 16 {}", swarm.join, data(&dir, "peer")));
    peer.process.until(|line| line.is("fetching") && number(line, "bytes") > 0);
    holder.process.signal(Signal::SIGSTOP);
    peer.process.until_event("serving");
}

#[test]
fn an_address_is_all_that_a_volunteer_needs_and_memory_decides_its_span() {
    let (mut swarm, _dir) = founded();
    let mut peer = Node::start(&format!("--join {}", swarm.join));
    let offer = peer.process.until_event("offer");
    assert_eq!(peer.process.until_event("serving").json["blocks"], json!([0, 4]));
    swarm.until_listed(&peer);
    let measured = &offer.json["measured"];
    assert!(measured["step_ms"].as_f64().unwrap() + measured["position_ms"].as_f64().unwrap() > 0.0);
    // It starts from that measurement. It has since timed a batch or two, each of which moves a term fourfold at most.
    let cost = &status(&swarm.join)["peers"][0]["cost"];
    let ratio = |term: &str| cost[term].as_f64().unwrap() / measured[term].as_f64().unwrap();
    let is_near = |term| measured[term] == 0.0 || (0.06..16.0).contains(&ratio(term));
    assert!(["step_ms", "position_ms"].into_iter().all(is_near), "{cost} against {measured}");
    swarm.generate(20, 5).finish();

    // A block with the model's 2,048 positions takes 2.6 MB, so many positions' activations 4.2 MB, and the program 80 MB.
    let small = swarm.serve("--memory 92MB");
    let offer = said(&small, "offer").next().unwrap();
    assert_eq!(offer["span"], 2);
    assert!((91_990_000..=92_000_000).contains(&offer["memory_bytes"].as_u64().unwrap()), "{offer}");
    Process::start(&mut relay(&format!("serve --join {} --memory 1MB", swarm.join)))
        .expect_error(2, &["--memory"]);
}

#[test]
fn a_volunteer_rejoins_through_peers_that_it_remembers() {
    let (mut swarm, dir) = (Swarm::new(), tempdir().unwrap());
    let stays = swarm.pinned(&["0..4"]).remove(0);
    let commands =
        [data(&dir, "peer"), String::new()].map(|data| format!("--blocks 4..8 --report-every 1s {data}"));
    for command in &commands {
        // It saves whom it knows before each report.
        let mut peer = swarm.serve(command);
        peer.process.until_event("contribution");
    }
    swarm.bootstrap.process.kill();

    let gone = swarm.join.clone();
    for command in &commands {
        swarm.join = gone.clone();
        let peer = swarm.serve(command);
        swarm.join = stays.address.clone();
        swarm.until_listed(&peer);
        swarm.generate(20, 5).finish();
    }
}

#[test]
fn a_volunteer_says_what_it_contributes() {
    let (mut swarm, dir) = founded();
    let mut peer = swarm.serve(&format!("--blocks 0..4 --report-every 1s {}", data(&dir, "peer")));
    swarm.until_listed(&peer);
    swarm.generate(20, 5).finish();
    peer.process.until(|line| line.is("contribution") && number(line, "block_positions") >= 4 * 24);
    assert!(peer.process.stderr().contains("passed a token through a block"));

    swarm.bootstrap.process.signal(Signal::SIGTERM);
    let farewell = swarm.bootstrap.process.until_event("contribution");
    let fetched = said(&peer, "fetching").last().unwrap()["bytes"].as_u64().unwrap();
    assert!(number(&farewell, "given_bytes") >= fetched);
}

fn until<T>(found: impl Fn() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        if let Some(found) = found() {
            return found;
        }
        assert!(began.elapsed() < Duration::from_secs(60), "it did not happen");
        std::thread::sleep(Duration::from_millis(20));
    }
}

#[test]
fn with_room_to_spare_a_left_model_goes_after_a_week_unless_its_record_is_damaged() {
    let (founder, ada, port, hers) = (Machine::new(), Machine::new(), Port::reserve(), Port::reserve());
    let found = |blocks| {
        let file = Gguf::tiny(blocks).write(&founder.path(""), &format!("{blocks}.gguf"));
        founder.serve(&format!("--model {} --span 0 --listen {}", file.display(), port.socket))
    };
    let serve = || {
        let _ = fs::remove_file(ada.path("data/swarm.json"));
        let mut peer = ada.serve(&format!("--join {} --listen {} --data data", port.socket, hers.socket));
        peer.process.until_event("serving");
        peer
    };
    let stop = |mut peer: Node| {
        peer.process.signal(Signal::SIGTERM);
        peer.process.expect_exit(0);
    };
    let mut first = found(2);
    stop(serve());
    let old = folder(&ada.path("data/weights"));
    first.process.kill();

    let (_second, peer) = (found(3), serve());
    let name = old.file_name().unwrap().to_str().unwrap();
    let file = ada.path(&format!("data/relay-stores/{name}.json"));
    let mut record = until(|| match seal::open::<Value>(name, "", &fs::read(&file).unwrap()).unwrap() {
        Opened::Sealed(record) if !record["left"].is_null() => Some(record),
        _ => None,
    });
    stop(peer);
    let mut aged = |days: u64| {
        record["left"] = json!(Age::of(Duration::from_secs(days * 24 * 3600)));
        seal::seal(name, &record)
    };
    for text in [aged(6), aged(6).replace(":518400,", ":718400,")] {
        fs::write(&file, text).unwrap();
        stop(serve());
        assert!(old.join("block-0").exists());
    }
    fs::write(&file, aged(7)).unwrap();
    let _peer = serve();
    until(|| (!old.exists() && !file.exists()).then_some(()));
}
