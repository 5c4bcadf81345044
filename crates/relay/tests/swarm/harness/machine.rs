//! One user's computer, as far as its files go.

use std::path::PathBuf;
use std::process::Command;

use tempfile::TempDir;

use super::{Node, Process, Session, relay};

/// Its commands share a home folder, which they also run in, and no other test's.
pub struct Machine(TempDir);

impl Machine {
    pub fn new() -> Machine {
        Machine(tempfile::tempdir().unwrap())
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    pub fn relay(&self, args: &str) -> Command {
        let mut command = relay(args);
        command.env("XDG_CACHE_HOME", self.path("cache")).env("XDG_STATE_HOME", self.path("state"));
        command.current_dir(&self.0);
        command
    }

    pub fn run(&self, args: &str) -> Process {
        Process::start(&mut self.relay(args))
    }

    /// Waits until it listens.
    pub fn serve(&self, args: &str) -> Node {
        Node::of(self.run(&format!("serve {args}")))
    }

    /// Starts a peer with `--invite`, and gives its invitation too.
    pub fn invite(&self, args: &str) -> (Node, String) {
        let mut node = self.serve(&format!("--invite {args}"));
        let invitation = node.process.until_event("invitation").text("invitation").into();
        (node, invitation)
    }

    pub fn generate(&self, join: &str, model: &'static str, max_tokens: u32) -> Session {
        Session::start_by(|args| self.relay(args), join, model, &[1, 2, 3], 7, max_tokens)
    }
}
