//! Where a user says that a swarm can be joined.

use std::fmt;
use std::net::SocketAddr;
use std::str::FromStr;

use libp2p::Multiaddr;
use libp2p::multiaddr::Protocol;
use relay_protocol::NodeId;
use tokio::net::lookup_host;
use tokio::time::timeout;

use crate::address::node_id;
use crate::settings::DIAL_TIMEOUT;
use crate::{JoinAddress, NetError};

/// A [`JoinAddress`], the same with a host name (`/dns/HOST/tcp/PORT/p2p/ID`), or just `HOST:PORT`.
///
/// The last form names no key, so it trusts whoever answers there.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct JoinTarget {
    text: String,
    /// As the resolver takes it: `HOST:PORT`.
    place: String,
    id: Option<NodeId>,
}

impl JoinTarget {
    /// The key that the node must prove, if one was given.
    pub fn id(&self) -> Option<NodeId> {
        self.id
    }

    /// Whether it names both a key and an IP address, and so can never lead anywhere else.
    pub(crate) fn is_fixed(&self) -> bool {
        self.id.is_some() && self.place.parse::<SocketAddr>().is_ok()
    }

    /// Looks the host up afresh.
    pub async fn resolve(&self) -> Result<Vec<SocketAddr>, NetError> {
        match timeout(DIAL_TIMEOUT, lookup_host(&self.place)).await {
            Ok(Ok(sockets)) => Ok(sockets.collect()),
            _ => Err(NetError::UnknownHost(self.text.clone())),
        }
    }

    fn of_multiaddr(text: &str) -> Option<(String, Option<NodeId>)> {
        let address: Multiaddr = text.parse().ok()?;
        let parts: Vec<_> = address.iter().collect();
        let [host, Protocol::Tcp(port), Protocol::P2p(peer)] = &parts[..] else { return None };
        let host = match host {
            Protocol::Ip4(ip) => ip.to_string(),
            Protocol::Ip6(ip) => format!("[{ip}]"),
            Protocol::Dns(name) | Protocol::Dns4(name) | Protocol::Dns6(name) => name.to_string(),
            _ => return None,
        };
        Some((format!("{host}:{port}"), Some(node_id(peer)?)))
    }

    fn of_host_and_port(text: &str) -> Option<(String, Option<NodeId>)> {
        let (host, port) = text.rsplit_once(':')?;
        (!host.is_empty() && !host.contains('/') && port.parse::<u16>().is_ok()).then(|| (text.into(), None))
    }
}

impl FromStr for JoinTarget {
    type Err = NetError;

    fn from_str(text: &str) -> Result<JoinTarget, NetError> {
        let parsed = JoinTarget::of_multiaddr(text).or_else(|| JoinTarget::of_host_and_port(text));
        let (place, id) = parsed.ok_or_else(|| NetError::BadAddress(text.into()))?;
        Ok(JoinTarget { text: text.into(), place, id })
    }
}

impl From<&JoinAddress> for JoinTarget {
    fn from(address: &JoinAddress) -> JoinTarget {
        JoinTarget {
            text: address.to_string(),
            place: address.0.address.0.to_string(),
            id: Some(address.0.id),
        }
    }
}

impl From<SocketAddr> for JoinTarget {
    fn from(socket: SocketAddr) -> JoinTarget {
        JoinTarget { text: socket.to_string(), place: socket.to_string(), id: None }
    }
}

impl fmt::Display for JoinTarget {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.text)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Identity, peer_name};

    #[test]
    fn hosts_may_be_names_and_only_the_short_form_may_lack_a_key() {
        let id = Identity::random().id();
        let parse = |text: &str| {
            let target = text.replace("ID", &peer_name(id)).parse::<JoinTarget>();
            target.ok().map(|target| (target.place, target.id))
        };
        assert_eq!(parse("/ip6/::1/tcp/7/p2p/ID"), Some(("[::1]:7".into(), Some(id))));
        assert_eq!(parse("/dns4/localhost/tcp/7/p2p/ID"), Some(("localhost:7".into(), Some(id))));
        assert_eq!(parse("localhost:7"), Some(("localhost:7".into(), None)));
        for wrong in ["", "localhost", ":7", "http://localhost:7", "/ip4/127.0.0.1/tcp/7"] {
            assert_eq!(parse(wrong), None, "{wrong}");
        }
    }
}
