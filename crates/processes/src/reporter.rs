//! Gathers what a process sees, so that the lab is not woken for every token.

use relay_protocol::NodeId;

use super::channel::Sender;
use super::messages::Report;
use crate::edge::{self, Lateness};
use relay_lab::link::Nanos;
use relay_lab::prices::Foul;
use relay_lab::world::{Node, Observation, Progress};

/// Short enough for the lab's count of tokens a second to be steady.
const GATHER: Nanos = 50_000_000;

pub(super) struct Reporter {
    lab: Sender<Report>,
    seen: Vec<(Nanos, Observation)>,
}

impl Reporter {
    pub fn new(lab: Sender<Report>) -> Reporter {
        Reporter { lab, seen: Vec::new() }
    }

    pub fn identify(&self, node: Node, id: NodeId) {
        self.lab.send(Report::Identity(node, id));
    }

    pub fn count_hops(&self, node: Node, hops: u16) {
        self.lab.send(Report::Hops(node, hops));
    }

    pub fn foul(&self, node: Node, foul: Foul) {
        self.lab.send(Report::Foul(node, foul));
    }

    /// Notes the time. The director acts on everything but tokens, so only those may wait.
    pub fn see(&mut self, observation: Observation) {
        let may_wait = matches!(observation, Observation::Session(_, Progress::Token { .. }));
        let now = edge::now();
        self.seen.push((now, observation));
        if !may_wait || now - self.seen[0].0 >= GATHER {
            self.send_seen();
        }
    }

    pub fn flush(&mut self, lateness: Lateness) {
        self.send_seen();
        self.lab.send(Report::Lateness(lateness));
    }

    /// Returns once all has been written.
    pub async fn close(self) {
        self.lab.close().await;
    }

    fn send_seen(&mut self) {
        if !self.seen.is_empty() {
            self.lab.send(Report::Seen(std::mem::take(&mut self.seen)));
        }
    }
}
