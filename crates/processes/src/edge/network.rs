//! The emulated network, and the places in it.

use std::net::{IpAddr, Ipv4Addr};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use relay_lab::world::Node;

/// What lies between the nodes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Network {
    /// The round trip between two regions.
    pub rtt_ms: Vec<Vec<f64>>,
    /// Each delay is stretched by up to this share.
    pub jitter: f64,
    /// How long a write to the DHT takes to show.
    pub dht_lag: Duration,
    /// What one position's activation is charged.
    pub position_bytes: u32,
    /// Each host's address and region, if there are several. They share no clock, so stamps then count from
    /// the write, and the real trip is added to the emulated one.
    pub hosts: Vec<(IpAddr, u8)>,
    /// Messages are padded to their charged size, and links are not emulated.
    pub real_links: bool,
}

/// Who and where a node is, in the world.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    /// As cuts name it.
    pub node: Node,
    /// An index into [`Network::rtt_ms`].
    pub region: u8,
}

impl Place {
    /// The loopback address that the node must listen on. It tells a dialer's edge where the dial goes.
    pub fn ip(self) -> Ipv4Addr {
        let [.., high, low] = self.node.0.to_be_bytes();
        Ipv4Addr::new(127, 1 + self.region, high, low)
    }

    pub(super) fn at(ip: IpAddr) -> Option<Place> {
        let IpAddr::V4(ip) = ip else { return None };
        let [_, region, high, low] = ip.octets();
        Some(Place { node: Node(u32::from_be_bytes([0, 0, high, low])), region: region.checked_sub(1)? })
    }
}
