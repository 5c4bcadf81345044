//! A swarm of real processes. [`Session::finish`] checks the promises, so that tests only tell a story.

mod machine;
mod port;
mod process;
mod session;

use std::net::SocketAddr;
use std::time::Instant;

use serde_json::Value;

pub use machine::Machine;
pub use port::Port;
pub use process::{Line, PATIENCE, Process, relay};
pub use session::{LONGEST_PAUSE, LONGEST_START, Session};

/// A tiny checkpoint of each model family.
pub const FAMILIES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../model/tests/fixtures/families");

/// A bootstrap node, and what those who join it have in common.
pub struct Swarm {
    pub bootstrap: Node,
    /// The address that new peers and sessions are given.
    pub join: String,
    model: &'static str,
    peer_args: &'static str,
    sessions: u64,
}

impl Swarm {
    /// Eight blocks at 2 ms each. A session of 400 tokens then lasts over 6 s on any machine, so a fault
    /// lands in its middle. The tests check that it did, by waiting for the new route.
    pub fn new() -> Swarm {
        Swarm::of("seeded:8", "--step-ms 2")
    }

    pub fn of(model: &'static str, peer_args: &'static str) -> Swarm {
        Swarm::around(Node::start(&format!("--model {model} --span 0")), model, peer_args)
    }

    /// A swarm that `bootstrap` has founded, whose sessions must equal the reference run of `model`.
    pub fn around(bootstrap: Node, model: &'static str, peer_args: &'static str) -> Swarm {
        Swarm { join: bootstrap.address.clone(), bootstrap, model, peer_args, sessions: 0 }
    }

    /// Starts a peer, and waits until it serves.
    pub fn serve(&self, args: &str) -> Node {
        let mut node = Node::start(&format!("--join {} {} {args}", self.join, self.peer_args));
        node.process.until_event("serving");
        node
    }

    /// Starts a peer for each of `spans`, and waits until a newcomer would find them all.
    pub fn pinned(&self, spans: &[&str]) -> Vec<Node> {
        let nodes: Vec<_> = spans.iter().map(|span| self.serve(&format!("--blocks {span}"))).collect();
        nodes.iter().for_each(|node| self.until_listed(node));
        nodes
    }

    pub fn until_listed(&self, node: &Node) {
        self.until_status(|status| {
            let peers = status["peers"].as_array().unwrap();
            peers.iter().any(|peer| peer["peer"] == node.peer && peer["state"] == "serving")
        });
    }

    #[track_caller]
    pub fn until_status(&self, wanted: impl Fn(&Value) -> bool) {
        let start = Instant::now();
        loop {
            let status = status(&self.join);
            if wanted(&status) {
                return;
            }
            assert!(start.elapsed() < PATIENCE, "the status stays {status}");
        }
    }

    /// Starts a session that is unlike any other of this swarm.
    pub fn generate(&mut self, prompt_tokens: u32, max_tokens: u32) -> Session {
        self.generate_with("", prompt_tokens, max_tokens)
    }

    pub fn generate_with(&mut self, flags: &str, prompt_tokens: u32, max_tokens: u32) -> Session {
        self.sessions += 1;
        let prompt: Vec<u32> = (0..prompt_tokens).map(|i| (i * 31 + self.sessions as u32) % 256).collect();
        Session::start(&format!("{} {flags}", self.join), self.model, &prompt, self.sessions, max_tokens)
    }
}

/// What `relay status` says.
pub fn status(join: &str) -> Value {
    Process::start(&mut relay(&format!("status --join {join}"))).expect_exit(0)[0].json.clone()
}

/// One `relay serve`.
pub struct Node {
    pub process: Process,
    pub peer: String,
    pub address: String,
}

impl Node {
    /// Waits until it listens.
    pub fn start(args: &str) -> Node {
        Node::of(Process::start(&mut relay(&format!("serve {args}"))))
    }

    pub fn of(mut process: Process) -> Node {
        let listening = process.until_event("listening");
        Node { process, peer: listening.text("peer").into(), address: listening.text("address").into() }
    }

    /// Its address, as `--listen` takes it.
    pub fn socket(&self) -> SocketAddr {
        let parts: Vec<&str> = self.address.split('/').collect();
        format!("{}:{}", parts[2], parts[4]).parse().unwrap()
    }
}
