//! Finding out whether a peer can be dialed: it asks the nodes that it joins by to try.

use std::net::SocketAddr;
use std::time::Duration;

use futures::StreamExt;
use libp2p::Swarm;
use libp2p::autonat::{self, Event, NatStatus};
use libp2p::swarm::SwarmEvent;

use crate::address::{multiaddr, peer_id, socket_of};
use crate::node::Behaviour;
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
    let socket =
        |JoinAddress(node): &JoinAddress| Some((node.id, node.address.0.parse::<SocketAddr>().ok()?));
    let asked: Vec<_> =
        options.join.iter().filter_map(socket).filter(|(_, at)| !at.ip().is_loopback()).collect();
    if asked.is_empty() || bound.ip().is_loopback() {
        return Some(bound);
    }
    let config = autonat::Config {
        boot_delay: Duration::ZERO,
        retry_interval: Duration::from_secs(1),
        throttle_server_period: DIAL_TIMEOUT,
        ..autonat::Config::default()
    };
    let mut asker = autonat::Behaviour::new(peer_id(options.identity.id()), config);
    asked.into_iter().for_each(|(node, at)| asker.add_server(peer_id(node), Some(multiaddr(at))));
    asker.probe_address(multiaddr(bound));
    // It asks from a swarm of its own, so that the question opens no way in for the answer.
    let mut asker = transport::swarm(&options.identity, options.key, options.edge.clone(), asker);
    let verdict = async {
        loop {
            tokio::select! {
                _ = swarm.select_next_some() => {}
                event = asker.select_next_some() => match event {
                    SwarmEvent::Behaviour(Event::StatusChanged { new: NatStatus::Public(at), .. }) => return socket_of(&at),
                    SwarmEvent::Behaviour(Event::StatusChanged { new: NatStatus::Private, .. }) => return None,
                    _ => {}
                },
            }
        }
    };
    tokio::time::timeout(PATIENCE, verdict).await.ok().flatten()
}
