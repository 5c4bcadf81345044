//! Finding out whether a peer can be dialed: it asks the nodes that it joins by to try.

use std::net::SocketAddr;
use std::time::Duration;

use futures::StreamExt;
use libp2p::Swarm;
use libp2p::autonat::{self, Event, NatStatus};
use libp2p::swarm::SwarmEvent;
use relay_protocol::NodeId;

use crate::address::{multiaddr, peer_id, socket_of};
use crate::behaviour::Behaviour;
use crate::settings::DIAL_TIMEOUT;
use crate::transport;
use crate::{JoinAddress, NodeOptions};

/// Enough to dial a node, and for its dial back to time out, twice.
const PATIENCE: Duration = DIAL_TIMEOUT.saturating_mul(3);

/// Where a peer that listens at `bound` can be dialed from outside. `None` if it cannot, or if nobody says:
/// a circuit works for any peer, and a wrong address for none.
pub async fn probe(
    swarm: &mut Swarm<Behaviour>,
    options: &NodeOptions,
    bound: SocketAddr,
) -> Option<SocketAddr> {
    if bound.ip().is_loopback() || dialable(&options.join).next().is_none() {
        return Some(bound);
    }
    tokio::select! {
        verdict = ask(options, &options.join, bound) => verdict,
        // The calls back are answered only while the swarm is polled.
        _ = swarm.for_each(|_| async {}) => None,
    }
}

/// Asks one of `nodes` to dial the port of `bound`, at the IP address that it sees the question come from.
pub async fn ask(options: &NodeOptions, nodes: &[JoinAddress], bound: SocketAddr) -> Option<SocketAddr> {
    let config = autonat::Config {
        boot_delay: Duration::ZERO,
        retry_interval: Duration::from_secs(1),
        throttle_server_period: DIAL_TIMEOUT,
        ..autonat::Config::default()
    };
    let mut asker = autonat::Behaviour::new(peer_id(options.identity.id()), config);
    dialable(nodes).for_each(|(node, at)| asker.add_server(peer_id(node), Some(multiaddr(at))));
    asker.probe_address(multiaddr(bound));
    // It asks from a swarm of its own, so that the question opens no way in for the answer.
    let mut asker = transport::swarm(&options.identity, options.key, options.edge.clone(), asker);
    let verdict = async {
        loop {
            if let SwarmEvent::Behaviour(Event::StatusChanged { new, .. }) = asker.select_next_some().await {
                match new {
                    NatStatus::Public(at) => return socket_of(&at),
                    NatStatus::Private => return None,
                    NatStatus::Unknown => {}
                }
            }
        }
    };
    tokio::time::timeout(PATIENCE, verdict).await.ok().flatten()
}

/// The nodes that are on other machines, and where.
fn dialable(nodes: &[JoinAddress]) -> impl Iterator<Item = (NodeId, SocketAddr)> {
    let socket =
        |JoinAddress(node): &JoinAddress| Some((node.id, node.address.0.parse::<SocketAddr>().ok()?));
    nodes.iter().filter_map(socket).filter(|(_, at)| !at.ip().is_loopback())
}
