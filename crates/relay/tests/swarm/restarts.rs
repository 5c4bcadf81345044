//! Nodes come back to their own swarm, whoever is up, and say what is wrong when they cannot.

use std::fs;
use std::path::Path;
use std::process::Command;

use nix::sys::signal::Signal;
use tempfile::tempdir;

use crate::harness::{Node, Port, Process, Swarm, relay, status};
use crate::tiny::Gguf;

fn data(dir: &Path, name: &str) -> String {
    format!("--data {}", dir.join(name).display())
}

fn copy(dir: &Path, from: &str, to: &str) {
    assert!(Command::new("cp").arg("-r").args([dir.join(from), dir.join(to)]).status().unwrap().success());
}

/// It saves whom it knows before each report.
fn until_saved(node: &mut Node) {
    let asked = std::time::Instant::now();
    node.process.until(|line| line.is("contribution") && line.at > asked);
}

#[test]
fn after_a_power_cut_volunteers_keep_their_model_and_find_each_other_without_the_founder() {
    let dir = tempdir().unwrap();
    let model = Gguf::tiny(4).write(dir.path(), "tiny.gguf");
    let mut swarm = Swarm::of(model.display().to_string().leak(), "--report-every 1s");
    let commands = [("0..2", "a"), ("2..4", "b")]
        .map(|(blocks, it)| format!("--blocks {blocks} {}", data(dir.path(), it)));
    let ports = [(); 2].map(|()| Port::reserve());
    let first = swarm.serve(&format!("{} --listen {}", commands[0], ports[0].socket));
    swarm.join = first.address.clone();
    let mut second = swarm.serve(&format!("{} --listen {}", commands[1], ports[1].socket));
    until_saved(&mut second);
    let addresses = [first.address.clone(), second.address.clone()];
    drop((first, second));
    swarm.bootstrap.process.kill();

    let peers = commands.map(|command| Node::start(&command));
    assert_eq!(peers.each_ref().map(|peer| peer.address.clone()), addresses);
    peers.iter().for_each(|peer| swarm.until_listed(peer));
    assert_eq!(status(&swarm.join)["model"], "tiny");
    swarm.generate(20, 5).finish();
}

#[test]
fn a_founder_comes_back_at_its_address_with_its_own_file() {
    let dir = tempdir().unwrap();
    let (model, own) = (Gguf::tiny(2).write(dir.path(), "tiny.gguf"), data(dir.path(), "own"));
    let port = Port::reserve();
    let listen = format!("--listen 127.0.0.2:{}", port.socket.port());
    let address = Node::start(&format!("{own} --model {} {listen}", model.display())).address;
    let mut founder = Node::start(&own);
    assert_eq!(founder.address, address);
    founder.process.until_event("serving");
}

#[test]
fn a_damaged_manifest_is_fetched_again() {
    let dir = tempdir().unwrap();
    let model = Gguf::tiny(2).write(dir.path(), "tiny.gguf");
    let swarm = Swarm::of(model.display().to_string().leak(), "");
    let (own, manifest) = (format!("--span 2 {}", data(dir.path(), "own")), dir.path().join("own/manifest"));
    drop(swarm.serve(&own));
    let whole = fs::read(&manifest).unwrap();
    for join in [format!("--join {}", swarm.join), String::new()] {
        fs::write(&manifest, &whole[1..]).unwrap();
        Node::start(&format!("{own} {join}")).process.until_event("serving");
        assert_eq!(fs::read(&manifest).unwrap(), whole);
    }
}

#[test]
fn a_remembered_stranger_cannot_choose_the_model() {
    let (mut swarm, dir) = (Swarm::new(), tempdir().unwrap());
    let own = format!("--span 8 --report-every 1s {}", data(dir.path(), "own"));
    let mut volunteer = swarm.serve(&own);
    let (port, its_own) = (Port::reserve(), data(dir.path(), "stranger"));
    let stranger =
        Node::start(&format!("--join {} --span 0 --listen {} {its_own}", volunteer.address, port.socket));
    while !dir.path().join("own/peers").join(&stranger.peer).exists() {
        until_saved(&mut volunteer);
    }
    let address = stranger.address.clone();
    drop((volunteer, stranger));
    swarm.bootstrap.process.kill();

    let stranger = Node::start(&format!("--model seeded:9 --span 0 {}", data(dir.path(), "stranger")));
    assert_eq!(stranger.address, address, "it is where the volunteer remembers it");
    assert_eq!(status(&Node::start(&own).address)["model"], "seeded:8");
    Process::start(&mut relay(&format!("serve {own} --join {address}")))
        .expect_error(2, &["seeded:8", "seeded:9", "--data"]);
}

#[test]
fn two_models_of_one_name_are_told_apart_in_errors() {
    let dirs = [(); 2].map(|()| tempdir().unwrap());
    let [old, new] = [0, 1].map(|at| Gguf::tiny(at as u32 + 1).write(dirs[at].path(), "tiny.gguf"));
    let [first, second] =
        [&old, &new].map(|file| Node::start(&format!("--span 0 --model {}", file.display())));
    let own = format!("--span 0 {}", data(dirs[0].path(), "own"));
    drop(Node::start(&format!("{own} --join {}", first.address)));
    for flags in [own, format!("--model {}", old.display())] {
        Process::start(&mut relay(&format!("serve {flags} --join {}", second.address)))
            .expect_error(2, &["`tiny`", "another model of that name", "files differ"]);
    }
}

#[test]
fn an_empty_disk_founds_no_swarm_and_a_private_one_needs_its_key() {
    let dir = tempdir().unwrap();
    let (serve, key) = (format!("serve --span 0 {}", data(dir.path(), "own")), dir.path().join("key"));
    Process::start(&mut relay(&serve)).expect_error(2, &["--join", "--model"]);

    Process::start(relay("key").arg(&key)).expect_exit(0);
    drop(Node::of(Process::start(relay(&serve).args(["--model", "seeded:8", "--swarm-key"]).arg(&key))));
    Process::start(&mut relay(&serve)).expect_error(2, &["private", "--swarm-key"]);
}

#[test]
fn a_folder_in_use_is_refused_and_a_copy_takes_a_new_identity() {
    let (mut swarm, dir) = (Swarm::new(), tempdir().unwrap());
    let original = swarm.serve(&format!("--blocks 0..4 {}", data(dir.path(), "original")));
    swarm.until_listed(&original);
    Process::start(&mut relay(&format!("serve {}", data(dir.path(), "original"))))
        .expect_error(2, &["another peer", "its own --data"]);

    copy(dir.path(), "original", "copy");
    let twin = swarm.serve(&format!("--blocks 4..8 {}", data(dir.path(), "copy")));
    assert_ne!(twin.peer, original.peer);
    assert!(twin.process.stderr().contains("is a copy of"));
    swarm.until_listed(&twin);
    swarm.generate(20, 5).finish();
}

#[test]
fn a_copy_that_started_unnoticed_stops_once_it_meets_the_original() {
    let (swarm, dir) = (Swarm::new(), tempdir().unwrap());
    let original = swarm.serve(&format!("--blocks 0..4 {}", data(dir.path(), "original")));
    swarm.until_listed(&original);
    copy(dir.path(), "original", "copy");
    original.process.signal(Signal::SIGSTOP);
    let command = format!("--blocks 4..8 {}", data(dir.path(), "copy"));
    let mut twin = Node::start(&command);
    assert_eq!(twin.peer, original.peer);

    original.process.signal(Signal::SIGCONT);
    twin.process.expect_error(1, &["is a copy of", "start it again"]);
    assert_ne!(Node::start(&command).peer, original.peer);
}

#[test]
fn a_gateway_restarts_when_the_node_that_it_joined_by_is_gone() {
    let (mut swarm, cache) = (Swarm::new(), tempdir().unwrap());
    let peer = swarm.pinned(&["0..8"]).remove(0);
    // With a cache of its own, it cannot live on what the peer remembers.
    let gateway = format!("gateway --http 127.0.0.1:0 --join {}", swarm.join);
    let start = || Process::start(relay(&gateway).env("XDG_CACHE_HOME", cache.path()));
    let mut first = start();
    first.until_event("ready");
    let remembered =
        cache.path().join("relay/swarms").join(&swarm.bootstrap.peer).join("peers").join(&peer.peer);
    swarm.until_status(|_| remembered.exists());
    drop(first);
    swarm.bootstrap.process.kill();

    let mut again = start();
    swarm.join = again.until_event("listening").text("address").into();
    again.until_event("ready");
    swarm.until_listed(&peer);
}

#[test]
fn join_takes_host_names() {
    let swarm = Swarm::new();
    let (port, id) = (swarm.bootstrap.socket().port(), &swarm.bootstrap.peer);
    for join in [format!("/dns4/localhost/tcp/{port}/p2p/{id}"), format!("localhost:{port}")] {
        assert_eq!(status(&join)["model"], "seeded:8");
    }
}

#[test]
fn a_build_with_another_protocol_version_is_told_both_versions() {
    for (number, advice) in
        [('x', "run the same release"), ('1', "this build is too old"), ('9', "that node is too old")]
    {
        join_with_version(number, advice);
    }
}

fn join_with_version(number: char, advice: &str) {
    let (swarm, dir) = (Swarm::new(), tempdir().unwrap());
    let protocol = relay_net::PROTOCOL;
    let ours: &str = protocol.as_ref();
    let other = format!("{}{number}", &ours[..ours.len() - 1]);
    let mut binary = fs::read(env!("CARGO_BIN_EXE_relay")).unwrap();
    for at in 0..binary.len() {
        if binary[at..].starts_with(ours.as_bytes()) {
            binary[at..][..other.len()].copy_from_slice(other.as_bytes());
        }
    }
    // A file that this process had open while another test forked could not be run, so a child writes the program.
    let (patched, program) = (dir.path().join("patched"), dir.path().join("relay"));
    fs::write(&patched, binary).unwrap();
    assert!(Command::new("install").args([&patched, &program]).status().unwrap().success());

    Process::start(Command::new(program).args(["status", "--json", "--join", &swarm.join]))
        .expect_error(1, &["another version", ours, &other, advice]);
}
