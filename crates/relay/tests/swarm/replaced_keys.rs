//! No command uses a key that its user has replaced, since whoever she shut out still has it.

use std::{fs, thread};

use crate::harness::{Machine, Node};

const HERE: &str = "--model seeded:2 --listen 127.0.0.1:0";
const REFUSAL: &[&str] = &["nobody would be shut out"];

/// Ada has founded a swarm with `flags`, and stopped. Eve's peer still serves it. The text is Eve's invitation.
fn with_eve(ada: &Machine, eve: &Machine, flags: &str) -> (Node, String) {
    let (_founder, hers) = ada.invite(&format!("{HERE} --span 0 {flags}"));
    let (mut peer, invitation) = eve.invite(&format!("{HERE} {hers}"));
    peer.process.until_event("complete");
    (peer, invitation)
}

fn is_served(machine: &Machine, way_in: &str) -> bool {
    let mut session = machine.run(&format!("generate --ids 1 --max-tokens 1 --join {way_in}"));
    while session.next_line().is_some() {}
    session.lines.iter().any(|line| line.is("done"))
}

#[test]
fn every_command_refuses_the_old_key_however_it_was_replaced() {
    let ways: [&[&str]; 7] = [
        &["rm own/swarm.key"],
        &["rm own/swarm.key", "--invite --data own"],
        &["rm own/swarm.key", "key own/swarm.key"],
        &["--invite --data own --model seeded:3", "rm own/swarm.key"],
        &["rm own/swarm.key", "key own/swarm.key", "--data own --swarm-key own/swarm.key"],
        &["key new.key", "--invite --data own --swarm-key new.key", "rm own"],
        &["rm own", "--invite --data own --model seeded:2", "rm own"],
    ];
    let story = |steps: &[&str]| {
        let (ada, eve) = (Machine::new(), Machine::new());
        let (peer, old) = with_eve(&ada, &eve, "--data own");
        fs::copy(ada.path("own/swarm.key"), ada.path("copy.key")).unwrap();
        let by_copy = format!("{} --swarm-key copy.key", peer.address);
        assert!(is_served(&ada, &old) && is_served(&ada, &by_copy));
        for step in steps {
            match step.split_once(' ').unwrap() {
                ("rm", "own") => fs::remove_dir_all(ada.path("own")).unwrap(),
                ("rm", file) => fs::remove_file(ada.path(file)).unwrap(),
                ("key", _) => _ = ada.run(step).expect_exit(0),
                _ => drop(ada.serve(&format!("--listen 127.0.0.1:0 {step}"))),
            }
        }
        let gateway = "gateway --http 127.0.0.1:0";
        let commands =
            ["serve", "serve --data own", "serve --invite", "generate Hi", "chat", "status", gateway];
        for command in commands {
            for way_in in [&old, &by_copy] {
                ada.run(&format!("{command} --join {way_in}")).expect_error(2, REFUSAL);
            }
        }
        ada.run("up --model seeded:2 --http 127.0.0.1:0 --swarm-key copy.key").expect_error(2, REFUSAL);
        assert!(is_served(&eve, &old));
    };
    thread::scope(|scope| ways.into_iter().for_each(|steps| drop(scope.spawn(move || story(steps)))));
}

#[test]
fn a_gateway_that_is_running_stops_when_its_user_founds_the_swarm_with_a_new_key() {
    let (ada, eve) = (Machine::new(), Machine::new());
    let (_peer, old) = with_eve(&ada, &eve, "--data own");
    let mut gateway = ada.run(&format!("gateway --http 127.0.0.1:0 --join {old}"));
    gateway.until_event("ready");
    fs::remove_file(ada.path("own/swarm.key")).unwrap();
    let (mut founder, new) = ada.invite(&format!("{HERE} --data own"));
    gateway.expect_error(2, REFUSAL);
    founder.process.until_event("complete");
    assert!(is_served(&ada, &new));
}

#[test]
fn a_folder_knows_of_its_old_key_on_another_machine() {
    let (ada, eve) = (Machine::new(), Machine::new());
    let (_peer, old) = with_eve(&ada, &eve, "--data own");
    fs::remove_file(ada.path("own/swarm.key")).unwrap();
    drop(ada.invite(&format!("{HERE} --data own")));
    fs::remove_dir_all(ada.path("state")).unwrap();
    ada.run(&format!("serve --data own {old}")).expect_error(2, REFUSAL);
    ada.run(&format!("status {old}")).expect_error(2, REFUSAL);
}

#[test]
fn a_key_that_is_lost_with_its_disk_or_moved_with_its_folder_is_not_replaced() {
    for flags in ["--data own", "--data moved"] {
        let (ada, eve) = (Machine::new(), Machine::new());
        let (_peer, old) = with_eve(&ada, &eve, "--data own");
        fs::rename(ada.path("own"), ada.path("moved")).unwrap();
        for _ in 0..2 {
            assert!(is_served(&ada, &old));
            drop(ada.serve(&format!("{HERE} {flags} {old}")));
        }
    }
}

#[test]
fn one_who_has_deleted_her_key_by_mistake_goes_back_as_the_refusal_says() {
    let (ada, eve) = (Machine::new(), Machine::new());
    let (_peer, old) = with_eve(&ada, &eve, "--data own");
    fs::remove_file(ada.path("own/swarm.key")).unwrap();
    let again = format!("{HERE} --data own {old}");
    let refusal = ada.run(&format!("serve {again}")).next_line().unwrap();
    let (_, files) = refusal.text("message").rsplit_once(", or delete ").unwrap();
    files.split(" and ").for_each(|file| fs::remove_file(file).unwrap());
    drop(ada.serve(&again));
    assert!(is_served(&ada, &old));
}

#[test]
fn a_command_with_no_key_does_not_fall_back_on_the_peers_of_a_private_swarm() {
    let (ada, eve) = (Machine::new(), Machine::new());
    let (mut founder, old) = ada.invite(&format!("{HERE} --span 0 --data own"));
    let mut member = eve.serve(&format!("{HERE} {old} --data own"));
    founder.process.until_event("complete");
    member.process.until_event("complete");
    let (hers, socket) = (founder.address.clone(), member.socket());
    assert!(is_served(&ada, &format!("{hers} --swarm-key own/swarm.key")));
    drop((founder, member));

    fs::remove_file(eve.path("own/swarm.json")).unwrap();
    let mut public = eve.serve(&format!("--model seeded:2 --listen {socket} --data own"));
    public.process.until_event("complete");
    assert!(!is_served(&ada, &hers));
}
