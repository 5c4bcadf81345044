//! The README's three friends come and go. Whenever every block has a holder, each member gets an exact answer.

use std::net::{SocketAddr, TcpListener, TcpStream};
use std::time::Instant;
use std::{io, thread};

use crate::harness::{LONGEST_PAUSE, Machine, Node, Port};

const MODEL: &str = "seeded:4";

/// Ada and Ben hold half of the model each, and Cy all of it.
#[derive(Clone, Copy)]
enum Friend {
    Ada,
    Ben,
    Cy,
}
use Friend::{Ada, Ben, Cy};

struct Friends {
    machines: [Machine; 3],
    peers: [Option<Node>; 3],
    commands: [String; 3],
    invitation: String,
    _port: Port,
}

impl Friends {
    /// Ben and Cy give `flags`.
    fn new(flags: &str) -> Friends {
        let machines = [(); 3].map(|()| Machine::new());
        let port = Port::reserve();
        let found = format!("--model {MODEL} --listen {} --blocks 0..2", port.socket);
        let (_, invitation) = machines[0].invite(&found);
        let join = |blocks| format!("{invitation} --blocks {blocks} {flags}");
        let commands = [format!("--invite {found}"), join("2..4"), join("0..4")];
        let mut friends = Friends { machines, peers: [None, None, None], commands, invitation, _port: port };
        friends.start(&[Ada]);
        friends.start(&[Ben, Cy]);
        friends
    }

    /// Kills these friends' peers if they run, and returns once new ones serve.
    fn start(&mut self, friends: &[Friend]) {
        for &friend in friends {
            self.stop(friend);
            let command = format!("{} --step-ms 2 --report-every 1s", self.commands[friend as usize]);
            self.peers[friend as usize] = Some(self.machines[friend as usize].serve(&command));
        }
        for &friend in friends {
            self.peers[friend as usize].as_mut().unwrap().process.until_event("serving");
        }
    }

    fn stop(&mut self, friend: Friend) {
        self.peers[friend as usize] = None;
    }

    /// Waits until all peers have saved whom they know, which they do before each report.
    fn settle(&mut self) {
        let asked = Instant::now();
        for peer in self.peers.iter_mut().flatten() {
            peer.process.until(|line| line.is("contribution") && line.at > asked);
        }
    }

    #[track_caller]
    fn answers(&self, friend: Friend) {
        self.machines[friend as usize].generate(&self.invitation, MODEL, 3).finish();
    }
}

/// These stories mostly wait.
fn side_by_side<T: Send>(cases: impl IntoIterator<Item = T>, story: impl Fn(T) + Sync) {
    thread::scope(|scope| cases.into_iter().for_each(|case| drop(scope.spawn(|| story(case)))));
}

#[test]
fn members_get_answers_while_the_founder_is_off() {
    side_by_side(["", "--data own"], |flags| {
        let (mut friends, dee) = (Friends::new(flags), Machine::new());
        friends.settle();
        dee.run(&format!("chat {} --max-tokens 2", friends.invitation)).fed("Hi\n").expect_exit(0);
        for absent in [Ada, Ben] {
            friends.stop(absent);
            [Ada, Ben, Cy].into_iter().for_each(|friend| friends.answers(friend));
            dee.generate(&friends.invitation, MODEL, 3).finish();
        }
    });
}

#[test]
fn a_member_whose_peer_has_met_only_the_founder_gets_answers_from_it() {
    let (ada, ben) = (Machine::new(), Machine::new());
    let (founder, invitation) = ada.invite(&format!("--model {MODEL} --span 0 --listen 127.0.0.1:0"));
    let mut peer = ben.serve(&format!("{invitation} --span 4"));
    peer.process.until_event("serving");
    drop(founder);
    ben.generate(&invitation, MODEL, 3).finish();
}

#[test]
fn a_member_who_holds_the_whole_model_serves_it_after_a_power_cut_while_nobody_else_is_back() {
    let (ada, ben, port) = (Machine::new(), Machine::new(), Port::reserve());
    let (founder, invitation) = ada.invite(&format!("--model {MODEL} --span 0 --listen 127.0.0.1:0"));
    let command = format!("{invitation} --span 4 --data own --listen {}", port.socket);
    ben.serve(&command).process.until_event("serving");
    drop(founder);
    let mut peer = ben.serve(&command);
    peer.process.until_event("serving");
    ben.generate(&invitation, MODEL, 3).finish();
}

#[test]
fn a_member_s_peers_each_come_back_as_themselves_and_a_damaged_seat_stops_none() {
    let (ada, ben) = (Machine::new(), Machine::new());
    let (_founder, invitation) = ada.invite(&format!("--model {MODEL} --span 0 --listen 127.0.0.1:0"));
    let start_two = || [(); 2].map(|()| ben.serve(&format!("{invitation} --span 0"))).map(|node| node.peer);
    let first = start_two();
    assert_ne!(first[0], first[1]);
    assert_eq!(start_two(), first);

    let seats = std::fs::read_dir(ben.path("state/relay/seats")).unwrap().next().unwrap().unwrap().path();
    std::fs::write(seats.join("1/identity.key"), "torn").unwrap();
    assert_eq!(start_two()[1], first[1]);
}

/// Passes the next call at `door` on to `to`. Nothing listens there afterwards.
fn pass_one_call(door: TcpListener, to: SocketAddr) {
    thread::spawn(move || {
        let (caller, callee) = (door.accept().unwrap().0, TcpStream::connect(to).unwrap());
        drop(door);
        let carry = |mut from: &TcpStream, mut to: &TcpStream| drop(io::copy(&mut from, &mut to));
        thread::scope(|scope| {
            scope.spawn(|| carry(&caller, &callee));
            carry(&callee, &caller);
        });
    });
}

#[test]
fn a_member_gets_an_answer_though_the_founder_goes_just_after_she_has_greeted_him() {
    let (ada, ben, door) = (Machine::new(), Machine::new(), Port::reserve());
    ada.run("key swarm.key").expect_exit(0);
    let key = format!("--swarm-key {}", ada.path("swarm.key").display());
    let founder = ada.serve(&format!("{key} --model {MODEL} --span 0 --listen {}", door.socket));
    let join = format!("{} {key}", door.socket);
    let mut peer = ben.serve(&format!("--join {join} --span 4"));
    peer.process.until_event("serving");
    ben.generate(&join, MODEL, 3).finish();
    drop(founder);

    // This one knows nobody, so its greeting is all that comes from that address.
    let greeter = ada.serve(&format!("{key} --model {MODEL} --span 0"));
    pass_one_call(TcpListener::bind(door.socket).unwrap(), greeter.socket());
    ben.generate(&join, MODEL, 3).finish();
}

#[test]
fn so_does_a_client_of_a_public_swarm() {
    let (ada, ben, door) = (Machine::new(), Machine::new(), Port::reserve());
    let founder = ada.serve(&format!("--model {MODEL} --span 0 --listen {}", door.socket));
    let join = door.socket.to_string();
    let mut peer = ben.serve(&format!("--join {join} --span 4"));
    peer.process.until_event("serving");
    ben.generate(&join, MODEL, 3).finish();
    drop(founder);

    let greeter = ada.serve(&format!("--model {MODEL} --span 0"));
    pass_one_call(TcpListener::bind(door.socket).unwrap(), greeter.socket());
    ben.generate(&join, MODEL, 3).finish();
}

#[test]
fn the_founder_is_found_again_by_friends_who_restarted_while_she_was_off() {
    let cases = [([Ben, Cy], ""), ([Cy, Ben], ""), ([Cy, Ben], "--data own")];
    side_by_side(cases, |(order, flags)| {
        let mut friends = Friends::new(flags);
        friends.settle();
        friends.stop(Ada);
        for friend in order {
            friends.start(&[friend]);
            friends.settle();
            friends.answers(friend);
        }
        let mut waiting = friends.machines[Ben as usize].generate(&friends.invitation, MODEL, 400);
        waiting.take_tokens(1);
        friends.stop(Cy);
        waiting.until_no_holder();

        friends.start(&[Ada]);
        let back = Instant::now();
        [Ada, Ben, Cy].into_iter().for_each(|friend| friends.answers(friend));
        let token = waiting.process.until(|line| line.is("token") && line.at > back);
        assert!(token.at - back < LONGEST_PAUSE);
        waiting.finish();
    });
}

#[test]
fn friends_restart_in_turn_while_the_founder_stays() {
    let mut friends = Friends::new("");
    for (restarted, absent) in [(Ben, Cy), (Cy, Ben)] {
        friends.stop(absent);
        friends.start(&[restarted]);
        friends.answers(absent);
    }
}
