//! All that passes between the lab and its processes. Nothing else is shared but the clock.

use std::net::SocketAddr;
use std::path::PathBuf;

use relay_model::ModelSpec;
use relay_net::{Identity, NetError};
use relay_protocol::{Contact, NodeId, Request, Strategy};
use serde::{Deserialize, Serialize};

use crate::edge::{Lateness, Network};
use relay_lab::link::Nanos;
use relay_lab::prices::Foul;
use relay_lab::scenario::Vice;
use relay_lab::world::{Cut, Node, NodeSpec, Observation, Session};

/// From the lab to a process.
#[derive(Serialize, Deserialize)]
pub(super) enum Order {
    /// Always the first.
    Setup(Setup),
    /// Be this peer, and nothing else.
    Serve { node: Node, spec: NodeSpec, listen: SocketAddr, key: Key },
    /// The peer's compute now takes this many times as long.
    Slow(f64),
    /// All that is sent to the peer now comes this much later.
    Delay(Nanos),
    /// The peer now lies, with this salt, or stops.
    Lie(Option<u32>),
    /// These cuts are now in force.
    Cuts(Vec<Cut>),
    /// Open a session, on a client that starts now if this is its first.
    Ask { client: Node, spec: NodeSpec, session: Session, request: Request },
    /// Start a hostile client.
    Attack { client: Node, spec: NodeSpec, vice: Vice },
    /// Report what is left, and exit.
    Finish,
}

/// Where a peer's identity comes from.
#[derive(Serialize, Deserialize)]
pub(super) enum Key {
    /// Its data folder.
    Kept(PathBuf),
    Given([u8; 32]),
}

impl Key {
    pub fn open(&self) -> Result<Identity, NetError> {
        match self {
            Key::Kept(data) => Identity::load_or_create(data),
            Key::Given(secret) => Ok(Identity::from_secret(*secret)),
        }
    }
}

/// What every process of a run is told alike.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Setup {
    pub model: ModelSpec,
    pub network: Network,
    pub strategy: Strategy,
    pub bootstrap: Vec<Contact>,
}

/// From a process to the lab.
#[derive(Serialize, Deserialize)]
pub(super) enum Report {
    /// Who a peer is, before it listens.
    Identity(Node, NodeId),
    /// What happened, each with its time on the machine's monotonic clock.
    Seen(Vec<(Nanos, Observation)>),
    /// How many hops a peer serves. Only sent where there are several hosts.
    Hops(Node, u16),
    /// A peer held more than its machine has room for.
    Foul(Node, Foul),
    /// How late its delays have fired since it last said. Sent as it goes, since it may be killed.
    Lateness(Lateness),
}
