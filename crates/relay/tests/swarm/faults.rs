//! Whatever fails, tokens and digest equal the single-machine run's.

use std::time::{Duration, Instant};

use nix::sys::signal::Signal;
use serde_json::json;
use tempfile::TempDir;

use crate::harness::{LONGEST_PAUSE, LONGEST_START, Node, PATIENCE, Port, Session, Swarm};

#[test]
fn every_hop_of_the_chain_is_killed_in_turn() {
    let mut swarm = Swarm::new();
    let mut holders = ["0..3", "3..5", "5..8"].map(|span| swarm.pinned(&[span, span]));
    let mut session = swarm.generate(20, 400);

    for holders in &mut holders {
        session.take_tokens(20);
        let mut victim = session.take_hop(holders);
        victim.process.kill();
        session.until_rid_of(&victim);
    }
    session.finish();
}

#[test]
fn with_gossip_off_peers_place_themselves_and_a_session_outlives_a_hole() {
    let mut swarm = Swarm::around(
        Node::start("--model seeded:8 --span 0 --no-gossip"),
        "seeded:8",
        "--step-ms 2 --no-gossip",
    );
    let mut peers = vec![swarm.serve("--span 4"), swarm.serve("--span 4")];
    peers.iter().for_each(|peer| swarm.until_listed(peer));
    let mut session = swarm.generate_with("--no-gossip", 20, 400);
    session.take_tokens(20);

    let mut victim = session.take_hop(&mut peers);
    victim.process.kill();
    let blocks = victim.process.lines.iter().rfind(|line| line.is("serving")).unwrap().json["blocks"].clone();
    let _replacement = swarm.serve(&format!("--blocks {}..{}", blocks[0], blocks[1]));
    session.until_rid_of(&victim);
    session.finish();
}

#[test]
fn a_frozen_peer_is_replaced_and_serves_again_after_waking_with_old_state() {
    kill_the_stand_in_of_a_woken_peer(20);
}

#[test]
fn a_session_is_repaired_onto_a_peer_that_has_only_just_woken() {
    kill_the_stand_in_of_a_woken_peer(0);
}

/// After some tokens the session may have gone back to the sleeper of its own accord.
fn kill_the_stand_in_of_a_woken_peer(after_tokens: usize) {
    let mut swarm = Swarm::new();
    let _front = swarm.pinned(&["0..4"]);
    let mut back = swarm.pinned(&["4..8", "4..8"]);
    let mut session = swarm.generate(20, 400);
    session.take_tokens(20);

    let sleeper = session.take_hop(&mut back);
    sleeper.process.signal(Signal::SIGSTOP);
    session.until_rid_of(&sleeper);
    session.take_tokens(20);

    sleeper.process.signal(Signal::SIGCONT);
    if after_tokens > 0 {
        session.take_tokens(after_tokens);
    }
    back[0].process.kill();
    let killed = Instant::now();
    if after_tokens == 0 {
        session.until_through(&sleeper);
    }
    let tokens = session.finish();
    assert!(session.uses(&sleeper) && tokens[tokens.len() - 1].at > killed);
    assert!(tokens.windows(2).all(|pair| pair[1].at - pair[0].at.max(killed) <= LONGEST_PAUSE));
}

#[test]
fn the_only_holder_restarts_at_its_address_on_an_empty_disk() {
    let (old, new) = restart_the_only_holder(|disk| *disk = TempDir::new().unwrap());
    assert_ne!(old, new, "an empty disk holds no identity");
}

#[test]
fn the_only_holder_restarts_with_its_identity_and_no_cache() {
    let (old, new) = restart_the_only_holder(|_| {});
    assert_eq!(old, new);
}

/// Returns the holder's names before and after.
fn restart_the_only_holder(while_down: impl FnOnce(&mut TempDir)) -> (String, String) {
    let mut swarm = Swarm::new();
    let _front = swarm.pinned(&["0..4"]);
    let mut disk = TempDir::new().unwrap();
    let port = Port::reserve();
    let command =
        |disk: &TempDir| format!("--blocks 4..8 --data {} --listen {}", disk.path().display(), port.socket);
    let mut old = swarm.serve(&command(&disk));
    swarm.until_listed(&old);
    let mut session = swarm.generate(20, 400);
    session.take_tokens(20);

    old.process.kill();
    while_down(&mut disk);
    let new = swarm.serve(&command(&disk));
    let covered = Instant::now();
    session.until_through(&new);
    assert!(session.take_tokens(1).at.duration_since(covered) <= LONGEST_PAUSE);
    session.finish();
    (old.peer, new.peer)
}

#[test]
fn one_peer_is_replaced_by_two_with_other_boundaries() {
    let mut swarm = Swarm::new();
    let _ends = swarm.pinned(&["0..2", "6..8"]);
    let mut middle = swarm.pinned(&["2..6"]).remove(0);
    // The answer takes over 9.6 s. However slowly the halves start, the kill lands before its end.
    let in_mid_answer = Instant::now() + Duration::from_secs(8);
    let mut session = swarm.generate(20, 600);
    session.take_tokens(20);

    let halves = middle.process.kill_after(|| swarm.pinned(&["1..3", "3..7"]), in_mid_answer);
    session.until_rid_of(&middle);
    assert!(halves.iter().all(|half| session.uses(half)));
    session.finish();
}

#[test]
fn a_replacement_dies_in_mid_replay() {
    // Replaying 500 positions through 4 blocks takes 2 s.
    let mut swarm = Swarm::of("seeded:8", "--step-ms 2 --position-ms 1");
    let _front = swarm.pinned(&["0..4"]);
    let mut back = swarm.pinned(&["4..8", "4..8", "4..8"]);
    let mut session = swarm.generate(500, 200);
    session.take_tokens(5);

    for _ in 0..2 {
        let mut victim = session.take_hop(&mut back);
        victim.process.kill();
        session.until_rid_of(&victim);
    }
    session.finish();
}

#[test]
fn a_session_stalls_without_a_holder_and_resumes_within_ten_seconds_of_a_new_one() {
    let mut swarm = Swarm::new();
    let mut peers = swarm.pinned(&["0..3", "3..5", "5..8"]);
    let mut session = swarm.generate(20, 400);
    session.take_tokens(20);

    peers[1].process.kill();
    assert_eq!(session.until_no_holder(), json!([3, 5]));
    swarm.generate(20, 400).process.expect_error(4, &["relay serve --blocks 3..5"]);

    let _newcomer = swarm.serve("--blocks 3..5");
    let covered = Instant::now();
    session.process.until_event("resumed");
    assert!(session.take_tokens(1).at.duration_since(covered) <= LONGEST_PAUSE);
    session.finish();
}

#[test]
fn the_swarm_outlives_its_bootstrap_node() {
    let mut swarm = Swarm::new();
    let mut peers = swarm.pinned(&["0..4", "4..8"]);
    let mut session = swarm.generate(20, 400);
    session.take_tokens(20);

    swarm.bootstrap.process.kill();
    peers[1].process.kill();
    assert_eq!(session.until_no_holder(), json!([4, 8]));

    swarm.join = peers[0].address.clone();
    let newcomer = swarm.serve("--blocks 4..8");
    let covered = Instant::now();
    session.until_through(&newcomer);
    assert!(session.take_tokens(1).at.duration_since(covered) <= LONGEST_PAUSE);
    swarm.generate(20, 20).finish();
    session.finish();
}

#[test]
fn a_peer_that_is_told_to_stop_hands_over_its_session_and_withdraws() {
    let mut swarm = Swarm::new();
    let _front = swarm.pinned(&["0..4"]);
    let mut back = swarm.pinned(&["4..8", "4..8"]);
    let mut session = swarm.generate(20, 400);
    session.take_tokens(20);

    let mut leaver = session.take_hop(&mut back);
    leaver.process.signal(Signal::SIGTERM);
    session.until_rid_of(&leaver);
    leaver.process.expect_exit(0);
    swarm.until_status(|status| status["blocks"][4]["holders"] == 1);
    session.finish();
}

#[test]
fn a_full_swarm_answers_busy_while_its_sessions_go_on() {
    // Each session reserves 420 positions: two fit beside the headroom for repairs, and a third cannot.
    let mut swarm = Swarm::of("seeded:8", "--step-ms 2 --cache-positions 1200");
    let _peers = swarm.pinned(&["0..4", "4..8"]);
    let mut admitted = [(); 2].map(|()| swarm.generate(20, 400));
    for session in &mut admitted {
        session.take_tokens(1);
    }

    let mut refused = swarm.generate(20, 400).process;
    let busy = refused.until_event("error");
    assert_eq!(busy.json["code"], "busy");
    refused.expect_error(3, &["full", "retry"]);

    for session in &mut admitted {
        assert!(session.finish().iter().any(|token| token.at > busy.at));
    }
    swarm.generate(20, 400).take_tokens(1);
}

#[test]
fn a_frozen_client_loses_its_room_when_its_lease_ends_and_goes_on_after_waking() {
    // Room for one session.
    let mut swarm = Swarm::of("seeded:8", "--step-ms 2 --cache-positions 600");
    let _peers = swarm.pinned(&["0..4", "4..8"]);
    // A session that stands still holds only the positions that it has computed, so these are in its prompt.
    let mut sleeper = swarm.generate(200, 220);
    sleeper.take_tokens(20);

    sleeper.process.signal(Signal::SIGSTOP);
    let frozen = Instant::now();
    swarm.generate(400, 20).process.expect_error(3, &["full"]);
    loop {
        let mut next = swarm.generate(400, 20);
        if next.process.until(|line| line.is("token") || line.json["code"] == "busy").is("token") {
            next.finish();
            break;
        }
        assert!(frozen.elapsed() < PATIENCE, "the room is never freed");
    }

    sleeper.process.signal(Signal::SIGCONT);
    sleeper.finish_exact();
}

#[test]
fn dead_and_frozen_peers_behind_stale_adverts_do_not_keep_a_new_session_out() {
    let mut swarm = Swarm::new();
    let peers = swarm.pinned(&["0..8", "0..8", "0..8", "0..8", "0..4", "4..8"]);
    for (peer, signal) in peers.iter().zip([Signal::SIGKILL, Signal::SIGSTOP].repeat(2)) {
        peer.process.signal(signal);
    }

    let asked = Instant::now();
    let tokens = swarm.generate(20, 20).finish();
    assert!(tokens[0].at - asked <= LONGEST_START);
}

#[test]
fn many_sessions_survive_a_kill_a_freeze_and_a_leave_at_once() {
    let mut swarm = Swarm::of("seeded:6", "--step-ms 1");
    let mut holders = ["0..2", "2..4", "4..6"].map(|span| swarm.pinned(&[span, span]));
    let mut sessions: Vec<Session> = (1..=12).map(|n| swarm.generate(10 * n, 500)).collect();
    for session in &mut sessions {
        session.take_tokens(5);
    }

    let last = sessions.last_mut().unwrap();
    let victims = holders.each_mut().map(|holders| last.take_hop(holders));
    for (victim, signal) in victims.iter().zip([Signal::SIGKILL, Signal::SIGSTOP, Signal::SIGTERM]) {
        victim.process.signal(signal);
    }
    while victims.iter().any(|victim| last.uses(victim)) {
        last.process.until_event("route");
    }
    victims[1].process.signal(Signal::SIGCONT);
    for session in &mut sessions {
        session.finish();
    }
}
