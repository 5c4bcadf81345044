//! What passes between the director and the driver that carries its world out.

use std::sync::Arc;

use relay_model::{Digest, ModelInfo};
use relay_protocol::{
    Contact, Cost, GenerateError, Holding, Link, NodeConfig, NodeId, PeerConfig, PeerEvent, Request,
    SessionEvent, Span, Spent, Stall, Strategy, ToyKeys,
};
use serde::{Deserialize, Serialize};

use crate::link::Nanos;
use crate::scenario::Vice;

/// A machine's number, which outlasts restarts. Bootstrap nodes come first, then clients, then peers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Node(pub u32);

impl Node {
    /// For tables with an entry for each node.
    pub fn index(self) -> usize {
        self.0 as usize
    }
}

/// A session's number in the run, counting from 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Session(pub u32);

/// A machine, as drawn from the scenario.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeSpec {
    /// Its name in the history: `b0`, `c3` or `p17`.
    pub name: String,
    /// Its class in the scenario.
    pub class: String,
    /// An index into the scenario's regions.
    pub region: usize,
    /// Its link.
    pub link: Link,
    /// What it volunteers. A client has nothing, and a bootstrap node offers no blocks.
    pub offer: Option<Offer>,
}

/// What a peer volunteers.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Offer {
    /// Which blocks it may hold.
    pub holding: Holding,
    /// Positions of KV cache in each block.
    pub cache_positions: u32,
    /// The time that a batch takes in one block.
    pub cost: Cost,
    /// The time to load one block.
    pub load_s: f64,
    /// Whether its software is made to say that batches take no time.
    pub boasts: bool,
    /// The uplink that its software is told, if that is not its own.
    #[serde(default)]
    pub told_up_mbit: Option<f32>,
}

/// What every node of a run is told alike.
#[derive(Clone, Debug)]
pub struct Swarm {
    /// The model.
    pub model: ModelInfo,
    /// The bootstrap nodes.
    pub bootstrap: Vec<Contact>,
    /// What one position's activation costs on a link.
    pub position_bytes: u32,
    /// The design to follow.
    pub strategy: Strategy,
}

impl Swarm {
    /// All that the software is told of a client's machine.
    pub fn node_config(&self, spec: &NodeSpec, id: NodeId, seed: u64) -> NodeConfig {
        NodeConfig {
            id,
            keys: Arc::new(ToyKeys(id)),
            model: self.model.clone(),
            bootstrap: self.bootstrap.iter().filter(|contact| contact.id != id).cloned().collect(),
            link: spec.link,
            position_bytes: self.position_bytes,
            head_blocks: 0.0,
            strategy: self.strategy.clone(),
            seed,
        }
    }
}

impl Offer {
    /// The cost that its software goes by.
    pub fn claimed_cost(&self) -> Cost {
        if self.boasts { Cost::default() } else { self.cost }
    }

    /// All that the software is told of a peer's machine.
    pub fn peer_config(&self, mut node: NodeConfig, own: Contact, started_ms: u64) -> PeerConfig {
        node.link.up_mbit = self.told_up_mbit.unwrap_or(node.link.up_mbit);
        let (Offer { holding, cache_positions, .. }, cost) = (*self, self.claimed_cost());
        PeerConfig {
            node,
            address: own.address,
            holding,
            cache_positions,
            cost,
            stride: 1,
            started_ms,
            has_run_before: false,
        }
    }
}

/// Something for the driver to do, at once.
#[derive(Clone, Debug, PartialEq)]
pub enum Command {
    /// Start a peer or bootstrap node, at the address that it had before, if any.
    Start {
        /// Which; [`Director::spec`](super::Director::spec) describes it.
        node: Node,
        /// Empty its disk first, so that it has a new identity.
        wipe: bool,
    },
    /// Act on a running node. A node that starts again is neither slow nor lying until told so.
    Signal(Node, Signal),
    /// These cuts, and no others, are now in force. They bind nodes that start later too.
    Cuts(Vec<Cut>),
    /// Start a hostile client.
    Attack(Node, Vice),
    /// Open a session. A client starts with its first.
    Ask {
        /// Where.
        client: Node,
        /// What to call it in observations.
        session: Session,
        /// What to ask.
        request: Request,
    },
}

/// What can be done to a running node.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Signal {
    /// SIGKILL. Its connections are reset, and dials are refused.
    Kill,
    /// It falls silent for good.
    Vanish,
    /// SIGTERM.
    Terminate,
    /// SIGSTOP.
    Stop,
    /// SIGCONT.
    Continue,
    /// Its compute now takes this many times its nominal cost.
    Slow(f64),
    /// All that is sent to it now comes this much later.
    Delay(Nanos),
    /// It now skews its activations by this salt, which no other liar has, or it stops.
    Lie(Option<u32>),
}

/// Nodes that reach only each other.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Cut {
    /// Which, in ascending order.
    pub inside: Vec<Node>,
    /// They still hear the rest.
    pub one_way: bool,
}

impl Cut {
    /// Whether it stops what `from` sends to `to`.
    pub fn blocks(&self, from: Node, to: Node) -> bool {
        match [from, to].map(|node| self.inside.binary_search(&node).is_ok()) {
            [true, false] => true,
            [false, true] => !self.one_way,
            _ => false,
        }
    }
}

/// Something that the driver saw.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Observation {
    /// A peer spoke to its owner.
    Peer(Node, PeerEvent),
    /// A peer's process ended though the director had not killed it.
    Exited(Node),
    /// A client spoke to a session's user.
    Session(Session, Progress),
}

/// A [`SessionEvent`] as plain data.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "as in `SessionEvent`")]
pub enum Progress {
    Route(Vec<(NodeId, Span)>),
    Witness(Vec<(NodeId, Span)>),
    Unverified(Vec<Span>),
    Liar(NodeId),
    Prefill { done: u32, total: u32 },
    Token { index: u32, id: u32, digest: Digest, spent: Spent },
    Cached(u32),
    Trip { rows: u32 },
    Stalled(Stall),
    Replaying,
    Resumed,
    Done(Digest),
    Failed { refusal: bool, error: String },
}

impl From<SessionEvent> for Progress {
    fn from(event: SessionEvent) -> Progress {
        match event {
            SessionEvent::Route(chain) => Progress::Route(chain),
            SessionEvent::Witness(chain) => Progress::Witness(chain),
            SessionEvent::Unverified(spans) => Progress::Unverified(spans),
            SessionEvent::Liar(peer) => Progress::Liar(peer),
            SessionEvent::Progress { done, total } => Progress::Prefill { done, total },
            SessionEvent::Token { index, id, digest, spent } => Progress::Token { index, id, digest, spent },
            SessionEvent::Stalled(stall) => Progress::Stalled(stall),
            SessionEvent::Trip { rows, .. } => Progress::Trip { rows },
            SessionEvent::Cached { positions } => Progress::Cached(positions),
            SessionEvent::Activations { .. } => unreachable!("no session of a scenario has a tap"),
            SessionEvent::Replaying { .. } => Progress::Replaying,
            SessionEvent::Resumed => Progress::Resumed,
            SessionEvent::Done(digest) => Progress::Done(digest),
            SessionEvent::Failed(error) => error.into(),
        }
    }
}

impl From<GenerateError> for Progress {
    fn from(error: GenerateError) -> Progress {
        Progress::Failed { refusal: error.is_refusal(), error: error.to_string() }
    }
}
