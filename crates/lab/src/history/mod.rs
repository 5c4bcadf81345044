//! What happened in a run, as `docs/SCENARIOS.md` lays it down: one JSON object a line.
//!
//! Both modes write this, and checks, scores and the report read nothing else but the scenario.

mod file;
mod periods;
mod session;
mod shortage;
mod stock;
mod timeline;
mod upkeep;
mod wait;

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};

pub use file::HistoryError;
pub(crate) use periods::Periods;
pub use relay_protocol::Spent;
pub use session::{End, Hop, Notice, NoticeKind, Reason, Route, Session, Stray, Token};
pub use shortage::Shortage;
pub use stock::{Copies, Kept, Stock};
pub(crate) use timeline::{Holes, Timeline};
pub use upkeep::{Role, Upkeep};
pub(crate) use wait::Wait;

/// Milliseconds from time 0, negative before it.
pub type Ms = i64;

/// A whole run. Only lines of one peer in one millisecond have an order that matters.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct History {
    /// The first line.
    pub run: Run,
    /// Every change of every peer.
    pub peers: Vec<PeerChange>,
    /// Partitions of the network.
    pub cuts: Vec<Cut>,
    /// Slow spells, delays and lies.
    pub faults: Vec<Fault>,
    /// Everything that was asked.
    pub sessions: Vec<Session>,
    /// What the nodes kept in memory.
    pub stocks: Vec<Stock>,
    /// What was short.
    pub shortages: Vec<Shortage>,
    /// What each node paid to belong to the swarm.
    pub upkeep: Vec<Upkeep>,
}

impl History {
    /// A run in which nothing has happened yet.
    pub fn new(run: Run) -> History {
        History { run, ..History::default() }
    }

    /// Adds a line. A run's line replaces the one before.
    pub fn push(&mut self, line: Line) {
        match line {
            Line::Run(run) => self.run = run,
            Line::Peer(change) => self.peers.push(change),
            Line::Cut(cut) => self.cuts.push(cut),
            Line::Fault(fault) => self.faults.push(fault),
            Line::Session(session) => self.sessions.push(session),
            Line::Stock(stock) => self.stocks.push(stock),
            Line::Shortage(shortage) => self.shortages.push(shortage),
            Line::Upkeep(upkeep) => self.upkeep.push(upkeep),
            Line::Unknown => {}
        }
    }
}

/// One line of the file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
#[allow(missing_docs, reason = "each is documented at its type")]
#[allow(clippy::large_enum_variant, reason = "a line is read or written, and not kept")]
pub enum Line {
    Run(Run),
    Peer(PeerChange),
    Cut(Cut),
    Fault(Fault),
    Session(Session),
    Stock(Stock),
    Shortage(Shortage),
    Upkeep(Upkeep),
    /// The format allows more types than we know.
    #[serde(other)]
    Unknown,
}

/// What was run, and what running it cost.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Run {
    /// As for `--model`.
    pub model: String,
    /// Real or simulated.
    pub mode: Mode,
    /// The scenario's.
    pub seed: u64,
    /// When open sessions were cancelled.
    pub end_ms: Ms,
    /// How late the emulated delays fired. In virtual time that is 0.
    #[serde(default)]
    pub late_p99_ms: f64,
    /// Which of the protocol's strategies ran.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub strategy: Option<String>,
    /// CPU time of all nodes. A simulation leaves it out, as it does memory: one seed gives one history.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cpu_s: Option<f64>,
    /// The most memory that all nodes together had in use.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub peak_memory_bytes: Option<u64>,
    /// What was sent, by kind of message.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub traffic: BTreeMap<String, Traffic>,
    /// In a simulation, the bytes that all nodes sent in the scored window.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub scored_bytes: Option<u64>,
    /// Where simulated clients share cores, the longest queue that such a core had.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub core_queue_max_ms: Option<Ms>,
    /// A simulation sees which peers each token came through. These are the first of each session that went another way than was shown.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub strays: Option<Vec<Stray>>,
}

/// How a scenario was run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Mode {
    /// Real processes and sockets.
    Processes,
    /// Virtual time.
    #[default]
    Simulated,
}

/// A count of messages.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Traffic {
    /// How many.
    pub messages: u64,
    /// What their links were charged.
    pub bytes: u64,
}

/// A peer's state from `ms` until its next line.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PeerChange {
    /// When.
    pub ms: Ms,
    /// Its name, as in `p17`.
    pub peer: String,
    /// Its class in the scenario.
    pub class: String,
    /// Where it is.
    pub region: String,
    /// What it now is.
    pub state: PeerState,
    /// What it then serves, half-open: `[0, 0]` for nothing, and never what it is still loading.
    #[serde(default)]
    pub blocks: [u16; 2],
    /// Why it is down.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cause: Option<Cause>,
}

impl fmt::Display for PeerChange {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let what = match (self.state, self.cause) {
            (PeerState::Frozen, _) => "froze",
            (PeerState::Down, Some(Cause::Crash | Cause::Restart)) => "crashed",
            (PeerState::Down, Some(Cause::Vanish)) => "vanished",
            (PeerState::Down, Some(Cause::Leave)) => "left",
            (PeerState::Down, _) => "died",
            _ if self.served().is_empty() => "served nothing",
            _ => &format!("served {:?}", self.served()),
        };
        write!(f, "{} {what}", self.peer)
    }
}

impl PeerChange {
    /// The blocks of which this line makes it a serving holder.
    pub fn served(&self) -> Range<u16> {
        if self.state.is_up() { self.blocks[0]..self.blocks[1] } else { 0..0 }
    }
}

/// What a peer is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PeerState {
    /// Taking on new blocks.
    Loading,
    /// Its blocks are loaded, whether or not anyone knows yet.
    Serving,
    /// Stopped, to wake with its old state.
    Frozen,
    /// Gone.
    Down,
}

impl PeerState {
    /// Whether it runs.
    pub fn is_up(self) -> bool {
        matches!(self, PeerState::Loading | PeerState::Serving)
    }
}

/// Why a peer is down.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    /// Killed.
    Crash,
    /// Silent for good.
    Vanish,
    /// Asked to go.
    Leave,
    /// Killed, to start again.
    Restart,
    /// Nothing that the scenario did.
    #[serde(other)]
    Unexpected,
}

/// For a time, some nodes reach only each other.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Cut {
    /// When it begins.
    pub ms: Ms,
    /// When it heals.
    pub until_ms: Ms,
    /// The peers inside.
    #[serde(default)]
    pub peers: Vec<String>,
    /// The regions inside, with all their peers and clients.
    #[serde(default)]
    pub regions: Vec<String>,
    /// Peers of those regions that were left outside.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub spared: Vec<String>,
    /// Those inside still hear the rest.
    #[serde(default)]
    pub one_way: bool,
}

/// For a time, a peer computes badly.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fault {
    /// When it begins.
    pub ms: Ms,
    /// When it ends.
    pub until_ms: Ms,
    /// Who.
    pub peer: String,
    /// How.
    #[serde(flatten)]
    pub kind: FaultKind,
}

/// How a peer serves badly.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum FaultKind {
    /// Late.
    Slow {
        /// How many times as long it takes.
        factor: f64,
    },
    /// Behind a queue in the network.
    Delay {
        /// How much later its messages reach it.
        by_s: f64,
    },
    /// Slightly wrong.
    Lie,
}
