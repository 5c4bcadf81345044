//! Finding out whether a peer can be dialed: it asks the nodes that it joins by to try.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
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
///
/// A stranger could name any address, so it is believed only about one that is `likely`, or [`is_own`].
pub async fn probe(
    swarm: &mut Swarm<Behaviour>,
    options: &NodeOptions,
    bound: SocketAddr,
    likely: &[SocketAddr],
) -> Option<SocketAddr> {
    if options.is_founder() || bound.ip().is_loopback() || dialable(&options.join).next().is_none() {
        return Some(bound);
    }
    // It has strangers to join by only if the named nodes were silent a moment ago.
    let is_trusted = options.remembered.is_empty();
    let mut asked = options.join.clone();
    asked.retain(|node| is_trusted || options.remembered.contains(&node.0.id));
    dialable(&asked).next()?;
    let is_believed = |at: &SocketAddr| {
        is_trusted || likely.contains(at) || is_heard(*at, bound) && is_own(at.ip(), &asked)
    };
    tokio::select! {
        verdict = ask(options, &asked, bound) => verdict.filter(is_believed),
        // The calls back are answered only while the swarm is polled.
        _ = swarm.for_each(|_| async {}) => None,
    }
}

/// Whether a peer that is `bound` so can be called `at` an address of its machine. It listens on one version of IP.
pub fn is_heard(at: SocketAddr, bound: SocketAddr) -> bool {
    at.port() == bound.port() && at.is_ipv4() == bound.is_ipv4()
}

/// Whether this machine calls one of `nodes` from `ip`. With no router between them, that is what they see.
/// Between a private address and a public one there always is a router.
pub fn is_own(ip: IpAddr, nodes: &[JoinAddress]) -> bool {
    let source = |to: SocketAddr| {
        let any =
            if to.is_ipv4() { IpAddr::from(Ipv4Addr::UNSPECIFIED) } else { Ipv6Addr::UNSPECIFIED.into() };
        // This only looks the route up, and sends nothing.
        let socket = UdpSocket::bind((any, 0))?;
        socket.connect(to).and_then(|()| socket.local_addr())
    };
    dialable(nodes).any(|(_, at)| can_see(at.ip(), ip) && source(at).is_ok_and(|source| source.ip() == ip))
}

fn can_see(node: IpAddr, own: IpAddr) -> bool {
    is_private_ip(node) || !is_private_ip(own)
}

/// Whether `ip` means something only within one home, firm or provider.
pub fn is_private_ip(ip: IpAddr) -> bool {
    match ip.to_canonical() {
        IpAddr::V4(ip) => ip.is_private() || ip.is_link_local() || matches!(ip.octets(), [100, 64..128, ..]),
        IpAddr::V6(ip) => ip.is_unique_local() || ip.is_unicast_link_local(),
    }
}

async fn ask(options: &NodeOptions, nodes: &[JoinAddress], bound: SocketAddr) -> Option<SocketAddr> {
    verdict(options, nodes, bound).await?.socket()
}

/// What came of a node's attempt to dial this one.
#[derive(Clone, Copy)]
pub enum Verdict {
    Reached(SocketAddr),
    Unreached,
}

impl Verdict {
    pub fn socket(self) -> Option<SocketAddr> {
        if let Verdict::Reached(at) = self { Some(at) } else { None }
    }
}

/// Asks one of `nodes` to dial the port of `bound`, at the IP address that it sees the question come from.
pub async fn verdict(options: &NodeOptions, nodes: &[JoinAddress], bound: SocketAddr) -> Option<Verdict> {
    let config = autonat::Config {
        boot_delay: Duration::ZERO,
        retry_interval: Duration::from_secs(1),
        throttle_server_period: DIAL_TIMEOUT,
        ..autonat::Config::default()
    };
    let mut asker = autonat::Behaviour::new(peer_id(options.identity.id()), config);
    let introduce = |asker: &mut autonat::Behaviour| {
        dialable(nodes).for_each(|(node, at)| asker.add_server(peer_id(node), Some(multiaddr(at))));
    };
    introduce(&mut asker);
    asker.probe_address(multiaddr(bound));
    // It asks from a swarm of its own, so that the question opens no way in for the answer.
    let mut asker = transport::swarm(&options.identity, options.key, options.edge.clone(), asker);
    let verdict = async {
        loop {
            match asker.select_next_some().await {
                SwarmEvent::Behaviour(Event::StatusChanged { new, .. }) => match new {
                    NatStatus::Public(at) => return socket_of(&at).map(Verdict::Reached),
                    NatStatus::Private => return Some(Verdict::Unreached),
                    NatStatus::Unknown => {}
                },
                // libp2p forgets an address at which a dial has failed, even if this machine only lacked a route for a moment.
                SwarmEvent::OutgoingConnectionError { .. } => introduce(asker.behaviour_mut()),
                _ => {}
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_node_on_the_internet_can_have_seen_a_private_address() {
        let sees = |node: &str, own: &str| can_see(node.parse().unwrap(), own.parse().unwrap());
        for own in ["192.168.1.5", "10.0.0.5", "100.64.0.5", "fd00::5"] {
            assert!(!sees("198.51.100.1", own) && sees("192.168.1.6", own));
        }
        assert!(sees("198.51.100.1", "198.51.100.2"));
    }
}
