//! Every user of a machine can read a process's arguments, so no secret may stay among them.
#![cfg(target_os = "linux")]

use std::fmt::Display;
use std::fs;

use crate::harness::{Machine, Node, Process};
use crate::tiny::Gguf;
use crate::web_server::{Hub, TOKEN};

fn arguments(pid: impl Display) -> String {
    let arguments = fs::read_to_string(format!("/proc/{pid}/cmdline")).unwrap();
    assert!(arguments.contains("--json"), "the process has ended");
    arguments
}

#[test]
fn the_commands_that_come_with_an_invitation_work_and_have_it_in_no_argument() {
    let machine = Machine::new();
    let (mut founder, invitation) = machine.invite("--model seeded:4 --listen 127.0.0.1:0");
    founder.process.until_event("complete");
    let said = founder.process.stderr();
    let printed = Vec::from_iter(said.lines().filter_map(|line| Some(line.split_once(" # ")?.0.trim())));
    assert_eq!(printed.len(), 3);
    for (line, success) in printed.into_iter().zip(["serving", "token", "ready"]) {
        let mut command = machine.relay(line.strip_prefix("RELAY_JOIN=INVITATION relay ").expect(line));
        let mut process =
            Process::start(command.env("RELAY_JOIN", &invitation).env("RELAY_HTTP", "127.0.0.1:0"));
        process.say("Hello");
        process.until_event(success);
    }
}

#[test]
fn a_secret_that_is_given_as_an_argument_works_and_leaves_the_process_list() {
    let machine = Machine::new();
    let (_founder, invitation) = machine.invite("--model seeded:4 --listen 127.0.0.1:0");
    for (args, success) in [
        (format!("serve {invitation}"), "serving"),
        (format!("chat --join={invitation}"), "token"),
        (
            format!("gateway --join {invitation} --http 127.0.0.1:0 --api-key sesame --api-key=sesame2"),
            "ready",
        ),
    ] {
        let mut process = machine.run(&args);
        process.say("Hello");
        process.until_event(success);
        let shown = arguments(process.pid());
        assert!(!shown.contains(&invitation[10..30]) && !shown.contains("sesame"), "{shown}");
    }
    let broken = format!("{}\n{}\n{}", &invitation[..9], &invitation[9..40], &invitation[40..]);
    let member = Node::of(Process::start(machine.relay("serve").arg(broken)));
    assert!(!arguments(member.process.pid()).contains(&invitation[10..30]));
}

#[test]
fn the_peers_of_up_show_no_signature_of_a_url() {
    let (machine, folder) = (Machine::new(), tempfile::tempdir().unwrap());
    Gguf::tiny(4).write(folder.path(), "tiny.gguf");
    let hub = Hub::start(folder.path());
    let url = format!("{}/owner/model/resolve/main/tiny.gguf?sesame", hub.endpoint);
    let mut up = Process::start(
        machine
            .relay(&format!("up --peers 1 --http 127.0.0.1:0 --model {url}"))
            .envs([("HF_ENDPOINT", &*hub.endpoint), ("HF_TOKEN", TOKEN)]),
    );
    let peer = up.until_event("started").json["pid"].clone();
    up.until_event("ready");
    assert!(!arguments(up.pid()).contains("sesame"));
    // Not even for the moment that it would take to hide it.
    assert!(!arguments(&peer).contains("sesame") && !arguments(&peer).contains("RELAY_SECRET"));
}
