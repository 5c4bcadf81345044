//! The protocol's names for nodes and places, and libp2p's.

use std::fmt;
use std::net::{IpAddr, SocketAddr};
use std::str::FromStr;

use libp2p::multiaddr::Protocol;
use libp2p::{Multiaddr, PeerId};
use relay_protocol::{Address, Contact, NodeId, SourceIp};

use crate::NetError;
use crate::reach::{Scope, is_private_ip, scope};

/// What a node prints so that others can join it: `/ip4/HOST/tcp/PORT/p2p/ID`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct JoinAddress(pub Contact);

impl JoinAddress {
    /// The address of the node `id` that listens on `socket`.
    pub fn new(id: NodeId, socket: SocketAddr) -> JoinAddress {
        JoinAddress(Contact { id, address: Address(socket.to_string().into()) })
    }

    /// Where the node is if it has come back and found its port taken.
    pub fn on_spare_port(&self) -> Option<JoinAddress> {
        Some(JoinAddress::new(self.0.id, spare_socket(self.0.address.0.parse().ok()?)?))
    }
}

/// Where a peer goes if its `usual` port is taken, so that friends whom it cannot dial can find it. One on loopback has none such.
/// Systems hand out no ports of this range by themselves.
pub fn spare_socket(usual: SocketAddr) -> Option<SocketAddr> {
    (!usual.ip().is_loopback()).then(|| (usual.ip(), 10_000 + usual.port().wrapping_add(1) % 10_000).into())
}

impl FromStr for JoinAddress {
    type Err = NetError;

    fn from_str(text: &str) -> Result<JoinAddress, NetError> {
        let parse = || {
            let mut address: Multiaddr = text.parse().ok()?;
            let Protocol::P2p(peer) = address.pop()? else { return None };
            Some(JoinAddress::new(node_id(&peer)?, socket_of(&address)?))
        };
        parse().ok_or_else(|| NetError::BadAddress(text.into()))
    }
}

impl fmt::Display for JoinAddress {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let place = dialable(&self.0.address).unwrap_or_else(Multiaddr::empty);
        write!(f, "{place}/p2p/{}", peer_id(self.0.id))
    }
}

/// A node's name for people, as at the end of its [`JoinAddress`].
pub fn peer_name(id: NodeId) -> String {
    peer_id(id).to_base58()
}

/// An Ed25519 peer id is this header and then the key. Going through libp2p's key type instead would
/// decompress a curve point each time.
const PEER_ID_HEADER: [u8; 6] = [0x00, 36, 0x08, 0x01, 0x12, 32];

pub(crate) fn peer_id(id: NodeId) -> PeerId {
    PeerId::from_bytes(&[&PEER_ID_HEADER[..], &id.0].concat()).expect("any 32 bytes fit the header")
}

/// `None` for other kinds of key.
pub(crate) fn node_id(peer: &PeerId) -> Option<NodeId> {
    peer.to_bytes().strip_prefix(&PEER_ID_HEADER)?.try_into().ok().map(NodeId)
}

pub(crate) fn multiaddr(socket: SocketAddr) -> Multiaddr {
    Multiaddr::from(socket.ip()).with(Protocol::Tcp(socket.port()))
}

pub(crate) fn dialable(address: &Address) -> Option<Multiaddr> {
    address.0.parse().ok().map(multiaddr)
}

/// The address of a relayed peer of `relay`: `ID@HOST:PORT`.
pub(crate) fn through(relay: &Contact) -> Address {
    Address(format!("{}@{}", peer_name(relay.id), relay.address.0).into())
}

/// The relay that a relayed peer at `address` is reached through.
pub fn circuit_relay(address: &Address) -> Option<JoinAddress> {
    let (name, socket) = address.0.split('+').next()?.split_once('@')?;
    Some(JoinAddress::new(node_id(&name.parse().ok()?)?, socket.parse().ok()?))
}

/// The address of a relayed peer that its own machine or network can also dial, at `home`: `ID@HOST:PORT+HOST:PORT`.
pub(crate) fn with_home(relayed: &Address, home: SocketAddr) -> Address {
    Address(format!("{}+{home}", relayed.0).into())
}

/// Where a relayed peer at `address` can be dialed from its own machine or network, if it has said.
pub fn home_of(address: &Address) -> Option<SocketAddr> {
    let home: SocketAddr = address.0.split_once('+')?.1.parse().ok()?;
    let is_at_home =
        scope(home.ip()) == Scope::Network && is_private_ip(home.ip()) || home.ip().is_loopback();
    (is_at_home && home.ip() == home.ip().to_canonical()).then_some(home)
}

/// Where the relayed peers of `relay` listen, and are dialed.
pub(crate) fn circuit(relay: &Contact) -> Multiaddr {
    let place = dialable(&relay.address).unwrap_or_else(Multiaddr::empty);
    place.with(Protocol::P2p(peer_id(relay.id))).with(Protocol::P2pCircuit)
}

pub(crate) fn is_circuit(address: &Multiaddr) -> bool {
    address.iter().any(|part| part == Protocol::P2pCircuit)
}

/// `None` if anything but a name follows the port. libp2p's TCP reads an address from its end, so one that
/// names two sockets would be checked by the first and dialed at the second.
pub(crate) fn socket_of(address: &Multiaddr) -> Option<SocketAddr> {
    let mut parts = address.iter();
    let ip = match parts.next()? {
        Protocol::Ip4(ip) => IpAddr::V4(ip),
        Protocol::Ip6(ip) => IpAddr::V6(ip),
        _ => return None,
    };
    let Protocol::Tcp(port) = parts.next()? else { return None };
    parts.all(|part| matches!(part, Protocol::P2p(_))).then_some(SocketAddr::new(ip, port))
}

/// An IPv4 address, or the 56 bits of an IPv6 address that a household is given. All others count as one.
pub(crate) fn source_of(address: &Multiaddr) -> SourceIp {
    SourceIp(match socket_of(address).map(|socket| socket.ip().to_canonical()) {
        Some(IpAddr::V4(ip)) => ip.to_bits().into(),
        Some(IpAddr::V6(ip)) => (ip.to_bits() >> 64) as u64 & !0xff,
        None => 0,
    })
}

/// Whether [`source_of`] gave this for 127.0.0.0/8 or ::1.
pub(crate) fn is_loopback(source: SourceIp) -> bool {
    source.0 >> 24 == 127 || source.0 == 0
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Identity;

    #[test]
    fn our_peer_ids_are_libp2p_s() {
        let identity = Identity::random();
        let theirs = libp2p::identity::PublicKey::from(identity.keys.public()).to_peer_id();
        assert_eq!(peer_id(identity.id()), theirs);
        assert_eq!(node_id(&theirs), Some(identity.id()));
    }

    #[test]
    fn a_guest_s_address_names_its_host_and_is_no_socket() {
        let relay = JoinAddress::new(Identity::random().id(), "[::1]:4001".parse().unwrap());
        assert_eq!(circuit_relay(&through(&relay.0)), Some(relay.clone()));
        assert_eq!(circuit_relay(&relay.0.address), None);
        assert_eq!(dialable(&through(&relay.0)), None);
        assert_eq!(socket_of(&circuit(&relay.0)), None);
        assert_eq!(socket_of(&"/ip4/127.0.0.1/tcp/1/ip4/127.0.0.2/tcp/2".parse().unwrap()), None);
    }

    #[test]
    fn all_of_a_home_s_ipv6_networks_are_one_source() {
        let [first, last, next_door] = ["100", "1ff", "200"]
            .map(|network| source_of(&format!("/ip6/2001:db8:0:{network}::1/tcp/1").parse().unwrap()));
        assert!(first == last && last != next_door);
    }

    #[test]
    fn a_printed_address_parses_and_a_partial_one_does_not() {
        for socket in ["127.0.0.1:4001", "[::1]:4001"] {
            let address = JoinAddress::new(Identity::random().id(), socket.parse().unwrap());
            assert_eq!(address.to_string().parse::<JoinAddress>().unwrap(), address);
        }
        for text in ["", "127.0.0.1:4001", "/ip4/127.0.0.1/tcp/4001"] {
            assert!(matches!(text.parse::<JoinAddress>(), Err(NetError::BadAddress(_))));
        }
    }
}
