//! One `relay generate`, and the promises that it must keep.

use std::process::Command;
use std::time::Duration;

use serde_json::{Value, json};

use super::{Line, Node, Process, relay};

/// The longest wait for a token while every block has a live holder.
pub const LONGEST_PAUSE: Duration = Duration::from_secs(10);

/// The longest wait for a first token.
pub const LONGEST_START: Duration = Duration::from_secs(30);

/// The longest wait for a token that may pass without a `stalled` event.
const LONGEST_SILENCE: Duration = Duration::from_secs(5);

const TEMPERATURE: f32 = 0.8;

pub struct Session {
    pub process: Process,
    model: &'static str,
    /// The same request, for `relay reference`.
    question: Value,
}

impl Session {
    pub fn start(join: &str, model: &'static str, prompt: &[u32], seed: u64, max_tokens: u32) -> Session {
        Session::start_by(relay, join, model, prompt, seed, max_tokens)
    }

    /// The same, with another maker of commands than [`relay`].
    pub fn start_by(
        relay: impl Fn(&str) -> Command,
        join: &str,
        model: &'static str,
        prompt: &[u32],
        seed: u64,
        max_tokens: u32,
    ) -> Session {
        let ids = prompt.iter().map(u32::to_string).collect::<Vec<_>>().join(",");
        let process = Process::start(&mut relay(&format!(
            "generate --join {join} --ids {ids} --seed {seed} --temperature {TEMPERATURE} --max-tokens {max_tokens}"
        )));
        let question =
            json!({"prompt": prompt, "seed": seed, "temperature": TEMPERATURE, "max_tokens": max_tokens});
        Session { process, model, question }
    }

    /// Waits for `count` more tokens, and returns the last.
    #[track_caller]
    pub fn take_tokens(&mut self, count: usize) -> Line {
        for _ in 1..count {
            self.process.until_event("token");
        }
        self.process.until_event("token")
    }

    /// Waits for a stall for want of a holder, and returns the blocks that it names.
    #[track_caller]
    pub fn until_no_holder(&mut self) -> Value {
        self.process.until(|line| line.is("stalled") && line.json["reason"] == "no_holder").json["blocks"]
            .take()
    }

    /// Waits for the next chain that `node` is no part of.
    #[track_caller]
    pub fn until_rid_of(&mut self, node: &Node) {
        self.process.until(|line| line.is("route") && !passes(line, node));
    }

    /// Waits for the next chain that `node` is part of.
    #[track_caller]
    pub fn until_through(&mut self, node: &Node) {
        self.process.until(|line| line.is("route") && passes(line, node));
    }

    /// Whether `node` is part of the last chain read.
    pub fn uses(&self, node: &Node) -> bool {
        self.process.lines.iter().rfind(|line| line.is("route")).is_some_and(|route| passes(route, node))
    }

    /// Removes from `nodes` the first that is part of the chain.
    #[track_caller]
    pub fn take_hop(&self, nodes: &mut Vec<Node>) -> Node {
        nodes.remove(nodes.iter().position(|node| self.uses(node)).expect("one is in the chain"))
    }

    /// Lets the session end, checks every promise against all that it said, and returns its tokens.
    #[track_caller]
    pub fn finish(&mut self) -> Vec<Line> {
        let tokens = self.finish_exact();
        let lines = &self.process.lines;
        for wait in lines.split_inclusive(|line| line.is("token")).collect::<Vec<_>>().windows(2) {
            check_wait(&wait[0][wait[0].len() - 1], wait[1]);
        }
        tokens
    }

    /// Checks only tokens and digest: a client that was itself frozen cannot keep time.
    #[track_caller]
    pub fn finish_exact(&mut self) -> Vec<Line> {
        self.finish_as(&self.reference())
    }

    /// The single-machine run of its request.
    #[track_caller]
    pub fn reference(&self) -> Value {
        let mut reference =
            Process::start(&mut relay(&format!("reference --device cpu --model {}", self.model)))
                .fed(&self.question.to_string());
        reference.expect_exit(0)[0].json.clone()
    }

    /// As [`finish_exact`](Self::finish_exact), for a test that makes one request often.
    #[track_caller]
    pub fn finish_as(&mut self, expected: &Value) -> Vec<Line> {
        let lines = self.process.expect_exit(0);
        let tokens: Vec<Line> = lines.iter().filter(|line| line.is("token")).cloned().collect();

        assert!((0..).zip(&tokens).all(|(index, token)| token.json["index"] == index), "tokens out of order");
        assert_eq!(
            tokens.iter().map(|token| token.json["id"].clone()).collect::<Value>(),
            expected["tokens"]
        );
        assert_eq!(lines[lines.len() - 1].json, json!({"event": "done", "digest": expected["digest"]}));
        tokens
    }
}

/// Checks `lines`, which lead from `token` to the next one.
fn check_wait(token: &Line, lines: &[Line]) {
    let after = &token.json["index"];
    let pause = lines[lines.len() - 1].at - token.at;
    let silence = lines.iter().find(|line| line.is("stalled")).map_or(pause, |stall| stall.at - token.at);
    assert!(silence <= LONGEST_SILENCE, "{silence:?} without a notice after token {after}");
    // A test that takes away a block's last holder times the return itself.
    let uncovered = lines.iter().any(|line| line.json["reason"] == "no_holder");
    assert!(uncovered || pause <= LONGEST_PAUSE, "a pause of {pause:?} after token {after}");
}

fn passes(route: &Line, node: &Node) -> bool {
    route.json["chain"].as_array().unwrap().iter().any(|hop| hop[0] == node.peer)
}
