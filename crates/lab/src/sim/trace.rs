//! Prints what some nodes and sessions send, get and do. It changes nothing in the run.
//! In a large world, lines within 10 ms of each other may be out of order.

use std::fmt::Debug;

use relay_protocol::{Input, Output};

use super::identity::Identity;
use crate::link::Nanos;
use crate::world::{Command, Director, Node, Observation, Progress, Session};

/// Activations would fill the screen.
const LINE_CHARS: usize = 400;

pub(super) struct Trace {
    /// As in the history, or `all`.
    names: Vec<String>,
    /// The named sessions that are open, and their clients.
    sessions: Vec<(Session, Node)>,
    salt: u64,
}

impl Trace {
    pub fn of(names: &[String], salt: u64) -> Option<Trace> {
        (!names.is_empty()).then(|| Trace { names: names.to_vec(), sessions: Vec::new(), salt })
    }

    pub fn command(&mut self, director: &Director, now: Nanos, command: &Command) {
        match *command {
            Command::Ask { client, session, ref request } => {
                if self.is_named(&format!("s{}", session.0)) {
                    self.sessions.push((session, client));
                }
                let (prompt, most) = (request.prompt.len(), request.max_tokens);
                self.note(director, now, client, "!!", &format_args!("s{} asks {prompt}+{most}", session.0));
            }
            Command::Start { node, .. } | Command::Attack(node, _) => {
                self.note(director, now, node, "!!", command)
            }
            Command::Signal(node, signal) => {
                self.print(director, now, director.spec(node).name.as_str(), "!!", &signal)
            }
            Command::Cuts(ref cuts) => {
                let names =
                    |nodes: &[Node]| nodes.iter().map(|&node| &director.spec(node).name).collect::<Vec<_>>();
                let cuts: Vec<_> = cuts.iter().map(|cut| (names(&cut.inside), cut.one_way)).collect();
                self.print(director, now, "cuts", "!!", &cuts);
            }
        }
    }

    pub fn observation(&mut self, observation: &Observation) {
        if let Observation::Session(ended, Progress::Done(_) | Progress::Failed { .. }) = observation {
            self.sessions.retain(|(session, _)| session != ended);
        }
    }

    pub fn input(&self, director: &Director, now: Nanos, node: Node, input: &Input) {
        match input {
            Input::Message { from, message, .. } => {
                if self.follows(director, node, Identity::of(from).node) {
                    self.print(
                        director,
                        now,
                        &director.spec(node).name,
                        "<-",
                        &format_args!("{from:?} {message:?}"),
                    );
                }
            }
            other => self.note(director, now, node, "<-", other),
        }
    }

    pub fn output(&self, director: &Director, now: Nanos, node: Node, output: &Output<impl Debug>) {
        match output {
            Output::Send { to, message, .. } => {
                if self.follows(director, node, Identity::of(to).node) {
                    self.print(
                        director,
                        now,
                        &director.spec(node).name,
                        "->",
                        &format_args!("{to:?} {message:?}"),
                    );
                }
            }
            other => self.note(director, now, node, "->", other),
        }
    }

    fn is_named(&self, name: &str) -> bool {
        self.names.iter().any(|named| named == name || named == "all")
    }

    /// A session is followed through its client, and between the peers of its route.
    fn follows(&self, director: &Director, node: Node, other: Node) -> bool {
        let concerns = |&(session, client): &(Session, Node)| {
            let chain = director.chain(session);
            node == client
                || other == client
                || (node != other && chain.contains(&node) && chain.contains(&other))
        };
        self.is_named(&director.spec(node).name) || self.sessions.iter().any(concerns)
    }

    fn note(&self, director: &Director, now: Nanos, node: Node, mark: &str, what: &dyn Debug) {
        if self.follows(director, node, node) {
            self.print(director, now, &director.spec(node).name, mark, what);
        }
    }

    fn print(&self, director: &Director, now: Nanos, who: &str, mark: &str, what: &dyn Debug) {
        let text: String = format!("{what:?}").chars().take(LINE_CHARS).collect();
        let words = text.split_inclusive(|letter: char| !letter.is_ascii_alphanumeric());
        let text: String = words.map(|word| self.with_name(director, word)).collect();
        let time = match director.time_zero() {
            Some(zero) => format!("{:.3}", (now - zero) as f64 / 1e6),
            None => format!("({:.3})", now as f64 / 1e6),
        };
        eprintln!("{time:>12} {who:<5} {mark} {text}");
    }

    /// Replaces a node's id, if `word` starts with one, by its name.
    fn with_name(&self, director: &Director, word: &str) -> String {
        let named = word.split_at_checked(16).and_then(|(digits, rest)| {
            let short = u64::from_str_radix(digits, 16).ok()?;
            let is_own = |node| (0..3).any(|disk| Identity { node, disk }.id(self.salt).short() == short);
            director.nodes().find(|&(node, _)| is_own(node)).map(|(_, spec)| format!("{}{rest}", spec.name))
        });
        named.unwrap_or_else(|| word.into())
    }
}
