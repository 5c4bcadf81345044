//! What a volunteer has given outlasts its restarts.

use std::fs;
use std::time::{Duration, Instant};

use nix::sys::signal::Signal;
use serde_json::Value;

use crate::harness::{Machine, Node, status};
use crate::tiny::Gguf;

const FILE: &str = "data/relay-totals.json";

fn totals(json: &Value) -> [u64; 2] {
    ["block_positions", "given_bytes"].map(|field| json[field].as_u64().unwrap())
}

fn shown(peer: &Node) -> [u64; 2] {
    totals(&status(&peer.address)["peers"][0])
}

/// A slow disk makes a peer show its totals later.
fn until_shown(peer: &Node, block_positions: u64) {
    let began = Instant::now();
    while shown(peer)[0] < block_positions && began.elapsed() < Duration::from_secs(60) {}
    assert_eq!(shown(peer)[0], block_positions);
}

/// A machine with a model of two blocks, and that model's path.
fn volunteer() -> (Machine, &'static str) {
    let ada = Machine::new();
    let model = Gguf::tiny(2).write(&ada.path(""), "tiny.gguf").display().to_string().leak();
    (ada, model)
}

fn start(ada: &Machine) -> Node {
    let mut peer = ada.serve("--model tiny.gguf --span 2 --data data --report-every 1s");
    peer.process.until_event("serving");
    peer
}

/// A new client fetches the head, and has 7 positions passed through each block.
fn work(peer: &Node, model: &'static str) {
    Machine::new().generate(&peer.address, model, 5).finish();
}

#[test]
fn a_peer_comes_back_with_all_that_it_has_given_however_it_was_stopped() {
    let (ada, model) = volunteer();
    let (mut peer, mut before) = (start(&ada), [0, 0]);
    for signal in [Signal::SIGINT, Signal::SIGTERM, Signal::SIGKILL] {
        work(&peer, model);
        if signal == Signal::SIGKILL {
            until_shown(&peer, before[0] + 14);
            peer.process.kill();
        } else {
            peer.process.signal(signal);
            peer.process.expect_exit(0);
        }
        peer = start(&ada);
        let after = shown(&peer);
        assert!(after[0] == before[0] + 14 && after[1] > before[1], "{signal}: {before:?}, {after:?}");
        assert_eq!(totals(&peer.process.until_event("contribution").json)[0], after[0]);
        assert!(peer.process.stderr().contains(&format!("with earlier runs, {} times", after[0])));
        before = after;
    }
}

#[test]
fn damaged_totals_are_told_of_and_kept_and_cost_nothing_else() {
    let (ada, model) = volunteer();
    let mut peer = start(&ada);
    let identity = peer.peer.clone();
    let damages: [fn(&str) -> String; _] =
        [|text| text.replace(":14,", ":15,"), |text| text[..20].into(), |_| "".into()];
    for (damage, (copy, total)) in damages.into_iter().zip([("old", 14), ("old2", 28), ("old3", 42)]) {
        work(&peer, model);
        until_shown(&peer, total);
        peer.process.kill();
        let damaged = damage(&fs::read_to_string(ada.path(FILE)).unwrap());
        fs::write(ada.path(FILE), &damaged).unwrap();

        peer = start(&ada);
        assert!(peer.peer == identity && peer.process.stderr().contains(&format!("{FILE} is damaged")));
        assert_eq!(fs::read_to_string(ada.path(&format!("{FILE}.{copy}"))).unwrap(), damaged);
        assert_eq!(shown(&peer)[0], total);
    }

    peer.process.kill();
    [FILE, &format!("{FILE}.copy")].into_iter().for_each(|file| fs::write(ada.path(file), "torn").unwrap());
    peer = start(&ada);
    assert!(shown(&peer)[0] == 0 && peer.process.stderr().contains("counted from 0 again"));

    work(&peer, model);
    until_shown(&peer, 14);
    peer.process.kill();
    fs::remove_file(ada.path(FILE)).unwrap();
    assert_eq!(shown(&start(&ada))[0], 0, "it was deleted on purpose");

    let _ = fs::remove_file(ada.path(FILE));
    fs::create_dir(ada.path(FILE)).unwrap();
    let peer = start(&ada);
    work(&peer, model);
    assert!(peer.process.stderr().contains("are not kept") && ada.path(FILE).is_dir());
}

#[test]
fn a_copy_that_takes_a_new_identity_counts_from_zero() {
    let ((ada, model), ben) = (volunteer(), Machine::new());
    let original = start(&ada);
    work(&original, model);
    until_shown(&original, 14);
    fs::create_dir(ben.path("data")).unwrap();
    for file in [FILE, "data/identity.key"] {
        fs::copy(ada.path(file), ben.path(file)).unwrap();
    }
    relay_net::Identity::renew(&ben.path("data")).unwrap();

    let mut copy = ben.serve(&format!("--model {model} --span 2 --data data --report-every 1s"));
    assert_eq!(totals(&copy.process.until_event("contribution").json), [0, 0]);
    assert_eq!(fs::read(ben.path(&format!("{FILE}.old"))).unwrap(), fs::read(ada.path(FILE)).unwrap());
}
