//! What a node tells its fetches of the ways into its swarm, and how a source is called by them.
//!
//! A fetch has connections of its own, and may begin days after the node's start. By then the nodes that it joined by may be
//! gone, and the only way to a source may be a link that this machine's peer keeps.

use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard};

use futures::FutureExt;
use futures::future::select_ok;
use relay_protocol::{Address, Contact};

use super::stream::WEIGHTS_PROTOCOL;
use crate::address::{circuit_relay, through};
use crate::call::Call;
use crate::reach::is_local;
use crate::{JoinAddress, NodeOptions};

/// How many of this machine's peers are asked for a detour.
const MOST_DETOURS: usize = 3;

/// A node keeps it current, and its fetches read it.
#[derive(Clone, Default)]
pub struct Ways(Arc<Mutex<Known>>);

#[derive(Default)]
struct Known {
    /// Where a peer is dialed from its own machine.
    own: Option<JoinAddress>,
    in_touch: Vec<JoinAddress>,
}

impl Ways {
    pub fn set_own(&self, own: JoinAddress) {
        self.lock().own = Some(own);
    }

    /// A few peers that the node has connections to.
    pub fn set_in_touch(&self, peers: Vec<JoinAddress>) {
        self.lock().in_touch = peers;
    }

    /// The options of `node`, as they would be if it joined now.
    pub fn of(&self, node: &NodeOptions) -> NodeOptions {
        let (known, mut node) = (self.lock(), node.clone());
        for peer in known.own.iter().chain(&known.in_touch) {
            // The address that it was joined by may be the only one that works from here, or an old one.
            if !node.join.contains(peer) {
                node.join.push(peer.clone());
            }
        }
        node
    }

    fn lock(&self) -> MutexGuard<'_, Known> {
        self.0.lock().expect("no holder of the lock panics")
    }
}

/// Opens a stream of weights to `source`. It and its relay are also dialed where `node` joins by them, since not every router lets
/// a machine call its own outside address. Detours come last, as weights then share a link with steps.
pub async fn call(source: &Contact, node: &NodeOptions) -> io::Result<Call> {
    let relay = circuit_relay(&source.address).map(|relay| relay.0.id);
    let (mut usual, mut detours) = (vec![source.address.clone()], Vec::new());
    for JoinAddress(known) in &node.join {
        let (ways, way) = match known.id {
            id if id == source.id => (&mut usual, known.address.clone()),
            id if Some(id) == relay => (&mut usual, through(known)),
            _ if relay.is_some() && is_on_this_machine(known) => (&mut detours, through(known)),
            _ => continue,
        };
        // An address through a relay may go on to name a home.
        if ways.iter().all(|other| other.0.split('+').next() != Some(&way.0)) {
            ways.push(way);
        }
    }
    detours.truncate(MOST_DETOURS);
    let by_any = |ways: Vec<Address>| {
        let by = |address| {
            let to = Contact { id: source.id, address };
            async move { Call::make(&to, WEIGHTS_PROTOCOL, node.key, node.edge.clone()).await }.boxed()
        };
        select_ok(ways.into_iter().map(by))
    };
    let called = match by_any(usual).await {
        Err(_) if !detours.is_empty() => by_any(detours).await,
        called => called,
    };
    called.map(|(call, _)| call)
}

fn is_on_this_machine(node: &Contact) -> bool {
    node.address.0.parse::<SocketAddr>().is_ok_and(is_local)
}
