//! The README's three friends go and come back, in every order. Whenever every block has a running holder, each of
//! them gets an exact answer, and an answer that was waiting goes on within 10 s.
//!
//! This keeps a small machine busy, so it is a program of its own, and runs beside no other test.
#![cfg(unix)]

#[allow(dead_code, unused_imports, reason = "the other tests of the binary use the rest")]
#[path = "swarm/harness/mod.rs"]
mod harness;
#[allow(dead_code, reason = "likewise")]
#[path = "../../model/tests/checkpoints/tiny.rs"]
mod tiny;

use std::sync::{Mutex, OnceLock};
use std::time::{Duration, Instant};
use std::{fs, panic, thread};

use harness::{LONGEST_PAUSE, LONGEST_START, Machine, Node, PATIENCE, Port, Session};
use nix::sys::signal::Signal;
use serde_json::Value;
use tiny::Gguf;

const NAMES: [&str; 3] = ["Ada", "Ben", "Cy"];
const ADA: usize = 0;
const BLOCKS: u64 = 6;
/// At `--step-ms 10` for each block, so many tokens last well beyond the moment at which a friend goes.
const TOKENS: u32 = 16;
/// The stories mostly wait.
const SWARMS_AT_ONCE: usize = 14;

/// The single-machine runs of the two requests that are made.
static LONG: OnceLock<Value> = OnceLock::new();
static SHORT: OnceLock<Value> = OnceLock::new();

/// What the friends hold.
#[derive(Clone, Copy, Debug)]
enum Shares {
    /// As in the README: each chooses a third of the model, so all are needed.
    Thirds,
    /// Ada holds all of it, and Ben and Cy half each, so without her they must find each other.
    Halves,
    /// Any one of them will do, if the others can find that one.
    Whole,
}

impl Shares {
    fn flags(self) -> [&'static str; 3] {
        match self {
            Shares::Thirds => ["--span 2"; 3],
            Shares::Halves => ["--blocks 0..6", "--blocks 0..3", "--blocks 3..6"],
            Shares::Whole => ["--span 6"; 3],
        }
    }

    fn are_enough(self, [ada, ben, cy]: [bool; 3]) -> bool {
        match self {
            Shares::Thirds => ada && ben && cy,
            Shares::Halves => ada || ben && cy,
            Shares::Whole => ada || ben || cy,
        }
    }
}

#[derive(Clone, Copy, Debug)]
enum Absence {
    Crash,
    CtrlC,
    /// The peer is frozen, and is the same process afterwards.
    Sleep,
}

/// Each friend who is named in an order goes at the first mention, and comes back at the second.
type Order = Vec<usize>;

/// Every order in which each friend goes at most once, and that does not have them all back before its end. Ben and Cy
/// are alike, so Ben is the first of them to go.
fn orders(begun: Order) -> Vec<Order> {
    let mentions = |friend| begun.iter().filter(|&&other| other == friend).count();
    if !begun.is_empty() && (0..3).all(|friend| mentions(friend) != 1) {
        return vec![begun];
    }
    let next = (0..3).filter(|&friend| mentions(friend) < 2 && (friend != 2 || mentions(1) > 0));
    next.flat_map(|friend| orders([&begun[..], &[friend]].concat())).collect()
}

struct Friends {
    shares: Shares,
    model: &'static str,
    machines: [Machine; 3],
    commands: [String; 3],
    invitation: String,
    peers: [Option<Node>; 3],
    is_here: [bool; 3],
    _ports: [Port; 3],
}

impl Friends {
    /// Only Ada has the model's file, and nobody gives `--data`.
    fn meet(shares: Shares, model: &'static str) -> Friends {
        let (machines, ports) = ([(); 3].map(|()| Machine::new()), [(); 3].map(|()| Port::reserve()));
        let flags =
            |friend: usize| format!("--name {} {} --step-ms 10", NAMES[friend], shares.flags()[friend]);
        let found = format!("--model {model} --listen {} {}", ports[ADA].socket, flags(ADA));
        let (founder, invitation) = machines[ADA].invite(&found);
        let join = |friend| format!("{invitation} {}", flags(friend));
        let commands = [format!("--invite {found}"), join(1), join(2)];
        // A port that the system chose could go to another test meanwhile. They name theirs only this once.
        let first =
            |at: usize| machines[at].serve(&format!("{} --listen {}", commands[at], ports[at].socket));
        let peers = [founder, first(1), first(2)].map(Some);
        let mut friends = Friends {
            shares,
            model,
            machines,
            commands,
            invitation,
            peers,
            is_here: [true; 3],
            _ports: ports,
        };
        for friend in 0..3 {
            friends.peers[friend].as_mut().unwrap().process.until_event("serving");
            friends.until_acquainted(friend);
        }
        friends
    }

    fn until_acquainted(&self, friend: usize) {
        let others = (0..3).filter(|&other| other != friend).flat_map(|other| &self.peers[other]);
        let swarms = self.machines[friend].path("cache/relay/swarms");
        for other in others {
            until("friends never met", || {
                let file = fs::read_dir(&swarms).ok()?.next()?.ok()?.path().join("peers").join(&other.peer);
                file.metadata().ok().filter(|file| file.len() > 0)
            });
        }
    }

    fn play(&mut self, order: &Order, absence: Absence) {
        let (mut running, mut held_since) = (None, Instant::now());
        for (step, &friend) in order.iter().enumerate() {
            let was_held = self.shares.are_enough(self.is_here);
            if !self.is_here[friend] {
                self.come_back(friend);
            } else {
                if was_held {
                    running.insert(self.ask(friend + step, TOKENS)).take_tokens(1);
                }
                self.go(friend, absence);
            }
            if !self.shares.are_enough(self.is_here) {
                continue;
            }
            let since = self.until_held();
            held_since = if was_held { held_since } else { since };
            let (asked, answers) = (Instant::now(), [0, 1, 2].map(|friend| self.ask(friend, 2)));
            if let Some(mut session) = running.take() {
                for pair in session.finish_as(LONG.get_or_init(|| session.reference())).windows(2) {
                    let pause = pair[1].at.saturating_duration_since(pair[0].at.max(held_since));
                    assert!(pause < LONGEST_PAUSE, "a pause of {pause:?} at step {step}");
                }
            }
            for mut answer in answers {
                let tokens = answer.finish_as(SHORT.get_or_init(|| answer.reference()));
                assert!(tokens[0].at - asked < LONGEST_START, "a late answer at step {step}");
            }
        }
    }

    fn ask(&self, friend: usize, tokens: u32) -> Session {
        self.machines[friend % 3].generate(&self.invitation, self.model, tokens)
    }

    fn go(&mut self, friend: usize, absence: Absence) {
        self.is_here[friend] = false;
        let peer = &mut self.peers[friend];
        match absence {
            Absence::Crash => *peer = None,
            Absence::CtrlC => {
                let mut process = peer.take().unwrap().process;
                process.signal(Signal::SIGINT);
                process.expect_exit(0);
            }
            Absence::Sleep => peer.as_ref().unwrap().process.signal(Signal::SIGSTOP),
        }
    }

    fn come_back(&mut self, friend: usize) {
        self.is_here[friend] = true;
        match &self.peers[friend] {
            Some(sleeper) => sleeper.process.signal(Signal::SIGCONT),
            None => self.peers[friend] = Some(self.machines[friend].serve(&self.commands[friend])),
        }
    }

    /// Waits until those who are here serve every block, by their own word, and says when that was seen.
    fn until_held(&mut self) -> Instant {
        until("some block stays without a holder", || {
            let here = self.peers.iter_mut().zip(self.is_here).filter(|(_, is_here)| *is_here);
            let spans: Vec<_> = here.filter_map(|(peer, _)| served_by(peer.as_mut()?)).collect();
            let is_held = |block| spans.iter().any(|&[start, end]| (start..end).contains(&block));
            (0..BLOCKS).all(is_held).then(Instant::now)
        })
    }
}

fn served_by(peer: &mut Node) -> Option<[u64; 2]> {
    let latest = peer.process.said().iter().rfind(|line| line.is("serving") || line.is("loading"))?;
    latest.is("serving").then(|| [0, 1].map(|end| latest.json["blocks"][end].as_u64().unwrap()))
}

#[track_caller]
fn until<T>(failure: &str, mut outcome: impl FnMut() -> Option<T>) -> T {
    let start = Instant::now();
    loop {
        if let Some(outcome) = outcome() {
            return outcome;
        }
        assert!(start.elapsed() < PATIENCE, "{failure}");
        thread::sleep(Duration::from_millis(20));
    }
}

#[test]
fn three_friends_go_and_come_back_in_every_order() {
    let folder = tempfile::tempdir().unwrap();
    let model = &*Gguf::tiny(BLOCKS as u32).write(folder.path(), "tiny.gguf").display().to_string().leak();
    let (orders, mut stories) = (orders(Vec::new()), Vec::new());
    assert_eq!(orders.len(), 38);
    for (turn, shares) in [Shares::Whole, Shares::Halves, Shares::Thirds].into_iter().enumerate() {
        // Every order is played with crashes and with Ctrl-C. A sleeper forgets nothing, so short orders do for that.
        let restarts = [Absence::Crash, Absence::CtrlC].into_iter().cycle().skip(turn);
        let naps = orders.iter().filter(|order| order.len() <= 4).map(|order| (order, Absence::Sleep));
        stories
            .extend(orders.iter().zip(restarts).chain(naps).map(|(order, absence)| (shares, order, absence)));
    }

    // After a failure no story is begun, since each would take its time to fail too.
    let (stories, failed) = (Mutex::new(stories), Mutex::new(Vec::new()));
    let next = || stories.lock().unwrap().pop().filter(|_| failed.lock().unwrap().is_empty());
    let play_on = || {
        while let Some((shares, order, absence)) = next() {
            if panic::catch_unwind(|| Friends::meet(shares, model).play(order, absence)).is_err() {
                let names = Vec::from_iter(order.iter().map(|&friend| NAMES[friend]));
                failed.lock().unwrap().push(format!("{shares:?}, {absence:?}: {}", names.join(" ")));
            }
        }
    };
    thread::scope(|scope| (0..SWARMS_AT_ONCE).for_each(|_| drop(scope.spawn(play_on))));
    assert_eq!(*failed.lock().unwrap(), [""; 0]);
}
