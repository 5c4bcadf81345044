//! Gathers what a process sees, so that the lab is not woken for every token.

use relay_protocol::NodeId;

use super::channel::Sender;
use super::messages::Report;
use crate::edge::{self, Lateness};
use crate::link::Nanos;
use crate::world::{Node, Observation, Progress};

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

    /// Notes the time. The director acts on everything but tokens, so only those may wait.
    pub fn see(&mut self, observation: Observation) {
        let may_wait = matches!(observation, Observation::Session(_, Progress::Token { .. }));
        self.seen.push((edge::now(), observation));
        if !may_wait {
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
