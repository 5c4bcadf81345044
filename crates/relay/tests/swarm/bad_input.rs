//! Bad input gets an error that says what to do, and harms no other session.

use std::net::TcpListener;

use crate::harness::{Node, Port, Process, Swarm, relay};

#[track_caller]
fn refused(args: &str, code: i32, words: &[&str]) {
    Process::start(&mut relay(args)).expect_error(code, words);
}

#[test]
fn bad_usage_is_refused_before_any_network() {
    refused("generate hello", 2, &["--join"]);
    refused("generate --join nowhere hello", 2, &["nowhere", "address"]);
    refused("serve --blocks 8..4", 2, &["8..4", "as in 40..48"]);
    refused("serve --blocks 0..4 --span 4", 2, &["cannot be used with"]);
    refused("serve --model seeded:8 --blocks 4..9", 2, &["4..9", "0..8"]);
    refused("serve --model giant", 2, &["giant", "seeded:N"]);
    refused("serve --step-ms=-1", 2, &["--step-ms", "0 or more"]);
    refused("up --peers 2 --span 4", 2, &["96 blocks", "--peers"]);
}

#[test]
fn reference_answers_up_to_a_bad_line_and_names_it() {
    for (line, advice) in [("{", "write lines like"), (r#"{"prompt":[256],"max_tokens":1}"#, "below 256")] {
        let input = format!("{{\"prompt\":[1],\"max_tokens\":1}}\n{line}\n");
        let mut reference = Process::start(&mut relay("reference --model seeded:2")).fed(&input);
        reference.expect_error(2, &["line 2", advice]);
        assert!(reference.lines[0].json["tokens"].is_array());
    }
}

#[test]
fn an_unreachable_address_is_named() {
    let port = Port::reserve();
    let socket = port.socket.to_string();
    let mut swarm =
        Swarm::around(Node::start(&format!("--model seeded:8 --span 0 --listen {socket}")), "seeded:8", "");
    refused(&format!("serve --listen {socket}"), 1, &[&socket, "--listen"]);

    swarm.bootstrap.process.kill();
    let all_fail = |join: &str| {
        ["generate hello", "status", "serve"]
            .map(|command| Process::start(&mut relay(&format!("{command} --join {join}"))))
            .iter_mut()
            .for_each(|process| process.expect_error(1, &[join, "--join"]));
    };
    all_fail(&swarm.join);
    // Worse than a closed port is one that accepts, and then says nothing.
    let _silent = TcpListener::bind(&socket).unwrap();
    all_fail(&swarm.join);
}

#[test]
fn one_live_address_among_dead_ones_is_enough() {
    let mut swarm = Swarm::new();
    let mut peers = swarm.pinned(&["0..8", "0..8"]);
    peers[0].process.kill();
    swarm.join = format!("{} --join {}", peers[0].address, peers[1].address);
    swarm.generate(5, 5).finish();
}

#[test]
fn bad_requests_and_other_models_harm_no_session() {
    let mut swarm = Swarm::new();
    let _peers = swarm.pinned(&["0..4", "4..8"]);
    let mut session = swarm.generate(20, 400);
    session.take_tokens(1);

    let generate = format!("generate --join {}", swarm.join);
    Process::start(relay(&generate).arg("")).expect_error(2, &["empty", "at least one token"]);
    Process::start(relay(&generate).arg("x".repeat(100_000))).expect_error(2, &["100000", "shorten"]);
    refused(&format!("{generate} --ids 1,256"), 2, &["256", "use ids below"]);
    refused(&format!("{generate} --max-tokens 0 hello"), 2, &["at least one token"]);
    refused(&format!("{generate} --temperature NaN hello"), 2, &["--temperature", "0 or more"]);
    refused(&format!("{generate} --top-p 2 hello"), 2, &["--top-p", "at most 1"]);
    refused(&format!("{generate} --model seeded:9 hello"), 2, &["seeded:8", "seeded:9", "--model"]);

    let serve = format!("serve --join {}", swarm.join);
    refused(&format!("{serve} --model hashed:8"), 2, &["seeded:8", "hashed:8", "--model"]);
    refused(&format!("{serve} --blocks 6..10"), 2, &["6..10", "0..8"]);
    session.finish();
}
