//! Each command does what docs/INTERFACE.md says.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};
use std::{fs, thread};

use nix::sys::signal::Signal;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::harness::{Node, PATIENCE, Process, Session, Swarm, relay, status};
use crate::tiny::Gguf;

#[test]
fn reference_answers_in_the_order_asked() {
    let questions = [300, 1, 40, 0].map(|n| json!({"prompt": [7], "max_tokens": n}).to_string());
    let mut reference = Process::start(&mut relay("reference --model seeded:4")).fed(&questions.join("\n"));
    let answers = reference.expect_exit(0);
    let lengths: Vec<_> = answers.iter().map(|line| line.json["tokens"].as_array().unwrap().len()).collect();
    assert_eq!(lengths, [300, 1, 40, 0]);
}

#[test]
fn export_writes_a_llama_folder_of_the_model_named_in_the_environment() {
    let dir = TempDir::new().unwrap();
    Process::start(relay("export").arg(dir.path()).env("RELAY_MODEL", "seeded:3")).expect_exit(0);
    let config: Value = serde_json::from_slice(&fs::read(dir.path().join("config.json")).unwrap()).unwrap();
    assert_eq!(config["num_hidden_layers"], 3);
    assert!(dir.path().join("model.safetensors").exists());
}

#[test]
fn generate_reads_text_as_bytes_and_writes_only_text_to_stdout() {
    let swarm = Swarm::of("seeded:4", "");
    let _peers = swarm.pinned(&["0..4"]);
    let question = json!({"prompt": b"lantern", "max_tokens": 40}).to_string();
    let mut reference = Process::start(&mut relay("reference --model seeded:4")).fed(&question);
    let bytes: Vec<u8> = serde_json::from_value(reference.expect_exit(0)[0].json["tokens"].clone()).unwrap();
    let expected = String::from_utf8_lossy(&bytes);

    let mut generate = std::process::Command::new(env!("CARGO_BIN_EXE_relay"));
    generate.args(["generate", "lantern"]).env("RELAY_JOIN", &swarm.join).env("RELAY_MAX_TOKENS", "40");
    assert_eq!(String::from_utf8(generate.output().unwrap().stdout).unwrap(), format!("{expected}\n"));
}

#[test]
fn generate_reads_stdin_and_says_that_it_was_cut_short() {
    let swarm = Swarm::of("seeded:4", "");
    let _peers = swarm.pinned(&["0..4"]);
    let generate = |text: &str| {
        Process::start(&mut relay(&format!("generate --join {} --max-tokens 1 {text}", swarm.join)))
    };
    let expected = generate("lantern").until_event("done").json;
    for text in ["", "-"] {
        let mut piped = generate(text).fed("lantern\n");
        assert_eq!(piped.expect_exit(0).last().unwrap().json, expected);
        assert!(piped.stderr().contains("cut short at 1 token; --max-tokens"));
    }
}

#[test]
fn chat_answers_each_line_in_the_light_of_the_earlier_ones_until_they_are_cleared() {
    let swarm = Swarm::of("seeded:4", "");
    let _peers = swarm.pinned(&["0..4"]);
    let command = format!("chat --join {} --system Brief --max-tokens 9 --seed 0", swarm.join);
    let mut chat = Process::start(&mut relay(&command)).fed("one\ntwo\n/clear\none\n");
    let digests =
        chat.expect_exit(0).iter().filter(|line| line.is("done")).map(|line| line.json["digest"].clone());

    let reference = |messages: &[(&str, &str)]| {
        let prompt =
            Value::from_iter(messages.iter().map(|(role, text)| json!({"role": role, "content": text})));
        let question = json!({"prompt": prompt, "max_tokens": 9, "temperature": 0.7}).to_string();
        Process::start(&mut relay("reference --model seeded:4")).fed(&question).expect_exit(0)[0].clone()
    };
    let first = reference(&[("system", "Brief"), ("user", "one")]);
    let second = reference(&[
        ("system", "Brief"),
        ("user", "one"),
        ("assistant", first.text("text")),
        ("user", "two"),
    ]);
    assert_eq!(Vec::from_iter(digests), [&first, &second, &first].map(|answer| answer.text("digest")));
}

#[test]
fn status_lists_each_peer_with_its_name_and_what_it_has_computed() {
    let mut swarm = Swarm::of("seeded:4", "");
    let peer = swarm.serve("--blocks 0..4 --name Ada");
    swarm.until_listed(&peer);
    swarm.generate(20, 5).finish();
    let listed = &status(&swarm.join)["peers"][0];
    assert_eq!(listed["name"], "Ada");
    assert!(listed["block_positions"].as_u64().unwrap() >= 4 * 24);

    let text = std::process::Command::new(env!("CARGO_BIN_EXE_relay"))
        .args(["status", "--join", &swarm.join])
        .output();
    let text = String::from_utf8(text.unwrap().stdout).unwrap();
    assert!(text.starts_with("seeded:4 on 1 peer\n") && text.contains("  Ada   0..4    serving"), "{text}");
}

#[test]
fn every_thread_of_a_volunteer_runs_at_low_priority_unless_it_is_told_otherwise() {
    let niceness =
        |stat: String| stat.rsplit(") ").next().unwrap().split(' ').nth(16).unwrap().parse::<i32>().unwrap();
    let own = niceness(fs::read_to_string("/proc/self/stat").unwrap());
    let swarm = Swarm::of("seeded:4", "--threads 2");
    for (flag, expected) in [("", own.max(10)), ("--priority normal", own)] {
        let peer = swarm.serve(flag);
        let threads = fs::read_dir(format!("/proc/{}/task", peer.process.pid())).unwrap();
        let stats = threads.filter_map(|thread| fs::read_to_string(thread.ok()?.path().join("stat")).ok());
        assert_eq!(BTreeSet::from_iter(stats.map(niceness)), [expected].into());
    }
}

#[test]
fn status_shows_holders_free_room_and_holes() {
    let swarm = Swarm::of("seeded:4", "--cache-positions 1000");
    let _peers = swarm.pinned(&["0..2", "1..3"]);
    let status = status(&swarm.join);
    assert_eq!(status["model"], "seeded:4");
    let column =
        |name| status["blocks"].as_array().unwrap().iter().map(|b| b[name].clone()).collect::<Value>();
    assert_eq!(column("holders"), json!([1, 2, 1, 0]));
    assert_eq!(column("free_positions"), json!([1000, 2000, 1000, 0]));
}

#[test]
fn status_leaves_out_a_dead_peer_that_the_swarm_has_yet_to_forget() {
    let swarm = Swarm::of("seeded:4", "");
    let mut peers = swarm.pinned(&["0..2", "2..4"]);
    peers[0].process.kill();
    assert_eq!(status(&swarm.join)["peers"].as_array().unwrap().len(), 1);
}

#[test]
fn peers_that_join_together_cover_every_block_evenly() {
    let mut swarm = Swarm::of("seeded:24", "");
    let _peers: Vec<Node> = (0..8).map(|_| Node::start(&format!("--join {} --span 6", swarm.join))).collect();
    swarm.until_status(|status| {
        status["blocks"].as_array().unwrap().iter().all(|block| block["holders"] == 2)
    });
    swarm.generate(20, 50).finish();
}

#[test]
fn a_stall_ends_with_no_holder_once_it_outlasts_its_timeout() {
    let swarm = Swarm::new();
    let mut peers = swarm.pinned(&["0..4", "4..8"]);
    let args = format!("generate --join {} --stall-timeout 2s --max-tokens 400 hello", swarm.join);
    let mut generate = Process::start(&mut relay(&args));
    generate.until_event("token");

    peers[1].process.kill();
    generate.until_event("stalled");
    assert_eq!(generate.until_event("error").json["code"], "no_holder");
    generate.expect_error(4, &["relay serve --blocks 4..8"]);
}

#[test]
fn up_starts_a_swarm_that_others_can_use_and_an_interrupt_stops_all_of_it() {
    let (mut up, address, pids) = up("");
    Session::start(&address, "seeded:12", &[1, 2, 3], 7, 50).finish();

    up.signal(Signal::SIGINT);
    up.expect_exit(0);
    assert!(!pids.iter().any(is_running));
}

#[test]
fn up_leaves_no_process_behind_even_when_it_is_killed() {
    let (mut up, _, pids) = up("");
    up.kill();
    let start = Instant::now();
    while pids.iter().any(is_running) {
        assert!(start.elapsed() < PATIENCE, "some of {pids:?} still run");
        thread::sleep(Duration::from_millis(10));
    }
}

#[test]
fn the_demo_kills_a_peer_and_still_equals_the_reference() {
    let (mut up, _, pids) = up("--demo --step-ms 5");
    up.until_event("done");
    assert!(!pids.iter().all(is_running));
    assert!(up.lines.iter().filter(|line| line.is("route")).count() > 1);

    up.signal(Signal::SIGTERM);
    up.expect_exit(0);
    assert!(up.stderr().contains("equal the single-machine run"));
}

/// A ready `relay up`, its address, and its peers' process ids.
fn up(args: &str) -> (Process, String, Vec<u64>) {
    let mut up = Process::start(&mut relay(&format!("up --model seeded:12 --peers 4 {args}")));
    let address = up.until_event("listening").text("address").to_owned();
    up.until_event("ready");
    let pids: Vec<u64> = up.lines.iter().filter_map(|line| line.json["pid"].as_u64()).collect();
    assert_eq!(pids.len(), 4);
    (up, address, pids)
}

/// A zombie has ended: only its reaping is left, which some containers never do.
fn is_running(pid: &u64) -> bool {
    let zombie = fs::read_to_string(format!("/proc/{pid}/stat")).is_ok_and(|stat| stat.contains(") Z "));
    !zombie && nix::sys::signal::kill(nix::unistd::Pid::from_raw(*pid as i32), None).is_ok()
}

#[test]
fn a_chat_goes_on_in_a_swarm_with_less_room_than_the_model_has() {
    let swarm = Swarm::of("seeded:2", "--cache-positions 200");
    let _peers = swarm.pinned(&["0..2"]);
    let questions = format!("{}\n", "lanternfish ".repeat(5)).repeat(3);
    let mut chat =
        Process::start(&mut relay(&format!("chat --join {} --seed 0", swarm.join))).fed(&questions);
    assert_eq!(chat.expect_exit(0).iter().filter(|line| line.is("done")).count(), 3);
    assert!(chat.stderr().contains("to fit the swarm's KV cache"));
    let left_out = chat.lines.iter().filter(|line| line.is("left_out")).map(|line| &line.json["exchanges"]);
    assert_eq!(Vec::from_iter(left_out), [1, 2], "each turn has the whole conversation to cut from");
}

#[test]
fn no_error_is_reordered_by_what_it_quotes() {
    let mut refused = Process::start(relay("reference --model").arg("fish\u{202e}\u{2067}.gguf"));
    let error = refused.until_event("error");
    assert!(
        error.text("message").contains("fish") && !error.text("message").contains(['\u{202e}', '\u{2067}'])
    );
}

#[test]
fn the_name_of_a_model_steers_no_terminal() {
    let dir = tempfile::tempdir().unwrap();
    let file = Gguf::tiny(1).write(dir.path(), "fish\u{1b}[2J\u{9b}.gguf");
    let own = format!("--span 0 --data {}", dir.path().join("own").display());
    let name = |args: &str| status(&Node::start(args).address)["model"].take();
    assert_eq!(name(&format!("{own} --model {}", file.display())), "fish[2J");

    // As a node of an earlier release may have passed it on.
    let pin = dir.path().join("own/swarm.json");
    fs::write(&pin, fs::read_to_string(&pin).unwrap().replace("fish[", r"fish\u001b[")).unwrap();
    fs::write(&file, "no model").unwrap();
    assert_eq!(name(&own), "fish[2J");

    let mut refused = Process::start(relay("reference --model").arg(&file));
    refused.expect_error(2, &["fish"]);
    assert!(!refused.stderr().contains(['\u{1b}', '\u{9b}']));
}
